"""Files made in a code that a first restore revived get no name after a second restore, from a better backup."""

import time

from cluster import Cluster
from runbook import MiB, backup, blob, must, read, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(6).launch("4+2")
mount = cluster.mount("a", 20)
old = backup("old")
must("code", "set", "2+2")
if not CONTROL:
    must("code", "remove", "4+2")
save(mount / "small", b"s" * 5000)
better = backup("better")
restore(cluster, old)
print(tool("fsck"))
data = blob(1, 6 * MiB)
save(mount / "results", data)
time.sleep(2)
restore(cluster, better)
said = tool("fsck")
print(said)
other = cluster.mount("b", 20)
found = {str(it.relative_to(other)): read(it) == data for it in other.rglob("*") if it.is_file()}
conclude(not any(found.values()), f"fsck exits with {said[0]}; which files have the 6 synced MiB: {found}")
