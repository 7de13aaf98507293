"""The cases with several bad servers at once: 64 servers at 200 Mbit/s, 32 mounts, 64 ranks, a file of 6 GiB.

A slow server has a quarter of that speed, and keeps it while it is healed. Each case has a fresh cluster and fresh
mounts, so the timed phase includes finding out which servers are bad. Every byte is read back.
"""

import time
from statistics import median

from checkpoint import FAULT_AFTER_SECONDS, figures
from cluster import Cluster, Failed, Job, finish

JOB = Job(slab_mib=96)
SERVERS, RACKS = 64, 16
FIRST_SLOW, STOPPED, LOST_RACK = 10, 20, 7
# Health must stay ok for this long, because a mount may take some seconds to give up on a fragment.
SETTLED_SECONDS = 7
HEALING_SECONDS_MAX = 1200


def large_cluster(setup, **shape):
    return Cluster(setup, servers=SERVERS, mounts=32, **shape)


def slow_down(cluster, count):
    for server in range(FIRST_SLOW, FIRST_SLOW + count):
        cluster.rig("call", "cap_server", cluster.mbit // 4, server)


def seconds_to_heal(cluster):
    start = last_unhealthy = time.monotonic()
    while time.monotonic() < last_unhealthy + SETTLED_SECONDS:
        if not cluster.healthy():
            last_unhealthy = time.monotonic()
        if last_unhealthy > start + HEALING_SECONDS_MAX:
            raise Failed(f"not healed after {HEALING_SECONDS_MAX} s")
        time.sleep(0.5)
    return last_unhealthy - start


def aftermath(cluster):
    found = {"healed_s": seconds_to_heal(cluster), "skipped": cluster.skipped()}
    cluster.verify(JOB)
    return found


def checkpoint(setup, slow=0, stopped=False, **shape):
    """A stopped server is resumed when the checkpoint has been written."""
    with large_cluster(setup, **shape) as cluster:
        slow_down(cluster, slow)
        if stopped:
            cluster.rig("pause", STOPPED)
        found = figures(cluster.write(JOB))
        if stopped:
            cluster.rig("resume", STOPPED)
        found |= aftermath(cluster)
    yield found


def none_slow(setup):
    return checkpoint(setup)


def three_slow(setup):
    return checkpoint(setup, slow=3)


def three_slow_one_stopped(setup):
    return checkpoint(setup, slow=3, stopped=True)


def six_slow(setup):
    return checkpoint(setup, slow=6)


def in_racks(setup):
    return checkpoint(setup, racks=RACKS)


def rack_lost(setup):
    """The rack loses its power in mid-checkpoint. Healing is the rebuild that follows `server remove`."""
    rack = range(LOST_RACK, SERVERS, RACKS)
    with large_cluster(setup, racks=RACKS) as cluster:
        writers = cluster.start(JOB, "write")
        time.sleep(FAULT_AFTER_SECONDS)
        for server in rack:
            cluster.rig("call", "unplug_server", server)
        found = figures(finish(writers))
        for server in rack:
            cluster.give_up_on(server)
        found |= aftermath(cluster)
    yield found


def restart(setup, slow):
    """The file is written while all is well."""
    with large_cluster(setup) as cluster:
        cluster.write(JOB)
        seconds_to_heal(cluster)
        slow_down(cluster, slow)
        cluster.rig("remount")
        read = cluster.read(JOB)
    yield {"read": read["mib_s"], "seconds": read["seconds"], "call_s": read["max_ms"] / 1000}


def restart_none_slow(setup):
    return restart(setup, slow=0)


def restart_three_slow(setup):
    return restart(setup, slow=3)


# Each case, the healthy one that its time is divided by, and the bar for that ratio.
BARS = [
    (none_slow, none_slow, ""),
    (three_slow, none_slow, 1.1),
    (three_slow_one_stopped, none_slow, 1.15),
    (six_slow, none_slow, 1.4),
    (in_racks, in_racks, ""),
    (rack_lost, in_racks, 1.15),
    (restart_none_slow, restart_none_slow, ""),
    (restart_three_slow, restart_none_slow, 1.15),
]
CASES = [case for case, _, _ in BARS]


def table(results):
    """The time is the median of the runs. Every column after the bar has the worst run."""
    lines = []
    for case, healthy, bar in BARS:
        name, unit = case.__name__, results.median(healthy.__name__, "seconds")
        if seconds := results.runs(name, "seconds"):
            ratios = [f"{pick(seconds) / unit:.2f}" if unit else "" for pick in (median, max)]
            worst = [max(results.runs(name, key), default="") for key in ("call_s", "skipped", "healed_s")]
            lines.append([name, len(seconds), f"{median(seconds):.2f}", ratios[0], bar, ratios[1], *worst])
    heading = ["case", "runs", "seconds", "ratio", "bar", "worst", "call, s", "skipped", "healed, s"]
    row = "{:<23}" + "{:>10}" * (len(heading) - 1) + "\n"
    return "".join(row.format(*line) for line in [heading, *lines]) if lines else ""
