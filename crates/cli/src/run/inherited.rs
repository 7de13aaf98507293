//! Undoes what Rust's runtime does to a process, so that a program starts as it would have without `run`.
//!
//! Before `main`, the runtime ignores `SIGPIPE`, and opens `/dev/null` on each standard descriptor that is closed. At an `exec` it
//! gives `SIGPIPE` its default action, whatever that was at first.

#![allow(unsafe_code, reason = "only a constructor runs before the runtime does")]

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;

struct Inherited {
    on_broken_pipe: libc::sighandler_t,
    is_closed: [bool; 3],
}

static INHERITED: OnceLock<Inherited> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn note() {
        // SAFETY: an action is plain data, and these calls change nothing.
        INHERITED.get_or_init(|| unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(libc::SIGPIPE, std::ptr::null(), &mut action);
            let is_closed = [0, 1, 2].map(|fd| libc::fcntl(fd, libc::F_GETFD) < 0);
            Inherited { on_broken_pipe: action.sa_sigaction, is_closed }
        });
    }
    note
};

/// Has the command start with what this process started with.
pub(super) fn pass_on(command: &mut Command) -> &mut Command {
    let Some(inherited) = INHERITED.get() else { return command };
    // SAFETY: both calls are safe at any time, and nothing of ours owns a standard descriptor.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGPIPE, inherited.on_broken_pipe);
            for (fd, _) in (0..).zip(inherited.is_closed).filter(|&(_, is_closed)| is_closed) {
                libc::close(fd);
            }
            Ok(())
        })
    }
}
