"""Jobs save files while machines lose power, with real file systems on drives that drop or tear unflushed writes.

After each cut every file is read. All that was synced must be there, and `fsck` must name just the files that cannot be read.
"""

import json
import os
import random
import subprocess
import threading
from pathlib import Path

from cluster import BINARY
from power import PoweredCluster
from runbook import read, save
from verdict import comes_true, conclude, ok, wait_until

ROUNDS, JOBS = 4, 4
#: How many changes each job makes before a cut.
CHANGES = 6


class Job(threading.Thread):
    """Changes the files of one directory, one at a time, until its mount dies."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        folder.mkdir()
        self.folder, self.changes, self.error = folder, 0, None
        self.saved = {}
        #: The same, with the change that is under way. A missing file is None.
        self.intended = {}
        self.start()

    def run(self) -> None:
        try:
            while True:
                self.change(random.choice("abcd"))
                self.saved = dict(self.intended)
                self.changes += 1
        except OSError as error:
            self.error = error

    def change(self, name: str) -> None:
        path, old = self.folder / name, self.saved.get(name)
        data = random.randbytes(random.randint(1, random.choice([3000, 300_000])))
        kind = random.choice(["publish", "overwrite", "overwrite", "truncate", "unlink"]) if old else "publish"
        if kind == "publish":
            save(self.folder / "new", data)
            self.intended[name] = data
            os.rename(self.folder / "new", path)
        elif kind == "overwrite":
            offset = random.randrange(len(old))
            data = data[: len(old) - offset]
            self.intended[name] = old[:offset] + data + old[offset + len(data) :]
            save(path, data, offset)
        elif kind == "truncate":
            self.intended[name] = old[: len(old) // 2]
            os.truncate(path, len(old) // 2)
        else:
            self.intended[name] = None
            path.unlink()

    def allows(self, name: str, found: object) -> bool:
        before, after = self.saved.get(name), self.intended.get(name)
        if found in (before, after):
            return True
        is_torn_write = isinstance(found, bytes) and len(found) == len(before or b"") == len(after or b"")
        return is_torn_write and all(byte in pair for byte, *pair in zip(found, before or b"", after or b""))


def require(holds: object, what: str) -> None:
    if not holds:
        conclude(True, what)


def await_health() -> None:
    is_whole = comes_true(lambda: (it := cluster.status())["health"] == "ok" and it["voters_whole"], 120)
    require(is_whole, f"health does not return after a power cut: {cluster.status().get('findings')}")


def await_changes(running: list[Job]) -> None:
    goals = {job: job.changes + CHANGES for job in running}
    wait_until("the jobs' changes", lambda: all(job.error or job.changes >= goal for job, goal in goals.items()))
    require(not any(job.error for job in running), f"calls failed: {[job.error for job in running]}")


def inspect(mount: Path) -> None:
    files = {f"/{path.relative_to(mount)}": read(path) for path in mount.glob("*/*")}
    for job in jobs:
        for name in "abcd":
            found = files.get(path := f"/{job.folder.name}/{name}")
            require(job.allows(name, found), f"{path} is not as it was saved: {found!r:.40}")
    report = json.loads(subprocess.run([BINARY, "fsck", "--json"], stdout=subprocess.PIPE, check=False).stdout)
    unreadable = {path for path, found in files.items() if not isinstance(found, bytes)}
    named = {problem["path"] for problem in report["problems"]}
    require(named == unreadable and report["files"] == len(files), f"{unreadable} of {len(files)} fail, but {report}")


cluster = PoweredCluster(6)
cluster.launch("4+2")
mount, jobs = cluster.mount("mount0", deadline=200), []
for turn in range(1, ROUNDS + 1):
    running = [Job(mount / f"{turn}.{number}") for number in range(JOBS)]
    jobs += running
    # First some daemons alone, which the jobs must outlast. Then everything, perhaps once more as it starts.
    for victims in random.sample(cluster.daemons, random.randint(1, 4)), [*cluster.daemons, mount.name]:
        await_changes(running)
        print("the power fails on", *victims)
        cluster.cut_power(*victims)
        cluster.start(*(node for node in victims if node in cluster.daemons))
    for job in running:
        job.join()
    if turn % 2 == 0:
        cluster.cut_power(*cluster.daemons)
        cluster.start(*cluster.daemons)
    await_health()
    inspect(mount := cluster.mount(f"mount{turn}", deadline=200))
ok(f"{sum(job.changes for job in jobs)} changes outlasted the power cuts, and fsck agreed with reading")
