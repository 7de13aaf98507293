"""Runs the main job with write-behind and spare seats while nodes fail, and judges the record. See STREAMS.md."""

import argparse
import dataclasses
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from pathlib import Path
from typing import Any

import stream_judge
from cluster import BIN, SCRATCH, say, sh
from stream_client import BOARD_SLOTS, Orders, open_board
from stream_faults import SERVER_FAULTS, Site

MISHAPS = ["none", "job-kill", "mount-kill", "mount-pause", "mount-cut", "cut-and-kill", "all-kill"]
CALL_SIZES = [8192, 8192, 47_001, 262_144, (1 << 20) + 13, 5_000_011]
LOOKS = ["pread", "pread", "sendfile", "size", "seek"]
MEDDLING = {
    "none": [],
    "looks": LOOKS,
    "vouches": [*LOOKS, "link", "rename", "fsync"],
    "overwrites": [*LOOKS, "overwrite", "overwrite"],
    "resizes": [*LOOKS, "overwrite", "append", "truncate"],
}
#: A program that takes longer has hung, since the mounts' deadline is 120 s.
PATIENCE = 300
_NUMBERS = itertools.count(1)


class Program:
    def __init__(self, site: Site, orders: Orders, wrapper: list[str]) -> None:
        self.site, self.orders = site, orders
        command = [sys.executable, "-S", str(Path(__file__).with_name("stream_client.py"))]
        command.append(json.dumps(dataclasses.asdict(orders)))
        # A node that has lost its lease refuses some changes to the sessions that it had before.
        self._process = subprocess.Popen([*wrapper, *command], start_new_session=True)

    def is_running(self) -> bool:
        return self._process.poll() is None

    def kill(self) -> None:
        self._process.kill()

    def succeeds(self) -> bool:
        try:
            status = self._process.wait(PATIENCE)
        except subprocess.TimeoutExpired:
            self.site.note("hung", client=self.orders.name)
            raise
        self.site.note("reaped", client=self.orders.name, status=status)
        return status == 0


def all_succeed(programs: list[Program]) -> bool:
    """Waits for every one."""
    return sum(program.succeeds() for program in programs) == len(programs)


class Checkpoint:
    """One file, from its first run to its deletion."""

    def __init__(self, site: Site, options: argparse.Namespace, dice: random.Random) -> None:
        self.site, self.options, self.dice = site, options, dice
        self.number = next(_NUMBERS)
        self.size = dice.randint(options.mib << 19, options.mib << 20) // 24 * 24  # Whole variables: see `launch`.
        self._tags = iter(range(1, 128))
        self._is_new = True
        self._new_board()

    def _new_board(self) -> None:
        self._board_path = f"{SCRATCH}/board{next(_NUMBERS)}"
        Path(self._board_path).write_bytes(bytes(8 * BOARD_SLOTS))
        self.board = open_board(self._board_path)

    def path(self, node: str) -> str:
        return f"{self.site.directory(node)}/file{self.number}"

    def start(self, role: str, node: str, **orders: Any) -> Program:
        name, record, seed = f"{role}{next(_NUMBERS)}", str(self.options.record), self.dice.getrandbits(32)
        whole = Orders(role, name, node, self.number, self.path(node), record, self._board_path, seed, **orders)
        is_direct = self.options.preload and role in ("rank", "reader") and self.dice.random() < 0.5
        return Program(self.site, whole, [BIN, "run", "--direct-reads", "--"] if is_direct else [])

    def take_tags(self, count: int) -> list[int]:
        return list(itertools.islice(self._tags, count))

    def slabs(self, nodes: list[str], end: int) -> Iterator[tuple[str, int, int]]:
        count = self.dice.randint(2, 7)
        for rank, node in zip(range(count), itertools.cycle(self.dice.sample(nodes, len(nodes)))):
            yield node, end * rank // count, end * (rank + 1) // count

    def launch(self, nodes: list[str], habits: list[str], seconds: float) -> list[Program]:
        """Starts a run. Returns no ranks if the file could not be prepared."""
        self._new_board()
        habits = habits + ["size"] * (self.dice.random() < 0.3) + ["alias"] * self._is_new
        self._is_new = False
        if not self.start("prepare", self.dice.choice(nodes), end=self.size, habits=habits).succeeds():
            return []
        ranks = []
        # The file has one variable or several, and each rank writes its share of each.
        variables = self.dice.choice([1, 1, 3, 8])
        length = self.size // variables
        for slot, (node, start, end) in enumerate(self.slabs(nodes, length), 1):
            shares = [(base + start, base + end) for base in range(0, variables * length, length)]
            habit = self.dice.choice(["plain", "plain", "close-only", "fsync-midway", "syncfs-midway", "flock"])
            pace = {"call": self.dice.choice(CALL_SIZES), "seconds": seconds * self.dice.uniform(0.3, 1)}
            tags = self.take_tags(1)
            ranks.append(self.start("rank", node, habits=[habit], shares=shares, slot=slot, tags=tags, **pace))
        return ranks

    def meddle(self, nodes: list[str], habits: list[str]) -> list[Program]:
        pause = self.dice.choice([0.02, 0.2, 0.6])
        chosen = self.dice.sample(nodes, 2) if habits else []
        orders = {"end": self.size, "seconds": pause, "habits": habits}
        return [self.start("meddler", node, tags=self.take_tags(15), **orders) for node in chosen]

    def read_back(self, nodes: list[str], ways: tuple[str, ...] = ("pread",)) -> None:
        slabs = self.slabs(nodes, self.size + (1 << 20))
        orders = {"call": self.dice.choice([300_007, 1 << 20, 4_500_001]), "habits": list(ways)}
        all_succeed([self.start("reader", node, start=start, end=end, **orders) for node, start, end in slabs])

    def publish(self, nodes: list[str]) -> None:
        # A rerun that gets no further than setting the size must not hide a loss.
        if self.dice.random() < 0.3 and "resizes" in self.options.meddling:
            self.start("prepare", self.dice.choice(nodes), end=self.size, habits=["size"]).succeeds()
        self.start("publisher", self.dice.choice(nodes), habits=["rename", "link", "fsync"]).succeeds()

    def rerun(self, nodes: list[str], style: str) -> None:
        began = time.monotonic()
        ranks = self.launch(nodes, [style], self.dice.choice([0, 1]))
        if ranks and all_succeed(ranks):
            self.site.note("rerun", file=self.number, t0=began)

    def delete(self, node: str) -> None:
        self.site.note("deleted", says=sh(f"setsid -w rm -f {self.path(node)} {self.path(node)}.*"))


