"""Every message of a mount takes 1.1 s. Another node changes the mode of a file that it has open, and it calls fstat.

Control: every message takes 100 ms.
"""

import os
import stat
import time

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

cluster = Cluster(4)
proxies = [cluster.network.proxy(["far"], daemon) for daemon in cluster.daemons]
far, near = cluster.launch().mount("far", deadline=60) / "file", cluster.mount("near") / "file"
near.write_bytes(b"o" * 20000)
writer = os.open(near, os.O_RDWR)
job = Job(lambda fd: stat.S_IMODE(os.fstat(fd).st_mode), lambda: os.open(far, os.O_RDWR))
for part in (0.4, 0.7, 1):
    for proxy in proxies:
        proxy.delay(0.1 if CONTROL else 1.1 * part)
    time.sleep(4)
os.fchmod(writer, 0o600)
outcome = job.go().outcome(90)
conclude(outcome != 0o600, f"fstat gave {outcome}")
