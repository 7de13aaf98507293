//! Lets a busy storage server move bytes on several threads, while its state keeps one owner at a time.
//!
//! Most of the cost of a large write or read is in sockets, the cipher and checksums, which touch no shared state. A *lane* is
//! a thread that does this work for some of the connections. It has its own runtime, and polls its own sockets, so it takes a
//! message from its arrival to its next wait without waking another thread.
//!
//! Everything else runs under the *state lock*: each poll of an ordinary task, and each step that a lane makes through
//! [`crate::Host::serially`]. So the code between two `await`s is atomic, exactly as it is on one thread and in the simulator.
//!
//! A lane does not wait for that lock to start a request. If it is taken, the lane leaves the step for the holder, and goes on
//! receiving. (This is known as combining.) A lane that slept there would be woken for nearly every request, and would be
//! idle whenever the holder had lost its core.
//!
//! Threads that are mostly idle cost wake-ups, and one thread can commit small batches itself (see `runner.rs`). So connections
//! stay on the *home* thread, with the ordinary tasks, until they have more work than it can do. `journal/lanes.md` has the
//! measurements.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::{Mutex, ReentrantMutex};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

use crate::task::Step;

/// The load is measured over at least this long.
const LOAD_PERIOD: Duration = Duration::from_millis(25);
/// The threads double when each has more load than this, in cores...
const GROW_ABOVE: f64 = 0.7;
/// ...and one is given up when the rest would each have less than this.
const SHRINK_BELOW: f64 = 0.35;
/// The load is the process's CPU time, but at most this many times the time that connections spend outside the state lock.
/// More threads cannot help with work that is mostly under that lock.
const LOAD_PER_UNLOCKED_TIME: f64 = 2.0;
/// A holder of the state lock takes the steps that others have left this many times over, and then has the home thread go on.
const COMBINING_ROUNDS: usize = 4;

const _: () =
    assert!(2.0 * SHRINK_BELOW <= GROW_ABOVE, "a steady load must not make the threads come and go");

/// Where a connection's task runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Place {
    #[default]
    Home,
    Lane(usize),
}

