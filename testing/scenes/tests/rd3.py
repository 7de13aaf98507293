"""Every message of a mount takes 400 ms. A program touches a page of a mapping. It must have its byte or be stopped.

Control: every message takes 100 ms.
"""

import mmap
import os
import time

from cluster import Cluster
from jobs import NO_ANSWER, Job
from verdict import CONTROL, conclude

cluster = Cluster(4)
proxies = [cluster.network.proxy(["far"], daemon) for daemon in cluster.daemons]
file = cluster.launch().mount("far", deadline=20) / "file"
file.write_bytes(b"o" * 20000)
job = Job(lambda pages: pages[:1], lambda: mmap.mmap(os.open(file, os.O_RDWR), 0))
for proxy in proxies:
    proxy.delay(0.1 if CONTROL else 0.4)
time.sleep(3)
outcome = job.go().outcome(120)
conclude(outcome == NO_ANSWER, f"the fault gave {outcome}")
