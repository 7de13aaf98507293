//! Runs a runtime of one thread, and lets that thread do a short blocking job itself.
//!
//! Handing a commit to another thread and back costs two wake-ups, which is more than a small commit does. So the *runner*
//! leaves the runtime, does the job, and returns. Messages wait in their sockets meanwhile, and are then read together.
//!
//! A disk may hang, and heartbeats must go on. So a *standby* thread looks at the runner now and then. If it finds the same
//! job twice, it runs the runtime until that job has ended. See `journal/direct-path.md`.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::task::{Poll, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use tokio::runtime::{Handle, Runtime};

/// No task waits for a job for more than twice this.
const STANDBY_PERIOD: Duration = Duration::from_millis(50);

type Job = Box<dyn FnOnce() + Send>;

/// Only a runner that can take a job has the waker.
#[derive(Default)]
struct Slot {
    waker: Option<Waker>,
    job: Option<Job>,
}

thread_local! {
    static SLOT: RefCell<Slot> = RefCell::default();
}

/// Runs a current-thread runtime on threads of its own, for the rest of the process's life.
pub fn start_runner(runtime: Runtime) -> io::Result<Handle> {
    // This counts each job's start and its end, so it is odd during a job.
    let shared = Arc::new((runtime, AtomicU64::new(0)));
    let (handle, watched) = (shared.0.handle().clone(), shared.clone());
    let standby =
        thread::Builder::new().name("standby".into()).spawn(move || stand_by(&watched.0, &watched.1))?;
    thread::Builder::new()
        .name("runner".into())
        .spawn(move || run(&shared.0, &shared.1, standby.thread()))?;
    Ok(handle)
}

/// Has this thread do the job once its ready tasks have run. Gives it back unless this is a runner with no other job.
pub(crate) fn offer(job: Job) -> Option<Job> {
    SLOT.with_borrow_mut(|slot| {
        let Some(waker) = slot.waker.take() else { return Some(job) };
        waker.wake();
        slot.job.replace(job)
    })
}

fn run(runtime: &Runtime, steps: &AtomicU64, standby: &Thread) {
    loop {
        let job = runtime.block_on(poll_fn(|context| {
            SLOT.with_borrow_mut(|slot| {
                slot.waker = slot.job.is_none().then(|| context.waker().clone());
                slot.job.take().map_or(Poll::Pending, Poll::Ready)
            })
        }));
        steps.fetch_add(1, SeqCst);
        standby.unpark();
        let _entered = runtime.enter();
        job();
        steps.fetch_add(1, SeqCst);
    }
}

fn stand_by(runtime: &Runtime, steps: &AtomicU64) {
    loop {
        thread::park();
        let seen = steps.load(SeqCst);
        let is_stuck = || seen % 2 == 1 && steps.load(SeqCst) == seen;
        thread::sleep(STANDBY_PERIOD);
        if is_stuck() {
            runtime.block_on(async {
                while is_stuck() {
                    tokio::time::sleep(STANDBY_PERIOD).await;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Host;

    #[test]
    fn timers_and_tasks_go_on_while_a_job_hangs_on_the_runners_thread() {
        let runtime =
            start_runner(tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap())
                .unwrap();
        let (began, begun) = tokio::sync::oneshot::channel();
        let (host, (release, released)) =
            (runtime.block_on(async { Host::real() }), std::sync::mpsc::channel());
        host.detach(async move {
            begun.await.unwrap();
            tokio::time::sleep(STANDBY_PERIOD).await;
            release.send(()).unwrap();
        });
        let job = move || {
            began.send(()).unwrap();
            released
                .recv_timeout(Duration::from_secs(60))
                .map(|()| thread::current().name().map(String::from))
        };
        let outcome = runtime.block_on(host.clone().spawn(async move { host.block_briefly(job).await }));
        assert_eq!(outcome, Ok(Some("runner".into())));
    }
}
