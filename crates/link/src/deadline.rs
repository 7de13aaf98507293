//! A deadline that counts only the time in which this process was running.
//!
//! A batch scheduler suspends a job for hours. The calls that were under way have then not been kept waiting by
//! the cluster, and must not fail on waking.

use std::pin::pin;
use std::time::Duration;

use tokio::time::error::Elapsed;

/// A suspension of any length uses up this much of a deadline at most.
const TICK: Duration = Duration::from_secs(1);

tokio::task_local! {
    static LIMIT: Duration;
}

/// Runs a call that has used up part of its deadline elsewhere. None of its waits for the cluster lasts longer than `limit`.
pub fn with_shorter_deadline<F: Future>(limit: Duration, call: F) -> impl Future<Output = F::Output> {
    LIMIT.scope(limit, call)
}

/// The present call's deadline, if that is usually this long.
pub fn shortened(deadline: Duration) -> Duration {
    LIMIT.try_with(|&limit| limit.min(deadline)).unwrap_or(deadline)
}

/// Like `tokio::time::timeout`.
pub async fn timeout_awake<T>(deadline: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    let (mut work, mut left) = (pin!(work), shortened(deadline));
    loop {
        let tick = left.min(TICK);
        left -= tick;
        match tokio::time::timeout(tick, &mut work).await {
            Err(_) if !left.is_zero() => {}
            outcome => return outcome,
        }
    }
}
