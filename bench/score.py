#!/usr/bin/env python3
"""The scoreboard: the checkpoint and its neighbours on the rig, at the default settings, with every byte checked.

Each mount has one rank. In `packed`, a quarter of the mounts have 16 neighbouring ranks each. A row is first run small,
and then at a size that lasts about --seconds. Three quarters as many ranks read the file back, through fresh mounts and
with the page cache dropped. MOUNT_FLAGS and STORE_FLAGS hold flags for every mount and daemon, such as --trust-clocks.

A row of data prints MiB/s written and read, and then the daemons' CPU seconds for each GiB of those. All servers share
one disk, which caps the fastest rows, so judge those by their CPU. A row of names prints files a second: made, listed
with stat on another mount, read there, examined again there, and removed.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from checkpoint import MPIRUN
from cluster import BUILT, HERE, MIB, Cluster, Failed, finish

FILE_BYTES_MAX = 8 << 30
# Added to every slab, so that none starts or ends on a block.
MISALIGNMENT = 4099
SMALL_FILE_BYTES = 3901
SLOW_MBIT = 20


@dataclass(frozen=True)
class Shape:
    """How the ranks write the shared file."""

    call: int
    alone: bool = False
    strided: bool = False
    overwrite: bool = False
    ranks_per_mount: int = 1
    setstripe: str = ""


DATA = {
    "1MiB": Shape(MIB),
    "16MiB": Shape(16 * MIB),
    "overwrite": Shape(MIB, overwrite=True),
    "64KiB": Shape(65536),
    "strided": Shape(47008, strided=True),
    "packed": Shape(47008, strided=True, ranks_per_mount=16),
    "8KiB": Shape(8192),
    "alone-1MiB": Shape(MIB, alone=True),
    "alone-8KiB": Shape(8192, alone=True),
    "buffered-8KiB": Shape(8192, setstripe="--buffered"),
    "buffered-strided": Shape(47008, strided=True, setstripe="--buffered"),
    "buffered-alone": Shape(8192, alone=True, setstripe="--buffered"),
}
ROWS = [*DATA, "names", "names-alone"]
# These need MPI and PnetCDF, so they run only if they are named.
VARIABLES = {"variables": [], "variables-one-by-one": ["--one-by-one"]}


def timed_phase(cluster: Cluster, phase: str, job: list[object]) -> dict[str, float]:
    """The rate in MiB/s, and the daemons' CPU seconds for each GiB."""
    daemons = cluster.daemons()
    before = sum(daemon.cpu_seconds() for daemon in daemons)
    command = [BUILT / "ckpt", f"--{phase}-only", "--keep", "--timeout", 240, *job]
    done = finish(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE))
    spent = sum(daemon.cpu_seconds() for daemon in daemons) - before
    return {phase: done["mib_s"], f"{phase}_cpu": spent / done["bytes"] * 2**30}


