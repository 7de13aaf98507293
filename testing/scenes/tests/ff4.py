"""A sparse file in a --buffered directory is fully synced, but still open when its node dies.
Another node then backs it up with `tar cSf`.

Control: the file was closed in time.
"""

import os
import subprocess

from cluster import BINARY, SCRATCH, Cluster, run
from jobs import Job, save
from verdict import CONTROL, conclude

HEAD, GAP, TAIL = b"head" * 4096, bytes(1 << 16), b"tail" * 4096
cluster = Cluster(4).launch()
here, there = cluster.mount("here") / "run", cluster.mount("there") / "run"
here.mkdir()
run(BINARY, "setstripe", here, "--buffered")


def write():
    fd = os.open(here / "new", os.O_WRONLY | os.O_CREAT)
    save(fd, HEAD), save(fd, TAIL, len(HEAD + GAP))
    return fd


writer = Job(os.close, write)
if CONTROL:
    writer.go().outcome()
    (there / "new").read_bytes()
cluster.kill("here")
tar = subprocess.run(["tar", "cSf", SCRATCH / "tar", "-C", there, "new"], check=False)
run("tar", "xf", SCRATCH / "tar", "-C", SCRATCH)
found = (SCRATCH / "new").read_bytes()
conclude(tar.returncode == 0 and found != HEAD + GAP + TAIL, f"tar exits with {tar.returncode}; its copy has {len(found)} of {len(HEAD + GAP + TAIL)} bytes, and ends in {found[-4:]}")
