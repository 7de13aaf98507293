"""`recover --from` by the runbook: the voters are stopped, and the recovered node, which is no voter, is started first.
One other server's machine is switched off, so it answers no packet.

Control: that server runs.
"""

import os
import signal
import time

from cluster import Cluster, host_of, run
from runbook import backup, must, save, unmount
from verdict import CONTROL, comes_true, conclude

cluster = Cluster(9).launch("4+2")
mount = cluster.mount("a")
save(mount / "wanted", b"x")
file = backup()
os.rename(mount / "wanted", mount / "undone")
unmount(cluster, mount)
voters = [host_of(it) for it in cluster.status()["voters"]]
node, dead = [it for it in cluster.servers if it not in voters]
if not CONTROL:
    cluster.kill(dead)
    run("nft", f"add rule ip scene hold ip daddr {dead} drop")
cluster.kill(node, *voters, how=signal.SIGTERM)
must("recover", "--dir", cluster.disk(node), "--from", file, "--yes")
cluster.start(node)
time.sleep(4)
cluster.start(*voters)
comes_true(lambda: cluster.status()["health"] != "unavailable", 40)
time.sleep(8)
names = os.listdir(cluster.mount("b"))
print([line[:300] for line in cluster.log(node).read_text().splitlines() if "recover" in line])
conclude(names != ["wanted"], f"after the restore the root has {names}")
