"""An empty file is in the trash at the backup, and is then restored and migrated. After a restore it should be in the trash again, or
have its name.

Control: no migration.
"""

import os
import time

from cluster import Cluster
from runbook import attempt, backup, must, require_sound, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(6).launch("2+2")
mount = cluster.mount("a")
must("code", "add", "4+2")
must("trash", "set", mount, "--keep", "1d")
save(mount / "COMPLETE", b"")
os.setxattr(mount / "COMPLETE", "user.step", b"4711")
os.unlink(mount / "COMPLETE")
file = backup()
must("trash", "restore", mount / "COMPLETE")
if not CONTROL:
    must("migrate", mount, "--code", "4+2")
time.sleep(4)
restore(cluster, file)
print(require_sound())
said = tool("trash", "restore", mount / "COMPLETE")
found = attempt(os.getxattr, mount / "COMPLETE", "user.step")
conclude(found != b"4711", f"trash restore: {said}; the file's attribute: {found}")
