"""SQLite commits in WAL mode. Another program fills the cluster, the kernel writes SQLite's index back, and a reader
looks at the database. There is room again before the next commit.

Control: the cluster is not filled.
"""

import os
import sqlite3
from contextlib import suppress

from cluster import Cluster
from database import begin, judge
from jobs import Job, save
from verdict import CONTROL, wait_until

cluster = Cluster(4).launch()
file = cluster.mount("mount") / "database"


def fill(name: str, sizes: list[int]) -> int:
    fd, end = os.open(file.with_name(name), os.O_WRONLY | os.O_CREAT), 0
    for size in [] if CONTROL else sizes:
        with suppress(OSError):
            while True:
                end += os.pwrite(fd, b"x" * size, end)
    return fd


def look() -> None:
    with suppress(sqlite3.Error):
        sqlite3.connect(file).execute("select count(*) from rows").fetchall()


def make_room(fd: int, size: int) -> None:
    os.ftruncate(fd, max(size, 0))
    probe = file.with_name("probe")
    wait_until("room", lambda: Job(lambda: save(os.open(probe, os.O_RDWR | os.O_CREAT), b"x")).outcome() == "saved")


# Most of the filling comes first, or the kernel would write the index back meanwhile.
most = fill("most", [4 << 20])
make_room(most, os.fstat(most).st_size - (24 << 20))
writer = Job(lambda database: database.commit_each(range(20, 30)), lambda: begin(file))
fill("rest", [1 << 20, 4096])
Job(look).outcome()
make_room(most, 0)
judge(file, writer.go().outcome(), 29)
