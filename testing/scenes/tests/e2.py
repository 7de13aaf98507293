"""A server starts before its disk is mounted, and the disk follows while jobs go on. The daemon must not spoil that
disk, and the server that it belongs to must be able to return.

Control: the disk is mounted in time.
"""

import os
import signal

import three_copies
from cluster import SCRATCH, host_of, run
from verdict import CONTROL, comes_true, conclude, inconclusive, wait_until

MARK = b"precious fragment"

cluster, mount = three_copies.launch(6)
voters = set(map(host_of, cluster.status()["voters"]))
late = next(member for member in cluster.create_in_one_group(mount / "old") if member in voters)
three_copies.write(mount / "old", MARK * (1 << 20))
cluster.wait_until_healthy()
own_id = cluster.rows(late)[0]["id"]
cluster.kill(late)

disk = SCRATCH / "disk"
disk.mkdir()
run("mount", "--move", cluster.disk(late), disk)


def marks():
    return sum(segment.read_bytes().count(MARK) for segment in disk.glob("records/**/*.log"))


def is_up(is_own):
    return any((row["id"] == own_id) == is_own and row["state"] in ("up", "joining") for row in cluster.rows(late))


before = marks() or inconclusive("the disk has no fragment of the file")
if CONTROL:
    run("mount", "--bind", disk, cluster.disk(late))
cluster.start(late)
wait_until("the daemon to register", lambda: is_up(CONTROL))
if not CONTROL:
    run("mount", "--bind", disk, cluster.disk(late))
for _ in range(3):
    three_copies.write(mount / "job", os.urandom(64 << 20))
    free = os.statvfs(mount).f_bfree
    os.unlink(mount / "job")
    comes_true(lambda free=free: os.statvfs(mount).f_bfree > free, 8)

cluster.kill(late, how=signal.SIGTERM)
wiped = (before - marks()) * len(MARK)
cluster.start(late)
is_back = comes_true(lambda: is_up(True), 100)
# One block may go, which is the parity of the log's last batch.
conclude(wiped > 4096 or not is_back, f"{wiped} bytes of a live file were wiped; its server is back: {is_back}")
