"""On a mount in a container, a process reads a log to its end, and also has it open to append. Another node adds
bytes and syncs them. The process then copies until copy_file_range says that it is at the end.

Control: the mount runs on the host.
"""

import os

from cluster import Cluster
from jobs import Job, save
from verdict import CONTROL, conclude

HALF = b"data" * 4096


def read_to_the_end():
    source = os.open(here / "log", os.O_RDONLY)
    os.read(source, 1 << 20)
    os.open(here / "log", os.O_WRONLY | os.O_APPEND)
    return source, os.open(here / "copy", os.O_WRONLY | os.O_CREAT)


def copy(files):
    return sum(iter(lambda: os.copy_file_range(*files, 1 << 20), 0))


cluster = Cluster(4).launch()
here, there = cluster.mount("here", in_container=not CONTROL), cluster.mount("there")
log = os.open(there / "log", os.O_WRONLY | os.O_CREAT)
save(log, HALF)
copier = Job(copy, read_to_the_end)
save(log, HALF, len(HALF))
copied = copier.go().outcome()
conclude(isinstance(copied, int) and copied < len(HALF), f"a copy of {len(HALF)} synced bytes gave {copied}")
