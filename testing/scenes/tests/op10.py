"""A cluster of disk format 9 is upgraded when its storage servers' disks are full, and its metadata node's is not.
Either the new build should serve it, or no directory should have changed, so that the old build still can.

Control: the disks have room.
"""

import shutil

from cluster import REPOSITORY, SCRATCH, Cluster, run
from verdict import CONTROL, comes_true, conclude

cluster = Cluster(4)
run("tar", "-xf", REPOSITORY / "crates/node/tests/upgrade/format9/1+2-stopped.tar.xz", "-C", SCRATCH)
if not CONTROL:
    for disk in map(cluster.disk, cluster.servers):
        run("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (64 << 10)}", disk)
stamp = cluster.disk(cluster.meta) / "voter/format"
old_format = stamp.read_bytes()


def refusals():
    return sum("bytes of room" in cluster.log(server).read_text() for server in cluster.servers)


cluster.start(*cluster.daemons)
comes_true(lambda: refusals() == len(cluster.servers) or cluster.status()["health"] == "ok", 60)
has_migrated = comes_true(lambda: stamp.read_bytes() != old_format, 60)
conclude(
    has_migrated and refusals() == len(cluster.servers),
    f"{refusals()} of 4 servers refuse the upgrade; the metadata node has taken it: {has_migrated}",
)
