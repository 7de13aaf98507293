"""Slurm has requeued a job, and gives each run its start time. No process has a restart count but the later run's script.

1. A step of the later run began before that script. It must still be able to save.
2. The first run starts a daemon afterwards. That must not replace the checkpoint.

Control: there is no daemon.
"""

import os
import subprocess
import time
from pathlib import Path

from cluster import Cluster
from verdict import CONTROL, conclude

JOB = {"PATH": os.environ["PATH"], "SLURM_JOB_ID": "7"}


def start(mount: Path, line: str, started: int, **variables: str) -> "subprocess.Popen[bytes]":
    env = JOB | variables | {"SLURM_JOB_START_TIME": str(started)}
    return subprocess.Popen(["bash", "-c", line], cwd=mount, env=env, start_new_session=True, stdin=subprocess.PIPE)


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
step = start(there, "read; echo new > checkpoint", 2000)
time.sleep(1)
assert start(there, "echo script > checkpoint", 2000, SLURM_RESTART_COUNT="1").wait() == 0
step.communicate(b"\n")
time.sleep(1)
start(here, "true" if CONTROL else "echo old > tmp && mv tmp checkpoint", 1000).wait()
found = (there / "checkpoint").read_text()
conclude(found != "new\n", f"the step exited with {step.returncode}, and the checkpoint has {found!r}")
