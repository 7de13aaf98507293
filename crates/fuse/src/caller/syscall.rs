//! Which system call a request comes from.
//!
//! The kernel does not say, but the caller sleeps until it is answered, and `/proc` shows where. That takes the
//! right to trace the caller: root has it, and so has its own user unless Yama forbids it.
//!
//! Most looks can block, and run in the [`blocking_pool`].

use std::cell::Cell;
use std::fs::File;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use client::namespace::Access;
use fuser::Errno;
use rustix::process::{Pid, test_kill_process};
use rustix::thread::CapabilitySet;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::caller::paths::PathArgument;
use crate::caller::thread::Thread;
use crate::failure::Result;

/// A caller may not have gone to sleep yet. It is looked at this often, and this many times.
const GLANCE: Duration = Duration::from_millis(1);
const MAX_GLANCES: usize = 60_000;
/// Only this many at a writer that is between two calls, because an `fsync` waits meanwhile.
const GLANCES_AT_A_WRITER: usize = 20;
/// A thread that reads requests looks only this many times, with no pause.
const MAX_YIELDS: usize = 8;

/// All that is shown of a thread that is not asleep.
const RUNNING: &str = "running\n";

/// The same on every architecture.
const SYS_GETXATTRAT: libc::c_long = 464;
const SYS_REMOVEXATTRAT: libc::c_long = 466;

/// glibc's `rename` uses it there, and the `libc` crate has no name for it.
#[cfg(target_arch = "aarch64")]
const SYS_RENAMEAT: libc::c_long = 38;

/// A system call that a thread is asleep in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub number: libc::c_long,
    arguments: [u64; 6],
    /// The length of the program's pointers, in bytes.
    pub word: usize,
}

impl Call {
    /// None if the thread is in no call, as in a page fault, or if the mount may not look. Fails if the look is blocked.
    pub(crate) async fn of(caller: &Caller) -> Result<Option<Self>> {
        let Some(thread) = caller.thread else { return Ok(None) };
        for _ in 0..MAX_GLANCES {
            match blocking_pool::require(caller.uid, JOB_TIMEOUT, move || Self::if_asleep(thread)).await? {
                None => tokio::time::sleep(GLANCE).await,
                Some(call) => return Ok(call),
            }
        }
        tracing::warn!("failed a request, because its caller has had no processor on which to go to sleep");
        Err(Errno::EIO.into())
    }

    /// The same, with no other thread's help if it can. Not for a `close`, which `execve` makes under the lock below.
    pub(crate) async fn soon(caller: &Caller) -> Result<Option<Self>> {
        match Self::at_once(caller) {
            Some(call) => Ok(call),
            None => Self::of(caller).await,
        }
    }

    /// The same for the caller of a write or a permission check, if that takes no waiting.
    ///
    /// The look needs a lock that `execve` takes only once the process's other threads have gone, and this caller cannot
    /// go until it is answered. A call that may be a 32-bit one takes a look at memory, which can block.
    pub(crate) fn at_once(caller: &Caller) -> Option<Option<Self>> {
        thread_local! {
            /// Opening the file costs more than reading it. It cannot be read once its thread has gone.
            static LAST: Cell<Option<(Thread, File)>> = const { Cell::new(None) };
        }
        let Some(thread) = caller.thread.filter(|_| is_our_proc()) else { return Some(None) };
        let kept = LAST.take().filter(|(last, _)| *last == thread).map(|(_, file)| file);
        let file = kept.or_else(|| File::open(format!("/proc/{}/syscall", thread.0)).ok())?;
        let mut line = [0; 256];
        for _ in 0..MAX_YIELDS {
            let length = file.read_at(&mut line, 0).ok()?;
            if line[..length] != *RUNNING.as_bytes() {
                LAST.set(Some((thread, file)));
                return Self::parse(str::from_utf8(&line[..length]).ok()?, |_| None).map(Some);
            }
            // This thread may have taken the processor on which the caller was about to go to sleep.
            std::thread::yield_now();
        }
        None
    }

    /// None while the thread runs. This can block.
    fn if_asleep(thread: Thread) -> Option<Option<Self>> {
        match shown(thread).as_deref() {
            Some(RUNNING) => None,
            line => Some(line.and_then(|line| Self::parse(line, |address| is_32_bit(thread, address)))),
        }
    }

    /// Whether the thread sleeps in no system call, and so in a page fault. This can block.
    pub(crate) fn is_in_none(thread: Thread) -> bool {
        shown(thread).is_some_and(|line| line.starts_with("-1 "))
    }

    /// Whether the thread sleeps in a system call, even one that cannot be decoded. A kernel thread, such as an NFS server's,
    /// never does. This can block.
    pub(crate) fn is_in_any(thread: Thread) -> bool {
        shown(thread).is_some_and(|line| Self::parse(&line, |_| Some(false)).is_some())
    }

