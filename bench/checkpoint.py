"""The cases on the yardstick: 20 servers at 200 Mbit/s, 16 mounts, 64 ranks, a file of 4 GiB.

Each case has a fresh cluster, yields its figures, and reads back every byte that it timed.
"""

import json
import subprocess
import tempfile
import time

from cluster import BUILT, HERE, Cluster, Job, finish, until

SLABS = Job()
PREVIOUS = Job(name="previous")
VICTIM = 7
FAULT_AFTER_SECONDS = 3
MPIRUN = """mpirun --allow-run-as-root --oversubscribe --bind-to none --timeout 120
    --mca mpi_yield_when_idle 1 --mca pml ob1 --mca btl self,vader --mca io romio321"""


def figures(write):
    return {"write": write["mib_s"], "seconds": write["seconds"], "call_s": write["max_ms"] / 1000}


def slabs(setup):
    """A healthy checkpoint. Then restarts as a server stops and dies, and at last that server's rebuild."""
    with Cluster(setup, code="8+2") as cluster:
        found = figures(cluster.write(SLABS)) | {"read": cluster.read_cold(SLABS)["mib_s"]}
        cluster.rig("pause", VICTIM)
        found["read_stopped"] = cluster.read_cold(SLABS)["mib_s"]
        cluster.rig("kill", VICTIM)
        found["read_dead"] = cluster.read_cold(SLABS)["mib_s"]
        cluster.give_up_on(VICTIM)
        found["rebuild_s"] = until(cluster.healthy)
        cluster.verify(SLABS)
    yield found


def plain(setup, job, **shape):
    with Cluster(setup, **shape) as cluster:
        write = cluster.write(job)
        cluster.verify(job)
    yield figures(write)


def wide(setup):
    return plain(setup, SLABS, code="16+2")


def records(setup):
    return plain(setup, Job(slab_mib=16, flags=("--strided", "--xfer", 47008)))


def pnetcdf(setup):
    """Through FUSE. The program reads every value back by itself."""
    subprocess.run(["mpicc", "-O2", "-o", BUILT / "variables", HERE / "variables.c", "-lpnetcdf", "-lm"], check=True)
    with Cluster(setup) as cluster:
        command = [*MPIRUN.split(), "-n", str(max(4, 64 // setup.shrink)), BUILT / "variables"]
        command += ["--mounts", ",".join(cluster.mounts), "--mib", str(2048 // setup.shrink)]
        report = json.loads(subprocess.check_output(command, stdin=subprocess.DEVNULL))
    yield {"write": report["write_mib_s"], "read": report["read_mib_s"]}


def disturbed(setup, fault):
    """The fault comes in mid-checkpoint, and lasts until the file has been read back."""
    with Cluster(setup) as cluster:
        writers = cluster.start(SLABS, "write")
        time.sleep(FAULT_AFTER_SECONDS)
        fault(cluster)
        write = finish(writers)
        cluster.verify(SLABS)
    yield figures(write)


def stopped(setup):
    return disturbed(setup, lambda cluster: cluster.rig("pause", VICTIM))


def killed(setup):
    return disturbed(setup, lambda cluster: cluster.rig("kill", VICTIM))


def restarted(setup):
    def kill_and_restart(cluster):
        cluster.rig("kill", VICTIM)
        time.sleep(2)
        cluster.rig("call", "start_server", VICTIM)

    return disturbed(setup, kill_and_restart)


def slowed(setup):
    return disturbed(setup, lambda cluster: cluster.rig("call", "cap_server", cluster.mbit // 10, VICTIM))


def meta_killed(setup):
    return disturbed(setup, lambda cluster: cluster.rig("call", "signal_host", "KILL", "m0"))


def write_previous(cluster):
    cluster.cap(None)
    cluster.write(PREVIOUS)
    until(cluster.healthy)
    cluster.cap(cluster.mbit)


def rebuilding(setup):
    with Cluster(setup) as cluster:
        write_previous(cluster)
        cluster.give_up_on(VICTIM)
        found = figures(cluster.write(SLABS)) | {"throughout": not cluster.healthy()}
        cluster.verify(SLABS)
    yield found


def deleting(setup):
    with Cluster(setup) as cluster:
        write_previous(cluster)
        writers = cluster.start(SLABS, "write")
        subprocess.run(["rm", f"{cluster.mounts[0]}/{PREVIOUS.name}"], check=True)
        write = finish(writers)
        cluster.verify(SLABS)
    yield figures(write)


def saturated(setup):
    """22.5 GiB, which the links cannot carry with its parity in less than a minute."""
    job = Job(slab_mib=360)
    with Cluster(setup) as cluster:
        write, skipped = cluster.write(job), cluster.skipped()
        cluster.verify(job)
    yield figures(write) | {"skipped": skipped, "last_rank": write["seconds"] / write["median_rank_s"]}


def uncapped(setup, system="stripeline", job=SLABS):
    """CPU is that of servers, mounts and metadata, over the write."""
    with Cluster(setup, system, mbit=None) as cluster:
        daemons = cluster.daemons()
        before = cpu_seconds(daemons)
        write = cluster.write(job)
        spent = cpu_seconds(daemons) - before
        read = cluster.read_cold(job)
    yield {"write": write["mib_s"], "read": read["mib_s"], "cpu_s_gib": spent / (write["bytes"] / 2**30)}


def cpu_seconds(daemons):
    return sum(daemon.cpu_seconds() for daemon in daemons if daemon.path.exists())


def moosefs(setup):
    return uncapped(setup, "moosefs")


def gluster(setup):
    """Its shards miscount the size of a file that several clients extend, so the size is set first."""
    return uncapped(setup, "gluster-rep", Job(flags=("--presize",)))


def one_rank(setup):
    job = Job(slab_mib=4096, ranks=1, flags=("--xfer", "64M"))
    with Cluster(setup, mounts=1, mbit=None) as cluster:
        preloaded = [HERE / "rig", "call", "in_client", 0, setup.binary, "run", "--"]
        write = finish(cluster.start(job, "write", wrapper=preloaded))
        cluster.verify(job)
    yield {"write": write["mib_s"], "fio": fio(setup)}


def fio(setup):
    """What the same disk takes, in MiB/s: 64 preallocated files, 128 KiB writes, each with fdatasync."""
    flags = "--name=disk --rw=write --bs=128k --fdatasync=1 --numjobs=64 --fallocate=native --group_reporting"
    with tempfile.TemporaryDirectory(dir=setup.dir) as scratch:
        command = ["fio", *flags.split(), f"--size={64 // setup.shrink}M", "--output-format=json"]
        report = json.loads(subprocess.check_output(command, cwd=scratch))
    return report["jobs"][0]["write"]["bw"] / 1024
