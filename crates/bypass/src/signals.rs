//! Keeps the program's signal handlers out of a call, as the kernel does.
//!
//! A handler may leave by `siglongjmp`. The annex would then go on with a buffer that the program has reused, and
//! write over what the program writes next. Or the position would have moved past bytes that were never written.
//!
//! Another thread may give any signal a handler at any time. So a call that takes the shortcut blocks them all, and lets none
//! through until it is over. If one has come that will end the program, the call fails early, so Ctrl-C still ends a stalled call.

use std::{mem, ptr};

/// These are raised by the instruction that is running, and blocking one kills the process.
const SYNCHRONOUS: [i32; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];

/// Without a handler, these end no program.
const HARMLESS: [i32; 7] =
    [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];

/// Runs `work` with the signals that have a handler blocked. Their handlers run as this returns, and may never
/// come back, so `work` must have cleaned up by then, and must not unwind. It needs [`HeldSignals`] for more than plain system calls.
pub fn deferring_handlers<T: Copy>(work: impl FnOnce() -> T) -> T {
    // SAFETY: signal sets and actions are plain data, `errno` is this thread's own, and its mask is put back.
    unsafe {
        let errno = *libc::__errno_location();
        let (mut handled, mut usual) = (mem::zeroed(), mem::zeroed());
        libc::sigemptyset(&mut handled);
        for signal in (1..=libc::SIGRTMAX()).filter(|signal| !SYNCHRONOUS.contains(signal)) {
            let mut action: libc::sigaction = mem::zeroed();
            let is_known = libc::sigaction(signal, ptr::null(), &mut action) == 0;
            if is_known && ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction) {
                libc::sigaddset(&mut handled, signal);
            }
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &handled, &mut usual);
        // libc refuses to tell of the signals that it keeps for itself.
        *libc::__errno_location() = errno;
        let result = work();
        let errno = *libc::__errno_location();
        libc::pthread_sigmask(libc::SIG_SETMASK, &usual, ptr::null_mut());
        *libc::__errno_location() = errno;
        result
    }
}

/// Proof that this thread has all signals blocked. Dropping it leaves them so, for [`deferring_handlers`] to put right.
#[derive(Clone)]
pub struct HeldSignals {
    before: libc::sigset_t,
}

impl HeldSignals {
    /// Blocks them. It leaves `errno` alone.
    pub fn hold() -> Self {
        let mut all = empty_set();
        // SAFETY: it only changes the set. To add the signals one by one would fail for those that libc keeps for itself.
        unsafe {
            libc::sigfillset(&mut all);
            SYNCHRONOUS.into_iter().for_each(|signal| _ = libc::sigdelset(&mut all, signal));
        }
        Self { before: change_mask(libc::SIG_BLOCK, &all) }
    }

    /// Handlers run as this returns, and may never come back. It leaves `errno` as it was.
    pub fn release(self) {
        // SAFETY: `errno` is this thread's own.
        unsafe {
            let errno = *libc::__errno_location();
            change_mask(libc::SIG_SETMASK, &self.before);
            *libc::__errno_location() = errno;
        }
    }

    /// Whether one has come that will end the program once they are released. None ends a namespace's first process.
    pub(crate) fn is_end_due(&self) -> bool {
        let is_fatal = |signal: i32| {
            !has(&self.before, signal) && !HARMLESS.contains(&signal) && action_of(signal) == libc::SIG_DFL
        };
        pending().any(is_fatal) && std::process::id() != 1
    }
}

fn empty_set() -> libc::sigset_t {
    // SAFETY: a signal set is plain data, and zeros are the empty one.
    unsafe { mem::zeroed() }
}

fn has(set: &libc::sigset_t, signal: i32) -> bool {
    // SAFETY: it only reads the set.
    unsafe { libc::sigismember(set, signal) == 1 }
}

fn members(set: libc::sigset_t) -> impl Iterator<Item = i32> {
    (1..=libc::SIGRTMAX()).filter(move |&signal| has(&set, signal))
}

/// The blocked signals that have come for this thread or its process.
fn pending() -> impl Iterator<Item = i32> {
    let mut set = empty_set();
    // SAFETY: it only fills the set.
    unsafe { libc::sigpending(&mut set) };
    members(set)
}

fn action_of(signal: i32) -> libc::sighandler_t {
    // SAFETY: an action is plain data, and none is changed.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action.sa_sigaction
    }
}

/// Returns the mask as it was.
fn change_mask(how: i32, set: &libc::sigset_t) -> libc::sigset_t {
    let mut before = empty_set();
    // SAFETY: the mask is this thread's own.
    unsafe { libc::pthread_sigmask(how, set, &mut before) };
    before
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    static HAS_RUN: AtomicBool = AtomicBool::new(false);

    extern "C" fn handle(_: i32) {
        HAS_RUN.store(true, SeqCst);
    }

    /// D3.
    #[test]
    fn a_handler_that_is_installed_during_a_call_is_held_back() {
        let held = super::HeldSignals::hold();
        // SAFETY: the handler only sets a flag, and nothing else in these tests uses the signal.
        unsafe {
            libc::signal(libc::SIGUSR2, libc::SIG_DFL);
            libc::raise(libc::SIGUSR2);
            assert_eq!(held.is_end_due(), std::process::id() != 1);
            libc::signal(libc::SIGUSR2, handle as *const () as libc::sighandler_t);
        }
        assert!(!held.is_end_due() && !HAS_RUN.load(SeqCst));
        held.release();
        assert!(HAS_RUN.load(SeqCst));
    }
}
