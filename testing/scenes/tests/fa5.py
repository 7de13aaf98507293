"""Another node has emptied a file that a program has open. On a network with round trips of 1.4 s, the program seeks to the end.

Control: nobody has emptied the file.
"""

import os
import time

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

DELAY, SIZE = 0.7, 20_000

cluster = Cluster(4)
proxies = [cluster.network.proxy({*cluster.daemons, "here"} - {daemon}, daemon) for daemon in cluster.daemons]
cluster.launch()
here, there = (cluster.mount(name, deadline=90) / "file" for name in ("here", "there"))
there.write_bytes(b"o" * SIZE)
seeker = Job(lambda fd: os.lseek(fd, 0, os.SEEK_END), lambda: os.open(here, os.O_RDWR))
if not CONTROL:
    os.truncate(there, 0)
for part in 0.4, 0.7, 1:
    for proxy in proxies:
        proxy.delay(DELAY * part)
    time.sleep(3)
began = time.monotonic()
outcome = seeker.go().outcome()
conclude(outcome != (SIZE if CONTROL else 0), f"the seek gave {outcome} after {time.monotonic() - began:.0f} s")
