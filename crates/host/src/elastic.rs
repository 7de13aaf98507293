//! Runs all tasks on one thread, and on a pool only while the process is busy.
//!
//! A multi-threaded runtime wakes a second worker whenever two tasks are ready. A write has a task for each of its 20
//! connections, so a lightly loaded mount spent a fifth of its CPU on wake-ups. One thread wakes nobody, but cannot serve
//! a node with 64 ranks. So each task moves, at its next poll, to the runtime that suits the load. Sockets and timers
//! stay with the first thread. `journal/mount-threads.md` has the measurements.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// The load is measured over at least this long.
const LOAD_PERIOD: Duration = Duration::from_millis(20);
/// The load is the time that passes in tasks, as a share of all time. CPU time would not do, because a thread that shares
/// its core with a spinning MPI rank is saturated at half a core. And a lone rank that writes without a pause gains from
/// having its fragments encrypted side by side, long before one thread is full. So tasks go to the pool above this load...
const SPREAD_ABOVE: f64 = 0.35;
/// ...and come back below this one.
const RETURN_BELOW: f64 = 0.25;

pub(crate) struct Elastic {
    home: Handle,
    pool: Handle,
    is_spread: AtomicBool,
    /// When the load was last measured, and the nanoseconds that tasks have taken since.
    measured: Mutex<Instant>,
    busy_nanos: AtomicU64,
}

impl Elastic {
    pub(crate) fn new(home: Handle, pool: Handle) -> Arc<Self> {
        let (measured, busy_nanos) = (Mutex::new(Instant::now()), AtomicU64::new(0));
        Arc::new(Self { home, pool, is_spread: AtomicBool::new(false), measured, busy_nanos })
    }

    pub(crate) fn spawn(self: &Arc<Self>, task: BoxFuture<'static, ()>) {
        let (this, mut task, is_on_pool) = (self.clone(), Some(task), self.is_spread.load(Relaxed));
        let runtime = if is_on_pool { &self.pool } else { &self.home };
        runtime.spawn(poll_fn(move |context| {
            // Its new runtime polls it at once, and so replaces every waker that it has handed out.
            if let Some(task) = task.take_if(|_| this.is_spread.load(Relaxed) != is_on_pool) {
                this.spawn(task);
            }
            let _for_sockets_and_timers = is_on_pool.then(|| this.home.enter());
            let began = Instant::now();
            let outcome = task.as_mut().map_or(Poll::Ready(()), |task| task.as_mut().poll(context));
            this.note_poll(began, Instant::now());
            outcome
        }));
    }

    fn note_poll(&self, began: Instant, now: Instant) {
        self.busy_nanos.fetch_add((now - began).as_nanos() as u64, Relaxed);
        if let Some(mut measured) = self.measured.try_lock().filter(|then| now >= **then + LOAD_PERIOD) {
            let busy = Duration::from_nanos(self.busy_nanos.swap(0, Relaxed));
            let load = busy.div_duration_f64(now - std::mem::replace(&mut *measured, now));
            let threshold = if self.is_spread.load(Relaxed) { RETURN_BELOW } else { SPREAD_ABOVE };
            self.is_spread.store(load > threshold, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn a_task_moves_both_ways_while_its_timer_runs() {
        let runtime =
            |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
        let (home, pool) = (runtime("home").unwrap(), runtime("pool").unwrap());
        let elastic = Elastic::new(home.handle().clone(), pool.handle().clone());
        let _no_measuring = elastic.measured.lock();
        let ((report, reported), load) = (std::sync::mpsc::channel(), elastic.clone());
        elastic.spawn(Box::pin(async move {
            for is_busy in [false, true, true, false] {
                load.is_spread.store(is_busy, Relaxed);
                tokio::join!(tokio::time::sleep(Duration::from_millis(5)), tokio::task::yield_now());
                report.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
        }));
        assert_eq!(Vec::from_iter(reported), ["home", "pool", "pool", "home"]);
    }
}
