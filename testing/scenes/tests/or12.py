"""Jobs keep their checkpoints by `mv checkpoint kept` or `ln checkpoint kept`, and a restore undoes that. Their next calls,
`mv new checkpoint` and `rm checkpoint`, then take the kept files' last names. Two wait through the restore, and one follows fsck.

Control: the nodes are only restarted.
"""

import os
import subprocess
import time

from cluster import Cluster
from runbook import MiB, backup, blob, must, read, require_sound, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a", 120)
kept = {job: blob(number, 6 * MiB) for number, job in enumerate(["renames", "links", "later"])}
for job, data in kept.items():
    (mount / job).mkdir()
    save(mount / job / "checkpoint", data)
    save(mount / job / "new", b"n")
save(mount / "unwanted", b"u")
file = backup()
for job in kept:
    (os.link if job == "links" else os.rename)(mount / job / "checkpoint", mount / job / "kept")
cluster.pause(*cluster.daemons)
calls = [
    subprocess.Popen(["mv", mount / "renames/new", mount / "renames/checkpoint"]),
    subprocess.Popen(["rm", mount / "links/checkpoint"]),
]
time.sleep(2)
cluster.kill(*cluster.daemons)
if not CONTROL:
    must("recover", "--dir", cluster.disk(cluster.meta), "--from", file, "--yes")
cluster.start(cluster.meta)
time.sleep(1)
cluster.start(*cluster.servers)
cluster.wait_until_healthy()
print("the calls exit with", [call.wait() for call in calls])
require_sound()
os.rename(mount / "later/new", mount / "later/checkpoint")
subprocess.run(["rm", mount / "unwanted"], start_new_session=True, check=True)
time.sleep(8)
require_sound()
listed = must("trash", "list", mount, "--json")
print(listed)
for job in kept:
    print(tool("trash", "restore", mount / job / "checkpoint", "--to", mount / job / "kept"))
lost = [job for job, data in kept.items() if read(mount / job / "kept") != data]
conclude(
    bool(lost) or "unwanted" in listed,
    f"the jobs that have lost a kept file: {lost}; a new session's deletion is in the trash: {'unwanted' in listed}",
)
