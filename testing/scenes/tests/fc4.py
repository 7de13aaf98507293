"""OR12's case, but the operator unmounts for the restore and mounts again, while the job computes. Its next `mv new checkpoint`
frees the file that it had kept.

Control: the mount stays.
"""

import os
import time

from cluster import Cluster
from runbook import MiB, backup, blob, read, require_sound, restore, save, tool, unmount
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a", 120)
kept = blob(1, 6 * MiB)
(mount / "job").mkdir()
save(mount / "job/checkpoint", kept)
file = backup()
os.rename(mount / "job/checkpoint", mount / "job/kept")
if not CONTROL:
    unmount(cluster, mount)
    mount.rmdir()
time.sleep(18)
restore(cluster, file)
print(require_sound())
if not CONTROL:
    cluster.mount("a", 120)
save(mount / "job/new", b"n")
os.rename(mount / "job/new", mount / "job/checkpoint")
time.sleep(8)
print(require_sound())
print(tool("trash", "restore", mount / "job/checkpoint", "--to", mount / "job/kept"))
conclude(read(mount / "job/kept") != kept, f"the kept file: {str(read(mount / 'job/kept'))[:20]}")
