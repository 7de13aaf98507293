"""A process keeps storing to a mapping and resizing it, on a mount in a container. Some resizes keep the size.

Control: the mount is not in a container.
"""

import mmap
import os

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude

SIZE = 80_000
file = Cluster(4).launch().mount("mount", in_container=not CONTROL) / "file"


def store_and_resize() -> None:
    file.write_bytes(b"o" * SIZE)
    pages = mmap.mmap(os.open(file, os.O_RDWR), 0)
    for turn in range(6):
        pages[:SIZE] = os.urandom(SIZE)
        pages.resize(SIZE + turn // 2 * 5000)


outcome = Job(store_and_resize).outcome()
conclude(outcome is not None, f"the resizes gave {outcome}")
