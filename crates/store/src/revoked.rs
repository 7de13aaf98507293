//! The capabilities that have ended early: see [`protocol::revocation`].
//!
//! They are kept in memory. So a server that has started takes no capability until it has fetched them all.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::Timestamp;
use protocol::guest::LIFETIME;
use protocol::namespace::LeaseId;
use protocol::revocation::{GrantId, Revocations, Revoke};
use protocol::store::{Answer, Refusal};
use tokio::time::Instant;

/// By then even a lapse's revocation is spent. The wall clock cannot show that alone, because it may step ahead and come back.
const KEPT_AT_LEAST: Duration = LIFETIME.saturating_mul(4);

#[derive(Default)]
pub(crate) struct Revoked {
    /// With when each was heard.
    by_mount: BTreeMap<LeaseId, (Revoke, Instant)>,
    first_lease: u64,
    /// Where the next page starts.
    pub(crate) next: u64,
    is_complete: bool,
}

impl Revoked {
    pub(crate) fn hear(&mut self, page: &Revocations, now: Timestamp) {
        self.by_mount.retain(|_, (revoke, heard)| heard.elapsed() < KEPT_AT_LEAST || !revoke.is_spent(now));
        self.by_mount
            .extend(page.news.iter().map(|revoke| (revoke.last.mount, (revoke.clone(), Instant::now()))));
        self.first_lease = self.first_lease.max(page.first_lease);
        (self.next, self.is_complete) = (page.next, self.is_complete || page.is_last);
    }

    /// A guest that has another descriptor on the file gets a new capability through that, as if this one had expired.
    /// A mount that is cut off can give no better one, so its guest is denied, and goes through the kernel.
    pub(crate) fn check(&self, grant: GrantId) -> Answer<()> {
        match self.by_mount.get(&grant.mount).map(|(revoke, _)| revoke) {
            _ if !self.is_complete => Err(Refusal::NotReady),
            _ if grant.mount.0 < self.first_lease => Err(Refusal::Denied),
            Some(revoke) if revoke.is_final() => Err(Refusal::Denied),
            Some(revoke) if revoke.covers(grant) => Err(Refusal::Expired),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_step_of_the_wall_clock_does_not_end_a_revocation() {
        let (mut revoked, grant) = (Revoked::default(), GrantId { mount: LeaseId(1), number: 1 });
        let news = vec![Revoke::of_lapsed(grant.mount, Timestamp(0))];
        revoked.hear(&Revocations { news, is_last: true, ..Revocations::default() }, Timestamp(0));
        revoked.hear(&Revocations::default(), Timestamp(u64::MAX));
        assert_eq!(revoked.check(grant), Err(Refusal::Denied));

        tokio::time::advance(KEPT_AT_LEAST).await;
        revoked.hear(&Revocations::default(), Timestamp(u64::MAX));
        assert!(revoked.by_mount.is_empty());
    }
}
