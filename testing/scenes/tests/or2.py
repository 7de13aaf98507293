"""A restore forgets that a paused job's file was taken over. The job wakes, opens it again, and destroys its successor's checkpoint.

A job whose node was never silent must go on, and so must a new one on the paused node.

Control: no restore.
"""

import subprocess
import sys
import time

from cluster import Cluster
from runbook import MiB, backup, differ, must, read, restore
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
a, b = cluster.mount("a"), cluster.mount("b")
JOB = """
import os, sys
for line in sys.stdin:
    fd = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_TRUNC); os.write(fd, line[0].encode() * (1 << 20)); os.fsync(fd); os.close(fd)
    print('saved', flush=True)
"""


def job(mount, name="checkpoint"):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    return subprocess.Popen(
        [sys.executable, "-c", JOB, mount / name], **pipes, text=True, start_new_session=True
    )


old, live = job(a), job(b, "other")
for started in (old, live):
    started.stdin.write("o\n")
    started.stdin.flush()
    started.stdout.readline()
time.sleep(2)
file = backup()
cluster.pause("a")
time.sleep(25)
assert job(b).communicate("n\n")[0] == "saved\n"
# The live mount has heard of the lapse by then.
time.sleep(6)
if not CONTROL:
    restore(cluster, file)
must("fsck")
cluster.resume("a")
time.sleep(5)
said = old.communicate("O\n")[0].strip().rpartition("\n")[2]
wrong = differ(read(cluster.mount("c") / "checkpoint"), b"n" * MiB)
others = [it.communicate("l\n")[0].strip().rpartition("\n")[2] for it in (live, job(a))]
conclude(
    bool(wrong) or others != ["saved"] * 2,
    f"the old job's next checkpoint: {said}; the successor's file: {wrong or 'whole'}; a live and a new job: {others}",
)
