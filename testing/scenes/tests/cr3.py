"""One server of four has been paused for 20 s, so every node knows that it is silent. A program then makes files that are
longer than one chunk. Their writes pass that server by, and so should their `fsync`s.

Control: the server is killed instead.
"""

import os
import statistics
import time

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude


def time_a_sync(name):
    fd = os.open(mount / name, os.O_WRONLY | os.O_CREAT)
    os.pwrite(fd, b"x" * 4096, 40 << 20)
    began = time.monotonic()
    os.fsync(fd)
    took = time.monotonic() - began
    os.close(fd)
    return took


def work():
    for turn in range(20):
        time_a_sync(f"early{turn}")
        time.sleep(1)
    return [time_a_sync(f"late{turn}") for turn in range(20)]


cluster = Cluster(4, flags=["--grace=1h"]).launch()
mount = cluster.mount("node")
(cluster.kill if CONTROL else cluster.pause)(cluster.voters_last(cluster.servers)[0])
times = Job(work).outcome()
usual = statistics.median(times)
conclude(usual > 0.24, f"fsync usually takes {usual * 1000:.0f} ms")
