#!/usr/bin/env python3
"""How long the calls of ONE process take, on several builds: the median and the slowest 1%, in microseconds.

    bench/single_calls.py OLD/stripeline target/release/stripeline

Each build has its own cluster of 64 servers. All are up at once and take turns of a few dozen calls, so that they meet the
same disk and the same noise. That resolves differences of a few percent, which the scoreboard's rows cannot.
Files are read and examined on a second mount. MOUNT_FLAGS and STORE_FLAGS are as for score.py.
"""

import argparse
import contextlib
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from cluster import MIB, Cluster, Failed

CALLS_PER_TURN = 25
SMALL_FILE_BYTES = 3901
SYNCHRONOUS_CALLS = {"O_SYNC-8KiB": 8192, "O_SYNC-1MiB": MIB}

Times = dict[str, list[float]]


@contextlib.contextmanager
def timed(times: Times, step: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    times[step].append((time.perf_counter() - start) * 1e6)


def small_files(here: Path, there: Path, times: Times) -> None:
    files = {str(index): os.urandom(SMALL_FILE_BYTES) for index in range(CALLS_PER_TURN)}
    for name, contents in files.items():
        with timed(times, "make"):
            (here / name).write_bytes(contents)
    for step in "stat", "read", "restat":
        for name, contents in files.items():
            path = there / name
            with timed(times, step):
                is_right = path.read_bytes() == contents if step == "read" else path.stat().st_size == len(contents)
            if not is_right:
                raise Failed(f"a wrong {step} of {path}")
    for name in files:
        with timed(times, "remove"):
            (there / name).unlink()


def synchronous_writes(here: Path, there: Path, times: Times) -> None:
    for step, length in SYNCHRONOUS_CALLS.items():
        contents = os.urandom(length)
        descriptor = os.open(here / step, os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        for _ in range(CALLS_PER_TURN):
            with timed(times, step):
                os.write(descriptor, contents)
        os.close(descriptor)
        if (there / step).read_bytes() != contents * CALLS_PER_TURN:
            raise Failed(f"wrong bytes in {there / step}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", type=Path)
    parser.add_argument("--turns", type=int, default=20, help="[20]")
    parser.add_argument("--servers", type=int, default=64, help="[64]")
    parser.add_argument("--dir", default="/var/tmp", help="where the servers keep their data [/var/tmp]")
    options = parser.parse_args()
    results: list[Times] = [defaultdict(list) for _ in options.builds]
    with contextlib.ExitStack() as stack:
        clusters = []
        for index, build in enumerate(options.builds):
            setup = argparse.Namespace(binary=build.resolve(), code="", dir=options.dir)
            cluster = Cluster(setup, servers=options.servers, mounts=2, mbit=None)
            cluster.env["RIG"] = f"calls{index}"
            clusters.append(stack.enter_context(cluster))
        for turn in range(options.turns):
            for cluster, times in zip(clusters, results, strict=True):
                here, there = (Path(mount, str(turn)) for mount in cluster.mounts)
                here.mkdir()
                small_files(here, there, times)
                synchronous_writes(here, there, times)
    for step in results[0]:
        percentiles = (statistics.quantiles(times[step], n=100) for times in results)
        print(step, *(f"{cuts[49]:.0f} ({cuts[98]:.0f})" for cuts in percentiles))


if __name__ == "__main__":
    main()
