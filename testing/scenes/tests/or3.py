"""Empty files that the backup knows, and that were only migrated since, are deleted for good by the fsck after a restore.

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
file = backup()
for code in [] if CONTROL else ["4+2", "2+2", "4+2"]:
    must("migrate", mount / "run", "--code", code)
data = blob(1, 20 * MiB)
save(mount / "run/filled", data)
os.unlink(mount / "run/deleted")
time.sleep(8)
wanted = (["COMPLETE", "filled", "link"], b"4711", (1234, 2, 0), None)
for point in "bc":
    restore(cluster, file)
    print(require_sound())
    run = cluster.mount(point) / "run"
    found = (
        sorted(os.listdir(run)),
        attempt(os.getxattr, run / "COMPLETE", "user.step"),
        attempt(lambda path: ((it := path.stat()).st_uid, it.st_nlink, it.st_size), run / "link"),
        differ(read(run / "filled"), data),
    )
    if found != wanted:
        break
conclude(found != wanted, f"the names, an attribute, the owner, links and size, and wrong bytes: {found}")
