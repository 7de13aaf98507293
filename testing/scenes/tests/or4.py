"""A first restore brings a deleted file back, and a job writes it. A second restore, from a better backup, frees those bytes.

MODE=open (default): the file was deleted while open. MODE=limbo: it was deleted in the last seconds before the loss.
MODE=trash: it was in the trash, and `trash empty` runs before fsck.
Control: the file was not deleted.
"""

import os
import time

from cluster import Cluster
from runbook import MiB, backup, blob, must, read, restore, save, tool, unmount
from verdict import CONTROL, conclude

how = os.environ.get("MODE", "open")
cluster = Cluster(4).launch()
mount = cluster.mount("a")
if how == "trash":
    must("trash", "set", mount, "--keep", "1d")
save(mount / "checkpoint", b"o" * 5000)
reader = os.open(mount / "checkpoint", os.O_RDONLY) if how == "open" else None
old = backup("old")
if not CONTROL:
    os.unlink(mount / "checkpoint")
better = backup("better")
cluster.kill("a", *cluster.daemons)
must("recover", "--dir", cluster.disk(cluster.meta), "--from", old, "--yes")
cluster.start(cluster.meta)
time.sleep(1)
cluster.start(*cluster.servers)
cluster.wait_until_healthy()
must("fsck")
other = cluster.mount("b")
data = blob(1, 6 * MiB)
save(other / "checkpoint", data, 0, os.O_TRUNC)
unmount(cluster, other)
restore(cluster, better)
third = cluster.mount("c")
if how == "trash":
    print(tool("trash", "empty", third))
print(tool("fsck"))
time.sleep(25)
said = tool("fsck")
found = {str(it.relative_to(third)): read(it) == data for it in third.rglob("*") if it.is_file()}
conclude(not any(found.values()), f"fsck exits with {said[0]}; which files have the 6 synced MiB: {found}")
