"""After a restore, fsck gives a small file the removed code, so the runbook's `code remove` is refused.

Control: no restore.
"""

import time

from cluster import Cluster
from runbook import backup, must, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(6).launch("2+2")
mount = cluster.mount("a")
must("code", "add", "4+2")
file = backup()
must("code", "remove", "4+2")
for number in range(20):
    save(mount / str(number), b"x" * 5000)
if not CONTROL:
    restore(cluster, file)
must("fsck")
time.sleep(8)
said = tool("code", "remove", "4+2")
conclude("in use" in said[1], f"no file was ever made with 4+2; code remove: {said}")
