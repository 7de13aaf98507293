//! A deadline that counts only the time in which this process was running.
//!
//! A batch scheduler suspends a job for hours. The calls that were under way have then not been kept waiting by
//! the cluster, and must not fail on waking.

use std::pin::pin;
use std::time::Duration;

use tokio::time::error::Elapsed;

/// A suspension of any length uses up this much of a deadline at most.
const TICK: Duration = Duration::from_secs(1);

/// Like `tokio::time::timeout`.
pub(crate) async fn timeout_awake<T>(
    mut left: Duration,
    work: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    let mut work = pin!(work);
    loop {
        let tick = left.min(TICK);
        left -= tick;
        match tokio::time::timeout(tick, &mut work).await {
            Err(_) if !left.is_zero() => {}
            outcome => return outcome,
        }
    }
}
