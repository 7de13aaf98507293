"""A buffering node dies. A restarted job opens its file again, and then the metadata service loses its quorum. Most storage servers
still reach one another, so the job's saves must succeed, and they must not all wait for the service. One may wait to report the
rewrite, and one to note a slow server.

Control: the first node closes the file before it dies.
"""

import os
import time

from cluster import BINARY, Cluster, run
from jobs import Job, save
from verdict import CONTROL, conclude


def begin() -> int:
    fd = os.open(here / "file", os.O_WRONLY | os.O_CREAT)
    save(fd, b"old")
    if CONTROL:
        os.close(fd)
    return fd


def save_often(fd: int) -> list[float]:
    waits = []
    for _ in range(6):
        began = time.monotonic()
        save(fd, b"new")
        waits.append(round(time.monotonic() - began, 1))
        time.sleep(3)
    return waits


cluster = Cluster(8).launch()
here, there = cluster.mount("here") / "run", cluster.mount("there") / "run"
here.mkdir()
run(BINARY, "setstripe", here, "--buffered")
_old = Job(os.close, begin)
time.sleep(1)
cluster.kill("here")
new = Job(save_often, lambda: os.open(there / "file", os.O_WRONLY))
cluster.split_voters()
outcome = new.go().outcome()
conclude(isinstance(outcome, str) or sum(wait >= 5 for wait in outcome) > 2, f"the saves took {outcome}")
