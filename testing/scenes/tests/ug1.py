"""A job allocates, writes, syncs and closes a 4 MiB file, and then allocates a second one, under a quota of 10 MiB.

Control: it waits a second between the files.
"""

import os
import time
from pathlib import Path

from cluster import Cluster
from runbook import MiB, attempt, must
from verdict import CONTROL, conclude


def store(path: Path) -> object:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    error = attempt(os.posix_fallocate, descriptor, 0, 4 * MiB)
    assert os.pwrite(descriptor, b"x" * (4 * MiB), 0) == 4 * MiB
    os.fsync(descriptor)
    os.close(descriptor)
    return error


mount, errors = Cluster(6).launch().mount("a"), []
for number in range(8):
    job = mount / str(number)
    job.mkdir()
    must("quota", "set", "--dir", job, "--bytes", "10MiB")
    assert store(job / "first") is None
    time.sleep(1 if CONTROL else 0)
    errors.append(store(job / "second"))
conclude(any(errors), f"the second fallocate, which brings the account to 8 of 10 MiB, gave {errors}")
