//! Whether the process behind a request still lives: see [`Liveness`].
//!
//! It is the process that counts, because a thread may exit and leave asynchronous I/O behind. A process that has
//! vanished, or is a zombie, is dead. Nothing here can block.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;

use client::Liveness;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

use crate::caller::last_request::Caller;
use crate::caller::thread::Thread;

impl Caller {
    /// A caller that the mount cannot see counts as alive. So does the kernel, which writes mapped pages back.
    pub(crate) fn liveness(&self) -> Liveness {
        let Some(thread) = self.thread.and_then(|thread| Pid::from_raw(thread.0.try_into().ok()?)) else {
            return Liveness::default();
        };
        // Most requests never ask.
        let process = OnceLock::new();
        Liveness::new(move || is_alive(thread, process.get_or_init(|| process_of(thread)).as_ref()))
    }
}

/// False once the kernel has ended the connection, as `umount -f` makes it. It has then failed every call under way,
/// and no process waits for the mount any more.
pub(crate) fn is_connected(connection: &OwnedFd) -> bool {
    // With no event asked for, only the end is reported.
    let mut polled = [PollFd::new(connection, PollFlags::empty())];
    let _ = poll(&mut polled, Some(&Timespec::default()));
    !polled[0].revents().contains(PollFlags::ERR)
}

/// `None` if the thread has gone, or the mount has no descriptor to spare.
fn process_of(thread: Pid) -> Option<OwnedFd> {
    let open = |process| pidfd_open(process, PidfdFlags::empty()).ok();
    // Only a process's first thread has the process's own id.
    open(thread).or_else(|| open(Thread(thread.as_raw_pid().unsigned_abs()).process().ok()?))
}

fn is_alive(thread: Pid, process: Option<&OwnedFd>) -> bool {
    // A pidfd is readable once all the threads of its process have exited.
    let exited =
        process.and_then(|it| poll(&mut [PollFd::new(it, PollFlags::IN)], Some(&Timespec::default())).ok());
    exited.map_or_else(|| test_kill_process(thread) != Err(Errno::SRCH), |ready| ready == 0)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use futures::FutureExt;
    use rustix::process::{WaitId, WaitIdOptions, waitid};

    use super::*;

    fn liveness_of(thread: u32) -> Liveness {
        Caller { thread: Some(Thread(thread)), uid: 0, gid: 0, previous: None }.liveness()
    }

    fn lives(liveness: &Liveness) -> bool {
        liveness.clone().scope(async { Liveness::check().is_ok() }).now_or_never().unwrap()
    }

    #[test]
    fn a_zombie_and_a_process_that_has_vanished_are_dead() {
        let mut child = Command::new("sleep").arg("1000").spawn().unwrap();
        let liveness = liveness_of(child.id());
        assert!(lives(&liveness));
        child.kill().unwrap();
        waitid(WaitId::Pid(Pid::from_child(&child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        assert!(!lives(&liveness) && !lives(&liveness_of(child.id())));
        child.wait().unwrap();
        assert!(!lives(&liveness) && !lives(&liveness_of(child.id())));
    }

    #[test]
    fn a_process_outlives_the_thread_that_made_the_request() {
        let in_thread = || {
            let own_directory = std::fs::read_link("/proc/thread-self").unwrap();
            let liveness = liveness_of(own_directory.file_name().unwrap().to_str().unwrap().parse().unwrap());
            assert!(lives(&liveness));
            liveness
        };
        assert!(lives(&std::thread::spawn(in_thread).join().unwrap()));
    }
}
