"""An empty file is migrated and filled after the backup. Its only group is then lost beyond its code, and forced out after a restore.
`fsck` gives it its name back, and should name it as damaged.

Control: no migration.
"""

import json
import time

from cluster import BINARY, Cluster, host_of, run
from runbook import MiB, backup, blob, differ, must, read, restore, save, tool
from verdict import CONTROL, comes_true, conclude

cluster = Cluster(9).launch("2+2")
mount = cluster.mount("a", 8)
must("code", "add", "3+2")
(mount / "d").mkdir()
must("setstripe", mount / "d", "--count=1")
save(mount / "d/file", b"")
file = backup()
if not CONTROL:
    must("migrate", mount / "d", "--code", "3+2")
data = blob(1, MiB)
save(mount / "d/file", data)
layout = json.loads(run(BINARY, "getstripe", mount / "d/file", "--json"))
hosts = {server["id"]: host_of(server["address"]) for server in layout["servers"]}
lost = cluster.voters_last([hosts[member] for member in layout["groups"][0]["servers"]])[:3]
time.sleep(3)
restore(cluster, file)
cluster.wait_until_healthy()
cluster.kill(*lost)
time.sleep(10)
for server in lost:
    must("server", "remove", f"{server}:7400", "--force", "--trust-clocks")
comes_true(lambda: cluster.status()["health"] == "degraded", 60)
status, said = tool("fsck", mount / "d")
wrong = differ(read(mount / "d/file"), data)
print(tool("fsck", mount / "d"))
conclude(bool(wrong) and not status, f"fsck exits with {status}: {said!r}; the file reads {wrong or 'right'}")
