//! What an append does if the file ends in the claim of a silent holder.
//!
//! The append belongs directly after the holder's last write, and only the holder knows where that is. So the append waits for as
//! long as a node keeps its lease. If the holder answers in that time, its claims are closed, and the file has its true end.
//!
//! Otherwise the append goes after the claims. The holder may return even then, and release the bytes that it never wrote. A
//! rerun may release them too. They would become a hole in the middle of a log, so the append first marks them as [`Unwritten`].
//! Whatever the holder still flushes reads back, and the rest gives `EIO` until it is written or cut off.
//!
//! The append fences nobody, and asks nothing of the metadata service. `testing/model/claims/ends.cc` checks these rules.

use std::time::Duration;

use futures::future::join_all;
use protocol::namespace::LEASE_TIME;
use protocol::size::Reach;
use protocol::{FileEvent, GroupId, Header, Ranges, Unwritten};
use tokio::time::sleep;

use super::{File, Route};
use crate::claims_met::ClaimsMet;
use crate::{Liveness, Result};
use link::peer::READER;

/// How often a waiting append looks whether the holder has returned.
const HOLDER_POLL: Duration = Duration::from_millis(250);

impl File {
    /// Returns true once an append may go to `end`, which is that of a lost claim. Otherwise it must measure the file again.
    pub(super) async fn give_up_on_holders(&self, end: Reach) -> Result<bool> {
        let (servers, met) = (self.servers(), ClaimsMet::default());
        let asking = READER.scope(self.user, self.ask_within_width(Route::Direct, None, None, &met));
        let stored = servers.in_time(Box::pin(asking)).await?.reach;
        let claims = met.take_beyond(stored);
        let are_gone = join_all(claims.iter().map(|(group, claim, _)| self.is_gone(*group, claim))).await;
        Liveness::check()?;
        if are_gone.contains(&false) || claims.iter().map(|&(.., reach)| reach).max() != Some(end) {
            sleep(HOLDER_POLL).await;
            return Ok(false);
        }
        // A stream that died while it made several claims may lack one of the first.
        let mut gap = Ranges::new(0..0);
        for (_, claim, reach) in claims.iter().filter(|(.., reach)| reach.generation == end.generation) {
            let forecast = claim.claim_terms().and_then(|terms| terms.forecast);
            gap.add(forecast.map_or(claim.in_file().start, |it| it.start)..reach.end, usize::MAX);
        }
        let pieces = gap.take(&(stored.end..end.end)).into_iter().flat_map(|part| self.layout().pieces(part));
        let facts = Vec::from_iter(pieces.map(|piece| {
            let (generation, bytes) = (end.generation, piece.in_file());
            let fact = Unwritten { generation, start: bytes.start, end: bytes.end };
            (piece.group, self.id(), FileEvent::Unwritten(fact))
        }));
        tracing::warn!(file = %self.id(), from = stored.end, to = end.end, "an append goes after a silent node's claims");
        servers.announce(facts).await.map(|()| true)
    }

    /// Whether a claim's holder has been waited for long enough. A fence since the claim has done that already.
    async fn is_gone(&self, group: GroupId, claim: &Header) -> bool {
        let servers = self.servers();
        if claim.claim_terms().is_some_and(|terms| terms.token < self.token()) {
            return servers.recall(group, claim).await;
        }
        // The appends in the queue behind this one have the same deadline.
        servers.silence_after_recall(group, claim).await
            >= Some(LEASE_TIME.min(servers.options().deadline / 2))
    }
}
