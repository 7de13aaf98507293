"""Every message takes 800 ms. None is lost, and no node fails. A process makes three directories.

Control: every message takes 100 ms.
"""

import time

from cluster import Cluster
from jobs import NO_ANSWER, Job
from verdict import CONTROL, conclude


def make_directories():
    for name in "abc":
        (mount / name).mkdir()
    return "success"


cluster = Cluster(4)
proxies = [cluster.network.proxy([*cluster.daemons, "mount"], daemon) for daemon in cluster.daemons]
mount = cluster.launch().mount("mount", deadline=300)
(mount / "before").mkdir()
for proxy in proxies:
    proxy.delay(0.1 if CONTROL else 0.8)
time.sleep(3)
outcome = Job(make_directories).outcome(60)
conclude(outcome == NO_ANSWER, f"three calls of mkdir gave {outcome} in 60 s")
