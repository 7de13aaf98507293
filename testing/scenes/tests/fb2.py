"""An msync fails under the lock of a separate lock file, which is then given up. Another node takes that lock, and reads
the record twice. In between, somebody on the first node runs `sync FILE`.

Control: the lock is on the mapped file itself, as in AP6.
"""

import fcntl
import os

from failed_msyncs import Stage, open_and_map, succeeds
from verdict import CONTROL, conclude

stage = Stage()
name = "file" if CONTROL else "file.lock"
lock = os.open(stage.here.with_name(name), os.O_RDWR | os.O_CREAT)
fd, pages = open_and_map(stage.here)
fcntl.flock(lock, fcntl.LOCK_EX)
pages[:4] = b"mine"
stage.fail_msync(pages)
fcntl.flock(lock, fcntl.LOCK_UN)
fcntl.flock(os.open(stage.there.with_name(name), os.O_RDWR), fcntl.LOCK_EX)
holder = os.open(stage.there, os.O_RDONLY)
first = os.pread(holder, 4, 0)
succeeds(lambda: os.fsync(os.open(stage.here, os.O_RDONLY)))
second = os.pread(holder, 4, 0)
conclude(first != second, f"under one exclusive lock, the next holder read {first} and then {second}")
