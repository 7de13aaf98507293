//! Runs whatever a caller could block, on threads that count against that caller's user alone.
//!
//! Most of `/proc/TID` can be made to block. Reading `mem` waits for a page fault, which the user's own FUSE server
//! need never answer. Reading an epoll descriptor's `fdinfo` waits for a lock that `epoll_wait` holds while it polls
//! this very mount. So no request thread and no task touches those files, or a caller's descriptors or paths.
//!
//! Nor does a request wait long for such a job, because the kernel holds locks meanwhile that other users may need.
//! If the answer would be wrong without the job, the request then fails. Time in which the mount was paused does not count.

use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use client::PerUser;
use fuser::Errno;
use tokio::runtime::{Builder, Runtime};

use tokio::time::timeout;

use crate::failure::Result;

/// How long a request waits for a job that only makes it faster.
pub(crate) const OPTIONAL_JOB_TIMEOUT: Duration = Duration::from_millis(250);
/// How long it waits for one that keeps the kernel's cached size or pages true.
pub(crate) const JOB_TIMEOUT: Duration = Duration::from_secs(5);
/// The longer waits are counted in steps of this length, so that a pause of the mount uses up only one.
const TICK: Duration = Duration::from_millis(250);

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
    within(uid, limit, spawn(permit, job)).await
}

/// The same for a job without which the request has no right answer. It also waits for a thread.
pub(crate) async fn require<T: Send + 'static>(
    uid: u32,
    limit: Duration,
    job: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let outcome = within(uid, limit, async { spawn(JOBS.acquire(uid).await, job).await }).await;
    outcome.ok_or(Errno::EIO.into())
}

async fn within<T>(uid: u32, limit: Duration, job: impl Future<Output = Option<T>>) -> Option<T> {
    let (mut job, mut left) = (pin!(job), limit);
    loop {
        if let Ok(outcome) = timeout(left.min(TICK), &mut job).await {
            return outcome;
        }
        left = left.saturating_sub(TICK);
        if left.is_zero() {
            tracing::warn!(uid, "gave up a look at this user's process after {limit:?}");
            return None;
        }
    }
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
    permit: host::Charge,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    THREADS.spawn_blocking(move || (job(), permit).0).await.ok()
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_mount_does_not_use_up_a_jobs_time() {
        let (finish, finished) = tokio::sync::oneshot::channel();
        let mut waiting = pin!(within(3, JOB_TIMEOUT, async { finished.await.ok() }));
        assert!(futures::poll!(&mut waiting).is_pending());
        tokio::time::advance(10 * JOB_TIMEOUT).await;
        assert!(futures::poll!(&mut waiting).is_pending());
        finish.send(()).unwrap();
        assert_eq!(waiting.await, Some(()));
    }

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
        assert_eq!(require(1, Duration::ZERO, || ()).await, Err(Errno::EIO.into()));
        assert_eq!(run(2, JOB_TIMEOUT, || ()).await, Some(()));
    }
}
