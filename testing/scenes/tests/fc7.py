"""Three servers are lost and forced out, so part of one file is lost. While 16 ranks try to read that, the same user reads a sound
file on the same node.

Control: nobody reads the lost file.
"""

import os
import time

from cluster import Cluster, run
from jobs import Job, become
from runbook import MiB, blob, must, read, save, tool
from verdict import CONTROL, comes_true, conclude

DEADLINE = 15
cluster = Cluster(9).launch("2+2")
mount = cluster.mount("a", DEADLINE)
lost = cluster.create_in_one_group(mount / "lost")[:3]
save(mount / "lost", blob(1, 128 * MiB))
cluster.wait_until_healthy()
cluster.kill(*lost)
time.sleep(10)
for server in lost:
    must("server", "remove", f"{server}:7400", "--force", "--trust-clocks")
comes_true(lambda: cluster.status()["health"] == "degraded", 60)
must("accept-losses")
data = blob(2, 9 * MiB)
save(mount / "sound", data)
print(tool("fsck")[1][-400:], cluster.status()["health"])
mount = cluster.mount("b", DEADLINE)


def rank(number):
    return os.pread(os.open(mount / "lost", os.O_RDONLY), 8 * MiB, number * 8 * MiB)[:1]


def sound(user):
    become(user)
    began = time.monotonic()
    got = read(mount / "sound")
    return "right" if got == data else str(got)[:20], round(time.monotonic() - began, 1)


ranks = [] if CONTROL else [Job(lambda number=number: rank(number)) for number in range(16)]
time.sleep(1)
same, other = [job.outcome() for job in [Job(lambda: sound(0)), Job(lambda: sound(1001))]]
print("the ranks get", {job.outcome() for job in ranks})
conclude(same[0] != "right" or same[1] > DEADLINE / 2, f"the sound file, for that user: {same}; for another: {other}")
