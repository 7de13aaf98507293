"""A clone of a server is refused, and is started again as the shipped systemd unit says. The original then reboots.

Control: the clone stays stopped once it is refused.
"""

import re
import signal

from cluster import REPOSITORY, Cluster, host_of, run
from verdict import CONTROL, comes_true, conclude

CLONE = "127.0.0.99"
UNIT = (REPOSITORY / "packaging/systemd/stripeline-store.service").read_text()
FINAL_STATUSES = " ".join(re.findall(r"^RestartPreventExitStatus=(.*)", UNIT, re.MULTILINE)).split()


def has_clone_taken_over():
    status = cluster.processes[CLONE].poll()
    if status is not None and str(status) not in FINAL_STATUSES and not CONTROL:
        cluster.start(CLONE)
    return any(host_of(server["address"]) == CLONE for server in cluster.status()["servers"])


assert "\nRestart=always\n" in UNIT
cluster = Cluster(5).launch()
original = cluster.voters_last(cluster.servers)[0]
cluster.kill(original, how=signal.SIGTERM)
for folder in cluster.disk, cluster.anchors:
    run("cp", "--archive", "--sparse=always", folder(original), folder(CLONE))
cluster.start(original)
cluster.wait_until_healthy()
cluster.start(CLONE)
refusal = cluster.processes[CLONE].wait(60)
assert "already runs" in cluster.log(CLONE).read_text()

cluster.kill(original, how=signal.SIGTERM)
is_serving = comes_true(has_clone_taken_over, 60)
conclude(is_serving, f"a clone was refused with status {refusal}; it has since become the server: {is_serving}")
