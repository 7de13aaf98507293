"""On a mount in a container, a process opens an empty log with O_APPEND. Another node appends four bytes, and the
process appends one. Its position should be 5.

Control: the mount runs on the host.
"""

import os

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

APPEND = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def append(fd):
    os.write(fd, b"5")
    return os.lseek(fd, 0, os.SEEK_CUR)


cluster = Cluster(4).launch()
here, there = cluster.mount("here", in_container=not CONTROL) / "log", cluster.mount("there") / "log"
appender = Job(append, lambda: os.open(here, APPEND))
os.write(os.open(there, APPEND), b"1234")
position = appender.go().outcome()
conclude(isinstance(position, int) and position != 5, f"after an append of the fifth byte, the position is {position}")
