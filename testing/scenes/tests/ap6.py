"""A program stores to a mapping under a lock, and its msync fails during an outage. It unlocks. Another node takes the
lock and reads the file twice. In between, somebody on the first node runs `sync FILE`.

Control: there is no outage.
"""

import fcntl
import mmap
import os
import time
from contextlib import suppress

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
here, there = cluster.mount("here", deadline=3) / "file", cluster.mount("there") / "file"
silent = cluster.voters_last(cluster.servers)[:-2]
here.write_bytes(b"old")


def store() -> tuple[int, mmap.mmap]:
    fd = os.open(here, os.O_RDWR)
    fcntl.lockf(fd, fcntl.LOCK_EX)
    pages = mmap.mmap(fd, 0)
    pages[:] = b"new"
    return fd, pages


def give_up(opened: tuple[int, mmap.mmap]) -> None:
    with suppress(OSError):
        opened[1].flush()
    os.write(failed, b".")
    os.read(healthy, 1)
    fcntl.lockf(opened[0], fcntl.LOCK_UN)
    time.sleep(300)


(have_failed, failed), (healthy, is_healthy) = os.pipe(), os.pipe()
job = Job(give_up, store)
if not CONTROL:
    cluster.kill(*silent)
job.go()
os.read(have_failed, 1)
if not CONTROL:
    cluster.start(*silent)
    cluster.wait_until_healthy()
os.write(is_healthy, b".")
fd = os.open(there, os.O_RDWR)
fcntl.lockf(fd, fcntl.LOCK_EX)
first = os.pread(fd, 3, 0)
Job(lambda: os.fsync(os.open(here, os.O_RDONLY))).outcome()
second = os.pread(fd, 3, 0)
conclude(first != second, f"under one exclusive lock, the next holder read {first} and then {second}")
