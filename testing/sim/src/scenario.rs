//! One run, from an empty cluster through the storm to the verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use checker::{Summary, Violation};
use cue::Cue;
use futures::future::{LocalBoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use protocol::cluster::{Retire, Retirement};
use simhost::{Abort, Dice, Tracing, World};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::excuses::Target;
use crate::faults::{self, Fault, Faults};
use crate::scenarios::{operations, quotas, requeues, restores, trash};
use crate::workload::{Worker, Workload};
use crate::{Plan, bent, inspection, lasting};

/// How long each thing that must happen may take, in simulated time.
pub(crate) const PATIENCE: Duration = Duration::from_secs(400);

/// Why a seed failed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Clients saw what the promises rule out.
    #[error(transparent)]
    Broken(Violation),
    /// A call failed or was slow, and no fault excuses it; or a lock did not exclude.
    #[error("{0}")]
    Error(String),
    /// Something that must happen did not.
    #[error("no progress: {0}")]
    Stalled(String),
    /// The cluster says that it is healthy, but its disks say otherwise.
    #[error("not healed: {0}")]
    Unhealed(String),
    /// Space was not given back.
    #[error("leaked: {0}")]
    Leaked(String),
    /// A panic, or a busy loop.
    #[error(transparent)]
    Aborted(#[from] Abort),
}

/// What a seed gave.
pub struct Report {
    /// How much was judged, or what went wrong.
    pub outcome: Result<Summary, Failure>,
    /// How often each rare path was taken.
    pub rare: BTreeMap<Cue, u64>,
    /// The same for every exact replay.
    pub fingerprint: u64,
    /// How much simulated time passed.
    pub elapsed: Duration,
}

/// Runs one seed, on this thread.
pub fn simulate(seed: u64, tracing: Tracing, plan: impl FnOnce(&Dice) -> Plan) -> Report {
    play(seed, tracing, plan, async |cluster, workload| {
        match (cluster.plan.lasting_fault, cluster.plan.has_quota) {
            (Some(fault), _) => Box::pin(lasting::endure(cluster, workload, fault)).await,
            _ if cluster.plan.operations => Box::pin(operations::operate(cluster, workload)).await,
            (None, true) => Box::pin(quotas::beside(cluster, workload, storms(cluster, workload))).await,
            (None, false) => storms(cluster, workload).await,
        }
    })
}

/// Runs `trouble` on a healthy cluster, and then demands all that must follow in the calm.
pub(crate) fn stage(
    seed: u64,
    tracing: Tracing,
    plan: impl FnOnce(&Dice) -> Plan,
    trouble: impl AsyncFnOnce(&Cluster, &Workload) -> Result<(), Failure>,
) -> Report {
    play(seed, tracing, plan, async |cluster, workload| {
        let _staged = workload.excuses().disturb(Target::Everything);
        trouble(cluster, workload).await
    })
}

fn play(
    seed: u64,
    tracing: Tracing,
    plan: impl FnOnce(&Dice) -> Plan,
    trouble: impl AsyncFnOnce(&Cluster, &Workload) -> Result<(), Failure>,
) -> Report {
    play_boxed(seed, tracing, Box::new(plan), Box::new(trouble))
}

/// What happens between the format and the calm. It is boxed, or a whole run would be compiled for each of hundreds of scenes.
trait Trouble {
    fn strike<'a>(
        self: Box<Self>,
        cluster: &'a Cluster,
        workload: &'a Workload,
    ) -> LocalBoxFuture<'a, Result<(), Failure>>
    where
        Self: 'a;
}

impl<F: AsyncFnOnce(&Cluster, &Workload) -> Result<(), Failure>> Trouble for F {
    fn strike<'a>(
        self: Box<Self>,
        cluster: &'a Cluster,
        workload: &'a Workload,
    ) -> LocalBoxFuture<'a, Result<(), Failure>>
    where
        Self: 'a,
    {
        Box::pin(async move { Box::pin((*self)(cluster, workload)).await })
    }
}

