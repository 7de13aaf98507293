"""A program stores to a new mapped file, and its msync fails during an outage. It keeps the mapping. Afterwards each file is
rewritten and synced, with zeros where those stores were. Then the first node syncs it too, as `sync FILE` does.

Control: there is no outage.
"""

import mmap
import os
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from cluster import Cluster
from failed_msyncs import go_in_outage
from jobs import Job, read, save
from verdict import conclude

NEW = bytes(100) + b"n" * 8092
cluster = Cluster(4).launch()
here, there = cluster.mount("here", deadline=3), cluster.mount("there")


def store(name: str) -> mmap.mmap:
    fd = os.open(here / name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(fd, 8192)
    pages = mmap.mmap(fd, 0)
    pages[:5] = b"stale"
    return pages


def fail(pages: mmap.mmap) -> None:
    with suppress(OSError):
        pages.flush()
    os.write(failed, b".")
    time.sleep(300)


def empty_here() -> None:
    """As numpy.memmap does with mode="w+"."""
    fd = os.open(here / "emptied here", os.O_RDWR | os.O_TRUNC)
    save(fd, NEW[100:], 100)


def rewrite_there() -> None:
    save(os.open(there / "rewritten there", os.O_WRONLY | os.O_TRUNC), NEW)


def overwrite(file: Path) -> None:
    save(os.open(file, os.O_WRONLY), NEW)


def sync(name: str) -> None:
    os.fsync(os.open(here / name, os.O_RDONLY))


names = ["emptied here", "rewritten there", "overwritten here", "overwritten there"]
have_failed, failed = os.pipe()
jobs = [Job(fail, partial(store, name)) for name in names]
go_in_outage(cluster, jobs, have_failed)
assert [Job(empty_here).outcome(), Job(rewrite_there).outcome()] == [None, None]
assert [Job(partial(overwrite, file)).outcome() for file in (here / names[2], there / names[3])] == [None, None]
assert read(there / names[1], 8192) == NEW
said = [Job(partial(sync, name)).outcome() for name in names]
# The last has lost its page, which fsync reports.
assert said[:3] == [None] * 3, said
found = {name: read(there / name, 5) for name in names}
conclude(set(found.values()) != {bytes(5)}, f"in place of five synced zeros: {found}")
