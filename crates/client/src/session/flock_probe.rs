//! Tells the service whether a lock has gone with its file's last close.
//!
//! A `flock`, or a lock of an open file description, lasts until the last descriptor and mapping of that description are
//! gone. The kernel reports that only after the call has returned. But it reports each close of a descriptor in time, and
//! one of those always comes first. So from then on the claim lists the lock as [`Declaration::closing`], and the service asks
//! this client before it refuses a try because of it.
//!
//! [`Declaration::closing`]: protocol::namespace::Declaration::closing

use std::mem;

use futures::future::{BoxFuture, try_join_all};
use protocol::namespace::{AwaitDoubts, Doubt, LeaseError};
use tokio::time::sleep;

use super::Session;
use crate::Result;
use crate::session::keepalive::PAUSE;

/// See [`Client::watch_releases`](crate::Client::watch_releases).
pub(crate) type AwaitReleases = Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

impl Session {
    /// Runs for the life of the client, and sends nothing while no lock is closing.
    pub(super) async fn answer_doubts(&self) {
        let has_closing = || self.state.lock().files.values().any(|open| !open.holdings.closing.is_empty());
        loop {
            self.doubts_due.notified().await;
            while has_closing() {
                if let Err(error) = self.answer_doubts_of_one_leader(has_closing).await {
                    tracing::warn!(%error, "cannot tell the service whether locks are still held");
                    sleep(PAUSE).await;
                }
            }
        }
    }

    async fn answer_doubts_of_one_leader(&self, has_closing: impl Fn() -> bool) -> Result<()> {
        let (lease, term) = self.until(|state| Some((state.lease?, state.term))).await;
        let mut answered = Vec::new();
        while !answered.is_empty() || has_closing() {
            let request = AwaitDoubts { lease, term, answered: mem::take(&mut answered) };
            let reply = tokio::select! {
                biased;
                () = self.until(|state| ((state.lease, state.term) != (Some(lease), term)).then_some(())) => break,
                reply = self.patient.call(request) => reply?,
            };
            match reply {
                Ok(doubts) => answered = self.check(doubts).await?,
                Err(LeaseError::NewTerm(term)) => {
                    self.enter(term);
                    break;
                }
                Err(LeaseError::Lapsed | LeaseError::NotOpen) => {
                    self.note_lapse(lease);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Brings the service's copy of these files' claims up to date with every close that has returned.
    async fn check(&self, doubts: Vec<Doubt>) -> Result<Vec<Doubt>> {
        if let Some(await_releases) = self.releases.get().filter(|_| !doubts.is_empty()) {
            await_releases().await;
        }
        try_join_all(doubts.iter().map(|doubt| self.declare(&self.patient, doubt.file))).await?;
        Ok(doubts)
    }
}
