//! Groups with spare seats. Each scene is a counter-example of `testing/model` to a weaker rule.
//!
//! At 6+2+3 the core is seats 0 to 4, a record fills seats 0 to 7 unless some fail, and seats 8 to 10 are spare.

use std::time::Duration;

use futures::future::join_all;
use protocol::{Sabotage, Seat};
use simhost::{Dice, Latency, Node, Tracing};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::faults::HOUR_MILLIS;
use crate::scenario::stage;
use crate::scenarios::props::{self, daemon, write_a_file};
use crate::traps::{SECOND, members_then_spares, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan, Report, inspection};

const UNIT: u64 = 16;
/// Two rows, and one chunk.
const SIZE: u64 = UNIT * 12;
/// Time for any round, but not for marks to be sent.
const INSTANT: Duration = Duration::from_millis(60);

type Outcome = Result<(), Failure>;

/// Runs the scene that is set for a rule about spare seats.
pub(crate) fn spring(rule: Sabotage, seed: u64) -> Option<Report> {
    Some(match rule {
        Sabotage::QuorumWithoutCore => stage(seed, Tracing::Off, plan, write_without_most_of_the_core),
        Sabotage::WitnessAsWithoutSpares => stage(seed, Tracing::Off, plan, a_holder_in_the_core_forgets),
        Sabotage::OfferAroundCore => stage(seed, Tracing::Off, plan, dead_offer_misses_a_narrow_write),
        Sabotage::ExcuseEarly => stage(seed, Tracing::Off, plan, lose_a_holder),
        Sabotage::TrustRestartedHolder => stage(seed, Tracing::Off, plan, lose_the_seat_that_stood_in),
        _ => return None,
    })
}

fn plan(dice: &Dice) -> Plan {
    let quiet = props::plan("6+2+3", 12)(dice);
    let latency = Latency { usual: 1, slow_share: 0.0, ..quiet.latency };
    Plan {
        unit: UNIT as u32,
        chunk: SIZE as u32,
        span: SIZE,
        latency,
        disk_latency: latency,
        compact_after: SECOND * 3600,
        trusts_clocks: true,
        ..quiet
    }
}

async fn worker_on(cluster: &Cluster, workload: &Workload, name: &str) -> ([Node; 1], Worker) {
    let machine = [cluster.world.node(name)];
    let mut worker = workload.worker_on(cluster, &machine[0]).await;
    worker.create("a", false).await.expect("all is well");
    worker.stat().await;
    (machine, worker)
}

/// Some of these reads need no bytes but those of the members that the reader reaches.
async fn read_each_unit(reader: &Worker) {
    join_all((0..6).map(|unit| reader.read(unit * UNIT, UNIT))).await;
}

/// A write reaches all but three members of the core, and a reader reaches only those three.
async fn write_without_most_of_the_core(cluster: &Cluster, workload: &Workload) -> Outcome {
    let (_, all) = write_a_file(cluster, workload).await;
    let (writing, writer) = worker_on(cluster, workload, "writer").await;
    let (reading, reader) = worker_on(cluster, workload, "reader").await;
    let sides = [[&all[..3], &reading].concat(), [&all[3..], &writing].concat()];
    set_paths(cluster, false, &sides[0], &sides[1]);
    let _may_wait = timeout(SECOND * 5, writer.write(0, SIZE)).await;
    read_each_unit(&reader).await;
    set_paths(cluster, true, &sides[0], &sides[1]);
    sleep(SECOND * 30).await;
    Ok(())
}

/// A write reaches three members of the core. One of them goes back in time, and a reader hears it beside the other two.
async fn a_holder_in_the_core_forgets(cluster: &Cluster, workload: &Workload) -> Outcome {
    let (_, all) = write_a_file(cluster, workload).await;
    let (writing, writer) = worker_on(cluster, workload, "writer").await;
    let (reading, reader) = worker_on(cluster, workload, "reader").await;
    let (others, image) = ([&all[3..], &writing].concat(), all[2].snapshot());
    set_paths(cluster, false, &all[..2], &[&all[2..3], &others].concat());
    writer.write(0, SIZE).await.expect("spare seats stand in for two");
    set_paths(cluster, false, &[&all[2..3], &reading].concat(), &others);
    all[2].power_off();
    all[2].restore(image);
    set_paths(cluster, true, &all[..2], &all[2..3]);
    sleep(SECOND * 8).await;
    read_each_unit(&reader).await;
    set_paths(cluster, true, &[&all[..3], &reading].concat(), &others);
    sleep(SECOND * 30).await;
    Ok(())
}

