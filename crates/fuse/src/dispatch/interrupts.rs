//! Giving up on a request because its caller was signalled.
//!
//! Once the mount has read a request, its caller cannot even be killed until there is a reply. The kernel
//! does report a signal, but only the first, and without saying which. Programs do not expect `EINTR` from a
//! disk, so that report ends only a wait for a lock. For all else the mount looks, while a request is slow,
//! whether a signal is pending that will end the caller.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use client::Handle;
use fuser::{Errno, RequestId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::caller::last_request::{Caller, Thread};
use crate::failure::Result;
use crate::ops::open::EXIT_STALL_MAX;

/// How often a slow request's caller is looked at.
const PATIENCE: Duration = Duration::from_millis(250);

/// The signals that end no process by default.
const HARMLESS: [i32; 8] = [
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGSTOP,
    libc::SIGTSTP,
    libc::SIGTTIN,
    libc::SIGTTOU,
    libc::SIGURG,
    libc::SIGWINCH,
];

/// The requests that end at the kernel's report of a signal.
#[derive(Clone, Default)]
pub(crate) struct Interrupts(Arc<Mutex<HashMap<RequestId, oneshot::Sender<()>>>>);

impl Interrupts {
    /// Starts to listen for a report about one request.
    pub(crate) fn listen(&self, request: RequestId) -> Interrupt {
        let (report, reported) = oneshot::channel();
        self.0.lock().insert(request, report);
        Interrupt { all: self.clone(), request, reported }
    }

    /// Passes on the kernel's report.
    pub(crate) fn report(&self, request: RequestId) {
        self.0.lock().remove(&request);
    }
}

/// One request's place among the [`Interrupts`].
pub(crate) struct Interrupt {
    all: Interrupts,
    request: RequestId,
    /// Closed by the report.
    reported: oneshot::Receiver<()>,
}

impl Drop for Interrupt {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.request);
    }
}

/// What makes the mount abandon a request.
pub(crate) enum GiveUpOn {
    /// Any signal.
    Signal(Interrupt),
    /// A signal that ends this thread.
    Death(Thread),
    /// The same, once this file's buffered writes can no longer land over those of the thread's successor.
    DeathInClose(Thread, Handle),
    /// Any signal, once the request is slow: the best that can be done for a caller that we cannot see.
    SignalIfSlow(Interrupt),
    /// The request runs until it ends by itself.
    Nothing,
}

impl GiveUpOn {
    /// Waits for the signal.
    pub(crate) async fn signalled(&mut self) {
        match self {
            Self::Signal(interrupt) => drop((&mut interrupt.reported).await),
            Self::SignalIfSlow(interrupt) => {
                tokio::time::sleep(4 * PATIENCE).await;
                drop((&mut interrupt.reported).await);
            }
            Self::Nothing => std::future::pending().await,
            Self::DeathInClose(thread, handle) => {
                Box::pin(Self::Death(*thread).signalled()).await;
                handle.leave_buffered_writes(EXIT_STALL_MAX).await;
            }
            Self::Death(thread) => loop {
                tokio::time::sleep(PATIENCE).await;
                if thread.status().is_ok_and(|status| is_doomed(&status)) {
                    return;
                }
            },
        }
    }
}

/// For a guest's question. A guest keeps all signals blocked during a call. So this gives up for one that would end it once
/// that is over, and the guest finds out whether it will.
pub(crate) async fn unless_guest_may_end(
    caller: &Caller,
    work: impl Future<Output = client::Result<()>>,
) -> Result<()> {
    let may_end = |thread: Thread| thread.status().is_ok_and(|status| has_fatal_signal(&status, false));
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(PATIENCE, &mut work).await {
            Ok(outcome) => return Ok(outcome?),
            Err(_) if caller.thread.is_some_and(may_end) => return Err(Errno::EINTR.into()),
            Err(_) => {}
        }
    }
}

/// Whether a thread's `/proc` status shows a pending signal that will end it.
fn is_doomed(status: &str) -> bool {
    has_fatal_signal(status, true)
}

fn has_fatal_signal(status: &str, heeds_mask: bool) -> bool {
    let set = |field: &str| {
        let mask = status.lines().find_map(|line| line.strip_prefix(field));
        mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0)
    };
    let harmless: u64 = HARMLESS.iter().map(|signal| 1 << (signal - 1)).sum();
    let blocked = if heeds_mask { set("SigBlk:") } else { 0 };
    let survivable = blocked | set("SigIgn:") | set("SigCgt:") | harmless;
    (set("SigPnd:") | set("ShdPnd:")) & !survivable != 0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn status(pending: i32, caught: i32) -> String {
        let (pending, caught) = (1u64 << (pending - 1), 1u64 << (caught - 1));
        format!(
            "Name:\tx\nSigPnd:\t0\nShdPnd:\t{pending:016x}\nSigBlk:\t0\nSigIgn:\t0\nSigCgt:\t{caught:016x}\n"
        )
    }

    #[test]
    fn only_a_signal_that_ends_the_caller_dooms_it() {
        assert!(is_doomed(&status(libc::SIGKILL, libc::SIGALRM)));
        assert!(is_doomed(&status(libc::SIGQUIT, libc::SIGALRM)));
        assert!(!is_doomed(&status(libc::SIGALRM, libc::SIGALRM)));
        assert!(!is_doomed(&status(libc::SIGTSTP, libc::SIGALRM)));
    }
}
