"""SQLite has a database open in WAL mode, and its mount is paused for longer than its lease. Nobody else uses the database, so it
should go on and lose no commit. Its index has stores that have not been written back.

Control: the pause is shorter than the lease.
"""

import time

from cluster import Cluster
from database import Database, begin, judge
from jobs import Job
from verdict import CONTROL


def go_on(database: Database) -> None:
    database.write_index_back()
    database.commit_each(range(20, 30))


cluster = Cluster(4).launch()
path = cluster.mount("mount") / "database"
writer = Job(go_on, lambda: begin(path))
cluster.pause("mount")
time.sleep(5 if CONTROL else 25)
writer.go()
cluster.resume("mount")
judge(path, writer.outcome(), 29)
