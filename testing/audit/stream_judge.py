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
#: Others give up on a writer after about 6 s of silence. TCP can need as long again as a cut lasted to get through.
SHORTEST_SILENCE = 3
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


def is_death(fault: Entry) -> bool:
    return "kill" in fault["kind"]


def length(fault: Entry) -> float:
    return float(fault["t"] - fault["t0"])


def heard_again(fault: Entry) -> float:
    """By when the node has reached the others, once its fault is over."""
    return float(fault["t"] + (length(fault) if "cut" in fault["kind"] else 0) + SHORTEST_SILENCE)


@dataclass
class Change:
    """A write, the zeros that a truncate leaves after its size, or a run of bytes that a read has shown."""

    start: float
    end: float
    tag: int
    call: Entry
    #: When it was known to be stored. Only a write can be stored later than it returned.
    saved: float = inf
    #: The unbroken range of its descriptor's writes that a write is part of.
    stream: Span = (0, 0)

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
    #: For how long its node was not heard.
    silence: float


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
    def __init__(self, calls: list[Entry], events: list[Entry], syncfs: list[Entry]) -> None:
        self.calls, self.faults = calls, _of(events, "fault")
        self.trusts_clocks = any("--trust-clocks" in it["flags"] for it in _of(events, "mounts"))
        self.by_fd = defaultdict(list)
        for call in calls:
            self.by_fd[call["fd"]].append(call)
        self.truncates = [Change(it["start"], inf, ZEROS, it) for it in calls if it["op"] == "truncate"]
        self.writes = [
            Change(it.get("start", 0), it.get("end", inf), it["tag"], it) for it in calls if it["op"] in ("write", "append")
        ]
        self.appends = [it for it in self.writes if it.call["op"] == "append" and it.ok]
        self.changes = Changes(self.writes + self.truncates)
        self.shown = Changes(Change(a, b, tag, it) for it in calls for a, b, tag in it.get("runs", []))
        self.syncs = {fd: [it for it in own if it["op"] in ("fsync", "close")] for fd, own in self.by_fd.items()}
        self.vouches = [it for it in calls if it["op"] == "vouch" and it["ok"] and not self._is_writers_sync(it)]
        for write in self.writes:
            write.saved = self._saved(write, syncfs)
        self._find_streams()
        self.takers = [it for it in calls if "error" not in it and self._takes_the_file(it)]
        self.claims = list(self._claims([it for it in _of(events, "rerun") if it["file"] == calls[0]["file"]]))

    def _find_streams(self) -> None:
        streams: list[list[Change]] = []
        for write in sorted(self.writes, key=lambda it: (it.call["fd"], it.start)):
            if not streams or (streams[-1][-1].call["fd"], streams[-1][-1].end) != (write.call["fd"], write.start):
                streams.append([])
            streams[-1].append(write)
        for writes in streams:
            for write in writes:
                write.stream = writes[0].start, writes[-1].end

    def _takes_the_file(self, call: Entry) -> bool:
        """A truncate or an open for writing does, but not an open that only appends."""
        return call["op"] == "truncate" or (bool(call.get("writable")) and not _of(self.by_fd[call["fd"]], "append"))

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
                if (silence := inf if is_death(fault) else length(fault)) < SHORTEST_SILENCE:
                    continue
                begun = [it for it in writes if it.t0 < fault["t"]]
                start = min((it.start for it in begun if it.saved > fault["t0"]), default=begun[-1].end)
                # A rerun ends the claim, and so does a call that says that nothing is lost.
                since = max(fault["t0"], begun[-1].t0)
                ends = [it["t"] for it in reruns if it["t0"] > since]
                ends += [it["t1"] for it in self.vouches if it["t0"] > since]
                # A node that returns unfenced stores its bytes, even those of a program that was killed meanwhile.
                if not is_death(fault) and not self.is_fenced(fault, inf):
                    ends.append(heard_again(fault))
                yield Claim(fd, start, begun[-1].end + CLAIM_REACH, fault["t0"], min([closed, *ends]), silence)

    def claimed(self, call: Entry, silence: float = 0) -> Iterator[Span]:
        """The bytes that nodes may have held during the call, if they were not heard for longer than `silence`."""
        for claim in self.claims:
            if claim.since < call["t1"] and call["t0"] < claim.until and claim.silence > silence:
                last = max(it["t0"] for it in self.by_fd[claim.fd] if it["op"] == "write")
                cuts = [it.start for it in self.truncates if it.ok and max(claim.since, last) < it.t0 < it.t1 < call["t0"]]
                if claim.start < (end := min([claim.end, *cuts])):
                    yield claim.start, end

    def at_risk(self, write: Change, call: Entry) -> list[Entry]:
        """The faults of its node that struck before the write was saved, unless it was saved before the call."""
        return [] if write.saved < call["t0"] else self.faults_of(write.call["node"], write.t0, min(write.saved, call["t1"]))

    def given_up(self, write: Change, call: Entry) -> float:
        """From where on a lost write may have become a hole, because a successor rewrote its stream so far and synced."""
        if not self.at_risk(write, call):
            return inf
        claims = [it for it in self.claims if it.fd == write.call["fd"]]
        return min((self._successors_end(it, write.stream, call) for it in claims), default=inf)

    def _successors_end(self, claim: Claim, stream: Span, call: Entry) -> float:
        def is_successor(fd: str) -> bool:
            return self.by_fd[fd][0]["t1"] > claim.since and any(it["t0"] < call["t1"] for it in self.syncs[fd])

        start, end = stream
        near = [it for it in self.changes.within(start - 1, end) if not it.is_truncate]
        rewrites = [it for it in near if it.call["fd"] != claim.fd and it.t0 < call["t1"]]
        first = min((it.start for it in rewrites if is_successor(it.call["fd"])), default=inf)
        return min((it.end for it in rewrites if it.end > max(first, start) and it.end >= claim.start), default=inf)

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
            if any(low < end and start < high for low, high in self._skipped_by_appends(call)):
                yield "W2", "zeros lie between an append and the file's earlier end", call
            risked = [((it.call["fd"], it.stream), it) for it in near if self.at_risk(it, call)]
            limits = {stream: self.given_up(it, call) for stream, it in dict(risked).items()}
            holes = [(max(it.start, limits[stream]), it.end) for stream, it in risked]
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

    def _skipped_by_appends(self, call: Entry) -> Iterator[Span]:
        """The bytes before an append that no call had reached, unless a truncate has cut into them since."""
        for append in self.appends:
            if append.t1 < call["t0"] and self.may_be_cut(append, call) >= append.start:
                earlier = [it for it in self.changes.all if it.t0 < append.t1]
                ends = [it.start if it.is_truncate else it.end for it in earlier if it.is_truncate or it.start < append.start]
                if (end := max(ends, default=0)) < append.start:
                    yield end, append.start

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

    def gaps(self, call: Entry) -> Iterator[Span]:
        """The claimed bytes that an append has gone after. They outlast the claim, until a truncate cuts them off."""
        for append in (it for it in self.appends if it.t0 < call["t1"]):
            earlier = [it for it in self.changes.within(append.start - 1, append.start + 1) if it.t1 < append.t0 and it.ok]
            if not any(append.start == (it.start if it.is_truncate else it.end) for it in earlier):
                cuts = [it.start for it in self.truncates if it.ok and append.t1 < it.t0 and it.t1 < call["t0"]]
                claims = [low for low, high in self.claimed(append.call, SHORTEST_LAPSE) if append.start <= high]
                end = min([append.start, *cuts])
                yield from ((low, end) for low in claims if low < end)

    def is_lost(self, start: float, end: float, call: Entry) -> bool:
        """Whether the range has a byte that a failed node may have claimed and that no sound write has filled."""
        spans = [*self.claimed(call), *(self.gaps(call) if call["op"] == "read" else [])]
        claimed = [(max(start, low), min(end, high)) for low, high in spans if low < end and start < high]
        sound = [it for it in self.changes.within(start, end) if it.ok and it.t1 < call["t0"] and not it.is_truncate]
        filled = [(it.start, min(it.end, self.may_be_cut(it, call))) for it in sound if not self.at_risk(it, call)]
        return bool(without(claimed, [it for it in filled if it[0] < it[1]]))

    def check_error(self, call: Entry) -> Iterator[Finding]:
        op, error = call["op"], call["error"]
        own = self.faults_of(call["node"], self.by_fd[call["fd"]][0]["t0"], call["t1"])
        if any(map(is_death, own)):
            return
        has_lost_hold = any(self.lost_its_hold(call["fd"], it, call["t1"]) for it in own)
        if op == "read":
            # Mappings and splices go through whole pages.
            slack = 0 if call["way"] == "pread" else PAGE
            is_eio = error == ("EFAULT" if call["way"] == "mmap" else "EIO")
            if not (is_eio and self.is_lost(max(0, call["start"] - slack), call["end"] + slack, call)):
                yield "W5", f"{error} outside any failed node's claim", call
        elif op in ("vouch", "seek"):
            is_renamed = error == "ENOENT" and call.get("way") == "rename"
            has_cause = has_lost_hold or self.is_lost(0, inf, call) or self.is_old_jobs(call)
            if not (is_renamed or (error == "EIO" and has_cause)):
                yield "W6", f"{error} though nothing is lost", call
        elif op == "syncfs" and error == "EIO":
            return  # It speaks for every file of its mount, so `check_syncfs` judges it.
        elif not (error == "EIO" and op != "size" and has_lost_hold):
            yield "W6", f"{error} from {op}, though its node is sound or nobody has taken the file over", call

    def is_old_jobs(self, call: Entry) -> bool:
        """Whether a program renames or links the file after a lapse in which a new program on another node took it."""
        lapses = self.faults_of(call["node"], self._started(call), call["t1"])
        return "way" in call and any(
            taker["ok"] and self._started(taker) > lapse["t0"] and taker["t0"] < min(lapse["t"], call["t1"])
            for lapse in lapses
            for taker in self._takers_in(lapse)
        )

    def _started(self, call: Entry) -> float:
        return float(next(it["t0"] for it in self.calls if it["client"] == call["client"]))

    def _takers_in(self, fault: Entry) -> list[Entry]:
        """The other nodes' calls that took the file during the fault, if that was long enough for a lapse."""
        if length(fault) <= SHORTEST_LAPSE:
            return []
        others = [it for it in self.takers if it["node"] not in fault["nodes"]]
        return [it for it in others if fault["t0"] < it["t1"] and it["t0"] < heard_again(fault)]

    def is_fenced(self, fault: Entry, by: float) -> bool:
        """A taker waits for a silent writer's lease, so one that ended before the lapse has fenced nobody."""
        return any(it["t1"] > fault["t0"] + SHORTEST_LAPSE and it["t0"] < by for it in self._takers_in(fault))

    def lost_its_hold(self, fd: str, fault: Entry, by: float) -> bool:
        """Whether the descriptor was fenced, lost its lock, or must fear that its bytes went beneath a rival's."""
        if self.is_fenced(fault, by):
            return True
        rivals = [it for it in self.calls if it["node"] not in fault["nodes"] and it["t0"] < by]
        if length(fault) > SHORTEST_LAPSE and _of(self.by_fd[fd], "lock") and _of(rivals, "lock"):
            return True
        # A virtual machine cannot tell its pause from a freeze.
        unsaved = [it for it in self.writes if it.call["fd"] == fd and it.t0 < heard_again(fault) and it.saved > fault["t0"]]
        return not self.trusts_clocks and any(
            change.call["node"] not in fault["nodes"] and fault["t0"] < change.t1 and change.t0 < min(by, heard_again(fault))
            for write in unsaved
            for change in self.changes.within(write.start, write.end) + self.truncates
        )

    def losses(self, call: Entry) -> Iterator[float]:
        """For each descriptor of the call's mount that may have lost bytes: until when they stayed lost."""
        node = call["node"]
        born = max((it["t0"] for it in self.faults_of(node, -inf, call["t0"]) if is_death(it)), default=-inf)
        for fd in {it.call["fd"] for it in self.writes if it.call["node"] == node and born < it.t0 < call["t1"]}:
            unsaved = [it for it in self.writes if it.call["fd"] == fd and self.at_risk(it, call)]
            faults = self.at_risk(unsaved[0], call) if unsaved else []
            if any(self.lost_its_hold(fd, it, call["t1"]) for it in faults):
                ends = [it.until for it in self.claims if it.fd == fd and it.since < call["t1"]]
                yield max([*ends, *map(heard_again, faults)])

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
        kills = [it for it in faults if is_death(it) and call["node"] in it["nodes"]]
        if any(it["t0"] < call["t1"] and call["t0"] < it["t"] for it in kills):
            return [{**call, "end": end}, {**call, "start": end, "ok": False, "error": "ECONNABORTED"}]
    return [call]


