"""The operator's commands, and files to try them on."""

import errno
import os
import random
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from cluster import BINARY, SCRATCH, Cluster, run
from verdict import conclude, inconclusive, wait_until

MiB = 1 << 20


def tool(*words: str | Path, cwd: Path | None = None) -> tuple[int, str]:
    """Runs `stripeline`, and returns its status and all that it printed."""
    ended = subprocess.run([BINARY, *words], capture_output=True, text=True, cwd=cwd, check=False)
    return ended.returncode, " ".join((ended.stdout + ended.stderr).split())


def must(*words: str | Path, cwd: Path | None = None) -> str:
    status, said = tool(*words, cwd=cwd)
    if status:
        inconclusive(f"{words}: {said}")
    return said


def require_sound() -> str:
    """For a scene in which a complaint of fsck is a failure."""
    status, said = tool("fsck")
    if status:
        conclude(True, f"fsck exits with {status}: {said!r}")
    return said


def backup(name: str = "backup") -> Path:
    must("backup", SCRATCH / name)
    return SCRATCH / name


def restore(cluster: Cluster, file: Path, wait: bool = True) -> None:
    """Stops the daemons, recovers from the file, and starts them again."""
    running = [daemon for daemon in cluster.daemons if cluster.processes[daemon].poll() is None]
    cluster.kill(*running, how=signal.SIGTERM)
    must("recover", "--dir", cluster.disk(cluster.meta), "--from", file, "--yes")
    cluster.start(*running)
    if wait:
        wait_until("health", lambda: cluster.status()["health"] == "ok")


def blob(seed: int, size: int) -> bytes:
    return random.Random(seed).randbytes(size)


def save(path: Path, data: bytes, offset: int = 0, flags: int = 0) -> None:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | flags, 0o644)
    assert os.pwrite(descriptor, data, offset) == len(data)
    os.fsync(descriptor)
    os.close(descriptor)


def attempt(call: Callable[..., object], *arguments: object) -> object:
    """The call's result, or the name of its error."""
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno or 0]


def read(path: Path) -> object:
    return attempt(path.read_bytes)


def differ(got: object, wanted: bytes) -> str | None:
    return None if got == wanted else repr(got)[:20]


def unmount(cluster: Cluster, point: Path) -> None:
    run("umount", point)
    cluster.processes[point.name].wait()
