"""Two ranks on one node update records of one file, each under its own lock. The first one's msync fails in an outage, and it
keeps its lock. The second updates a record in another page, and unlocks. The first then tries again before it unlocks.

Control: the second rank has not unlocked yet.
"""

import fcntl
import os

from failed_msyncs import Stage, open_and_map, succeeds
from jobs import Job
from verdict import CONTROL, conclude

stage = Stage()


def update(fd: int) -> None:
    fcntl.lockf(fd, fcntl.LOCK_EX, 4, 5000)
    os.pwrite(fd, b"next", 5000)
    if not CONTROL:
        fcntl.lockf(fd, fcntl.LOCK_UN, 4, 5000)
    os.write(is_done, b"x")
    os.read(never, 1)


(done, is_done), (never, _) = os.pipe(), os.pipe()
neighbour = Job(update, lambda: os.open(stage.here, os.O_RDWR))
fd, pages = open_and_map(stage.here)
fcntl.lockf(fd, fcntl.LOCK_EX, 4)
pages[:4] = b"mine"
stage.fail_msync(pages)
neighbour.go()
os.read(done, 1)
retried = succeeds(pages.flush)
conclude(not retried, f"whether msync succeeds under the same lock: {retried}")