fn play_boxed(
    seed: u64,
    tracing: Tracing,
    plan: Box<dyn FnOnce(&Dice) -> Plan + '_>,
    trouble: Box<dyn Trouble + '_>,
) -> Report {
    let scenario = async |world: World| Box::pin(run(&world, plan(world.dice()), trouble)).await;
    let simhost::Run { outcome, rare, fingerprint, elapsed } = simhost::run(seed, tracing, scenario);
    // The store survives this by opening its records again, so no other check might notice.
    let outcome = match rare.contains_key(&Cue::BrokenInvariant) {
        true => Err(Failure::Error("a store's invariant broke".into())),
        false => outcome.unwrap_or_else(|abort| Err(abort.into())),
    };
    Report { outcome, rare, fingerprint, elapsed }
}

async fn run(world: &World, plan: Plan, trouble: Box<dyn Trouble + '_>) -> Result<Summary, Failure> {
    tracing::debug!("{plan:?}");
    let cluster = Cluster::start(world, &plan);
    let workload = Workload::new(world, &plan, cluster.excuses.clone());
    let life = async {
        Box::pin(begin(&cluster, &workload)).await?;
        trouble.strike(&cluster, &workload).await?;
        Box::pin(calm(&cluster, &workload)).await
    };
    let ended = tokio::select! {
        biased;
        ended = life => ended,
        never = cluster.supervise() => match never {},
    };
    // A wrong answer matters more than whatever else went wrong, and often explains it.
    let summary = workload.check().map_err(Failure::Broken)?;
    workload.complaint().map_or(ended, |error| Err(Failure::Error(error)))?;
    Ok(summary)
}

async fn begin(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (servers, code) = (cluster.with_role(Role::Store).len(), cluster.plan.code_at_format());
    let formatted =
        demand(cluster, "format", cluster.service().format(servers as u32, Some(code), |_| {})).await?;
    formatted.map_err(|error| Failure::Error(format!("format: {error}")))?;
    inspection::await_health(cluster).await?;
    if servers > cluster.plan.servers {
        demand(cluster, "the removal of a server", shrink(cluster)).await??;
    }
    if !cluster.plan.other_codes.is_empty() && cluster.world.dice().chance(0.6) {
        faults::set_code(cluster, cluster.world.dice()).await;
        inspection::await_health(cluster).await?;
    }
    workload.machines().iter().for_each(|machine| workload.start_client(cluster, machine));
    Ok(())
}

/// Loses and removes the last server. A format needs four, so this is how a scenario gets a cluster of three.
async fn shrink(cluster: &Cluster) -> Result<(), Failure> {
    let leaver = cluster.with_role(Role::Store).pop().expect("there are four");
    let status = inspection::status(cluster).await.map_err(Failure::Error)?;
    let server =
        status.servers.iter().find(|it| it.address == leaver.address()).expect("it has registered").id;
    cluster.scrap(&leaver);
    while cluster.service().call(Retire { server, how: Retirement::Remove }).await != Ok(Ok(())) {
        sleep(Duration::from_secs(1)).await;
    }
    inspection::await_health(cluster).await
}

async fn calm(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    demand(cluster, "the return of every call", workload.finish()).await?;
    inspection::await_health(cluster).await?;
    inspection::check_usage(cluster).await?;

    if cluster.plan.twin_loss {
        faults::lose_several(cluster).await?;
    }
    let mut worker = demand(cluster, "a new client", workload.worker(cluster)).await?;
    for name in workload.names_in_use() {
        use_up(cluster, &mut worker, &name).await?;
    }
    worker.client.shutdown().await;
    inspection::await_emptiness(cluster).await
}

