"""A mount dies of SIGABRT, as it does after any panic, while a program on its node reads a log that another node writes.
The mount should exit, and calls should fail.

Control: the writer has closed the log before the reader opens it.
"""

import os
import signal
import subprocess
import time

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, comes_true, conclude

cluster = Cluster(4).launch()
here, there = cluster.mount("here", deadline=3), cluster.mount("there")
log = os.open(there / "log", os.O_WRONLY | os.O_CREAT)
os.write(log, b"step 1\n")
if CONTROL:
    os.close(log)
    time.sleep(2)
reader = Job(os.close, lambda: os.open(here / "log", os.O_RDONLY))
mount = cluster.processes["here"]
mount.send_signal(signal.SIGABRT)
time.sleep(1)
call = Job(lambda: os.listdir(here)).outcome(15)
mount.kill()
has_exited = comes_true(lambda: mount.poll() is not None, 5)
subprocess.run(["umount", "-cf", here], capture_output=True, check=False)  # Or else the scene could not end.
conclude(not has_exited, f"a listing gave {call}; after SIGKILL too, the mount has {'' if has_exited else 'not '}exited")
