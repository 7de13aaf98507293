//! Waiting for a condition. Whoever makes the condition true raises the signal afterwards.

use std::time::Duration;

use tokio::sync::Notify;

/// How soon a background task has work to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    Idle,
    Soon,
    Now,
}

#[derive(Default)]
pub(crate) struct Signal(Notify);

impl Signal {
    pub(crate) fn raise(&self) {
        self.0.notify_waiters();
    }

    pub(crate) async fn until_some<T>(&self, look: impl Fn() -> Option<T>) -> T {
        loop {
            // Made before looking, so that no signal falls between the look and the wait.
            let raised = self.0.notified();
            if let Some(found) = look() {
                return found;
            }
            raised.await;
        }
    }

    pub(crate) async fn until(&self, holds: impl Fn() -> bool) {
        self.until_some(|| holds().then_some(())).await;
    }

    /// Waits until work is urgent, or has waited for `delay`. No timer runs while there is none.
    pub(crate) async fn until_due(&self, delay: Duration, urgency: impl Fn() -> Urgency) {
        self.until(|| urgency() != Urgency::Idle).await;
        _ = tokio::time::timeout(delay, self.until(|| urgency() == Urgency::Now)).await;
    }
}
