"""FE1's scene: a job's first run opens two files after the backup, and keeps them open through a restore and a requeue."""

import os
import subprocess
import sys
import time
from pathlib import Path
from typing import NoReturn

from cluster import Cluster
from runbook import MiB, backup, differ, must, read, restore, save
from verdict import CONTROL, conclude

JOB = """
import os, sys
fd = None
for line in sys.stdin:
    try:
        fd = fd or os.open(sys.argv[1], os.O_WRONLY | int(sys.argv[2]))
        os.pwrite(fd, line[0].encode() * (1 << 20), 0); os.fsync(fd)
        print('saved', flush=True)
    except OSError as error:
        print(error.strerror, flush=True)
"""
#: By file: the flags with which the second run opens it.
CASES = {"plain": 0, "truncating": os.O_TRUNC}


def job(path: Path, restarts: int) -> "subprocess.Popen[str]":
    slurm = {"SLURM_JOB_ID": str(7 + CASES[path.name]), "SLURM_JOB_START_TIME": str(1000 + 1000 * restarts)}
    slurm.update({"SLURM_RESTART_COUNT": str(restarts)} if restarts else {})
    words = [sys.executable, "-c", JOB, str(path), str(CASES[path.name] if restarts else 0)]
    pipe = subprocess.PIPE
    return subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True, start_new_session=True, env={**os.environ, **slurm})


def step(run: "subprocess.Popen[str]", letter: str) -> str:
    assert run.stdout
    print(letter, file=run.stdin, flush=True)
    return run.stdout.readline().strip()


def write_after_requeue(requeues_first: bool) -> NoReturn:
    cluster = Cluster(4).launch()
    a, b = cluster.mount("a"), cluster.mount("b")
    for name in CASES:
        save(b / name, b"i" * MiB)
    time.sleep(2)
    file = backup()
    old = [job(a / name, 0) for name in CASES]
    said = [step(run, "o") for run in old]

    def requeue() -> list[str]:
        return [job(b / name, 1).communicate("n\n")[0].strip() for name in CASES]

    if requeues_first:
        said += requeue()
    if not CONTROL:
        restore(cluster, file)
    must("fsck")
    time.sleep(5)
    if not requeues_first:
        said += [step(run, "p") for run in old]
        said += requeue()
    late = [step(run, "O") for run in old]
    c = cluster.mount("c")
    wrong = [differ(read(c / name), b"n" * MiB) for name in CASES]
    conclude(any(wrong) or set(said) != {"saved"}, f"the writes in time: {said}; the late ones: {late}; wrong bytes: {wrong}")
