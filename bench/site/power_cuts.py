#!/usr/bin/env python3
"""One machine's ranks of a checkpoint that power cuts interrupt, and the check of what they left.

  power_cuts.py write FILE --ranks 0 1 2 --log DIRECTORY
  power_cuts.py check FILE --ranks 0 1 2 --log DIRECTORY [--was-cut]

A rank logs how far its writes have returned, and how far it has synced. Keep that log where a cut does not reach it.
Synced bytes must read back. So must the other returned bytes, unless the writer's own machine was cut: then they may
give EIO. Check through a mount that did not write, once the daemons are back. The power is cut from outside.
"""

import argparse
import errno
import os
import random
import struct
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import takewhile

# How many bytes of the slab have returned, and how many are synced.
PROGRESS = struct.Struct("QQ")
SIZES = (8192, 47_008, 1 << 20, 3_000_001)
READ_SIZE = 1 << 20
PAGE = 4096


def calls(given: argparse.Namespace, rank: int) -> Iterator[tuple[int, bytes]]:
    """Each call's offset in the slab, and its bytes."""
    source, size = random.Random(f"{os.path.basename(given.file)} {given.generation} {rank}"), SIZES[rank % len(SIZES)]
    for at in range(0, given.slab, size):
        yield at, source.randbytes(min(size, given.slab - at))


def write(given: argparse.Namespace, rank: int) -> Counter[str]:
    log = os.open(f"{given.log}/rank-{rank}", os.O_WRONLY | os.O_CREAT)
    os.pwrite(log, PROGRESS.pack(0, 0), 0)
    file, synced, gaps = os.open(given.file, os.O_WRONLY | os.O_CREAT, 0o644), 0, random.Random(rank)
    next_sync = gaps.randrange(given.sync_gap)
    for at, data in calls(given, rank):
        if os.pwrite(file, data, rank * given.slab + at) != len(data):
            raise OSError(f"rank {rank}: a short write at {at}")
        returned = at + len(data)
        os.pwrite(log, PROGRESS.pack(returned, synced), 0)
        if returned >= min(next_sync, given.slab):
            os.fsync(file)
            synced, next_sync = returned, returned + gaps.randrange(given.sync_gap)
            os.pwrite(log, PROGRESS.pack(returned, synced), 0)
    os.close(file)
    return Counter(written=synced)


def verdicts(file: int, offset: int, want: bytes) -> Iterator[tuple[str, int]]:
    """Halves a range that fails, so that one lost byte does not excuse the wrong bytes beside it."""
    try:
        got = os.pread(file, len(want), offset)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        if len(want) <= PAGE:
            yield "lost", len(want)
            return
        half = len(want) // 2
        yield from verdicts(file, offset, want[:half])
        yield from verdicts(file, offset + half, want[half:])
        return
    if not got or not want.startswith(got):
        yield "wrong", len(want)
        return
    yield "right", len(got)
    if len(got) < len(want):
        yield from verdicts(file, offset + len(got), want[len(got) :])


def check(given: argparse.Namespace, rank: int) -> Counter[str]:
    with open(f"{given.log}/rank-{rank}", "rb") as log:
        returned, synced = PROGRESS.unpack(log.read())
    file, found = os.open(given.file, os.O_RDONLY), Counter[str]()
    want = bytearray()
    for at, data in takewhile(lambda call: call[0] < returned, calls(given, rank)):
        want += data
        end = at + len(data)
        if len(want) >= READ_SIZE or end in (synced, returned):
            for verdict, length in verdicts(file, rank * given.slab + end - len(want), bytes(want)):
                found[f"{'synced' if at < synced else 'unsynced'} {verdict}"] += length
            want.clear()
    os.close(file)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=("write", "check"))
    parser.add_argument("file")
    parser.add_argument("--ranks", type=int, nargs="+", required=True)
    parser.add_argument("--log", required=True)
    parser.add_argument("--slab", type=int, default=(1 << 30) + 13, help="bytes of each rank")
    parser.add_argument("--sync-gap", type=int, default=200 << 20, help="the most bytes between a rank's syncs")
    parser.add_argument("--generation", type=int, default=0, help="another number gives other bytes")
    parser.add_argument("--was-cut", action="store_true", help="these ranks' machine lost its power")
    given = parser.parse_args()
    with ProcessPoolExecutor(len(given.ranks)) as pool:
        found = sum(pool.map(partial(write if given.verb == "write" else check, given), given.ranks), Counter[str]())
    allowed = {"written", "synced right", "unsynced right", *["unsynced lost"] * given.was_cut}
    print("ok" if found.keys() <= allowed else "BROKEN", dict(found))
    sys.exit(not found.keys() <= allowed)


if __name__ == "__main__":
    main()
