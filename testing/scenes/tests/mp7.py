"""An msync fails under a record lock, which is then given up. Another node locks that record, and reads it twice. In
between, the first node updates another record in the same page, under that record's lock.

Control: the other record is in the next page.
"""

import fcntl
import os

from failed_msyncs import Stage, open_and_map, succeeds
from verdict import CONTROL, conclude

OTHER = 5000 if CONTROL else 1000
stage = Stage()
fd, pages = open_and_map(stage.here)
fcntl.lockf(fd, fcntl.LOCK_EX, 4)
pages[:4] = b"mine"
stage.fail_msync(pages)
fcntl.lockf(fd, fcntl.LOCK_UN, 4)
holder = os.open(stage.there, os.O_RDWR)
fcntl.lockf(holder, fcntl.LOCK_EX, 4)
first = os.pread(holder, 4, 0)
fcntl.lockf(fd, fcntl.LOCK_EX, 4, OTHER)
pages[OTHER : OTHER + 4] = b"next"
succeeds(pages.flush)
second = os.pread(holder, 4, 0)
conclude(first != second, f"under one exclusive lock, the next holder read {first} and then {second}")
