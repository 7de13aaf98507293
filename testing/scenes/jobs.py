"""Users' programs. Each is a process of its own, so that a call that hangs or kills leaves the scene to report it."""

import errno
import multiprocessing
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

from verdict import inconclusive

FORK = multiprocessing.get_context("fork")
NO_ANSWER = "no answer"


class Job:
    """Runs `work()` at once. Given `prepare`, it runs that, waits for `go`, and passes the result to `work`."""

    def __init__(self, work: Callable[..., object], prepare: Callable[[], object] | None = None) -> None:
        self._pipe, theirs = FORK.Pipe()
        self._process = FORK.Process(target=self._run, args=(theirs, work, prepare), daemon=True)
        self._process.start()
        theirs.close()
        if prepare and (outcome := self.outcome()) != "prepared":
            inconclusive(f"a job could not be prepared: {outcome}")

    @staticmethod
    def _run(pipe: Connection, work: Callable[..., object], prepare: Callable[[], object] | None) -> None:
        try:
            arguments = []
            if prepare:
                arguments.append(prepare())
                pipe.send("prepared")
                pipe.recv()
            pipe.send(work(*arguments))
        except OSError as error:
            pipe.send(errno.errorcode[error.errno or 0])

    def go(self) -> "Job":
        self._pipe.send("go")
        return self

    def outcome(self, seconds: float = 120) -> Any:
        """What the work returned, or the name of its error or of the signal that killed it, or `NO_ANSWER`."""
        if not wait([self._pipe], seconds):
            return NO_ANSWER
        with suppress(EOFError):
            return self._pipe.recv()
        self._process.join()
        status = self._process.exitcode or 0
        return signal.Signals(-status).name if status < 0 else inconclusive(f"a job ended with {status}")


def become(user: int) -> None:
    os.setgroups([])
    os.setgid(user)
    os.setuid(user)


def save(fd: int, data: bytes, offset: int = 0) -> str:
    assert os.pwrite(fd, data, offset) == len(data)
    os.fsync(fd)
    return "saved"


def read(path: Path, length: int, offset: int = 0) -> Any:
    """The outcome of a job that reads this range."""
    return Job(lambda: os.pread(os.open(path, os.O_RDONLY), length, offset)).outcome()


def reread(fd: int, expected: bytes, offset: int) -> Any:
    """Reads a range five times. Returns whether each read gave these bytes, or else the first error."""
    return Job(lambda: all(os.pread(fd, len(expected), offset) == expected for _ in range(5))).outcome()


def show(outcome: object) -> str:
    return f"{len(outcome)} bytes of {outcome[:4]!r}" if isinstance(outcome, bytes) else str(outcome)


class Loop:
    """A job that calls `step(0)`, `step(1)` and so on until the scene ends, whether or not they fail."""

    def __init__(self, step: Callable[[int], object]) -> None:
        self._successes = FORK.RawValue("q", 0)
        self._began = FORK.RawValue("d", time.monotonic())
        self._job = Job(lambda: self._run(step))

    def _run(self, step: Callable[[int], object]) -> None:
        for turn in range(1 << 62):
            self._began.value = time.monotonic()
            with suppress(OSError):
                step(turn)
                self._successes.value += 1

    def successes(self) -> int:
        return int(self._successes.value)

    def seconds_in_step(self) -> int:
        if (outcome := self._job.outcome(0)) != NO_ANSWER:
            inconclusive(f"a loop ended with {outcome}")
        return int(time.monotonic() - self._began.value)
