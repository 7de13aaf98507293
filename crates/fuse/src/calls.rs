//! Which system call a request comes from, and which path that was given.
//!
//! The kernel does not say, but the caller sleeps until it is answered, and `/proc` shows where. That takes the
//! right to trace the caller: root has it, and so has its own user unless Yama forbids it.
//!
//! Every look can block, so each runs in [`isolation`].

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use client::namespace::MAX_WALK;
use fuser::Errno;
use protocol::FileId;

use crate::descriptors::Kept;
use crate::isolation::{self, JOB_TIMEOUT, OPTIONAL_JOB_TIMEOUT};
use crate::trails::{Caller, Thread};
use crate::volume::Result;

/// A caller may not have gone to sleep yet. It is looked at this often, and this many times.
const GLANCE: Duration = Duration::from_millis(1);
const MAX_GLANCES: usize = 60_000;

/// All that is shown of a thread that is not asleep.
const RUNNING: &str = "running\n";

const LONGEST_PATH: usize = libc::PATH_MAX as usize;

/// A system call that a thread is asleep in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub number: libc::c_long,
    arguments: [u64; 6],
}

impl Call {
    /// None if the thread is in no call, as in a page fault, or if the mount may not look. Fails if the look is blocked.
    pub(crate) async fn of(caller: &Caller) -> Result<Option<Self>> {
        let Some(thread) = caller.thread else { return Ok(None) };
        for _ in 0..MAX_GLANCES {
            match isolation::require(caller.uid, JOB_TIMEOUT, move || shown(thread)).await?.as_deref() {
                Some(RUNNING) => tokio::time::sleep(GLANCE).await,
                line => return Ok(line.and_then(Self::parse)),
            }
        }
        tracing::warn!("failed a request, because its caller has had no processor on which to go to sleep");
        Err(Errno::EIO.into())
    }

    /// The same, if it can be seen in a moment.
    pub(crate) fn at_once(caller: &Caller) -> Option<Option<Self>> {
        let Some(thread) = caller.thread else { return Some(None) };
        let line = isolation::run_at_once(caller.uid, move || shown(thread))?;
        (line.as_deref() != Some(RUNNING)).then(|| line.as_deref().and_then(Self::parse))
    }

    /// False if the thread is surely in no such call. Does not wait for it to sleep, but can block.
    pub(crate) fn may_be(thread: Thread, is_such: fn(&Self) -> bool) -> bool {
        shown(thread).is_some_and(|line| line == RUNNING || Self::parse(&line).as_ref().is_some_and(is_such))
    }

    /// False if that is not sure. This can block.
    pub(crate) fn is_in_plain_read(thread: Thread) -> bool {
        shown(thread).as_deref().and_then(Self::parse).is_some_and(|call| call.is_plain_read())
    }

    /// Whether the kernel sends all of this call's reads to the mount.
    pub(crate) fn is_plain_read(&self) -> bool {
        use libc::{SYS_execve, SYS_execveat, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_read, SYS_readv};
        [SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2, SYS_execve, SYS_execveat]
            .contains(&self.number)
    }

