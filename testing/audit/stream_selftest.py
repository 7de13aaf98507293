"""Checks that stream_judge.py accepts a sound record, and notices each way of doctoring it."""

import sys
from collections.abc import Callable, Iterator

from stream_data import JUNK, decode, encode
from stream_judge import CLAIM_REACH, Entry, judge

EIO = {"error": "EIO"}


def call(name: str, t0: float, node: str, op: str, **fields: object) -> Entry:
    """The name's first word is the descriptor."""
    fd = name.split()[0]
    return {"id": name, "client": fd, "fd": fd, "file": 1, "node": node, "op": op, "t0": t0, "t1": t0 + 0.5, **fields}


def write(name: str, t0: float, node: str, start: int, end: int, tag: int) -> Entry:
    return call(name, t0, node, "write", start=start, end=end, tag=tag, written=end - start)


def read(name: str, t0: float, start: int, end: int, tag: int | None) -> Entry:
    outcome = EIO if tag is None else {"runs": [[start, end, tag]] * (start < end)}
    return call(name, t0, "f2", "read", start=start, end=end, way="pread", **outcome)


def death() -> dict[str, Entry]:
    """Node f0 dies with bytes 2000 to 3000 in its memory. Its neighbours live. Then the job is run again."""
    entries = [
        write("left write", 1, "f1", 0, 1000, 1),
        write("dead first", 1, "f0", 1000, 2000, 2),
        call("dead fsync", 2, "f0", "fsync"),
        write("dead second", 3, "f0", 2000, 3000, 2),
        write("right write", 3, "f1", 5000, 6000, 3),
        read("look buffered", 4, 2000, 3000, 2),
        call("look size", 4, "f2", "size", size=6000),
        call("look seek", 4, "f2", "seek", start=3000, data=5000),
        write("one race", 4, "f1", 100, 200, 4),
        write("two race", 4, "f2", 100, 200, 5),
        read("look race", 5, 100, 200, 4),
        read("look race again", 6, 100, 200, 4),
        {"id": "fault", "op": "fault", "kind": "mount-kill", "nodes": ["f0"], "t0": 7, "t": 9},
        {**write("dead cut short", 6.8, "f0", 3000, 4000, 2), "written": 500},
        call("dead close", 8, "f0", "close", error="ENOTCONN"),
        call("left close", 8, "f1", "close"),
        read("look lost", 10, 2000, 3000, None),
        read("look synced", 10, 1000, 2000, 2),
        read("look neighbour", 10, 5000, 6000, 3),
        call("look claimed size", 10, "f2", "size", size=9000),
        call("name link", 11, "f2", "vouch", way="link", **EIO),
        read("look lost again", 12, 2500, 3000, None),
        write("heir write", 13, "f1", 2000, 2400, 6),
        call("heir close", 14, "f1", "close"),
        read("look hole", 15, 2400, 3000, 0),
        call("cut truncate", 16, "f1", "truncate", start=0),
        write("new write", 17, "f1", 0, 4000, 7),
        call("new close", 18, "f1", "close"),
        {"id": "rerun", "op": "rerun", "file": 1, "t0": 16, "t": 19},
        read("look new", 20, 0, 4000, 7),
        read("look end", 20, 4000, 4000, 0),
        call("look new size", 20, "f2", "size", size=4000),
        call("name rename", 21, "f2", "vouch", way="rename"),
        call("old size", 0, "f3", "size", size=0),
        {"id": "lapse", "op": "fault", "kind": "mount-pause", "nodes": ["f3"], "t0": 5, "t": 20},
        {**call("old rename", 21, "f3", "vouch", way="rename", **EIO), "fd": "old name"},
        {"id": "health", "op": "health", "ok": True, "t": 22},
        {"id": "mechanisms", "op": "mechanisms", "calls": 1000, "fragments": 50, "spare_bytes": 9, "t": 0},
    ]
    return {it["id"]: it for it in entries}


#: The promise that must then be broken, the entry, and its new fields. A field of `None` is removed.
Doctored = list[tuple[str, str, Entry]]

