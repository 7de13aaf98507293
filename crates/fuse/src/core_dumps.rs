//! Lets the mount die of a signal that would dump its core.
//!
//! Before a dump, even one that `RLIMIT_CORE` forbids, the kernel waits for every thread to stop. A thread that
//! [waits for this very mount](crate::caller::apart) never would, so the process and all its callers would hang.
//! The mount stays dumpable until that moment, because an ordinary user's mount needs its own files in `/proc`.
#![allow(unsafe_code, reason = "no library of ours passes a signal on to its earlier handler")]

use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

const SIGNALS: [c_int; 10] =
    [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ];

static EARLIER: OnceLock<[(c_int, libc::sigaction); SIGNALS.len()]> = OnceLock::new();

pub(crate) fn forgo() {
    // SAFETY: an action is plain integers, and the handler makes only calls that are safe in one.
    unsafe {
        let read = |signal| {
            let mut action = std::mem::zeroed();
            libc::sigaction(signal, null(), &raw mut action);
            (signal, action)
        };
        let ours = libc::sigaction {
            sa_sigaction: pass_on as *const () as usize,
            sa_flags: libc::SA_SIGINFO | libc::SA_ONSTACK,
            ..std::mem::zeroed()
        };
        for (signal, earlier) in EARLIER.get_or_init(|| SIGNALS.map(read)) {
            if earlier.sa_sigaction != libc::SIG_IGN {
                libc::sigaction(*signal, &raw const ours, null_mut());
            }
        }
    }
}

extern "C" fn pass_on(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    let _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
    let Some((_, earlier)) = EARLIER.get().into_iter().flatten().find(|it| it.0 == signal) else { return };
    // SAFETY: the kernel has given both the action and the description.
    unsafe {
        libc::sigaction(signal, earlier, null_mut());
        // A fault comes again by itself, with the address by which Rust's handler knows a stack overflow.
        if !matches!(signal, SIGSEGV | SIGBUS) || (*info).si_code <= 0 {
            libc::raise(signal);
        }
    }
}
