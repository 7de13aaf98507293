//! Kills the processes that keep a lost lock's descriptor open: see [`client::Client::watch_lock_holders`].
//!
//! Only the holder's own processes are killed. Otherwise a user could have root's daemon killed by sending it the descriptor.

use std::io;
use std::os::fd::{AsRawFd, RawFd};

use client::LockHolder;
use rustix::fs::Dev;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool;
use crate::caller::descriptors::{Kept, borrow_descriptor, path_of};
use crate::caller::syscall::is_our_proc;
use crate::caller::thread::{Thread, field, numbers};
use crate::confinement::squashed;

/// `_IOR('S', 0x52, u8)`. The mount asks itself this, to learn whether a descriptor has lost such a lock.
pub(crate) const ASK_LOST_LOCK: u32 = 2 << 30 | 1 << 16 | (b'S' as u32) << 8 | 0x52;

/// How long a look at all of a user's descriptors may take.
const SEARCH_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

/// Returns false if the mount cannot see the holder, or may not kill it.
pub(crate) async fn kill_lock_holder(holder: LockHolder, device: Option<Dev>) -> bool {
    let Some(device) = device.filter(|_| holder.pid != 0 && is_our_proc()) else {
        return false;
    };
    let kill_all = move || {
        let processes = numbers("/proc").filter_map(Pid::from_raw);
        Vec::from_iter(processes.map(|process| kill_if_holding(process, holder, device)))
    };
    let outcomes = blocking_pool::run(0, SEARCH_TIMEOUT, kill_all).await;
    // Any other error means that a process has exited, or has closed a descriptor.
    let is_denied =
        |outcome: &io::Result<()>| matches!(outcome, Err(it) if it.kind() == io::ErrorKind::PermissionDenied);
    outcomes.is_some_and(|outcomes| !outcomes.iter().any(is_denied))
}

fn kill_if_holding(process: Pid, holder: LockHolder, device: Dev) -> io::Result<()> {
    // It is opened first, so that the signal cannot go to a later process with the same id.
    let (handle, thread) = (pidfd_open(process, PidfdFlags::empty())?, Thread(process.as_raw_pid() as u32));
    let status = thread.status()?;
    let uids = field(&status, "Uid:").unwrap_or_default();
    if uids.split_whitespace().next().and_then(|uid| uid.parse().ok()).map(squashed) != Some(holder.user) {
        return Ok(());
    }
    for number in numbers(&format!("/proc/{}/fd", thread.0)) {
        let is_on_file = Kept::behind(thread, number).is_ok_and(|it| it.is((Some(device), holder.file)));
        if is_on_file && has_lost_lock(thread, number, device)? {
            tracing::warn!(
                pid = thread.0,
                user = holder.user,
                "killing a process that has kept a lost lock open for a minute, and so stops other users"
            );
            return Ok(pidfd_send_signal(&handle, Signal::KILL)?);
        }
    }
    Ok(())
}

/// The process may have opened the file by itself, to read it or to wait for the lock.
#[allow(unsafe_code, reason = "no library of ours has a safe form of this call")]
fn has_lost_lock(process: Thread, number: RawFd, device: Dev) -> io::Result<bool> {
    run_apart(move || {
        let (file, mut answer) = (borrow_descriptor(process, number)?, 0u8);
        // The process could have put a device there, to which root must send nothing.
        if Kept::at(&path_of(&file))?.device != device {
            return Ok(false);
        }
        // SAFETY: the buffer has the size that the command declares.
        let length = unsafe { libc::ioctl(file.as_raw_fd(), ASK_LOST_LOCK as _, &raw mut answer) };
        if length < 0 { Err(io::Error::last_os_error()) } else { Ok(answer != 0) }
    })
}
