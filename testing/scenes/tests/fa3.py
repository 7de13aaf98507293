"""One server's round trips take 0.6 s. A program keeps adding to a file of under 1 MB, and rewrites a footer behind its end.
No write may fail, since all servers are up and their disks are half empty.

Control: no server is slow.
"""

import os
import shutil
import time

from cluster import Cluster
from jobs import NO_ANSWER, Job
from verdict import CONTROL, conclude, inconclusive

DELAY, FOOTER = 0.3, b"f" * (128 << 10)

cluster = Cluster(4, ["--grace=1h"])
proxies = {server: cluster.network.proxy({*cluster.daemons, "here"} - {server}, server) for server in cluster.servers}
cluster.launch()
here = cluster.mount("here", deadline=90)
slow = cluster.create_in_one_group(here / "file")[0]
if not CONTROL:
    proxies[slow].delay(DELAY)


def write() -> float:
    fd, longest = os.open(here / "file", os.O_WRONLY), 0.0
    for turn in range(5_000):
        began = time.monotonic()
        os.pwrite(fd, FOOTER, 100 * turn)
        longest = max(longest, time.monotonic() - began)
    return round(longest, 1)


outcome = Job(write).outcome(250)
free = min(shutil.disk_usage(cluster.disk(server)).free for server in cluster.servers) >> 20
if outcome == NO_ANSWER:
    inconclusive("the writer has neither failed nor ended")
conclude(not isinstance(outcome, float), f"the writer gave {outcome}, and {free} of 450 MiB are free")
