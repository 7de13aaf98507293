//! Keeps the program's signal handlers out of a call, as the kernel does.
//!
//! A handler may leave by `siglongjmp`. The annex would then go on with a buffer that the program has reused, and
//! write over what the program writes next. Signals with no handler stay open, so Ctrl-C still ends a stalled call.

use std::{mem, ptr};

/// These are raised by the instruction that is running, and blocking one kills the process.
const SYNCHRONOUS: [i32; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];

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
