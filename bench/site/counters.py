"""What one machine's kernel says about its cores, links, disks and sockets."""

import statistics
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict

from machines import MIB

ESTABLISHED = "01"


@dataclass
class Sample:
    time: float
    # Counters since the machine started.
    totals: dict[str, float]
    # The seconds for which each thread of the daemons has run, and has waited for a core.
    threads: dict[str, tuple[float, float]]
    # The bytes that wait in its sockets: to be sent, by the machine that they go to, and to be read.
    unsent: dict[str, int]
    unread: int
    resident: int


class Usage(TypedDict):
    """Averages over a span of time."""

    rates: dict[str, float]
    queued_mib: dict[int, float]


def totals() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = (int(count) / 100 for count in ticks)
    found = {"busy": user + nice + system + irq + softirq, "idle": idle + iowait, "steal": steal}
    cards = [device.parent for device in Path("/sys/class/net").glob("*/device")]
    for name in ("rx_bytes", "tx_bytes"):
        found[name] = sum(int((card / "statistics" / name).read_text()) for card in cards)
    disks = [list(map(int, path.read_text().split())) for path in Path("/sys/block").glob("[vsn]*/stat")]
    found["disk_requests"] = sum(disk[0] + disk[4] for disk in disks)
    found["disk_bytes"] = sum(disk[2] + disk[6] for disk in disks) * 512
    found["disk_busy"] = sum(disk[9] for disk in disks) / 1000
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = dict(zip(names, counts, strict=True))
    return found | {"segments": int(tcp["InSegs"]) + int(tcp["OutSegs"]), "resent": int(tcp["RetransSegs"])}


def sample(pids: list[int], machine_at: dict[str, int]) -> Sample:
    """`machine_at` has the index of each machine, by its address as /proc/net/tcp spells it."""
    now = Sample(time.time(), totals(), {}, {}, 0, 0)
    for pid in pids:
        with suppress(OSError):  # A step may kill a daemon.
            now.resident = max(now.resident, int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096)
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                ran, waited, _ = path.read_text().split()
                now.threads[path.parent.name] = (int(ran) / 1e9, int(waited) / 1e9)
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        _, _, far, state, queues = line.split()[:5]
        if state == ESTABLISHED and far[:8] in machine_at:
            unsent, unread = (int(count, 16) for count in queues.split(":"))
            now.unread += unread
            if unsent:
                machine = str(machine_at[far[:8]])
                now.unsent[machine] = now.unsent.get(machine, 0) + unsent
    return now


def usage(samples: list[Sample], until: float) -> Usage:
    samples = samples[: max(2, sum(it.time <= until for it in samples))]
    first, last = samples[0], samples[-1]
    span = last.time - first.time or 1
    latest = {thread: times for it in samples for thread, times in it.threads.items()}
    threads = [
        [(end - start) / span for start, end in zip(first.threads.get(thread, (0, 0)), times, strict=True)]
        for thread, times in latest.items()
    ] or [[0, 0]]
    rates = {name: (last.totals[name] - start) / span for name, start in first.totals.items()}
    rates["daemons"] = sum(ran for ran, _ in threads)
    rates["hottest"], rates["runnable"] = max(threads)
    rates["unread_mib"] = statistics.mean(it.unread for it in samples) / MIB
    rates["resident_mib"] = max(it.resident for it in samples) / MIB
    queued = sum((Counter(it.unsent) for it in samples), Counter[str]())
    return Usage(rates=rates, queued_mib={int(far): size / len(samples) / MIB for far, size in queued.items()})
