"""After a restore, a descriptor changes a file that the restore has made immutable again.

Control: no restore.
"""

import os
import time

from cluster import Cluster, run
from runbook import attempt, backup, must, read, restore, save
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a")
path = mount / "f"
save(path, b"old")
time.sleep(2)
run("chattr", "+i", path)
file = backup()
run("chattr", "-i", path)
fd = os.open(path, os.O_WRONLY)
if not CONTROL:
    restore(cluster, file)
must("fsck")
# Until the mount has met the restored service, its open files go on as they were.
(mount / "after").mkdir()
other = cluster.mount("b")
flags = run("lsattr", other / "f").split()[0]
wrote = attempt(os.pwrite, fd, b"new", 0)
conclude(
    "i" in flags and read(other / "f") != b"old", f"lsattr: {flags}; write: {wrote}; the file: {read(other / 'f')}"
)
