"""A program overwrites part of a --disjoint file that another node has open, and exits without closing it. The storage servers
stall for 12 s.

Control: they do not stall.
"""

import os
import time

from cluster import BINARY, Cluster, run
from jobs import Job, read, save, show
from verdict import CONTROL, conclude, inconclusive

cluster = Cluster(4).launch()
here, there = (cluster.mount(name) / "run" / "file" for name in ("here", "there"))
here.parent.mkdir()
run(BINARY, "setstripe", here.parent, "--disjoint")
neighbour = Job(lambda _: None, lambda: save(os.open(there, os.O_WRONLY | os.O_CREAT), b"o" * 100))


def open_with_permit() -> int:
    fd = os.open(here, os.O_WRONLY)
    save(fd, b"o", 99)
    time.sleep(1)
    return fd


writer = Job(lambda fd: os.pwrite(fd, b"new", 0), open_with_permit)
stalled = [] if CONTROL else cluster.voters_last(cluster.servers)[:-2]
cluster.pause(*stalled)
if writer.go().outcome(5) != 3:
    inconclusive("the write was not buffered")
time.sleep(12)
cluster.resume(*stalled)
time.sleep(10)
found = [read(file, 3) for file in (here, there)]
conclude(found != [b"new"] * 2, f"the two nodes read {[show(it) for it in found]}")
