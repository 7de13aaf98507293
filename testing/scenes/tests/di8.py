"""Two nodes whose mounts are in containers claim one directory at the same moment, by renaming it. No call should take seconds.

Control: each has a directory of its own.
"""

import os
import random
import time
from contextlib import suppress
from pathlib import Path

from cluster import Cluster
from jobs import FORK, Job
from verdict import CONTROL, conclude

ROUNDS = 300
SLOW_SECONDS = 4
start = FORK.Barrier(2)
worst = FORK.RawValue("d", 0)


def claim(mount: Path) -> None:
    took = 0.0
    for turn in range(ROUNDS):
        task = mount / f"todo/{turn}{mount.name * CONTROL}"
        task.mkdir(parents=True, exist_ok=True)
        start.wait()
        if worst.value > SLOW_SECONDS:
            return
        start.wait()
        # One node's lookups must sometimes lie on both sides of the other's rename.
        time.sleep(random.random() * took)
        began = time.monotonic()
        with suppress(OSError):
            os.rename(task, mount / f"{'todo/' * (turn % 2)}{task.name}.mine")
            took = min(time.monotonic() - began, 0.05)
        worst.value = max(worst.value, time.monotonic() - began)


cluster = Cluster(4).launch()
here, there = cluster.mount("here", in_container=True), cluster.mount("there", in_container=True)
outcomes = [job.outcome() for job in [Job(lambda: claim(here)), Job(lambda: claim(there))]]
conclude(worst.value > SLOW_SECONDS, f"the slowest rename took {worst.value:.1f} s, and the jobs ended with {outcomes}")
