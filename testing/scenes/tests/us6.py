"""SQLite commits in WAL mode, is idle while its mount cannot reach the storage servers, and commits again.
The outage outlasts the mount's deadline. The mount keeps its lease and its locks.
Another program has stored to a mapping before the outage, and calls msync after it until that succeeds.

Control: there is no outage.
"""

import mmap
import os
import re
from contextlib import suppress

from cluster import Cluster
from database import begin, judge
from jobs import Job
from verdict import CONTROL, conclude, wait_until

cluster = Cluster(4).launch()
file = cluster.mount("mount", deadline=10) / "database"
array = file.with_name("array")
silent = cluster.voters_last(cluster.servers)[:-2]


def store() -> mmap.mmap:
    array.write_bytes(b"old")
    pages = mmap.mmap(os.open(array, os.O_RDWR), 0)
    pages[:] = b"new"
    return pages


def sync(pages: mmap.mmap) -> bytes:
    with suppress(OSError):
        pages.flush()
    pages.flush()
    return array.read_bytes()


def failed_files() -> set[str]:
    return set(re.findall(r"file=(\S+).*a call failed", cluster.log("mount").read_text()))


storer = Job(sync, store)
writer = Job(lambda database: database.commit_each(range(20, 30)), lambda: begin(file))
if not CONTROL:
    cluster.pause(*silent)
    wait_until("both write-backs to fail", lambda: len(failed_files()) >= 2)
    cluster.resume(*silent)
    cluster.wait_until_healthy()
if (synced := storer.go().outcome()) != b"new":
    conclude(True, f"after msync, the file has {synced}")
judge(file, writer.go().outcome(), 29)
