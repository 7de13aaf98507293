"""Files that are newer than the backup have filled the servers. After the restore, fsck has no room to name them, and nobody can delete them.

Control: they leave room.
"""

import shutil
import subprocess
import time

from cluster import Cluster, run
from runbook import MiB, backup, blob, restore, save, tool
from verdict import CONTROL, comes_true, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a", 15)
file = backup()
for server in cluster.servers:
    run("mount", "-o", f"remount,size={shutil.disk_usage(cluster.disk(server)).used + 60 * MiB}", cluster.disk(server))
data = blob(1, 6 * MiB)
save(mount / "results", data)
subprocess.run(
    ["dd", "if=/dev/urandom", f"of={mount}/fill", "bs=1M", f"count={10 if CONTROL else 300}", "status=none"],
    check=False,
)
restore(cluster, file, wait=False)
time.sleep(20)
is_linked = comes_true(lambda: tool("fsck")[0] == 0, 45)
conclude(not is_linked, f"names: {[it.name for it in mount.rglob('*')]}; fsck: {tool('fsck')}")
