#!/usr/bin/env python3
"""Prints the tables of docs/PERFORMANCE.md from results/scoreboard.jsonl, and draws docs/checkpoint.svg."""

import argparse
import json
from pathlib import Path
from statistics import median

import charts

HERE = Path(__file__).resolve().parent
RUNS = [json.loads(line) for line in (HERE / "results/scoreboard.jsonl").read_text().splitlines()]
# The row `slabs` is from bench/run's cases `uncapped`, `moosefs` and `gluster`.
CHARTED = {
    "Stripeline, defaults, untrusted clocks": "Stripeline",
    "MooseFS, 2 copies": "MooseFS",
    "GlusterFS, 2 copies": "GlusterFS",
    "The limit: no file system, 16+4": "probe",
}


def runs(system: str, row: str, figure: str, clocks: str = "trusted") -> list[float]:
    wanted = (system, row, clocks)
    return [run[figure] for run in RUNS if (run["system"], run["row"], run.get("clocks", clocks)) == wanted]


def number(value: float) -> str:
    return f"{value:.1f}" if value < 20 else f"{value:,.0f}"


def cells(commit: str, row: str, figure: str, clocks: str) -> list[str]:
    """The commit's median and worst run, and beside those with trusted clocks, MooseFS's best run."""
    worst, best = (max, min) if figure.endswith("_cpu") else (min, max)
    own, peer = runs(commit, row, figure, clocks), runs("MooseFS", row, figure)
    beside = [number(best(peer)) if peer else ""] if clocks == "trusted" else []
    return [f"{number(median(own))} ({number(worst(own))})", *beside]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commits = {run["system"] for run in RUNS if "clocks" in run and "beside" not in run}
    parser.add_argument("commit", choices=sorted(commits))
    commit = parser.parse_args().commit
    rows = {(run["clocks"], run["row"]): run for run in RUNS if run["system"] == commit}
    for (clocks, row), run in rows.items():
        figures = [key for key in run if key not in ("system", "clocks", "host_wait_s", "row")]
        print(f"| `{row}` |", *(f"{cell} |" for figure in figures for cell in cells(commit, row, figure, clocks)))
    rates = {label: runs(system, "slabs", "write") for label, system in CHARTED.items()}
    title = "MiB/s of 64 ranks writing one file to 20 servers"
    (HERE.parent / "docs/checkpoint.svg").write_text(charts.bars(title, rates))


if __name__ == "__main__":
    main()