def check_syncfs(call: Entry, files: dict[int, File], syncfs: list[Entry]) -> Iterator[Finding]:
    """It fails while its mount's bytes are lost. As on any Linux file system, it also reports each loss at least once."""
    file = files[call["file"]]
    opened = file.by_fd[call["fd"]][0]["t0"]
    if any(map(is_death, file.faults_of(call["node"], opened, call["t1"]))):
        return
    reports = [it["t0"] for it in syncfs if it["node"] == call["node"] and "error" in it and it["t1"] < opened]
    if not any(until > max(reports, default=-inf) for it in files.values() for until in it.losses(call)):
        yield "W6", "EIO from syncfs, though its mount has no loss to report", call


def judge(calls: list[Entry], events: list[Entry]) -> Iterator[Finding]:
    reaped = {it["client"]: it["t"] for it in reversed(_of(events, "reaped"))}
    by_file, faults = defaultdict(list), _of(events, "fault")
    for call in sorted(calls, key=lambda it: it["t0"]):
        call.setdefault("ok", "t1" in call and "error" not in call)
        call.setdefault("t1", reaped.get(call["client"], inf))
        by_file[call["file"]].extend(_split_by_death(call, faults))
    syncfs = _of(calls, "syncfs")
    files = {number: File(own, events, syncfs) for number, own in by_file.items()}
    for file in files.values():
        yield from file.check()
    for call in syncfs:
        if call.get("error") == "EIO":
            yield from check_syncfs(call, files, syncfs)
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
