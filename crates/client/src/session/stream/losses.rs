//! What a client does when it cannot close one of its own claims.
//!
//! It need not remember which bytes are lost, because they are still claimed on the servers. So later reads here fail or succeed
//! as they do on any other node, and a file that a rerun has written again is sound here too.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use protocol::FileId;
use protocol::namespace::{LeaseId, ReportLostClaims};

use crate::Error;
use crate::session::{Handle, Session};

impl Handle {
    /// Makes the syncs of the descriptors that could have relied on these bytes fail.
    pub(super) fn note_lost_claim(&self, error: Error, range: Range<u64>) {
        let (watch, file) = (&self.0.watch, self.id());
        tracing::warn!(%error, %file, ?range, "could not close a claim, so its bytes are lost");
        *watch.session.state.lock().lost_claims.entry(file).or_default() += 1;
        match (&error, watch.run.get(), watch.standing.get()) {
            // The file has been taken over, perhaps by a job on this node, which must go on.
            (Error::Fenced, Some(run), _) => run.lose_writes(),
            (Error::Fenced, None, Some(standing)) => standing.has_lost_writes.store(true, SeqCst),
            _ => {
                watch.buffer.losses(|losses| losses.fail_open_descriptors(error));
                // The descriptor stays open, so that the service hears of this before the writer's end.
                let handle = self.clone();
                watch.session.host.detach(async move {
                    if let Err(error) = handle.0.watch.session.patient.call(ReportLostClaims(file)).await {
                        tracing::warn!(%error, %file, "cannot report lost claims; truncate the file before a rerun");
                    }
                });
            }
        }
    }
}

impl Session {
    /// See [`protocol::namespace::Move::flushed_under`].
    pub(crate) fn lease_without_lost_claims(&self) -> Option<LeaseId> {
        let state = self.state.lock();
        state.lease.filter(|_| state.lost_claims.is_empty())
    }

    /// The files on which this client has lost claims, each with how often.
    pub(crate) fn lost_claims(&self) -> Vec<(FileId, u64)> {
        self.state.lock().lost_claims.iter().map(|(&file, &count)| (file, count)).collect()
    }

    /// The file has been found to have no open claim, since its count was taken.
    pub(crate) fn forget_lost_claims(&self, file: FileId, count: u64) {
        self.state.lock().lost_claims.retain(|&other, &mut now| (other, now) != (file, count));
    }
}
