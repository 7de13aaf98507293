"""A program has a 100 Hz timer with SA_RESTART, as under a wall-clock profiler. The servers are 6 ms away.
It copies a file of 1,000 bytes with copy_file_range, behind a header in a file that is open with O_RDWR.

Control: no timer.
"""

import os
import signal

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
proxies = [cluster.network.proxy(["here"], daemon) for daemon in cluster.daemons]
top = cluster.mount("here", 10)
(top / "file").write_bytes(b"x" * 1000)
for proxy in proxies:
    proxy.delay(0.006)


def copy():
    source, target = os.open(top / "file", os.O_RDONLY), os.open(top / "copy", os.O_RDWR | os.O_CREAT)
    os.write(target, b"header")
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, *[0 if CONTROL else 0.01] * 2)
    return os.copy_file_range(source, target, 1 << 20)


outcome = Job(copy).outcome(20)
conclude(outcome != 1000, f"a copy of 1,000 bytes gave {outcome} within 20 s")
