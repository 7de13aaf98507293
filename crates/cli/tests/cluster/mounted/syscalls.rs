//! The system calls that the standard library lacks.

#![allow(unsafe_code, reason = "these are bare system calls")]

use std::ffi::CString;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr;

use io_uring::{IoUring, opcode, types::Fd};

fn check(result: impl Into<i64>) -> io::Result<()> {
    if result.into() < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// `fcntl` with a lock. Returns the lock as the call left it.
pub fn lock(file: &File, command: i32, kind: i32, range: Range<i64>) -> io::Result<libc::flock> {
    let (l_start, l_len) = (range.start, range.end - range.start);
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
    // SAFETY: the lock commands take a pointer to one `flock`.
    check(unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) }).map(|()| lock)
}

/// Maps the start of a file, and lends the bytes to `touch`.
pub fn with_map(file: &File, length: usize, flags: i32, touch: impl FnOnce(&mut [u8])) -> io::Result<()> {
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: the mapping is new, is used only if it was made, and outlives the slice.
    unsafe {
        let start = libc::mmap(ptr::null_mut(), length, access, flags, file.as_raw_fd(), 0);
        check(if start == libc::MAP_FAILED { -1 } else { 0 })?;
        touch(std::slice::from_raw_parts_mut(start.cast(), length));
        check(libc::munmap(start, length))
    }
}

/// Makes an asynchronous write from an address that is not mapped, and returns its result.
pub fn write_asynchronously_from_nowhere(file: &File, offset: i64) -> io::Result<i64> {
    const WRITE: u16 = 1;
    // SAFETY: a write changes no memory.
    unsafe { submit_and_wait(WRITE, file, (8, 100), offset) }
}

/// One of the writes of an `io_submit`, with its `RWF_*` flags.
pub struct AsyncWrite<'a> {
    pub file: &'a File,
    pub bytes: &'a [u8],
    pub offset: u64,
    pub flags: i32,
}

/// Submits the writes together, as `libaio` does. Returns their results, in the order in which they ended.
pub fn write_asynchronously(writes: &[AsyncWrite]) -> Vec<i64> {
    const WRITE: u16 = 1;
    let (mut context, mut events, count) = (0u64, vec![[0i64; 4]; writes.len()], writes.len() as i64);
    // SAFETY: an `iocb` is plain integers, and every pointer is to memory of the size that the call expects.
    unsafe {
        let requests = Vec::from_iter(writes.iter().map(|write| {
            let mut request: libc::iocb = std::mem::zeroed();
            (request.aio_lio_opcode, request.aio_rw_flags) = (WRITE, write.flags);
            (request.aio_fildes, request.aio_offset) = (write.file.as_raw_fd() as u32, write.offset as i64);
            (request.aio_buf, request.aio_nbytes) = (write.bytes.as_ptr() as u64, write.bytes.len() as u64);
            request
        }));
        let pointers = Vec::from_iter(&requests);
        check(libc::syscall(libc::SYS_io_setup, count, &raw mut context)).unwrap();
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, count, pointers.as_ptr()), count);
        assert_eq!(
            libc::syscall(libc::SYS_io_getevents, context, count, count, events.as_mut_ptr(), 0i64),
            count
        );
        check(libc::syscall(libc::SYS_io_destroy, context)).unwrap();
    }
    events.iter().map(|event| event[2]).collect()
}

/// Writes through `io_uring`, with `RWF_*` flags.
pub fn write_by_ring(file: &File, bytes: &[u8], offset: u64, flags: i32) {
    let write = opcode::Write::new(Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
    // SAFETY: the bytes outlive the write.
    let written = unsafe { run_by_ring(&write.offset(offset).rw_flags(flags).build()) };
    assert_eq!(written.unwrap(), bytes.len());
}

/// The same with `O_NONBLOCK` and `O_DIRECT`, so that the kernel does not poll first.
pub fn write_unpolled(file: &File, bytes: &[u8], offset: u64, flags: i32) {
    rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::NONBLOCK | rustix::fs::OFlags::DIRECT).unwrap();
    write_by_ring(file, bytes, offset, flags);
}

/// The same, linked behind an `fsync`. The kernel's worker goes on from that to the write, and does not poll either.
pub fn write_behind_fsync(file: &File, bytes: &[u8], offset: u64, flags: i32) {
    let (mut ring, file) = (IoUring::new(2).unwrap(), Fd(file.as_raw_fd()));
    let write = opcode::Write::new(file, bytes.as_ptr(), bytes.len() as u32).offset(offset).rw_flags(flags);
    let steps = [opcode::Fsync::new(file).build().flags(io_uring::squeue::Flags::IO_LINK), write.build()];
    // SAFETY: the bytes outlive the write.
    unsafe { ring.submission().push_multiple(&steps) }.unwrap();
    while ring.completion().len() < steps.len() {
        let _may_be_interrupted = ring.submit_and_wait(steps.len());
    }
    assert_eq!(Vec::from_iter(ring.completion().map(|done| done.result())), [0, bytes.len() as i32]);
}

