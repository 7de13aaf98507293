"""A mount is killed, and its job is started again elsewhere. The mount comes back after its lease has run out, and the
old job, which has lived on, rewrites the checkpoint and swaps its directory. Both calls should fail.

Control: the old job does nothing more.
"""

import os
import time

from cluster import Cluster, run
from jobs import Job, read, show
from verdict import CONTROL, conclude

LEASE_SECONDS = 15


def save_in_new_session(mount, data):
    os.setsid()
    (mount / "checkpoint").mkdir(exist_ok=True)
    return (mount / "checkpoint/state").write_bytes(data)


def carry_on(_):
    try:
        return (here / "checkpoint/state").write_bytes(b"old")
    except OSError:
        return os.rename(here / "checkpoint", here / "previous")


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
old = Job(carry_on, lambda: save_in_new_session(here, b"old"))
cluster.kill("here")
time.sleep(LEASE_SECONDS + 1)
assert Job(lambda: save_in_new_session(there, b"new")).outcome() == len(b"new")
run("umount", "--lazy", here)
here.rmdir()
cluster.mount("here")
outcome = "nothing" if CONTROL else old.go().outcome()
found = read(there / "checkpoint/state", len(b"new"))
assert Job(lambda: save_in_new_session(here, b"next")).outcome() == len(b"next")
conclude(found != b"new", f"the old job got {outcome}, and the checkpoint has {show(found)}")
