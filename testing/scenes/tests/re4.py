"""192 ranks each update their own row of a table, byte by byte, and another node reads the table. Every server is up,
but the network is slow and uneven: the reader asks first those servers that a write reaches last.

Control: it reads a part that nobody writes.
"""

import os
import random
import time

from cluster import Cluster
from jobs import Job, Loop, reread
from verdict import CONTROL, conclude, wait_until

RANKS = 192
TABLE = b"x" * 128 * RANKS
# A read usually takes 5 s here, and on a busy machine a rare one takes this long.
SLOW = 12


def rank(number):
    def update(turn):
        # This keeps the ranks out of step, so that some write is always half delivered.
        time.sleep(random.random())
        os.pwrite(written, b"x", 128 * number + turn % 128)

    return Loop(update)


def time_reads():
    seconds, end = [], time.monotonic() + 120
    while (began := time.monotonic()) < end:
        if os.pread(seen, len(TABLE), len(TABLE) if CONTROL else 0) != TABLE:
            return "wrong bytes"
        seconds.append(round(time.monotonic() - began, 1))
    return seconds


cluster = Cluster(6).launch("4+2")
proxies = [[cluster.network.proxy([node], server) for node in ("writers", "reader")] for server in cluster.servers]
table = cluster.mount("reader", deadline=24) / "table"
table.write_bytes(TABLE * 2)
written, seen = os.open(cluster.mount("writers") / "table", os.O_WRONLY), os.open(table, os.O_RDONLY)
for number, (of_writers, of_reader) in enumerate(proxies):
    of_writers.delay(0.1 + 0.2 * number)
    of_reader.delay(1 - 0.2 * number)
ranks = [rank(number) for number in range(RANKS)]
wait_until("the first writes", lambda: all(loop.successes() > 2 for loop in ranks))
wait_until("bytes that nobody writes", lambda: reread(seen, TABLE, len(TABLE)) is True)
seconds = Job(time_reads).outcome(180)
if isinstance(seconds, str):
    conclude(True, f"a read gave {seconds}")
slow = sum(it > SLOW for it in seconds)
conclude(slow > max(1, len(seconds) // 3), f"beside {sum(loop.successes() for loop in ranks)} writes, the reads took {seconds} s")
