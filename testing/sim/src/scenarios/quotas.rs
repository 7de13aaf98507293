//! A job on three nodes writes until its directory's quota stops it, by itself or in a storm.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use client::namespace::{Account, Amount, GetQuotas, OpenOptions, Permissions, ROOT, Refusal, SetQuota};
use client::{Client, Error, Handle};
use futures::future::{maybe_done, pending, try_join_all};
use protocol::FileId;
use simhost::Dice;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::scenario::demand;
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan, inspection};

const PIECE: u64 = 50;
const LIMIT: u64 = 200 * PIECE;
/// Between one node's writes.
const PAUSE: Duration = Duration::from_millis(200);
/// How many pieces each node puts in one file.
const PIECES_PER_FILE: [u64; 3] = [u64::MAX, u64::MAX, 8];

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { buffered: dice.chance(0.5), ..Plan::quiet(dice, "3+2", 6) }
}

struct Job {
    clients: Vec<Client>,
    directory: FileId,
    /// The bytes that have been admitted. A write that is repeated counts once.
    admitted: Cell<u64>,
    /// By path, the pieces that have been written and synced.
    saved: RefCell<BTreeMap<String, u64>>,
}

fn failure(what: impl ToString) -> Failure {
    Failure::Error(format!("quota: {}", what.to_string()))
}

fn piece(nth: u64) -> [u8; PIECE as usize] {
    [(nth % 255) as u8 + 1; _]
}

/// Sluggish hardware can make an impatient client's call fail with no fault.
async fn insist<T>(cluster: &Cluster, what: &str, call: impl AsyncFn() -> Option<T>) -> Result<T, Failure> {
    let tries = async {
        loop {
            match call().await {
                Some(value) => return value,
                None => sleep(SECOND).await,
            }
        }
    };
    demand(cluster, what, tries).await
}

impl Job {
    async fn begin(cluster: &Cluster, workload: &Workload) -> Result<Self, Failure> {
        let mut clients = Vec::new();
        for name in ["job0", "job1", "job2"] {
            clients.push(workload.worker_on(cluster, &cluster.world.node(name)).await.client);
        }
        let limit = async || {
            let _may_exist = clients[0].mkdir(ROOT, b"job", Permissions::default()).await;
            let id = clients[0].lookup(ROOT, b"job").await.ok()?.id;
            let quota = SetQuota { account: Account::Directory(id), bytes: Some(LIMIT), files: None };
            clients[0].ask(quota).await.ok().map(|_| id)
        };
        let directory = insist(cluster, "a quota", limit).await?;
        Ok(Self { clients, directory, admitted: Cell::new(0), saved: RefCell::default() })
    }

    /// Returns once every node has been refused, or has written the whole quota twice by itself.
    async fn fill(&self) -> Result<(), Failure> {
        let nodes = self.clients.iter().zip(PIECES_PER_FILE).enumerate();
        let write =
            async |(node, (client, per_file))| self.write(client, &format!("n{node}"), per_file).await;
        try_join_all(nodes.map(write)).await.map(drop)
    }

