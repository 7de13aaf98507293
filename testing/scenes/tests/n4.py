"""A process holds a read lease (F_SETLEASE), and its mount's daemon is paused. Another node rewrites the file.

Control: the daemon runs.
"""

import fcntl
import os
import signal

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude, wait_until

cluster = Cluster(4).launch()
here, there = cluster.mount("here") / "file", cluster.mount("there") / "file"
here.write_bytes(b"old")
signal.signal(signal.SIGIO, signal.SIG_IGN)
fd = os.open(here, os.O_RDONLY)
wait_until("the lease", lambda: Job(lambda: fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK)).outcome() == 0)
if not CONTROL:
    cluster.pause("here")
there.write_bytes(b"new")
stands = fcntl.fcntl(fd, fcntl.F_GETLEASE) == fcntl.F_RDLCK
cluster.resume("here")
conclude(stands, f"a read lease stands after another node's write: {stands}")
