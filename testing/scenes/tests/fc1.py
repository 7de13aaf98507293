"""A job keeps its checkpoint by `mv checkpoint kept`, and a restore undoes that. The operator then runs `migrate`. The job's next
`mv new checkpoint` frees the kept file, though the runbook says that it stays in the trash for a week.

Control: no migration.
"""

import os
import signal
import subprocess
import time

from cluster import BINARY, Cluster
from runbook import MiB, backup, blob, must, read, require_sound, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(6).launch("2+2")
mount = cluster.mount("a", 120)
must("code", "add", "4+2")
kept = blob(1, 6 * MiB)
(mount / "job").mkdir()
# A close is reported lazily, and `migrate` skips a file that the backup has as open. Unmounting reports it.
save(cluster.mount("writer") / "job/checkpoint", kept)
cluster.kill("writer", how=signal.SIGTERM)
file = backup()
os.rename(mount / "job/checkpoint", mount / "job/kept")
restore(cluster, file)
print(require_sound())
if not CONTROL:
    subprocess.run([BINARY, "migrate", mount / "job", "--code", "4+2"], start_new_session=True, check=True)
save(mount / "job/new", b"n")
os.rename(mount / "job/new", mount / "job/checkpoint")
time.sleep(8)
print(require_sound())
print(tool("trash", "restore", mount / "job/checkpoint", "--to", mount / "job/kept"))
conclude(read(mount / "job/kept") != kept, f"the kept file: {str(read(mount / 'job/kept'))[:20]}")
