"""Reads and writes that are not `pread` and `pwrite`: Linux AIO as libaio makes it, io_uring and `sendfile`."""
import contextlib, ctypes, errno, functools, mmap, os, platform, select, struct, subprocess

libc = ctypes.CDLL(None, use_errno=True)
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = {'x86_64': (206, 209, 208), 'aarch64': (0, 2, 4)}[platform.machine()]
URING_SETUP, URING_ENTER = 425, 426
RWF_NOAPPEND = 0x20


def address(buffer): return ctypes.addressof(ctypes.c_char.from_buffer(buffer))

def result(n):
    if n < 0: raise OSError(-n, os.strerror(-n))
    return n

def syscall(*args):
    while (n := libc.syscall(*map(ctypes.c_long, args))) < 0 and ctypes.get_errno() == errno.EINTR: pass
    return result(n if n >= 0 else -ctypes.get_errno())


@functools.cache
def context(pid):
    handle = ctypes.c_long()
    syscall(IO_SETUP, 1, ctypes.addressof(handle))
    return handle.value

def libaio(writes, fd, where, n, at):
    request, event = bytearray(struct.pack('QIIHhIQQqQII', 0, 0, 0, writes, 0, fd, where, n, at, 0, 0, 0)), bytearray(32)
    requests = ctypes.c_void_p(address(request))
    syscall(IO_SUBMIT, context(os.getpid()), 1, ctypes.addressof(requests))
    while not syscall(IO_GETEVENTS, context(os.getpid()), 1, 1, address(event), 0): pass
    return result(struct.unpack('QQqq', event)[2])


@functools.cache
def ring(pid):
    """A ring of one entry. Gives its descriptor, its queues, that entry, and the offsets of the fields that are used."""
    params = bytearray(120)
    fd = syscall(URING_SETUP, 1, address(params))
    submit, complete = struct.unpack_from('7I', params, 40), struct.unpack_from('6I', params, 80)
    return fd, mmap.mmap(fd, 4096), mmap.mmap(fd, 64, offset=0x10000000), submit[1], complete[0], complete[1], complete[5]

def uring(writes, fd, where, n, at):
    handle, queues, entry, submitted, seen, completed, results = ring(os.getpid())
    def get(field): return struct.unpack_from('I', queues, field)[0]
    struct.pack_into('BBHiQQI', entry, 0, 22 + writes, 0, 0, fd, at, where, n)
    struct.pack_into('I', queues, submitted, get(submitted) + 1)
    while get(seen) == get(completed): syscall(URING_ENTER, handle, 1, 1, 1, 0, 0)
    n, = struct.unpack_from('i', queues, results + get(seen) % 2 * 16 + 8)
    struct.pack_into('I', queues, seen, get(seen) + 1)
    return result(n)


def moves_position(way, data): return way in (None, 'writev') or way == 'RWF_APPEND' and len(data) % 2


def write(way, fd, data, at):
    """`at` is None for an append."""
    if way == 'RWF_APPEND': return os.pwritev(fd, [data], -1 if moves_position(way, data) else 0, os.RWF_APPEND)
    if way == 'RWF_NOAPPEND': return os.pwritev(fd, [data], at, RWF_NOAPPEND)
    if way == 'writev':  # each piece in a page of its own
        step = len(data) // 600 + 1
        return os.writev(fd, [bytearray(data[i:i + step]) for i in range(0, len(data), step)])
    if not way: return os.write(fd, data) if at is None else os.pwrite(fd, data, at)
    buffer = mmap.mmap(-1, len(data))
    buffer.write(data)
    return dict(libaio=libaio, uring=uring)[way](True, fd, address(buffer), len(data), at or 0)


def sync(only_its_range, fd):
    wait_write_wait = 7
    if libc.sync_file_range(fd, ctypes.c_long(0), ctypes.c_long(0), wait_write_wait) if only_its_range else libc.syncfs(fd): result(-ctypes.get_errno())


def place_of_slow_death(pid: int) -> str | None:
    """Where in the kernel a killed child is waiting, if it is still there after 5 s."""
    with contextlib.suppress(OSError), open(os.pidfd_open(pid), 'rb') as process:
        if not select.select([process], [], [], 5)[0]: return open(f'/proc/{pid}/wchan').read()
    return None


def read_mapped(pages, n, at):
    """The kernel makes the copy, so that a page that would raise SIGBUS gives EFAULT instead."""
    with open(os.memfd_create('copy'), 'rb') as copy, memoryview(pages)[at:at + n] as view:
        if os.write(copy.fileno(), view) < n: result(-errno.EFAULT)
        return os.pread(copy.fileno(), n, 0)


def write_mapped(pages: mmap.mmap, data: bytes, at: int) -> None:
    """Stores in the same way, and waits for `msync`."""
    with open(os.memfd_create('copy'), 'rb') as copy, memoryview(pages)[at:at + len(data)] as view:
        os.write(copy.fileno(), data)
        if os.preadv(copy.fileno(), [view], 0) < len(data): result(-errno.EFAULT)
    pages.flush()


def read(way, fd, n, at):
    """Goes on after a short read, so that only a result of 0 counts as the end of the file."""
    def once(n, at):
        if way == 'sendfile':
            with open(os.memfd_create('copy'), 'rb') as copy: return os.pread(copy.fileno(), os.sendfile(copy.fileno(), fd, at, n), 0)
        buffer = mmap.mmap(-1, n)
        return buffer[:dict(libaio=libaio, uring=uring)[way](False, fd, address(buffer), n, at)]
    if not way: return os.pread(fd, n, at)
    got = b''
    while len(got) < n and (more := once(n - len(got), at + len(got))): got += more
    return got


def extents(fd: int) -> list[tuple[int, int]]:
    """The ranges that SEEK_DATA and SEEK_HOLE give as data."""
    found, end = [], 0
    try:
        while True: found.append((at := os.lseek(fd, end, os.SEEK_DATA), end := os.lseek(fd, at, os.SEEK_HOLE)))
    except OSError as e:
        if e.errno != errno.ENXIO: raise
    return found


def tool(*words: str) -> str:
    """Runs a program. If it fails, this raises the error that its message names, or else EIO."""
    r = subprocess.run(words, capture_output=True, text=True)
    if r.returncode: raise OSError(next((n for n in errno.errorcode if os.strerror(n) in r.stderr), errno.EIO), r.stderr)
    return r.stdout
