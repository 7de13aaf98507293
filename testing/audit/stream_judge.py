"""Judges a record of stream_audit.py against the promises in STREAMS.md.

Usage: stream_judge.py RECORD [WITNESSES]

Each byte of a file is a register. Writes, appends and truncates change it, and reads, seeks and sizes show it. Two
calls are ordered only if one ended before the other began, by the machine's one monotonic clock.
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import Any

from stream_data import ZEROS

#: A call or an event, as recorded.
Entry = dict[str, Any]
Span = tuple[float, float]
#: The promise, what is wrong, and the call or event that shows it.
Finding = tuple[str, str, Entry]

#: How far beyond its last write a stream may have claimed, by the manual.
CLAIM_REACH = 64 << 20
PAGE = 4096
#: A lease lasts 15 s from its last renewal, which may have come some seconds before the fault.
SHORTEST_LAPSE = 10
PROMISES = {
    "W1": "every byte that is read comes from a write to that place",
    "W2": "a returned write never reads as zeros or older bytes, and no flush lands over a later change",
    "W3": "readers agree",
    "W4": "sizes cover every returned write, and no more than was written or claimed by a failed node",
    "W5": "a read fails only within a failed node's claim, never on saved bytes, and not after a rerun",
    "W6": "other calls fail only on a failed node, or to report a loss",
    "W7": "no daemon exits, no program hangs, and health returns",
    "W8": "writes were buffered, and spare seats were used",
}


def without(spans: Iterable[Span], holes: Iterable[Span]) -> list[Span]:
    left, ordered = [], sorted(holes)
    for start, end in spans:
        for low, high in ordered:
            if low >= end:
                break
            if low > start:
                left.append((start, low))
            start = max(start, high)
        if start < end:
            left.append((start, end))
    return left


@dataclass
class Change:
    """A write, the zeros that a truncate leaves after its size, or a run of bytes that a read has shown."""

    start: float
    end: float
    tag: int
    call: Entry
    #: When it was known to be stored. Only a write can be stored later than it returned.
    saved: float = inf

    def __post_init__(self) -> None:
        self.t0, self.t1, self.ok = self.call["t0"], self.call["t1"], self.call["ok"]
        self.is_truncate = self.call["op"] == "truncate"


@dataclass
class Claim:
    """What one descriptor may have held when its node failed."""

    fd: str
    start: float
    end: float
    since: float
    until: float


class Changes:
    """Finds the changes that overlap a range."""

    _BUCKET = 1 << 18

    def __init__(self, changes: Iterable[Change]) -> None:
        self.all = list(changes)
        self._endless = [it for it in self.all if it.end == inf]
        self._buckets = defaultdict(list)
        for change in self.all:
            for bucket in self._range(change.start, change.end) if change.end < inf else []:
                self._buckets[bucket].append(change)

    def _range(self, start: float, end: float) -> range:
        return range(int(start) // self._BUCKET, int(end) // self._BUCKET + 1)

    def within(self, start: float, end: float) -> list[Change]:
        near = self.all if end == inf else [it for key in self._range(start, end) for it in self._buckets.get(key, [])]
        return [it for it in {id(it): it for it in near + self._endless}.values() if it.start < end and start < it.end]


class File:
    def __init__(self, calls: list[Entry], faults: list[Entry], reruns: list[Entry], syncfs: list[Entry]) -> None:
        self.calls, self.faults = calls, faults
        self.by_fd = defaultdict(list)
        for call in calls:
            self.by_fd[call["fd"]].append(call)
        self.truncates = [Change(it["start"], inf, ZEROS, it) for it in calls if it["op"] == "truncate"]
        self.writes = [
            Change(it.get("start", 0), it.get("end", inf), it["tag"], it) for it in calls if it["op"] in ("write", "append")
        ]
        self.changes = Changes(self.writes + self.truncates)
        self.shown = Changes(Change(a, b, tag, it) for it in calls for a, b, tag in it.get("runs", []))
        self.syncs = {fd: [it for it in own if it["op"] in ("fsync", "close")] for fd, own in self.by_fd.items()}
        self.vouches = [it for it in calls if it["op"] == "vouch" and it["ok"] and not self._is_writers_sync(it)]
        for write in self.writes:
            write.saved = self._saved(write, syncfs)
        self.claims = list(self._claims(reruns))

    def _is_writers_sync(self, call: Entry) -> bool:
        """On a node that has written the file, `fsync` of a writable descriptor speaks only for that node's writes."""
        has_written = any(it.call["node"] == call["node"] and it.t0 < call["t1"] for it in self.writes)
        return has_written and bool(self.by_fd[call["fd"]][0].get("writable"))

    def faults_of(self, node: str, t0: float, t1: float) -> list[Entry]:
        return [it for it in self.faults if node in it["nodes"] and it["t0"] < t1 and t0 < it["t"]]

    def _saved(self, write: Change, syncfs: list[Entry]) -> float:
        """The first sync of its descriptor decides, since an error is reported once. Others count on a sound node."""
        if not write.ok:
            return inf
        node = write.call["node"]
        own = [it for it in self.syncs[write.call["fd"]] if it["t0"] > write.t1][:1]
        others = [it for it in self.vouches + [it for it in syncfs if it["node"] == node] if it["t0"] > write.t1]
        others = [it for it in others if not self.faults_of(node, write.t0, it["t1"])]
        return min((it["t1"] for it in own + others if it["ok"]), default=inf)

    def _claims(self, reruns: list[Entry]) -> Iterator[Claim]:
        streams = defaultdict(list)
        for write in self.writes:
            if write.call["op"] == "write":
                streams[write.call["fd"]].append(write)
        for fd, writes in streams.items():
            closes = [it["t1"] for it in self.syncs[fd] if it["op"] == "close"]
            closed = closes[0] if closes and all(it.saved < inf for it in writes) else inf
            for fault in self.faults_of(writes[0].call["node"], writes[0].t0, closed):
                begun = [it for it in writes if it.t0 < fault["t"]]
                start = min((it.start for it in begun if it.saved > fault["t0"]), default=begun[-1].end)
                # A rerun ends the claim, and so does a call that says that nothing is lost.
                since = max(fault["t0"], begun[-1].t0)
                ends = [it["t"] for it in reruns if it["t0"] > since]
                ends += [it["t1"] for it in self.vouches if it["t0"] > since]
                yield Claim(fd, start, begun[-1].end + CLAIM_REACH, fault["t0"], min([closed, *ends]))

    def claimed(self, call: Entry) -> Iterator[Span]:
        """The bytes that failed nodes may have held during the call."""
        for claim in self.claims:
            if claim.since < call["t1"] and call["t0"] < claim.until:
                last = max(it["t0"] for it in self.by_fd[claim.fd] if it["op"] == "write")
                cuts = [it.start for it in self.truncates if it.ok and max(claim.since, last) < it.t0 < it.t1 < call["t0"]]
                if claim.start < (end := min([claim.end, *cuts])):
                    yield claim.start, end

    def at_risk(self, write: Change, call: Entry) -> list[Entry]:
        """The faults of its node that struck before the write was saved, unless it was saved before the call."""
        return [] if write.saved < call["t0"] else self.faults_of(write.call["node"], write.t0, min(write.saved, call["t1"]))

    def given_up(self, write: Change, call: Entry) -> float:
        """From where on a lost write may have become a hole, because a successor wrote up to or into the lost run."""
        if not self.at_risk(write, call):
            return inf
        return min((self._successors_end(it, call) for it in self.claims if it.fd == write.call["fd"]), default=inf)

    def _successors_end(self, claim: Claim, call: Entry) -> float:
        def is_successor(fd: str) -> bool:
            has_synced = any(it["t0"] < call["t1"] for it in self.syncs[fd])
            return fd != claim.fd and self.by_fd[fd][0]["t1"] > claim.since and has_synced

        successors = set(filter(is_successor, self.syncs))
        ends = [it.end for it in self.writes if it.call["fd"] in successors and it.t0 < call["t1"]]
        return min((end for end in ends if end >= claim.start), default=inf)

    def may_be_cut(self, change: Change, call: Entry) -> float:
        """The least size of the truncates that may have come between a change and the call."""
        return min((it.start for it in self.truncates if it.t1 > change.t0 and it.t0 < call["t1"]), default=inf)

    def check_run(self, start: float, end: float, tag: int, call: Entry) -> Iterator[Finding]:
        near = self.changes.within(start, end)
        sources = [it for it in near if it.tag == tag and it.t0 < call["t1"]]
        if tag != ZEROS and (stray := without([(start, end)], [(it.start, it.end) for it in sources])):
            yield "W1", f"nobody wrote tag {tag} to {stray[0]}", call
            return
        holes: list[Span] = []
        if tag == ZEROS:
            limits = {it.call["fd"]: self.given_up(it, call) for it in {it.call["fd"]: it for it in near}.values()}
            holes = [(max(it.start, limits[it.call["fd"]]), it.end) for it in near if self.at_risk(it, call)]
            holes = [it for it in holes if it[0] < it[1]]
        for promise, earlier in ("W2", near), ("W3", self.shown.within(start, end)):
            for change in earlier:
                if change.ok and change.t1 < call["t0"] and change.tag != tag:
                    # A call that failed may land late, though not over a change that began after it.
                    late = [it for it in sources if it.t1 > change.t0 or (promise == "W3" and not it.ok)]
                    if promise == "W3" and change.tag == ZEROS:
                        late += [it for it in sources if self.given_up(it, change.call) < inf]
                    excused = [(it.start, it.end) for it in late] + holes
                    if wrong := without([(max(start, change.start), min(end, change.end))], excused):
                        yield promise, f"{wrong[0]} has tag {tag} after {brief(change.call)}", call
                        return

    def check_size(self, least: float, most: float, call: Entry) -> Iterator[Finding]:
        """The call has shown that the size is within these bounds."""
        for change in self.changes.within(most, inf) if most < inf else []:
            end = change.start if change.is_truncate else change.end
            stands = change.ok and change.t1 < call["t0"] and min(end, self.may_be_cut(change, call)) > most
            if stands and (change.is_truncate or self.given_up(change, call) > most):
                yield "W4", f"the size is {most} after {brief(change.call)}", call
                return
        if not least or any(end >= least for _, end in self.claimed(call)):
            return
        cuts = [it for it in self.truncates if it.ok and it.t1 < call["t0"] and it.start < least]
        since = max((it.t0 for it in cuts), default=-inf)
        for change in self.changes.within(least - 1, inf):
            reaches = not change.is_truncate or change.start >= least
            if reaches and change.t0 < call["t1"] and change.t1 > since and change.call is not call:
                return
        yield "W4", f"nothing has made the size {least}", call

    def is_lost(self, start: float, end: float, call: Entry) -> bool:
        """Whether the range has a byte that a failed node may have claimed and that no sound write has filled."""
        claimed = [(max(start, low), min(end, high)) for low, high in self.claimed(call) if low < end and start < high]
        sound = [it for it in self.changes.within(start, end) if it.ok and it.t1 < call["t0"] and not it.is_truncate]
        filled = [(it.start, min(it.end, self.may_be_cut(it, call))) for it in sound if not self.at_risk(it, call)]
        return bool(without(claimed, [it for it in filled if it[0] < it[1]]))

    def check_error(self, call: Entry) -> Iterator[Finding]:
        op, error = call["op"], call["error"]
        own = self.faults_of(call["node"], self.by_fd[call["fd"]][0]["t0"], call["t1"])
        if any("kill" in it["kind"] for it in own):
            return
        if op == "read":
            # Mappings and splices go through whole pages.
            slack = 0 if call["way"] == "pread" else PAGE
            is_eio = error == ("EFAULT" if call["way"] == "mmap" else "EIO")
            if not (is_eio and self.is_lost(max(0, call["start"] - slack), call["end"] + slack, call)):
                yield "W5", f"{error} outside any failed node's claim", call
        elif op in ("vouch", "seek"):
            is_renamed = error == "ENOENT" and call.get("way") == "rename"
            has_cause = own or self.is_lost(0, inf, call) or self.is_old_jobs(call)
            if not (is_renamed or (error == "EIO" and has_cause)):
                yield "W6", f"{error} though nothing is lost", call
        elif op == "syncfs" and error == "EIO":
            # As on any Linux file system, it reports a loss in any file that no `syncfs` has reported yet.
            if not self.faults_of(call["node"], -inf, call["t1"]):
                yield "W6", "EIO from syncfs on a node that never failed", call
        elif not (error == "EIO" and op != "size" and any(self.lost_its_hold(call, it) for it in own)):
            yield "W6", f"{error} from {op}, though its node is sound or nobody has taken the file over", call

    def is_old_jobs(self, call: Entry) -> bool:
        """Whether a program renames or links the file after a lapse in which another node took it."""
        started = min(it["t0"] for it in self.calls if it["client"] == call["client"])
        lapses = [it for it in self.faults_of(call["node"], started, call["t1"]) if it["t"] - it["t0"] > SHORTEST_LAPSE]
        takers = [it for it in self.calls if it["node"] != call["node"] and (it.get("writable") or it["op"] == "truncate")]
        return "way" in call and any(lapse["t0"] < it["t0"] < lapse["t"] for lapse in lapses for it in takers)

    def lost_its_hold(self, call: Entry, fault: Entry) -> bool:
        """Whether the descriptor's lock lapsed, or another node opened the file for writing or truncated it meanwhile."""
        if fault["t"] - fault["t0"] > SHORTEST_LAPSE and any(it["op"] == "lock" for it in self.by_fd[call["fd"]]):
            return True
        rivals = [it for it in self.calls if it["node"] != call["node"] and it["t0"] < call["t1"]]
        return any(it["t1"] > fault["t0"] and (it.get("writable") or it["op"] == "truncate") for it in rivals)

    def check(self) -> Iterator[Finding]:
        for call in self.calls:
            op = call["op"]
            if "error" in call:
                yield from self.check_error(call)
            elif not call["ok"]:
                continue
            elif op == "read":
                runs = call["runs"]
                for start, end, tag in runs:
                    yield from self.check_run(start, end, tag, call)
                yield from self.check_size(runs[-1][1], inf, call) if runs else self.check_size(0, call["start"], call)
            elif op == "seek" and call.get("data", inf) > call["start"]:
                yield from self.check_run(call["start"], call.get("data", inf), ZEROS, call)
            elif op in ("size", "append"):
                size = call["size" if op == "size" else "start"]
                yield from self.check_size(size, size, call)
            elif op == "write" and call["written"] != call["end"] - call["start"]:
                yield "W6", "a short write", call