    /// Whether the thread has gone, or sleeps in a fault or a common call that changes no attribute. This can block.
    pub(crate) fn has_left_change(thread: Thread) -> bool {
        use libc::{
            SYS_clock_nanosleep, SYS_fsync, SYS_futex, SYS_lseek, SYS_mmap, SYS_msync, SYS_sendfile,
            SYS_splice, SYS_wait4,
        };
        let others = [
            SYS_clock_nanosleep,
            SYS_fsync,
            SYS_futex,
            SYS_lseek,
            SYS_mmap,
            SYS_msync,
            SYS_sendfile,
            SYS_splice,
            SYS_wait4,
        ];
        let is_other = |call: Self| {
            call.is_plain_read() || call.is_64_bit_write() || call.is_poll() || others.contains(&call.number)
        };
        let has_gone = || {
            Pid::from_raw(thread.0.cast_signed())
                .is_some_and(|id| test_kill_process(id) == Err(rustix::io::Errno::SRCH))
        };
        shown(thread).map_or_else(has_gone, |line| {
            line.starts_with("-1 ") || Self::parse(&line, |_| None).is_some_and(is_other)
        })
    }

    /// False if the thread has gone, or sleeps anywhere else. This can block.
    pub(crate) fn may_be_in_open(thread: Thread) -> bool {
        // A worker of `io_uring` shows no call, but sleeps interruptibly when it is idle.
        let is_busy = || thread.status().is_ok_and(|status| !status.contains("\nState:\tS"));
        let line = shown(thread).filter(|line| !line.starts_with("-1 "));
        line.is_some_and(|line| {
            Self::parse(&line, |_| None).map_or_else(|| line == RUNNING || is_busy(), |call| call.is_open())
        })
    }

    /// Where the write to this inode began in which the thread sleeps. One that runs gets a moment to reach its next. This can block.
    pub(crate) fn start_of_waiting_write(thread: Thread, inode: u64) -> Option<u64> {
        let glance = || {
            Self::if_asleep(thread).or_else(|| {
                std::thread::sleep(GLANCE);
                None
            })
        };
        let call = (0..GLANCES_AT_A_WRITER).find_map(|_| glance())?.filter(Self::is_64_bit_write)?;
        (thread.inode(call.descriptor(0))? == inode).then(|| call.start_of_write(thread))?
    }

    /// False if that is not sure. This can block.
    pub(crate) fn is_in_plain_read(thread: Thread) -> bool {
        shown(thread).and_then(|line| Self::parse(&line, |_| None)).is_some_and(|call| call.is_plain_read())
    }

    /// The descriptor that the call is about. For a copy, that is the source.
    pub(crate) fn subject(&self) -> RawFd {
        self.descriptor(usize::from(self.number == libc::SYS_sendfile))
    }

    /// Whether the kernel sends all of this call's reads to the mount.
    pub(crate) fn is_plain_read(&self) -> bool {
        use libc::{SYS_execve, SYS_execveat, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_read, SYS_readv};
        [SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2, SYS_execve, SYS_execveat]
            .contains(&self.number)
    }

    pub(crate) fn is_64_bit_write(&self) -> bool {
        use libc::{SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_write, SYS_writev};
        self.word == 8
            && [SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2].contains(&self.number)
    }

    /// Whether it is a write that moves its descriptor's position.
    pub(crate) fn writes_at_position(&self) -> bool {
        let has_no_offset = self.arguments[3] == u64::MAX >> (64 - 8 * self.word);
        matches!(self.number, libc::SYS_write | libc::SYS_writev)
            || self.number == libc::SYS_pwritev2 && has_no_offset
    }

    /// Where a 64-bit write that is under way began, unless it appends. This can block.
    pub(crate) fn start_of_write(&self, thread: Thread) -> Option<u64> {
        if self.writes_at_position() { thread.position(self.descriptor(0)) } else { Some(self.argument(3)) }
    }

    /// Whether it is a write that names its offset.
    pub(crate) fn writes_at_offset(&self) -> bool {
        self.is_64_bit_write() && !self.writes_at_position()
    }

    /// Whether it writes bytes from another descriptor. No flag makes such a call append.
    pub(crate) fn is_open(&self) -> bool {
        match self.number {
            libc::SYS_openat | libc::SYS_openat2 | libc::SYS_open_by_handle_at => true,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open | libc::SYS_creat => true,
            _ => false,
        }
    }

