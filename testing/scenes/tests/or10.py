"""After a restore, a mount that was cleanly unmounted after the backup blocks `migrate`.

Control: no restore.
"""

import time

from cluster import Cluster
from runbook import backup, must, restore, save, tool, unmount
from verdict import CONTROL, conclude

cluster = Cluster(6).launch("2+2")
mount = cluster.mount("a")
must("code", "add", "4+2")
path = mount / "f"
other = cluster.mount("b")
save(path, b"x")
with open(other / "f"):
    file = backup()
unmount(cluster, other)
if not CONTROL:
    restore(cluster, file)
must("fsck")
time.sleep(30)
said = tool("migrate", path, "--code", "4+2")
conclude(said[0] != 0, f"migrate: {said}")
