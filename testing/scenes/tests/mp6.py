"""A node is cut off while its msync waits. Meanwhile another node writes and syncs zeros there. The msync fails, the cut
ends, and the first node calls fsync.

Control: the other node writes after the msync has failed.
"""

import os
import time

from failed_msyncs import SIZE, Stage, open_and_map, succeeds
from jobs import Job, read, save
from verdict import CONTROL, conclude, wait_until

stage = Stage(deadline=15)
writer = os.open(stage.there, os.O_WRONLY)
fd, pages = open_and_map(stage.here)


def store(_: bytes) -> None:
    pages[:4] = b"mine"
    pages.flush()


msync = Job(store, lambda: pages[:4])
stage.cluster.network.hold("here", stage.cluster.servers)
msync.go()
time.sleep(5)
if not CONTROL:
    save(writer, bytes(SIZE))
assert msync.outcome() == "EIO"
if CONTROL:
    save(writer, bytes(SIZE))
stage.cluster.network.release()
wait_until("the end of the cut", lambda: succeeds(lambda: os.pread(fd, 1, 0)))
succeeds(lambda: os.fsync(fd))
found = read(stage.there, 4)
conclude(found != bytes(4), f"in place of four synced zeros: {found}")
