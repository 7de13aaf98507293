"""Four servers in four racks are nearly full. Six join, two of them with a quarter of the disk. Health should return.

Control: all disks are equal.
"""

import time

from cluster import Cluster, run
from verdict import CONTROL, comes_true, conclude

cluster = Cluster(10)
added = cluster.servers[4:]
cluster.domains = dict(zip(cluster.servers, "ABCDEFAABB"))
del cluster.servers[4:], cluster.daemons[5:]
for server in [] if CONTROL else added[:2]:
    run("mount", "-o", "remount,size=115m", cluster.disk(server))
mount = cluster.launch().mount("node", deadline=60)
for number in range(84):
    (mount / f"f{number}").write_bytes(b"x" * (8 << 20))
cluster.start(*added)
time.sleep(20)
is_well = comes_true(lambda: cluster.status()["health"] == "ok", 60)
conclude(not is_well, f"health is {cluster.status()['health']}")
