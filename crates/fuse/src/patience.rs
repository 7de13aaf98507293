//! How long a lookup may wait for the storage servers.
//!
//! The kernel holds a directory's lock through a lookup, and whoever waits for that lock cannot be killed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// More than a busy cluster takes, for work that is given up must be done again.
const LONG: Duration = Duration::from_secs(5);
/// For a while after a long wait has run out, so that those who queued behind it do not each add another.
const SHORT: Duration = Duration::from_millis(250);

/// Holds the time at which a long wait last ran out.
#[derive(Default)]
pub(crate) struct Patience(Mutex<Option<Instant>>);

impl Patience {
    /// None if `work` takes too long.
    pub(crate) async fn wait_for<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        if self.0.lock().is_some_and(|ran_out| ran_out.elapsed() < LONG) {
            return timeout(SHORT, work).await.ok();
        }
        timeout(LONG, work).await.inspect_err(|_| *self.0.lock() = Some(Instant::now())).ok()
    }
}
