//! The part of `tokio::time` that Stripeline uses, counted by the clock of the machine that runs the task.
//!
//! Each item behaves as Tokio's item of the same name, which takes its place in a release build.

#![allow(missing_docs, reason = "Tokio documents these")]

use std::future::{IntoFuture, poll_fn};
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
pub use std::time::Duration;

use pin_project_lite::pin_project;
#[cfg(feature = "test-util")]
pub use tokio::time::advance;

use crate::LAG;

/// Stands for a deadline that is too far off to represent.
const NEVER: Duration = Duration::from_secs(30 * 365 * 24 * 3600);

pub mod error {
    #[derive(Debug, PartialEq, Eq)]
    pub struct Elapsed(pub(super) ());

    impl std::fmt::Display for Elapsed {
        fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            out.write_str("deadline has elapsed")
        }
    }

    impl std::error::Error for Elapsed {}

    impl From<Elapsed> for std::io::Error {
        fn from(_: Elapsed) -> Self {
            std::io::ErrorKind::TimedOut.into()
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(tokio::time::Instant);

impl Instant {
    pub fn now() -> Self {
        Self(tokio::time::Instant::now() - LAG.get())
    }

    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }

    pub fn duration_since(&self, earlier: Self) -> Duration {
        *self - earlier
    }

    pub fn saturating_duration_since(&self, earlier: Self) -> Duration {
        *self - earlier
    }

    pub fn checked_duration_since(&self, earlier: Self) -> Option<Duration> {
        self.0.checked_duration_since(earlier.0)
    }

    pub fn checked_add(&self, time: Duration) -> Option<Self> {
        self.0.checked_add(time).map(Self)
    }

    pub fn checked_sub(&self, time: Duration) -> Option<Self> {
        self.0.checked_sub(time).map(Self)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self(self.0 + time)
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, time: Duration) -> Self {
        Self(self.0 - time)
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, time: Duration) {
        self.0 += time;
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, time: Duration) {
        self.0 -= time;
    }
}

pin_project! {
    #[derive(Debug)]
    #[must_use = "futures do nothing unless they are polled"]
    pub struct Sleep {
        deadline: Instant,
        #[pin]
        timer: tokio::time::Sleep,
    }
}

impl Sleep {
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn reset(self: Pin<&mut Self>, deadline: Instant) {
        let this = self.project();
        *this.deadline = deadline;
        this.timer.reset(deadline.0 + LAG.get());
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let deadline = self.deadline;
        // The machine has slept since the timer was set, so the deadline comes that much later.
        if self.timer.deadline() < deadline.0 + LAG.get() {
            self.as_mut().reset(deadline);
        }
        self.project().timer.poll(context)
    }
}

pub fn sleep(time: Duration) -> Sleep {
    let now = Instant::now();
    sleep_until(now.checked_add(time).unwrap_or(now + NEVER))
}

pub fn sleep_until(deadline: Instant) -> Sleep {
    Sleep { deadline, timer: tokio::time::sleep_until(deadline.0 + LAG.get()) }
}

pin_project! {
    #[derive(Debug)]
    #[must_use = "futures do nothing unless they are polled"]
    pub struct Timeout<F> {
        #[pin]
        work: F,
        #[pin]
        limit: Sleep,
    }
}

impl<F: Future> Future for Timeout<F> {
    type Output = Result<F::Output, error::Elapsed>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut this = self.project();
        if let Poll::Ready(outcome) = this.work.poll(context) {
            return Poll::Ready(Ok(outcome));
        }
        // Work that always uses up its task's budget must time out all the same.
        let limit = tokio::task::unconstrained(poll_fn(|context| this.limit.as_mut().poll(context)));
        pin!(limit).poll(context).map(|()| Err(error::Elapsed(())))
    }
}

pub fn timeout<F: IntoFuture>(time: Duration, work: F) -> Timeout<F::IntoFuture> {
    Timeout { work: work.into_future(), limit: sleep(time) }
}

pub fn timeout_at<F: IntoFuture>(deadline: Instant, work: F) -> Timeout<F::IntoFuture> {
    Timeout { work: work.into_future(), limit: sleep_until(deadline) }
}
