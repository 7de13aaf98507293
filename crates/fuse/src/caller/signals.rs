//! Whether a signal is pending that will end a caller.

use std::time::Duration;

use fuser::Errno;

use crate::caller::last_request::Caller;
use crate::caller::thread::{Thread, field};
use crate::failure::Result;

/// How often a slow request's caller is looked at.
pub(crate) const SIGNAL_POLL: Duration = Duration::from_millis(250);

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

/// For a guest's question. A guest keeps all signals blocked during a call. So this gives up for one that would end it once
/// that is over, and the guest finds out whether it will.
pub(crate) async fn unless_guest_may_end<T>(
    caller: &Caller,
    work: impl Future<Output = client::Result<T>>,
) -> Result<T> {
    let may_end = |thread: Thread| thread.status().is_ok_and(|status| has_fatal_signal(&status, false));
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(SIGNAL_POLL, &mut work).await {
            Ok(outcome) => return Ok(outcome?),
            Err(_) if caller.thread.is_some_and(may_end) => return Err(Errno::EINTR.into()),
            Err(_) => {}
        }
    }
}

/// Whether a thread's `/proc` status shows a pending signal that will end it.
pub(crate) fn is_doomed(status: &str) -> bool {
    has_fatal_signal(status, true)
}

fn has_fatal_signal(status: &str, heeds_mask: bool) -> bool {
    let set =
        |name| field(status, name).and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0);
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
