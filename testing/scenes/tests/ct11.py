"""Two jobs on one node write separate parts of a shared file. One is requeued, and its old run writes once more. The other
job's next write must still be saved.

Control: the old run writes nothing more.
"""

import os
import subprocess
import time

from cluster import Cluster
from jobs import read
from verdict import CONTROL, conclude


def start(mount, job, restarts):
    env = os.environ | {"SLURM_JOB_ID": str(job), "SLURM_RESTART_COUNT": str(restarts)}
    process = subprocess.Popen(["python3", "-uc", "import os\nwhile True: exec(input()); print()"], cwd=mount, env=env,
                               start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def does(code):
        process.stdin.write(f"{code}\n".encode())
        return bool(process.stdout.readline())

    assert does("f = os.open('file', os.O_WRONLY | os.O_CREAT)")
    return does


cluster = Cluster(4).launch()
here, there = cluster.mount("here") / "run", cluster.mount("there") / "run"
here.mkdir()
old, other, new = start(here, 7, 0), start(here, 8, 0), start(there, 7, 1)
assert new("os.pwrite(f, b'new', 0); os.fsync(f)")
time.sleep(0.5)
old("pass" if CONTROL else "os.pwrite(f, b'old', 0)")
is_saved = other("os.pwrite(f, b'live', 9 << 20); os.fsync(f)")
conclude(not is_saved, f"the other job's save succeeded: {is_saved}; its part has {read(there / 'file', 4, 9 << 20)}")
