"""A process maps a file. Another node rewrites it, and meanwhile somebody on the mapper's node calls stat.
When the file is whole again, the process touches its mapping for the first time.

Control: nobody calls stat.
"""

import mmap
import os

from cluster import Cluster
from jobs import Job, save
from verdict import CONTROL, conclude

SIZE = 5 * 4096
cluster = Cluster(4).launch()
here, there = (cluster.mount(name) for name in ("here", "there"))
LOOKS = {
    "stat": lambda: (here / "stat").stat().st_size,
    "seek": lambda: os.lseek(os.open(here / "seek", os.O_RDONLY), 0, os.SEEK_END),
}


def touch_after(look: str, access: int) -> object:
    (there / look).write_bytes(b"o" * SIZE)
    mapper = Job(lambda pages: pages[-1:], lambda: mmap.mmap(os.open(here / look, access), 0, prot=mmap.PROT_READ))
    with (there / look).open("wb") as file:
        assert CONTROL or Job(LOOKS[look]).outcome() == 0
        save(file.fileno(), b"n" * SIZE)
    return mapper.go().outcome()


outcomes = [touch_after(look, access) for access in (os.O_RDONLY, os.O_RDWR) for look in LOOKS]
conclude(set(outcomes) != {b"n"}, f"the touches gave {outcomes}")
