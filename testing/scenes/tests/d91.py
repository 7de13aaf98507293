"""Two nodes each keep mapping one page, storing a counter of their own in it, and unmapping it. Each also looks at the
other's counter through a mapping that stays. It should show every store whose munmap has returned. It is a race.

Control: they call fsync before munmap.
"""

import ctypes
import mmap
import os
import struct
import time

from cluster import Cluster
from jobs import FORK, Job
from verdict import CONTROL, conclude

unmapped = FORK.RawArray("q", 2)
was_stale = FORK.RawValue("b")


def node(me, other):
    def store_and_look():
        fd = os.open(files[me], os.O_RDWR)
        view = mmap.mmap(fd, 4096, prot=mmap.PROT_READ)
        while time.monotonic() < deadline and not was_stale.value:
            page = libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0))
            ctypes.c_int64.from_address(page + 8 * me).value = unmapped[me] + 1
            if CONTROL:
                os.fsync(fd)
            libc.munmap(ctypes.c_void_p(page), 4096)
            unmapped[me] += 1
            if unmapped[other] > struct.unpack_from("q", view, 8 * other)[0]:
                was_stale.value = True

    return Job(store_and_look)


# Python's own mappings close a descriptor as they end, which waits for the other node.
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
cluster = Cluster(4).launch()
files = [cluster.mount(name) / "file" for name in ("first", "second")]
files[0].write_bytes(bytes(4096))
deadline = time.monotonic() + 40
for job in node(0, 1), node(1, 0):
    assert job.outcome(200) is None
conclude(bool(was_stale.value), f"after {sum(unmapped)} stores, a mapping has missed one: {bool(was_stale.value)}")