def episode(site: Site, file: Checkpoint, mishap: str, dice: random.Random) -> None:
    """A run that meets a mishap, a look at what it left, a rerun, and a restart."""
    meddling, style = dice.choice(file.options.meddling), dice.choice(["truncate", "rewrite", "rewrite"])
    say(f"file {file.number}: {mishap}, meddling {meddling}, then {style}")
    ranks = file.launch(site.nodes, [], dice.choice([0.5, 2, 4]))
    meddlers, board = file.meddle(site.nodes, MEDDLING[meddling]), file.board
    victim = dice.choice(ranks)
    point = dice.randint(*dice.choice(victim.orders.shares)) or 1
    while board[victim.orders.slot] < point and victim.is_running():
        time.sleep(0.002)
    node = victim.orders.node
    if mishap == "all-kill":
        with site.fault(mishap, *site.nodes), site.dead(*site.cluster.addr, *site.nodes):
            board[0] = 1
            all_succeed(ranks + meddlers)
        mishap = "none"
    others = [it for it in site.nodes if it != node]
    is_requeued = mishap != "none" and (mishap not in ("mount-pause", "mount-cut") or dice.random() < 0.6)
    with ExitStack() as fault:
        if mishap not in ("none", "job-kill"):
            fault.enter_context(site.fault(mishap, node))
            if mishap == "cut-and-kill":
                with site.cut_off(node):
                    time.sleep(dice.uniform(0.1, 1))
                    fault.enter_context(site.dead(node))
            else:
                fault.enter_context(site.suffering(mishap.removeprefix("mount-"), [node]))
            time.sleep(dice.choice([0, 1, 4] if is_requeued else [1, 4, 9, 20]))
        if is_requeued:
            board[0] = 1
            # The scheduler may be unable to reach the silent node, and may let the others finish.
            spared = dice.choice([[], [node], others] if mishap != "job-kill" else [[]])
            for rank in ranks:
                if rank.orders.node not in spared:
                    rank.kill()
            all_succeed([it for it in ranks + meddlers if it.orders.node != node or mishap == "job-kill"])
            if dice.random() < 0.8:
                file.read_back(others, ("pread", "pread", "sendfile", "mmap"))
                file.publish(others)
            if dice.random() < 0.7:
                file.rerun(others, style)
                file.read_back(others)
    all_succeed(ranks)
    board[0] = 1
    all_succeed(meddlers)
    file.read_back(site.nodes, ("pread", "pread", "sendfile", "mmap"))
    file.publish(site.nodes)
    if dice.random() < 0.4:
        file.rerun(site.nodes, style)
        file.read_back(site.nodes)


