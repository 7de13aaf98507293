"""Slurm requeues a job whose first run lives on, on a node that stays in touch. The second run rewrites the checkpoint, and the first
gets EIO. A restore forgets that, and the first run's next checkpoint overwrites the second's.

Control: the nodes are only restarted.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from cluster import Cluster
from runbook import MiB, backup, differ, must, read, restore
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
a, b = cluster.mount("a"), cluster.mount("b")
JOB = """
import os, sys
for line in sys.stdin:
    try:
        fd = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_TRUNC); os.write(fd, line[0].encode() * (1 << 20)); os.fsync(fd); os.close(fd)
        print('saved', flush=True)
    except OSError as error:
        print(error.strerror, flush=True)
"""


def job(mount: Path, **variables: str) -> "subprocess.Popen[str]":
    return subprocess.Popen(
        [sys.executable, "-c", JOB, mount / "checkpoint"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
        env={**os.environ, "SLURM_JOB_ID": "7", **variables},
    )


def step(run: "subprocess.Popen[str]", letter: str) -> str:
    assert run.stdout
    print(letter, file=run.stdin, flush=True)
    return run.stdout.readline().strip()


old = job(a, SLURM_JOB_START_TIME="1000")
said = [step(old, "o")]
file = backup()
new = job(b, SLURM_JOB_START_TIME="2000", SLURM_RESTART_COUNT="1")
said += [step(new, "n"), step(old, "O")]
if CONTROL:
    cluster.kill(*cluster.daemons, how=signal.SIGTERM)
    cluster.start(*cluster.daemons)
    cluster.wait_until_healthy()
else:
    restore(cluster, file)
must("fsck")
said += [step(old, "O")]
wrong = differ(read(cluster.mount("c") / "checkpoint"), b"n" * MiB)
conclude(bool(wrong), f"old, new, old, and old again: {said}; the second run's file: {wrong or 'whole'}")
