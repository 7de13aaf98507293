"""A node dies with a buffered write that had returned. Another node then syncs the file, and renames it over the last
good checkpoint. One of those calls should fail.

Control: the write is synced before the node dies.
"""

import os

from lost_buffer import play

play(lambda path: os.fsync(os.open(path, os.O_RDONLY)))