pub fn writev_by_ring(file: &File, buffers: &[io::IoSlice]) -> usize {
    let write = opcode::Writev::new(Fd(file.as_raw_fd()), buffers.as_ptr().cast(), buffers.len() as u32);
    // SAFETY: an `IoSlice` is an `iovec`, and the buffers outlive the write.
    unsafe { run_by_ring(&write.build()) }.unwrap()
}

/// Has `io_uring` make a write on this thread, on its way out of `call`, which must make `trigger` readable. With no
/// bytes, it is from an address that is not mapped. Returns its result.
pub fn write_by_ring_after(
    trigger: &impl AsRawFd,
    call: impl FnOnce(),
    file: &File,
    bytes: Option<&[u8]>,
    offset: u64,
) -> i32 {
    writes_by_ring_after(trigger, call, &[(file, bytes, offset)])
}

/// The same for several writes in a row. Returns the last one's result.
pub fn writes_by_ring_after(
    trigger: &impl AsRawFd,
    call: impl FnOnce(),
    writes: &[(&File, Option<&[u8]>, u64)],
) -> i32 {
    let mut steps = vec![opcode::PollAdd::new(Fd(trigger.as_raw_fd()), libc::POLLIN as u32).build()];
    for &(file, bytes, offset) in writes {
        // Any other write is left to a worker.
        rustix::fs::fcntl_setfl(file, rustix::fs::fcntl_getfl(file).unwrap() | rustix::fs::OFlags::DIRECT)
            .unwrap();
        let (start, length) =
            bytes.map_or((ptr::dangling(), 100), |bytes| (bytes.as_ptr(), bytes.len() as u32));
        let before = steps.pop().unwrap().flags(io_uring::squeue::Flags::IO_LINK);
        steps
            .extend([before, opcode::Write::new(Fd(file.as_raw_fd()), start, length).offset(offset).build()]);
    }
    let mut ring = IoUring::new(steps.len() as u32).unwrap();
    // SAFETY: the bytes outlive the writes.
    unsafe { ring.submission().push_multiple(&steps) }.unwrap();
    ring.submit().unwrap();
    call();
    ring.submit_and_wait(steps.len()).unwrap();
    ring.completion().last().unwrap().result()
}

pub fn truncate_by_ring(file: &File, size: u64) -> io::Result<()> {
    // SAFETY: no memory is involved.
    unsafe { run_by_ring(&opcode::Ftruncate::new(Fd(file.as_raw_fd()), size).build()) }.map(drop)
}

/// The operation must be free to use the memory that it names.
unsafe fn run_by_ring(operation: &io_uring::squeue::Entry) -> io::Result<usize> {
    let mut ring = IoUring::new(1)?;
    // SAFETY: the caller's promise.
    unsafe { ring.submission().push(operation) }.unwrap();
    ring.submit_and_wait(1)?;
    let result = ring.completion().next().unwrap().result();
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))
}

/// Reads as `libaio` does.
pub fn read_asynchronously(file: &File, offset: i64) -> io::Result<Vec<u8>> {
    const READ: u16 = 0;
    let mut bytes = [0; 100];
    // SAFETY: the buffer outlives the read.
    let length = unsafe { submit_and_wait(READ, file, (bytes.as_mut_ptr() as u64, 100), offset) }?;
    let length = usize::try_from(length).map_err(|_| io::Error::from_raw_os_error(-length as i32))?;
    Ok(bytes[..length].to_vec())
}

/// The operation must be free to use `buffer`, which is an address and a length.
unsafe fn submit_and_wait(operation: u16, file: &File, buffer: (u64, u64), offset: i64) -> io::Result<i64> {
    let (mut context, mut event) = (0u64, [0i64; 4]);
    // SAFETY: an `iocb` is plain integers, and every pointer is to a local of the size that the call expects.
    unsafe {
        let mut request: libc::iocb = std::mem::zeroed();
        request.aio_lio_opcode = operation;
        request.aio_fildes = file.as_raw_fd() as u32;
        ((request.aio_buf, request.aio_nbytes), request.aio_offset) = (buffer, offset);
        check(libc::syscall(libc::SYS_io_setup, 1i64, &raw mut context))?;
        check(libc::syscall(libc::SYS_io_submit, context, 1i64, [&raw mut request].as_ptr()))?;
        check(libc::syscall(libc::SYS_io_getevents, context, 1i64, 1i64, &raw mut event, 0i64))?;
        check(libc::syscall(libc::SYS_io_destroy, context))?;
    }
    Ok(event[2])
}

