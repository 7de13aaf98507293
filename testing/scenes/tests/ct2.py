"""Slurm has requeued a job, but the old run's script lives on, with its lease. After the new run has saved, the old script
launches its next segment in a new session, as `setsid` and launchers that call it do. That must not replace the new checkpoint.

Control: the segment stays in the script's session.
"""

import os
import subprocess
import time

from cluster import Cluster
from verdict import CONTROL, conclude


def run_of(restarts, mount, line):
    env = {"PATH": os.environ["PATH"], "SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(restarts)}
    return subprocess.Popen(["bash", "-c", line], cwd=mount, env=env, start_new_session=True, stdin=subprocess.PIPE)


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
launcher = "" if CONTROL else "setsid -w"
old = run_of(1, here, f"echo first > checkpoint; read; {launcher} sh -c 'echo old > tmp && mv tmp checkpoint'")
time.sleep(6)
assert run_of(2, there, "echo new > checkpoint && sync checkpoint").wait() == 0
time.sleep(1)
old.communicate(b"\n")
found = (there / "checkpoint").read_text()
conclude(found != "new\n", f"run 1 exited with {old.returncode} after run 2 had synced, and the checkpoint has {found!r}")
