"""Jobs fill six servers, whose disks differ a little, and end. The operator adds two empty servers, as `status` advises.
Data should spread to those, and writes should work again.

Control: the operator also deletes half of the files.
"""

import os
import time
from contextlib import suppress

from cluster import Cluster, run
from jobs import Job, save
from verdict import CONTROL, comes_true, conclude


def fill(name):
    fd = os.open(mount / name, os.O_WRONLY | os.O_CREAT)
    for size in 1_000_003, 60_000, 3000:
        with suppress(OSError):
            while True:
                os.write(fd, b"x" * size)


def has_healed():
    time.sleep(5)
    return cluster.status()["degraded_groups"] == 0


cluster = Cluster(8)
added = cluster.servers[6:]
del cluster.servers[6:], cluster.daemons[7:]
for number, server in enumerate(cluster.servers):
    run("mount", "-o", f"remount,size={120 + 3 * number}m", cluster.disk(server))
mount = cluster.launch("4+2").mount("node", deadline=20)
for job in [Job(lambda rank=rank: fill(f"file{rank}")) for rank in range(24)]:
    job.outcome()

cluster.start(*added)
for rank in range(12 if CONTROL else 0):
    os.unlink(mount / f"file{rank}")
healed = comes_true(has_healed, 210)
writes = [Job(lambda n=n: save(os.open(mount / f"new{n}", os.O_WRONLY | os.O_CREAT), b"x" * 1_000_000)) for n in range(8)]
outcomes, status = sorted(job.outcome() for job in writes), cluster.status()
free = [server["free_bytes"] >> 20 for server in status["servers"]]
conclude(not healed, f"{status['rebuild']['seats_waiting']} seats wait; MiB free: {free}; new files: {outcomes}")
