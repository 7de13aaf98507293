//! Keeps a running engine's [anchor](crate::disk::anchor) close behind its log.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::disk::anchor::mark_birth;
use crate::state::Shared;

/// How long an anchor rests after it has moved. A copy that has lost no more than this can pass for current.
const PERIOD: Duration = Duration::from_secs(1);

/// How long a closing engine waits for its anchor's disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Anchors an engine that has just opened.
pub(crate) fn begin(shared: &Shared) {
    let Some(anchors) = &shared.options.anchors else { return };
    if let Err(error) = anchors.begin(&shared.directory, shared.identity, shared.committed().lsn) {
        tracing::warn!(%error, "cannot write the anchor, so an old copy of this disk may go unnoticed");
    } else if let Err(error) = mark_birth(&shared.directory) {
        tracing::warn!(%error, "cannot write the birthmark");
    }
}

/// Keeps the anchor close behind the log, until the engine stops.
pub(crate) async fn follow(shared: Arc<Shared>) {
    let Some(anchors) = &shared.options.anchors else { return };
    let (mut anchored, mut was_failing) = (shared.committed().lsn, false);
    loop {
        let is_due = async {
            sleep(PERIOD).await;
            shared.progress.until(|| shared.committed().lsn > anchored).await;
        };
        let is_last = shared.unless_stopped(is_due).await.is_err();
        let (anchors, identity, lsn) = (anchors.clone(), shared.identity, shared.committed().lsn);
        if lsn > anchored {
            let outcome = shared.host.unblock(move || anchors.set(identity, lsn)).await;
            match (&outcome, std::mem::replace(&mut was_failing, outcome.is_err())) {
                (Ok(()), _) => anchored = lsn,
                (Err(error), false) => tracing::warn!(%error, "cannot move the anchor, and keeps trying"),
                (Err(_), true) => {}
            }
        }
        if is_last {
            return;
        }
    }
}

/// Waits for [`follow`] to make its last move, unless the anchor's disk hangs.
pub(crate) async fn await_last_move(following: host::Task) {
    if timeout(CLOSE_TIMEOUT, following).await.is_err() {
        tracing::warn!("the anchor's disk does not answer");
    }
}