AFTER_DEATH: Doctored = [
    ("W1", "look buffered", {"runs": [[2000, 3000, JUNK]]}),
    ("W1", "look buffered", {"runs": [[2000, 3000, 3]]}),
    ("W1", "look buffered", {"runs": [[2000, 3000, 7]]}),
    ("W2", "look buffered", {"runs": [[2000, 2999, 2], [2999, 3000, 0]]}),
    ("W2", "look lost", {"error": None, "runs": [[2000, 3000, 0]]}),
    ("W2", "look lost", {"error": None, "runs": [[3000, 3500, 0]]}),
    ("W2", "look race", {"runs": [[100, 200, 1]]}),
    ("W2", "look seek", {"start": 2999}),
    ("W2", "look seek", {"data": None}),
    ("W2", "look new", {"runs": [[0, 2000, 7], [2000, 3000, 2]]}),
    ("W2", "look hole", {"runs": [[1999, 2000, 0]]}),
    ("W2", "look hole", {"runs": [[5000, 6000, 0]]}),
    ("W2", "heir write", {"start": 0, "end": 50, "written": 50}),
    ("W2", "heir write", {"t0": 6, "t1": 6.5}),
    ("W2", "heir close", {"t0": 15.8, "t1": 15.9}),
    ("W3", "look race again", {"runs": [[100, 200, 5]]}),
    ("W4", "look size", {"size": 5999}),
    ("W4", "look size", {"size": 6001}),
    ("W4", "look claimed size", {"size": 4001 + CLAIM_REACH}),
    ("W4", "look lost", {"error": None, "runs": []}),
    ("W4", "look new size", {"size": 9000}),
    ("W4", "look end", {"runs": [[4000, 4100, 0]]}),
    ("W5", "look buffered", {"runs": None, **EIO}),
    ("W5", "look synced", {"runs": None, **EIO}),
    ("W5", "look neighbour", {"runs": None, **EIO}),
    ("W5", "look new", {"runs": None, **EIO}),
    ("W5", "look end", {"end": 5000, "runs": None, **EIO}),
    ("W5", "look lost", {"error": "EINVAL"}),
    ("W5", "fault", {"nodes": ["s3"]}),
    ("W5", "dead close", {"error": None}),
    ("W5", "name link", {"error": None}),
    ("W6", "left close", EIO),
    ("W6", "new write", EIO),
    ("W6", "fault", {"kind": "mount-pause"}),
    ("W6", "new write", {"written": 10}),
    ("W6", "dead cut short", {"t0": 6, "t1": 6.5}),
    ("W6", "name rename", EIO),
    ("W6", "old rename", {"client": "newcomer"}),
    ("W6", "lapse", {"t0": 15}),
    ("W6", "lapse", {"t": 15.5}),
    ("W6", "cut truncate", {"t1": None}),
    ("W6", "cut truncate", {"client": "left"}),
    ("W7", "health", {"ok": False}),
    ("W7", "health", {"op": "exit"}),
    ("W7", "health", {"op": "hung"}),
    ("W8", "mechanisms", {"fragments": 6000}),
    ("W8", "mechanisms", {"spare_bytes": 0}),
]


def fault(name: str, kind: str, node: str, t0: float, t1: float) -> Entry:
    return {"id": name, "op": "fault", "kind": f"mount-{kind}", "nodes": [node], "t0": t0, "t": t1}


def silences() -> dict[str, Entry]:
    """Four nodes fall silent in turn: f3 returns unharmed, f4 is overwritten, f5 loses a lock, and f0 is fenced."""
    entries = [
        {"id": "mounts", "op": "mounts", "flags": [], "t": 0},
        write("killed write", 1, "f3", 0, 1000, 1),
        fault("short pause", "pause", "f3", 2, 10),
        read("look silent", 9, 0, 1000, None),
        read("look returned", 14, 0, 1000, 1),
        write("frozen write", 20, "f4", 1000, 2000, 2),
        fault("freeze", "pause", "f4", 21, 23),
        write("rival write", 22, "f1", 1500, 1600, 3),
        call("frozen fsync", 24, "f4", "fsync", **EIO),
        call("locker lock", 30, "f5", "lock"),
        fault("cut", "cut", "f5", 31, 50),
        call("asker lock", 40, "f1", "lock"),
        call("locker close", 51, "f5", "close", **EIO),
        write("fenced first", 100, "f0", 10_000, 11_000, 4),
        write("fenced second", 101, "f0", 20_000, 21_000, 4),
        call("idle open", 101, "f0", "open", writable=True),
        fault("long pause", "pause", "f0", 102, 130),
        {**call("heir open", 103, "f1", "open", writable=True), "t1": 118},
        write("heir write", 119, "f1", 9000, 10_500, 5),
        call("heir close", 120, "f1", "close"),
        read("look hole", 121, 10_500, 11_000, 0),
        read("look other stream", 122, 20_000, 21_000, None),
        call("fenced close", 131, "f0", "close", **EIO),
        call("idle close", 131, "f0", "close", **EIO),
        call("first syncfs", 132, "f0", "syncfs", **EIO),
        {"id": "rerun", "op": "rerun", "file": 1, "t0": 133, "t": 134},
        call("second syncfs", 135, "f0", "syncfs", **EIO),
        call("third syncfs", 136, "f0", "syncfs"),
        fault("restart", "kill", "f0", 140, 141),
    ]
    return {it["id"]: it for it in entries}


