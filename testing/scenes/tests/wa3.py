"""An open meets three faults in a row: an outage as it looks the name up, a writer with a buffer whose node is paused, and another
outage while it waits for that node's lease. It should end within two deadlines and 5 s.

Control: there are no outages.
"""

import os
import time
from contextlib import suppress

from cluster import BINARY, Cluster, run
from jobs import NO_ANSWER, Job
from verdict import CONTROL, conclude, inconclusive

DEADLINE = 20


def stop_service(seconds: float) -> None:
    cluster.pause(*cluster.daemons)
    time.sleep(seconds)
    cluster.resume(*cluster.daemons)


def time_to_open(_: object) -> float:
    time.sleep(0.5)
    began = time.monotonic()
    with suppress(OSError):
        os.open(here / "file", os.O_RDWR)
    return time.monotonic() - began


cluster = Cluster(4).launch()
here, there = cluster.mount("here", deadline=DEADLINE), cluster.mount("there")
run(BINARY, "setstripe", there / "file", "--buffered")
writer = Job(print, lambda: os.write(os.open(there / "file", os.O_WRONLY), b"bytes"))
job = Job(time_to_open, lambda: None)
cluster.pause("there")
job.go()
stop_service(0 if CONTROL else 14)
if (early := job.outcome(10)) != NO_ANSWER:
    inconclusive(f"the open ended after {early} s, before the second outage")
stop_service(0 if CONTROL else 19)
took = job.outcome()
conclude(took > 2 * DEADLINE + 5, f"the open took {took:.0f} s")
