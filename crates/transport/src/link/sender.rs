//! Moves a link's requests from its queue to its socket.
//!
//! A caller writes its own request if the socket is free. That wakes no other thread, and a fragment is authenticated
//! and copied to the kernel by the core that has just encoded it. The connection's task does the rest: it waits for a
//! full socket, and it batches the small requests that pile up on a busy link.
//!
//! Nobody waits for the outbox. Instead, a caller that has used it looks at the queue after unlocking it, and wakes
//! the task if anything is left to do. So a request that was queued while the outbox was locked is never forgotten.

use std::io;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

use super::Queue;
use crate::outbox::Outbox;

/// Requests are taken from the queue until this much is unsent.
const BATCH: usize = 256 << 10;

/// What a link's callers share with its task. The outbox is locked before the queue.
#[derive(Default)]
pub(super) struct Sender {
    pub queue: Mutex<Queue>,
    /// `None` while there is no connection.
    pub outbox: Mutex<Option<Outbox>>,
}

impl Sender {
    /// For the connection's task: writes once, and says whether the socket took anything.
    pub(super) fn send_from_task(&self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut outbox = self.outbox.try_lock();
        let Some(Some(outbox)) = outbox.as_deref_mut() else { return Ok(false) };
        Ok(self.poll_send(outbox, context)?.is_ready())
    }

    /// For a caller that has queued a request: writes once, if the socket is free, and leaves the rest to the task.
    pub(super) fn send_from_caller(&self, task: &Waker) {
        let is_flushed = match self.outbox.try_lock().as_deref_mut() {
            Some(Some(outbox)) if outbox.is_empty() => {
                // A failed write leaves its bytes in the outbox, so the task will meet the error too.
                _ = self.poll_send(outbox, &mut Context::from_waker(task));
                outbox.is_empty()
            }
            _ => false,
        };
        if !is_flushed || self.queue.lock().needs_task() {
            task.wake_by_ref();
        }
    }

    fn poll_send(&self, outbox: &mut Outbox, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        while outbox.len() < BATCH {
            let Some((call, request)) = self.queue.lock().begin_sending() else { break };
            outbox.push(call, request);
        }
        outbox.poll_write(context)
    }
}