/// A writer whose clock is ahead goes around two slow members of the core, and dies when its offer has reached one other.
/// A narrow write then reaches the four that have not seen the offer. A silent seat keeps the settler from ruling it out.
async fn dead_offer_misses_a_narrow_write(cluster: &Cluster, workload: &Workload) -> Outcome {
    let ([machine], writer) = worker_on(cluster, workload, "writer").await;
    let (succeeding, successor) = worker_on(cluster, workload, "successor").await;
    sleep(SECOND * 30).await;
    machine.set_clock_error(HOUR_MILLIS);
    writer.write(0, SIZE).await.expect("all is well");
    for size in [0, SIZE] {
        writer.truncate(size).await.expect("all is well");
    }
    successor.stat().await;
    let all = members_then_spares(cluster, &writer);
    let hold_up = |members: &[Node]| members.iter().for_each(|member| cluster.world.cut(&machine, member));
    hold_up(&all[..2]);
    writer.write(0, SIZE / 2).await.expect("spare seats stand in for two");
    sleep(SECOND * 3).await;
    hold_up(&all[2..4]);
    all[10].pause();
    let _cannot_return = timeout(INSTANT, writer.write(SIZE / 2, SIZE / 2)).await;
    hold_up(&all);
    machine.power_off();
    machine.reset_connections(1.0);
    set_paths(cluster, false, &succeeding, &all[4..5]);
    successor.write(SIZE - UNIT, UNIT).await.expect("four of the core are enough");
    set_paths(cluster, true, &succeeding, &all[4..5]);
    let _may_wait = successor.read(0, SIZE).await;
    sleep(SECOND * 10).await;
    all[10].resume();
    sleep(SECOND * 60).await;
    successor.read(0, SIZE).await.expect("all are up");
    Ok(())
}

/// The inspection at the end counts the holders.
async fn lose_a_holder(cluster: &Cluster, workload: &Workload) -> Outcome {
    let (worker, all) = write_a_file(cluster, workload).await;
    cluster.scrap(&daemon(cluster, &all[6]));
    sleep(SECOND * 60).await;
    inspection::await_health(cluster).await?;
    inspection::inspect_file(cluster, &worker.client, worker.open.as_ref().expect("it is open").id()).await
}

/// A free seat heals for a holder that is lost, whose successor is then excused. When the free seat is lost in turn, its peers' logs
/// still name the first holders.
async fn lose_the_seat_that_stood_in(cluster: &Cluster, workload: &Workload) -> Outcome {
    let (worker, all) = write_a_file(cluster, workload).await;
    let file = worker.open.as_ref().expect("it is open").id();
    let is_excused = |seat| inspection::is_excused(cluster, &worker.client, file, seat);
    cluster.scrap(&daemon(cluster, &all[6]));
    sleep(SECOND * 60).await;
    inspection::await_health(cluster).await?;
    cluster.add(Role::Store);
    for seat in 8..11 {
        if !is_excused(Seat(seat)).await {
            cluster.scrap(&daemon(cluster, &all[usize::from(seat)]));
            break;
        }
    }
    sleep(SECOND * 60).await;
    inspection::await_health(cluster).await?;
    inspection::inspect_file(cluster, &worker.client, file).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::{passes, passes_without_relays};

    #[test]
    fn no_write_returns_without_a_majority_of_the_core() {
        passes_without_relays(2, plan, write_without_most_of_the_core);
    }

    #[test]
    fn two_members_of_the_core_do_not_vouch_for_an_old_disk() {
        passes_without_relays(2, plan, a_holder_in_the_core_forgets);
    }

    #[test]
    fn a_dead_writers_wide_offer_does_not_land_over_a_narrow_write() {
        passes_without_relays(2, plan, dead_offer_misses_a_narrow_write);
    }

    #[test]
    fn a_record_is_healed_again_when_the_seat_that_stood_in_is_lost() {
        passes(2, plan, lose_the_seat_that_stood_in);
    }

    #[test]
    fn a_lost_holders_fragment_is_healed() {
        passes(1, plan, lose_a_holder);
    }
}
