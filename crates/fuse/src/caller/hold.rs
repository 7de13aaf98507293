//! Holds a caller with `ptrace` as it leaves a system call, to finish that call in a way for which FUSE has no reply.
//!
//! The thread is seized while it still waits for the mount, so it runs none of its own code before it stops. A thread
//! that has a debugger cannot be held, nor one that the mount may not trace.

#![allow(unsafe_code, reason = "no library of ours wraps ptrace")]

use std::io;
use std::os::fd::OwnedFd;
use std::sync::mpsc;

use crate::caller::apart::apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::{Kept, MountedFile, borrow_descriptor};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;

/// A thread whose call has returned.
pub(crate) struct Stopped {
    thread: Thread,
    pub call: Call,
    options: usize,
}

/// Returns the caller's call, if the caller will stop. `finish` then runs [`apart`], and is given nothing if the caller has died.
/// It takes a call that is about this file, and that `is_such`.
///
/// If `is_vital`, the caller is killed unless `finish` succeeds, even if the mount is killed first. So any wait
/// in `finish` belongs in [`Stopped::sparing`].
pub(crate) async fn hold(
    (caller, file): (&Caller, MountedFile),
    is_such: fn(&Call) -> bool,
    is_vital: bool,
    finish: impl FnOnce(Option<&Stopped>) -> io::Result<()> + Send + 'static,
) -> Option<Call> {
    let (Some(thread), Ok(Some(call))) = (caller.thread, Call::of(caller).await) else { return None };
    let (report, reported) = mpsc::sync_channel(1);
    let run = move || {
        if !Kept::behind(thread, call.subject())?.is(file) {
            return Ok(());
        }
        let options = if is_vital { libc::PTRACE_O_EXITKILL as usize } else { 0 };
        trace(libc::PTRACE_SEIZE, thread, 0, options)?;
        trace(libc::PTRACE_INTERRUPT, thread, 0, 0)?;
        let _ = report.send(());
        let signal = wait(thread, 0)
            .filter(|&status| libc::WIFSTOPPED(status))
            .map(|status| if status >> 16 == libc::PTRACE_EVENT_STOP { 0 } else { libc::WSTOPSIG(status) });
        let finished = finish(signal.map(|_| Stopped { thread, call, options }).as_ref());
        if finished.is_ok() || !is_vital {
            trace(libc::PTRACE_DETACH, thread, 0, signal.unwrap_or(0) as usize)?;
        }
        finished
    };
    let start = move || apart(run).is_ok() && reported.recv().is_ok();
    (is_such(&call) && blocking_pool::run(caller.uid, JOB_TIMEOUT, start).await?).then_some(call)
}

impl Stopped {
    /// A copy of the call's descriptor.
    pub(crate) fn file(&self) -> io::Result<OwnedFd> {
        borrow_descriptor(self.thread, self.call.descriptor(0))
    }

    /// Its parent cannot learn of that before this has.
    pub(crate) fn has_died(&self) -> bool {
        wait(self.thread, libc::WNOHANG).is_some()
    }

    /// If the mount dies during `wait`, the caller lives, and its 64-bit call fails as an unanswered one would.
    pub(crate) fn sparing<T>(&self, wait: impl FnOnce() -> T) -> io::Result<T> {
        let mut result = -i64::from(libc::ECONNABORTED);
        self.change_result(|true_result| std::mem::replace(&mut result, true_result))?;
        trace(libc::PTRACE_SETOPTIONS, self.thread, 0, 0)?;
        let outcome = wait();
        trace(libc::PTRACE_SETOPTIONS, self.thread, 0, self.options)?;
        self.change_result(|_| result).map(|()| outcome)
    }

    /// Changes what a 64-bit call returns.
    pub(crate) fn change_result(&self, change: impl FnOnce(i64) -> i64) -> io::Result<()> {
        self.change_registers(|result, _| *result = change(*result as i64) as u64)
    }

    /// Has a 64-bit call start again if it has failed with this error, as the kernel does after a signal.
    pub(crate) fn restart_after(&self, errno: i32) -> io::Result<()> {
        // What the result's register held as the call began, and the length of the instruction.
        let (before, length) = if cfg!(target_arch = "x86_64") {
            (self.call.number as u64, 2)
        } else {
            (self.call.argument(0), 4)
        };
        self.change_registers(|result, next| {
            if *result as i64 == -i64::from(errno) {
                (*result, *next) = (before, *next - length);
            }
        })
    }

    /// `change` is given the call's result, and the address of the next instruction.
    fn change_registers(&self, change: impl FnOnce(&mut u64, &mut u64)) -> io::Result<()> {
        // SAFETY: registers are plain integers.
        let mut registers: libc::user_regs_struct = unsafe { std::mem::zeroed() };
        let exchange = |request, registers: &mut libc::user_regs_struct| {
            let mut all =
                libc::iovec { iov_len: size_of_val(registers), iov_base: (&raw mut *registers).cast() };
            trace(request, self.thread, libc::NT_PRSTATUS as usize, (&raw mut all) as usize)
        };
        exchange(libc::PTRACE_GETREGSET, &mut registers)?;
        #[cfg(target_arch = "x86_64")]
        change(&mut registers.rax, &mut registers.rip);
        #[cfg(target_arch = "aarch64")]
        change(&mut registers.regs[0], &mut registers.pc);
        exchange(libc::PTRACE_SETREGSET, &mut registers)
    }
}

/// The thread's next change of state.
fn wait(thread: Thread, flags: i32) -> Option<i32> {
    let mut status = 0;
    // SAFETY: the kernel writes one integer.
    (unsafe { libc::waitpid(thread.0 as _, &raw mut status, libc::__WALL | flags) } > 0).then_some(status)
}

fn trace(request: libc::c_uint, thread: Thread, address: usize, data: usize) -> io::Result<()> {
    // SAFETY: the only pointer that is passed is that of `change_result`, to memory of the size that it states.
    match unsafe { libc::ptrace(request, thread.0, address, data) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
