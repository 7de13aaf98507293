"""Every message of a mount takes 1.1 s. The metadata leader is killed, and a process makes a directory.

Control: every message takes 100 ms.
"""

import time

from cluster import Cluster, host_of
from jobs import Job
from verdict import CONTROL, conclude

cluster = Cluster(4)
proxies = [cluster.network.proxy(["far"], daemon) for daemon in cluster.daemons]
mount = cluster.launch().mount("far", deadline=60)
leader = host_of(cluster.status()["leader"])
for proxy in proxies:
    proxy.delay(0.1 if CONTROL else 1.1)
time.sleep(3)
cluster.kill(leader)
outcome = Job((mount / "after").mkdir).outcome(150)
conclude(outcome is not None, f"mkdir gave {outcome}")
