"""Two ranks on two nodes store to their own slabs of one mapped file. The slabs meet inside a page. Both ranks' msync fails
during an outage. Afterwards both read their slabs, and each repeats its msync.

Control: the slabs meet at a page's edge.
"""

import mmap
import os
from contextlib import suppress
from functools import partial

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

SLAB = 8192 if CONTROL else 8000
cluster = Cluster(4).launch()
files = [cluster.mount(name, deadline=3) / "file" for name in ("a", "b")]
silent = cluster.voters_last(cluster.servers)[:-2]
files[0].write_bytes(b"o" * 2 * SLAB)
have_failed, failed = os.pipe()
turns = [os.pipe() for _ in files]


def touch(rank: int) -> mmap.mmap:
    pages = mmap.mmap(os.open(files[rank], os.O_RDWR), 0)
    assert pages[:] == b"o" * 2 * SLAB
    return pages


def checkpoint(rank: int, pages: mmap.mmap) -> str:
    slab, mine = slice(rank * SLAB, (rank + 1) * SLAB), b"AB"[rank : rank + 1] * SLAB
    os.write(failed, b".")
    os.read(turns[rank][0], 1)
    pages[slab] = mine
    os.write(failed, b".")
    os.read(turns[rank][0], 1)
    with suppress(OSError):
        pages.flush()
    os.write(failed, b".")
    os.read(turns[rank][0], 1)
    assert pages[slab] == mine
    os.write(failed, b".")
    os.read(turns[rank][0], 1)
    said = []
    for _ in range(3):
        try:
            pages.flush()
            said.append("ok")
        except OSError as error:
            said.append(error.strerror)
    print(f"rank {rank}'s msyncs: {said}")
    return "saved" if pages[slab] == mine and said[-1] == "ok" else "not saved"


def step(*ranks: int) -> None:
    for rank in ranks:
        os.write(turns[rank][1], b".")
    for rank in ranks:
        os.read(have_failed, 1)


jobs = [Job(partial(checkpoint, rank), partial(touch, rank)).go() for rank in range(2)]
for job in jobs:
    os.read(have_failed, 1)
step(0, 1)
cluster.kill(*silent)
step(0, 1)
cluster.start(*silent)
cluster.wait_until_healthy()
step(0, 1)
outcomes = []
for rank, job in enumerate(jobs):
    os.write(turns[rank][1], b".")
    outcomes.append(job.outcome())
stored = files[0].read_bytes()
conclude(outcomes != ["saved"] * 2, f"the ranks: {outcomes}; {stored.count(b'o')} bytes of the file are old")
