"""A job has been requeued once, and its old run is long gone. Its batch script starts the model with a cleaned environment,
as `srun --export=NONE` does: the step has SLURM_JOB_ID but no SLURM_RESTART_COUNT. Nothing fails or pauses.

1. The script then notes the time in a file of its own. The model must still be able to save.
2. A second step, in a later session, shares a log with the script. It must still be able to append.

Control: the job has not been requeued.
"""

import os
import subprocess
import time

from cluster import Cluster
from verdict import CONTROL, conclude

JOB = {"PATH": os.environ["PATH"], "SLURM_JOB_ID": "7", "SLURM_CLUSTER_NAME": "ocean"}


def script(line):
    subprocess.run(["sh", "-c", line], cwd=first, env=JOB | ({} if CONTROL else {"SLURM_RESTART_COUNT": "1"}), check=True)


def step(number, before, meanwhile, after):
    process = subprocess.Popen(
        ["bash", "-c", f"{before}; echo; read; {after} && echo fine"], cwd=second, env=JOB | {"SLURM_STEP_ID": str(number)},
        start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    process.stdout.readline()
    time.sleep(1)
    script(meanwhile)
    return process.communicate("\n")[0].strip()


cluster = Cluster(4).launch()
first, second = cluster.mount("first"), cluster.mount("second")
saved = step(0, "true", "date > started", "echo state > checkpoint")
logged = step(1, "exec 3>> log; echo one >&3", "echo note >> log", "echo two >&3")
conclude((saved, logged) != ("fine", "fine"), f"the live run's save gave {saved!r}, and its append {logged!r}")
