"""Finds the fault that explains a failed call. A call that fails with no such cause breaks P17, and a read also P11.

A cause must fit the call's error, its mount, its file and its time. So a mount that is killed explains `ENOTCONN`
on the descriptors that it had, and nothing on another mount.
"""

import collections
from collections.abc import Iterable
from typing import Any

Entry = dict[str, Any]
"""A call or a fault, from `t0` to `t1`."""

NEVER = float("inf")
SHORTEST_LAPSE = 10
"""The shortest fault that can cost a mount its lease, which lasts 15 s from its last renewal."""
LONGEST_LAPSE = 20
"""How long others can wait for a silent mount."""
RECOVERY = 10
"""How long a fault is felt after it is undone: dead connections are noticed, servers start, a leader is elected."""
READS = ("read", "count", "log", "get", "last-byte")
LOOKS = (*READS, "size", "list", "mtime", "blocks", "extents")


def ends_mount(fault: Entry, mount: int) -> bool:
    return f"f{mount}" in fault["nodes"] and fault["kind"].startswith(("mount-kill", "mount-evict", "loss", "blackout"))


def covered(spans: Iterable[tuple[float, float]], start: float, end: float) -> float:
    """How much of the time from `start` to `end` lies in some span."""
    total = 0.0
    for since, until in sorted(spans):
        total += max(0, min(until, end) - max(since, start))
        start = max(start, until)
    return total


def _daemons(fault: Entry) -> set[str]:
    return {node for node in fault["nodes"] if node[0] != "f"}


def _subject(call: Entry) -> str:
    """The file of a call, or the directory of a call on names."""
    return str(call["file"].rsplit("/", 1)[0])


