"""An empty file that the backup knows, and that was only migrated since, is deleted for good by the fsck after a restore.

Control: no migration.
"""

import json
import os
import time

from cluster import Cluster
from runbook import backup, must, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(6).launch("2+2")
mount = cluster.mount("a")
must("code", "add", "4+2")
(mount / "run").mkdir()
must("trash", "set", mount, "--keep", "1d")
save(mount / "run/COMPLETE", b"")
os.setxattr(mount / "run/COMPLETE", "user.step", b"4711")
save(mount / "run/data", b"d" * 5000)
file = backup()
if not CONTROL:
    must("migrate", mount / "run", "--code", "4+2")
time.sleep(3)
restore(cluster, file)
said = tool("fsck")
print(said)
files = {str(it.relative_to(mount)): it.stat().st_size for it in mount.rglob("*") if it.is_file()}
trash = json.loads(must("trash", "list", mount, "--json"))["entries"]
conclude(
    len(files) + len(trash) < 2,
    f"fsck exits with {said[0]}; of two files, these are left: {files}, and {len(trash)} in the trash",
)
