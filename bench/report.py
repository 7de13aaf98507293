#!/usr/bin/env python3
"""report.py RESULTS BASELINE OUT: holds the results to their bars in OUT/table.md, and draws the charts."""

import json
import sys
from dataclasses import dataclass
from pathlib import Path
from statistics import median

sys.dont_write_bytecode = True

import charts


def raw_mib_s(servers, mbit):
    return servers * mbit * 1e6 / 8 / 2**20


RAW = raw_mib_s(20, 200)
FAULTS = {
    "stopped": "a server stopped",
    "killed": "a server killed",
    "restarted": "a server killed and restarted",
    "slowed": "a server at a tenth of its speed",
}
OPENS = {
    "creat": "870 opens with O_CREAT, on mounts with no connections yet",
    "trunc": "870 opens with O_TRUNC",
    "stat": "870 opens with O_CREAT, each followed by a stat",
    "read": "652 opens to read",
}
PEERS = {"moosefs": "MooseFS, 2 copies", "gluster": "GlusterFS, 2 copies"}


class Results:
    """The runs of one commit."""

    def __init__(self, path):
        self.lines = [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []

    def runs(self, case, key, over=1, **where):
        """One figure of each run, divided by `over`. There are none if that was not measured."""
        matching = (line for line in self.lines if (where | {"case": case}).items() <= line.items())
        return [line[key] / over for line in matching if key in line and over]

    def median(self, case, key, **where):
        return median(self.runs(case, key, **where) or [0])


@dataclass
class Row:
    """A figure, and the bar that its median must clear."""

    title: str
    runs: list
    form: str
    at_least: float = None
    at_most: float = None

    def median(self):
        return self.form.format(median(self.runs)) if self.runs else ""

    def cells(self):
        if self.at_most is None:
            bar, worst, met = f"≥ {self.form.format(self.at_least)}", min, median(self.runs) >= self.at_least
        else:
            bar, worst, met = f"≤ {self.form.format(self.at_most)}", max, median(self.runs) <= self.at_most
        verdict = "yes" if met else "**no**"
        return [self.title, bar, self.median(), self.form.format(worst(self.runs)), str(len(self.runs)), verdict]


def rows(results):
    runs, share, times, seconds = results.runs, "{:.1%}", "{:.2f}×", "{:.2f} s"
    rate, time = results.median("slabs", "write"), results.median("slabs", "seconds")
    yield Row("slabs at 8+2, of raw", runs("slabs", "write", RAW), share, 0.7)
    yield Row("slabs at 16+2, of raw", runs("wide", "write", RAW), share, 0.8)
    yield Row("restart, of raw", runs("slabs", "read", RAW), share, 0.85)
    for state in "stopped", "dead":
        yield Row(f"restart with a server {state}", runs("slabs", f"read_{state}", RAW), share, 0.75)
    yield Row("47,008-byte records, of our slab rate", runs("records", "write", rate), times, 0.6)
    yield Row("PnetCDF, of our slab rate", runs("pnetcdf", "write", rate), times, 0.7)
    for case, fault in FAULTS.items():
        yield Row(f"{fault}: time", runs(case, "seconds", time), times, at_most=1.15)
        yield Row(f"{fault}: longest call", runs(case, "call_s"), seconds, at_most=2)
    yield Row("a rebuild under way: time", runs("rebuilding", "seconds", time), times, at_most=1.15)
    yield Row("the metadata node killed: time", runs("meta_killed", "seconds", time), times, at_most=1.15)
    yield Row("a rebuild, in checkpoint times", runs("slabs", "rebuild_s", time), times, at_most=3)
    yield Row("saturated for 60 s: fragments skipped", runs("saturated", "skipped"), "{:.0f}", at_most=0)
    yield Row("saturated: last rank over median rank", runs("saturated", "last_rank"), times, at_most=1.15)
    yield Row("the previous checkpoint being deleted: time", runs("deleting", "seconds", time), times, at_most=1.1)
    best_peer = max(results.median(peer, "write") for peer in PEERS)
    yield Row("uncapped, over the best peer", runs("uncapped", "write", best_peer), times, 1.5)
    yield Row("uncapped, CPU-s/GiB in our daemons", runs("uncapped", "cpu_s_gib"), "{:.1f}", at_most=6)
    yield Row("one rank by preload, of fio", runs("one_rank", "write", results.median("one_rank", "fio")), times, 0.5)
    for phase in "write", "read":
        rise = runs("scaling", phase, results.median("scaling", phase, servers=16), servers=64)
        yield Row(f"{phase} bandwidth, 64 servers over 16", rise, times, 3.6)
        yield Row(f"greatest {phase} share of a server", runs("scaling", f"{phase}_share"), times, at_most=1.1)
    for how, title in OPENS.items():
        yield Row(title, runs("crowd", f"{how}_s", step="opens"), seconds, at_most=2)
    idle = [line["server"] for line in results.lines if line.get("step") == "idle"]
    for index, which in enumerate(("median", "busiest")):
        yield Row(f"the {which} of 128 idle servers, of a core", [run[index] for run in idle], "{:.2f}%", at_most=1)
    yield from call_size_rows(results)


def call_size_rows(results):
    runs, share, times = results.runs, "{:.1%}", "{:.2f}×"
    shape = "capped, 8 KiB calls"
    yield Row(f"buffered, {shape}, of raw", runs("buffered", "write", RAW, shape=shape), share, 0.68)
    yield Row(f"restart, {shape}, of raw", runs("buffered", "read", RAW, shape=shape), share, 0.78)
    rates = runs("fortran", "write", results.median("uncapped", "write"), buffered=True)
    yield Row("buffered, Fortran rows, of our 1 MiB rate", rates, times, 0.8)


def table(results, baseline):
    lines = [["case", "bar", "median", "worst", "runs", "met", "`baseline`"], ["---"] * 7]
    lines += [[*row.cells(), old.median()] for row, old in zip(rows(results), rows(baseline)) if row.runs]
    failures = [f"\n**{line['case']}** failed: {line['failed']}\n" for line in results.lines if "failed" in line]
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines) + "".join(failures)


def drawings(results):
    if sizes := sorted(set(results.runs("scaling", "servers"))):
        series = {
            name: [results.median("scaling", phase, servers=servers) for servers in sizes]
            for name, phase in (("restart (read)", "read"), ("checkpoint (write)", "write"))
        }
        ceilings = {"the links": raw_mib_s(1, 100), "the links, less parity": raw_mib_s(0.8, 100)}
        yield "scaling", charts.lines("MiB/s of 512 ranks on one file, at 100 Mbit/s a server", sizes, series, ceilings)
    troubles = {"slabs": "healthy", **FAULTS, "rebuilding": "a rebuild under way"}
    troubles |= {"meta_killed": "the metadata node killed", "deleting": "the previous one being deleted"}
    for name, title, key, cases in (
        ("faults", "Seconds for a checkpoint of 4 GiB", "seconds", troubles),
        ("peers", "MiB/s written with the links uncapped", "write", {"uncapped": "Stripeline, 8+2", **PEERS}),
    ):
        if bars := {label: runs for case, label in cases.items() if (runs := results.runs(case, key))}:
            yield name, charts.bars(title, bars)


def write(results, baseline, out):
    (out / "table.md").write_text(table(Results(results), Results(baseline)))
    for name, drawing in drawings(Results(results)):
        (out / f"{name}.svg").write_text(drawing)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    write(*map(Path, sys.argv[1:]))