    pub(crate) fn is_resize(&self) -> bool {
        matches!(self.number, libc::SYS_truncate | libc::SYS_ftruncate | libc::SYS_fallocate)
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

    pub(crate) fn is_rename(&self) -> bool {
        match self.number {
            libc::SYS_renameat2 => true,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename | libc::SYS_renameat => true,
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

    /// The path that a `truncate` was given, as another process would follow it. This can wait for a page fault.
    pub(crate) fn truncated_path(&self, thread: Thread) -> Option<PathBuf> {
        let path = read_path(thread, self.arguments[0])?;
        let (start, rest) = path.strip_prefix("/").map_or(("cwd", &*path), |rest| ("root", rest));
        Some(Path::new(&format!("/proc/{}/{start}", thread.0)).join(rest))
    }

    /// Which argument is the call's first path, if it has one. Its starting directory, if any, comes just before.
    #[rustfmt::skip]
    #[allow(non_upper_case_globals, reason = "they are the kernel's names")]
    fn path_place(&self) -> Option<usize> {
        use libc::*;
        let place = match self.number {
            SYS_chdir | SYS_execve | SYS_statfs | SYS_truncate | SYS_getxattr | SYS_lgetxattr | SYS_listxattr
            | SYS_llistxattr | SYS_setxattr | SYS_lsetxattr => 0,
            SYS_openat | SYS_openat2 | SYS_statx | SYS_newfstatat | SYS_faccessat | SYS_faccessat2
            | SYS_readlinkat | SYS_mkdirat | SYS_mknodat | SYS_unlinkat | SYS_renameat2 | SYS_linkat
            | SYS_fchmodat | SYS_fchownat | SYS_utimensat => 1,
            SYS_symlinkat => 2,
            #[cfg(target_arch = "x86_64")]
            SYS_open | SYS_creat | SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_mkdir | SYS_rmdir
            | SYS_unlink | SYS_rename | SYS_link | SYS_chmod | SYS_chown | SYS_lchown => 0,
            #[cfg(target_arch = "x86_64")]
            SYS_symlink | SYS_renameat => 1,
            _ => return None,
        };
        Some(place)
    }

    /// The directory that the relative path at this place starts from. Its number may be another file system's.
    fn start(&self, thread: Thread, place: usize) -> Option<FileId> {
        let link = match place.checked_sub(1).map(|before| self.descriptor(before)) {
            None | Some(libc::AT_FDCWD) => format!("/proc/{}/cwd", thread.0),
            Some(directory) => format!("/proc/{}/fd/{directory}", thread.0),
        };
        Kept::at(link.as_ref()).ok().map(|kept| kept.file)
    }

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let mut call = Self { number: words.next()?.parse().ok()?, arguments: [0; 6] };
        let mut next = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
        for argument in &mut call.arguments {
            *argument = next()?;
        }
        // A 32-bit program numbers its calls differently. A worker of `io_uring` has no stack of a program's, and shows
        // the call in which it was made.
        let stack = next()?;
        (stack > u64::from(u32::MAX)).then_some(call)
    }
}

/// A system call, and its path if it is known to have one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Glance {
    call: Call,
    path: Option<PathBuf>,
    /// Where that starts, if it is relative. `chdir` and `dup2` move it between calls that look alike.
    start: Option<FileId>,
}

impl Glance {
    /// None if the caller is not yet asleep in a call, or if the mount may not look just now.
    pub(crate) async fn at(caller: &Caller) -> Option<Self> {
        let thread = caller.thread?;
        let look = move || {
            let call = Call::parse(&shown(thread)?)?;
            let place = call.path_place();
            let path = place.and_then(|place| read_path(thread, call.arguments[place]));
            let is_relative = path.as_deref().is_some_and(Path::is_relative);
            let start = place.filter(|_| is_relative).and_then(|place| call.start(thread, place));
            Some(Self { call, path, start })
        };
        isolation::run(caller.uid, OPTIONAL_JOB_TIMEOUT, look).await?
    }

    pub(crate) fn is_below(&self, directory: &Path) -> bool {
        self.path.as_ref().is_some_and(|path| path.starts_with(directory))
    }

    pub(crate) fn starts_at(&self, directory: FileId) -> bool {
        self.start == Some(directory)
    }

    /// The names that the kernel will probably look up, if its walk has begun at this mount point or elsewhere.
    pub(crate) fn names_below(&self, mount_point: Option<&Path>) -> Vec<Vec<u8>> {
        let Some(path) = &self.path else { return Vec::new() };
        let path = mount_point.and_then(|top| path.strip_prefix(top).ok()).unwrap_or(path);
        if path.is_absolute() { Vec::new() } else { names(path).take(MAX_WALK).collect() }
    }

    /// Those that it will probably look up after this one.
    pub(crate) fn names_after(&self, name: &[u8]) -> Vec<Vec<u8>> {
        let all = self.path.iter().flat_map(|path| names(path));
        all.skip_while(|other| other != name).skip(1).take(MAX_WALK).collect()
    }
}

fn names(path: &Path) -> impl Iterator<Item = Vec<u8>> {
    let names = path.components().filter(|part| matches!(part, Component::Normal(_) | Component::ParentDir));
    names.map(|name| name.as_os_str().as_bytes().to_vec())
}

fn read_path(thread: Thread, address: u64) -> Option<PathBuf> {
    let mut bytes = [0; LONGEST_PATH];
    let length = File::open(format!("/proc/{}/mem", thread.0)).ok()?.read_at(&mut bytes, address).ok()?;
    Some(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes[..length]).ok()?.to_bytes()).into())
}

fn shown(thread: Thread) -> Option<String> {
    /// If `/proc` is of another process namespace than the mount, a caller's id leads to a stranger there.
    static IS_OUR_PROC: LazyLock<bool> = LazyLock::new(|| {
        std::fs::read_link("/proc/self").is_ok_and(|own| own == Path::new(&std::process::id().to_string()))
    });
    IS_OUR_PROC.then(|| std::fs::read_to_string(format!("/proc/{}/syscall", thread.0)).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_sleeps_in_a_system_call_has_one() {
        let call = Call::parse("40 0x4 0x1f 0x0 0x8000 0x0 0x0 0x7ffcb7c90f18 0x7f768389f2ad\n").unwrap();
        assert_eq!((call.number, call.descriptor(1)), (40, 31));
        assert_eq!(Call::parse("-1 0x7ffcb7c90f18 0x7f768389f2ad\n"), None);
        assert_eq!(Call::parse("77 0x4 0x1f 0x0 0x8000 0x0 0x0 0x0 0x0\n"), None);
        assert_eq!(Call::parse("running\n"), None);
    }
}
