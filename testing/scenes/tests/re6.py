"""One of four servers is down. 200 ranks keep writing their own 512 bytes of one chunk, and a rank on a slower node
writes between them. No two overlap, yet it is told of a rival each time, and sends its fragments again.

The first copies are left behind, and stall a job that makes over 1,024 of them a second. A busy machine cannot reach
that rate, so the scene counts the copies instead.

Control: the slower rank writes in another chunk.
"""

import os
import random
import time

from cluster import Cluster
from jobs import Job, Loop
from verdict import CONTROL, conclude, wait_until

RANKS, NODES = 200, ["first", "second", "third", "fourth"]
DATA = b"x" * 512
GAP = 64 << 10


def rank(number):
    def write(_):
        # This keeps the ranks out of step, so that over 64 writes are always under way.
        time.sleep(random.random() / 2)
        os.pwrite(files[number % len(files)], DATA, 1024 * number + (GAP if number >= RANKS // 2 else 0))

    return Loop(write)


def write_between(fd):
    offset = 1024 * RANKS // 2 + (64 << 20 if CONTROL else 0)
    return sum(os.pwrite(fd, b"x" * GAP, offset) for _ in range(3))


cluster = Cluster(4).launch()
down, *running = cluster.voters_last(cluster.servers)
near, far = ([cluster.network.proxy(nodes, server) for server in running] for nodes in (NODES, ["far"]))
paths = [cluster.mount(node) / "file" for node in NODES]
far_path = cluster.mount("far") / "file"
cluster.create_in_one_group(paths[0])
paths[0].write_bytes(bytes(1024 * RANKS + GAP))
files = [os.open(path, os.O_WRONLY) for path in paths]
far_rank = Job(write_between, lambda: os.open(far_path, os.O_WRONLY))
cluster.kill(down)
for near_proxy, far_proxy in zip(near, far):
    near_proxy.delay(0.4)
    far_proxy.delay(1)
ranks = [rank(number) for number in range(RANKS)]
wait_until("the first writes", lambda: sum(loop.successes() for loop in ranks) > 5 * RANKS)
before = far[0].delivered()
fragment_bytes = far_rank.go().outcome() // 2
copies = (far[0].delivered() - before) / fragment_bytes
conclude(copies > 1.5, f"writes that overlap no other sent each fragment {copies:.1f} times")