AFTER_SILENCES: Doctored = [
    ("W5", "short pause", {"t0": 8}),
    ("W5", "look returned", {"runs": None, **EIO}),
    ("W6", "mounts", {"flags": ["--trust-clocks"]}),
    ("W6", "rival write", {"start": 2000, "end": 2100}),
    ("W6", "rival write", {"t0": 20, "t1": 20.5}),
    ("W6", "asker lock", {"node": "f5"}),
    ("W6", "cut", {"t": 40}),
    ("W6", "heir open", {"t1": 104}),
    ("W6", "heir open", {"writable": False}),
    ("W6", "heir open", {"t0": 134, "t1": 135}),
    ("W6", "heir write", {"op": "append"}),
    ("W6", "long pause", {"t0": 121}),
    ("W2", "heir write", {"end": 10_000, "written": 1000}),
    ("W2", "heir write", {"start": 11_000, "end": 12_500}),
    ("W2", "heir close", {"fd": "bystander"}),
    ("W2", "look other stream", {"error": None, "runs": [[20_000, 21_000, 0]]}),
    ("W6", "first syncfs", {"node": "f3"}),
    ("W6", "third syncfs", EIO),
    ("W6", "restart", {"t0": 134.2, "t": 134.4}),
]


def late_append() -> dict[str, Entry]:
    """Node f3 is paused with bytes up to 1000 in its memory, and returns after another node's append."""
    entries = [
        write("paused write", 4, "f3", 0, 1000, 1),
        fault("pause", "pause", "f3", 5, 25),
        call("log append", 6, "f1", "append", start=8000, end=8100, tag=2, t1=23),
        call("paused close", 26, "f3", "close"),
        read("tail written", 30, 0, 1000, 1),
        read("tail gap", 30, 1000, 8000, None),
        call("trim truncate", 31, "f1", "truncate", start=2000),
        read("tail cut", 32, 1000, 2000, None),
    ]
    return {it["id"]: it for it in entries}


AFTER_LATE_APPEND: Doctored = [
    ("W2", "tail gap", {"error": None, "runs": [[7999, 8000, 0]]}),
    ("W2", "tail gap", {"error": None, "runs": [[1000, 1001, 0]]}),
    ("W5", "pause", {"t0": 16}),
    ("W5", "tail written", {"runs": None, **EIO}),
    ("W5", "tail gap", {"start": 8100, "end": 8200}),
    ("W5", "log append", {"start": 1000, "end": 1100}),
    ("W5", "tail cut", {"start": 2000, "end": 3000}),
]
RECORDS: list[tuple[Callable[[], dict[str, Entry]], Doctored]] = [
    (death, AFTER_DEATH),
    (silences, AFTER_SILENCES),
    (late_append, AFTER_LATE_APPEND),
]


def broken(record: dict[str, Entry]) -> set[str]:
    calls, events = ([it for it in record.values() if ("fd" in it) == is_call] for is_call in (True, False))
    return {promise for promise, _, _ in judge(calls, events)}


def mistakes() -> Iterator[str]:
    data = encode(1, 5, 10, 5_000_000) + bytes(3) + encode(1, 130, 0, 2) + encode(1, 6, 5_000_015, 1)
    ends = [10, 5_000_010, 5_000_013, 5_000_015, 5_000_016]
    if decode(1, 10, data) != list(zip(ends, ends[1:], [5, 0, 130, 6])):
        yield "data is not decoded to its writers"
    if any(decode(file, offset, data[:1000])[-1][2] != JUNK for file, offset in [(1, 11), (2, 10)]):
        yield "data from another offset or file passes"
    for sound, doctored in RECORDS:
        if found := broken(sound()):
            yield f"the sound record of {sound.__name__} breaks {found}"
        for promise, name, fields in doctored:
            record = sound()
            record[name] = {key: it for key, it in {**record[name], **fields}.items() if it is not None}
            if promise not in broken(record):
                yield f"{promise} misses {name} with {fields}"


if __name__ == "__main__":
    found = list(mistakes())
    print("\n".join(found) or f"The judge noticed all {sum(len(it) for _, it in RECORDS)} doctored records.")
    sys.exit(bool(found))
