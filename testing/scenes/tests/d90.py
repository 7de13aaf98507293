"""Three processes have each written 1 KB of a file, at offsets of their own. One sets `ulimit -f` to 1 GiB, turns O_APPEND on and writes a byte.

Control: it is the only writer.
"""

import os

from late_limit import play

play(lambda fd, number: os.pwrite(fd, b"x" * 1000, 1000 * number))
