//! The client's threads, kept apart from the program that they are in.
//!
//! They have a table of descriptors of their own. So the program can close or `dup2` any number without
//! touching a socket of ours, inherits none in a `fork`, and cannot run out because of us. They block every
//! signal, so its handlers never run here.
//!
//! A thread of the program must therefore never wake the runtime, which takes a descriptor. It hands whatever
//! might to the *porter*, a thread on the inside, by a channel that needs none.

use std::fs::File;
use std::num::NonZero;
use std::os::fd::IntoRawFd;
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError, Sender, SyncSender};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{io, mem, ptr, thread};

use host::Host;
use tokio::runtime::{Builder, Runtime};

use crate::lock;
use crate::pool::Pool;

/// Enough for one rank to encode while it sends. A rank that is bound to one core gets one.
const MAX_WORKERS: usize = 4;
/// How often a thread that waits gets a turn to do its workers.
const TICK: Duration = Duration::from_secs(1);
/// Jobs that wait for the porter. Each has a thread that waits for it.
const QUEUE: usize = 64;

type Job = Box<dyn FnOnce() + Send>;

/// The way in.
pub(crate) struct Annex {
    pub(crate) host: Host,
    pub(crate) pool: Pool,
    /// `None` dismisses it.
    porter: SyncSender<Option<Job>>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

/// Keeps the thread that started some work waiting, for as long as any clone lives.
#[derive(Clone)]
pub(crate) struct Errand {
    _under_way: Sender<()>,
}

impl Annex {
    pub(crate) fn open() -> io::Result<Self> {
        let (porter, jobs) = mpsc::sync_channel::<Option<Job>>(QUEUE);
        let (opened, outcome) = mpsc::channel();
        let work = move || match furnish() {
            Ok(runtime) => {
                let _inside = runtime.enter();
                let _ = opened.send(Ok(Host::real()));
                jobs.into_iter().map_while(|job| job).for_each(|job| job());
            }
            Err(error) => drop(opened.send(Err(error))),
        };
        let thread = without_signals(|| thread::Builder::new().name("stripeline".into()).spawn(work))?;
        let host = outcome.recv().map_err(io::Error::other)??;
        Ok(Self { host, pool: Pool::default(), porter, thread: Mutex::new(Some(thread)) })
    }

    /// Returns when all its threads have ended.
    pub(crate) fn close(&self) {
        let _ = self.porter.send(None);
        let _ = lock(&self.thread).take().map(JoinHandle::join);
        self.pool.empty();
    }

    /// Runs `work` inside, and waits until it and its errand are over. Meanwhile it calls `workers` now and then.
    pub(crate) fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        work: impl FnOnce(Errand) -> F,
        mut workers: impl FnMut(),
    ) -> io::Result<T> {
        let (under_way, over) = mpsc::channel();
        let (done, outcome) = mpsc::channel();
        let errand = Errand { _under_way: under_way };
        let (work, host) = (work(errand.clone()), self.host.clone());
        let report = async move {
            let _errand = errand;
            let _ = done.send(work.await);
        };
        let _ = self.porter.send(Some(Box::new(move || host.detach(report))));
        while over.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
            workers();
        }
        outcome.try_recv().map_err(|_| io::Error::from_raw_os_error(libc::EIO))
    }
}

/// Gives this thread an empty table of descriptors, and starts the workers, which share it.
fn furnish() -> io::Result<Runtime> {
    // SAFETY: it closes only this thread's copies, and this thread owns no descriptor yet.
    if unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // Otherwise a socket would take the place of standard error, and be sent the message of a panic.
    for _standard in 0..3 {
        let _for_good = File::options().read(true).write(true).open("/dev/null")?.into_raw_fd();
    }
    let workers = thread::available_parallelism().map_or(1, NonZero::get).min(MAX_WORKERS);
    Builder::new_multi_thread().worker_threads(workers).thread_name("stripeline").enable_all().build()
}

/// A thread that is started in here is born with every signal blocked.
fn without_signals<T>(start: impl FnOnce() -> T) -> T {
    // SAFETY: a signal set is plain data, and this thread's own mask is put back.
    unsafe {
        let (mut all, mut usual) = (mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut usual);
        let started = start();
        libc::pthread_sigmask(libc::SIG_SETMASK, &usual, ptr::null_mut());
        started
    }
}
