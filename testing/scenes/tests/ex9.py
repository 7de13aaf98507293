"""Two users write while the storage servers are paused, and their mount dies. Each should get an error.

Control: both writers are one user.
"""

import os
import time

from cluster import Cluster
from jobs import Job, become
from verdict import CONTROL, conclude


def writer(user, name):
    def prepare():
        become(user)
        fd = os.open(mount / name, os.O_WRONLY | os.O_CREAT)
        os.write(fd, b"x" * 1000)
        return fd

    return Job(lambda fd: os.write(fd, b"y"), prepare)


cluster = Cluster(4).launch()
mount = cluster.mount("mount")
mount.chmod(0o777)
writers = [writer(1001, "first"), writer(1001 if CONTROL else 1002, "second")]
cluster.pause(*cluster.servers)
for job in writers:
    job.go()
time.sleep(8)
cluster.kill("mount")
outcomes = [job.outcome() for job in writers]
conclude("SIGKILL" in outcomes, f"the writers ended with {outcomes}")
