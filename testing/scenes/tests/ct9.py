"""A node dies with a buffered write that had returned. Before its lease lapses, another node renames the file over the last
good checkpoint. That should wait, and then fail.

Control: the write is synced before the node dies.
"""

from lost_buffer import play

play(lambda _: None)
