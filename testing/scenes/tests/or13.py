"""A suspect file is rewritten, as the runbook says. After a restore fsck names it again, though every byte reads right.

Control: no restore.
"""

import os
import time

from cluster import Cluster, host_of
from runbook import backup, differ, must, read, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(9, ["--grace=10m"]).launch()
mount = cluster.mount("a", 20)
path = mount / "results"
lost = cluster.create_in_one_group(path)[:3]
save(path, b"o" * 9000)
ids = {host_of(it["address"]): it["id"] for it in cluster.status()["servers"]}
cluster.kill(*lost)
time.sleep(4)
for server in lost:
    must("server", "remove", ids[server], "--force", "--trust-clocks")
time.sleep(5)
file = backup()
save(path, b"n" * 9000, 0, os.O_TRUNC)
time.sleep(3)
if not CONTROL:
    restore(cluster, file, wait=False)
    time.sleep(25)
said = tool("fsck")
wrong = differ(read(cluster.mount("b", 20) / "results"), b"n" * 9000)
conclude("/results" in said[1] or bool(wrong), f"the file: {wrong or 'whole'}; fsck: {said}")
