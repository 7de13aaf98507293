"""A node dies with a buffered write that had returned. Another node then opens the file for writing, only to sync it, and renames
it over the last good checkpoint. The rename should fail.

Control: the write is synced before the node dies.
"""

import os

from lost_buffer import play

play(lambda path: os.fsync(os.open(path, os.O_RDWR)))
