//! The machine that a node runs on: its tasks, wall clock, randomness, network and disk.
//!
//! This is the seam for simulation. Node code reaches the outside world only through a [`Host`], and
//! otherwise tells time only through `tokio::time`, so the simulator can run the same code from a seed.

mod budget;
mod device;
mod dial_budget;
mod disk;
mod elastic;
pub mod expendable;
mod gathered;
mod hypervisor;
mod lanes;
mod real;
mod resolver;
mod retransmission;
mod ring;
mod runner;
mod socket;
mod stopwatch;
mod task;
mod window;

use std::io;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio::io::AsyncWrite;

pub use budget::{Budget, Charge};
pub use dial_budget::{DialBudget, DialPriority};
pub use disk::{Access, BLOCK, Disk, DiskFile, Hazard, SECTOR, Space};
pub use hypervisor::may_be_frozen;
pub use runner::start_runner;
pub use socket::Incoming;
pub use stopwatch::Stopwatch;
pub use task::{Step, Task};

/// What a real or a simulated machine provides. Node code uses [`Host`].
pub trait Machine: Send + Sync + 'static {
    /// Runs a task until it ends or the machine stops.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// See [`Host::spawn_on_lane`].
    fn spawn_on_lane(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// See [`Host::serially`].
    fn serially(&self, step: &mut dyn FnMut()) {
        step();
    }
    /// See [`Host::serially_soon`].
    fn serially_soon(&self, step: Step) {
        step();
    }
    /// Runs a job that may block, away from the tasks.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
    /// See [`Host::block_briefly`].
    fn spawn_brief(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }
    /// Blocks the calling thread, if the machine has threads.
    fn sleep_thread(&self, _time: Duration) {}
    /// The same machine, but running its blocking jobs on one thread of their own, if it has threads to give.
    fn with_own_thread(&self) -> Option<Arc<dyn Machine>> {
        None
    }
    /// See [`Host::repeat`].
    fn repeat(&self, period: Duration, mut job: Box<dyn FnMut() -> ControlFlow<()> + Send>) {
        self.spawn(Box::pin(async move {
            while job().is_continue() {
                tokio::time::sleep(period).await;
            }
        }));
    }

    /// The same machine, but running its tasks and blocking jobs on new threads with this name, if it has threads to give.
    fn with_own_runtime(&self, _name: &str) -> Option<Arc<dyn Machine>> {
        None
    }
    /// The time of day, which may be wrong and may jump.
    fn wall_clock(&self) -> SystemTime;
    /// See [`Host::uptime`].
    fn uptime(&self) -> Duration {
        real::uptime()
    }
    /// See [`Host::monotonic`].
    fn monotonic(&self) -> tokio::time::Instant {
        tokio::time::Instant::now()
    }
    /// A number that nobody else can predict.
    fn random(&self) -> u64;
    /// Opens a connection to `HOST:PORT`.
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Stream>>;
    /// Accepts connections at `HOST:PORT`.
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>>;
    /// Opens a directory, making it if need be. Fails with `WouldBlock` while anyone else has it open.
    fn open_disk(&self, directory: &Path) -> io::Result<Arc<dyn Disk>>;
}

/// One end of a connection.
pub struct Stream {
    /// The other end's address, for messages.
    pub peer: String,
    /// The addresses and ports of both ends. It is the same at both, unless a relay or address translation lies between them.
    pub route: String,
    /// What the other end sends.
    pub reader: Box<dyn Incoming>,
    /// What it receives.
    pub writer: Box<dyn AsyncWrite + Send + Unpin>,
}

/// A port that accepts connections.
pub trait Listener: Send {
    /// Waits for the next connection.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Stream>>;
    /// How many connections may be open at once, leaving the process enough descriptors for its other work.
    fn capacity(&self) -> usize {
        usize::MAX
    }
}

/// A cheap handle on the machine.
#[derive(Clone)]
pub struct Host(Arc<dyn Machine>, Option<Arc<OpenDisk>>, Arc<DialBudget>);

type OpenDisk = dyn Fn(&Path) -> io::Result<Arc<dyn Disk>> + Send + Sync;

tokio::task_local! {
    static CURRENT: Host;
}

