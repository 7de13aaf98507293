"""At 4+2, a writer's node dies when its overwrite has reached three members, and two other members stop. The synced
bytes beneath were stored in full, and four members run, so they should stay readable.

Control: one member stops.
"""

import os
import time

from cluster import Cluster
from jobs import Job, read, save, show
from verdict import CONTROL, comes_true, conclude, wait_until

SIZE = 256 << 10
OLD, NEW = b"old!" * (SIZE // 4), b"new!" * (SIZE // 4)


def open_and_save():
    fd = os.open(written, os.O_WRONLY)
    # The overwrite goes in one round only if this node has lately written the chunk, and heard every member.
    for data in OLD * 2, OLD:
        save(fd, data)
        time.sleep(1)
    return fd


cluster = Cluster(9, flags=["--grace=20s"]).launch("4+2")
seen = cluster.mount("reader", deadline=10) / "file"
members = cluster.create_in_one_group(seen)
missed, reached = members[:3], members[3:]
stopped = missed[: 1 if CONTROL else 2]
proxies = [cluster.network.proxy(["writer"], server) for server in reached]
written = cluster.mount("writer") / "file"
writer = Job(lambda fd: save(fd, NEW), open_and_save)

cluster.network.hold("writer", missed)
cluster.pause(*stopped)
with_fragment = {proxy: proxy.delivered() + SIZE // 4 for proxy in proxies}
writer.go()
wait_until("three fragments", lambda: all(proxy.delivered() >= count for proxy, count in with_fragment.items()))
cluster.kill("writer", *stopped)

comes_true(lambda: read(seen, SIZE) in (OLD, NEW), 50)
wait_until("the rest of the file", lambda: read(seen, SIZE, SIZE) == OLD)
found = read(seen, SIZE)
conclude(found not in (OLD, NEW), f"synced bytes under the dead write give {show(found)}")
