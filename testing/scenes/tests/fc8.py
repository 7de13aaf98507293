"""The operator corrects `--domain` on a cluster that is 85% full: three servers share a rack. Either their seats should move, or
`status` should not say that all is well and that they are being moved. No move may stand still and leave the cluster degraded.

Control: the cluster is empty.
"""

import json
import signal
import time

from cluster import BINARY, Cluster, host_of, run
from runbook import MiB, attempt, blob, save
from verdict import CONTROL, comes_true, conclude, inconclusive

cluster = Cluster(8)
for server in cluster.servers:
    run("mount", "-o", "remount,size=200m", cluster.disk(server))
mount = cluster.launch("2+2").mount("a")
for number in range(1 if CONTROL else 72):
    failure = attempt(save, mount / str(number), blob(number, 8 * MiB))
    if failure == "ENOSPC":
        inconclusive("the files fell so unevenly that a group filled up")
    assert not failure, failure
cluster.wait_until_healthy()
rack = cluster.create_in_one_group(mount / "one")[:3]
for server in rack:
    cluster.kill(server, how=signal.SIGTERM)
    cluster.domains[server] = "rack1"
    cluster.start(server)
    time.sleep(5)


def crowding() -> list[int]:
    layout = json.loads(run(BINARY, "getstripe", mount / "0", "--json"))
    hosts = {server["id"]: host_of(server["address"]) for server in layout["servers"]}
    return [sum(hosts[member] in rack for member in group["servers"]) for group in layout["groups"]]


has_moved = comes_true(lambda: time.sleep(2) or max(crowding()) == 1, 70)
said = run(BINARY, "status")
print(said)
is_misleading = not has_moved and "being moved" in said
has_settled = comes_true(lambda: time.sleep(1) or cluster.status()["health"] == "ok", 60)
conclude(is_misleading or not has_settled, f"seats in the rack, by group: {crowding()}; {said.splitlines()[:2]}")
