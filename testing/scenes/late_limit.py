"""Several processes write a file. The last then sets `ulimit -f` to 1 GiB, turns O_APPEND on and writes a byte."""

import fcntl
import os
import resource
import signal
from collections.abc import Callable
from typing import NoReturn

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude


def append_under_a_limit(fd: int) -> int:
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)
    return os.write(fd, b"y")


def play(write: Callable[[int, int], object]) -> NoReturn:
    """Each of three writers calls `write` with its descriptor and its number. The control has only one."""
    log = Cluster(4).launch().mount("mount") / "log"

    def writer(number: int) -> Job:
        def prepare() -> int:
            fd = os.open(log, os.O_WRONLY | os.O_CREAT)
            write(fd, number)
            return fd

        return Job(append_under_a_limit, prepare)

    writers = [writer(number) for number in range(1 if CONTROL else 3)]
    outcome = writers[-1].go().outcome()
    assert outcome in (1, "SIGXFSZ"), outcome
    conclude(outcome != 1, f"an append of one byte to a few KB gave {outcome}")
