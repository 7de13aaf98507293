//! One machine, and everything that can be done to it. It runs one process at a time.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use host::Host;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::drive::Drive;
use crate::network::{Network, Station};
use crate::process::Process;
use crate::throttle::Throttle;
use crate::world::Referee;
use crate::{Dice, Image, Latency};

/// What every true clock reads when a run begins, in seconds since 1970.
const CREATION: u64 = 1_800_000_000;

/// A simulated machine. Clones are the same machine.
#[derive(Clone)]
pub struct Node(Arc<Hardware>);

/// How a process is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// See [`Node::kill`].
    Kill,
    /// See [`Node::power_off`].
    PowerOff,
}

/// What a bad sector reads as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spoil {
    /// Zeros.
    Zeros,
    /// Random bytes.
    Garbage,
    /// See [`Node::make_unreadable`].
    Unreadable,
}

impl Spoil {
    /// Every one.
    pub const ALL: [Self; 3] = [Self::Zeros, Self::Garbage, Self::Unreadable];
}

struct Hardware {
    name: Arc<str>,
    station: Station,
    dice: Dice,
    network: Arc<Network>,
    referee: Arc<Referee>,
    drive: Mutex<Drive>,
    disk_hangs: watch::Sender<bool>,
    state: Mutex<State>,
}

struct State {
    process: Option<Arc<Process>>,
    clock_error_ms: i64,
    /// How fast its uptime runs, in percent of the true rate.
    uptime_percent: u32,
    /// How long it has been suspended or frozen, and how much of that was frozen.
    asleep: Duration,
    frozen: Duration,
    /// The suspend or freeze that is under way.
    nap: Option<Nap>,
    /// See [`Node::boot_for_scenario`].
    shares_timers: bool,
    disk_latency: Latency,
    disk_rate: Option<Throttle>,
    /// How many more changes the disk takes before the process is stopped.
    fuse: Option<(u32, Stop)>,
}

struct Nap {
    began: Instant,
    is_frozen: bool,
}

impl PartialEq for Node {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name())
    }
}

impl Node {
    /// The size of a disk that was given no other: it never fills.
    pub const DEFAULT_CAPACITY: u64 = 1 << 40;

    pub(crate) fn new(name: &str, dice: Dice, network: Arc<Network>, referee: Arc<Referee>) -> Self {
        let state = Mutex::new(State {
            process: None,
            clock_error_ms: 0,
            uptime_percent: 100,
            asleep: Duration::ZERO,
            frozen: Duration::ZERO,
            nap: None,
            shares_timers: false,
            disk_latency: Latency::QUICK,
            disk_rate: None,
            fuse: None,
        });
        let (station, drive) = (network.attach(name), Mutex::new(Drive::new(dice.fork())));
        Self(Arc::new(Hardware {
            name: name.into(),
            station,
            dice,
            network,
            referee,
            drive,
            disk_hangs: watch::Sender::new(false),
            state,
        }))
    }

    /// Its name.
    pub fn name(&self) -> &Arc<str> {
        &self.0.name
    }

    /// Starts a new process, killing any other, and turns the power on.
    pub fn boot(&self) -> Host {
        self.kill();
        self.0.network.set_powered(self.0.station, true);
        let process = Process::new(self.clone());
        self.0.state.lock().process = Some(process.clone());
        Host::new(process)
    }

    /// Like [`Self::boot`], for a client that the scenario calls from its own task. Those calls run on the scenario's
    /// clock, and hand its readings to the machine's tasks. So this machine's timers run on while it sleeps, and only
    /// the clocks of its [`Host`] stop.
    pub fn boot_for_scenario(&self) -> Host {
        self.0.state.lock().shares_timers = true;
        self.boot()
    }

    /// Whether it has a process, paused or not.
    pub fn is_running(&self) -> bool {
        self.0.state.lock().process.is_some()
    }

    /// Like `kill -9`: connections close, and the disk keeps all that was written, synced or not.
    pub fn kill(&self) {
        self.start_clocks();
        let mut state = self.0.state.lock();
        state.fuse = None;
        let process = state.process.take();
        drop(state);
        process.inspect(|process| process.kill());
    }

