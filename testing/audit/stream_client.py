"""One program of the job: a rank, a meddler or a reader. It records each call before it starts and after it ends.

Usage: stream_client.py ORDERS, where ORDERS is an `Orders` as JSON.
"""

import ctypes
import errno
import fcntl
import json
import mmap
import os
import random
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from stream_data import decode, encode

#: A job's programs share an array of numbers. Slot 0 tells meddlers to stop, and each rank has one for its position.
BOARD_SLOTS = 64


@dataclass
class Orders:
    role: str
    name: str
    node: str
    file: int
    path: str
    record: str
    board: str
    seed: int
    start: int = 0
    end: int = 0
    #: The ranges that a rank writes, in order.
    shares: list[tuple[int, int]] = field(default_factory=list)
    slot: int = 0
    call: int = 1 << 20
    seconds: float = 0
    tags: list[int] = field(default_factory=list)
    habits: list[str] = field(default_factory=list)


def open_board(path: str) -> memoryview:
    with open(path, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 8 * BOARD_SLOTS)).cast("q")


class Client:
    def __init__(self, orders: Orders) -> None:
        self.orders = orders
        self.dice = random.Random(orders.seed)
        self.board = open_board(orders.board)
        self._log = os.open(f"{orders.record}/{orders.name}.calls", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self._calls = 0
        self._descriptors: dict[int, str] = {}
        self._scratch = os.memfd_create("scratch")

    @contextmanager
    def call(self, op: str, fd: int | None = None, **fields: object) -> Iterator[dict[str, Any]]:
        """Records the call in the `with` block, which adds its results to the dictionary."""
        self._calls += 1
        key = f"{self.orders.name}.{self._calls}"
        where = {"client": self.orders.name, "node": self.orders.node, "file": self.orders.file}
        self._note(id=key, op=op, fd=self._descriptors.get(-1 if fd is None else fd, key), **where, **fields)
        results: dict[str, Any] = {}
        try:
            yield results
        except OSError as error:
            results["error"] = errno.errorcode[error.errno or 0]
            raise
        finally:
            self._note("t1", id=key, **results)

    def _note(self, clock: str = "t0", /, **fields: object) -> None:
        os.write(self._log, json.dumps({clock: time.monotonic(), **fields}).encode() + b"\n")

    @contextmanager
    def opened(self, flags: int) -> Iterator[int]:
        with self.call("truncate", start=0) if flags & os.O_TRUNC else self.call("open", writable=bool(flags)):
            fd = os.open(self.orders.path, flags)
        self._descriptors[fd] = f"{self.orders.name}.{self._calls}"
        try:
            yield fd
        finally:
            with self.call("close", fd):
                os.close(fd)

    def write(self, fd: int, tag: int, start: int, end: int) -> None:
        data = encode(self.orders.file, tag, start, end - start)
        with self.call("write", fd, start=start, end=end, tag=tag) as results:
            results["written"] = os.pwrite(fd, data, start)

    def append(self, tag: int, length: int) -> None:
        with self.opened(os.O_WRONLY | os.O_APPEND) as fd, self.call("append", fd, tag=128 + tag) as results:
            written = os.write(fd, bytes([tag]) * length)
            end = os.lseek(fd, 0, os.SEEK_CUR)
            results.update(start=end - written, end=end)

    def truncate(self, fd: int, size: int) -> None:
        with self.call("truncate", fd, start=size):
            os.ftruncate(fd, size)

    def fsync(self, fd: int, op: str = "fsync") -> None:
        with self.call(op, fd):
            os.fsync(fd)

    def syncfs(self, fd: int) -> None:
        with self.call("syncfs", fd):
            if ctypes.CDLL(None, use_errno=True).syncfs(fd):
                raise OSError(ctypes.get_errno(), "syncfs")

    def measure(self, fd: int) -> int:
        ways: list[Callable[[], int]] = [
            lambda: os.fstat(fd).st_size,
            lambda: os.stat(self.orders.path).st_size,
            lambda: os.lseek(fd, 0, os.SEEK_END),
        ]
        with self.call("size", fd) as results:
            size = results["size"] = self.dice.choice(ways)()
        return size

    def _fetch(self, fd: int, way: str, start: int, length: int) -> bytes:
        if way == "pread":
            return os.pread(fd, length, start)
        os.lseek(self._scratch, 0, os.SEEK_SET)
        if way == "sendfile":
            return os.pread(self._scratch, os.sendfile(self._scratch, fd, start, length), 0)
        # The kernel reads the mapping for us, so that a page that cannot be had gives EFAULT and not SIGBUS.
        skipped = start % mmap.PAGESIZE
        length = min(length, os.fstat(fd).st_size - start)
        if length <= 0:
            return b""
        with mmap.mmap(fd, skipped + length, mmap.MAP_PRIVATE, mmap.PROT_READ, offset=start - skipped) as pages:
            return os.pread(self._scratch, os.write(self._scratch, pages), 0)[skipped:]

    def read(self, fd: int, start: int, end: int, way: str = "pread") -> None:
        """Reads until `end`, the end of the file or an error."""
        while start < end:
            with self.call("read", fd, start=start, end=end, way=way) as results:
                data = self._fetch(fd, way, start, end - start)
                results["runs"] = decode(self.orders.file, start, data)
            if not data:
                return
            start += len(data)

    def seek_data(self, fd: int, start: int) -> None:
        with self.call("seek", fd, start=start) as results:
            try:
                results["data"] = os.lseek(fd, start, os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise

    def link(self, suffix: str) -> None:
        """Like a rename, and an `fsync` that has not written, it vouches that the file has lost no write."""
        with self.call("vouch", way="link"):
            os.link(self.orders.path, f"{self.orders.path}.{suffix}")

    def prepare(self) -> None:
        """What rank 0 does before the others start."""
        habits = self.orders.habits
        with self.opened(os.O_RDWR | os.O_CREAT | (os.O_TRUNC if "truncate" in habits else 0)) as fd:
            if "size" in habits:
                self.truncate(fd, self.orders.end)
        if "alias" in habits:
            self.link("alias")

    def rank(self) -> None:
        orders = self.orders
        calls = [(at, min(at + orders.call, end)) for start, end in orders.shares for at in range(start, end, orders.call)]
        sync_at = self.dice.choice(calls)[0] if {"fsync-midway", "syncfs-midway"} & {*orders.habits} else None
        with self.opened(self.dice.choice([os.O_RDWR, os.O_WRONLY])) as fd:
            if "flock" in orders.habits:
                with self.call("lock", fd):
                    fcntl.flock(fd, fcntl.LOCK_SH)
            began = time.monotonic()
            for done, (start, end) in enumerate(calls):
                time.sleep(max(0, began + orders.seconds * done / len(calls) - time.monotonic()))
                self.write(fd, orders.tags[0], start, end)
                self.board[orders.slot] = end
                if start == sync_at:
                    self.fsync(fd) if "fsync-midway" in orders.habits else self.syncfs(fd)
            if "close-only" not in orders.habits:
                self.fsync(fd)

    def meddler(self) -> None:
        """Acts near the ranks' positions, where their bytes are buffered or claimed."""
        with self.opened(os.O_RDONLY) as fd:
            while not self.board[0]:
                time.sleep(self.dice.expovariate(1 / self.orders.seconds))
                position = self.dice.choice([it for it in self.board[1:] if it] or [0])
                reach = self.dice.choice([100, 20_000, 300_000, 3_000_000])
                start = min(max(0, position + self.dice.randint(-reach, reach // 2)), self.orders.end - 1)
                end = start + self.dice.randint(1, reach)
                with suppress(OSError):
                    self._meddle(self.dice.choice(self.orders.habits), fd, start, end)

    def _meddle(self, habit: str, fd: int, start: int, end: int) -> None:
        tags = self.orders.tags
        if habit in ("pread", "sendfile"):
            self.read(fd, start, end, habit)
        elif habit == "size":
            self.measure(fd)
        elif habit == "seek":
            self.seek_data(fd, start)
        elif habit == "link":
            self.link(f"link.{self.orders.name}.{self._calls}")
        elif habit == "fsync":
            with self.opened(self.dice.choice([os.O_RDONLY, os.O_RDWR])) as unwritten:
                self.fsync(unwritten, "vouch")
        elif habit == "rename":
            self._rename_alias()
        elif habit == "overwrite" and tags:
            with self.opened(os.O_WRONLY) as writable:
                self.write(writable, tags.pop(), start, min(end, self.orders.end))
        elif habit == "append" and tags:
            self.append(tags.pop(), min(end - start, 100_000))
        elif habit == "truncate":
            with self.opened(os.O_WRONLY) as writable:
                self.truncate(writable, self.dice.choice([start, self.orders.end]))

    def _rename_alias(self) -> None:
        """Renames the file's second name, since the other programs open it by its first."""
        path = Path(self.orders.path)
        for alias in path.parent.glob(path.name + ".alias*"):
            with self.call("vouch", way="rename"):
                alias.rename(f"{path}.alias.{self.orders.name}.{self._calls}")

    def reader(self) -> None:
        """Reads a range in pieces and goes on after errors, as a restart and a rescue would."""
        orders = self.orders
        with self.opened(os.O_RDONLY) as fd:
            self.measure(fd)
            for start in range(orders.start, orders.end, orders.call):
                with suppress(OSError):
                    if self.dice.random() < 0.2:
                        self.seek_data(fd, start)
                with suppress(OSError):
                    self.read(fd, start, min(start + orders.call, orders.end), self.dice.choice(orders.habits))
            self.measure(fd)

    def publisher(self) -> None:
        for habit in self.orders.habits:
            with suppress(OSError):
                self._meddle(habit, -1, 0, 0)


if __name__ == "__main__":
    client = Client(Orders(**json.loads(sys.argv[1])))
    try:
        getattr(client, client.orders.role)()
    except OSError:
        sys.exit(3)  # The record has the error, and the judge says whether it had a cause.
