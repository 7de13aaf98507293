//! A leader with no majority lets the voters that still hear it elect another.
//!
//! A voter that hears from a leader refuses to vote. So if a leader of six is cut off from three, neither it with its two
//! followers nor those three have a majority, though five voters can reach one another. Raft's leader does not step down
//! by itself, so its heartbeats are paused instead. They must also resume, because its log may be the only one that can
//! win an election.

use std::convert::Infallible;
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::machine::Raft;

/// No heartbeats are sent until this is dropped.
struct Pause<'a>(&'a Raft);

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.runtime_config().heartbeat(true);
    }
}

/// Sends heartbeats and pauses them by turns, until it is dropped. A turn is twice the `silence` after which a majority
/// is given up, which is long enough for an election. A leader that a majority answers is only slow, and does not pause.
pub(crate) async fn make_way(raft: &Raft, silence: impl Fn() -> Duration) -> Infallible {
    loop {
        sleep(2 * silence()).await;
        if raft.metrics().borrow_watched().last_quorum_acked.is_some_and(|acked| acked.elapsed() < silence())
        {
            continue;
        }
        tracing::debug!("no majority answers, so this leader pauses its heartbeats");
        raft.runtime_config().heartbeat(false);
        let _pause = Pause(raft);
        sleep(2 * silence()).await;
    }
}
