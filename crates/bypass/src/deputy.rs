//! Hands a call to a *deputy*: a thread of the annex, which makes it while the program's thread waits.
//!
//! The kernel holds one open file for the whole of a call, whatever other threads `close` or `dup2`. So must we. A `dup` would not
//! do, because the program could close it, and closing it would release the program's `fcntl` locks. Those belong to a table of
//! descriptors, so the deputy copies the descriptor into the annex's table, and uses only that copy.
//!
//! The client's code thus never runs on a program's thread, which may have a tiny stack or floating-point traps.
//!
//! The annex may be stuck, for example on the loader's lock while the caller is in a library's constructor. So a deputy prepares
//! with no effect on the file, and only then takes the work. Until it has, the caller can withdraw it, and use the kernel.

use std::cell::Cell;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;
use std::{io, mem};

use protocol::guest::{Obstacle, Right, Transfer};
use protocol::revocation::GrantId;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Resource, getpid, getrlimit, pidfd_getfd, pidfd_open,
};

use crate::descriptor::Descriptor;
use crate::process::Process;
use crate::{HeldSignals, Shortcut, interposers, lock};

/// How often the waiting thread looks for signals. It counts these and not the time, which also passes while it is suspended.
const TICK: Duration = Duration::from_millis(250);
/// A call is withdrawn after this many ticks if no deputy has started...
const START_TICKS: u32 = 12;
/// ...and after this many if its deputy is not ready. That leaves time for the servers' first answer.
const READY_TICKS: u32 = 40;

thread_local! {
    /// A deputy's own calls to libc come back to the preload library, and must go on to the kernel.
    static IS_DEPUTY: Cell<bool> = const { Cell::new(false) };
}

type Work<'a> = &'a mut (dyn FnMut(&Shortcut) + Send);

/// The program's thread, as its deputy knows it.
pub(crate) struct Caller {
    thread: Pid,
    signals: HeldSignals,
    has_fatal_signal: AtomicBool,
}

struct Handover {
    process: &'static Process,
    caller: Caller,
    state: Mutex<State>,
    ended: Condvar,
}

#[derive(Default)]
struct State {
    /// The deputy takes it to do it, or the caller to withdraw it.
    work: Option<Work<'static>>,
    has_started: bool,
    is_withdrawn: bool,
    is_over: bool,
}

/// Dropping it lets the caller go on, also after a panic, or if the annex could not start.
struct Deputy(Arc<Handover>);

/// Has a deputy do `work` on the open file behind `fd`. `None` if the call must go through the kernel, which is also how it
/// gets its error, if it deserves one.
///
/// `work` cannot use the program's descriptors. If it gives `None`, it must have had no effect.
pub fn delegate<T: Send>(
    fd: BorrowedFd,
    call: Transfer,
    signals: &HeldSignals,
    mut work: impl FnMut(&Shortcut) -> Option<io::Result<T>> + Send,
) -> Option<io::Result<T>> {
    let descriptor = Descriptor::recognize(fd)?;
    if IS_DEPUTY.get() || call.right == Right::Write && is_write_special(fd) {
        return None;
    }
    if interposers::are_present() {
        descriptor.report_obstacle(Obstacle::Interposer);
        return None;
    }
    // Our threads reserve hundreds of MiB that the program may need, and an allocation that fails would abort it.
    if [Resource::As, Resource::Data].into_iter().any(is_limited) {
        descriptor.report_obstacle(Obstacle::MemoryLimit);
        return None;
    }
    // No thread is started, and no descriptor copied, for a call that the mount would not allow.
    let grant = descriptor.begin(Transfer { bytes: 0, ..call })?.capability.terms.grant;
    let (process, number) = (Process::current()?, fd.as_raw_fd());
    let _place = process.admit_deputy()?;

    let mut outcome = None;
    let mut work = |shortcut: &Shortcut| {
        // This stands if the work panics.
        outcome = Some(Err(Errno::IO.into()));
        outcome = work(shortcut);
    };
    // SAFETY: `wait` returns only when the work has been withdrawn, or its deputy is done with it.
    let work = Some(unsafe { mem::transmute::<Work<'_>, Work<'static>>(&mut work) });
    let caller =
        Caller { thread: rustix::thread::gettid(), signals: signals.clone(), has_fatal_signal: false.into() };
    let state = Mutex::new(State { work, ..State::default() });
    let handover = Arc::new(Handover { process, caller, state, ended: Condvar::new() });
    let deputy = Deputy(handover.clone());
    process.start_thread(move || _ = deputy.serve(number, call, grant));
    if !handover.wait() {
        descriptor.report_obstacle(Obstacle::NoThread);
    }
    outcome
}

