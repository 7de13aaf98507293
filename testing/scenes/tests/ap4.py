"""A login node allows each user 256 processes. A user with a mount of their own follows the logs of 300 ranks that run
on another node, as `tail -f rank*.log` does. Then they start another command, and read a file.

Control: the ranks have ended.
"""

import os
import resource
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import BINARY, SCRATCH, Cluster, run
from jobs import Job, become
from verdict import CONTROL, conclude, wait_until

USER, RANKS = 9, 300  # fusermount3 wants a user who has a name.
cluster = Cluster(4).launch()
there, here, home = cluster.mount("there"), SCRATCH / "here", SCRATCH / "home"
# As in cli/tests/cluster/mounted/own_mount.rs, this namespace gets a /dev/fuse that users may open.
prepare = f"""mkdir {here} {home}; mount -t tmpfs home {home}; cd {home}; mknod -m 666 fuse c 10 229; mount --bind fuse /dev/fuse
    cp {BINARY} binary; cp {SCRATCH}/key key; chown {USER} key {here}"""
run("sh", "-ec", prepare)


def log_in() -> None:
    resource.setrlimit(resource.RLIMIT_NPROC, (256, 256))
    become(USER)


words: list[str | Path] = [home / "binary", "mount", here, "--threads=2", "--deadline=20s", f"--key={home}/key"]
limited: list[str | Path] = ["prlimit", "--nproc=256", *words]
mount = subprocess.Popen(limited, user=USER, group=USER, extra_groups=[], stderr=cluster.log("here").open("w"))
wait_until("the user's mount", lambda: f" {here} " in Path("/proc/self/mounts").read_text())
logs = [os.open(there / f"{rank}.log", os.O_WRONLY | os.O_CREAT) for rank in range(RANKS)]
for log in logs:
    os.write(log, b"step 1\n")
    os.fchown(log, USER, USER)
    if CONTROL:
        os.close(log)


def begin_to_follow(rank: int) -> bytes:
    return os.read(os.open(here / f"{rank}.log", os.O_RDONLY), 99)


def follow() -> dict[str, int]:
    if not CONTROL:
        os.closerange(logs[0], logs[-1] + 1)
    log_in()
    said: dict[str, int] = {}

    def attempt(what: str, work: Callable[[], object]) -> None:
        try:
            work()
        except OSError as error:
            what = f"{what}: {error.strerror}"
            said[what] = said.get(what, 0) + 1

    for rank in range(RANKS):
        attempt("following", partial(begin_to_follow, rank))
    attempt("a new command", lambda: subprocess.run("true", check=False))
    attempt("a new file", lambda: (here / "0.log").open("ab", 0).write(b"x"))
    return said


said = Job(follow).outcome(30)
threads = len(os.listdir(f"/proc/{mount.pid}/task"))
status = mount.poll()
subprocess.run(["umount", "-cf", here], capture_output=True, check=False)
conclude(said != {}, f"failures: {said}; the mount has {threads} threads, and its exit status is {status}")
