"""A process has stored to a few pages of a mapping. The storage servers fall silent one after another, so the mount's
session at each one lapses. Its watchdog should need little more than a thread for each page.

Control: no server falls silent.
"""

import mmap
import os
import time
from pathlib import Path

from cluster import Cluster, run
from jobs import Job
from verdict import CONTROL, conclude

PAGES = 64
SIZE = PAGES * mmap.PAGESIZE
cluster = Cluster(4).launch()
file = cluster.mount("mount") / "file"
file.write_bytes(bytes(SIZE))
watchdog = run("pgrep", "--parent", str(cluster.processes["mount"].pid), "watchdog").strip()


def store() -> mmap.mmap:
    pages = mmap.mmap(os.open(file, os.O_RDWR), 0)
    pages[:] = b"s" * SIZE
    return pages


storer = Job(lambda pages: pages.flush(), store)
threads = 0
for server in [] if CONTROL else cluster.servers:
    cluster.pause(server)
    time.sleep(1.5)
    threads = max(threads, len(list(Path(f"/proc/{watchdog}/task").iterdir())))
cluster.resume(*cluster.servers)
outcome = storer.go().outcome()
is_saved = outcome is None and file.read_bytes() == b"s" * SIZE
conclude(threads >= 2 * PAGES or not is_saved, f"{threads} threads for {PAGES} pages, and msync gave {outcome}")
