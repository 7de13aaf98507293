"""Four servers in four racks are nearly full. Six join, each with room for a seat of the mean size, but not for
most of the old ones. Health should return, and stay.

Control: all disks are equal.
"""

import time

from cluster import Cluster, run
from verdict import CONTROL, comes_true, conclude

cluster = Cluster(10)
added = cluster.servers[4:]
cluster.domains = dict(zip(cluster.servers, "ABCDEFAABB"))
del cluster.servers[4:], cluster.daemons[5:]
for server in [] if CONTROL else added:
    run("mount", "-o", "remount,size=115m", cluster.disk(server))
    (cluster.disk(server) / "other").write_bytes(bytes(25 << 20))
mount = cluster.launch().mount("node", deadline=60)
for number in range(84):
    (mount / f"f{number}").write_bytes(b"x" * (8 << 20))
cluster.start(*added)
time.sleep(20)


def stays_well() -> bool:
    return not comes_true(lambda: cluster.status()["health"] != "ok", 10)


is_well = comes_true(stays_well, 120)
wrong = [it.name for it in mount.iterdir() if it.read_bytes() != b"x" * (8 << 20)]
conclude(not is_well or bool(wrong), f"health is {cluster.status()['health']}; wrong files: {wrong}")
