"""One server is down, the network is slow, and another program on the node keeps writing. A process that has 300 files
open for writing, and has written to none, is killed. It must end within 10 s.

Control: it has them open for reading.
"""

import os
import signal
import time

from cluster import Cluster, host_of
from jobs import FORK, Job, Loop
from verdict import CONTROL, conclude, wait_until

FILES, DELAY = 300, 0.1

cluster = Cluster(6, ["--grace=1h"])
proxies = {daemon: cluster.network.proxy(["here"], daemon) for daemon in cluster.daemons}
cluster.launch()
here = cluster.mount("here", deadline=10)
members = cluster.create_in_one_group(here / "log")
for number in range(FILES):
    (here / str(number)).touch()
holder_id = FORK.RawValue("i")


def open_all() -> None:
    holder_id.value = os.getpid()
    for number in range(FILES):
        os.open(here / str(number), os.O_RDONLY if CONTROL else os.O_WRONLY)


holder = Job(lambda _: None, open_all)
log = os.open(here / "log", os.O_WRONLY)
writer = Loop(lambda _: (os.pwrite(log, b"x" * 1000, 0), time.sleep(0.02)))
cluster.kill(members[0])
proxies[host_of(cluster.status()["leader"])].delay(DELAY)
before = writer.successes()
wait_until("more writes", lambda: writer.successes() > before + 20)
began = time.monotonic()
os.kill(holder_id.value, signal.SIGKILL)
os.waitid(os.P_PID, holder_id.value, os.WEXITED | os.WNOWAIT)
took = time.monotonic() - began
conclude(took > 10, f"the process ended {took:.1f} s after SIGKILL, at a deadline of 10 s")
