//! Holds a caller with `ptrace` as it leaves a system call, to finish that call in a way for which FUSE has no reply.
//!
//! The thread is seized while it still waits for the mount, so it runs none of its own code before it stops. A thread
//! that has a debugger cannot be held, nor one that the mount may not trace.

#![allow(unsafe_code, reason = "no library of ours wraps ptrace")]

use std::cell::Cell;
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
    /// What the call is to return, while its thread is [spared](Self::spare).
    result: Cell<Option<i64>>,
}

/// Returns the caller's call, if the caller will stop. `finish` then runs [`apart`], and is given nothing if the caller has died.
/// It takes a call that is about this file, and that `is_such`.
///
/// If `is_vital`, the caller never sees its call's own result unless `finish` succeeds. It is killed if `finish` fails, or if
/// the mount dies before the caller has stopped. If the mount dies later, a 64-bit call fails as an unanswered one would.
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
        let Some(signal) = signal else { return finish(None) };
        let stopped = Stopped { thread, call, result: Cell::new(None) };
        let spared = if is_vital && call.is_64_bit_write() { stopped.spare() } else { Ok(()) };
        let finished =
            finish(spared.is_ok().then_some(&stopped)).and(spared).and_then(|()| stopped.restore());
        match finished {
            // This thread's end then kills the caller.
            Err(_) if is_vital => trace(libc::PTRACE_SETOPTIONS, thread, 0, options),
            _ => trace(libc::PTRACE_DETACH, thread, 0, signal as usize),
        }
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

    /// From now on the caller outlives the mount, and its call fails unless the result has been [restored](Self::restore).
    fn spare(&self) -> io::Result<()> {
        let aborted = -i64::from(libc::ECONNABORTED) as u64;
        self.change_registers(|result, _| self.result.set(Some(std::mem::replace(result, aborted) as i64)))?;
        trace(libc::PTRACE_SETOPTIONS, self.thread, 0, 0)
    }

    fn restore(&self) -> io::Result<()> {
        self.result.take().map_or(Ok(()), |kept| self.change_registers(|result, _| *result = kept as u64))
    }

    /// Changes what a vital call returns. Fails unless that is a 64-bit write.
    pub(crate) fn change_result(&self, change: impl FnOnce(i64) -> i64) -> io::Result<()> {
        let result = self.result.get().ok_or(io::ErrorKind::Unsupported)?;
        self.result.set(Some(change(result)));
        Ok(())
    }

    /// Has a 64-bit call start again if it has failed with this error, as the kernel does after a signal.
    pub(crate) fn restart_after(&self, errno: i32) -> io::Result<()> {
        // What the result's register held as the call began, and the length of the instruction.
        let (before, length) = if cfg!(target_arch = "x86_64") {
            (self.call.number as u64, 2)
        } else {
            (self.call.argument(0), 4)
        };
        let kept = self.result.take();
        self.change_registers(|result, next| {
            *result = kept.map_or(*result, |kept| kept as u64);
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
    // SAFETY: the only pointer that is passed is that of `change_registers`, to memory of the size that it states.
    match unsafe { libc::ptrace(request, thread.0, address, data) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
