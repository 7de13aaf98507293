"""OR2's scene: a restore forgets that a paused job's file was taken over."""

import subprocess
import sys
import time
from pathlib import Path
from typing import NoReturn

from cluster import Cluster
from runbook import MiB, backup, differ, must, read, restore
from verdict import CONTROL, conclude

JOB = """
import os, sys
for line in sys.stdin:
    fd = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_TRUNC); os.write(fd, line[0].encode() * (1 << 20)); os.fsync(fd); os.close(fd)
    print('saved', flush=True)
"""


def job(mount: Path, name: str = "checkpoint") -> "subprocess.Popen[str]":
    words = [sys.executable, "-c", JOB, str(mount / name)]
    pipe = subprocess.PIPE
    return subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True, start_new_session=True)


def last_checkpoint(started: "subprocess.Popen[str]", letter: str) -> str:
    """What the job says to it."""
    return started.communicate(f"{letter}\n")[0].strip().rpartition("\n")[2]


def wake_after_restore(restores_at_once: bool = False, migrates: bool = False) -> NoReturn:
    """A live mount that has not yet heard of the lapse may be taken for the lapsed one, so its job is judged only after a wait."""
    cluster = Cluster(6 if migrates else 4).launch()
    if migrates:
        must("code", "add", "4+2")
    a, b = cluster.mount("a"), cluster.mount("b")
    old, live = job(a), job(b, "other")
    for started in (old, live):
        assert started.stdin and started.stdout
        started.stdin.write("o\n")
        started.stdin.flush()
        started.stdout.readline()
    time.sleep(2)
    file = backup()
    cluster.pause("a")
    time.sleep(25)
    assert last_checkpoint(job(b), "n") == "saved"
    if not restores_at_once:
        time.sleep(6)
    if not CONTROL:
        restore(cluster, file)
    must("fsck")
    if migrates:
        must("migrate", cluster.mount("operator") / "checkpoint", "--code", "4+2")
    cluster.resume("a")
    time.sleep(5)
    said = last_checkpoint(old, "O")
    wrong = differ(read(cluster.mount("c") / "checkpoint"), b"n" * MiB)
    others = [] if restores_at_once else [last_checkpoint(it, "l") for it in (live, job(a))]
    conclude(
        bool(wrong) or any(it != "saved" for it in others),
        f"the old job's next checkpoint: {said}; the successor's file: {wrong or 'whole'}; a live and a new job: {others}",
    )
