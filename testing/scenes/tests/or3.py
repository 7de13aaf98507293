"""Empty files that the backup knows, and that were only migrated since, are deleted for good by the fsck after a restore.

One directory has a trash, and also a file with bytes, which must be whole under its name or in lost+found.

Control: no migration.
"""

import os
import time

from cluster import Cluster
from runbook import MiB, attempt, backup, blob, differ, must, read, require_sound, restore, save
from verdict import CONTROL, conclude

cluster = Cluster(6).launch("2+2")
mount = cluster.mount("a")
must("code", "add", "4+2")
(mount / "run").mkdir()
for name in ["COMPLETE", "filled", "deleted"]:
    save(mount / "run" / name, b"")
os.link(mount / "run/COMPLETE", mount / "run/link")
os.setxattr(mount / "run/COMPLETE", "user.step", b"4711")
os.chown(mount / "run/COMPLETE", 1234, 1234)
(mount / "run/kept").mkdir()
must("trash", "set", mount / "run/kept", "--keep", "1d")
old_data = blob(2, 5000)
save(mount / "run/kept/COMPLETE", b"")
os.setxattr(mount / "run/kept/COMPLETE", "user.step", b"4712")
save(mount / "run/kept/data", old_data)
file = backup()
for code in [] if CONTROL else ["4+2", "2+2", "4+2"]:
    must("migrate", mount / "run", "--code", code)
data = blob(1, 20 * MiB)
save(mount / "run/filled", data)
os.unlink(mount / "run/deleted")
time.sleep(8)
wanted = (["COMPLETE", "filled", "kept", "link"], b"4711", (1234, 2, 0), None, b"4712", 1)
for point in "bc":
    restore(cluster, file)
    print(require_sound())
    run = cluster.mount(point) / "run"
    found = (
        sorted(os.listdir(run)),
        attempt(os.getxattr, run / "COMPLETE", "user.step"),
        attempt(lambda path: ((it := path.stat()).st_uid, it.st_nlink, it.st_size), run / "link"),
        differ(read(run / "filled"), data),
        attempt(os.getxattr, run / "kept/COMPLETE", "user.step"),
        sum(read(it) == old_data for it in run.parent.rglob("*")),
    )
    if found != wanted:
        break
conclude(
    found != wanted,
    f"the names, an attribute, the owner, links and size, wrong bytes, and under a trash an attribute and whole copies: {found}",
)
