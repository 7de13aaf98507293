"""The daemons' histograms of the stages of a call: see docs/MONITORING.md."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from urllib.request import ProxyHandler, build_opener

# Keyed by "STAGE BOUND" for a cumulative bucket, and by "STAGE sum" for the total.
Histograms = dict[str, float]
LINE = re.compile(r'^stripeline_stage_seconds_(bucket|sum)\{(?:le="([^"]+)",)?stage="(\w+)"\} (\S+)$', re.MULTILINE)


def scrape(addresses: Iterable[str]) -> dict[str, Histograms]:
    """By address. A daemon that does not answer is left out, because a step may have killed it."""
    found = {}
    for address in addresses:
        with suppress(OSError), build_opener(ProxyHandler({})).open(f"http://{address}/metrics", timeout=5) as page:
            lines = LINE.findall(page.read().decode())
            found[address] = {f"{stage} {bound or part}": float(value) for part, bound, stage, value in lines}
    return found


def between(before: dict[str, Histograms], after: dict[str, Histograms]) -> Histograms:
    """What one machine's daemons have counted between two scrapes."""
    return add({key: n - before.get(at, {}).get(key, 0) for key, n in now.items()} for at, now in after.items())


def add(parts: Iterable[Histograms]) -> Histograms:
    total = Counter[str]()
    for part in parts:
        total.update(part)
    return dict(total)


def describe(histograms: Histograms) -> Iterator[str]:
    for stage in dict.fromkeys(key.split()[0] for key in histograms):
        own = {key.split()[1]: value for key, value in histograms.items() if key.split()[0] == stage}
        seconds, count = own.pop("sum"), own["+Inf"]
        if count:
            bounds = (min(float(le) for le, n in own.items() if n >= share * count) for share in (0.5, 0.99, 1))
            median, slowest, longest = bounds
            yield (
                f"  {stage:15}{count:11.0f} times; ms: mean {seconds / count * 1e3:8.3f}, "
                f"half under {median * 1e3:g}, 99% under {slowest * 1e3:g}, all under {longest * 1e3:g}"
            )
