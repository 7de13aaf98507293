"""A node dies with a buffered write that had returned. Before its lease lapses, another node renames the file over the last
good checkpoint. That should wait, and then fail.

Control: the write is synced before the node dies.
"""

import os

from cluster import BINARY, Cluster, run
from jobs import Job, read, save, show
from verdict import CONTROL, conclude

GOOD, HEAD, REST = b"good" * 8192, b"head" * 4096, b"rest" * 4096


def write_checkpoint():
    fd = os.open(here / "new", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(fd, len(HEAD + REST))
    save(fd, HEAD)
    for proxy in proxies:
        proxy.delay(0 if CONTROL else 300)
    os.pwrite(fd, REST, len(HEAD))
    if CONTROL:
        os.fsync(fd)
    return fd


def publish():
    os.rename(there / "new", there / "checkpoint")
    return "success"


cluster = Cluster(4).launch()
proxies = [cluster.network.proxy(["here"], server) for server in cluster.voters_last(cluster.servers)[:3]]
here, there = cluster.mount("here") / "run", cluster.mount("there") / "run"
here.mkdir()
run(BINARY, "setstripe", here, "--buffered")
(there / "checkpoint").write_bytes(GOOD)
writer = Job(os.close, write_checkpoint)
cluster.kill("here")
outcome = Job(publish).outcome()
found = read(there / "checkpoint", len(REST), len(HEAD))
conclude(found == bytes(len(REST)), f"the rename gave {outcome}, and the checkpoint ends in {show(found)}")
