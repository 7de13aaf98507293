"""A program maps a sparse file under a quota, and computes. Another node fills the account. 15 s later the program stores into holes.

Control: it opens and maps the file only then.
"""

import mmap
import os
import time

from cluster import Cluster
from jobs import Job
from runbook import MiB, attempt, must, tool
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
a, b = cluster.mount("a"), cluster.mount("b")
(b / "d").mkdir()
must("quota", "set", "--dir", b / "d", "--bytes", "20MiB")
with open(b / "d/f", "wb") as file:
    file.truncate(64 * MiB)


def prepare() -> mmap.mmap:
    return mmap.mmap(os.open(a / "d/f", os.O_RDWR), 64 * MiB)


def store(mapped: mmap.mmap) -> str:
    for n in range(4):
        mapped[n * MiB : (n + 1) * MiB] = b"n" * MiB
    mapped.flush()
    return "stored 4 MiB"


job = None if CONTROL else Job(store, prepare)
time.sleep(7)
fd = os.open(b / "d/fill", os.O_CREAT | os.O_WRONLY)
while attempt(os.write, fd, b"x" * MiB) == MiB:
    pass
os.close(fd)
time.sleep(15)
said = (job or Job(store, prepare)).go().outcome()
time.sleep(3)
conclude(said != "SIGBUS", f"{said}; {tool('quota', 'list', b)[1]}")