impl Host {
    /// Wraps a machine.
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        Self(machine, None, Arc::default())
    }

    /// This computer, with tasks on the tokio runtime that the caller is in.
    pub fn real() -> Self {
        Self::new(Arc::new(real::Computer::new()))
    }

    /// The same, but its tasks move to `pool` while the process is busy. The caller's runtime should have one worker.
    pub fn real_with_pool(pool: tokio::runtime::Handle) -> Self {
        Self::new(Arc::new(real::Computer::with_pool(pool)))
    }

    /// The same, with so many threads for [`Host::spawn_on_lane`], as the load asks. The caller's runtime must have one thread.
    pub fn real_with_lanes(threads: RangeInclusive<usize>) -> Self {
        Self::new(Arc::new(real::Computer::with_lanes(threads)))
    }

    /// The host that spawned the running task, for libraries whose hooks take no argument.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Starts a task, which is cancelled when its handle is dropped.
    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (task, running) = Task::new(work);
        self.detach(running);
        task
    }

    /// Like [`Host::spawn`], for a task that serves a connection. It may run at the same time as any other task, so it must
    /// reach their state only through [`Host::serially`].
    pub fn spawn_on_lane<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, running) = Task::new(work);
        self.0.spawn_on_lane(Box::pin(CURRENT.scope(self.clone(), running)));
        task
    }

    /// Takes a step as an ordinary task would: on a host with lanes, while no such task and no other step runs. Calls may nest.
    pub fn serially<T>(&self, step: impl FnOnce() -> T) -> T {
        let (mut step, mut outcome) = (Some(step), None);
        self.0.serially(&mut || outcome = step.take().map(|step| step()));
        outcome.expect("a machine takes the step once")
    }

    /// Like [`Host::serially`], but never waits. The step is taken now, or shortly and by another thread. Such steps keep their order.
    pub fn serially_soon(&self, step: impl FnOnce() + Send + 'static) {
        self.0.serially_soon(Box::new(step));
    }

    /// Starts a task that runs to its end.
    pub fn detach(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(Box::pin(CURRENT.scope(self.clone(), work)));
    }

    /// Runs a job that may block, such as disk I/O. It runs to its end even if the caller stops waiting.
    pub async fn unblock<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = tokio::sync::oneshot::channel();
        self.0.spawn_blocking(Box::new(move || drop(done.send(job()))));
        task::outcome(result).await
    }

    /// Like [`Host::unblock`], for a job that other tasks can wait for. On a [runner](start_runner) it needs no other thread.
    pub async fn block_briefly<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = tokio::sync::oneshot::channel();
        self.0.spawn_brief(Box::new(move || drop(done.send(job()))));
        task::outcome(result).await
    }

    /// Blocks this thread, and so all its tasks, for `time`. Then runs the tasks whose messages have arrived meanwhile.
    pub async fn pause_thread(&self, time: Duration) {
        if !time.is_zero() {
            self.0.sleep_thread(time);
            task::run_other_tasks().await;
        }
    }

    /// A handle for a series of blocking jobs that allocate much. Allocators keep a heap for each thread, so
    /// such jobs would leave memory behind on every thread that they visited.
    pub fn with_own_thread(&self) -> Self {
        self.0
            .with_own_thread()
            .map_or_else(|| self.clone(), |machine| Self(machine, self.1.clone(), self.2.clone()))
    }

    /// Runs a short job once every `period`, until it breaks. On a real machine it has a thread of its own, so it
    /// runs even while every task is stuck behind a system call.
    pub fn repeat(&self, period: Duration, job: impl FnMut() -> ControlFlow<()> + Send + 'static) {
        self.0.repeat(period, Box::new(job));
    }

    /// A handle whose tasks cannot hold up this one's, because they run on a thread of their own. That thread ends
    /// with the last clone and the last task. None on a simulated machine, where work takes no time.
    pub fn with_own_runtime(&self, name: &str) -> Option<Self> {
        self.0.with_own_runtime(name).map(|machine| Self(machine, self.1.clone(), self.2.clone()))
    }

    /// A handle on which `open` answers [`Host::open_disk`]. A node gives one to its parts, so that they reach only the
    /// folders that it has checked.
    pub fn with_disks(
        &self,
        open: impl Fn(&Path) -> io::Result<Arc<dyn Disk>> + Send + Sync + 'static,
    ) -> Self {
        Self(self.0.clone(), Some(Arc::new(open)), self.2.clone())
    }

    /// The time of day, in nanoseconds since 1970. It may be wrong and may jump.
    pub fn wall_nanos(&self) -> u64 {
        let since = self.0.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        since.as_nanos() as u64
    }

    /// The time since the machine started. Unlike `tokio::time`, it goes on while the machine is suspended, so it is
    /// the clock by which the holder of a lease must count.
    pub fn uptime(&self) -> Duration {
        self.0.uptime()
    }

    /// The clock of `tokio::time`, except that a simulated machine stops it during a suspend, as a real one does.
    pub fn monotonic(&self) -> tokio::time::Instant {
        self.0.monotonic()
    }

    /// A number that nobody else can predict.
    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// A random time from half of `pause` to all of it, so that nodes which have failed together do not retry together.
    pub fn jittered(&self, pause: Duration) -> Duration {
        pause.mul_f64(0.5 + 0.5 * (self.random() as f64 / u64::MAX as f64))
    }

    /// Opens a connection to `HOST:PORT`.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        self.0.connect(address).await
    }

    /// The budget for speculative connections, which all handles that were made from one another share.
    pub fn dial_budget(&self) -> &DialBudget {
        &self.2
    }

    /// Accepts connections at `HOST:PORT`.
    pub async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address).await
    }

    /// Opens a directory, making it if need be. Fails with `WouldBlock` while anyone else has it open.
    pub fn open_disk(&self, directory: &Path) -> io::Result<Arc<dyn Disk>> {
        self.1.as_ref().map_or_else(|| self.0.open_disk(directory), |open| open(directory))
    }
}
