//! Finds the users for whom a caller may be working: see [`Principals`].
//!
//! A command that one user has started as another keeps at least one of these traces, unless it sheds them all:
//!
//! | trace | example |
//! |---|---|
//! | its real or saved uid | a set-user-id program |
//! | the uid of an ancestor | `flock LOCKFILE sudo command` |
//! | the uid of its session's leader, or its audit login uid | a command whose parent has exited |
//! | a descriptor of a locked file, which it or an ancestor has inherited | a daemon that keeps the lock alive |
//!
//! No user can put any of these on a process that is not that user's own descendant, so nobody can stop a stranger's
//! writes by losing a lock. A caller that the mount cannot see may be working for anyone.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, RawFd};

use client::Principals;
use protocol::FileId;
use rustix::fs::Dev;

use crate::caller::blocking_pool;
use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::descriptors::{Kept, borrow_descriptor, run_apart};
use crate::caller::last_request::{Caller, Thread};
use crate::caller::syscall::is_our_proc;
use crate::volume::Volume;

/// `_IOR('S', 0x52, u32)`. The mount asks itself this, to learn which user opened a descriptor.
pub(crate) const ASK_OPENER: u32 = 2 << 30 | 4 << 16 | (b'S' as u32) << 8 | 0x52;

/// A caller with more ancestors than this may be working for anyone.
const ANCESTORS_MAX: usize = 256;
/// This much of a process's `status` has its parent and its uids, however long its name is.
const STATUS_HEAD: usize = 320;
/// How many of each process's descriptors are looked at, lowest first. Inherited ones have low numbers.
const DESCRIPTORS_MAX: usize = 1024;

impl Volume {
    /// `is_lasting` if the answer will be kept with a descriptor, and so must be right for locks that are taken later.
    pub(crate) async fn principals(&self, caller: &Caller, is_lasting: bool) -> Principals {
        let locks = self.client.guarding_locks_of_others(caller.uid);
        if locks.is_empty() && !is_lasting {
            return Principals::default();
        }
        let (thread, device) = (caller.thread.filter(|_| is_our_proc()), self.device.get().copied());
        let look = move || {
            let mut found = Principals::default();
            if thread.and_then(|thread| trace(thread, device, &locks, &mut found)).is_none() {
                found.add_unknown();
            }
            found
        };
        blocking_pool::run(caller.uid, JOB_TIMEOUT, look).await.unwrap_or_else(|| {
            let mut unknown = Principals::default();
            unknown.add_unknown();
            unknown
        })
    }
}

/// `None` if the line of ancestors cannot be followed to its end. This can block.
fn trace(
    thread: Thread,
    device: Option<Dev>,
    locks: &BTreeSet<(u32, FileId)>,
    found: &mut Principals,
) -> Option<()> {
    // A process that has not logged in shows the highest number, and a kernel without auditing has no such file.
    let login = fs::read_to_string(format!("/proc/{}/loginuid", thread.0)).unwrap_or_default();
    login.parse().into_iter().filter(|&uid| uid != u32::MAX).for_each(|uid| found.add(uid));

    // If an ancestor exits meanwhile, its children have a new parent by the second try.
    let line = ancestors(thread).or_else(|| ancestors(thread))?;
    let mut leaders = BTreeSet::from_iter(line.iter().map(|process| process.session));
    leaders.retain(|&leader| line.iter().all(|process| process.id.0 != leader));
    let leaders = Vec::from_iter(leaders.into_iter().filter_map(|leader| Process::read(Thread(leader))));
    line.iter().chain(&leaders).flat_map(|process| &process.uids).for_each(|&uid| found.add(uid));

    let suspects = Vec::from_iter(locks.iter().filter(|&&(holder, _)| !found.may_include(holder)));
    for process in line.iter().filter(|_| !suspects.is_empty()) {
        for number in descriptors(process.id) {
            let Ok(kept) = Kept::behind(process.id, number) else { continue };
            let is_on_file = |file| (Some(kept.device), kept.file) == (device, file);
            let holders = Vec::from_iter(suspects.iter().filter(|&&&(_, file)| is_on_file(file)));
            if !holders.is_empty() {
                // The process may have opened the file by itself, to read it or to wait for the lock.
                let opener = opener(process.id, number, kept.device).ok();
                let inherited = holders.iter().filter(|(holder, _)| opener.is_none_or(|it| it == *holder));
                inherited.for_each(|(holder, _)| found.add(*holder));
            }
        }
    }
    Some(())
}

struct Process {
    id: Thread,
    /// Real, effective, saved, and for the file system.
    uids: Vec<u32>,
    /// Zero at the top of the mount's process namespace.
    parent: u32,
    session: u32,
}

impl Process {
    #[allow(unsafe_code, reason = "a library's process id cannot be zero, as a session's can")]
    fn read(id: Thread) -> Option<Self> {
        let mut status = [0; STATUS_HEAD];
        let length = fs::File::open(format!("/proc/{}/status", id.0)).ok()?.read(&mut status).ok()?;
        let status = String::from_utf8_lossy(&status[..length]);
        let numbers = |field: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap_or_default();
            line.split_whitespace().filter_map(|number| number.parse().ok())
        };
        // SAFETY: no memory is involved.
        let session = unsafe { libc::getsid(id.0.try_into().ok()?) }.try_into().ok()?;
        Some(Self { id, uids: numbers("Uid:").collect(), parent: numbers("PPid:").next()?, session })
    }
}

/// The thread itself comes first.
fn ancestors(thread: Thread) -> Option<Vec<Process>> {
    let mut line = vec![Process::read(thread)?];
    while let Some(parent) = line.last().map(|process| process.parent).filter(|&parent| parent != 0) {
        line.push(Process::read(Thread(parent)).filter(|_| line.len() < ANCESTORS_MAX)?);
    }
    Some(line)
}

fn descriptors(process: Thread) -> impl Iterator<Item = RawFd> {
    let entries = fs::read_dir(format!("/proc/{}/fd", process.0)).into_iter().flatten().flatten();
    entries.take(DESCRIPTORS_MAX).filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

#[allow(unsafe_code, reason = "no library of ours has a safe form of this call")]
fn opener(process: Thread, number: RawFd, device: Dev) -> io::Result<u32> {
    run_apart(move || {
        let (file, mut opener) = (borrow_descriptor(process, number)?, 0u32);
        // The process could have put a device there, to which root must send nothing.
        if Kept::at(format!("/proc/thread-self/fd/{}", file.as_raw_fd()).as_ref())?.device != device {
            return Err(io::Error::other("the descriptor now leads to another file system"));
        }
        // SAFETY: the buffer has the size that the command declares.
        let length = unsafe { libc::ioctl(file.as_raw_fd(), ASK_OPENER as _, &raw mut opener) };
        if length < 0 { Err(io::Error::last_os_error()) } else { Ok(opener) }
    })
}
