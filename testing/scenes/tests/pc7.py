"""A job was submitted from inside a step, as from `srun --pty bash`, so its batch script has inherited SLURM_STEP_ID=0. The script's
node is silent past its lease, while a step on another node saves. The script must still be able to publish that file.

The script's parent has the title that Slurm's daemon has. Control: the job was submitted from a login shell.
"""

import os
import subprocess
import time

from cluster import Cluster
from verdict import CONTROL, conclude

JOB = "SLURM_JOB_ID=7 SLURM_CLUSTER_NAME=ocean SLURM_JOB_START_TIME=1000"
INHERITED = "" if CONTROL else "SLURM_STEP_ID=0"
SCRIPT = "date > started; echo; read; mv next checkpoint && echo fine"

cluster = Cluster(4).launch()
first, second = cluster.mount("first"), cluster.mount("second")
daemon = subprocess.Popen(
    ["slurmstepd: [7.batch]", "-c", f"{JOB} {INHERITED} bash -c '{SCRIPT}'; true"], executable="bash", cwd=first,
    env={"PATH": os.environ["PATH"]}, start_new_session=True,
    stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
assert daemon.stdout and daemon.stdout.readline() == "\n"
cluster.pause("first")
time.sleep(22)
subprocess.run(["sh", "-c", f"{JOB} SLURM_STEP_ID=1 sh -c 'echo state > next'"], cwd=second, start_new_session=True, check=True)
cluster.resume("first")
said = daemon.communicate("\n")[0].strip()
conclude(said != "fine", f"the script's mv gave {said!r}")
