//! A job is started again while one of its nodes stands still, with the checkpoint open.

use client::namespace::{Access, Lock, LockFamily, LockMode, LockOwner, OpenOptions, ROOT, Refusal};
use client::{Client, Handle};
use tokio::time::sleep;

use crate::Failure;
use crate::cluster::Cluster;
use crate::scenario::demand;
use crate::traps::SECOND;
use crate::workload::Workload;

const CHECKPOINT: &str = "checkpoint";
/// The old job's node has a lock on this file. Its next holder therefore knows that the lease has lapsed, whatever the
/// faults have delayed.
const WITNESS: &str = "witness";

/// What happens to the checkpoint after the lapse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sequel {
    SuccessorOpens,
    SuccessorTruncates,
    /// One more rank of the same job opens it, beside a live one.
    RankJoins,
}

/// Demands that the woken node writes only if its job is still running. Returns whether it came to that: in a storm, any
/// call on the way may fail.
pub(crate) async fn requeue(cluster: &Cluster, workload: &Workload, sequel: Sequel) -> Result<bool, Failure> {
    let connect = async |name| workload.worker_on(cluster, &cluster.world.node(name)).await.client;
    let (old, rank, next) = (connect("old").await, connect("rank").await, connect("next").await);
    let verdict = match wake(cluster, [&old, &rank, &next], sequel).await {
        Ok((has_written, bytes)) if sequel == Sequel::RankJoins && !(has_written && bytes == b"stale") => {
            Err(Failure::Error("a rank that was only paused could not write".into()))
        }
        Ok((has_written, bytes)) if sequel != Sequel::RankJoins && (has_written || bytes != b"fresh") => {
            Err(Failure::Error(format!("a requeued job's old self wrote, and its file has {bytes:?}")))
        }
        outcome => {
            Ok(outcome.inspect_err(|error| tracing::debug!(%error, "a requeue was cut short")).is_ok())
        }
    };
    for name in [CHECKPOINT, WITNESS] {
        let remove = async {
            while !matches!(
                next.unlink(ROOT, name.as_bytes()).await,
                Err(client::Error::Refused(Refusal::NotFound))
            ) {
                sleep(SECOND).await;
            }
        };
        demand(cluster, "the end of a requeue", remove).await?;
    }
    verdict
}

/// Returns whether any write of the woken node succeeded, and the checkpoint's bytes after that.
async fn wake(
    cluster: &Cluster,
    [old, rank, next]: [&Client; 3],
    sequel: Sequel,
) -> client::Result<(bool, Vec<u8>)> {
    let lock = |mode| Lock {
        family: LockFamily::Whole,
        owner: LockOwner(1),
        mode,
        range: Lock::EVERYTHING,
        pid: 0,
        uid: 0,
    };
    let (file, witness) = (open(old, CHECKPOINT, false).await?, open(old, WITNESS, false).await?);
    file.write(0, b"first").await?;
    let access = if sequel == Sequel::SuccessorOpens { Access::READ } else { Access::READ_WRITE };
    let _live = rank.open_for(file.id(), access).await?;
    witness.lock(lock(LockMode::Shared)).await?;
    let meanwhile = async {
        next.open(witness.id()).await?.lock(lock(LockMode::Exclusive)).await?;
        open(next, CHECKPOINT, sequel == Sequel::SuccessorTruncates).await
    };
    let new = cluster.world.node("old").freeze(meanwhile).await?;
    // The first write comes before the node has a new lease, and the second after.
    let mut has_written = file.write(0, b"stale").await.is_ok();
    new.write(0, b"fresh").await?;
    sleep(SECOND * 10).await;
    has_written |= file.write(0, b"stale").await.is_ok();
    Ok((has_written, new.read(0, 100).await?.to_vec()))
}

async fn open(client: &Client, name: &str, truncate: bool) -> client::Result<Handle> {
    client.create_path(name, OpenOptions { truncate, ..OpenOptions::default() }).await
}

/// A requeue that begins at a random moment of a storm.
pub(crate) async fn in_storm(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let dice = cluster.world.dice();
    sleep(dice.millis(0..=20_000)).await;
    requeue(cluster, workload, dice.pick(&[Sequel::SuccessorOpens, Sequel::SuccessorTruncates]))
        .await
        .map(drop)
}

/// A requeue with no other fault, so that nothing may cut it short.
pub(crate) async fn staged(cluster: &Cluster, workload: &Workload, sequel: Sequel) -> Result<(), Failure> {
    let is_judged = requeue(cluster, workload, sequel).await?;
    if is_judged { Ok(()) } else { Err(Failure::Error("a call of the requeued job failed".into())) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::late_calls::plan_with_code;
    use crate::scenarios::regressions::passes;

    #[test]
    fn a_woken_node_writes_nothing_in_a_storm_either() {
        for seed in 0..8 {
            let plan = |dice: &_| crate::Plan::draw(dice).with_requeue(true);
            if let Err(failure) = crate::simulate(seed, simhost::Tracing::Off, plan).outcome {
                panic!("seed {seed}: {failure}");
            }
        }
    }

    #[test]
    fn a_woken_node_writes_only_if_its_job_is_still_running() {
        for sequel in [Sequel::SuccessorOpens, Sequel::SuccessorTruncates, Sequel::RankJoins] {
            for code in ["2+2", "5+4"] {
                passes(
                    2,
                    |dice| plan_with_code(dice, code),
                    async |cluster, workload| staged(cluster, workload, sequel).await,
                );
            }
        }
    }
}
