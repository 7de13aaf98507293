"""As ex3.py, but the writer only closes the file, and another node then syncs it, as a job script's `sync FILE` does.

Control: the writer's own node syncs it.
"""

import os

from cluster import Cluster, run
from jobs import Job, read, save, show
from verdict import CONTROL, comes_true, conclude, ok

OLD, NEW = b"old!" * 4096, b"new!" * 4096


def copy_in_place(source, target):
    run("rsync", "--archive", "--inplace", "--sparse", "--ignore-times", "--delete", f"{source}/", f"{target}/")


def write_and_close(fd):
    os.pwrite(fd, NEW, 0)
    os.close(fd)


def open_and_save():
    fd = os.open(written, os.O_WRONLY)
    save(fd, OLD)
    return fd


cluster = Cluster(9, flags=["--grace=1h"]).launch()
written, seen = cluster.mount("writer") / "file", cluster.mount("reader", deadline=15) / "file"
*restored, absent, rebooting = cluster.create_in_one_group(seen)
writer = Job(write_and_close, open_and_save)
# The node keeps the file open, so that the writer's close waits for nothing.
holder = Job(os.close, lambda: os.open(written, os.O_WRONLY))
syncer = Job(os.fsync, lambda: os.open(written if CONTROL else seen, os.O_RDONLY))

cluster.kill(absent)
folders = [folder for server in restored for folder in (cluster.disk(server), cluster.anchors(server))]
for server in restored:
    cluster.network.hold(server, set(cluster.daemons) - {server})
cluster.pause(*restored)
for folder in folders:
    run("cp", "--archive", "--sparse=always", folder, f"{folder}.old")
cluster.resume(*restored)
if outcome := writer.go().outcome() or syncer.go().outcome():
    ok(f"the write was not confirmed: {outcome}")

cluster.kill(*restored, rebooting)
cluster.network.release()
for folder in folders:
    copy_in_place(f"{folder}.old", folder)
cluster.start(*restored, absent)
comes_true(lambda: isinstance(read(seen, len(NEW)), bytes), 20)
found = read(seen, len(NEW))
conclude(found == OLD, f"a synced write of {show(NEW)} reads as {show(found)}")
