"""A file system on the rig, and the job that is run against it.

A figure is only ever taken from a job without errors; one that is read back must have every byte right.
"""

import json
import os
import re
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILT = HERE.parent / "target" / "bench"
MIB = 1 << 20


class Failed(Exception):
    """A case that gave no figures."""


@dataclass
class Job:
    """Unaligned slabs of one file, in calls of 1 MiB unless `flags` say otherwise."""

    slab_mib: int = 64
    ranks: int = 64
    read_ranks: int = 48
    name: str = "checkpoint"
    flags: tuple = ()


def until(condition, seconds=120):
    """How long it took for the condition to hold."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() > start + seconds:
            raise Failed(f"waited {seconds} s for {condition.__name__}")
        time.sleep(0.2)
    return time.monotonic() - start


def finish(process, tolerate=()):
    """The figures of a phase that `Cluster.start` began."""
    report = json.loads(process.communicate()[0])
    faults = {kind: report[kind] for kind in ("errors", "bad_bytes", "bad_size", "timed_out")}
    if any(count for kind, count in faults.items() if kind not in tolerate):
        raise Failed(f"the job reported {faults}")
    return report.get("write") or report["read"]


class Cluster:
    """Up inside a `with`, and gone with all its data afterwards."""

    def __init__(
        self, setup, system="stripeline", servers=20, mounts=16, mbit=200, client_hosts=None, code="", racks=""
    ):
        self.setup, self.servers, self.mbit = setup, servers, mbit
        self.env = os.environ | {"STRIPELINE": str(setup.binary), "CODE": code or setup.code, "RACKS": str(racks)}
        self.shape = [system, "--servers", servers, "--mounts", mounts, "--dir", setup.dir]
        self.shape += ["--client-hosts", client_hosts or mounts]

    def __enter__(self):
        try:
            self.rig("up", *self.shape)
            self.cap(self.mbit)
        except BaseException:
            self.__exit__()
            raise
        self.mounts = self.rig("mounts").strip().split(",")
        self.dir = Path(self.mounts[0]).parent.parent
        return self

    def __exit__(self, *_):
        self.rig("down")

    def rig(self, *words, check=True):
        """Its output goes through a file, for daemons would hold a pipe open."""
        with open(os.memfd_create("rig"), "w+") as output:
            status = subprocess.call([HERE / "rig", *map(str, words)], env=self.env, stdout=output)
            if status and check:
                raise Failed(f"rig {words} exited with {status}")
            output.seek(0)
            return output.read()

    def cap(self, mbit):
        self.rig("cap", mbit or "")

    def status(self):
        return json.loads(self.rig("call", "admin", "status", "--json", check=False) or "{}")

    def healthy(self):
        return self.status().get("health") == "ok"

    def skipped(self):
        """The fragments that the mounts have left to healing."""
        pages = [self.rig("call", "metrics", mount) for mount in range(len(self.mounts))]
        return int(sum(float(re.search(r"skipped_fragments_total (\S+)", page)[1]) for page in pages))

    def give_up_on(self, server):
        """Kills a server, and returns once the cluster has agreed to replace it."""
        address = self.rig("call", "server_addr", server).strip() + ":7400"
        self.rig("kill", server, check=False)  # It may be dead already.

        def removed():
            return self.rig("call", "admin", "server", "remove", address, check=False)

        until(removed)

    def start(self, job, phase, mounts=None, wrapper=(), stderr=None):
        slab = job.slab_mib * MIB // self.setup.shrink + 4099
        command = [*wrapper, BUILT / "ckpt", "--mounts", ",".join(mounts or self.mounts), "--name", job.name]
        command += ["--ranks", job.ranks, "--read-ranks", job.read_ranks, "--slab", slab, "--timeout", 120]
        command += [f"--{phase}-only", "--keep", *job.flags]
        return subprocess.Popen(list(map(str, command)), env=self.env, stdout=subprocess.PIPE, stderr=stderr)

    def write(self, job):
        return finish(self.start(job, "write"))

    def read(self, job):
        return finish(self.start(job, "read"))

    def empty_caches(self):
        """Makes fresh mounts, and leaves nothing in the servers' page cache."""
        self.rig("remount")
        if self.setup.shrink == 1:
            os.sync()
            Path("/proc/sys/vm/drop_caches").write_text("1")

    def read_cold(self, job):
        self.empty_caches()
        return self.read(job)

    def verify(self, job):
        """Reads every byte back, as fast as the machine allows. The links stay uncapped."""
        self.cap(None)
        self.read(job)

    def daemons(self, kind="[msc]"):
        """The processes on the metadata (m), server (s) or client (c) hosts."""
        hosts = Path("/run/netns").glob(f"{self.env.get('RIG', 'rig')}-{kind}[0-9]*")
        namespaces = {host.stat().st_ino for host in hosts}
        return [Daemon(path) for path in Path("/proc").glob("[0-9]*") if namespace_of(path) in namespaces]


def namespace_of(process):
    try:
        return (process / "ns/net").stat().st_ino
    except OSError:
        return None


@dataclass
class Daemon:
    """A process, as /proc shows it."""

    path: Path

    def cpu_seconds(self):
        fields = (self.path / "stat").read_text().rpartition(") ")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def peak_mib(self):
        return int((self.path / "status").read_text().partition("VmHWM:")[2].split()[0]) // 1024

    def descriptors(self):
        return len(os.listdir(self.path / "fd"))

    def arguments(self):
        return (self.path / "cmdline").read_text().split("\0")

    def kill(self):
        os.kill(int(self.path.name), 9)
