"""On a mount in a container, a process has a file of 100 bytes open to append. Another node adds 100 more. Both then
lock the ten bytes that start 100 before the end.

Control: the mount runs on the host.
"""

import fcntl
import os

from cluster import Cluster
from jobs import Job, save
from verdict import CONTROL, conclude


def append(path):
    fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    save(fd, b"x" * 100)
    return fd


def lock(fd):
    fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, -100, os.SEEK_END)
    return "success"


cluster = Cluster(4).launch()
here, there = cluster.mount("here", in_container=not CONTROL) / "file", cluster.mount("there") / "file"
second = Job(lock, lambda: append(here))
lock(append(there))
outcome = second.go().outcome()
conclude(outcome == "success", f"a request for a lock that another node holds gave {outcome}")
