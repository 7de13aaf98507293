"""A job saves a file with a hole in a `--buffered` directory: it syncs, closes and renames it. A reader on that node still has the
file open when the node dies. Another node should read the whole file.

Control: there is no reader.
"""

import os
import time

from cluster import BINARY, Cluster, run
from jobs import read, show
from verdict import CONTROL, conclude

HOLE = 1 << 20

cluster = Cluster(4).launch()
here, there = cluster.mount("here") / "run", cluster.mount("there") / "run"
here.mkdir()
run(BINARY, "setstripe", here, "--buffered")

writer = os.open(here / "new", os.O_WRONLY | os.O_CREAT)
if not CONTROL:
    os.open(here / "new", os.O_RDONLY)
os.pwrite(writer, b"tail", HOLE)
os.fsync(writer)
os.close(writer)
os.rename(here / "new", here / "checkpoint")

# A node tells the service of its last close 100 ms later.
time.sleep(3)
cluster.kill("here")
found = read(there / "checkpoint", HOLE + 4, 0)
conclude(found != bytes(HOLE) + b"tail", f"the other node read {show(found)}")