    async fn write(&self, client: &Client, prefix: &str, per_file: u64) -> Result<(), Failure> {
        let mut open = None;
        for count in 0..2 * LIMIT / PIECE {
            let (path, nth) = (format!("job/{prefix}-{}", count / per_file), count % per_file);
            open.take_if(|_| nth == 0);
            let mut is_admitted = false;
            while let Err(error) = self.try_piece(client, &mut open, (&path, nth), &mut is_admitted).await {
                match (error, self.admitted.get()) {
                    (Error::Refused(Refusal::OverQuota { .. }), LIMIT..) => return Ok(()),
                    (Error::Refused(Refusal::OverQuota { .. }), bytes) => {
                        return Err(failure(format!("a write was refused after only {bytes} bytes")));
                    }
                    _ => open = None,
                }
                sleep(SECOND).await;
            }
            self.saved.borrow_mut().insert(path, nth + 1);
            sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn try_piece(
        &self,
        client: &Client,
        open: &mut Option<Handle>,
        (path, nth): (&str, u64),
        is_admitted: &mut bool,
    ) -> client::Result<()> {
        self.saved.borrow_mut().entry(path.into()).or_default();
        let file = match open {
            Some(file) => file,
            None => open.insert(client.create_path(path, OpenOptions::default()).await?),
        };
        if !*is_admitted {
            let _admitted = file.admit(Some(nth * PIECE), PIECE).await?;
            self.admitted.update(|bytes| bytes + PIECE);
            *is_admitted = true;
        }
        file.write(nth * PIECE, &piece(nth)).await?;
        file.sync().await
    }

    /// For the calm. Every saved byte must be there and be counted, and after a delete one node must get the whole quota again.
    async fn judge(&self, cluster: &Cluster) -> Result<(), Failure> {
        let client = &self.clients[0];
        self.check_and_delete(cluster).await?;
        demand(cluster, "the end of a job", self.write(client, "again", u64::MAX)).await??;
        self.check_overshoot(SECOND * 5, 1)?;
        self.check_and_delete(cluster).await?;
        let is_gone =
            async || matches!(client.rmdir(ROOT, b"job").await, Err(Error::Refused(Refusal::NotFound)));
        insist(cluster, "an rmdir", async || is_gone().await.then_some(())).await
    }

    fn check_overshoot(&self, time: Duration, nodes: u64) -> Result<(), Failure> {
        let (over, most) = (self.admitted.get() - LIMIT, nodes * PIECE * time.div_duration_f64(PAUSE) as u64);
        if over <= most { Ok(()) } else { Err(failure(format!("{over} bytes were written beyond {LIMIT}"))) }
    }

    async fn check_and_delete(&self, cluster: &Cluster) -> Result<(), Failure> {
        let (client, saved) = (&self.clients[0], self.saved.take());
        self.await_count(cluster, Amount { bytes: self.admitted.take(), files: saved.len() as u64 }).await?;
        for (path, pieces) in saved {
            let read = async || client.open_path(&path).await.ok()?.read(0, 3 * LIMIT as usize).await.ok();
            if insist(cluster, "a job's file", read).await? != Vec::from_iter((0..pieces).flat_map(piece)) {
                return Err(failure(format!("{path} lacks bytes that were saved")));
            }
            let is_gone =
                async || matches!(client.remove_path(&path).await, Err(Error::Refused(Refusal::NotFound)));
            insist(cluster, "a delete", async || is_gone().await.then_some(())).await?;
        }
        Ok(())
    }

    async fn await_count(&self, cluster: &Cluster, right: Amount) -> Result<(), Failure> {
        let used = async || Some(self.clients[0].ask(GetQuotas(self.directory)).await.ok()?.last()?.0.used);
        insist(cluster, "the right count", async || used().await.filter(|&it| it == right)).await.map(drop)
    }
}

/// The job runs during a storm. Nothing bounds its overshoot then, because its nodes may be cut off from the service.
pub(crate) async fn beside(
    cluster: &Cluster,
    workload: &Workload,
    storm: impl Future<Output = Result<(), Failure>>,
) -> Result<(), Failure> {
    let job = Job::begin(cluster, workload).await?;
    let mut fill = std::pin::pin!(maybe_done(job.fill()));
    tokio::select! {
        biased;
        ended = storm => ended?,
        never = async { fill.as_mut().await; pending().await } => return never,
    }
    demand(cluster, "the return of every call", workload.finish()).await?;
    demand(cluster, "the end of a job", fill.as_mut()).await?;
    fill.take_output().expect("it has ended")?;
    inspection::await_health(cluster).await?;
    job.judge(cluster).await
}

/// A storage server dies while the job writes, and then the leader.
pub(crate) async fn fill_despite_deaths(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let job = Job::begin(cluster, workload).await?;
    let kill = async {
        for is_leader in [false, true] {
            sleep(cluster.world.dice().millis(0..=8000)).await;
            let leads = |address| job.clients[0].meta().leader() == Some(address);
            let victim = cluster.daemons().into_iter().rfind(|it| leads(it.address()) == is_leader);
            victim.inspect(|victim| victim.node.kill());
        }
        Ok(())
    };
    futures::try_join!(job.fill(), kill)?;
    job.check_overshoot(SECOND * 5, 3)?;
    inspection::await_health(cluster).await?;
    job.judge(cluster).await
}

/// One node writes files faster than the service hears of them.
pub(crate) async fn fill_in_a_rush(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    const PIECES: u64 = LIMIT / PIECE / 40;
    let job = Job::begin(cluster, workload).await?;
    let write = async |lane| {
        for nth in 0..10 {
            let path = format!("job/{lane}-{nth}");
            let file = job.clients[0].create_path(&path, OpenOptions::default()).await?;
            let pieces = if file.try_admit(PIECES * PIECE).is_some() { PIECES } else { 0 };
            job.admitted.update(|bytes| bytes + pieces * PIECE);
            file.write(0, &Vec::from_iter((0..pieces).flat_map(piece))).await?;
            job.saved.borrow_mut().insert(path, pieces);
        }
        Ok::<_, Error>(())
    };
    try_join_all((0..8).map(write)).await.map_err(failure)?;
    if job.admitted.get() > LIMIT {
        return Err(failure("a node went beyond its headroom without asking"));
    }
    job.judge(cluster).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::passes;

    #[test]
    fn a_quota_stops_a_job_soon_though_a_server_and_the_leader_die() {
        passes(4, plan, fill_despite_deaths);
    }

    #[test]
    fn a_quota_counts_files_that_the_service_has_not_heard_of() {
        passes(2, plan, fill_in_a_rush);
    }

    #[test]
    fn a_quota_loses_nothing_and_refuses_nothing_wrongly_in_a_storm() {
        for seed in 0..8 {
            let plan = |dice: &_| Plan::draw(dice).with_quota(true);
            if let Err(failure) = crate::simulate(seed, simhost::Tracing::Off, plan).outcome {
                panic!("seed {seed}: {failure}");
            }
        }
    }
}
