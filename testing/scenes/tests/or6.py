"""A buffered file loses writes. After `rm` and `trash restore`, `sync new && mv new checkpoint` destroys the good checkpoint.

MODE=migrate: after `migrate` instead, its own mount reads the old bytes with no error.
Control: neither.
"""

import os
import subprocess
import time

from cluster import Cluster
from runbook import attempt, differ, must, read, save
from verdict import CONTROL, conclude, inconclusive

how = os.environ.get("MODE", "trash")
cluster = Cluster(5).launch()
mount = cluster.mount("a", 20)
must("code", "add", "3+2")
(mount / "work").mkdir()
must("trash", "set", mount / "work", "--keep", "1h")
must("setstripe", mount / "work", "--buffered")
new, good = mount / "work/new", mount / "checkpoint"
save(good, b"G" * 9000)
fd = os.open(new, os.O_CREAT | os.O_WRONLY)
os.ftruncate(fd, 9000)
os.write(fd, b"N" * 1000)
os.fsync(fd)
cluster.network.hold("a", cluster.daemons)
assert os.write(fd, b"N" * 8000) == 8000
time.sleep(30)
print("close:", attempt(os.close, fd))
cluster.network.release()
time.sleep(12)
if read(new) != "EIO":
    inconclusive("the buffer was not lost")
if not CONTROL and how == "trash":
    os.unlink(new)
    must("trash", "restore", new)
if not CONTROL and how == "migrate":
    must("migrate", new, "--code", "3+2")
time.sleep(2)
got = read(new)
moved = subprocess.run(f"sync {new} && mv {new} {good}", shell=True, check=False).returncode == 0
conclude(
    moved or got != "EIO",
    f"the spoilt file reads as: {differ(got, b'N' * 9000)}; `sync && mv` put it over the good checkpoint: {moved}",
)
