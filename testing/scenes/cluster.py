"""Real daemons and mounts, started as an operator would start them."""

import json
import os
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from network import PORT, Network
from verdict import wait_until

BINARY = os.environ["STRIPELINE"]
SCRATCH = Path(os.environ["SCRATCH"])
REPOSITORY = Path(__file__).parents[2]
#: Most scenes stage a fault in a write that is under way, and would show nothing if that write had returned from memory.
WRITE_BEHIND = "WRITE_BEHIND" in os.environ


def run(*words: str | Path) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def host_of(address: str) -> str:
    return address.partition(":")[0]


class Cluster:
    """A metadata node and some storage servers. Their disks are in memory, so other tests' syncs do not slow them."""

    def __init__(self, servers: int, flags: Sequence[str] = ()) -> None:
        self.daemons = [f"127.0.0.{number + 1}" for number in range(1 + servers)]
        self.meta, *self.servers = self.daemons
        self.network = Network()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.domains: dict[str, str] = {}
        self._flags = flags
        os.environ["STRIPELINE_META"] = ",".join(f"{daemon}:{PORT}" for daemon in self.daemons)
        os.environ["STRIPELINE_KEY"] = str(SCRATCH / "key")
        for daemon in self.daemons:
            self.disk(daemon).mkdir()
            run("mount", "-t", "tmpfs", "-o", "size=450m,mode=755", "none", self.disk(daemon))

    def launch(self, code: str = "2+2") -> "Cluster":
        run(BINARY, "keygen", SCRATCH / "key")
        self.start(*self.daemons)
        run(BINARY, "format", "--servers", str(len(self.servers)), "--code", code)
        self.wait_until_healthy()
        return self

    def disk(self, daemon: str) -> Path:
        return SCRATCH / daemon

    def anchors(self, daemon: str) -> Path:
        return SCRATCH / f"{daemon}.anchors"

    def log(self, node: str) -> Path:
        return SCRATCH / f"{node}.log"

    def _spawn(self, node: str, *words: str | Path) -> None:
        with self.log(node).open("a") as log:
            self.processes[node] = subprocess.Popen(words, stdout=log, stderr=log, group=self.network.group_of(node))

    def start(self, *daemons: str) -> None:
        for daemon in daemons:
            role = "meta" if daemon == self.meta else "store"
            places = [f"--dir={self.disk(daemon)}", f"--anchor-dir={self.anchors(daemon)}", f"--listen={daemon}:{PORT}"]
            places += [f"--domain={self.domains[daemon]}"] if daemon in self.domains else []
            self._spawn(daemon, BINARY, role, *places, "--threads=1", *self._flags)

    def mount(self, name: str, deadline: int = 60, in_container: bool = False, writes_behind: bool = WRITE_BEHIND) -> Path:
        """A mount in a container has a process namespace of its own, so it cannot see its callers."""
        point = SCRATCH / name
        point.mkdir()
        container = ["unshare", "--pid", "--fork", "--kill-child"] if in_container else []
        flags = [f"--deadline={deadline}s", "--keep-page-limit", "--threads=2"]
        flags += [] if writes_behind else ["--synchronous"]
        self._spawn(name, *container, BINARY, "mount", point, *flags)
        wait_until(f"the mount {name}", lambda: os.path.ismount(point))
        return point

    def kill(self, *nodes: str, how: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes[node].wait()

    def pause(self, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)
        for node in nodes:
            os.waitpid(self.processes[node].pid, os.WUNTRACED)

    def resume(self, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)

    def status(self) -> Any:
        said = subprocess.run([BINARY, "status", "--json", "--timeout=20s"], capture_output=True, check=False).stdout
        return json.loads(said)

    def rows(self, server: str | None = None) -> list[Any]:
        """The servers that `status` lists, or those of them at one daemon's address."""
        return [row for row in self.status().get("servers", []) if server in (None, host_of(row["address"]))]

    def refusal(self, *words: str) -> str | None:
        """Gives an operator's command. Returns its message if it fails."""
        ended = subprocess.run([BINARY, *words], capture_output=True, check=False, text=True)
        print(*words, "gives", ended.returncode, ended.stderr.strip())
        return f"{ended.returncode}: {ended.stderr}" if ended.returncode else None

    def wait_until_healthy(self) -> None:
        wait_until("full health", lambda: (status := self.status())["health"] == "ok" and status["voters_whole"])

    def split_voters(self) -> None:
        """Cuts half of the voters off from the others, so that neither half is a quorum."""
        voters = [host_of(voter) for voter in self.status()["voters"]]
        for number, voter in enumerate(voters):
            self.network.hold(voter, voters[::2] if number % 2 else voters[1::2])

    def voters_last(self, servers: Sequence[str]) -> list[str]:
        """Sorts these so that stopping the first ones harms the metadata service least."""
        status = self.status()
        leader, voters = host_of(status["leader"]), set(map(host_of, status["voters"]))
        return sorted(servers, key=lambda server: (server == leader, server in voters))

    def create_in_one_group(self, path: Path) -> list[str]:
        """Makes an empty file that one group stores. Returns that group's members, voters last."""
        run(BINARY, "setstripe", path, "--count=1")
        layout = json.loads(run(BINARY, "getstripe", path, "--json"))
        hosts = {server["id"]: host_of(server["address"]) for server in layout["servers"]}
        return self.voters_last([hosts[member] for member in layout["groups"][0]["servers"]])
