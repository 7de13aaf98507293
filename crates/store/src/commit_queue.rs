//! The answers that wait for the disk. One task gives all those of a commit, so that none needs a future of its own.

use std::collections::VecDeque;
use std::sync::Arc;

use engine::Lsn;
use parking_lot::Mutex;
use protocol::store::{Answer, Refusal};
use protocol::{Sabotage, sabotaged};
use tokio::sync::Notify;

use crate::server::{Seen, Server, refusal};

type Waiter = Box<dyn FnOnce(&Arc<Server>, Answer<()>) + Send>;

/// Each waiter holds its request's room at the port, which bounds their number.
#[derive(Default)]
pub(crate) struct CommitQueue {
    state: Mutex<State>,
    has_first: Notify,
}

#[derive(Default)]
struct State {
    /// Sorted.
    waiters: VecDeque<(Lsn, Waiter)>,
    is_closed: bool,
}

impl Server {
    /// Like [`Server::durable`], with no future. Call it with no lock held, because `then` may run at once.
    pub(crate) fn when_durable<T: Send + 'static>(
        self: &Arc<Self>,
        Seen { value, lsn }: Seen<T>,
        then: impl FnOnce(&Arc<Self>, Answer<T>) + Send + 'static,
    ) {
        if sabotaged(Sabotage::AckBeforeDisk) || self.engine.request_commit(lsn) {
            return then(self, Ok(value));
        }
        let mut state = self.commit_queue.state.lock();
        if state.is_closed {
            drop(state);
            return then(self, Err(Refusal::NotReady));
        }
        if state.waiters.is_empty() {
            self.commit_queue.has_first.notify_one();
        }
        let place = state.waiters.iter().rposition(|(other, _)| *other <= lsn).map_or(0, |last| last + 1);
        state.waiters.insert(place, (lsn, Box::new(|server, done| then(server, done.map(|()| value)))));
    }
}

pub(crate) async fn run(server: Arc<Server>) {
    let queue = &server.commit_queue;
    loop {
        let first = queue.state.lock().waiters.front().map(|(lsn, _)| *lsn);
        let Some(lsn) = first else {
            queue.has_first.notified().await;
            continue;
        };
        let done = server.engine.await_commit(lsn).await.map_err(refusal);
        let next = || queue.state.lock().waiters.pop_front_if(|(other, _)| *other <= lsn);
        while let Some((_, waiter)) = next() {
            waiter(&server, done.clone());
        }
    }
}

/// For a store that stops, and so ends [`run`].
pub(crate) fn close(server: &Arc<Server>) {
    let closed = State { is_closed: true, ..State::default() };
    let State { waiters, .. } = std::mem::replace(&mut *server.commit_queue.state.lock(), closed);
    waiters.into_iter().for_each(|(_, waiter)| waiter(server, Err(Refusal::NotReady)));
}