def data_row(cluster: Cluster, options: argparse.Namespace, shape: Shape) -> dict[str, float]:
    used = cluster.mounts[: max(2, len(cluster.mounts) * 4 // shape.ranks_per_mount)]
    places = [mount for mount in used for _ in range(shape.ranks_per_mount)]
    ranks = 1 if shape.alone else len(places)
    directory = Path(used[0], "row")
    directory.mkdir()
    if shape.setstripe and options.system == "stripeline":
        cluster.rig("call", "admin", "setstripe", directory, shape.setstripe)

    def job(slab: int) -> list[object]:
        words: list[object] = ["--mounts", ",".join(places), "--name", "row/file", "--seed", random.getrandbits(24)]
        words += ["--ranks", ranks, "--read-ranks", max(1, ranks * 3 // 4)]
        words += ["--xfer", shape.call, "--slab", slab + MISALIGNMENT]
        return [*words, *["--strided"] * shape.strided, *["--presize"] * options.system.startswith("gluster")]

    slab = 2 * shape.call
    while True:
        bytes_per_second = timed_phase(cluster, "write", job(slab))["write"] * MIB
        # Kept, or the disk would be freeing its space during a timed phase.
        (directory / "file").rename(directory / f"trial-{slab}")
        if slab * ranks / bytes_per_second > options.seconds / 6 or slab * ranks * 4 > FILE_BYTES_MAX:
            break
        slab *= 4
    slab = max(2 * shape.call, int(min(bytes_per_second * options.seconds, FILE_BYTES_MAX)) // ranks)
    if shape.overwrite:
        timed_phase(cluster, "write", job(slab))
    measured = job(slab)
    figures = timed_phase(cluster, "write", measured)
    cluster.empty_caches()
    figures |= timed_phase(cluster, "read", measured)
    return {key: figures[key] for key in ("write", "read", "write_cpu", "read_cpu")}


def variables_row(cluster: Cluster, options: argparse.Namespace, flags: list[str]) -> dict[str, float]:
    subprocess.run(["mpicc", "-O2", "-o", BUILT / "variables", HERE / "variables.c", "-lpnetcdf", "-lm"], check=True)
    command = [*MPIRUN.split(), "-n", options.mounts, BUILT / "variables", "--mounts", ",".join(cluster.mounts)]
    command += ["--mib", int(options.seconds * options.mounts * 12), *flags]
    report = json.loads(subprocess.check_output(list(map(str, command)), stdin=subprocess.DEVNULL))
    return {"write": report["write_mib_s"], "read": report["read_mib_s"]}


def contents(path: Path) -> bytes:
    return (f"{path.parent.name}.{path.name} ".encode() * SMALL_FILE_BYTES)[:SMALL_FILE_BYTES]


def make_files(folder: Path, seconds: float) -> int:
    folder.mkdir()
    count, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        path = folder / str(count)
        path.write_bytes(contents(path))
        count += 1
    return count


def list_files(folder: Path, count: int) -> None:
    if [entry.stat().st_size for entry in os.scandir(folder)] != [SMALL_FILE_BYTES] * count:
        raise Failed(f"a wrong listing of {folder}")


def read_files(folder: Path, count: int) -> None:
    for path in (folder / str(index) for index in range(count)):
        if path.read_bytes() != contents(path):
            raise Failed(f"wrong bytes in {path}")


def stat_files(folder: Path, count: int) -> None:
    if any(os.stat(f"{folder}/{index}").st_size != SMALL_FILE_BYTES for index in range(count)):
        raise Failed(f"a wrong size in {folder}")


def remove_files(folder: Path, count: int) -> None:
    for index in range(count):
        os.remove(f"{folder}/{index}")


LATER_STEPS: dict[str, Callable[[Path, int], None]] = {
    "list": list_files,
    "read": read_files,
    "restat": stat_files,
    "remove": remove_files,
}


def names_row(mounts: list[str], ranks: int, seconds: float) -> dict[str, float]:
    with multiprocessing.get_context("fork").Pool(ranks) as pool:
        start = time.monotonic()
        counts = pool.starmap(make_files, [(Path(mounts[rank], str(rank)), seconds / 2) for rank in range(ranks)], 1)
        rates = {"make": sum(counts) / (time.monotonic() - start)}
        elsewhere = [(Path(mounts[(rank + 1) % len(mounts)], str(rank)), count) for rank, count in enumerate(counts)]
        for name, step in LATER_STEPS.items():
            start = time.monotonic()
            pool.starmap(step, elsewhere, 1)
            rates[name] = sum(counts) / (time.monotonic() - start)
    return rates


def bad_servers(cluster: Cluster, overlap: int | None) -> tuple[int, ...]:
    """Four servers, of which the worst-hit group has `overlap`. Groups differ from one cluster to the next."""
    choices = itertools.combinations(reversed(range(cluster.servers)), 4)
    if overlap is None:
        return next(choices)
    sample = Path(cluster.mounts[0], "layout")
    sample.touch()
    layout = json.loads(cluster.rig("call", "admin", "getstripe", sample, "--json"))
    by_host = {server["address"].partition(":")[0]: server["id"] for server in layout["servers"]}
    ids = [by_host[cluster.rig("call", "server_addr", server).strip()] for server in range(cluster.servers)]
    groups = [{ids.index(member) for member in group["servers"]} for group in layout["groups"]]
    for choice in choices:
        if max(len(group.intersection(choice)) for group in groups) == overlap:
            return choice
    raise Failed(f"no four servers have an overlap of {overlap}")


def inject_faults(cluster: Cluster, overlap: int | None) -> None:
    dead, *slow = bad_servers(cluster, overlap)
    cluster.rig("kill", dead)
    for server in slow:
        cluster.rig("call", "cap_server", SLOW_MBIT, server)


def measure(row: str, options: argparse.Namespace) -> dict[str, float]:
    """Each row has its own cluster, so that none pays for freeing another's files."""
    with Cluster(options, options.system, options.servers, options.mounts, mbit=options.mbit) as cluster:
        if options.faults:
            inject_faults(cluster, options.overlap)
        if row in VARIABLES:
            return variables_row(cluster, options, VARIABLES[row])
        if row in DATA:
            return data_row(cluster, options, DATA[row])
        return names_row(cluster.mounts, 1 if row == "names-alone" else options.mounts, options.seconds)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("system", choices=sorted(path.stem for path in HERE.glob("systems/*.sh")))
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join([*ROWS, *VARIABLES])} [all]")
    parser.add_argument("--servers", type=int, default=64, help="[64]")
    parser.add_argument("--mounts", type=int, default=64, help="[64]")
    parser.add_argument("--seconds", type=float, default=4, help="of each timed write [4]")
    parser.add_argument("--mbit", type=int, help="cap each server's link [no cap]")
    parser.add_argument("--faults", action="store_true", help=f"kill a server, and cap three at {SLOW_MBIT} Mbit/s")
    parser.add_argument("--overlap", type=int, choices=(3, 4), help="the most of those in one group [by chance]")
    parser.add_argument("--code", default="", help="such as 12+4 [the default code]")
    parser.add_argument("--binary", type=Path, default=HERE.parent / "target/release/stripeline", help="[%(default)s]")
    parser.add_argument("--dir", default="/var/tmp", help="where the servers keep their data [/var/tmp]")
    parser.add_argument("--json", type=Path, help="also write the figures to this file")
    parser.set_defaults(shrink=1)
    options = parser.parse_intermixed_args()
    if unknown := set(options.rows) - {*ROWS, *VARIABLES}:
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    if options.overlap and not (options.faults and options.system == "stripeline"):
        parser.error("--overlap needs stripeline and --faults")
    return options


def main() -> int:
    options = arguments()
    BUILT.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cc", "-O3", "-pthread", "-o", BUILT / "ckpt", HERE / "ckpt.c"], check=True)
    results, status = {}, 0
    for row in options.rows or ROWS:
        try:
            results[row] = measure(row, options)
            figures = (f"{value:.3g}" if value < 100 else f"{value:.0f}" for value in results[row].values())
            print(row, *figures, flush=True)
        except (Failed, OSError) as error:
            print(row, "FAILED", error, flush=True)
            status = 1
    if options.json:
        options.json.write_text(json.dumps(results))
    return status


if __name__ == "__main__":
    sys.exit(main())
