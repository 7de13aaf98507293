"""Two nodes append to one log. One's mount is killed just after it has seized the appender, to correct its position.
The appender should get an error, and live.

Control: the mount is killed while it holds nobody.
"""

import os
import random
import signal
import time
from pathlib import Path

from cluster import Cluster
from jobs import FORK, Job, Loop
from verdict import CONTROL, conclude, inconclusive, wait_until

appender = FORK.RawValue("i", 0)


def append(log: Path) -> None:
    fd = os.open(log, os.O_WRONLY | os.O_APPEND)
    appender.value = os.getpid()
    while True:
        os.write(fd, b"here\n")


def is_the_moment() -> bool:
    status = Path(f"/proc/{appender.value}/status").read_text()
    is_traced = "TracerPid:\t0\n" not in status
    return not is_traced if CONTROL else is_traced and "tracing stop" not in status


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
other = os.open(there / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
Loop(lambda _: os.write(other, b"there\n"))
job, mount = Job(lambda: append(here / "log")), cluster.processes["here"]
wait_until("the appender", lambda: appender.value)
end = time.monotonic() + 120
# The moment is too short to aim at, so the mount is stopped at random until it has been caught in one.
while time.monotonic() < end:
    mount.send_signal(signal.SIGSTOP)
    time.sleep(0.01)
    if is_the_moment():
        mount.kill()
        outcome = job.outcome()
        conclude(outcome == "SIGKILL", f"the appender ended with {outcome}")
    mount.send_signal(signal.SIGCONT)
    time.sleep(random.uniform(0, 0.01))
inconclusive("the mount was never caught as it seized the appender")
