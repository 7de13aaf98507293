"""Mixes shared mappings with every other call on several mounts, and checks each byte against its last writer.

    mapping_oracle.py SEED SECONDS MOUNT:DAEMON_PID...

One or two processes on each mount work on one file. Each locks a few bytes in a local file, checks them, changes
them, and notes that in a model in shared memory. It keeps the lock until its stores are synced. So the model is exact,
while others change the rest of each page. Meanwhile daemons are paused for longer than writers wait for them.

For some seconds after an outage, a process calls fstat before each touch (see KE9 in the known issues), and lets
its mapping catch up, since a watchdog may have had no processor. STRICT=1 turns both off.
"""
import ctypes
import fcntl
import itertools
import mmap
import os
import random
import signal
import sys
import tempfile
import time

from mapped_stores import PAGE, finish, libc, start

ROOM, HEAD, STEPS = 24 * PAGE, 8, 150
# A call that has taken this long may have stopped waiting for a mount.
SLOW = 1.5


class Model(ctypes.Structure):
    _fields_ = (("size", ctypes.c_long), ("last_outage", ctypes.c_double))

    def note_outage(self):
        if not os.environ.get("STRICT"):
            self.last_outage = time.monotonic()


class Worker:
    def __init__(self, path, seed, model, expected, locks):
        self.path, self.draw, self.model, self.expected, self.locks = path, random.Random(seed), model, expected, locks
        self.is_dirty, self.history = False, []
        self.other = os.open(f"{path}.{os.getpid()}", os.O_RDWR | os.O_CREAT)
        self.local = os.memfd_create("local")
        self.open()

    def open(self):
        # A mount's first fault can be refused beside another open there: see "What is left" in journal/sweeps.md.
        if not os.environ.get("STRICT"):
            fcntl.lockf(self.locks, fcntl.LOCK_EX, 1, sum(self.path.encode()) % HEAD)
        self.file = os.open(self.path, os.O_RDWR)
        self.address = libc.mmap(0, ROOM, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, self.file, 0)
        self.pages = memoryview((ctypes.c_char * ROOM).from_address(self.address)).cast("B")
        assert self.pages[0] == 0
        self.commit()

    def reopen(self):
        self.commit()
        assert libc.munmap(self.address, ROOM) == 0
        os.close(self.file)
        time.sleep(self.draw.random() / 20)
        self.open()

    def commit(self):
        if self.is_dirty:
            self.timed(self.draw.choice([self.msync, self.fsync]))
        self.is_dirty = False
        fcntl.lockf(self.locks, fcntl.LOCK_UN)

    def msync(self):
        assert libc.msync(self.address, ROOM, 4) == 0, ctypes.get_errno()

    def fsync(self):
        os.fsync(self.file)

    def timed(self, call, *arguments):
        began = time.monotonic()
        self.history.append((call.__name__, *arguments[:1]))
        result = call(*arguments)
        if time.monotonic() - began > SLOW:
            self.model.note_outage()
        return result

    def try_lock(self, offset, length):
        try:
            fcntl.lockf(self.locks, fcntl.LOCK_EX | fcntl.LOCK_NB, length, offset)
        except BlockingIOError:
            return False
        return True

    def noise(self, length):
        return self.draw.randbytes(length).replace(b"\0", b"\1")

    def load(self, offset, length):
        return bytes(self.pages[offset:offset + length])

    def pread(self, offset, length):
        return os.pread(self.file, length, offset)

    def splice_out(self, offset, length):
        os.lseek(self.local, 0, os.SEEK_SET)
        return os.pread(self.local, os.sendfile(self.local, self.file, offset, length), 0)

    def store(self, offset, data):
        self.pages[offset:offset + len(data)] = data
        self.is_dirty = True

    def pwrite(self, offset, data):
        assert os.pwrite(self.file, data, offset) == len(data)

    def read_into(self, offset, data):
        os.pwrite(self.other, data, 0)
        assert os.preadv(self.other, [self.pages[offset:offset + len(data)]], 0) == len(data)
        self.is_dirty = True

    def copy_in(self, offset, data):
        os.pwrite(self.other, data, 0)
        assert os.copy_file_range(self.other, self.file, len(data), 0, offset) == len(data)

    def splice_in(self, offset, data):
        os.pwrite(self.local, data, 0)
        os.lseek(self.file, offset, os.SEEK_SET)
        assert os.sendfile(self.file, self.local, 0, len(data)) == len(data)

    def append(self, _end, data):
        with open(self.path, "ab", buffering=0) as log:
            assert log.write(data) == len(data)

    def ftruncate(self, size):
        os.ftruncate(self.file, size)

    def truncate(self, size):
        os.truncate(self.path, size)

    def fallocate(self, size):
        os.posix_fallocate(self.file, 0, size)

    def check(self, offset, length):
        may_lag = time.monotonic() - self.model.last_outage < 10
        if may_lag:
            os.fstat(self.file)
        read = self.load if may_lag else self.draw.choice([self.load, self.load, self.pread, self.splice_out])
        expected, limit = self.expected[offset:offset + length], time.monotonic() + 30 * may_lag
        while (found := self.timed(read, offset, length)) != expected:
            assert time.monotonic() < limit, f"{self.path} at {offset}: {found} for {expected}; {self.history[-9:]}"
            time.sleep(0.05)

    def change_bytes(self):
        # Most of the trouble is in the last page.
        offset = max(HEAD, self.model.size - self.draw.randrange(self.draw.choice([100, 300, PAGE, 4 * PAGE])))
        length = self.draw.randint(1, self.draw.choice([40, 40, 40, 5000]))
        if self.try_lock(offset, length) and (length := min(length, self.model.size - offset)) > 0:
            self.check(offset, length)
            ways = [self.store] * 4 + [self.pwrite, self.read_into, self.read_into, self.copy_in, self.splice_in]
            self.expected[offset:offset + length] = data = self.noise(length)
            self.timed(self.draw.choice(ways), offset, data)

    def move_end(self):
        old, step = self.model.size, self.draw.randint(1, self.draw.choice([60, 60, 6000]))
        new = max(HEAD, old - step) if self.draw.random() < 0.25 else min(ROOM, old + step)
        if not self.try_lock(min(old, new), 0) or self.model.size != old:
            return
        size = self.draw.choice([lambda: os.fstat(self.file).st_size, lambda: os.lseek(self.file, 0, os.SEEK_END)])
        assert self.draw.random() < 0.7 or size() == old, f"{self.path} has {size()} bytes for {old}"
        if new <= old:
            self.timed(self.draw.choice([self.ftruncate, self.truncate]), new)
            self.expected[new:old] = bytes(old - new)
        elif self.draw.random() < 0.25:
            self.timed(self.draw.choice([self.ftruncate, self.truncate, self.fallocate]), new)
        else:
            self.expected[old:new] = data = self.noise(new - old)
            self.timed(self.draw.choice([self.pwrite, self.pwrite, self.append, self.copy_in]), old, data)
        self.model.size = new
        self.commit()

    def link(self):
        os.link(self.path, name := f"{self.path}.{os.getpid()}.link")
        os.unlink(name)

    def run(self):
        harmless = [
            lambda: os.stat(self.path),
            lambda: os.utime(self.file),
            lambda: os.chmod(self.file, self.draw.choice([0o644, 0o664])),
            lambda: os.close(os.open(self.path, os.O_RDONLY)),
            lambda: os.lseek(self.file, 0, os.SEEK_END),
            self.link,
        ]
        for _ in range(STEPS):
            steps = [self.change_bytes, self.move_end, self.draw.choice(harmless), self.commit, self.reopen]
            self.timed(*self.draw.choices(steps, [40, 15, 25, 15, 5]))