def brief(entry: Entry) -> str:
    shown = {key: round(it, 3) if isinstance(it, float) else it for key, it in entry.items()}
    return " ".join(f"{key}={it}" for key, it in shown.items() if key not in ("client", "ok", "fd"))[:400]


def load(record: Path) -> tuple[list[Entry], list[Entry]]:
    calls: dict[str, Entry] = defaultdict(dict)
    for path in record.glob("*.calls"):
        for line in map(json.loads, path.read_text().splitlines()):
            calls[line["id"]].update(line)
    return list(calls.values()), [json.loads(line) for line in (record / "events").read_text().splitlines()]


def _of(entries: list[Entry], op: str) -> list[Entry]:
    return [it for it in entries if it["op"] == op]


def _split_by_death(call: Entry, faults: list[Entry]) -> list[Entry]:
    """The kernel sends a large write in pieces. If the mount dies between them, only the first have returned."""
    if "written" in call and (end := call["start"] + call["written"]) < call["end"]:
        kills = [it for it in faults if "kill" in it["kind"] and call["node"] in it["nodes"]]
        if any(it["t0"] < call["t1"] and call["t0"] < it["t"] for it in kills):
            return [{**call, "end": end}, {**call, "start": end, "ok": False, "error": "ECONNABORTED"}]
    return [call]