    /// Whether it is an open that the file's size cannot matter to: write-only, not to append, and with 64-bit offsets.
    pub(crate) fn opens_only_to_overwrite(&self) -> bool {
        let flags = self.argument(2) as i32 & (libc::O_ACCMODE | libc::O_APPEND);
        self.number == libc::SYS_openat && self.word == 8 && flags == libc::O_WRONLY
    }

    pub(crate) fn is_copy(&self) -> bool {
        [libc::SYS_sendfile, libc::SYS_splice, libc::SYS_copy_file_range].contains(&self.number)
    }

    pub(crate) fn is_poll(&self) -> bool {
        match self.number {
            libc::SYS_ppoll | libc::SYS_pselect6 | libc::SYS_epoll_ctl | libc::SYS_epoll_pwait => true,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_poll | libc::SYS_select | libc::SYS_epoll_wait => true,
            _ => false,
        }
    }

    pub(crate) fn is_stat(&self) -> bool {
        match self.number {
            libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx => true,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_stat | libc::SYS_lstat => true,
            _ => false,
        }
    }

    pub(crate) fn is_removal_of_xattr(&self) -> bool {
        [libc::SYS_removexattr, libc::SYS_lremovexattr, libc::SYS_fremovexattr, SYS_REMOVEXATTRAT]
            .contains(&self.number)
    }

    /// Whether the kernel may want an ACL for its own sake, and not to check a permission. Overlayfs reads one to remove it.
    pub(crate) fn may_read_acl(&self) -> bool {
        const X32_BIT: libc::c_long = 1 << 30;
        [libc::SYS_getxattr, libc::SYS_lgetxattr, libc::SYS_fgetxattr, SYS_GETXATTRAT]
            .contains(&(self.number & !X32_BIT))
            || self.is_removal_of_xattr()
    }

    pub(crate) fn enters_directory(&self) -> bool {
        [libc::SYS_chdir, libc::SYS_fchdir, libc::SYS_chroot].contains(&self.number)
    }

    /// What an `access` asks about. None for `F_OK`, and for any other call.
    pub(crate) fn rights_in_question(&self) -> Option<Access> {
        let mode = match self.number {
            libc::SYS_faccessat | libc::SYS_faccessat2 => self.arguments[2],
            #[cfg(target_arch = "x86_64")]
            libc::SYS_access => self.arguments[1],
            _ => return None,
        };
        let rights = [(libc::R_OK, Access::READ), (libc::W_OK, Access::WRITE), (libc::X_OK, Access::EXECUTE)];
        rights
            .into_iter()
            .filter(|&(bit, _)| mode as i32 & bit != 0)
            .map(|(_, right)| right)
            .reduce(|a, b| a | b)
    }

    /// The path of a call that can report on a name without the service having judged it.
    pub(crate) fn path(&self) -> Option<PathArgument> {
        use libc::*;
        #[allow(non_upper_case_globals, reason = "they are the kernel's names")]
        let (start, address) = match self.number {
            SYS_faccessat
            | SYS_faccessat2
            | SYS_openat
            | SYS_openat2
            | SYS_open_tree
            | SYS_newfstatat
            | SYS_statx
            | SYS_readlinkat
            | SYS_mkdirat
            | SYS_name_to_handle_at => (self.descriptor(0), self.arguments[1]),
            #[cfg(target_arch = "x86_64")]
            SYS_access | SYS_open | SYS_stat | SYS_lstat | SYS_readlink | SYS_mkdir => {
                (AT_FDCWD, self.arguments[0])
            }
            _ => return None,
        };
        // Only for `access` does the last link decide anything.
        let stops = self.number == SYS_faccessat2 && self.arguments[3] as i32 & AT_SYMLINK_NOFOLLOW != 0;
        Some(PathArgument { start, address, follows_last_link: !stops })
    }

    pub(crate) fn is_rename(&self) -> bool {
        match self.number {
            libc::SYS_renameat2 => true,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename | libc::SYS_renameat => true,
            #[cfg(target_arch = "aarch64")]
            SYS_RENAMEAT => true,
            _ => false,
        }
    }

    pub(crate) fn argument(&self, place: usize) -> u64 {
        self.arguments[place]
    }

    /// The argument at this place, as a file descriptor.
    pub(crate) fn descriptor(&self, place: usize) -> RawFd {
        self.arguments[place] as RawFd
    }

    /// `is_32_bit` is given the address that follows the call's instruction.
    fn parse(line: &str, is_32_bit: impl FnOnce(u64) -> Option<bool>) -> Option<Self> {
        let mut words = line.split_ascii_whitespace();
        let mut call = Self { number: words.next()?.parse().ok()?, arguments: [0; 6], word: 8 };
        let mut next = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
        for argument in &mut call.arguments {
            *argument = next()?;
        }
        // A worker of `io_uring` has no stack of a program's, and shows the call in which it was made.
        let (stack, code) = (next().filter(|&stack| stack != 0)?, next()?);
        if stack.max(code) > u64::from(u32::MAX) || !is_32_bit(code)? {
            return Some(call);
        }
        Some(Self { number: from_i386(call.number)?, word: 4, ..call })
    }
}