    /// Connections fall silent, some before all that was written to them has left. What was not synced is kept, lost or torn.
    pub fn power_off(&self) {
        self.0.network.set_powered(self.0.station, false);
        self.0.network.lose_unsent(self.0.station);
        self.kill();
        self.drive().lose_power();
    }

    /// Stops the process now.
    pub fn stop(&self, how: Stop) {
        match how {
            Stop::Kill => self.kill(),
            Stop::PowerOff => self.power_off(),
        }
    }

    /// Lets the process make this many more changes to its disk, syncs included, and stops it at the next.
    /// Nothing else can stop it in the middle of a blocking job.
    pub fn stop_after_disk_changes(&self, changes: u32, how: Stop) {
        self.0.state.lock().fuse = Some((changes, how));
    }

    /// Calls off [`Self::stop_after_disk_changes`].
    pub fn reprieve(&self) {
        self.0.state.lock().fuse = None;
    }

    /// Like `SIGSTOP`.
    pub fn pause(&self) {
        self.process().inspect(|process| process.pause());
    }

    /// Like `SIGCONT`. It does not wake a machine that is suspended or frozen.
    pub fn resume(&self) {
        if self.0.state.lock().nap.is_none() {
            self.process().inspect(|process| process.resume());
        }
    }

    /// Suspends the machine while `meanwhile` runs, or until it is restarted. Its timers and `tokio::time` stand still.
    /// [`Host::uptime`] and the wall clock run on.
    pub async fn suspend<T>(&self, meanwhile: impl Future<Output = T>) -> T {
        self.stop_clocks(false);
        meanwhile.inspect(|_| self.wake()).await
    }

    /// The same for a virtual machine whose hypervisor stops every clock, so that nothing on it can tell.
    pub async fn freeze<T>(&self, meanwhile: impl Future<Output = T>) -> T {
        self.stop_clocks(true);
        meanwhile.inspect(|_| self.wake()).await
    }

    fn stop_clocks(&self, is_frozen: bool) {
        self.pause();
        self.0.state.lock().nap.get_or_insert(Nap { began: Instant::now(), is_frozen });
    }

    fn start_clocks(&self) {
        let mut state = self.0.state.lock();
        if let Some(Nap { began, is_frozen }) = state.nap.take() {
            state.asleep += began.elapsed();
            if is_frozen {
                state.frozen += began.elapsed();
            }
        }
    }

    fn wake(&self) {
        self.start_clocks();
        self.resume();
    }

    /// Resets each of its connections with this probability. What was on the way is lost.
    pub fn reset_connections(&self, share: f64) {
        self.0.network.reset_connections(self.0.station, share);
    }

    /// Gives all that it sends and receives a latency of its own, or the network's again.
    pub fn set_link_latency(&self, latency: Option<Latency>) {
        self.0.network.set_link_latency(self.0.station, latency);
    }

    /// Adds this much to the delay of every message between it and another machine.
    pub fn set_link_delay(&self, delay: Duration) {
        self.0.network.set_link_delay(self.0.station, delay);
    }

    /// Caps this machine's link at so many bytes a second each way, which its busy connections share equally. `None` lifts the cap.
    pub fn set_link_rate(&self, bytes_per_second: Option<u64>) {
        self.0.network.set_link_rate(self.0.station, bytes_per_second);
    }

    /// Puts its wall clock ahead of the truth, or behind.
    pub fn set_clock_error(&self, millis: i64) {
        self.0.state.lock().clock_error_ms = millis;
    }

    /// Sets how long its blocking jobs take.
    pub fn set_disk_latency(&self, latency: Latency) {
        self.0.state.lock().disk_latency = latency;
    }

    /// Caps its disk at so many bytes a second, read and written. `None` lifts the cap.
    ///
    /// A blocking job runs at one instant, so its bytes hold up the next job, and not the job itself.
    pub fn set_disk_rate(&self, bytes_per_second: Option<u64>) {
        self.0.state.lock().disk_rate = bytes_per_second.map(Throttle::new);
    }

