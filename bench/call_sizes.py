"""The checkpoint at the call sizes that real programs make, with and without buffered writes.

Each case has a fresh cluster and yields one line for each shape. Every byte is read back, through fresh mounts.
"""

import json
import subprocess
from dataclasses import replace
from pathlib import Path

from checkpoint import MPIRUN, cpu_seconds
from cluster import BUILT, HERE, Cluster, Job

# The rates of the other shapes are judged against this one's, unbuffered.
REFERENCE = "1 MiB calls"
UNCAPPED = {
    REFERENCE: Job(),
    "64 KiB calls": Job(slab_mib=32, flags=("--xfer", 65536)),
    "8 KiB calls": Job(slab_mib=16, flags=("--xfer", 8192)),
    "47,008-byte records": Job(slab_mib=16, flags=("--strided", "--xfer", 47008)),
    "one rank, 1 MiB calls": Job(slab_mib=1024, ranks=1, read_ranks=1),
    "one rank, 4 KiB calls": Job(slab_mib=32, ranks=1, read_ranks=1, flags=("--xfer", 4096)),
}
CAPPED = {"capped, 8 KiB calls": UNCAPPED["8 KiB calls"]}
FORTRAN_ROWS_PER_RANK, FORTRAN_COLUMNS = 2048, 1021


def make_directory(cluster, buffered):
    """Returns its name within each mount."""
    name = "buffered" if buffered else "default"
    path = Path(cluster.mounts[0]) / name
    path.mkdir()
    if buffered:
        subprocess.run([cluster.setup.binary, "setstripe", path, "--disjoint"], check=True, stdout=subprocess.DEVNULL)
    return name


def sweep(setup, shapes, buffered, **shape):
    with Cluster(setup, **shape) as cluster:
        directory = make_directory(cluster, buffered)
        for number, (title, job) in enumerate(shapes.items()):
            job = replace(job, name=f"{directory}/{number}")
            daemons = cluster.daemons()
            before = cpu_seconds(daemons)
            write = cluster.write(job)
            cpu = (cpu_seconds(daemons) - before) / (write["bytes"] / 2**30)
            read = cluster.read_cold(job)
            yield {"shape": title, "write": write["mib_s"], "read": read["mib_s"], "cpu_s_gib": cpu}


def unbuffered(setup):
    return sweep(setup, UNCAPPED, buffered=False, mbit=None)


def buffered(setup):
    yield from sweep(setup, UNCAPPED, buffered=True, mbit=None)
    yield from sweep(setup, CAPPED, buffered=True)


def fortran(setup):
    """examples/rows.f90, which reads every value back by itself."""
    subprocess.run(["mpif90", "-O2", "-o", BUILT / "rows", HERE.parent / "examples/rows.f90"], check=True)
    with Cluster(setup, mbit=None) as cluster:
        for is_buffered in False, True:
            directory = make_directory(cluster, is_buffered)
            command = [*MPIRUN.split(), "-n", max(4, 64 // setup.shrink), BUILT / "rows"]
            command += [FORTRAN_ROWS_PER_RANK // setup.shrink, FORTRAN_COLUMNS]
            command += [f"{mount}/{directory}/rows" for mount in cluster.mounts]
            report = json.loads(subprocess.check_output(list(map(str, command)), stdin=subprocess.DEVNULL))
            yield {"buffered": is_buffered, "write": report["write_mib_s"], "read": report["read_mib_s"]}
