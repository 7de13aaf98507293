"""A truncate's process is killed while its cut is held up. Programs then store to their mappings, beyond the new size.
None of their `msync` calls may succeed: one that waits for the cut, one after the cut's eviction, one on the truncate's own
node, and one that is repeated because it failed at its deadline.

Control: the process is not killed, and nobody waits for a deadline. The stores race with the truncate, so all must succeed.
"""

import mmap
import os
import signal
from pathlib import Path

from cluster import Cluster, host_of
from jobs import FORK, Job
from verdict import CONTROL, conclude, inconclusive, wait_until

SIZE = 16384
#: Each way. The cut is sent one round trip after the commit.
DELAY = 1.0

cluster = Cluster(10)
proxies = {server: cluster.network.proxy(set(cluster.daemons) - {server}, server) for server in cluster.servers}
cluster.launch()
here, there, yonder, onlooker = map(cluster.mount, ["here", "there", "yonder", "onlooker"])
hasty = cluster.mount("hasty", deadline=2)
status = cluster.status()
leader, voters = host_of(status["leader"]), set(map(host_of, status["voters"]))
groups = {str(number): cluster.create_in_one_group(here / str(number)) for number in range(30)}
name = min(groups, key=lambda name: (leader in groups[name], len(voters.intersection(groups[name]))))
members = groups[name]
(here / name).write_bytes(b"o" * SIZE)
truncater_id, has_stored, has_failed, is_cut = FORK.RawValue("i"), FORK.Semaphore(0), FORK.Event(), FORK.Event()


def open_to_truncate() -> int:
    truncater_id.value = os.getpid()
    fd = os.open(here / name, os.O_RDWR)
    os.ftruncate(fd, SIZE + 1)
    return fd


def msync(pages: mmap.mmap) -> bool:
    try:
        pages.flush()
    except OSError:
        return False
    return True


def mapper(mount: Path, syncs_at_once: bool) -> Job:
    def map_file() -> mmap.mmap:
        pages = mmap.mmap(os.open(mount / name, os.O_RDWR), SIZE)
        assert pages[:1] == b"o"
        return pages

    def store(pages: mmap.mmap) -> list[bool]:
        pages[100:103] = b"new"
        has_stored.release()
        outcomes = [msync(pages)] if syncs_at_once else []
        if mount == hasty:
            has_failed.set()
        is_cut.wait()
        return [*outcomes, msync(pages), msync(pages)]

    return Job(store, map_file)


truncater = Job(lambda fd: os.ftruncate(fd, 0), open_to_truncate)
mappers = {"before the cut": mapper(there, True), "after it": mapper(yonder, False)}
if not CONTROL:
    mappers |= {"on its node": mapper(here, False), "repeated": mapper(hasty, True)}
changed = os.stat(onlooker / name).st_ctime_ns
for member in members[:2]:
    proxies[member].delay(DELAY)
truncater.go()
wait_until("the commit", lambda: os.stat(onlooker / name).st_ctime_ns != changed)
cluster.network.hold(leader, members)
if not CONTROL:
    os.kill(truncater_id.value, signal.SIGKILL)
    if (end := truncater.outcome()) != "SIGKILL":
        inconclusive(f"the truncate gave {end}")
for job in mappers.values():
    job.go()
if not all(has_stored.acquire(timeout=20) for _ in mappers):
    inconclusive("the cut came before the stores")
if not CONTROL:
    has_failed.wait(60)
for member in members[:2]:
    proxies[member].delay(0)
cluster.network.release()
wait_until("the cut", lambda: os.stat(onlooker / name).st_size == 0)
is_cut.set()
outcomes = {when: job.outcome() for when, job in mappers.items()}
is_right = all(isinstance(synced, list) and set(synced) == {CONTROL} for synced in outcomes.values())
conclude(not is_right, f"the file is empty, and whether each msync succeeded: {outcomes}")
