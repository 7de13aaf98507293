"""What a machine can serve when no link is capped: one mount's bandwidth, and random reads."""

import os
import random
import time
from copy import copy
from multiprocessing import Pool

from cluster import Cluster, Failed, Job

ONE_MOUNT_JOB = Job(slab_mib=256, ranks=16, read_ranks=16)
RANDOM_READ_BYTES, RANDOM_READ_SECONDS = 4096, 3


def remount_on(cluster, cores):
    """A mount inherits this process's cores, and chooses its threads by them."""
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[:cores])
    try:
        cluster.rig("remount")
    finally:
        os.sched_setaffinity(0, allowed)


def one_mount(setup):
    """The servers keep their data in memory, so that the mount is the limit."""
    in_memory = copy(setup)
    in_memory.dir = "/dev/shm"
    for cores in 2, 4, 8, os.cpu_count():
        with Cluster(in_memory, mounts=1, mbit=None) as cluster:
            remount_on(cluster, cores)
            write = cluster.write(ONE_MOUNT_JOB)
            remount_on(cluster, cores)
            yield {"cores": cores, "write": write["mib_s"], "read": cluster.read(ONE_MOUNT_JOB)["mib_s"]}


def reads_per_second(path):
    with open(path, "rb", buffering=0) as file:
        blocks, count = os.fstat(file.fileno()).st_size // RANDOM_READ_BYTES, 0
        end = time.monotonic() + RANDOM_READ_SECONDS
        while time.monotonic() < end:
            offset = random.randrange(blocks) * RANDOM_READ_BYTES
            if len(os.pread(file.fileno(), RANDOM_READ_BYTES, offset)) < RANDOM_READ_BYTES:
                raise Failed(f"a short read at {offset}")
            count += 1
    return count / RANDOM_READ_SECONDS


def random_reads(setup):
    """Each reader has a mount of its own. The file's bytes are checked beforehand, and not in these reads."""
    job = Job(slab_mib=16)
    with Cluster(setup, mbit=None) as cluster:
        cluster.write(job)
        cluster.read_cold(job)
        for readers in 1, len(cluster.mounts):
            with Pool(readers) as pool:
                paths = [f"{mount}/{job.name}" for mount in cluster.mounts[:readers]]
                yield {"readers": readers, "reads_s": sum(pool.map(reads_per_second, paths))}
