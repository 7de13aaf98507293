"""Two nodes write one file in a `--disjoint` directory. One dies with a buffered write that had returned, and its lease lapses.
On the other, where a rank still has the file open, `sync FILE` should fail.

Control: the write is synced before the node dies.
"""

import os
import time

from cluster import BINARY, Cluster, run
from jobs import FORK, Job, read, save, show
from verdict import CONTROL, conclude, inconclusive

GOOD, HEAD, REST = b"good" * 8192, b"head" * 4096, b"rest" * 4096


def begin():
    fd = os.open(here / "new", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(fd, len(HEAD + REST))
    save(fd, HEAD)
    return fd


def finish(fd):
    os.pwrite(fd, REST, len(HEAD))
    if CONTROL:
        os.fsync(fd)
    written.set()
    time.sleep(300)


def publish():
    os.fsync(os.open(there / "new", os.O_RDONLY))
    return "success"


cluster = Cluster(4).launch()
proxies = [cluster.network.proxy(["here"], server) for server in cluster.voters_last(cluster.servers)[:3]]
here, there = cluster.mount("here") / "run", cluster.mount("there") / "run"
here.mkdir()
run(BINARY, "setstripe", here, "--disjoint")
(there / "checkpoint").write_bytes(GOOD)
written = FORK.Event()
writer = Job(finish, begin)
rank = Job(os.close, lambda: os.open(there / "new", os.O_WRONLY | os.O_CREAT))
time.sleep(2)
for proxy in proxies:
    proxy.delay(0 if CONTROL else 300)
writer.go()
if not written.wait(0.2 + 9 * CONTROL):
    inconclusive("the write was not buffered")
cluster.kill("here")
time.sleep(25)
outcome = Job(publish).outcome()
found = read(there / "new", len(REST), len(HEAD))
is_honest = outcome == "EIO" or (outcome, found) == ("success", REST)
conclude(not is_honest, f"sync gave {outcome}, and the file ends in {show(found)}")
