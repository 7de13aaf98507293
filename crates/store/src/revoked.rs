//! The capabilities that have ended early: see [`protocol::revocation`].
//!
//! They are kept in memory. So a server that has started takes no capability until it has fetched them all.

use std::collections::BTreeMap;

use protocol::Timestamp;
use protocol::namespace::LeaseId;
use protocol::revocation::{GrantId, Revocations, Revoke};
use protocol::store::{Answer, Refusal};

#[derive(Default)]
pub(crate) struct Revoked {
    by_mount: BTreeMap<LeaseId, Revoke>,
    first_lease: u64,
    /// Where the next page starts.
    pub(crate) next: u64,
    is_complete: bool,
}

impl Revoked {
    pub(crate) fn hear(&mut self, page: &Revocations, now: Timestamp) {
        self.by_mount.retain(|_, revoke| !revoke.is_spent(now));
        self.by_mount.extend(page.news.iter().map(|revoke| (revoke.last.mount, revoke.clone())));
        self.first_lease = self.first_lease.max(page.first_lease);
        (self.next, self.is_complete) = (page.next, self.is_complete || page.is_last);
    }

    /// A guest that has another descriptor on the file gets a new capability through that, as if this one had expired.
    /// A mount that is cut off can give no better one, so its guest is denied, and goes through the kernel.
    pub(crate) fn check(&self, grant: GrantId) -> Answer<()> {
        match self.by_mount.get(&grant.mount) {
            _ if !self.is_complete => Err(Refusal::NotReady),
            _ if grant.mount.0 < self.first_lease => Err(Refusal::Denied),
            Some(revoke) if revoke.is_final() => Err(Refusal::Denied),
            Some(revoke) if revoke.covers(grant) => Err(Refusal::Expired),
            _ => Ok(()),
        }
    }
}
