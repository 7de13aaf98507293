"""The voters are split in halves, and every storage server is up. One process changes the mode of an open file, and
another then writes it. A write should need nothing of the service.

Control: it seeks to the end instead.
"""

import os
import time

from cluster import Cluster
from jobs import NO_ANSWER, Job, save
from verdict import CONTROL, conclude

cluster = Cluster(12).launch()
file = cluster.mount("mount") / "file"
written, other = (os.open(file, os.O_RDWR | os.O_CREAT) for _ in range(2))
save(written, b"before")
cluster.split_voters()
assert Job((file.parent / "probe").mkdir).outcome(10) == NO_ANSWER
save(written, b"during")
first = Job(lambda: os.lseek(other, 0, os.SEEK_END) if CONTROL else os.fchmod(other, 0o600))
time.sleep(3)
outcome = Job(lambda: save(written, b"beside")).outcome(30)
conclude(outcome == NO_ANSWER, f"a write beside that call gave {outcome} in 30 s")
