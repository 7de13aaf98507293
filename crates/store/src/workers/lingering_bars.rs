//! Finds the end of a bar, for a member that has missed it.
//!
//! The metadata leader sends each step of a truncate to every server, so members do not wake their peers to pass those on. At 16+4
//! with 64 groups, that took 15,000 messages for each truncate. A member that misses a whole truncate hears of it when its next long
//! poll ends, and does no harm meanwhile, because every quorum has a member that knows the cut. But one that misses only the end of a
//! bar would hold the file's writes back until then. So a member whose bar has stood for a while reads some peers' logs at once.

use std::time::Duration;

use futures::future::join_all;
use protocol::store::Start;
use tokio::time::{sleep, timeout};

use super::ShardContext;
use super::anti_entropy::read_log;
use crate::membership::FACT_FANOUT;

/// A healthy truncate's bar stands for a few round trips.
const PATIENCE: Duration = Duration::from_millis(500);
/// A peer that is slower than this is passed over.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs until the epoch is over.
pub(super) async fn run(context: &ShardContext) -> Option<()> {
    let bars = || context.step(|_, shard| shard.bars()).ok();
    let peers = Vec::from_iter(context.others());
    let mut next_peers = peers.iter().cycle().skip(context.seat.index());
    loop {
        let earlier = bars()?;
        if earlier.is_empty() {
            context.wakers.barred.notified().await;
            continue;
        }
        sleep(PATIENCE).await;
        if !bars()?.is_disjoint(&earlier) {
            let asked = next_peers.by_ref().take(FACT_FANOUT.min(peers.len()));
            join_all(asked.map(|&peer| timeout(PEER_TIMEOUT, read_log(context, peer, Start::Log)))).await;
        }
    }
}
