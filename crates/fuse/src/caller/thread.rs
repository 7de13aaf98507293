//! A calling thread, and what `/proc` shows of it.

use std::ops::Range;
use std::os::fd::RawFd;
use std::{fs, io};

use rustix::fs::{Dev, major, minor};
use rustix::process::Pid;

/// A thread that makes system calls on the mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Thread(pub u32);

impl Thread {
    pub(crate) fn current() -> Self {
        Self(rustix::thread::gettid().as_raw_pid().unsigned_abs())
    }

    /// Whether it belongs to the mount's own process.
    #[allow(unsafe_code, reason = "no library of ours wraps this call")]
    pub(crate) fn is_ours(self) -> bool {
        // SAFETY: no signal is sent. `/proc` would not do, because it may be another process namespace's.
        unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), self.0, 0) == 0 }
    }

    /// Whether its id is in use. This cannot block.
    pub(crate) fn exists(self) -> bool {
        let id = self.0.try_into().ok().and_then(Pid::from_raw);
        id.is_some_and(|id| rustix::process::test_kill_process(id) != Err(rustix::io::Errno::SRCH))
    }

    /// Its `status` file. The name in it is any 15 bytes, which need not be UTF-8.
    pub(crate) fn status(self) -> io::Result<String> {
        fs::read(format!("/proc/{}/status", self.0))
            .map(|status| String::from_utf8_lossy(&status).into_owned())
    }

    /// Reading it can wait for a page fault.
    pub(crate) fn memory(self) -> io::Result<fs::File> {
        fs::File::open(format!("/proc/{}/mem", self.0))
    }

    /// The addresses at which it can store to files of this device. This can block.
    pub(crate) fn shared_mappings(self, device: Dev) -> io::Result<Vec<Range<u64>>> {
        let device = format!("{:02x}:{:02x}", major(device), minor(device));
        let addresses = |line: &str| {
            let mut words = line.split(' ');
            let (range, rights, on) = (words.next()?.split_once('-')?, words.next()?, words.nth(1)?);
            (on == device && rights.contains('w') && rights.ends_with('s')).then_some(())?;
            Some(u64::from_str_radix(range.0, 16).ok()?..u64::from_str_radix(range.1, 16).ok()?)
        };
        let maps = fs::read(format!("/proc/{}/maps", self.0))?;
        Ok(String::from_utf8_lossy(&maps).lines().filter_map(addresses).collect())
    }

    /// The position of one of its descriptors. The kernel does not send it with a seek, but shows it without waiting for its
    /// lock. The caller chooses the number, though, and some other kinds of descriptor can block.
    pub(crate) fn position(self, descriptor: RawFd) -> Option<u64> {
        field(&self.fdinfo(descriptor).ok()?, "pos:")?.parse().ok()
    }

    /// The inode number of a descriptor's file. Linux shows it from 5.14 on.
    pub(crate) fn inode(self, descriptor: RawFd) -> Option<u64> {
        field(&self.fdinfo(descriptor).ok()?, "ino:")?.parse().ok()
    }

    pub(crate) fn fdinfo(self, descriptor: RawFd) -> io::Result<String> {
        fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", self.0))
    }

    /// Whether one of its descriptors was opened through a read-only mount, such as a container's bind mount.
    pub(crate) fn is_on_read_only_mount(self, descriptor: RawFd) -> io::Result<bool> {
        let (shown, mounts) = (self.fdinfo(descriptor)?, fs::read(format!("/proc/{}/mountinfo", self.0))?);
        Ok(String::from_utf8_lossy(&mounts).lines().any(|line| {
            let mut words = line.split(' ');
            words.next() == field(&shown, "mnt_id:")
                && words.nth(4).is_some_and(|options| options.starts_with("ro"))
        }))
    }

    /// Whether it has a shared mapping of this inode that it may store to. This can wait for the lock of its address space.
    pub(crate) fn may_store_to(self, inode: u64) -> io::Result<bool> {
        let (mappings, inode) = (fs::read(format!("/proc/{}/maps", self.0))?, inode.to_string());
        Ok(String::from_utf8_lossy(&mappings).lines().any(|line| {
            let mut words = line.split(' ');
            words.nth(1).is_some_and(|rights| rights.contains('w') && rights.ends_with('s'))
                && words.nth(2) == Some(&inode)
        }))
    }

    /// Its `RLIMIT_FSIZE`.
    pub(crate) fn size_limit(self) -> io::Result<u64> {
        let limits = fs::read_to_string(format!("/proc/{}/limits", self.0))?;
        let soft = field(&limits, "Max file size").and_then(|both| both.split_whitespace().next());
        Ok(soft.and_then(|soft| soft.parse().ok()).unwrap_or(u64::MAX))
    }

    pub(crate) fn process(self) -> io::Result<Pid> {
        let process = field(&self.status()?, "Tgid:").and_then(|number| number.parse().ok());
        process.and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// Whether it is past the point of running its own code again. This can block too.
    pub(crate) fn is_exiting(self) -> bool {
        const PF_EXITING: u64 = 4;
        self.stat_field(6).is_none_or(|flags| flags & PF_EXITING != 0)
    }

    /// This can block too.
    pub(crate) fn is_dumping_core(self) -> bool {
        const PF_DUMPCORE: u64 = 0x200;
        self.stat_field(6).is_some_and(|flags| flags & PF_DUMPCORE != 0)
    }

    /// The clock ticks that it has spent in its own code. None if it has gone. This can block too.
    pub(crate) fn user_ticks(self) -> Option<u64> {
        self.stat_field(11)
    }

    /// A number from its `stat` file, counted from the field after its name.
    pub(crate) fn stat_field(self, place: usize) -> Option<u64> {
        stat_field(&fs::read(format!("/proc/{0}/task/{0}/stat", self.0)).ok()?, place)
    }
}

/// A number from the text of a `stat` file, counted from the field after the thread's name.
pub(crate) fn stat_field(shown: &[u8], place: usize) -> Option<u64> {
    let after_name = str::from_utf8(shown.rsplit(|&byte| byte == b')').next()?).ok()?;
    after_name.split_whitespace().nth(place)?.parse().ok()
}

/// The rest of the line that starts with `name`, in a file of `/proc`.
pub(crate) fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

/// The names in a directory of `/proc` that are numbers.
pub(crate) fn numbers(directory: &str) -> impl Iterator<Item = i32> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}
