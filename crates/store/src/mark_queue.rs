//! Marks that came with offers, and wait to be applied together.
//!
//! Each write brings about one mark. Applied alone, it costs as much as storing the write, because its code and rows have
//! left the processor's cache. A mark may be delayed or lost anywhere on its way, so waiting here changes no rule. Any request
//! but an offer empties the queue first, so no reader has to count holders for a mark that has arrived.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Mark;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::server::Server;

const BATCH: usize = 32;
/// Well below the time after which a member takes an unmarked record for abandoned.
const WAIT_MAX: Duration = Duration::from_millis(400);
/// The records whose marks wait take at most this share of a user's limit on unmarked ones.
const PILE_SHARE: usize = 16;

#[derive(Default)]
pub(crate) struct MarkQueue {
    marks: Mutex<Vec<Mark>>,
    has_first: Notify,
}

impl Server {
    /// Takes the marks out of the list.
    pub(crate) fn queue_marks(&self, marks: &mut Vec<Mark>) {
        let mut queued = self.mark_queue.marks.lock();
        if queued.is_empty() && !marks.is_empty() {
            self.mark_queue.has_first.notify_one();
            queued.reserve(BATCH);
        }
        queued.append(marks);
        if queued.len() >= BATCH.min(self.config.tuning.pile_limit / PILE_SHARE) {
            drop(queued);
            self.apply_queued_marks();
        }
    }

    pub(crate) fn apply_queued_marks(&self) {
        let marks = std::mem::take(&mut *self.mark_queue.marks.lock());
        self.apply_marks(&marks);
    }
}

pub(crate) async fn run(server: Arc<Server>) {
    loop {
        server.mark_queue.has_first.notified().await;
        sleep(WAIT_MAX).await;
        server.apply_queued_marks();
    }
}
