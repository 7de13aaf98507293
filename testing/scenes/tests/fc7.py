"""Three servers are lost and forced out, so part of one file is lost. While 16 ranks try to read that, the same user reads a sound
file on the same node.

Control: nobody reads the lost file.
"""

import functools
import os
import time

from cluster import Cluster
from jobs import Job
from runbook import MiB, blob, must, read, save
from verdict import CONTROL, conclude, wait_until

DEADLINE = 45
cluster = Cluster(9).launch("2+2")
mount = cluster.mount("a", DEADLINE)
lost = cluster.create_in_one_group(mount / "lost")[:3]
save(mount / "lost", blob(1, 128 * MiB))
cluster.wait_until_healthy()
cluster.kill(*lost)
time.sleep(10)
for server in lost:
    must("server", "remove", f"{server}:7400", "--force", "--trust-clocks")
wait_until("successors", lambda: cluster.status()["health"] == "degraded")
must("accept-losses")
data = blob(2, 9 * MiB)
save(mount / "sound", data)
mount = cluster.mount("b", DEADLINE)


def rank(number: int) -> bytes:
    return os.pread(os.open(mount / "lost", os.O_RDONLY), 8 * MiB, number * 8 * MiB)[:1]


ranks = [] if CONTROL else [Job(functools.partial(rank, number)) for number in range(16)]
time.sleep(1)
began = time.monotonic()
got = read(mount / "sound")
waited = time.monotonic() - began
# A read that queues behind the ranks ends no sooner than the first of them gives up.
conclude(got != data or waited > DEADLINE - 10, f"the sound file gave {'its bytes' if got == data else got!r:.20} after {waited:.0f} s")