/// Reads through `io_uring`.
pub fn read_by_ring(file: &File, offset: u64) -> io::Result<Vec<u8>> {
    let (mut ring, mut bytes) = (IoUring::new(1)?, [0; 100]);
    let read = opcode::Read::new(Fd(file.as_raw_fd()), bytes.as_mut_ptr(), 100).offset(offset).build();
    // SAFETY: the buffer outlives the read.
    unsafe { ring.submission().push(&read) }.unwrap();
    ring.submit_and_wait(1)?;
    let length = ring.completion().next().unwrap().result();
    Ok(bytes[..usize::try_from(length).unwrap()].to_vec())
}

/// Sends a small file into a pipe, and returns what comes out.
pub fn read_by_sendfile(file: &File) -> io::Result<Vec<u8>> {
    let (mut exit, entrance) = io::pipe()?;
    let mut bytes = vec![0; rustix::fs::sendfile(&entrance, file, Some(&mut 0), 1 << 15)?];
    exit.read_exact(&mut bytes).map(|()| bytes)
}

/// Likewise, by `splice`.
pub fn read_by_splice(file: &File) -> io::Result<Vec<u8>> {
    let (mut exit, entrance) = io::pipe()?;
    let (source, target) = (file.as_raw_fd(), entrance.as_raw_fd());
    // SAFETY: the one pointer is to an offset that outlives the call.
    let length = unsafe { libc::splice(source, &mut 0, target, ptr::null_mut(), 1 << 15, 0) };
    check(length as i64)?;
    let mut bytes = vec![0; length as usize];
    exit.read_exact(&mut bytes).map(|()| bytes)
}

/// Sends a small file into a pipe, from an offset that only the kernel touches. Returns how much was sent.
pub fn send_from(file: &File, offset: &mut [u8]) -> io::Result<isize> {
    let ((_exit, entrance), offset) = (io::pipe()?, offset[..8].as_mut_ptr().cast());
    // SAFETY: the offset has room for an `off_t`.
    let length = unsafe { libc::sendfile(entrance.as_raw_fd(), file.as_raw_fd(), offset, 1 << 15) };
    check(length as i64).map(|()| length)
}

/// Calls `copy_file_range` until it reports the end.
pub fn copy_to_end(source: &File, target: &File) -> io::Result<()> {
    while rustix::fs::copy_file_range(source, None, target, None, 1 << 30)? > 0 {}
    Ok(())
}

/// Waits until a thread or process is in this system call, and waiting for a mount to answer.
pub fn wait_until_in(call: i64, thread: u32) {
    wait_until_asleep(call, thread, &["request_wait_answer", "fuse"]);
}

/// The same for a read, which may also be waiting at the gate.
pub fn wait_until_in_or_at_gate(call: i64, thread: u32) {
    wait_until_asleep(call, thread, &["request_wait_answer", "fuse", "fanotify"]);
}

/// The same for a call that waits for a page to be written back.
pub fn wait_until_in_write_back(call: i64, thread: u32) {
    wait_until_asleep(call, thread, &["folio_wait", "wait_on_page"]);
}

fn wait_until_asleep(call: i64, thread: u32, places: &[&str]) {
    let is_in_call = || {
        let [doing, place] = ["syscall", "wchan"]
            .map(|file| std::fs::read_to_string(format!("/proc/{thread}/{file}")).unwrap());
        // A kernel that hides its symbols gives 0.
        let is_with_mount = places.iter().any(|it| place.contains(it)) || place == "0";
        Ok(doing.starts_with(&format!("{call} ")) && is_with_mount)
    };
    harness::wait_until("a system call to block", is_in_call).unwrap();
}

pub fn this_thread() -> u32 {
    // SAFETY: it takes nothing, and cannot fail.
    unsafe { libc::gettid() as u32 }
}

pub fn this_core() -> usize {
    // SAFETY: it takes nothing.
    unsafe { libc::sched_getcpu() as usize }
}

/// Keeps this thread on one core, under a scheduling policy.
pub fn confine_to(core: usize, policy: i32) -> io::Result<()> {
    // SAFETY: a set of cores is plain bits, and both pointers are to locals of the types that the calls expect.
    unsafe {
        let mut cores: libc::cpu_set_t = std::mem::zeroed();
        libc::CPU_SET(core, &mut cores);
        check(libc::sched_setaffinity(0, size_of_val(&cores), &cores))?;
        check(libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }))
    }
}

