"""Scenes in which a shared mapping meets another call. Each fails if a byte is lost.

    mapped_stores.py SCENE PATH_ON_ONE_MOUNT PATH_ON_ANOTHER [ARGUMENT]
"""
import contextlib
import ctypes
import mmap
import os
import signal
import sys
import time
import traceback

PAGE = mmap.PAGESIZE
PR_SET_PDEATHSIG = 1

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6
libc.msync.argtypes, libc.munmap.argtypes = [ctypes.c_long] * 3, [ctypes.c_long] * 2
libc.write.argtypes = [ctypes.c_long] * 3


def start(work, *arguments):
    if child := os.fork():
        return child
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    status = 1
    try:
        work(*arguments)
        status = 0
    finally:
        if status:
            traceback.print_exc()
        os._exit(status)


def finish(*children):
    statuses = [os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) for child in children]
    assert not any(statuses), statuses


@contextlib.contextmanager
def repeating(step):
    """Has another process repeat a step, from before the block until after it."""
    flags = mmap.mmap(-1, 2)

    def repeat():
        while not flags[1]:
            try:
                step()
            finally:
                flags[0] = 1
            time.sleep(0.001)
    child = start(repeat)
    while not flags[0]:
        time.sleep(0.001)
    try:
        yield
    finally:
        flags[1] = 1
        finish(child)


def create(path, data):
    file = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(file, data)
    return file


def beside_records(here, there, call):
    """One mount counts in the file's first byte and makes the call, while the other adds records."""
    for nth in range({"stat": 30, "link": 10, "utime": 3}[call]):
        path, writer = f"{here}{nth}", create(f"{there}{nth}", b"\0")
        page = mmap.mmap(os.open(path, os.O_RDWR), 1)

        def count(page=page):
            page[0] = (page[0] + 1) % 256

        def disturb(path=path):
            if call == "link":
                os.link(path, f"{path}.{os.getpid()}")
                os.unlink(f"{path}.{os.getpid()}")
            else:
                getattr(os, call)(path)
        with repeating(count), repeating(disturb), repeating(disturb):
            for _ in range(100):
                os.write(writer, b"r" * 20)
        assert os.pread(writer, PAGE, 1) == b"r" * 2000, "a mapping has zeroed another mount's records"


def read_into(here, there, evictor):
    """Records are read into a mapping, while its page is evicted for the sake of its last byte."""
    source, target = create(f"{here}.source", b"s" * PAGE), create(here, bytes(PAGE))
    view, other = memoryview(page := mmap.mmap(target, PAGE)), os.open(there, os.O_WRONLY)
    evictors = {
        "write": lambda: os.pwrite(target, b"w", PAGE - 1),
        "other-write": lambda: os.pwrite(other, b"w", PAGE - 1),
        "mmap": lambda: mmap.mmap(target, PAGE).close(),
    }
    os.lseek(source, 0, os.SEEK_SET)
    with repeating(evictors[evictor]):
        for offset in range(0, 4000, 8):
            halves = [view[offset:offset + 4], view[offset + 4:offset + 8]]
            assert (os.readv(source, halves) if offset % 16 else os.preadv(source, halves, offset)) == 8
            # This keeps the next read from being answered by read-ahead.
            os.pwrite(source, b"s" * PAGE, 0)
    page.flush()
    assert os.pread(target, 4000, 0) == b"s" * 4000, "bytes that were read into a mapping are gone"


def copy_into(here, there):
    source, target = create(f"{here}.source", b"c" * 1000), create(here, bytes(PAGE))
    with mmap.mmap(target, PAGE) as page, repeating(lambda: os.copy_file_range(source, target, 1000, 0, 3000)):
        for offset in range(3000):
            page[offset] = ord("s")
            time.sleep(0.0002)
        page.flush()
    assert os.pread(os.open(there, os.O_RDONLY), 4000, 0) == b"s" * 3000 + b"c" * 1000, "a copy has dropped stores"


def mapped_again(here: str, there: str) -> None:
    """The file is closed and mapped again while it grows. A call gives EFAULT where a touch would give SIGBUS."""
    writer, size, room = create(there, b"x" * 256 * PAGE), memoryview(mmap.mmap(-1, 16)).cast("q"), 1 << 32
    sink = os.memfd_create("sink")

    def grow():
        if not size[1]:
            os.write(writer, b"x" * PAGE)
            size[0] = os.lseek(writer, 0, os.SEEK_CUR)
    with repeating(grow):
        for _ in range(150):
            size[1], file = 0, os.open(here, os.O_RDONLY)
            address = libc.mmap(0, room, mmap.PROT_READ, mmap.MAP_SHARED, file, 0)
            assert libc.write(sink, address, 1) == 1
            size[1] = 1
            assert libc.write(sink, address + size[0] - 1, 1) == 1, "a mapping cannot reach a write that has returned"
            libc.munmap(address, room)
            os.close(file)
            time.sleep(0.02)


def beside_truncate(here, there, call):
    """The other mount writes as soon as it sees a cut, whose caller gets its processor back late."""
    processor = {min(os.sched_getaffinity(0))}

    def spin():
        os.sched_setaffinity(0, processor)
        sum(range(1_000_000))

    def shorten(path):
        os.sched_setaffinity(0, processor)
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.nice(5)
        os.open(path, os.O_WRONLY | os.O_TRUNC) if call == "open" else os.truncate(path, 100)
    with repeating(spin), repeating(spin):
        for nth in range(60):
            writer = create(f"{there}{nth}", b"o" * PAGE)
            page = mmap.mmap(os.open(f"{here}{nth}", os.O_RDWR), PAGE)
            assert page[0]
            truncater = start(shorten, f"{here}{nth}")
            while os.pread(writer, 1, 200):
                pass
            os.pwrite(writer, b"n" * PAGE, 0)
            page[0] = ord("s")
            finish(truncater)
            page[1] = ord("s")
            page.flush()
            assert os.pread(writer, PAGE, 0) == b"ss".ljust(PAGE, b"n"), "a truncate has cut off later bytes"


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
