"""The voters are split in halves, and every storage server is up. Three nodes write a file in turn, and two of them seek
to its end each time. One of those is in a container. The file was shortened just before.

Control: the voters are not split.
"""

import os
from functools import partial

from cluster import Cluster
from jobs import NO_ANSWER, Job
from verdict import CONTROL, conclude


def ends_after_each_write(files: list[int]) -> list[int]:
    ends = [os.lseek(fd, 0, os.SEEK_END) for fd in files[1:]]
    for end, writer in zip([10, 20, 30], files, strict=True):
        os.pwrite(writer, b"x", end - 1)
        ends += [os.lseek(fd, 0, os.SEEK_END) for fd in files[1:]]
    return ends


cluster = Cluster(12).launch()
mounts = [cluster.mount("other"), cluster.mount("seen"), cluster.mount("unseen", in_container=True)]
(mounts[0] / "file").write_bytes(b"too long")
opened = [os.open(mount / "file", os.O_RDWR) for mount in mounts]
os.ftruncate(opened[0], 3)
os.pwrite(opened[0], b"cut", 0)
if not CONTROL:
    cluster.split_voters()
    assert Job((mounts[0] / "probe").mkdir).outcome(16) == NO_ANSWER
outcome = Job(partial(ends_after_each_write, opened)).outcome(120)
conclude(outcome != [3, 3, 10, 10, 20, 20, 30, 30], f"the seeks gave {outcome}")
