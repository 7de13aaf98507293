"""A job keeps its checkpoint by `mv checkpoint kept`, and its next call, `mv new checkpoint`, waits through the loss of the metadata.
That call is then carried out on the restored tables, and frees the kept checkpoint.

MODE=link: the calls are `ln checkpoint kept` and `rm checkpoint`.
Control: the nodes are only restarted.
"""

import os
import subprocess
import sys
import time

from cluster import Cluster
from runbook import MiB, backup, blob, must, read, save, tool
from verdict import CONTROL, conclude

is_link = os.environ.get("MODE") == "link"
cluster = Cluster(4).launch()
mount = cluster.mount("a", 120)
data = blob(1, 6 * MiB)
save(mount / "checkpoint", data)
save(mount / "new", b"n")
file = backup()
(os.link if is_link else os.rename)(mount / "checkpoint", mount / "kept")
cluster.pause(*cluster.daemons)
call = f"os.unlink('{mount}/checkpoint')" if is_link else f"os.rename('{mount}/new', '{mount}/checkpoint')"
job = subprocess.Popen([sys.executable, "-c", f"import os; {call}"])
time.sleep(2)
cluster.kill(*cluster.daemons)
if not CONTROL:
    must("recover", "--dir", cluster.disk(cluster.meta), "--from", file, "--yes")
cluster.start(cluster.meta)
time.sleep(1)
cluster.start(*cluster.servers)
cluster.wait_until_healthy()
print("the call exits with", job.wait())
time.sleep(8)
said = tool("fsck")
found = [it.name for it in mount.rglob("*") if it.is_file() and read(it) == data]
conclude(not found, f"fsck exits with {said[0]}; the names of the 6 synced MiB: {found}")
