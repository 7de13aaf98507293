//! Tells a dead peer from a slow one.
//!
//! A server that is busy with a connection, and has sent nothing on it for a tick, sends a sign of life.
//! A ping from the caller would not do: it would wait behind the caller's own queue. Silence is counted in
//! ticks, not read off the clock, so that a process which was itself paused blames nobody.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Sleep, sleep};

pub(crate) const TICK: Duration = Duration::from_secs(1);
/// How many ticks of silence end a connection, or an attempt at one.
pub(crate) const PATIENCE: u32 = 10;

pub(crate) fn no_answer() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("no answer for {:?}", TICK * PATIENCE))
}

/// A timer that runs only while there is something to watch.
#[derive(Default)]
pub(crate) struct Ticker(Option<Pin<Box<Sleep>>>);

impl Ticker {
    pub(crate) fn poll(&mut self, context: &mut Context<'_>, busy: bool) -> Poll<()> {
        if busy && self.0.is_none() {
            self.0 = Some(Box::pin(sleep(TICK)));
        }
        let Some(timer) = &mut self.0 else { return Poll::Pending };
        ready!(timer.as_mut().poll(context));
        self.0 = None;
        Poll::Ready(())
    }
}

/// For how many ticks something that is awaited has not moved.
#[derive(Default)]
pub(crate) struct Silence(u32);

impl Silence {
    pub(crate) fn reset(&mut self) {
        self.0 = 0;
    }

    pub(crate) fn tick(&mut self, awaited: bool) -> u32 {
        self.0 = if awaited { self.0 + 1 } else { 0 };
        self.0
    }
}
