//! Limits how fast each statement can write to the log, so that no user or stranger can fill a disk through it.
//!
//! Each statement has a token bucket of its own, so a flood of one message hides no other. What was dropped is
//! counted, and reported every few seconds. Debug and trace lines appear only when asked for, and are not limited.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, Once, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// How many lines a statement may write at once: more than a server has groups, or a large cluster servers.
const BURST: u32 = 300;
/// After a burst, it may write one line in each such interval.
const LINE_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// By the statement's name, which is its file and line.
static BUCKETS: Mutex<BTreeMap<&'static str, Bucket>> = Mutex::new(BTreeMap::new());

struct Bucket {
    /// When it will be full again.
    full_at: Instant,
    dropped: u64,
}

impl Bucket {
    fn admit(&mut self, now: Instant) -> bool {
        let has_room = self.full_at < now + LINE_INTERVAL * BURST;
        if has_room {
            self.full_at = self.full_at.max(now) + LINE_INTERVAL;
        } else {
            self.dropped += 1;
        }
        has_room
    }
}

/// The layer that applies the limit.
pub struct LogLimit;

impl<S: Subscriber> Layer<S> for LogLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let statement = event.metadata();
        if *statement.level() > Level::INFO || statement.target() == module_path!() {
            return true;
        }
        let now = Instant::now();
        let admitted =
            buckets().entry(statement.name()).or_insert(Bucket { full_at: now, dropped: 0 }).admit(now);
        if !admitted {
            static REPORTER: Once = Once::new();
            // If there is no thread to be had, the limit still holds, and only its reports are missing.
            REPORTER
                .call_once(|| drop(thread::Builder::new().name("log-limit".into()).spawn(report_for_ever)));
        }
        admitted
    }
}

fn buckets() -> MutexGuard<'static, BTreeMap<&'static str, Bucket>> {
    BUCKETS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn report_for_ever() {
    loop {
        thread::sleep(REPORT_INTERVAL);
        let counts = Vec::from_iter(
            buckets().iter_mut().map(|(&name, bucket)| (name, std::mem::take(&mut bucket.dropped))),
        );
        for (statement, dropped) in counts.into_iter().filter(|&(_, dropped)| dropped > 0) {
            tracing::warn!(
                dropped,
                statement,
                "left lines out of the log, because one statement wrote too many"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_gets_one_burst_and_then_a_line_for_each_interval() {
        let start = Instant::now();
        let mut bucket = Bucket { full_at: start, dropped: 0 };
        let mut admitted = |after| (0..1000).filter(|_| bucket.admit(start + LINE_INTERVAL * after)).count();
        assert_eq!([admitted(0), admitted(7), admitted(100_000)], [BURST as usize, 7, BURST as usize]);
    }
}
