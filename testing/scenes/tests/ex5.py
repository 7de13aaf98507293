"""On a mount in a container, a process has a file open twice, once with O_APPEND. Another node writes beyond a gap.
The process then appends by RWF_APPEND through its other descriptor, and syncs.

Control: the mount runs on the host.
"""

import os

from cluster import Cluster
from jobs import Job, save
from verdict import CONTROL, conclude

RECORD = b"record"


def open_twice():
    fd = os.open(here, os.O_WRONLY)
    os.open(here, os.O_WRONLY | os.O_APPEND)
    os.lseek(fd, 0, os.SEEK_END)
    return fd


def append(fd):
    os.pwritev(fd, [RECORD], 0, os.RWF_APPEND)
    os.fsync(fd)
    return "saved"


cluster = Cluster(4).launch()
here, there = cluster.mount("here", in_container=not CONTROL) / "file", cluster.mount("there") / "file"
other = os.open(there, os.O_RDWR | os.O_CREAT)
save(other, b"a" * 4096)
appender = Job(append, open_twice)
save(other, b"c" * 4096, 8192)
outcome = appender.go().outcome()
offset = there.read_bytes().find(RECORD)
conclude(outcome == "saved" and offset != 12288, f"an append to 12288 bytes: {outcome}, at {offset}")