async fn storms(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (plan, dice) = (&cluster.plan, cluster.world.dice().fork());
    let faults = Faults::new(cluster, workload);
    cluster.has_operator.set(!plan.gentle);
    cluster.forbids_force.set(plan.other_codes.iter().chain([&plan.code]).all(|code| code.k() > 1));
    if plan.has(Fault::Restore) {
        Box::pin(restores::make_files(cluster, workload)).await?;
    }
    let requeue =
        async { if plan.requeues { Box::pin(requeues::in_storm(cluster, workload)).await } else { Ok(()) } };
    let churn = OptionFuture::from(plan.trash.then(|| Box::pin(trash::churn(cluster, workload))));
    let (.., trashed) = futures::try_join!(storm(plan, &dice, &faults, workload), requeue, churn.map(Ok))?;
    if plan.bent {
        for _ in 1..bent::STORMS {
            bent::lull(cluster, workload).await?;
            storm(plan, &dice, &faults, workload).await?;
        }
    }
    if plan.has(Fault::Rot) {
        // Nothing overwrites this, so only a reader or the scrubber can find it.
        faults.rot();
    }
    tracing::debug!("the storm is over");
    if let Some(written) = trashed {
        Box::pin(trash::judge(cluster, workload, written)).await?;
    }
    let losses = [Fault::OldDisk, Fault::Restore, Fault::Wipe, Fault::Rot, Fault::BadSectors];
    if losses.into_iter().any(|fault| plan.has(fault)) {
        Ok(())
    } else {
        crate::scenarios::old_disks::check_none_is_old(cluster)
    }
}

/// Returns when the last fault has been undone, and the last loss has healed.
async fn storm(plan: &Plan, dice: &Dice, faults: &Faults<'_>, workload: &Workload) -> Result<(), Failure> {
    let opening = if plan.bent { bent::opening(dice) } else { Vec::new() };
    let mut episodes: FuturesUnordered<_> = opening.into_iter().map(|fault| faults.strike(fault)).collect();
    for _ in 0..plan.bursts {
        timeout(dice.millis(20..=8000), carry_on(&mut episodes)).await.unwrap_or(Ok(()))?;
        faults.back_up();
        workload.burst();
        while !plan.faults.is_empty() && dice.chance(plan.fault_share * 0.7) {
            episodes.push(faults.strike(dice.weighted(&plan.faults)));
        }
    }
    episodes.try_collect().await
}

/// Drives the episodes, and returns only if one fails.
async fn carry_on(
    episodes: &mut FuturesUnordered<impl Future<Output = Result<(), Failure>>>,
) -> Result<(), Failure> {
    episodes.try_collect::<()>().await?;
    std::future::pending().await
}

/// Reads all of a file, inspects it, changes it and deletes it. In the calm, no call may fail.
async fn use_up(cluster: &Cluster, worker: &mut Worker, name: &str) -> Result<(), Failure> {
    let failed = || Failure::Stalled(format!("a call on {name} failed in the calm"));
    let span = cluster.plan.span;
    let read_all = async {
        worker.create(name, false).await?;
        if cluster.world.count_rare(Cue::FileExtendedOverAWriteInDoubt) > 0 {
            worker.redo_unfinished_writes().await?;
        }
        if cluster.plan.writes_behind {
            worker.rerun_over_lost_claims().await?;
        }
        worker.read(0, worker.stat().await? + 1).await?;
        Some(worker.open.as_ref()?.id())
    };
    let file = demand(cluster, "the last read", read_all).await?.ok_or_else(failed)?;
    inspection::inspect_file(cluster, &worker.client, file).await?;
    let change = async {
        worker.read(0, cluster.plan.reach()).await?;
        worker.write(span / 3, span / 2 + 1).await?;
        worker.sync().await?;
        worker.truncate(span / 2).await?;
        worker.read(0, span).await?;
        worker.unlink(name).await
    };
    demand(cluster, "the last changes", change).await?.ok_or_else(failed)
}

pub(crate) async fn demand<T>(
    cluster: &Cluster,
    what: &str,
    work: impl Future<Output = T>,
) -> Result<T, Failure> {
    match timeout(PATIENCE, work).await {
        Ok(value) => Ok(value),
        Err(_) => Err(Failure::Stalled(format!(
            "waited in vain for {what}\n  {}",
            inspection::report(cluster).await
        ))),
    }
}
