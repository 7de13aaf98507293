//! A leader with no majority lets the voters that still hear it elect another.
//!
//! A voter that hears from a leader refuses to vote. So if a leader of six is cut off from three, neither it with its two
//! followers nor those three have a majority, though five voters can reach one another. It is the same if all hear it, but
//! their replies come too late. Raft's leader does not step down by itself, so it is kept from sending heartbeats and entries
//! instead. Those must also resume, because its log may be the only one that can win an election.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::machine::Raft;
use crate::network::Network;

/// The leader is silent until this is dropped.
struct Pause<'a>(&'a Network);

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.is_making_way.store(false, Relaxed);
    }
}

/// Sends and pauses by turns, until it is dropped. A pause is twice the `silence` after which a majority is given up, which
/// is long enough for an election. A leader that a majority answers is only slow, and does not pause.
pub(crate) async fn make_way(raft: &Raft, network: &Network, silence: impl Fn() -> Duration) -> Infallible {
    loop {
        sleep(silence()).await;
        let acked = raft.metrics().borrow_watched().last_quorum_acked;
        if acked.is_none_or(|acked| acked.elapsed() >= silence()) {
            tracing::debug!("no majority answers, so this leader keeps silent for a while");
            network.is_making_way.store(true, Relaxed);
            let _pause = Pause(network);
            sleep(2 * silence()).await;
        }
    }
}
