"""Twelve processes keep opening files of their own with O_TRUNC, and twelve more all open one.
Half of the storage servers pause for eight
deadlines, and the metadata service runs on. No open should last much over two deadlines.

Control: they open without O_TRUNC.
"""

import os
import time

from cluster import Cluster
from jobs import Loop
from verdict import CONTROL, conclude, wait_until

DEADLINE = 5


def opener(name):
    return Loop(lambda _: os.close(os.open(here / name, os.O_WRONLY | (0 if CONTROL else os.O_TRUNC))))


cluster = Cluster(8).launch("4+2")
here, there = cluster.mount("here", deadline=DEADLINE), cluster.mount("there")
names = [str(number) for number in range(12)]
for name in names:
    os.write(os.open(there / name, os.O_WRONLY | os.O_CREAT), b"x")
paused = cluster.voters_last(cluster.servers)[:4]
openers = [opener(name) for name in names + names[:1] * 12]
wait_until("the first opens", lambda: all(loop.successes() > 2 for loop in openers))
cluster.pause(*paused)
time.sleep(8 * DEADLINE)
waits = sorted(loop.seconds_in_step() for loop in openers)
cluster.resume(*paused)
conclude(waits[-1] > 6 * DEADLINE, f"at a deadline of {DEADLINE} s, the opens have waited for {waits} s")
