"""One node keeps adding to a file and rewrites a footer behind its end. Another node, on a slow link, writes the file's first
50 bytes three times. None of those writes may fail.

Control: the first node rewrites the same bytes each time, so the chunk needs no compaction.
"""

import os
import time

from cluster import Cluster
from jobs import Job, Loop
from verdict import CONTROL, conclude, wait_until

DELAY, FOOTER = 0.7, b"f" * (128 << 10)

cluster = Cluster(4)
proxies = [cluster.network.proxy(["far"], server) for server in cluster.servers]
cluster.launch()
near, far = (cluster.mount(name, deadline=45) for name in ("near", "far"))
fd = os.open(near / "file", os.O_RDWR | os.O_CREAT)


def write_headers(fd: int) -> list[float]:
    took = []
    for _ in range(3):
        began = time.monotonic()
        os.pwrite(fd, b"h" * 50, 0)
        took.append(round(time.monotonic() - began, 1))
    return took


header = Job(write_headers, lambda: os.open(far / "file", os.O_WRONLY))
for proxy in proxies:
    proxy.delay(DELAY)
footer = Loop(lambda turn: os.pwrite(fd, FOOTER, 8192 + (0 if CONTROL else turn % 20_000 * 100)))
wait_until("some footers", lambda: footer.successes() > 1000)
outcome = header.go().outcome(200)
conclude(not isinstance(outcome, list), f"beside {footer.successes()} footers, the far node's writes gave {outcome}")
