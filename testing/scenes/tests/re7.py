"""At 2+2 on four servers, a file is fully stored and open. Two servers are killed, which the code should cover.

Control: one is killed.
"""

import os
import time

from cluster import Cluster
from jobs import Job, show
from verdict import CONTROL, conclude

DATA = b"data" * (1 << 18)

cluster = Cluster(4).launch()
(cluster.mount("writer") / "file").write_bytes(DATA)
file = cluster.mount("reader", deadline=20) / "file"
# A write returns before its last fragment is stored.
time.sleep(5)
cluster.wait_until_healthy()
reader = Job(lambda fd: os.pread(fd, len(DATA), 0), lambda: os.open(file, os.O_RDONLY))
cluster.kill(*cluster.voters_last(cluster.servers)[: 1 if CONTROL else 2])
found = reader.go().outcome()
conclude(found == "EIO", f"a read of fully stored data gave {show(found)}")
