"""OR12's case in a directory whose trash keeps files for less than a week. The kept file expires by that setting.

Control: the directory has no trash.
"""

import os
import time

from cluster import Cluster
from runbook import MiB, backup, blob, must, read, require_sound, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a", 120)
kept = blob(1, 6 * MiB)
(mount / "job").mkdir()
if not CONTROL:
    must("trash", "set", mount / "job", "--keep", "10s")
save(mount / "job/checkpoint", kept)
file = backup()
os.rename(mount / "job/checkpoint", mount / "job/kept")
restore(cluster, file)
print(require_sound())
save(mount / "job/new", b"n")
os.rename(mount / "job/new", mount / "job/checkpoint")
print(tool("trash", "list", mount, "--json"))
time.sleep(30)
print(tool("trash", "restore", mount / "job/checkpoint", "--to", mount / "job/kept"))
conclude(read(mount / "job/kept") != kept, f"the kept file: {str(read(mount / 'job/kept'))[:20]}")
