"""The cluster of the write-behind check, and the faults that it suffers."""

import itertools
import json
import random
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any

from cluster import BIN, Cluster, group, must, say, sh

SERVER_FAULTS = ["restart", "pause", "cut", "slow", "crowd", "leader", "wipe", "old-disk", "power", "drain"]
_TABLES = itertools.count()


class Site:
    def __init__(self, record: Path, servers: int, code: str, mounts: int, flags: list[str], synchronous: int = 0) -> None:
        """The last `synchronous` mounts have `--synchronous`."""
        self._events = (record / "events").open("a", buffering=1)
        self.data, self.parities, self.spares = [*map(int, code.split("+")), 0][:3]
        self.flags = flags
        self.note("mounts", flags=flags)
        #: Held while daemons are being failed, so that only one thread does that.
        self.servers_turn = threading.Lock()
        self.cluster: Any = Cluster(servers, code, 120, 0, lambda **it: self.note("exit", **it))
        self.nodes = [f"f{number}" for number in range(mounts)]
        self.synchronous = self.nodes[mounts - synchronous :]
        for node in self.nodes:
            self.mount(node)

    def note(self, op: str, **fields: object) -> None:
        self._events.write(json.dumps({"op": op, "t": time.monotonic(), **fields}) + "\n")

    def mount(self, node: str) -> None:
        flags = [*self.flags, "--synchronous"] if node in self.synchronous else self.flags
        self.cluster.mount(int(node[1:]), *flags)

    def directory(self, node: str) -> str:
        return f"{self.cluster.root}/mnt{node[1:]}"

    @contextmanager
    def fault(self, kind: str, *nodes: str) -> Iterator[None]:
        say(kind, *nodes)
        began = time.monotonic()
        yield
        self.note("fault", kind=kind, nodes=nodes, t0=began)

    @contextmanager
    def paused(self, *nodes: str) -> Iterator[None]:
        self.cluster.stop(*nodes)
        yield
        self.cluster.cont(*nodes)

    @contextmanager
    def dead(self, *nodes: str) -> Iterator[None]:
        self.cluster.kill(*nodes)
        yield
        for node in nodes:
            self.cluster.start(node) if node in self.cluster.addr else self.mount(node)

    @contextmanager
    def cut_off(self, node: str) -> Iterator[None]:
        """Drops all that the node sends, and all that is sent to a daemon. TCP delivers it afterwards."""
        table = f"stream{next(_TABLES)}"
        rules = f"meta skgid {group(node)} drop;"
        if address := self.cluster.addr.get(node):
            rules += " ip daddr {0} drop; ip saddr {0} drop;".format(address.partition(":")[0])
        must(sh(f"nft 'table ip {table} {{ chain out {{ type filter hook output priority 0; {rules} }}; }}'"))
        self.note("cut", node=node)
        yield
        self.note("joined", node=node)
        must(sh(f"nft delete table ip {table}"))

    def suffering(self, kind: str, nodes: list[str]) -> AbstractContextManager[None]:
        if kind == "cut":
            return self.cut_off(nodes[0])
        return self.paused(*nodes) if kind in ("pause", "crowd") else self.dead(*nodes)

    def rows(self) -> dict[str, Any]:
        """What `status` says of each server, by its id."""
        return {row["id"]: row for row in self.cluster.status(30).get("servers", [])}

    def group_of_new_file(self, path: str) -> list[str]:
        """Makes a file that one group stores, and returns the members' ids in the order of their seats."""
        sh(f"{BIN} setstripe {path} --count 1 --code {self.cluster.status(30)['code']}")
        return list(json.loads(sh(f"{BIN} getstripe {path} --json"))["groups"][0]["servers"])

    def await_health(self) -> bool:
        is_healthy = bool(self.cluster.until_ok(240))
        self.note("health", ok=is_healthy, says="" if is_healthy else self.cluster.brief())
        return is_healthy

    def hit_servers(self, kind: str, dice: random.Random) -> None:
        """One disk is lost at a time, and only from full health. Other faults take as many servers as writes can skip."""
        cluster, seconds = self.cluster, dice.choice([2, 5, 9, 16])
        most = self.parities - 1 + self.spares
        some = dice.sample(cluster.stores, most if kind == "crowd" else dice.randint(1, most))
        if kind in ("wipe", "old-disk"):
            return self._lose_disk(kind, some[0]) if self.await_health() else None
        if kind == "drain":
            return self._drain(some[0]) if self.await_health() else None
        if kind == "leader":
            some = [cluster.name(cluster.status(30).get("leader") or cluster.addr["m"])]
        some = {"power": list(cluster.addr), "cut": some[:1]}.get(kind, some)
        with self.fault(kind, *some):
            if kind == "slow":
                for _ in range(seconds * 3):
                    with self.paused(*some):
                        time.sleep(0.4)
                    time.sleep(0.02)
                return
            with self.suffering(kind, some):
                time.sleep(seconds)

    def _drain(self, server: str) -> None:
        """Takes a server out as the runbook says, and adds a new one at its address."""
        address = self.cluster.addr[server]
        with self.fault("drain", server):
            is_drained, says = self.cluster.attempt(f"server drain {address}", 240)
            self.note("health", ok=is_drained, says=says)
            if is_drained:
                self._lose_disk("wipe", server)

    def _lose_disk(self, kind: str, server: str) -> None:
        disk = Path(self.cluster.dir(server))
        ids = [key for key, row in self.rows().items() if row["address"] == self.cluster.addr[server]]
        if kind == "old-disk":
            with self.paused(server):
                sh(f"cp -a {disk} {disk}.old")
            time.sleep(8)
        with self.fault(kind, server), self.dead(server):
            shutil.rmtree(disk)
            if kind == "old-disk":
                Path(f"{disk}.old").rename(disk)
        time.sleep(5)
        for key in ids if kind == "wipe" else []:
            for _ in range(30):
                if self.cluster.attempt(f"server remove {key}")[0]:
                    break
                time.sleep(2)
