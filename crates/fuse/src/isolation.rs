//! Runs whatever a caller could block, on threads that count against that caller's user alone.
//!
//! Most of `/proc/TID` can be made to block. Reading `mem` waits for a page fault, which the user's own FUSE server
//! need never answer. Reading an epoll descriptor's `fdinfo` waits for a lock that `epoll_wait` holds while it polls
//! this very mount. So no request thread and no task touches those files, or a caller's descriptors or paths.
//!
//! Nor does a request wait long for such a job, because the kernel holds locks meanwhile that other users may need.
//! Every job is an improvement that the request can do without, just as when the mount may not trace the caller.

use std::sync::LazyLock;
use std::time::Duration;

use client::PerUser;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

/// How long a request waits for a job that only makes it faster.
pub(crate) const OPTIONAL_JOB_TIMEOUT: Duration = Duration::from_millis(250);
/// How long it waits for one that keeps the kernel's cached size or pages true.
pub(crate) const JOB_TIMEOUT: Duration = Duration::from_secs(5);

/// A user who has this many threads in jobs gets no more, until some return.
static JOBS: PerUser = PerUser::new(256);
/// A notification can wait for a read, which runs a job. So notifications have their own limit.
static NOTIFICATIONS: PerUser = PerUser::new(32);

/// Only its pool of blocking threads is used. The limits by user are what bounds that.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("isolated").max_blocking_threads(1 << 16);
    builder.build().expect("a runtime without drivers needs nothing from the system")
});

/// Runs a job that `uid` may be able to block. None if that user has no thread left, or the job outlasts `limit`.
pub(crate) async fn run<T: Send + 'static>(
    uid: u32,
    limit: Duration,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let Some(permit) = JOBS.try_acquire(uid) else {
        tracing::warn!(uid, "too many looks at this user's processes are blocked, so the mount goes without");
        return None;
    };
    let outcome = timeout(limit, spawn(permit, job)).await;
    outcome
        .inspect_err(|_| tracing::info!(uid, "gave up a look at this user's process after {limit:?}"))
        .ok()?
}

/// Runs a job that tells the kernel something, and can wait only for this mount's own answers. None if it panics.
pub(crate) async fn notify<T: Send + 'static>(
    uid: u32,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    spawn(NOTIFICATIONS.acquire(uid).await, job).await
}

/// The thread keeps the permit until the job returns, even if nobody waits for it any longer.
async fn spawn<T: Send + 'static>(
    permit: OwnedSemaphorePermit,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    THREADS.spawn_blocking(move || (job(), permit).0).await.ok()
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use super::*;

    #[tokio::test]
    #[allow(clippy::await_holding_lock, reason = "the lock is what blocks the jobs")]
    async fn a_user_whose_jobs_are_all_blocked_takes_no_thread_from_another() {
        let lock = Arc::new(Mutex::new(()));
        let _held = lock.lock().unwrap();
        while JOBS.try_acquire(1).is_some() {
            let lock = lock.clone();
            assert_eq!(run(1, Duration::ZERO, move || drop(lock.lock())).await, None);
        }
        assert_eq!(run(1, JOB_TIMEOUT, || ()).await, None);
        assert_eq!(run(2, JOB_TIMEOUT, || ()).await, Some(()));
    }
}
