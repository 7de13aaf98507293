"""At 2+2, a truncate is synced on three members while the fourth is down. Two of the three cannot call the metadata
service, which is up, and then go back to snapshots from just before it. The third is rebooting.

Control: their disks stay current.
"""

import os

from cluster import Cluster, run
from jobs import Job, read, save, show
from verdict import CONTROL, comes_true, conclude, ok

OLD = b"old!" * 4096


def copy_in_place(source, target):
    run("rsync", "--archive", "--inplace", "--sparse", "--ignore-times", "--delete", f"{source}/", f"{target}/")


def shorten(fd):
    os.ftruncate(fd, 8)
    os.fsync(fd)
    return "saved"


def open_and_save():
    fd = os.open(written, os.O_WRONLY)
    save(fd, OLD)
    return fd


cluster = Cluster(9, flags=["--grace=1h"]).launch()
written, seen = cluster.mount("writer") / "file", cluster.mount("reader", deadline=15) / "file"
*restored, absent, rebooting = cluster.create_in_one_group(seen)
writer = Job(shorten, open_and_save)
# The node keeps the file open, so that the writer's close waits for nothing.
holder = Job(os.close, lambda: os.open(written, os.O_WRONLY))

cluster.kill(absent)
folders = [folder for server in restored for folder in (cluster.disk(server), cluster.anchors(server))]
for server in restored:
    cluster.network.hold(server, set(cluster.daemons) - {server})
cluster.pause(*restored)
for folder in folders:
    run("cp", "--archive", "--sparse=always", folder, f"{folder}.old")
cluster.resume(*restored)
if (outcome := writer.go().outcome()) != "saved":
    ok(f"the truncate was not confirmed: {outcome}")

cluster.kill(*restored, rebooting)
cluster.network.release()
if not CONTROL:
    for folder in folders:
        copy_in_place(f"{folder}.old", folder)
cluster.start(*restored, absent)
comes_true(lambda: isinstance(read(seen, len(OLD)), bytes), 60)
found = read(seen, len(OLD))
conclude(found == OLD, f"a file that was cut to 8 bytes and synced reads as {show(found)}")
