"""The metadata node is killed, and a mount with a deadline of 1 s lists a directory. One dead node should cause no error.

Control: the deadline is 20 s.
"""

import os

from cluster import Cluster, host_of
from jobs import Job
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("mount", deadline=20 if CONTROL else 1)
job = Job(os.listdir, lambda: mount)
cluster.kill(host_of(cluster.status()["leader"]))
outcome = job.go().outcome()
conclude(outcome == "EIO", f"a listing during the election gave {outcome}")
