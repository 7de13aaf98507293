"""A user's old job lives on with its checkpoint open, and `stripeline end-run` ends it: from Slurm's prolog, from the job that replaces
it, and by its name. It must then be able to change nothing, while its successor saves.

Control: there is no old job.
"""

import os
import shutil
import subprocess
from pathlib import Path

from cluster import BINARY, SCRATCH, Cluster
from verdict import CONTROL, conclude

USER = 4242
SLURM = {"SLURM_CLUSTER_NAME": "ocean"}
#: By case: the old job's variables, its successor's, and the command's user, variables and flags.
CASES: dict[str, tuple[dict[str, str], dict[str, str], int, dict[str, str], list[str]]] = {
    "prolog": (
        SLURM | {"SLURM_JOB_ID": "7"},
        SLURM | {"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": "1"},
        0, SLURM | {"SLURM_JOB_ID": "7", "SLURM_JOB_RESTART_COUNT": "1", "SLURM_JOB_UID": str(USER)}, ["--earlier"]),
    "resubmitted": (
        # Slurm's clock is far ahead.
        SLURM | {"SLURM_JOB_ID": "8", "SLURM_JOB_START_TIME": "9000000000"},
        SLURM | {"SLURM_JOB_ID": "9"},
        USER, SLURM | {"SLURM_JOB_ID": "9"}, ["--job", "8"]),
    "named": ({"STRIPELINE_RUN": "ocean 1"}, {"STRIPELINE_RUN": "ocean 2"}, USER, {}, ["--name", "ocean 1"]),
}


def start(mount: Path, user: int, variables: dict[str, str], *words: str | Path) -> "subprocess.Popen[str]":
    return subprocess.Popen(
        words, cwd=mount, env={"PATH": os.environ["PATH"]} | variables, user=user, start_new_session=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
here.chmod(0o777)
# The user may not be able to reach the build's directory.
command = Path(shutil.copy(BINARY, SCRATCH / "stripeline"))
wrong = []
for name, (old_variables, new_variables, user, variables, flags) in CASES.items():
    line = f"exec 3<> {name}; echo; read; echo old >&3 && echo wrote; mkdir {name}.old && echo made"
    old = start(here, USER, old_variables, "bash", "-c", "echo" if CONTROL else line)
    assert old.stdout and old.stdout.readline() == "\n"
    ended = start(there, user, variables, command, "end-run", there, *flags).wait()
    said = old.communicate("\n")[0]
    saved = start(there, USER, new_variables, "bash", "-c", f"echo new > {name}").wait()
    if (ended, said, saved) != (0, "", 0):
        wrong.append(f"{name}: the command exited with {ended}, the old job said {said!r}, and the new one exited with {saved}")
conclude(bool(wrong), "; ".join(wrong) or "the old jobs changed nothing")
