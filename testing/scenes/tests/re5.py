"""One of four servers is down, and no quota is set. Sixteen ranks each add 4 bytes to their part of a file 1,200 times,
and rewrite a footer behind them in the same write.

Control: they add nothing, so each write covers the last.
"""

import os

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

PART, FOOTER = 9000, 4200


def rank(number):
    def write():
        fd = os.open(log, os.O_WRONLY)
        for added in range(0, PART - FOOTER, 4):
            os.pwrite(fd, b"x" * FOOTER, number * PART + (0 if CONTROL else added))
        return "success"

    return Job(write)


cluster = Cluster(4).launch()
log = cluster.mount("mount", deadline=20) / "log"
cluster.kill(cluster.create_in_one_group(log)[0])
ranks = [rank(number) for number in range(16)]
outcomes = {job.outcome(300) for job in ranks}
conclude(outcomes != {"success"}, f"with no quota, the writers of a file of 144 KB got {outcomes}")
