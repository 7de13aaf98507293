"""SQLite is in a write transaction in WAL mode, and its mount is paused for longer than its lease. Its commit may fail, because
its locks are lost, but it should not be killed.

Control: the pause is shorter than the lease.
"""

import time

from cluster import Cluster
from database import Database
from jobs import Job
from verdict import CONTROL, conclude


def begin() -> Database:
    database = Database(mount / "database")
    database.commit_each(range(10))
    database.begin_writing()
    return database


cluster = Cluster(4).launch()
mount = cluster.mount("mount")
writer = Job(Database.try_commit, begin)
cluster.pause("mount")
time.sleep(5 if CONTROL else 25)
cluster.resume("mount")
time.sleep(5)
outcome = writer.go().outcome()
conclude(outcome == "SIGBUS", f"the writer ended with {outcome}")
