"""A file on two mounts, for the scenes in which an outage makes msync fail."""

import mmap
import os
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster
from jobs import Job
from verdict import CONTROL

SIZE = 8192


def succeeds(call: Callable[[], object]) -> bool:
    try:
        call()
    except OSError:
        return False
    return True


def open_and_map(file: Path) -> tuple[int, mmap.mmap]:
    fd = os.open(file, os.O_RDWR)
    return fd, mmap.mmap(fd, 0)


def go_in_outage(cluster: Cluster, jobs: list[Job], have_failed: int) -> None:
    """Starts the jobs with too few servers, which come back once each has written a byte to that pipe. A control loses none."""
    silent = [] if CONTROL else cluster.voters_last(cluster.servers)[:-2]
    cluster.kill(*silent)
    for job in jobs:
        job.go()
    for _ in jobs:
        os.read(have_failed, 1)
    cluster.start(*silent)
    cluster.wait_until_healthy()


class Stage:
    """The file is one hole."""

    def __init__(self, deadline: int = 3) -> None:
        self.cluster = Cluster(4).launch()
        self.here, self.there = (self.cluster.mount(name, deadline) / "file" for name in ("here", "there"))
        self._silent = self.cluster.voters_last(self.cluster.servers)[:-2]
        self.here.touch()
        os.truncate(self.here, SIZE)

    def fail_msync(self, *mappings: mmap.mmap) -> None:
        """Start no process between the stores and this, because its closes would write them back."""
        self.cluster.kill(*self._silent)
        assert not any(succeeds(pages.flush) for pages in mappings)
        self.cluster.start(*self._silent)
        self.cluster.wait_until_healthy()
