"""A job maps its checkpoint, and so does a process outside the job, on the same node. Slurm requeues the job, and the new run
saves the file from another node. The old run's next store must not land.

Control: nobody else maps the file.
"""

import os
import subprocess
from pathlib import Path

from cluster import Cluster
from jobs import read
from verdict import CONTROL, conclude

MAP = "m = mmap.mmap(os.open('state', os.O_RDWR), 8192); print(flush=True); input()"


def start(mount: Path, restarts: int | None, code: str) -> subprocess.Popen[bytes]:
    job = {} if restarts is None else {"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(restarts)}
    process = subprocess.Popen(["python3", "-c", f"import mmap, os; {code}"], cwd=mount, env=os.environ | job,
                               start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout and process.stdout.readline()
    return process


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
(here / "state").write_bytes(bytes(8192))
old = start(here, 0, f"{MAP}; m[:3] = b'old'; m.flush()")
neighbour = CONTROL or start(here, None, MAP)
start(there, 1, "f = os.open('state', os.O_WRONLY | os.O_TRUNC); os.write(f, b'new ' * 2048); os.fsync(f); print()").wait()
old.communicate(b"\n")
found = read(there / "state", 3)
conclude(found != b"new", f"the old run exited with {old.returncode}, and the checkpoint begins with {found}")