class Causes:
    def __init__(self, run: Entry, calls: list[Entry], faults: list[Entry], reaped: dict[int, float]) -> None:
        self._run, self._faults = run, faults
        self._opened: dict[int, float] = {}
        self._closed: dict[int, float] = {call["fd"]: call["t1"] for call in calls if call["op"] == "close"}
        self._reaped = reaped
        self._by_subject = collections.defaultdict(list)
        for call in calls:
            self._by_subject[_subject(call)].append(call)
            if "fd" in call:
                self._opened.setdefault(call["fd"], call["t0"])
        self._locks = [call for call in calls if call["op"] == "lock"]

    def of(self, call: Entry) -> str | None:
        """Names the cause of a call's error."""
        candidates = {
            "ENOTCONN": [self.mount_died],
            "ECONNABORTED": [self.mount_died],
            "ENOENT": [self.mount_was_missing],
            "ESHUTDOWN": [self.was_evicted],
            "EPERM": [self.gate_was_closed],
            "ENOTSUP": [self.caller_was_unseen],
            "ENOSPC": [self.disks_were_full],
            "EFAULT": [self.mount_died] * (call.get("way") == "mmap"),
            "EIO": [self.timed_out, self.was_fenced, self.lock_was_lost, self.pages_were_lost, self.gate_was_closed],
        }
        return next((cause.__name__ for cause in candidates.get(call["error"], []) if cause(call)), None)

    def mount_died(self, call: Entry) -> bool:
        """Whether its mount ended during the call, or since its descriptor was opened."""
        return any(ends_mount(fault, call["mount"]) for fault in self._between(self._since(call), call["t1"]))

    def mount_was_missing(self, call: Entry) -> bool:
        """Between a dead mount and the next, a path leads to the bare mount point."""
        return any(ends_mount(fault, call["mount"]) for fault in self._between(call["t0"], call["t1"]))

    def pages_were_lost(self, call: Entry) -> bool:
        """`msync` gives `EIO` for any write-back that failed."""
        return call.get("way") == "mmap" and self.mount_died(call)

    def gate_was_closed(self, call: Entry) -> bool:
        """A read that waits at the read gate is denied if its mount dies just then."""
        return call["op"] in READS and self.mount_was_missing(call)

    def caller_was_unseen(self, call: Entry) -> bool:
        """A mount in a container cannot tell this write from an append, so it refuses it."""
        kinds = self._run["mount_kinds"]
        return bool(call.get("way") == "RWF_NOAPPEND" and kinds[call["mount"] % len(kinds)] == "unseen")

    def was_evicted(self, call: Entry) -> bool:
        faults = self._between(call["t0"], call["t1"])
        return any(fault["kind"] == "mount-evict" and ends_mount(fault, call["mount"]) for fault in faults)

    def disks_were_full(self, call: Entry) -> bool:
        takes_room = call["op"] in ("open", "create", "rename", "race", "write", "add", "append", "fallocate")
        takes_room |= call["op"] == "undelete" or call["op"] == "truncate" and call["size"] > 0
        return takes_room and any(fault["kind"] == "fill" for fault in self._between(call["t0"], call["t1"]))

    def timed_out(self, call: Entry) -> bool:
        """Whether faults that reach this call had lasted for about a deadline when it failed.

        The call itself may be younger, because one that begins late in a long outage can fail early."""
        deadline = self._run["deadline"]
        if call["t1"] - call["t0"] < deadline and not self._between(call["t0"] - RECOVERY / 2, call["t0"]):
            return False
        return bool(covered(self._hindrances(call), call["t0"] - deadline, call["t1"]) >= deadline * 0.9)

    def was_fenced(self, call: Entry) -> bool:
        """Whether this is a change, to a file that another mount has taken since a lapse of this one began."""
        if call["op"] in LOOKS or call["op"] == "open" and not call.get("writes"):
            return False
        is_by_path = self._since(call) == call["t0"]
        takeovers = [other for other in self._elsewhere(call) if other.get("writes") or other["op"] == "truncate"]
        for lapse in self._lapses(call["mount"], -NEVER if is_by_path else self._since(call), call["t1"]):
            if any(lapse["t0"] < other["t1"] and other["t0"] < lapse["t1"] + RECOVERY for other in takeovers):
                return True
        return False

    def lock_was_lost(self, call: Entry) -> bool:
        """Whether a descriptor on this mount held a lock through a lapse, and is still open.

        That fails its own calls. It fails others' changes too, since the lock may have guarded their files."""
        for lock in self._locks:
            is_open = lock["t0"] <= call["t1"] and call["t0"] < self._released(lock)
            is_reached = lock["fd"] == call.get("fd") or lock["ok"] and call["op"] not in LOOKS
            is_near = lock["mount"] == call["mount"] and is_open and is_reached
            if is_near and self._lapses(call["mount"], lock["t0"], call["t1"]):
                return True
        return False

    def lock_wait(self, call: Entry) -> float:
        """For how much of a wait for a lock another held it, or a fault kept it from passing on."""
        rivals = [lock for lock in self._locks if lock["file"] == call["file"] and lock["ok"] and lock is not call]
        holds = [(rival["t1"], self._released(rival)) for rival in rivals]
        return covered([*holds, *self._hindrances(call)], call["t0"], call["t1"])

    def _released(self, lock: Entry) -> float:
        return self._closed.get(int(lock["fd"]), self._reaped.get(int(lock["client"]), NEVER))

    def _since(self, call: Entry) -> float:
        return self._opened.get(int(call.get("fd", -1)), float(call["t0"]))

    def _between(self, start: float, end: float) -> list[Entry]:
        return [fault for fault in self._faults if fault["t0"] < end and start < fault["t1"]]

    def _elsewhere(self, call: Entry) -> list[Entry]:
        """Other mounts' calls on the same file that began before this one ended."""
        others = self._by_subject[_subject(call)]
        return [other for other in others if other["mount"] != call["mount"] and other["t0"] < call["t1"]]

    def _lapses(self, mount: int, start: float, end: float) -> list[Entry]:
        """The faults that may have cost a mount its lease. An outage of the service costs none."""
        faults = [fault for fault in self._between(start - RECOVERY, end) if f"f{mount}" in fault["nodes"]]
        return [it for it in faults if it["t1"] - it["t0"] >= SHORTEST_LAPSE and not ends_mount(it, mount)] + [
            it for it in faults if it["kind"] == "mount-evict" and end < it["t1"]
        ]

    def _hindrances(self, call: Entry) -> Iterable[tuple[float, float]]:
        """The times for which a fault may have held this call up."""
        deadline = self._run["deadline"]
        for fault in self._between(call["t0"] - deadline - LONGEST_LAPSE, call["t1"]):
            if f"f{call['mount']}" in fault["nodes"] or len(_daemons(fault)) > 1:
                yield fault["t0"], fault["t1"] + RECOVERY
            elif _daemons(fault) and deadline <= RECOVERY:
                # One daemon's fault is felt only as it begins and as it ends.
                yield fault["t0"], fault["t0"] + RECOVERY
                yield fault["t1"], fault["t1"] + RECOVERY
            elif fault["nodes"] and deadline <= RECOVERY and self._since(call) == call["t0"]:
                # A new name waits for a silent mount that has cached its directory.
                yield fault["t0"], fault["t0"] + RECOVERY
            sharers = (other for other in self._by_subject[_subject(call)] if other["t0"] < fault["t1"])
            if any(f"f{other['mount']}" in fault["nodes"] for other in sharers):
                # A silent mount's lease does not run down while the service is down.
                yield fault["t0"], (fault["t1"] if _daemons(fault) else fault["t0"]) + LONGEST_LAPSE + RECOVERY
