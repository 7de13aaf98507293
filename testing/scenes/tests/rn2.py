"""A requeued job's ranks have a start time and no restart count. The first run's rank is still alive, and must not overwrite them.

Two jobs that were never requeued also show two start times, and must go on: a heterogeneous job, and the shell of an `salloc` that
was called in another job.

Control: the later run's rank has the count too.
"""

import os
import subprocess
from pathlib import Path

from cluster import Cluster
from verdict import CONTROL, conclude


def start(mount: Path, line: str, job: int, started: int, **variables: str) -> "subprocess.Popen[bytes]":
    env = variables | {"PATH": os.environ["PATH"], "SLURM_JOB_ID": str(job), "SLURM_JOB_START_TIME": str(started)}
    return subprocess.Popen(["bash", "-c", line], cwd=mount, env=env, start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def survives(earlier: "subprocess.Popen[bytes]", job: int, **variables: str) -> bool:
    """Whether a process with the earlier start time succeeds, after one with a later time has saved."""
    assert earlier.stdout and earlier.stdout.readline()
    assert start(there, f"echo new > checkpoint{job}", job, 2000, **variables).wait() == 0
    earlier.communicate(b"\n")
    return earlier.returncode == 0


def save_twice(job: int) -> str:
    return f"exec 3> checkpoint{job}; echo; read; echo old >&3 || {{ echo old > tmp && mv tmp checkpoint{job}; }}"


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
first_run = survives(start(here, save_twice(7), 7, 1000), 7, **({"SLURM_RESTART_COUNT": "1"} if CONTROL else {}))
part = survives(start(here, save_twice(8), 8, 1999, SLURM_HET_SIZE="2"), 8, SLURM_HET_SIZE="2")
shell = survives(start(here, f"SLURM_JOB_ID=9 bash -c '{save_twice(9)}'; exit $?", 5, 1000), 9)
found = (there / "checkpoint7").read_text()
conclude(
    (first_run, part, shell, found) != (False, True, True, "new\n"),
    f"the checkpoint has {found!r}; the first run went on: {first_run}, the part: {part}, the shell: {shell}",
)