thread_local! {
    static PLACE: Cell<Place> = const { Cell::new(Place::Home) };
    /// How long this thread has held the state lock, or waited for it, since its task was polled.
    static LOCKED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Any thread that is no lane counts as home.
pub(crate) fn current_place() -> Place {
    PLACE.get()
}

pub(crate) struct Lanes {
    home: Handle,
    /// Each is started when it is first needed. `None` if it could not be.
    runtimes: Box<[OnceLock<Option<Handle>>]>,
    state_lock: ReentrantMutex<()>,
    /// Oldest first. Whoever releases the state lock looks here afterwards, so no step is forgotten.
    left_steps: Mutex<Vec<Step>>,
    /// How many threads serve the connections. One means home, and more mean that many lanes.
    width: AtomicUsize,
    width_min: usize,
    /// How many tasks have been dealt to lanes.
    dealt: AtomicUsize,
    /// When the load was last measured, and the process's CPU time then, if that was read.
    measured: Mutex<(Instant, Option<Duration>)>,
    /// What connections have spent outside the state lock since.
    unlocked_nanos: AtomicU64,
}

impl Lanes {
    pub(crate) fn new(home: Handle, widths: RangeInclusive<usize>) -> Arc<Self> {
        Arc::new(Self {
            home,
            runtimes: (0..*widths.end()).map(|_| OnceLock::new()).collect(),
            state_lock: ReentrantMutex::new(()),
            left_steps: Mutex::default(),
            width: AtomicUsize::new(*widths.start()),
            width_min: *widths.start(),
            dealt: AtomicUsize::new(0),
            measured: Mutex::new((Instant::now(), None)),
            unlocked_nanos: AtomicU64::new(0),
        })
    }

    pub(crate) fn are_in_use(&self) -> bool {
        self.width.load(Relaxed) > 1
    }

    /// Runs an ordinary task: at home, and under the state lock.
    pub(crate) fn spawn_serial(self: &Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let this = self.clone();
        self.home.spawn(poll_fn(move |context| this.with_state(|| task.as_mut().poll(context))));
    }

    pub(crate) fn serially(self: &Arc<Self>, step: &mut dyn FnMut()) {
        count_as_locked(|| self.with_state(step));
    }

    pub(crate) fn serially_soon(self: &Arc<Self>, step: Step) {
        self.left_steps.lock().push(step);
        count_as_locked(|| self.take_left_steps());
    }

    fn with_state<T>(self: &Arc<Self>, step: impl FnOnce() -> T) -> T {
        let state = self.state_lock.lock();
        let outcome = step();
        drop(state);
        self.take_left_steps();
        outcome
    }

    /// Does nothing while any thread holds the state lock, this one included: that thread will come here itself.
    fn take_left_steps(self: &Arc<Self>) {
        for round in 0.. {
            if self.left_steps.lock().is_empty() || self.state_lock.is_owned_by_current_thread() {
                return;
            }
            if round == COMBINING_ROUNDS {
                return self.spawn_serial(Box::pin(async {}));
            }
            let Some(_state) = self.state_lock.try_lock() else { return };
            let steps = std::mem::take(&mut *self.left_steps.lock());
            steps.into_iter().for_each(|step| step());
        }
    }

    /// Runs a connection's task. Whenever the width has changed, the task is dealt afresh at its next poll. So the connections
    /// that are busy are spread evenly, however many idle ones there are.
    pub(crate) fn spawn(self: &Arc<Self>, task: BoxFuture<'static, ()>) {
        let (this, mut task, width) = (self.clone(), Some(task), self.width.load(Relaxed));
        self.next_runtime(width).spawn(poll_fn(move |context| {
            // Its new runtime polls it at once, and so replaces every waker that it has handed out.
            if let Some(task) = task.take_if(|_| this.width.load(Relaxed) != width) {
                this.spawn(task);
            }
            let began = Instant::now();
            LOCKED_TIME.set(Duration::ZERO);
            let outcome = task.as_mut().map_or(Poll::Ready(()), |task| task.as_mut().poll(context));
            this.note_poll(began, Instant::now());
            outcome
        }));
    }

    fn next_runtime(&self, width: usize) -> &Handle {
        if width == 1 {
            return &self.home;
        }
        let lane = self.dealt.fetch_add(1, Relaxed) % width;
        let start = || {
            start(lane)
                .inspect_err(|error| tracing::warn!("cannot start a thread for connections: {error}"))
                .ok()
        };
        self.runtimes[lane].get_or_init(start).as_ref().unwrap_or(&self.home)
    }

    fn note_poll(&self, began: Instant, now: Instant) {
        self.unlocked_nanos
            .fetch_add((now - began).saturating_sub(LOCKED_TIME.get()).as_nanos() as u64, Relaxed);
        let Some(mut measured) = self.measured.try_lock().filter(|it| now >= it.0 + LOAD_PERIOD) else {
            return;
        };
        let (then, cpu_then) = *measured;
        let unlocked = Duration::from_nanos(self.unlocked_nanos.swap(0, Relaxed));
        let load_max = LOAD_PER_UNLOCKED_TIME * unlocked.div_duration_f64(now - then);
        // Reading the CPU clock is a system call that visits every thread, so a server that is surely idle does without.
        let cpu = (load_max >= SHRINK_BELOW).then(cpu_time);
        *measured = (now, cpu);
        let load = match (cpu, cpu_then) {
            (Some(cpu), Some(cpu_then)) => load_max.min((cpu - cpu_then).div_duration_f64(now - then)),
            (Some(_), None) => return,
            (None, _) => load_max,
        };
        self.width.store(
            next_width(self.width.load(Relaxed), load).clamp(self.width_min, self.runtimes.len()),
            Relaxed,
        );
    }
}

fn count_as_locked(work: impl FnOnce()) {
    let (began, before) = (Instant::now(), LOCKED_TIME.get());
    work();
    LOCKED_TIME.set(before + began.elapsed());
}

fn next_width(width: usize, load: f64) -> usize {
    if load > GROW_ABOVE * width as f64 { 2 * width } else { width.min((load / SHRINK_BELOW) as usize + 1) }
}

/// Time on the clock would not do. Where many daemons share few cores, each seems busy, and none would gain from more threads.
fn cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The thread runs for the rest of the process's life, because the timers that it has made may outlive its tasks' stay.
fn start(lane: usize) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(format!("lane-{lane}")).spawn(move || {
        PLACE.set(Place::Lane(lane));
        runtime.block_on(std::future::pending::<()>())
    })?;
    Ok(handle)
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::socket::Socket;

    fn home() -> tokio::runtime::Runtime {
        Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
    }

    #[test]
    fn the_width_follows_the_load_and_then_stays() {
        let widths = |mut width, load| [(); 4].map(|()| (width = next_width(width, load), width).1);
        assert_eq!(widths(1, 0.6), [1; 4]);
        assert_eq!(widths(1, 0.71), [2; 4]);
        assert_eq!(widths(1, 2.5), [2, 4, 4, 4]);
        assert_eq!(widths(8, 1.0), [3; 4]);
        assert_eq!(widths(8, 0.1), [1; 4]);
    }

    #[test]
    fn lanes_run_side_by_side_but_their_steps_and_ordinary_tasks_never_do() {
        const STEPS: usize = 2000;
        let home = home();
        let lanes = Lanes::new(home.handle().clone(), 1..=3);
        let _no_measuring = lanes.measured.lock();
        lanes.width.store(3, Relaxed);
        let (count, all_begun, (done, ended)) =
            (Arc::new(AtomicUsize::new(0)), Arc::new(Barrier::new(3)), mpsc::channel::<()>());
        // Two of these that overlap lose a count.
        let step = |count: &AtomicUsize| {
            let seen = count.load(Relaxed);
            std::thread::yield_now();
            count.store(seen + 1, Relaxed);
        };
        for _ in 0..3 {
            let (this, count, all_begun, done) =
                (lanes.clone(), count.clone(), all_begun.clone(), done.clone());
            lanes.spawn(Box::pin(async move {
                all_begun.wait();
                for _ in 0..STEPS / 2 {
                    this.serially(&mut || step(&count));
                    let (count, done) = (count.clone(), done.clone());
                    this.serially_soon(Box::new(move || (step(&count), drop(done)).0));
                }
                drop(done);
            }));
        }
        let own = count.clone();
        lanes.spawn_serial(Box::pin(async move {
            for _ in 0..STEPS {
                step(&own);
                tokio::task::yield_now().await;
            }
            drop(done);
        }));
        assert!(ended.recv().is_err());
        assert_eq!(count.load(Relaxed), 4 * STEPS);
    }

    #[test]
    fn steps_are_left_for_the_holder_of_the_lock_who_takes_them_in_order() {
        let home = home();
        let (lanes, (report, taken)) = (Lanes::new(home.handle().clone(), 1..=2), mpsc::channel());
        let leave = |nth| {
            let report = report.clone();
            lanes.serially_soon(Box::new(move || report.send((nth, std::thread::current().id())).unwrap()));
        };
        lanes.serially(&mut || {
            std::thread::scope(|scope| drop(scope.spawn(|| (0..3).for_each(leave))));
            leave(3);
            assert!(taken.try_recv().is_err(), "no step is taken within another");
        });
        leave(4);
        let holder = std::thread::current().id();
        assert_eq!(Vec::from_iter(taken.try_iter()), [0, 1, 2, 3, 4].map(|nth| (nth, holder)));
    }

    #[test]
    fn a_connection_takes_its_socket_along_and_then_needs_no_other_thread() {
        let home = home();
        let lanes = Lanes::new(home.handle().clone(), 1..=2);
        let _no_measuring = lanes.measured.lock();
        let listener = home.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        caller.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut socket = Socket::new(home.block_on(listener.accept()).unwrap().0);
        lanes.spawn(Box::pin(async move {
            while let Ok(byte) = socket.read_u8().await {
                // The task moves at a poll, and one poll could otherwise answer every byte.
                tokio::task::yield_now().await;
                socket.write_all(&[byte, u8::from(current_place() != Place::Home)]).await.unwrap();
            }
        }));
        let mut echo = |byte| {
            let mut answer = [0; 2];
            io::Write::write_all(&mut caller, &[byte]).unwrap();
            io::Read::read_exact(&mut caller, &mut answer).map(|()| answer).unwrap()
        };
        for (width, is_on_lane) in [(1, 0), (2, 1), (1, 0), (2, 1)] {
            lanes.width.store(width, Relaxed);
            assert_eq!(echo(7), [7, is_on_lane]);
        }

        let ((block, blocked), (release, released)) = (mpsc::channel(), mpsc::channel());
        home.spawn(async move { block.send(()).map(|()| released.recv()) });
        blocked.recv().unwrap();
        assert_eq!([echo(8), echo(9)], [[8, 1], [9, 1]]);
        release.send(()).unwrap();
    }
}
