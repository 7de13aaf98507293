"""The cases that grow the cluster: bandwidth against servers, and a thousand nodes on one machine."""

import time
from dataclasses import replace
from statistics import median
from subprocess import DEVNULL

from cluster import Cluster, Job, finish, until

IDLE_SECONDS = 15
# These come by the clock, whatever a job does.
PERIODIC_REQUESTS = ("heartbeat", "renew", "status", "volunteer")


def scaling(setup):
    """The file grows with the cluster, at 128 MiB for each server, so that each size runs as long."""
    for servers in 16, 32, 48, 64:
        job = Job(slab_mib=servers // 4, ranks=512, read_ranks=384)
        with Cluster(setup, servers=servers, mounts=32, mbit=100, code="8+2") as cluster:
            write, read = cluster.write(job), cluster.read_cold(job)
            traffic = [server["traffic"] for server in cluster.status()["servers"]]
        yield {
            "servers": servers,
            "write": write["mib_s"],
            "read": read["mib_s"],
            "write_share": greatest_share([server["written_bytes"] for server in traffic]),
            "read_share": greatest_share([server["read_bytes"] for server in traffic]),
        }


def greatest_share(amounts):
    return max(amounts) * len(amounts) / sum(amounts)


def crowd(setup):
    """128 servers and 870 mounts, each a process with its own connections, and a rank on each mount."""
    servers, mounts = max(12, 128 // setup.shrink), 870 // setup.shrink
    job = Job(slab_mib=4, ranks=mounts, read_ranks=mounts * 3 // 4)
    with Cluster(setup, servers=servers, mounts=mounts, mbit=None, client_hosts=min(mounts, 30)) as cluster:
        for step in opens, requests, idle, footprint, restart_all, kill_job:
            yield {"step": step.__name__, **step(cluster, job)}


def opens(cluster, job):
    """The time until every rank has the file open. Only O_TRUNC finds a file there already."""
    found = {}
    for how, name in ("creat", job.name), ("trunc", job.name), ("stat", "another"):
        opening = replace(job, name=name, flags=("--open", how))
        found[f"{how}_s"] = cluster.write(opening)["all_open_s"]
        found["read_s"] = cluster.read(opening)["all_open_s"]
    return found


def requests(cluster, job):
    """What the metadata service is asked during a checkpoint, and during one 16 times as large."""

    def asked():
        counts = cluster.status()["requests"].items()
        return sum(count for kind, count in counts if not any(word in kind.lower() for word in PERIODIC_REQUESTS))

    found = {}
    for name, slab_mib in ("small", 1), ("large", 16):
        before = asked()
        write = cluster.write(replace(job, name=name, slab_mib=slab_mib))
        time.sleep(3)  # Closes are reported a little later.
        found[name] = asked() - before
    cluster.read(replace(job, name=name, slab_mib=slab_mib))
    return found | {"write": write["mib_s"]}


def by_role(cluster):
    return {"server": cluster.daemons("s"), "meta": cluster.daemons("m"), "mount": cluster.daemons("c")}


def idle(cluster, _job):
    """Percent of a core, median and greatest, with data stored and every connection made."""
    until(cluster.healthy)
    before = {role: [(one, one.cpu_seconds()) for one in daemons] for role, daemons in by_role(cluster).items()}
    time.sleep(IDLE_SECONDS)
    return {
        role: spread([(one.cpu_seconds() - then) * 100 / IDLE_SECONDS for one, then in daemons])
        for role, daemons in before.items()
    }


def footprint(cluster, _job):
    """Peak resident MiB and open descriptors, median and greatest."""
    found = {}
    for role, daemons in by_role(cluster).items():
        found[f"{role}_mib"] = spread([one.peak_mib() for one in daemons])
        found[f"{role}_fds"] = spread([one.descriptors() for one in daemons])
    return found


def spread(values):
    return [round(median(values), 2), round(max(values), 2)]


def restart_all(cluster, job):
    """Every server is killed and started again. The job reads at once, without waiting for health."""
    servers = cluster.daemons("s")
    for server in servers:
        server.kill()
    until(lambda: not any(server.path.exists() for server in servers))  # Only then are their ports free.
    start = time.monotonic()
    cluster.rig("call", "each", cluster.servers, "start_server")
    cluster.read(job)
    read_s = time.monotonic() - start
    return {"read_s": read_s, "healthy_s": read_s + until(cluster.healthy)}


def kill_job(cluster, job):
    """512 ranks die in mid-write with their mounts, and other mounts read what they left."""
    ranks = 512 // cluster.setup.shrink
    doomed, survivors = cluster.mounts[:ranks], cluster.mounts[ranks:]
    mounts = [mount for mount in cluster.daemons("c") if mount.arguments()[2] in doomed]
    torn = Job(slab_mib=16, ranks=ranks, read_ranks=len(survivors), name="torn", flags=("--presize",))
    writers = cluster.start(torn, "write")
    time.sleep(3)
    was_writing = writers.poll() is None
    for process in writers, *mounts:
        process.kill()
    start = time.monotonic()
    writers.wait()
    # Much was never written, so this asks only that every read returns.
    finish(cluster.start(torn, "read", survivors, stderr=DEVNULL), tolerate=["bad_bytes"])
    read_s = time.monotonic() - start
    healthy_s = read_s + until(cluster.healthy)
    finish(cluster.start(job, "read", survivors))
    return {"was_writing": was_writing, "read_s": read_s, "healthy_s": healthy_s}
