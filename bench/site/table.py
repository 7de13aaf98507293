"""Runs one step on every machine, and prints where its time went."""

import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import asdict
from itertools import accumulate
from typing import Any

import stages
from counters import Sample, Usage, sample, usage
from machines import MIB, Machines

# One line of the output of ranks.c. A probe gives only "close" and "bytes".
Rank = dict[str, Any]
BUCKETS_PER_DOUBLING = 8


def measure(
    site: Machines,
    name: str,
    work: Callable[[float], list[Rank]],
    pids: list[int],
    pages: Iterable[str] = (),
    size: int = 0,
) -> None:
    """Runs `work(start)`, while each machine samples itself once a second, and scrapes `pages` before and after."""
    addresses = (socket.inet_aton(socket.gethostbyname(site.host(index))) for index in range(site.count))
    machine_at = {address[::-1].hex().upper(): index for index, address in enumerate(addresses)}
    samples, done, before = list[Sample](), threading.Event(), stages.scrape(pages)
    start, _ = site.meet()

    def keep_sampling() -> None:
        done.wait(max(0, start - time.time()))
        samples.append(sample(pids, machine_at))
        while not done.wait(1):
            samples.append(sample(pids, machine_at))
        samples.append(sample(pids, machine_at))

    sampler = threading.Thread(target=keep_sampling)
    sampler.start()
    ranks = work(start)
    site.meet()
    done.set()
    sampler.join()
    counted = stages.between(before, stages.scrape(before))
    _, reports = site.meet({"ranks": ranks, "samples": list(map(asdict, samples)), "stages": counted})
    if reports:
        text = "\n".join(table(site, name, start, reports, size))
        print(text, flush=True)
        with (site.out / "tables.txt").open("a") as tables:
            print(text, file=tables)


def spread(values: Iterable[float], form: str = ".1f") -> str:
    """The median, the 90th percentile and the highest."""
    ordered = sorted(values)
    return " / ".join(format(ordered[min(len(ordered) - 1, int(it * len(ordered)))], form) for it in (0.5, 0.9, 1))


def table(site: Machines, name: str, start: float, reports: dict[int, Any], size: int) -> Iterator[str]:
    by_client: dict[int, list[Rank]] = {i: reports[i]["ranks"] for i in site.clients if reports[i]["ranks"]}
    ranks = [rank for own in by_client.values() for rank in own]
    ends = {index: max(rank["close"] for rank in own) for index, own in by_client.items()}
    moved, errors, wrong, holes = (sum(rank.get(key, 0) for rank in ranks) for key in ("bytes", "errors", "wrong", "holes"))
    yield (
        f"== {name}: {'UNFINISHED at ' * (moved < size)}{max(ends.values()):.1f} s, {moved / 2**30:.1f} GiB, "
        f"{len(ranks)} ranks, {errors} errors, {wrong} wrong ({holes} of them only by zeros). Half / 90% / all:"
    )
    phases = (phase for phase in ("open", "data", "close") if phase in ranks[0])
    done = (f"{it} {spread(max(rank[it] for rank in own) for own in by_client.values())}" for it in phases)
    yield "machines done, s: " + "; ".join(done)
    if "calls" in ranks[0]:
        yield describe_calls(ranks)

    # The machines' use is that until 90% of the clients were done, so that the tail does not dilute it.
    most_done = sorted(ends.values())[int(0.9 * len(ends))]
    use = {
        index: usage([Sample(**it) for it in report["samples"]], start + min(most_done, ends.get(index, most_done)))
        for index, report in reports.items()
    }
    queued = Counter[int]()
    for own in use.values():
        queued.update(own["queued_mib"])
    for index, own in use.items():
        own["rates"]["queued_mib"] = queued[index]
    for role, members in (("servers", list(site.servers)), ("clients", list(ends)), ("metadata node", [0])):
        yield from describe_role(role, [use[index] for index in members])
        yield from stages.describe(stages.add(reports[index]["stages"] for index in members))

    def backlog(index: int) -> float:
        return queued[index] + use[index]["rates"]["unread_mib"] + sum(use[index]["queued_mib"].values())

    for index in sorted(site.servers, key=backlog, reverse=True)[:5]:
        yield f"most queued server {index}: {describe_machine(use[index])}"
    for index in sorted(ends, key=ends.__getitem__)[-3:]:
        yield f"last client {index}, at {ends[index]:.1f} s: {describe_machine(use[index])}"


def describe_calls(ranks: list[Rank]) -> str:
    counts = list(accumulate(map(sum, zip(*(rank["calls"] for rank in ranks), strict=True))))
    buckets = (next(nth for nth, n in enumerate(counts) if n >= share * counts[-1]) for share in (0.5, 0.9, 0.99))
    median, most, nearly_all = (2 ** ((nth + 0.5) / BUCKETS_PER_DOUBLING) / 1000 for nth in buckets)
    in_calls = sum(rank["in_calls"] for rank in ranks) / sum(rank["close"] for rank in ranks)
    return (
        f"calls, ms: median {median:.2f}, 90% {most:.1f}, 99% {nearly_all:.1f}, "
        f"longest {max(rank['longest'] for rank in ranks) * 1000:.0f}; ranks spent {in_calls:.0%} in calls"
    )


def describe_role(role: str, members: list[Usage]) -> Iterator[str]:
    def of(key: str, form: str = ".2f", unit: int = 1) -> str:
        return spread((member["rates"][key] / unit for member in members), form)

    yield (
        f"{role}, cores: busy {of('busy')}; daemons {of('daemons')}; hottest thread {of('hottest')}, "
        f"waiting to run {of('runnable')}; idle {of('idle')}; stolen {of('steal')}"
    )
    yield (
        f"  MiB/s in {of('rx_bytes', '.0f', MIB)}, out {of('tx_bytes', '.0f', MIB)}; "
        f"segments/s {of('segments', '.0f')}, resent {of('resent', '.0f')}; disk MiB/s {of('disk_bytes', '.0f', MIB)}, "
        f"requests/s {of('disk_requests', '.0f')}, busy {of('disk_busy')}; resident MiB {of('resident_mib', '.0f')}"
    )
    yield f"  MiB on the way to them {of('queued_mib', '.1f')}; arrived but unread {of('unread_mib', '.1f')}"


def describe_machine(use: Usage) -> str:
    rates = use["rates"]
    return (
        "busy {busy:.1f}, daemons {daemons:.2f}, hottest {hottest:.2f} + {runnable:.2f}, stolen {steal:.1f}, "
        "disk {disk_busy:.2f}, queue {queued_mib:.0f} + {unread_mib:.0f} MiB, {0:.0f} MiB/s"
    ).format(max(rates["rx_bytes"], rates["tx_bytes"]) / MIB, **rates)
