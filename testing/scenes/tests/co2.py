"""The voters are split in halves, and every storage server is up. One process seeks to the end of an open file, and
another then writes it. A write should need nothing of the service.

Control: the seek is to the start.
"""

import os
import time

from cluster import Cluster
from jobs import NO_ANSWER, Job, save
from verdict import CONTROL, conclude

cluster = Cluster(12).launch()
file = cluster.mount("mount") / "file"
written, sought = (os.open(file, os.O_RDWR | os.O_CREAT) for _ in range(2))
save(written, b"before")
cluster.split_voters()
assert Job((file.parent / "probe").mkdir).outcome(10) == NO_ANSWER
save(written, b"during")
seeker = Job(lambda: os.lseek(sought, 0, os.SEEK_SET if CONTROL else os.SEEK_END))
time.sleep(3)
outcome = Job(lambda: save(written, b"beside")).outcome(30)
conclude(outcome == NO_ANSWER, f"a write beside the seek gave {outcome} in 30 s")
