"""On a plain mount and on one in a container, 24 processes each keep creating files in one directory.
The cluster pauses for eight
deadlines. No open should last much over two.

Control: there is one process.
"""

import os
import time

from cluster import Cluster
from jobs import Loop
from verdict import CONTROL, conclude, wait_until

DEADLINE = 5


def creator(directory, rank):
    os.chdir(directory)
    return Loop(lambda turn: os.close(os.open(f"{rank}.{turn}", os.O_WRONLY | os.O_CREAT)))


cluster = Cluster(4).launch()
creators = []
for name in ["seen", "unseen"]:
    directory = cluster.mount(name, deadline=DEADLINE, in_container=name == "unseen") / name
    directory.mkdir()
    creators += [creator(directory, rank) for rank in range(1 if CONTROL else 24)]
wait_until("the first files", lambda: all(loop.successes() > 2 for loop in creators))
cluster.pause(*cluster.daemons)
time.sleep(8 * DEADLINE)
waits = sorted(loop.seconds_in_step() for loop in creators)
conclude(waits[-1] > 6 * DEADLINE, f"at a deadline of {DEADLINE} s, the opens have waited for {waits} s")
