"""Notes are never healed. Once every server's disk has been changed, one at a time, a restore lets the trash delete a live file.

Control: the disks stay.
"""

import os
import signal
import time

from cluster import SCRATCH, Cluster, host_of, run
from runbook import MiB, backup, blob, differ, must, read, restore, save, tool
from verdict import CONTROL, comes_true, conclude, wait_until

cluster = Cluster(4).launch()
mount = cluster.mount("a")
must("trash", "set", mount, "--keep", "20s")
data = blob(1, 6 * MiB)
save(mount / "input", data)
os.unlink(mount / "input")
file = backup()
must("trash", "restore", mount / "input")
ids = {host_of(it["address"]): it["id"] for it in cluster.status()["servers"]}
for server in [] if CONTROL else cluster.servers:
    cluster.kill(server)
    run("umount", cluster.disk(server))
    run("mount", "-t", "tmpfs", "-o", "size=450m,mode=755", "none", cluster.disk(server))
    cluster.start(server)
    wait_until("the removal", lambda server=server: tool("server", "remove", ids[server])[0] == 0)
    cluster.wait_until_healthy()
    print("changed", server)
assert read(mount / "input") == data
restore(cluster, file, wait=False)
if not comes_true(lambda: cluster.status()["health"] == "ok", 25):
    # RUNBOOK, "Most servers are gone for good", as `status` asks.
    must("salvage", SCRATCH / "key.new")
    cluster.kill("a")
    cluster.kill(*cluster.daemons, how=signal.SIGTERM)
    os.rename(SCRATCH / "key.new", SCRATCH / "key")
    cluster.start(*cluster.daemons)
    time.sleep(8)
    for old in ids.values():
        comes_true(lambda old=old: tool("server", "remove", old, "--force", "--trust-clocks")[0] == 0, 30)
comes_true(lambda: cluster.status()["health"] == "ok", 40)
mount = cluster.mount("b")
print(must("fsck"))
time.sleep(30)
said = tool("fsck")
print(tool("trash", "restore", mount / "input"))
conclude(
    read(mount / "input") != data,
    f"fsck exits with {said[0]}; the live file: {differ(read(mount / 'input'), data) or 'whole'}",
)
