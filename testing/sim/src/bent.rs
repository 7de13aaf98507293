//! Plans that are bent toward the troubles which drawn ones reach least: a loss while seats or votes change hands.
//!
//! The cluster is small, and has few spares. It meets several short storms, and must be whole after each, so that
//! no later fault can free a group that is stuck. Faults lie in wait for a change of hands, and some last for longer
//! than anyone waits for a silent server.

use std::time::Duration;

use cue::Cue;
use layout::Code;
use protocol::meta::MIN_DOMAINS;
use simhost::Dice;
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::{AGES, IMPATIENCE, KILL_SHARES, some_of};
use crate::scenario::demand;
use crate::workload::Workload;
use crate::{Failure, Plan, inspection};

pub(crate) const STORMS: usize = 6;
/// How long a call that has waited out a storm may take once the cluster is whole. A dead connection is noticed in 10 s.
const LONGEST_RECOVERY: Duration = Duration::from_secs(20);

/// The rare paths at which seats and votes change hands, or a compaction is half done.
pub(crate) const CUES: [Cue; 9] = [
    Cue::Registration,
    Cue::Move,
    Cue::Replace,
    Cue::TookOverFromAFormer,
    Cue::FenceLifted,
    Cue::FormersReleased,
    Cue::CompactionSent,
    Cue::NewVoter,
    Cue::VotersChanged,
];

/// Faults that make seats and votes change hands, and destroy nothing.
const UNSEATINGS: [(u32, Fault); 6] = [
    (8, Fault::Isolation),
    (6, Fault::PowerLoss),
    (4, Fault::Partition),
    (3, Fault::Pause),
    (4, Fault::Growth),
    (4, Fault::Drain),
];

impl Plan {
    /// A plan that is bent toward a loss while seats or votes change hands, with clients that may not wait long.
    pub fn draw_bent(dice: &Dice) -> Self {
        let mut plan = Self::draw_stormy(dice);
        // Rot never counts as healed, so no other loss could follow it.
        plan.faults.retain(|&(_, fault)| fault != Fault::Rot || dice.chance(0.3));
        let (k, m) = dice.weighted(&[(3, (1, 2)), (3, (2, 2)), (1, (2, 1)), (1, (3, 2)), (1, (2, 3))]);
        Self {
            code: Code::new(k, m).expect("these codes are valid"),
            servers: (k + m).max(MIN_DOMAINS) + dice.weighted(&[(1, 0), (3, 1), (2, 2)]),
            metadata_nodes: dice.weighted(&[(3, 1), (1, 2)]),
            chunk: plan.chunk / plan.code.k() as u32 * k as u32,
            grace: Duration::from_secs(dice.pick(&[3, 3, 6])),
            kill_share: dice.pick(&KILL_SHARES),
            compact_slack: 0,
            clients: 2,
            workers: 1,
            deadline: dice.pick(&[AGES, IMPATIENCE]),
            names: 1,
            bursts: dice.range(3..=8),
            burst_calls: dice.pick(&[2, 3]),
            faults: [plan.faults, some_of(dice, UNSEATINGS)].concat(),
            fault_millis: (&[1, 1000, 4000], dice.pick(&[15_000, 30_000, 100_000])),
            fault_share: dice.pick(&[0.4, 0.6, 0.9]),
            bent: true,
            relays: plan.bursts % 4 < 2,
            ..plan
        }
        .with_shipped_timers()
    }
}

/// The faults with which a storm begins: one or two that unseat a server, and a loss.
pub(crate) fn opening(dice: &Dice) -> Vec<Fault> {
    let loss = dice.weighted(&[(2, Fault::Destruction), (1, Fault::Wipe), (1, Fault::Decapitation)]);
    (0..dice.range(1..=2)).map(|_| dice.weighted(&UNSEATINGS)).chain([loss]).collect()
}

/// Between two storms health must return, then soon every call that is waiting, and then a new client's calls must succeed.
pub(crate) async fn lull(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    inspection::await_health(cluster).await?;
    tracing::debug!("a lull");
    let late = |_| Failure::Stalled(format!("a call outlasted the storm by {LONGEST_RECOVERY:?}"));
    timeout(LONGEST_RECOVERY, workload.await_calls()).await.map_err(late)?;
    let calls = async {
        let (mut worker, span) = (workload.worker(cluster).await, cluster.plan.span);
        worker.create("lull", false).await?;
        worker.write(0, span).await?;
        worker.truncate(span / 2).await?;
        worker.read(0, span).await?;
        worker.unlink("lull").await?;
        worker.client.shutdown().await;
        Some(())
    };
    let failed = Failure::Stalled("a call failed in a lull".into());
    demand(cluster, "the calls of a lull", calls).await?.ok_or(failed)
}
