//! Keeps the program's signal handlers out of a call, as the kernel does.
//!
//! A handler may leave by `siglongjmp`. The annex would then go on with a buffer that the program has reused, and
//! write over what the program writes next. Signals with no handler stay open, so Ctrl-C still ends a stalled call.
//!
//! Another thread may give one of those a handler during the call. So while the annex has the buffer they are blocked too,
//! and each is let through only after it has come, and has been seen to have no handler.

use std::{mem, ptr};

/// These are raised by the instruction that is running, and blocking one kills the process.
const SYNCHRONOUS: [i32; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];

/// Without a handler, these do nothing that blocking them would put off.
const HARMLESS: [i32; 4] = [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH];

/// Runs `work` with the signals that have a handler blocked. Their handlers run as this returns, and may never
/// come back, so `work` must have cleaned up by then, and must not unwind.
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

/// Runs `work`, inside [`deferring_handlers`], with all signals blocked. It must now and then call its argument, which lets
/// through those that have come to end or stop the program.
pub(crate) fn deferring_all<T>(work: impl FnOnce(&dyn Fn()) -> T) -> T {
    let all = set_of((1..=libc::SIGRTMAX()).filter(|signal| !SYNCHRONOUS.contains(signal)));
    let before = change_mask(libc::SIG_BLOCK, &all);
    let result = work(&|| {
        let is_due = |&signal: &i32| {
            !has(&before, signal) && !HARMLESS.contains(&signal) && action_of(signal) == libc::SIG_DFL
        };
        change_mask(libc::SIG_UNBLOCK, &set_of(pending().filter(is_due)));
        change_mask(libc::SIG_BLOCK, &all);
    });
    // A new handler whose signal has come waits for the end of the call, with the others.
    let handled = pending().filter(|&signal| ![libc::SIG_DFL, libc::SIG_IGN].contains(&action_of(signal)));
    change_mask(libc::SIG_SETMASK, &set_of(members(before).chain(handled)));
    result
}

fn set_of(signals: impl IntoIterator<Item = i32>) -> libc::sigset_t {
    // SAFETY: a signal set is plain data, and zeros are the empty one.
    unsafe {
        let mut set = mem::zeroed();
        signals.into_iter().for_each(|signal| _ = libc::sigaddset(&mut set, signal));
        set
    }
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
    let mut set = set_of([]);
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
    let mut before = set_of([]);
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

    #[test]
    #[should_panic(expected = "D3: a handler that is installed during a call runs inside it")]
    fn known_bug_d3_a_handler_that_is_installed_during_a_call_is_held_back() {
        let has_run = super::deferring_handlers(|| {
            // SAFETY: the handler only sets a flag, and nothing else in these tests uses the signal.
            unsafe {
                libc::signal(libc::SIGUSR2, handle as *const () as libc::sighandler_t);
                libc::raise(libc::SIGUSR2);
            }
            HAS_RUN.load(SeqCst)
        });
        assert!(!has_run, "D3: a handler that is installed during a call runs inside it");
    }
}
