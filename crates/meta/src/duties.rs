//! What the leader owes to others once a command is committed, whether or not the caller still waits.
//!
//! A request's handler is dropped when its connection closes, but a command that it has proposed may commit all the
//! same. Code that follows `propose(..).await` in a handler would then never run: a committed truncate would not be sent
//! to the servers, or a permit not be recalled. So such work is passed along with the command.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use host::Host;
use protocol::meta::RequestId;

use crate::{Leader, NotLeader, Proposal};

impl Leader {
    /// Like [`Self::propose`], and runs `duty` once the command is applied, even if this future has been dropped by then.
    pub async fn propose_then<P>(
        &self,
        id: Option<RequestId>,
        command: P,
        duty: impl FnOnce(&P::Outcome) + Send + 'static,
    ) -> Result<P::Outcome, NotLeader>
    where
        P: Proposal<Outcome: Send> + Send + 'static,
    {
        let leader = self.clone();
        let work = async move { leader.propose(id, command).await.inspect(duty) };
        MustFinish { host: self.host(), work: Some(work.boxed()) }.await
    }
}

/// Runs in its caller's task, and gets a task of its own only if it is dropped unfinished. So it costs no wake-up.
struct MustFinish<'a, T: 'static> {
    host: &'a Host,
    work: Option<BoxFuture<'static, T>>,
}

impl<T> Future for MustFinish<'_, T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let output = ready!(self.work.as_mut().expect("it is not polled after its end").poll_unpin(context));
        self.work = None;
        Poll::Ready(output)
    }
}

impl<T> Drop for MustFinish<'_, T> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take() {
            self.host.detach(work.map(drop));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn work_that_is_dropped_half_done_is_finished() {
        let ((commit, committed), (duty, done)) = (oneshot::channel(), oneshot::channel());
        let work = async move { duty.send(committed.await) }.boxed();
        assert!(MustFinish { host: &Host::real(), work: Some(work) }.now_or_never().is_none());
        commit.send("applied").unwrap();
        assert_eq!(done.await, Ok(Ok("applied")));
    }
}
