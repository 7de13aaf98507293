"""Three processes have written a log of 1 KB. One sets `ulimit -f` to 1 GiB, turns O_APPEND on and writes a byte.

Control: it is the only writer.
"""

import os

from late_limit import play

play(lambda fd, number: os.write(fd, b"x" * (1000 + number)))
