"""The job that Stripeline is for, with small slabs: 512 ranks on 64 mounts and 64 servers at 16+4 rotate a 4 GiB checkpoint.

1. The job saves a checkpoint, and has written half of the next when the node of its batch script is cut off.
2. It is requeued on the other nodes. A server is destroyed while the new run saves, and that run deletes the old checkpoint.
3. The first node comes back. Its ranks and its script go on as if nothing had happened.
4. 384 ranks read every byte, on all the mounts.

It loads a whole machine for minutes, so `./test` does not play it. Control: nothing is cut off or destroyed.
"""

import hashlib
import os
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from verdict import CONTROL, conclude

NODES, RANKS, READERS, SLAB, CALL = 64, 512, 384, (8 << 20) + 13, 1 << 20


def slab(generation, rank):
    return hashlib.shake_128(f"{generation} {rank}".encode()).digest(SLAB)


def write_slab(generation, rank):
    """Says how long its open took, writes half, and waits for a line before it writes the rest."""
    data = slab(generation, rank)
    began = time.monotonic()
    fd = os.open("next", os.O_WRONLY)
    opened = time.monotonic() - began
    for start in range(0, SLAB, CALL):
        if start == 4 * CALL:
            print(opened, flush=True)
            input()
        assert os.pwrite(fd, data[start : start + CALL], rank * SLAB + start) == len(data[start : start + CALL])
    os.fsync(fd)
    os.close(fd)


if sys.argv[1:2] == ["rank"]:
    write_slab(int(sys.argv[2]), int(sys.argv[3]))
    sys.exit()


def start(mount, run, *words, **variables):
    slurm = {"SLURM_JOB_ID": "7", "SLURM_JOB_START_TIME": str(1000 + run), "SLURM_RESTART_COUNT": str(run)}
    return subprocess.Popen(
        words, cwd=mount, env=os.environ | slurm | variables, start_new_session=True, text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def script(mount, run, line):
    assert start(mount, run, "sh", "-ec", line).wait() == 0, line


def write_halves(nodes, run, generation):
    script(nodes[0], run, ": > next")
    ranks = [
        start(nodes[rank % len(nodes)], run, sys.executable, __file__, "rank", str(generation), str(rank), SLURM_STEP_ID=str(generation))
        for rank in range(RANKS)]
    opens = [float(rank.stdout.readline()) for rank in ranks]
    print(f"generation {generation}: the opens took {statistics.median(opens):.2f} s, and {max(opens):.2f} s at worst")
    return ranks


def finish(processes):
    for process in processes:
        print(file=process.stdin, flush=True)
    return [process.wait() for process in processes]


def is_right(reader):
    size = RANKS * SLAB
    begin, end = reader * size // READERS, (reader + 1) * size // READERS
    expected = b"".join(slab(3, rank) for rank in range(begin // SLAB, (end - 1) // SLAB + 1))[begin % SLAB :][: end - begin]
    with open(mounts[reader % NODES] / "checkpoint.2", "rb") as file:
        file.seek(begin)
        return file.read(end - begin) == expected and os.fstat(file.fileno()).st_size == size


cluster = Cluster(NODES).launch("16+4")
mounts = [cluster.mount(f"node{number}", deadline=300) for number in range(NODES)]
assert not any(finish(write_halves(mounts, 0, 1)))
script(mounts[0], 0, "mv next checkpoint.1")

old_script = start(mounts[0], 0, "sh", "-c", "read line; mv next checkpoint.2; : > checkpoint.2; rm checkpoint.2")
old_ranks = write_halves(mounts, 0, 2)
survivors = [] if CONTROL else [*old_ranks[::NODES], old_script]
if not CONTROL:
    cluster.network.hold("node0", cluster.daemons)
for process in {*old_ranks, old_script} - set(survivors):
    process.kill()
    process.wait()

requeued = time.monotonic()
new_ranks = write_halves(mounts[1:], 1, 3)
print(f"the new run had written half after {time.monotonic() - requeued:.0f} s")
if not CONTROL:
    cluster.kill(cluster.voters_last(cluster.servers)[-1])
assert not any(finish(new_ranks))
script(mounts[1], 1, "mv next checkpoint.2; rm checkpoint.1")

cluster.network.release()
statuses = finish(survivors)
with ThreadPoolExecutor(NODES) as pool:
    right = sum(pool.map(is_right, range(READERS)))
conclude(right < READERS or not all(statuses), f"{right} of {READERS} readers got the right bytes, and the old run exited with {statuses}")
