//! How much room there is for file data, as `statfs` reports it.
//!
//! A server that this leader has not heard from is taken to be as full as those that it has. So an election
//! does not make the disks look full.

use crate::NotLeader;
use crate::cluster::Service;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tables::{Charter, Server};

/// Room for file data, in bytes of payload, at the code of new files. Those of another code may take more or less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capacity {
    /// With every disk empty.
    pub total: u64,
    /// Now.
    pub free: u64,
}

impl Service {
    /// The room on the servers that are meant to hold file data. A new leader waits a while for the first report.
    pub async fn capacity(&self) -> Result<Capacity, NotLeader> {
        let can_tell = |survey: &ClusterSnapshot| {
            free_share(survey).is_some() || survey.now - survey.started > survey.tuning.short_grace()
        };
        let survey = self.await_survey(can_tell).await?;
        let Some(Charter { code, .. }) = survey.roster.charter else { return Ok(Capacity::default()) };
        let disks: f64 = seated(&survey).map(|server| server.capacity as f64).sum();
        let total = disks * code.k() as f64 / code.n() as f64;
        Ok(Capacity { total: total as u64, free: (total * free_share(&survey).unwrap_or(0.0)) as u64 })
    }
}

fn seated(survey: &ClusterSnapshot) -> impl Iterator<Item = &Server> {
    survey.roster.servers.values().filter(|server| survey.roster.is_seated(server.id))
}

/// How much is free of the disks that have been reported on, if any has.
fn free_share(survey: &ClusterSnapshot) -> Option<f64> {
    let (mut free, mut total) = (0.0, 0.0);
    for server in seated(survey) {
        if let Some(pulse) = survey.pulses.get(&server.id) {
            free += pulse.report.space.free.min(server.capacity) as f64;
            total += server.capacity as f64;
        }
    }
    (total > 0.0).then(|| free / total)
}