    /// Like `fsfreeze`, for reads too: while the disk hangs, no blocking job runs.
    pub fn set_disk_hung(&self, hangs: bool) {
        self.0.disk_hangs.send_replace(hangs);
    }

    /// Sets the size of its disk.
    pub fn set_capacity(&self, bytes: u64) {
        self.drive().capacity = bytes;
    }

    /// Has another program keep this many bytes on its disk.
    pub fn set_foreign_bytes(&self, bytes: u64) {
        self.drive().foreign_bytes = bytes;
    }

    /// Makes this share of its disk's writes and syncs fail.
    pub fn fail_writes(&self, share: f64) {
        self.drive().failing = share;
    }

    /// Whether a write or a sync of this file has failed, and no write has succeeded since.
    pub fn has_failed_write(&self, path: &str) -> bool {
        self.drive().is_struck(path)
    }

    /// Makes every attempt to open a file fail with this error number, or none again.
    pub fn fail_opens(&self, code: Option<i32>) {
        self.drive().open_error = code;
    }

    /// The space taken on its disk.
    pub fn used(&self) -> u64 {
        self.drive().used()
    }

    /// Sets whether its file system stores the bytes of a direct write before the length that they add. It is random otherwise.
    pub fn set_ordered(&self, is_ordered: bool) {
        self.drive().is_ordered = is_ordered;
    }

    /// How often a file has been synced.
    pub fn syncs(&self) -> u64 {
        self.drive().syncs
    }

    /// How much has been read from its disk so far.
    pub fn bytes_read(&self) -> u64 {
        self.drive().bytes_read
    }

