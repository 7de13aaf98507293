//! A handle that owns a running task.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use tokio::sync::oneshot;

/// A short piece of work that must not overlap with any task.
pub type Step = Box<dyn FnOnce() + Send>;

/// A running task. Awaiting it gives its result, and dropping it cancels it.
#[must_use = "dropping a task cancels it"]
pub struct Task<T = ()>(oneshot::Receiver<T>);

impl<T> Task<T> {
    /// The handle, and the future that the machine must run.
    pub(crate) fn new(work: impl Future<Output = T>) -> (Self, impl Future<Output = ()>) {
        let (mut done, result) = oneshot::channel();
        let running = async move {
            tokio::select! {
                biased;
                () = done.closed() => {}
                value = work => drop(done.send(value)),
            }
        };
        (Self(result), running)
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        if self.0.is_terminated() {
            return Poll::Pending;
        }
        match self.0.poll_unpin(context) {
            Poll::Ready(Ok(value)) => Poll::Ready(value),
            // See `outcome`.
            Poll::Ready(Err(_)) | Poll::Pending => Poll::Pending,
        }
    }
}

/// Work ends without a result only when the machine stops or the work panics, and a daemon aborts on a
/// panic. Either way the waiter is about to go too.
pub(crate) async fn outcome<T>(result: oneshot::Receiver<T>) -> T {
    Task(result).await
}

/// Lets the runtime poll its sockets, and then run the tasks that those have woken.
pub(crate) async fn run_other_tasks() {
    // The first yield ends right after the poll, ahead of the tasks that the poll has woken.
    tokio::task::yield_now().await;
    tokio::task::yield_now().await;
}