def judge(calls: list[Entry], events: list[Entry]) -> Iterator[Finding]:
    reaped = {it["client"]: it["t"] for it in reversed(_of(events, "reaped"))}
    by_file, faults = defaultdict(list), _of(events, "fault")
    for call in sorted(calls, key=lambda it: it["t0"]):
        call.setdefault("ok", "t1" in call and "error" not in call)
        call.setdefault("t1", reaped.get(call["client"], inf))
        by_file[call["file"]].extend(_split_by_death(call, faults))
    syncfs = _of(calls, "syncfs")
    for number, own in by_file.items():
        reruns = [it for it in _of(events, "rerun") if it["file"] == number]
        yield from File(own, faults, reruns, syncfs).check()
    for event in events:
        op = event["op"]
        if op in ("exit", "hung") or (op == "health" and not event["ok"]) or (op == "deleted" and event["says"]):
            yield "W7", op, event
        elif op == "reaped" and event["status"] not in (0, 3, -9):
            yield "W7", "a program crashed", event
        elif op == "mechanisms" and (not 0 < event["fragments"] < event["calls"] or event["spare_bytes"] == 0):
            yield "W8", "each call was stored by itself, or the spare seats took nothing", event


def evidence(calls: list[Entry], events: list[Entry]) -> dict[str, object]:
    """Counts that show how much the run has tried."""
    writes = [it for it in _of(calls, "write") if it["ok"]]
    cuts = [(cut["node"], cut["t"], joined["t"]) for cut, joined in _pairs(events)]
    return {
        "calls": dict(Counter(it["op"] for it in calls)),
        "errors": dict(Counter(f"{it['op']} {it['error']}" for it in calls if "error" in it)),
        "faults": dict(Counter(it["kind"] for it in _of(events, "fault"))),
        "reruns": len(_of(events, "rerun")),
        "MiB read": sum(end - start for it in calls for start, end, _ in it.get("runs", [])) >> 20,
        "writes that returned on a cut-off node": sum(
            it["node"] == node and t0 < it["t0"] and it["t1"] < t1 for it in writes for node, t0, t1 in cuts
        ),
        "beside a paused server": [brief(it) for it in _of(events, "mechanisms")],
    }


def _pairs(events: list[Entry]) -> Iterator[tuple[Entry, Entry]]:
    for cut in _of(events, "cut"):
        for joined in [it for it in _of(events, "joined") if it["node"] == cut["node"] and it["t"] > cut["t"]][:1]:
            yield cut, joined


def report(record: Path, witnesses: int = 3) -> int:
    """Prints a line for each promise. Returns 1 if one is broken, and 2 if the run did not finish."""
    calls, events = load(record)
    found = defaultdict(list)
    for promise, what, entry in judge(calls, events):
        found[promise].append(f"{what}\n        in {brief(entry)}")
    for name, value in evidence(calls, events).items():
        print(f"{name}: {value}")
    for promise, text in PROMISES.items():
        print(f"{promise} {f'BROKEN {len(found[promise])} times' if found[promise] else 'held'}: {text}")
        for witness in found[promise][:witnesses]:
            print("   ", witness)
    sys.stdout.flush()
    return 1 if any(found.values()) else 0 if _of(events, "end") else 2


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1]), *map(int, sys.argv[2:])))