def run_round(seed, mounts, daemons):
    draw, paths = random.Random(seed), [f"{mount}/oracle-{seed}" for mount in mounts]
    with open(paths[0], "wb") as file:
        file.write(bytes(HEAD))
    model, expected = Model.from_buffer(mmap.mmap(-1, PAGE)), mmap.mmap(-1, ROOM)
    model.size = HEAD
    with tempfile.TemporaryFile() as locks:
        def work(nth, path):
            Worker(path, f"{seed} {nth}", model, expected, locks).run()
        workers = [start(work, nth, path) for nth, path in enumerate(paths * draw.choice([1, 2, 2]))]
        if draw.random() < 0.4:
            time.sleep(draw.random())
            model.note_outage()
            os.kill(daemon := draw.choice(daemons), signal.SIGSTOP)
            time.sleep(draw.choice([0.5, 3]))
            os.kill(daemon, signal.SIGCONT)
        finish(*workers)


if __name__ == "__main__":
    mounts, daemons = zip(*(word.rsplit(":", 1) for word in sys.argv[3:]))
    ends = time.monotonic() + float(sys.argv[2])
    for seed in itertools.takewhile(lambda _: time.monotonic() < ends, itertools.count(int(sys.argv[1]))):
        print("seed", seed, flush=True)
        run_round(seed, mounts, [int(daemon) for daemon in daemons])
