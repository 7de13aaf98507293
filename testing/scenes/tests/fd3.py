"""SQLite in WAL mode, on one node. A write-back of its index fails in an outage. It then commits on a healthy cluster, while the
kernel writes the index back now and then, and at last drops the clean pages. It must go on.

Control: there is no outage.
"""

import ctypes
import os
import time
from pathlib import Path

from cluster import Cluster
from database import begin, judge
from failed_msyncs import go_in_outage
from jobs import Job

libc = ctypes.CDLL(None)


def shm():
    return next(int(n) for n in os.listdir("/proc/self/fd") if os.path.realpath(f"/proc/self/fd/{n}").endswith("-shm"))


def write_back():
    libc.sync_file_range(shm(), ctypes.c_long(0), ctypes.c_long(0), 7)


def page_out():
    for line in Path("/proc/self/maps").read_text().splitlines():
        if line.endswith("-shm"):
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), 4)
    os.posix_fadvise(shm(), 0, 0, os.POSIX_FADV_DONTNEED)


def work(database):
    write_back()
    os.write(failed, b".")
    os.read(healthy, 1)
    for row in range(20, 400):
        database.commit_each(range(row, row + 1))
        write_back()
    time.sleep(25)
    page_out()
    database.commit_each(range(400, 410))


cluster = Cluster(4).launch()
path = cluster.mount("mount", deadline=3) / "database"
(have_failed, failed), (healthy, is_healthy) = os.pipe(), os.pipe()
job = Job(work, lambda: begin(path))
go_in_outage(cluster, [job], have_failed)
os.write(is_healthy, b".")
judge(path, job.outcome(), 409)
