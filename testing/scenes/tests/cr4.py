"""One of four servers is down, and a program fills another, which has less room than the rest. Its write should give
`ENOSPC`.

Control: all four are up.
"""

import os
import time

from cluster import Cluster, run
from jobs import Job
from verdict import CONTROL, conclude


def fill():
    fd = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    while True:
        os.write(fd, b"x" * 100_000)


cluster = Cluster(4)
down, small, *_ = cluster.servers
for server in cluster.servers:
    run("mount", "-o", f"remount,size={128 if server == small else 140}m", cluster.disk(server))
mount = cluster.launch().mount("node", deadline=30)
if not CONTROL:
    cluster.kill(down)
began = time.monotonic()
outcome = Job(fill).outcome()
took, status = time.monotonic() - began, cluster.status()
conclude(outcome != "ENOSPC", f"{outcome} after {took:.0f} s; health is {status['health']}")
