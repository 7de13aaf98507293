"""A job keeps its checkpoint by `mv checkpoint kept`, and a restore undoes that. The operator then runs `migrate`. The job's next
`mv new checkpoint` frees the kept file, though the runbook says that it stays in the trash for a week.

Control: no migration.
"""

import os
import subprocess
import time

from cluster import BINARY, Cluster
from runbook import MiB, backup, blob, must, read, require_sound, restore, save, tool
from verdict import CONTROL, comes_true, conclude


def is_migrated() -> bool:
    """The backup may be from before the service heard of the close. The file is then open until the mount takes a new lease."""
    words = [BINARY, "migrate", str(mount / "job"), "--code", "4+2"]
    ended = subprocess.run(words, start_new_session=True, check=False, stderr=subprocess.PIPE, text=True)
    assert not ended.returncode or "it is open" in ended.stderr, ended.stderr
    return not ended.returncode


cluster = Cluster(6).launch("2+2")
mount = cluster.mount("a", 120)
must("code", "add", "4+2")
kept = blob(1, 6 * MiB)
(mount / "job").mkdir()
save(mount / "job/checkpoint", kept)
file = backup()
os.rename(mount / "job/checkpoint", mount / "job/kept")
restore(cluster, file)
print(require_sound())
if not CONTROL:
    assert comes_true(is_migrated, 30), "the file still counts as open"
save(mount / "job/new", b"n")
os.rename(mount / "job/new", mount / "job/checkpoint")
time.sleep(8)
print(require_sound())
print(tool("trash", "restore", mount / "job/checkpoint", "--to", mount / "job/kept"))
conclude(read(mount / "job/kept") != kept, f"the kept file: {str(read(mount / 'job/kept'))[:20]}")
