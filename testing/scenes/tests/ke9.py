"""A node is cut off, and a process there seeks to the end of a mapped file. Another node adds a page, which the
mapper touches. That should wait until the node is back.

Control: nobody seeks.
"""

import ctypes
import mmap
import os
import time

from cluster import Cluster
from jobs import Job, save
from verdict import CONTROL, conclude

PAGE = mmap.PAGESIZE


def map_beyond_the_end() -> int:
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    fd = os.open(here, os.O_RDONLY)
    address: int = libc.mmap(None, 2 * PAGE, mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0))
    assert ctypes.string_at(address, 3) == b"old"
    return address


cluster = Cluster(4).launch()
here, there = (cluster.mount(name) / "file" for name in ("here", "there"))
writer = os.open(there, os.O_WRONLY | os.O_CREAT)
save(writer, b"old")
mapper = Job(lambda address: ctypes.string_at(address + PAGE, 3), map_beyond_the_end)
seeker = Job(lambda fd: os.lseek(fd, 0, os.SEEK_END), lambda: os.open(here, os.O_RDONLY))
cluster.network.hold("here", cluster.daemons)
if not CONTROL:
    seeker.go()
save(writer, b"new", PAGE)
mapper.go()
time.sleep(1)
cluster.network.release()
outcome = mapper.outcome()
conclude(outcome == "SIGBUS", f"a touch of a written page gave {outcome}")
