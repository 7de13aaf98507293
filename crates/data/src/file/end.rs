//! Tells the holder of a [claim](protocol::claim) where the file ends, and recalls no claim to do so.
//!
//! An ordinary survey would recall the holder's own claims. This one returns them, and the holder adds what it has accepted under them.
//! The answer may be *leased*: members then recall it before they store any record that passes the holder's frontier, or any cut.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use host::Host;
use link::peer::READER;
use protocol::size::Reach;
use protocol::watch::{Kind, READER_TERM};
use protocol::{Sabotage, Version, sabotaged};
use tokio::time::timeout;

use super::claim::Claim;
use super::{File, Route};
use crate::claims_met::ClaimsMet;
use crate::{Cache, Cause, Result, Watch};

/// What a survey has found at the end of a file.
pub struct End {
    stored: Reach,
    /// The claims that reach further, each with how far.
    claims: Vec<(Version, u64)>,
    lease: Option<Lease>,
}

struct Lease {
    host: Host,
    /// By the host's uptime.
    expires: Duration,
    is_recalled: Arc<IsRecalled>,
    _watch: Watch,
}

#[derive(Default)]
struct IsRecalled(AtomicBool);

impl Cache for IsRecalled {
    fn evict(self: Arc<Self>, _: Range<u64>, _: Cause) -> BoxFuture<'static, ()> {
        self.0.store(!sabotaged(Sabotage::KeepRecalledEnd), SeqCst);
        ready(()).boxed()
    }
}

impl File {
    /// The end as it is now. `None` if the servers are slow to say.
    pub async fn find_end(&self) -> Option<End> {
        self.survey_end(None).await
    }

    /// The same under a lease, for a holder that has accepted writes up to `frontier`, the last of them under `claim`.
    pub async fn lease_end(&self, claim: &Claim, frontier: u64) -> Option<End> {
        let (host, is_recalled) = (self.servers().host().clone(), Arc::<IsRecalled>::default());
        let known = Reach { generation: claim.version().generation, end: frontier };
        let watch = self.servers().watcher().watch(self.id(), Kind::RecalledFirst, is_recalled.clone());
        let (watch, expires) = (watch.on_any_growth_past(known), host.uptime() + READER_TERM);
        let end = self.survey_end(Some(&watch)).await?;
        Some(End { lease: Some(Lease { host, expires, is_recalled, _watch: watch }), ..end })
    }

    /// Reads a range with no read-ahead and no survey, either of which could recall a claim. `None` if that cannot tell what it holds.
    pub async fn read_stored(&self, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        for piece in Vec::from_iter(self.layout().pieces(range.clone()).map(|piece| piece.in_file())) {
            let mut out =
                &mut bytes[(piece.start - range.start) as usize..(piece.end - range.start) as usize];
            if !self.read_block(piece, None, &mut out).await? {
                return Ok(None);
            }
        }
        Ok(Some(bytes))
    }

    async fn survey_end(&self, watch: Option<&Watch>) -> Option<End> {
        let met = ClaimsMet::default();
        let asking = READER.scope(self.user, self.ask_within_width(Route::Direct, watch, None, &met));
        let outline =
            timeout(self.servers().fit_to_deadline(READER_TERM / 2), Box::pin(asking)).await.ok()?;
        let stored =
            outline.inspect_err(|error| tracing::debug!(%error, file = %self.id(), "no end")).ok()?.reach;
        let claims = met.take_beyond(stored).into_iter().map(|(_, claim, reach)| (claim.version, reach.end));
        Some(End { stored, claims: claims.collect(), lease: None })
    }
}

impl End {
    /// Whether it is leased, and the lease is still good by this machine's clock.
    pub fn stands(&self) -> bool {
        self.lease.as_ref().is_some_and(|it| it.host.uptime() < it.expires && !it.is_recalled.0.load(SeqCst))
    }

    /// The size for a holder that has accepted writes up to `frontier`, the last of them under `last`, and none beyond that under
    /// its claims `ahead`. `None` if a truncate or another's claim may make it differ.
    pub fn size_beside<'a>(
        &self,
        last: &Claim,
        frontier: u64,
        ahead: impl Iterator<Item = &'a Claim> + Clone,
    ) -> Option<u64> {
        let is_own = |version: Version| ahead.clone().any(|claim| claim.version() == version);
        let is_alone = self.claims.iter().all(|&(claim, end)| end <= frontier || is_own(claim));
        (is_alone && self.stored.generation <= last.version().generation)
            .then(|| self.stored.end.max(frontier))
    }
}
