"""The rest of OR15. A file is emptied after the backup, which is then restored twice. It is empty, with the `mtime` of its old contents.

Control: one restore.
"""

import os

from cluster import Cluster
from runbook import backup, require_sound, restore, save
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a")
save(mount / "file", b"x")
os.utime(mount / "file", (10**9, 10**9))
file = backup()
os.truncate(mount / "file", 0)
for _ in range(1 if CONTROL else 2):
    restore(cluster, file)
require_sound()
found = os.stat(cluster.mount("b") / "file")
conclude(found.st_mtime == 10**9, f"size {found.st_size}, mtime {found.st_mtime}")
