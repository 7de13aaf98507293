"""One node appends bytes that are never zero. On a mount in a container, a process follows the file with sendfile,
while two others call fstat. It is a race, which a fresh file meets soonest.

Control: the mount runs on the host.
"""

import itertools
import os
import time
from contextlib import suppress

from cluster import Cluster
from jobs import FORK, Job
from verdict import CONTROL, conclude

is_over = FORK.RawValue("b")


def append(fd):
    for _ in range(100):
        os.write(fd, b"x" * 37)


def stat(fd):
    while not is_over.value:
        os.fstat(fd)


def count_zeros(fd):
    drain, pipe = os.pipe()
    last = 0
    while not is_over.value:
        with suppress(OSError):
            if length := os.sendfile(pipe, fd, last, 32768):
                if zeros := os.read(drain, length).count(0):
                    return zeros
                last += length - 1
    return 0


def race(name):
    (there / name).write_bytes(b"x" * 100)
    is_over.value = False
    appender = Job(append, lambda: os.open(there / name, os.O_WRONLY | os.O_APPEND))
    readers = [Job(work, lambda: os.open(here / name, os.O_RDONLY)) for work in (stat, stat, count_zeros)]
    for job in appender, *readers:
        job.go()
    appender.outcome()
    is_over.value = True
    return [reader.outcome() for reader in readers][-1]


cluster = Cluster(4).launch()
here, there = cluster.mount("here", in_container=not CONTROL), cluster.mount("there")
deadline = time.monotonic() + 120
for files in itertools.count(1):
    zeros = race(str(files))
    if zeros > 0 or time.monotonic() > deadline:
        conclude(zeros > 0, f"splices of {files} files gave {zeros} zeros that nobody wrote")
