"""A node dies with a buffered write that had returned, and another then publishes the file over the last good checkpoint."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from cluster import BINARY, Cluster, run
from jobs import Job, read, save, show
from verdict import CONTROL, conclude

GOOD, HEAD, REST = b"good" * 8192, b"head" * 4096, b"rest" * 4096


def play(prepare: Callable[[Path], object], name: str = "checkpoint") -> NoReturn:
    """The publisher calls `prepare` with the file's path before it renames that to `name`. In the control, the write is synced in time."""
    cluster = Cluster(4).launch()
    proxies = [cluster.network.proxy(["here"], server) for server in cluster.voters_last(cluster.servers)[:3]]
    here, there = cluster.mount("here") / "run", cluster.mount("there") / "run"

    def write_checkpoint() -> int:
        fd = os.open(here / "new", os.O_WRONLY | os.O_CREAT)
        os.ftruncate(fd, len(HEAD + REST))
        save(fd, HEAD)
        for proxy in proxies:
            proxy.delay(0 if CONTROL else 300)
        os.pwrite(fd, REST, len(HEAD))
        if CONTROL:
            os.fsync(fd)
        return fd

    def publish() -> str:
        prepare(there / "new")
        os.rename(there / "new", there / name)
        return "success"

    here.mkdir()
    run(BINARY, "setstripe", here, "--buffered")
    (there / "checkpoint").write_bytes(GOOD)
    _writer = Job(os.close, write_checkpoint)
    cluster.kill("here")
    outcome = Job(publish).outcome()
    found = read(there / name, len(REST), len(HEAD))
    head, rest = (read(there / "new", len(HEAD), offset) for offset in (0, len(HEAD)))
    is_untouched = found == (GOOD[len(HEAD) :] if name == "checkpoint" else "ENOENT")
    is_whole = found == REST if outcome == "success" else is_untouched and head == HEAD and rest in (REST, "EIO")
    conclude(not is_whole, f"publishing gave {outcome}; the checkpoint ends in {show(found)}, and the new file in {show(rest)}")
