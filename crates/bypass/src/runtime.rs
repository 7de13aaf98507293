//! The client's threads, kept apart from the program that they are in.
//!
//! They have a table of descriptors of their own. So the program can close or `dup2` any number without
//! touching a socket of ours, inherits none in a `fork`, and cannot run out because of us. They block every
//! signal, so its handlers never run here.
//!
//! A thread of the program must therefore never wake the runtime, which takes a descriptor. It hands whatever
//! might to the *porter*, a thread on the inside, by a channel that needs none.
//!
//! Nor may it wait for the annex to start, or call `std::thread::spawn`. Both can need the loader's lock, which the program
//! holds while it runs a library's constructor.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::num::NonZero;
use std::os::fd::IntoRawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;
use std::{io, mem, ptr, slice, thread};

use host::Host;
use tokio::runtime::{Builder, Runtime};

use crate::lock;
use crate::pool::Pool;

/// Enough for one rank to encode while it sends. A rank that is bound to one core gets one.
const MAX_WORKERS: usize = 4;
/// How often a thread that waits gets a turn to do its chores.
const TICK: Duration = Duration::from_secs(1);
/// The stack that each thread has for its own use.
const STACK: usize = 2 << 20;

type Job = Box<dyn FnOnce() + Send>;

/// The way in.
pub(crate) struct Annex {
    host: OnceLock<Host>,
    pub(crate) pool: Pool,
    /// `None` dismisses it.
    porter: Sender<Option<Job>>,
    thread: Mutex<Option<libc::pthread_t>>,
}

/// Keeps the thread that started some work waiting, for as long as any clone lives.
#[derive(Clone)]
pub(crate) struct Errand {
    _under_way: Sender<()>,
}

impl Annex {
    /// It does not wait. If the porter then cannot start the runtime, it drops all jobs.
    pub(crate) fn open() -> Option<Self> {
        let (porter, jobs) = mpsc::channel::<Option<Job>>();
        let jobs = Box::into_raw(Box::new(jobs));
        // SAFETY: the attributes are set up before their use. The thread owns `jobs`, if there is a thread.
        let thread = unsafe {
            let (mut thread, mut attributes) = (mem::zeroed(), mem::zeroed());
            libc::pthread_attr_init(&mut attributes);
            libc::pthread_attr_setstacksize(&mut attributes, stack_size());
            let failure = without_signals(|| {
                libc::pthread_create(&mut thread, &attributes, serve_as_porter, jobs.cast())
            });
            libc::pthread_attr_destroy(&mut attributes);
            if failure != 0 {
                drop(Box::from_raw(jobs));
                return None;
            }
            thread
        };
        Some(Self { host: OnceLock::new(), pool: Pool::default(), porter, thread: Mutex::new(Some(thread)) })
    }

    /// Call it from the inside.
    pub(crate) fn host(&self) -> &Host {
        self.host.get_or_init(Host::real)
    }

    /// Returns when all its threads have ended.
    pub(crate) fn close(&self) {
        let _ = self.porter.send(None);
        if let Some(thread) = lock(&self.thread).take() {
            // SAFETY: it is joined only this once.
            unsafe { libc::pthread_join(thread, ptr::null_mut()) };
        }
        self.pool.empty();
    }

    /// Has a job that may block run inside, on a thread of its own.
    pub(crate) fn start_thread(&self, job: impl FnOnce() + Send + 'static) {
        let _ = self.porter.send(Some(Box::new(|| drop(tokio::task::spawn_blocking(job)))));
    }

    /// Runs `work` inside, and waits until it and its errand are over. Meanwhile it calls `chores` now and then.
    pub(crate) fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &'static self,
        work: impl FnOnce(Errand) -> F,
        mut chores: impl FnMut(),
    ) -> io::Result<T> {
        let (under_way, over) = mpsc::channel();
        let (done, outcome) = mpsc::channel();
        let errand = Errand { _under_way: under_way };
        let work = work(errand.clone());
        let report = async move {
            let _errand = errand;
            let _ = done.send(work.await);
        };
        let _ = self.porter.send(Some(Box::new(move || self.host().detach(report))));
        while over.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
            chores();
        }
        outcome.try_recv().map_err(|_| io::Error::from_raw_os_error(libc::EIO))
    }
}

extern "C" fn serve_as_porter(jobs: *mut c_void) -> *mut c_void {
    // SAFETY: `Annex::open` has given it to this thread.
    let jobs = unsafe { Box::from_raw(jobs.cast::<Receiver<Option<Job>>>()) };
    // The runtime panics if the process may have no more threads.
    let _panicked = catch_unwind(AssertUnwindSafe(|| {
        let Ok(runtime) = furnish() else { return };
        let _inside = runtime.enter();
        jobs.into_iter().map_while(|job| job).for_each(|job| job());
    }));
    ptr::null_mut()
}

/// glibc takes the program's thread-local data out of every thread's stack. OpenMP's `threadprivate` arrays can be huge.
fn stack_size() -> usize {
    unsafe extern "C" fn add(object: *mut libc::dl_phdr_info, _: usize, sum: *mut c_void) -> c_int {
        // SAFETY: the loader describes a loaded object, and passes on the address of the sum.
        unsafe {
            let segments = slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            for local in segments.iter().filter(|segment| segment.p_type == libc::PT_TLS) {
                // The data, the block of all such data, and both ends of the stack are each aligned.
                *sum.cast::<usize>() += (local.p_memsz + 4 * local.p_align) as usize;
            }
        }
        0
    }
    let mut sum = STACK;
    // SAFETY: the callback does not unwind, and the sum outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut sum).cast()) };
    sum
}

/// Gives this thread an empty table of descriptors, and starts the workers, which share it.
fn furnish() -> io::Result<Runtime> {
    unsafe extern "C" {
        fn fesetenv(environment: *const c_void) -> c_int;
    }
    const FE_DFL_ENV: *const c_void = ptr::without_provenance(usize::MAX);
    // SAFETY: it only turns off the floating-point traps that this thread has inherited from the program.
    unsafe { fesetenv(FE_DFL_ENV) };
    rustix::thread::set_name(c"stripeline")?;
    // SAFETY: it closes only this thread's copies, and this thread owns no descriptor yet.
    if unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // Otherwise a socket would take the place of standard error, and be sent the message of a panic.
    for _standard in 0..3 {
        let _for_good = File::options().read(true).write(true).open("/dev/null")?.into_raw_fd();
    }
    let workers = thread::available_parallelism().map_or(1, NonZero::get).min(MAX_WORKERS);
    Builder::new_multi_thread()
        .worker_threads(workers)
        .thread_stack_size(stack_size())
        .thread_name("stripeline")
        .enable_all()
        .build()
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
