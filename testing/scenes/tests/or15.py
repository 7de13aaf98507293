"""A file is emptied after the backup. After a restore it has its old mtime, so `make` and `rsync -u` take it for unchanged.

Control: no restore.
"""

import os

from cluster import Cluster
from runbook import backup, must, restore, save
from verdict import CONTROL, conclude

LONG_AGO = 10**9
cluster = Cluster(4).launch()
mount = cluster.mount("a")
for name in ["emptied", "untouched"]:
    save(mount / name, b"x" * 5000, 0, os.O_TRUNC)
    os.truncate(mount / name, 4000)
    os.utime(mount / name, (LONG_AGO, LONG_AGO))
file = backup()
os.truncate(mount / "emptied", 0)
if not CONTROL:
    restore(cluster, file)
must("fsck")
other = cluster.mount("b")
changed = [it.name for it in other.iterdir() if it.stat().st_mtime != LONG_AGO]
conclude(changed != ["emptied"], f"the files that have a new mtime: {changed}")
