"""A job's script publishes each checkpoint with `mv new latest`, and a rank on another node writes them. The script's node is paused
for longer than its lease while the rank writes one. Every later `mv` must still succeed.

Control: the rank writes only once the node is back.
"""

import os
import subprocess
import time

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

PAUSE_SECONDS = 25
#: A process that began within 4 s of the rank would count as one of its siblings.
HEAD_START_SECONDS = 5


def write_checkpoint(_: object = None) -> int:
    return (there / "new").write_bytes(b"state")


def publish() -> int:
    return subprocess.run(["mv", here / "new", here / "latest"], check=False).returncode


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
rank = Job(write_checkpoint, os.setsid)
time.sleep(HEAD_START_SECONDS)
cluster.pause("here")
time.sleep(1)
assert CONTROL or rank.go().outcome() == len(b"state")
time.sleep(PAUSE_SECONDS)
cluster.resume("here")
(here / "back").touch()
statuses = []
for turn in range(3):
    if turn > 0 or CONTROL:
        write_checkpoint()
    statuses.append(publish())
conclude(any(statuses), f"after the pause, mv exited with {statuses}")
