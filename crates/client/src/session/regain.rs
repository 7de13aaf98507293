//! Takes back the locks that a lapse has freed, if nobody else has asked for them: see [`RegainLocks`].
//!
//! A lost lock stops every user's changes, because it may guard them ([`super::eviction`]). One that never passed on has guarded
//! them all along. Its own descriptor still fails, so that the holder learns of the lapse.
//!
//! A descriptor that held only shared locks goes on. SQLite maps its index through one, and a fault can fail only by `SIGBUS`.
//! It must not go on if it has been fenced, because its stores are then dropped, and it would read the old pages in their place.

use std::mem;

use protocol::FileId;
use protocol::namespace::{Declaration, LeaseId, RegainLocks};

use super::handle::Watch;
use super::{Session, State};
use crate::{MetaLink, Result};

impl Session {
    /// Returns the files whose locks the service now holds under `lease`.
    pub(super) async fn regain_locks(&self, link: &MetaLink, lease: LeaseId) -> Result<Vec<FileId>> {
        let call = {
            let state = &mut *self.state.lock();
            let serial = state.next();
            let lapsed = state.files.iter().map(|(&file, open)| (file, open.holdings.regainable()));
            let claim =
                |(file, held)| Declaration { file, serial, held, wishes: Vec::new(), closing: Vec::new() };
            let claims = Vec::from_iter(lapsed.filter(|(_, held)| !held.is_empty()).map(claim));
            state.lapsed.filter(|_| !claims.is_empty()).map(|lapsed| RegainLocks { lapsed, lease, claims })
        };
        let Some(call) = call else { return Ok(Vec::new()) };
        Ok(link.call(call).await?)
    }

    /// Call it as the new lease comes into use. A holder may have let go meanwhile, so each claim is declared again.
    pub(super) fn note_regained(&self, state: &mut State, files: Vec<FileId>) {
        for file in files {
            let is_fenced = state.live_writer(file).is_none()
                && state.files.get(&file).is_some_and(|open| open.writer.is_some());
            if state.files.get_mut(&file).is_some_and(|open| open.holdings.regain(is_fenced)) {
                tracing::info!(%file, "nobody took this file's locks during the lapse, so they are held again");
                state.evictions.note_regained(file, state.lapsed);
            }
            self.declare_later(state, file);
        }
        state.files.values_mut().for_each(|open| drop(mem::take(&mut open.holdings.lapsed)));
    }
}

impl Watch {
    /// Whether this descriptor has lost a lock for good. Until the next lease begins that may be undecided, so it waits.
    pub(super) async fn has_lost_lock(&self) -> Result<bool> {
        loop {
            {
                let state = self.session.state.lock();
                let Some(open) = state.files.get(&self.id) else { return Ok(false) };
                if !open.holdings.may_recover(self.descriptor) {
                    return Ok(open.holdings.is_lost(self.descriptor));
                }
            }
            Box::pin(self.session.lease()).await?;
        }
    }
}