def show_mechanisms(site: Site, file: Checkpoint) -> None:
    """Writes small calls to one group while one of its first members is paused, and notes what the servers stored."""
    node = site.nodes[0]
    members = site.group_of_new_file(file.path(node))
    width, before = site.data + site.parities, site.rows()
    with site.paused(*[site.cluster.name(before[members[width - 1]]["address"])] * bool(site.spares)):
        file.start("rank", node, shares=[(0, file.size)], call=8192, slot=1, tags=file.take_tags(1)).succeeds()

    def gain(counter: str, servers: list[str]) -> int:
        return sum(after[it]["traffic"][counter] - before[it]["traffic"][counter] for it in servers)

    # The counts reach `status` with the servers' heartbeats.
    for _ in range(60):
        after = site.rows() or before
        if gain("written_bytes", members) >= file.size and (gain("writes", members[width:]) or not site.spares):
            break
        time.sleep(1)
    spare_bytes = gain("written_bytes", members[width:]) if site.spares else None
    site.note("mechanisms", calls=file.size // 8192, fragments=gain("writes", members), spare_bytes=spare_bytes)


def last_reading(site: Site, files: list[Checkpoint], dice: random.Random) -> None:
    """A new mount reads what was kept, and again once as many servers as the code has parities are gone."""
    node = site.nodes[0]
    site.await_health()
    for lost in [], dice.sample(site.cluster.stores, site.parities):
        with site.fault("mount-kill", node), site.dead(node):
            pass
        opened = [os.open(file.path(node), os.O_RDONLY) for file in files]
        say("the last reading, without", lost)
        site.cluster.kill(*lost)
        for file in files:
            file.read_back([node])
        for fd in opened:
            os.close(fd)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300, help="go on for this long, and until each mishap was met")
    parser.add_argument("--servers", type=int, default=9)
    parser.add_argument("--code", default="4+2+1")
    parser.add_argument("--mounts", type=int, default=3)
    parser.add_argument("--synchronous", type=int, default=0, help="how many of the mounts have --synchronous")
    parser.add_argument("--mib", type=int, default=48, help="the largest file")
    parser.add_argument("--mishaps", nargs="+", choices=MISHAPS, default=MISHAPS)
    parser.add_argument("--faults", nargs="*", choices=SERVER_FAULTS, default=SERVER_FAULTS, help="of servers")
    parser.add_argument("--meddling", nargs="+", choices=MEDDLING, default=list(MEDDLING))
    parser.add_argument("--mount-flags", nargs="*", default=[], help="without their dashes, such as trust-clocks")
    parser.add_argument("--preload", action="store_true", help="half of the ranks and readers use `stripeline run`")
    parser.add_argument("--record", type=Path, default=Path(SCRATCH, "record"), help="a new directory")
    options = parser.parse_args()
    options.record.mkdir(parents=True)
    flags = [f"--{flag}" for flag in options.mount_flags]
    site = Site(options.record, options.servers, options.code, options.mounts, flags, options.synchronous)
    dice, is_over = random.Random(options.seed), False

    def hit_servers(dice: random.Random) -> None:
        for kind in itertools.cycle(dice.sample(options.faults, len(options.faults))):
            with site.servers_turn:
                site.hit_servers(kind, dice)
            time.sleep(dice.uniform(2, 8))
            if is_over:
                return

    try:
        kept = [Checkpoint(site, options, dice)]
        show_mechanisms(site, kept[0])
        with ThreadPoolExecutor() as pool:
            lane = pool.submit(hit_servers, random.Random(options.seed))
            end = time.monotonic() + options.seconds
            try:
                for turn, mishap in enumerate(itertools.cycle(dice.sample(options.mishaps, len(options.mishaps)))):
                    if turn >= len(options.mishaps) and time.monotonic() > end:
                        break
                    kept.append(Checkpoint(site, options, random.Random(dice.random())))
                    with site.servers_turn if mishap == "all-kill" else nullcontext():
                        episode(site, kept[-1], mishap, kept[-1].dice)
                    if len(kept) > 5:
                        old = kept.pop(dice.randrange(1, 4))
                        old.read_back(site.nodes)
                        old.delete(site.nodes[0])
            finally:
                is_over = True
            lane.result()
        last_reading(site, kept, dice)
        site.cluster.roll_call(list(site.cluster.p))
        site.note("end")
    except Exception as error:  # noqa: BLE001 (the record so far is still worth judging)
        say(f"INCONCLUSIVE: {error!r}")
    shutil.copytree(f"{site.cluster.root}/logs", options.record / "logs")
    return stream_judge.report(options.record)


if __name__ == "__main__":
    os._exit(main())