/// The mode of whatever a path leads to from a directory. Even the unused arguments are the same each time.
pub fn stat_at(directory: &File, path: &std::ffi::CStr) -> io::Result<u32> {
    stat_by_address(directory, path.as_ptr().cast())
}

/// The same for a path that another thread may rewrite meanwhile. It must end with a zero.
pub fn stat_at_shared(directory: &File, path: &[std::sync::atomic::AtomicU8]) -> io::Result<u32> {
    stat_by_address(directory, path.as_ptr().cast())
}

fn stat_by_address(directory: &File, path: *const u8) -> io::Result<u32> {
    // SAFETY: zeros are a valid `stat`.
    let mut found: libc::stat = unsafe { std::mem::zeroed() };
    let (from, none) = (i64::from(directory.as_raw_fd()), 0_i64);
    // SAFETY: only the kernel follows the path's pointer, and `found` outlives the call.
    check(unsafe { libc::syscall(libc::SYS_newfstatat, from, path, &raw mut found, none, none, none) })?;
    Ok(found.st_mode)
}

/// Makes `descriptor` another for `file`, though a thread may be using it.
pub fn redirect(descriptor: &File, file: &File) {
    // SAFETY: it takes no pointer, and both descriptors stay open.
    assert!(unsafe { libc::dup2(file.as_raw_fd(), descriptor.as_raw_fd()) } >= 0);
}

/// Has the kernel check this thread's access to files as another user's, for the length of `work`.
pub fn as_user<T>(user: u32, work: impl FnOnce() -> T) -> T {
    // SAFETY: it takes no pointer, and affects only this thread.
    let become_user = |user| unsafe { libc::setfsuid(user) } as u32;
    let own = become_user(user);
    let outcome = work();
    become_user(own);
    outcome
}

/// Runs `work` on a new thread that is this user, with a group of the same number and these supplementary groups.
pub fn as_user_in<T: Send>(user: u32, groups: &[u32], work: impl FnOnce() -> T + Send) -> T {
    let become_user = || {
        // SAFETY: the list outlives the call. Unlike libc's wrappers, the bare calls affect only this thread.
        unsafe {
            check(libc::syscall(libc::SYS_setgroups, groups.len(), groups.as_ptr())).unwrap();
            check(libc::syscall(libc::SYS_setresgid, user, user, user)).unwrap();
            check(libc::syscall(libc::SYS_setresuid, user, user, user)).unwrap();
        }
        work()
    };
    std::thread::scope(|scope| scope.spawn(become_user).join().unwrap())
}

/// Gives this thread, and what it starts, a copy of the mount namespace.
pub fn leave_mount_namespace() -> io::Result<()> {
    // SAFETY: it takes no pointer, and affects only this thread.
    check(unsafe { libc::unshare(libc::CLONE_NEWNS) })
}

/// Writes a whole file out, and waits for that.
pub fn sync_file_range(file: &File) -> io::Result<()> {
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: no memory is involved.
    check(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) })
}

/// Truncates by name, with no descriptor.
pub fn truncate(path: &Path, size: u64) -> io::Result<()> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: the path ends with a zero, and outlives the call.
    check(unsafe { libc::truncate(path.as_ptr(), size as i64) })
}

/// The process runs on, but nobody else can trace it.
pub fn attach_debugger(process: u32) -> io::Result<()> {
    // SAFETY: no memory is involved.
    check(unsafe { libc::ptrace(libc::PTRACE_SEIZE, process, 0usize, 0usize) } as i32)
}

/// A `struct file_handle`.
#[repr(C)]
pub struct Handle {
    length: u32,
    kind: i32,
    bytes: [u8; 128],
}

impl Handle {
    pub fn of(path: &Path) -> io::Result<Self> {
        let (path, mut mount) = (CString::new(path.as_os_str().as_bytes())?, 0);
        let mut handle = Self { length: 128, kind: 0, bytes: [0; 128] };
        // SAFETY: the handle has the room that it declares, and every pointer outlives the call.
        let result = unsafe {
            libc::syscall(
                libc::SYS_name_to_handle_at,
                libc::AT_FDCWD,
                path.as_ptr(),
                &raw mut handle,
                &raw mut mount,
                0,
            )
        };
        check(result).map(|()| handle)
    }

    pub fn open(&self, mount: &Path, flags: i32) -> io::Result<File> {
        let (mount, flags) = (File::open(mount)?, flags | libc::O_CLOEXEC);
        // SAFETY: the call only reads the handle, and its result is a new descriptor.
        unsafe {
            let opened =
                libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), ptr::from_ref(self), flags);
            check(opened).map(|()| std::os::fd::FromRawFd::from_raw_fd(opened as i32))
        }
    }
}