/// The 64-bit call for each of an x86 program's 32-bit calls that the mount must know. Their descriptors, buffers and
/// flags are at the same places. Any other call counts as one that cannot be seen.
fn from_i386(number: libc::c_long) -> Option<libc::c_long> {
    Some(match number {
        4 => libc::SYS_write,
        146 => libc::SYS_writev,
        181 => libc::SYS_pwrite64,
        334 => libc::SYS_pwritev,
        379 => libc::SYS_pwritev2,
        #[cfg(target_arch = "x86_64")]
        33 => libc::SYS_access,
        307 => libc::SYS_faccessat,
        439 => libc::SYS_faccessat2,
        55 | 221 => libc::SYS_fcntl,
        248 => libc::SYS_io_submit,
        235..=237 | SYS_REMOVEXATTRAT => libc::SYS_removexattr,
        _ => return None,
    })
}

/// Whether the call that returns to this address was a 32-bit one. A 64-bit program can have its stack and code low too.
/// None if that cannot be told. This can wait for a page fault.
fn is_32_bit(thread: Thread, address: u64) -> Option<bool> {
    // The kernel has a 32-bit `sysenter` or `syscall` return as if it had been the first of these.
    const INT_80: [u8; 2] = [0xcd, 0x80];
    const SYSCALL: [u8; 2] = [0x0f, 0x05];
    let (address, mut instruction) =
        (address.checked_sub(2).filter(|_| cfg!(target_arch = "x86_64"))?, [0; 2]);
    let read = move || {
        thread.memory()?.read_exact_at(&mut instruction, address)?;
        Ok(instruction)
    };
    // The program may be a file on this mount.
    run_apart(read).ok().filter(|found| [INT_80, SYSCALL].contains(found)).map(|found| found == INT_80)
}

/// Whether the kernel names every caller to the mount, and the mount may trace them all.
pub(crate) fn can_trace_everyone() -> bool {
    /// The inode number of the first process namespace, in which every process has an id.
    const OUTERMOST: u64 = 0xEFFF_FFFC;
    static CAN: LazyLock<bool> = LazyLock::new(|| {
        rustix::fs::stat("/proc/self/ns/pid").is_ok_and(|namespace| namespace.st_ino == OUTERMOST)
            && shown(Thread(1)).is_some()
    });
    *CAN
}

/// A guess that costs no look.
pub(crate) fn can_probably_trace(caller: &Caller) -> bool {
    static HAS_RIGHT: LazyLock<bool> = LazyLock::new(|| {
        rustix::thread::capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_PTRACE))
    });
    caller.thread.is_some() && is_our_proc() && *HAS_RIGHT
}

/// If `/proc` is of another process namespace than the mount, a caller's id leads to a stranger there.
pub(crate) fn is_our_proc() -> bool {
    static IS_OUR_PROC: LazyLock<bool> = LazyLock::new(|| {
        std::fs::read_link("/proc/self").is_ok_and(|own| own == Path::new(&std::process::id().to_string()))
    });
    *IS_OUR_PROC
}

fn shown(thread: Thread) -> Option<String> {
    is_our_proc().then(|| std::fs::read_to_string(format!("/proc/{}/syscall", thread.0)).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_sleeps_in_a_system_call_has_one() {
        let parse = |line| Call::parse(line, |_| None);
        let call = parse("40 0x4 0x1f 0x0 0x8000 0x0 0x0 0x7ffcb7c90f18 0x7f768389f2ad\n").unwrap();
        assert_eq!((call.number, call.descriptor(1)), (40, 31));
        assert_eq!(parse("-1 0x7ffcb7c90f18 0x7f768389f2ad\n"), None);
        assert_eq!(parse("77 0x4 0x1f 0x0 0x8000 0x0 0x0 0x0 0x0\n"), None);
        assert_eq!(parse("running\n"), None);
    }

    #[test]
    fn a_low_stack_does_not_make_a_call_a_32_bit_one() {
        let parse = |is_32_bit| Call::parse("4 0x3 0x8 0x1 0x0 0x0 0x0 0xffd0f18 0x804900c\n", |_| is_32_bit);
        assert_eq!(parse(Some(true)).map(|call| (call.number, call.word)), Some((libc::SYS_write, 4)));
        assert_eq!(parse(Some(false)).map(|call| (call.number, call.word)), Some((4, 8)));
        assert_eq!(parse(None), None);
    }
}
