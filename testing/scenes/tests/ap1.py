"""An msync fails during an outage. Afterwards the program starts its file over: ftruncate to 0, and back. Its stores
are cut off, so the mapping should show zeros, and new stores should be saved.

Control: there is no outage.
"""

import mmap
import os
from contextlib import suppress
from functools import partial

from cluster import Cluster
from failed_msyncs import go_in_outage
from jobs import Job
from verdict import conclude

cluster = Cluster(4).launch()
point = cluster.mount("mount", deadline=3)


def store(number: int) -> tuple[int, mmap.mmap]:
    fd = os.open(point / str(number), os.O_RDWR | os.O_CREAT)
    os.write(fd, b"o" * 8192)
    pages = mmap.mmap(fd, 0)
    pages[:3] = b"new"
    return fd, pages


def start_over(opened: tuple[int, mmap.mmap]) -> str:
    fd, pages = opened
    with suppress(OSError):
        pages.flush()
    os.write(failed, b".")
    os.read(healthy, 1)
    os.ftruncate(fd, 0)
    os.ftruncate(fd, 8192)
    assert pages[:3] == bytes(3)
    pages[:5] = b"again"
    pages.flush()
    return "saved"


(have_failed, failed), (healthy, is_healthy) = os.pipe(), os.pipe()
jobs = [Job(start_over, partial(store, number)) for number in range(8)]
go_in_outage(cluster, jobs, have_failed)
os.write(is_healthy, b"." * len(jobs))
outcomes = [job.outcome() for job in jobs]
conclude(set(outcomes) != {"saved"}, f"after the truncate: {outcomes}")
