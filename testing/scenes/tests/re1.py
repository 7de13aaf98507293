"""Four ranks of a user with a quota of 8 MiB each add 10 bytes to their part of a file, and rewrite a footer behind
them in the same write. The file stays under 1 MB. There is no fault.

Control: they add nothing, so each write covers the last.
"""

import os

from cluster import BINARY, Cluster, run
from jobs import Job, become
from verdict import CONTROL, conclude

PART, FOOTER = 240_000, 200_000


def rank(number):
    def write():
        become(1234)
        fd = os.open(mount / "log", os.O_WRONLY | os.O_CREAT)
        for added in range(0, PART - FOOTER, 10):
            os.pwrite(fd, b"x" * FOOTER, number * PART + (0 if CONTROL else added))
        return "success"

    return Job(write)


mount = Cluster(4).launch().mount("mount")
mount.chmod(0o777)
run(BINARY, "quota", "set", "--user=1234", "--bytes=8MiB")
ranks = [rank(number) for number in range(4)]
outcomes = [job.outcome(300) for job in ranks]
conclude("ENOSPC" in outcomes, f"with 1.8 GB of disks, the writers of one file of under 1 MB got {outcomes}")
