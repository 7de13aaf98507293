"""Small calls that the scoreboard lacks: on capped links, and from Fortran. Every byte is read back."""

import json
import subprocess
from pathlib import Path

from checkpoint import MPIRUN
from cluster import BUILT, HERE, Cluster, Job

FORTRAN_ROWS_PER_RANK, FORTRAN_COLUMNS = 2048, 1021


def make_directory(cluster, buffered):
    """Returns its name within each mount."""
    name = "buffered" if buffered else "synchronous"
    path = Path(cluster.mounts[0]) / name
    path.mkdir()
    if not buffered:
        subprocess.run([cluster.setup.binary, "setstripe", path, "--no-buffered"], check=True, stdout=subprocess.DEVNULL)
    return name


def buffered(setup):
    """8 KiB calls, on capped links."""
    with Cluster(setup) as cluster:
        job = Job(slab_mib=16, name=f"{make_directory(cluster, True)}/file", flags=("--xfer", 8192))
        yield {"write": cluster.write(job)["mib_s"], "read": cluster.read_cold(job)["mib_s"], "shape": "capped, 8 KiB calls"}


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