    /// The path of every file on its disk, and the space that it takes.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.drive().files()
    }

    /// Flips one bit in a file whose path is `eligible`, if any holds data. Says where.
    pub fn rot(&self, eligible: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        self.drive().rot(eligible)
    }

    /// Gives the 4 KiB block at `offset` of a file a bad sector. Every read that touches the block fails with
    /// EIO, through restarts, until the block is overwritten whole or freed. So does a write to part of it.
    /// Returns false if there is no such file, or the block is a hole.
    pub fn make_unreadable(&self, path: &str, offset: u64) -> bool {
        self.drive().make_unreadable(path, offset)
    }

    /// [`Self::make_unreadable`] for a random block of a file whose path is `eligible`. Says where.
    pub fn make_random_block_unreadable(&self, eligible: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        self.drive().make_random_block_unreadable(eligible)
    }

    /// Spoils the 4 KiB block that begins at `offset` of a file, unless it is a hole.
    pub fn spoil(&self, path: &str, offset: u64, how: Spoil) {
        match how {
            Spoil::Zeros => self.drive().overwrite_block(path, offset, &[0; host::BLOCK]),
            Spoil::Garbage => {
                let garbage = std::array::from_fn(|_| self.0.dice.word() as u8);
                self.drive().overwrite_block(path, offset, &garbage);
            }
            Spoil::Unreadable => _ = self.make_unreadable(path, offset),
        }
    }

    /// The offsets of a file's blocks that hold something other than padding.
    pub fn used_blocks(&self, path: &str) -> Vec<u64> {
        let bytes = self.contents(path).unwrap_or_default();
        let blocks = (0..).step_by(host::BLOCK).zip(bytes.chunks(host::BLOCK));
        blocks
            .filter(|(_, block)| crate::file::used_length(block).is_some())
            .map(|(offset, _)| offset)
            .collect()
    }

    /// The path and offset of every block that is still unreadable.
    pub fn unreadable_blocks(&self) -> Vec<(String, u64)> {
        self.drive().unreadable_blocks()
    }

    /// The bytes of a file, unreadable ones included, so that a test can aim its damage.
    pub fn contents(&self, path: &str) -> Option<Vec<u8>> {
        self.drive().contents(path)
    }

    /// A copy of its disk, as a power loss now might leave it.
    pub fn snapshot(&self) -> Image {
        self.drive().snapshot()
    }

    /// Kills the process, and swaps the disk for a copy.
    pub fn restore(&self, image: Image) {
        self.kill();
        self.drive().restore(image);
    }

    /// Like [`Self::restore_directory_alone`], and the machine loses its [`crate::ANCHORS`] too. So nothing on it shows that
    /// the directory has gone back, which is the worst case.
    pub fn restore_directory(&self, image: &Image, path: &str) {
        self.restore_directory_alone(image, path);
        self.restore_directory_alone(&Image::default(), crate::ANCHORS);
    }

    /// Cuts the power, and swaps one directory for its state in a copy of the disk.
    pub fn restore_directory_alone(&self, image: &Image, path: &str) {
        self.power_off();
        self.drive().restore_directory(image, path.as_ref());
    }

    /// Kills the process, and replaces every file by a copy, as `cp -a` to a new disk would. A restored image is no such copy.
    pub fn copy_files(&self) {
        self.kill();
        self.drive().copy_in_place();
    }

    /// Kills the process, and empties the disk.
    pub fn wipe(&self) {
        self.restore(Image::default());
    }

    pub(crate) fn station(&self) -> Station {
        self.0.station
    }

    pub(crate) fn dice(&self) -> &Dice {
        &self.0.dice
    }

    pub(crate) fn network(&self) -> &Arc<Network> {
        &self.0.network
    }

    pub(crate) fn referee(&self) -> &Referee {
        &self.0.referee
    }

    pub(crate) fn drive(&self) -> MutexGuard<'_, Drive> {
        self.0.drive.lock()
    }

    pub(crate) fn book_disk(&self, bytes: usize) {
        if let Some(rate) = &mut self.0.state.lock().disk_rate {
            rate.book(bytes);
        }
    }

    pub(crate) async fn await_disk(&self) {
        let busy_until = || self.0.state.lock().disk_rate.map(|rate| rate.free_from());
        while let Some(end) = busy_until().filter(|&end| end > Instant::now()) {
            tokio::time::sleep_until(end).await;
        }
        if *self.0.disk_hangs.borrow() {
            self.0.disk_hangs.subscribe().wait_for(|hangs| !hangs).await.expect("this node holds the sender");
        }
    }

    pub(crate) fn disk_delay(&self) -> Duration {
        self.0.state.lock().disk_latency.draw(&self.0.dice)
    }

    /// Sets how fast [`Host::uptime`] runs, in percent of the true rate. Call it just before a process starts,
    /// because the uptime jumps.
    pub fn set_clock_rate(&self, percent: u32) {
        self.0.state.lock().uptime_percent = percent;
    }

    pub(crate) fn uptime(&self) -> Duration {
        self.unfrozen_time() * self.0.state.lock().uptime_percent / 100
    }

    /// How far its timers are behind the true time.
    pub(crate) fn timer_lag(&self) -> Duration {
        let state = self.0.state.lock();
        if state.shares_timers { Duration::ZERO } else { state.asleep }
    }

    pub(crate) fn monotonic(&self) -> runtime::time::Instant {
        let asleep = self.0.state.lock().asleep;
        runtime::with_clock_lag(asleep, runtime::time::Instant::now)
    }

    fn unfrozen_time(&self) -> Duration {
        self.0.referee.start.elapsed() - self.0.state.lock().frozen
    }

    pub(crate) fn wall_clock(&self) -> SystemTime {
        let truth = Duration::from_secs(CREATION) + self.unfrozen_time();
        let millis = (truth.as_millis() as u64).saturating_add_signed(self.0.state.lock().clock_error_ms);
        SystemTime::UNIX_EPOCH + Duration::from_millis(millis)
    }

    /// Called before each change to the disk.
    pub(crate) fn burn_fuse(&self) {
        let mut state = self.0.state.lock();
        match &mut state.fuse {
            Some((0, how)) => {
                let how = *how;
                drop(state);
                tracing::debug!(?how, "stopped in the middle of a disk job");
                self.stop(how);
            }
            Some((changes, _)) => *changes -= 1,
            None => {}
        }
    }

    fn process(&self) -> Option<Arc<Process>> {
        self.0.state.lock().process.clone()
    }
}
