//! The descriptors that have issued capabilities, which end when they are closed: see [`protocol::revocation`].

use std::collections::BTreeMap;
use std::mem;

use protocol::Timestamp;
use protocol::namespace::LeaseId;
use protocol::revocation::{GrantId, MAX_GRANTS, Revoke};
use tokio::time::sleep;

use super::keepalive::{CLOSE_DELAY, PAUSE};
use super::{Descriptor, Session, State};
use crate::{MetaLink, Result};

#[derive(Default)]
pub(super) struct Grants {
    last: Option<GrantId>,
    /// The number of each open descriptor's grant.
    open: BTreeMap<Descriptor, u64>,
    /// When the last of all its capabilities expires.
    expires: Timestamp,
    /// Whether one has been closed since the service was last told.
    has_news: bool,
}

impl Grants {
    /// The grant for a capability of this mount's that lasts until `expires`. `None` if there are too many.
    pub fn issue(&mut self, mount: LeaseId, descriptor: Descriptor, expires: Timestamp) -> Option<GrantId> {
        if !self.open.contains_key(&descriptor) && self.open.len() < MAX_GRANTS {
            let number = self.last.map_or(0, |last| last.number + 1);
            self.last = Some(GrantId { mount, number });
            self.open.insert(descriptor, number);
        }
        self.last = self.last.map(|last| GrantId { mount, ..last });
        self.expires = expires.max(self.expires);
        Some(GrantId { mount, number: *self.open.get(&descriptor)? })
    }

    fn revocation(&self) -> Option<Revoke> {
        Some(Revoke { last: self.last?, open: self.open.values().copied().collect(), expires: self.expires })
    }
}

impl Session {
    /// Ends the capabilities of a descriptor that has been closed, if it has issued any.
    pub(super) fn end_grant(&self, state: &mut State, descriptor: Descriptor) {
        if state.grants.open.remove(&descriptor).is_some() {
            state.grants.has_news = true;
            self.revocations_due.notify_one();
        }
    }

    /// Runs for the life of the client. One request is under way at a time, so that each replaces an older one.
    pub(super) async fn send_revocations(&self) {
        loop {
            self.revocations_due.notified().await;
            sleep(CLOSE_DELAY).await;
            let revocation = {
                let grants = &mut self.state.lock().grants;
                mem::take(&mut grants.has_news).then(|| grants.revocation()).flatten()
            };
            while let Err(error) = Self::revoke(&self.patient, revocation.clone()).await {
                tracing::warn!(%error, "cannot end the capabilities of closed files");
                sleep(PAUSE).await;
            }
        }
    }

    /// Ends every capability, because the client is ending.
    pub(super) async fn end_all_grants(&self, link: &MetaLink) -> Result<()> {
        let revocation = self.state.lock().grants.revocation();
        Self::revoke(link, revocation.map(|all| Revoke { open: Default::default(), ..all })).await
    }

    async fn revoke(link: &MetaLink, revocation: Option<Revoke>) -> Result<()> {
        let Some(revocation) = revocation else { return Ok(()) };
        Ok(link.call(revocation).await??)
    }
}
