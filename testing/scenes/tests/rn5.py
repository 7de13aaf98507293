"""Sixteen ranks on one node call fallocate on each of six files, while half of the storage servers are paused and the
metadata service runs on. No call should last much over two deadlines.

Control: they call ftruncate.
"""

import os
import time
from functools import partial

from cluster import Cluster
from jobs import NO_ANSWER, Job
from verdict import CONTROL, conclude

DEADLINE = 5


def resize(fd: int) -> None:
    return os.ftruncate(fd, 500) if CONTROL else os.posix_fallocate(fd, 0, 500)


cluster = Cluster(8).launch("4+2")
here, there = cluster.mount("here", deadline=DEADLINE), cluster.mount("there")
jobs = []
for name in "abcdef":
    (there / name).write_bytes(b"x" * 100)
    jobs += [Job(resize, partial(os.open, here / name, os.O_RDWR)) for _ in range(16)]
paused = cluster.voters_last(cluster.servers)[:4]
cluster.pause(*paused)
for job in jobs:
    job.go()
time.sleep(9 * DEADLINE)
waiting = [job.outcome(0) for job in jobs].count(NO_ANSWER)
cluster.resume(*paused)
conclude(waiting > 0, f"after nine deadlines, {waiting} calls still wait")
