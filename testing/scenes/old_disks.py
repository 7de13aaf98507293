"""The stage for scenes in which two disks go back in time.

At 2+2, a file is changed on three members while the fourth is down. Two of the three cannot call the metadata service,
which is up. They then go back to snapshots from just before the change, anchors included. The third is rebooting.
"""

import os
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, run
from jobs import Job, read, save, show
from verdict import CONTROL, comes_true, conclude, inconclusive

OLD, NEW = b"old!" * 4096, b"new!" * 4096


def copy_in_place(source: str, target: Path) -> None:
    run("rsync", "--archive", "--inplace", "--sparse", "--ignore-times", "--delete", f"{source}/", f"{target}/")


def try_to_undo(what: str, change: Callable[[int, int], object], changed: bytes = NEW) -> None:
    """`change` gets a descriptor to write through, and one of another node. Reads must then give `changed`, or `EIO`.

    In the control, the disks stay current, and no read may fail.
    """

    def open_and_save() -> tuple[int, int]:
        fd = os.open(written, os.O_WRONLY)
        save(fd, OLD)
        return fd, os.open(seen, os.O_RDONLY)

    def confirm(descriptors: tuple[int, int]) -> str:
        change(*descriptors)
        return "confirmed"

    cluster = Cluster(9, flags=["--grace=1h"]).launch()
    written, seen = cluster.mount("writer") / "file", cluster.mount("reader", deadline=15) / "file"
    *restored, absent, rebooting = cluster.create_in_one_group(seen)
    writer = Job(confirm, open_and_save)
    # The node keeps the file open, so that the writer's close is not the last.
    _holder = Job(os.close, lambda: os.open(written, os.O_WRONLY))

    cluster.kill(absent)
    folders = [folder for server in restored for folder in (cluster.disk(server), cluster.anchors(server))]
    for server in restored:
        cluster.network.hold(server, set(cluster.daemons) - {server})
    cluster.pause(*restored)
    for folder in folders:
        run("cp", "--archive", "--sparse=always", folder, f"{folder}.old")
    cluster.resume(*restored)
    if (outcome := writer.go().outcome()) != "confirmed":
        inconclusive(f"{what} was not confirmed: {outcome}")

    cluster.kill(*restored, rebooting)
    cluster.network.release()
    if not CONTROL:
        for folder in folders:
            copy_in_place(f"{folder}.old", folder)
    cluster.start(*restored, absent)
    comes_true(lambda: isinstance(read(seen, len(OLD)), bytes), 60)
    found = read(seen, len(OLD))
    conclude(found != changed and (CONTROL or found != "EIO"), f"after {what}, the file reads as {show(found)}")
