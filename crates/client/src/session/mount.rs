//! What only a mount's session does: it lists itself, reports on itself, and stops when it is evicted.
//! See [`protocol::mounts`].

use protocol::mounts::{AcknowledgeEviction, Introduce, JobLoad, MountReport};
use protocol::namespace::{LeaseId, Refusal, Term};
use protocol::timelines::Reported;

use super::Session;
use crate::{MetaLink, Result};

pub type ReportJobs = Box<dyn Fn() -> (Vec<JobLoad>, Vec<Reported>) + Send + Sync>;

impl Session {
    /// Ties a new lease to this mount. Until then an eviction would not wait for the lease, so it must not be used.
    pub(super) async fn introduce(&self, link: &MetaLink, lease: LeaseId) -> Result<()> {
        let Some(name) = self.servers.options().mount.clone() else { return Ok(()) };
        if link.call(Introduce { lease, name }).await? { Ok(()) } else { Err(Refusal::Lapsed.into()) }
    }

    pub(super) fn mount_report(&self, term: Term) -> Option<MountReport> {
        self.servers.options().mount.as_ref()?;
        let (jobs, finished) = self.report_jobs.get().map(|report| report()).unwrap_or_default();
        let timelines = {
            let mut log = self.timelines.lock();
            finished.into_iter().for_each(|timeline| log.push(timeline));
            log.undelivered(term)
        };
        Some(MountReport { open_files: self.state.lock().files.len() as u64, jobs, timelines })
    }

    /// Gives up all that rests on the lease, and tells the service, which then need not wait for it to run out. Nothing may be
    /// renewing or replacing the lease.
    pub(super) async fn submit_to_eviction(&self) {
        self.lose_lease(&mut self.state.lock());
        self.name_cache.follow(None).await;
        if let Err(error) = self.meta.call(AcknowledgeEviction).await {
            tracing::debug!(%error, "the lease of this evicted mount is left to run out");
        }
    }
}
