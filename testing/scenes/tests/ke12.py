"""A node watches a file that another node still has open, half written. A program on the watcher's node reads it.

Control: the writer has closed the file before the watch begins.
"""

import ctypes
import os
import select
import time

from cluster import Cluster
from verdict import CONTROL, conclude

IN_CLOSE_WRITE = 8

cluster = Cluster(4).launch()
here, there = cluster.mount("here") / "output", cluster.mount("there") / "output"
writer = os.open(there, os.O_WRONLY | os.O_CREAT)
os.write(writer, b"first half")
if CONTROL:
    os.close(writer)
    time.sleep(3)
libc = ctypes.CDLL(None)
watch = libc.inotify_init()
assert libc.inotify_add_watch(watch, bytes(here), IN_CLOSE_WRITE) > 0
here.read_bytes()
events, _, _ = select.select([watch], [], [], 20)
conclude(bool(events), f"a read set off {len(events)} IN_CLOSE_WRITE")
