"""The voters are split in halves, and every storage server is up. A mount pauses, and a process there then touches the
last page of a file that it has mapped. A page fault should need nothing of the metadata service.

Control: the mount does not pause.
"""

import mmap
import os
import time

from cluster import Cluster
from jobs import NO_ANSWER, Job, save
from verdict import CONTROL, conclude

cluster = Cluster(12).launch()
file = cluster.mount("mount") / "file"


def map_file() -> mmap.mmap:
    fd = os.open(file, os.O_RDWR | os.O_CREAT)
    save(fd, b"x" * 5000)
    pages = mmap.mmap(fd, 0)
    assert pages[-1:] == b"x"
    return pages


mapper = Job(lambda pages: pages[-1:], map_file)
cluster.split_voters()
assert Job((file.parent / "probe").mkdir).outcome(10) == NO_ANSWER
if not CONTROL:
    cluster.pause("mount")
    time.sleep(5)
    cluster.resume("mount")
time.sleep(2)
outcome = mapper.go().outcome()
conclude(outcome == NO_ANSWER, f"the touch gave {outcome}")
