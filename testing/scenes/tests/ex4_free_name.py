"""A node dies with a buffered write that had returned. Another node then opens the file for writing, only to sync it, and gives it
the next checkpoint's name. The rename should fail.

Control: the write is synced before the node dies.
"""

import os

from lost_buffer import play

play(lambda path: os.fsync(os.open(path, os.O_RDWR)), "checkpoint.2")