/// An append takes a lock, and only the kernel enforces a limit on the size of files.
fn is_write_special(fd: BorrowedFd) -> bool {
    fcntl_getfl(fd).ok().is_none_or(|flags| flags.contains(OFlags::APPEND)) || is_limited(Resource::Fsize)
}

fn is_limited(resource: Resource) -> bool {
    getrlimit(resource).current.is_some()
}

impl Handover {
    /// Returns whether a deputy has got as far as copying the descriptor.
    fn wait(&self) -> bool {
        let (mut state, mut ticks) = (lock(&self.state), 0);
        loop {
            let waited = self.ended.wait_timeout_while(state, TICK, |state| !state.is_over);
            state = waited.unwrap_or_else(PoisonError::into_inner).0;
            if state.is_over {
                state.work = None;
                return state.has_started;
            }
            ticks += 1;
            let is_end_due = self.caller.signals.is_end_due();
            self.caller.has_fatal_signal.store(is_end_due, SeqCst);
            let is_late = ticks >= if state.has_started { READY_TICKS } else { START_TICKS };
            if (is_late || is_end_due) && state.work.take().is_some() {
                state.is_withdrawn = true;
                self.process.stuck_deputies.fetch_add(1, SeqCst);
                return state.has_started;
            }
        }
    }
}

impl Deputy {
    fn serve(self, number: RawFd, call: Transfer, grant: GrantId) -> Option<()> {
        let Handover { process, caller, state, .. } = &*self.0;
        IS_DEPUTY.set(true);
        lock(state).work.as_ref()?;
        let file = caller.copy_descriptor(number)?;
        lock(state).has_started = true;
        if call.right == Right::Write && is_write_special(file.as_fd()) {
            return None;
        }
        let shortcut = Shortcut::new(process, caller, file.as_fd(), call, grant)?;
        let work = lock(state).work.take()?;
        work(&shortcut);
        Some(())
    }
}

impl Drop for Deputy {
    fn drop(&mut self) {
        let mut state = lock(&self.0.state);
        state.is_over = true;
        self.0.process.stuck_deputies.fetch_sub(state.is_withdrawn.into(), SeqCst);
        self.0.ended.notify_one();
    }
}

impl Caller {
    /// Copies one of its descriptors into this thread's table.
    ///
    /// Before Linux 6.9, that is the main thread's descriptor. A thread can have a table of its own, so check what it leads to.
    pub(crate) fn copy_descriptor(&self, number: RawFd) -> Option<OwnedFd> {
        let of_thread = PidfdFlags::from_bits_retain(libc::PIDFD_THREAD);
        let owner = pidfd_open(self.thread, of_thread).or_else(|_| pidfd_open(getpid(), PidfdFlags::empty()));
        pidfd_getfd(owner.ok()?, number, PidfdGetfdFlags::empty()).ok()
    }

    /// Whether a signal will end the program when the call is over. A deputy sees for itself only those for the whole process.
    pub(crate) fn is_end_due(&self) -> bool {
        self.has_fatal_signal.load(SeqCst) || self.signals.is_end_due()
    }
}
