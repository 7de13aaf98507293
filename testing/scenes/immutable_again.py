"""The scene that OR7 and OR17 share: a descriptor changes a file that a restore has made immutable again."""

import os
import time
from typing import NoReturn

from cluster import Cluster, host_of, run
from jobs import Job
from runbook import backup, must, read, restore, save
from verdict import CONTROL, conclude


def write_after_restore(calls_first: bool) -> NoReturn:
    cluster = Cluster(4).launch()
    mount = cluster.mount("a")
    path = mount / "f"
    save(path, b"old")
    time.sleep(2)
    run("chattr", "+i", path)
    file = backup()
    run("chattr", "-i", path)
    write = Job(lambda fd: os.pwrite(fd, b"new", 0), lambda: os.open(path, os.O_WRONLY))
    if not calls_first:
        cluster.pause("a")
    if not CONTROL:
        restore(cluster, file)
    if calls_first:
        must("fsck")
        (mount / "after").mkdir()
    other = cluster.mount("b")
    flags = run("lsattr", other / "f").split()[0]
    write.go()
    time.sleep(1)
    if not calls_first:
        cluster.pause(leader := host_of(cluster.status()["leader"]))
        cluster.resume("a")
        time.sleep(1)
        cluster.resume(leader)
    wrote = write.outcome()
    found = read(other / "f")
    conclude("i" in flags and found != b"old", f"lsattr: {flags}; write: {wrote}; the file: {found!r}")
