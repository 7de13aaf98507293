//! Tells a dead peer from a slow one.
//!
//! A server that is busy with a connection, and has sent nothing on it for a tick, sends a sign of life.
//! A ping from the caller would not do: it would wait behind the caller's own queue. Silence is counted in
//! ticks, not read off the clock, so that a process which was itself paused blames nobody.
//!
//! Every pair of servers that share a group keeps long polls open. So where nothing else is owed, a sign of life also
//! begins a *rest*, in which neither end ticks. The next request ends it. The sign names the last request that the server
//! has seen, because one may be crossing it.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use host::Host;
use tokio::time::{Sleep, sleep};

pub(crate) const TICK: Duration = Duration::from_secs(1);
/// How many ticks of silence end a connection, or an attempt at one.
pub(crate) const PATIENCE: u32 = 10;
/// After this many, a caller looks for another route. Signs of life come two ticks apart, and the two ends' ticks differ.
pub(crate) const STALL: u32 = 4;
/// How much later the tick after a rest comes. The death of a peer that owes only long polls is noticed that much later.
const REST: Duration = Duration::from_secs(8);
/// Less than one packet of a usual network, so that any link that delivers packets makes progress.
const LEAST_PROGRESS: usize = 1024;

pub(crate) fn no_answer() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("no answer for {:?}", TICK * PATIENCE))
}

/// A timer that runs only while there is something to watch.
pub(crate) struct Ticker {
    host: Host,
    timer: Option<Pin<Box<Sleep>>>,
    is_resting: bool,
}

impl Ticker {
    pub(crate) fn new(host: &Host) -> Self {
        Self { host: host.clone(), timer: None, is_resting: false }
    }

    pub(crate) fn begin_rest(&mut self) {
        self.timer = Some(Box::pin(sleep(REST + until_tick(self.host.wall_nanos()))));
        self.is_resting = true;
    }

    pub(crate) fn end_rest(&mut self) {
        if std::mem::take(&mut self.is_resting) {
            self.timer = None;
        }
    }

    pub(crate) fn poll(&mut self, context: &mut Context<'_>, busy: bool) -> Poll<()> {
        if busy && self.timer.is_none() {
            self.timer = Some(Box::pin(sleep(until_tick(self.host.wall_nanos()))));
        }
        let Some(timer) = &mut self.timer else { return Poll::Pending };
        ready!(timer.as_mut().poll(context));
        (self.timer, self.is_resting) = (None, false);
        Poll::Ready(())
    }
}

/// Ticks fall on the clock's whole seconds, so that a node with a hundred long polls wakes once for them all, and
/// their signs of life arrive together. Whatever the clock does, one lasts at least half its usual time.
fn until_tick(wall_nanos: u64) -> Duration {
    let left = TICK - Duration::from_nanos(wall_nanos % TICK.as_nanos() as u64);
    if left < TICK / 2 { left + TICK } else { left }
}

/// For how many ticks something that is awaited has not moved.
#[derive(Default)]
pub(crate) struct Silence {
    ticks: u32,
    bytes: usize,
}

impl Silence {
    pub(crate) fn reset(&mut self) {
        *self = Self::default();
    }

    pub(crate) fn ticks(&self) -> u32 {
        self.ticks
    }

    /// Counts bytes that have moved. A few at a time do not end the silence, or dripping them would keep it short.
    pub(crate) fn note_progress(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= LEAST_PROGRESS {
            self.reset();
        }
    }

    pub(crate) fn tick(&mut self, awaited: bool) -> u32 {
        if awaited {
            self.ticks += 1;
        } else {
            self.reset();
        }
        self.ticks
    }
}
