"""SQLite is idle in WAL mode, and its mount is paused for longer than its lease. Meanwhile another node runs `touch` on its index.
SQLite may then fail or be killed, but must not go on with an old index and overwrite its commits.

Control: there is no `touch`.
"""

import time

from cluster import Cluster, run
from database import Database, begin, judge
from jobs import Job
from verdict import CONTROL


def go_on(database: Database) -> None:
    database.write_index_back()
    database.commit_each(range(20, 21))
    database.close()


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
writer = Job(go_on, lambda: begin(here / "database"))
cluster.pause("here")
time.sleep(25)
if not CONTROL:
    run("touch", there / "database-shm")
cluster.resume("here")
outcome = writer.go().outcome()
judge(there / "database", None if outcome == "SIGBUS" else outcome, 19)
