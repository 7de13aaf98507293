"""One program keeps overwriting 128 KiB. A node on a slow and uneven network reads them. Every server is up.

Control: the program overwrites the next 128 KiB.
"""

import os

from cluster import Cluster
from jobs import Loop, reread
from verdict import CONTROL, conclude, wait_until

DATA = b"x" * (128 << 10)

cluster = Cluster(10).launch("8+2")
proxies = [cluster.network.proxy(["far"], server) for server in cluster.servers]
near, far = cluster.mount("near") / "file", cluster.mount("far", deadline=30) / "file"
near.write_bytes(DATA * 3)
written, seen = os.open(near, os.O_WRONLY), os.open(far, os.O_RDONLY)
for number, proxy in enumerate(proxies):
    proxy.delay(0.1 + 0.06 * number)
writer = Loop(lambda _: os.pwrite(written, DATA, len(DATA) if CONTROL else 0))
wait_until("the first write", writer.successes)
wait_until("bytes that nobody writes", lambda: reread(seen, DATA, 2 * len(DATA)) is True)
outcome = reread(seen, DATA, 0)
conclude(outcome == "EIO", f"reads beside {writer.successes()} overwrites gave {outcome}")
