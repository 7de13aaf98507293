//! Breaks a cluster at random, from a seed, and never beyond the promises: a disk is lost or set back
//! only while all is healthy. The seed fixes the faults, but not the races that they meet.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use checker::Summary;
use harness::{Node, Plan};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::{Hardware, Partition, Trial};

const DISK: u64 = 4 << 30;
/// The history is judged whenever it has grown for this long, so that a long run fails early.
const BETWEEN_VERDICTS: Duration = Duration::from_secs(180);
/// A mount that is frozen for less than this keeps its lease.
const SHORTEST_LAPSE: Duration = Duration::from_secs(10);
/// What a mount logs when it loses buffered writes.
const LOSS: &str = "the file lacks buffered writes";

/// How a soak goes.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// Picks the faults, their victims and their lengths.
    pub seed: u64,
    /// It goes on for at least this long, and until every kind of fault has struck once.
    pub duration: Duration,
    /// How long one fault may last. Above the servers' grace time, some are replaced and then return.
    pub longest_fault: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill(Node),
    Freeze(Node),
    Wipe(Node),
    OldDisk(Node),
    KillSeveral([Node; 3]),
    KillMount(Node),
    FreezeMount(Node),
    Partition(Node, Partition),
    PowerLoss,
}

/// Runs a soak on this machine, and tells `report` what it does. Without root it leaves out
/// partitions and power loss, and says so.
pub fn run(binary: &Path, plan: Plan, schedule: Schedule, mut report: impl FnMut(String)) -> Result<Summary> {
    let mut hardware = Hardware { links: true, disks: Some(DISK) };
    if let Some(obstacle) = hardware.obstacle() {
        report(format!("no partitions and no power loss: {obstacle}"));
        hardware = Hardware::default();
    }
    let mut trial = Trial::start(binary, plan, hardware)?;
    report(format!("seed {}, in {}", schedule.seed, trial.cluster.dir().display()));
    let mut random = SmallRng::seed_from_u64(schedule.seed);
    let (start, mut judged) = (Instant::now(), Instant::now());
    loop {
        for fault in deal(trial.cluster.plan(), hardware, &mut random) {
            let length = schedule.longest_fault.mul_f64(random.random::<f64>().powi(2));
            report(format!("{:7.1} s  {fault:?} for {length:.1?}", start.elapsed().as_secs_f64()));
            fault
                .strike(&mut trial, length)
                .and_then(|()| trial.await_recovery())
                .with_context(|| format!("{fault:?}"))?;
        }
        if start.elapsed() >= schedule.duration {
            return trial.verify();
        }
        if judged.elapsed() >= BETWEEN_VERDICTS {
            report(format!("no promise broken in {}", trial.verify()?));
            trial.start_load()?;
            judged = Instant::now();
        }
    }
}

/// One fault of each kind, in random order.
fn deal(plan: &Plan, hardware: Hardware, random: &mut SmallRng) -> Vec<Fault> {
    let daemons: Vec<_> = plan.daemons().collect();
    let [a, b, c, d, e, f, g, h] = std::array::from_fn(|_| daemons[random.random_range(0..daemons.len())]);
    let mount = Node::Mount(random.random_range(0..plan.mounts));
    let mut faults = vec![Fault::Kill(a), Fault::Freeze(b), Fault::Wipe(c), Fault::OldDisk(d)];
    faults.extend([Fault::KillSeveral([e, f, g]), Fault::KillMount(mount), Fault::FreezeMount(mount)]);
    if hardware.links {
        faults.extend(Partition::ALL.choose(random).map(|&cut| Fault::Partition(h, cut)));
        faults.push(Fault::PowerLoss);
    }
    faults.shuffle(random);
    faults
}

impl Fault {
    /// Inflicts the fault, lets it last, and ends it.
    fn strike(self, trial: &mut Trial, length: Duration) -> Result<()> {
        let outage = |trial: &Trial, nodes: &[Node]| {
            trial.cluster.kill_all(nodes.iter().copied())?;
            sleep(length);
            Ok(nodes.iter().try_for_each(|&node| trial.cluster.start(node))?)
        };
        let freeze = |trial: &Trial, node| {
            trial.cluster.pause(node)?;
            sleep(length);
            trial.cluster.resume(node);
            Ok(())
        };
        match self {
            Fault::Kill(node) => outage(trial, &[node]),
            Fault::Freeze(node) => freeze(trial, node),
            Fault::Wipe(node) => {
                trial.wipe(node).and_then(|()| outage(trial, &[node]))?;
                // It must heal unaided. The operator then confirms the loss, so that the next one can too.
                trial.await_recovery()?;
                Ok(trial.cluster.remove_displaced(&[])?)
            }
            Fault::OldDisk(node) => {
                trial.copy_disk(node)?;
                trial.await_recovery()?;
                trial.restore_disk(node).and_then(|()| outage(trial, &[node]))
            }
            Fault::Partition(node, cut) => {
                trial.wiring().cut(node, cut)?;
                sleep(length);
                trial.wiring().mend()
            }
            Fault::KillSeveral(nodes) => outage(trial, &nodes),
            Fault::KillMount(node) => on_a_client(trial, |trial| outage(trial, &[node])),
            Fault::FreezeMount(node) => on_a_client(trial, |trial| {
                let losses = || trial.cluster.log(node).matches(LOSS).count();
                let earlier_losses = losses();
                freeze(trial, node)?;
                trial.await_recovery()?;
                if length >= SHORTEST_LAPSE && losses() > earlier_losses {
                    // A mount that has lost writes refuses to sync or read them until it is started again.
                    trial.cluster.kill(node)?;
                    trial.cluster.start(node)?;
                }
                Ok(())
            }),
            Fault::PowerLoss => {
                let daemons: Vec<_> = trial.cluster.plan().daemons().collect();
                trial.cut_power(&daemons).and_then(|()| outage(trial, &daemons))
            }
        }
    }
}

/// Only the application on a broken mount may see errors. Through anything else, calls wait.
fn on_a_client(trial: &mut Trial, fault: impl FnOnce(&Trial) -> Result<()>) -> Result<()> {
    trial.excusing_errors(|trial| fault(trial).and_then(|()| trial.await_recovery()))
}
