//! Faults of the network that stay, in place of a storm.
//!
//! A storm's faults end, and only then is progress demanded. So a storm cannot show a cluster that stands still for as
//! long as a fault lasts. Here one fault lasts for many leases, every call must succeed meanwhile, and nothing is excused.

use std::time::Duration;

use checker::{Call, Event, History};
use simhost::{Dice, Latency, Node};
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::scenario::demand;
use crate::workload::Workload;
use crate::{Failure, Plan};

const BURSTS: u32 = 20;
const BURST_EVERY: Duration = Duration::from_secs(6);
/// Some 45 round trips if every message is late. Under the other faults, each call has 20 s.
const LONGEST_DELAYED_CALL: Duration = Duration::from_secs(60);
/// A file's truncates take turns, and each takes about this long if every message is late.
const TRUNCATE_TURN: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LastingFault {
    /// Nobody can call the leader, though its own calls get through.
    FirewalledLeader,
    /// All that the leader sends is lost.
    MuteLeader,
    /// All that is sent to the leader is lost.
    DeafLeader,
    /// The leader is cut off from about half of the other machines.
    HalfCutLeader,
    /// The leader's routes lose large packets.
    NarrowLeader,
    /// One storage server's routes do.
    NarrowServer,
    /// The leader's link gets slower for a minute, until a round trip takes 3.4 s.
    FadingLeader,
    /// Every message takes 650 ms more.
    SteadyDelay,
    /// Every message takes up to a second.
    RandomDelay,
}

use LastingFault::*;

const CUTS: [LastingFault; 4] = [FirewalledLeader, MuteLeader, DeafLeader, HalfCutLeader];
const LOST_PACKETS: [LastingFault; 2] = [NarrowLeader, NarrowServer];
const DELAYS: [LastingFault; 3] = [FadingLeader, SteadyDelay, RandomDelay];

impl Plan {
    /// A cluster with the shipped settings, whose network has one lasting fault.
    pub fn draw_lasting(dice: &Dice) -> Self {
        Self::with_lasting_fault(dice, dice.pick(&[&CUTS[..], &LOST_PACKETS, &DELAYS].concat()))
    }

    fn with_lasting_fault(dice: &Dice, fault: LastingFault) -> Self {
        let (code, servers) = dice.pick(&[("2+2", 5), ("2+2", 7), ("4+2", 8)]);
        Self {
            lasting_fault: Some(fault),
            gentle: !DELAYS.contains(&fault),
            relays: true,
            ..Self::quiet(dice, code, servers).with_defaults().with_shipped_timers()
        }
    }
}

/// How long a call that has just returned was allowed to take, while messages are late. Only changes wait for truncates.
pub(crate) fn longest_delayed_call(history: &History, call: &Call, began: u64) -> Duration {
    let (Call::Write { file, .. } | Call::Truncate { file, .. } | Call::Allocate { file, .. }) = call else {
        return LONGEST_DELAYED_CALL;
    };
    // Turns go by arrival at the service, so one that began a little later may have been served first.
    let is_ahead = |event: &&Event| {
        matches!(&event.call, Call::Truncate { file: cut, .. } if cut == file)
            && event.end > began
            && (event.start < began || event.end < u64::MAX)
    };
    LONGEST_DELAYED_CALL + TRUNCATE_TURN * history.events().iter().filter(is_ahead).count() as u32
}

pub(crate) async fn endure(
    cluster: &Cluster,
    workload: &Workload,
    fault: LastingFault,
) -> Result<(), Failure> {
    // By then every client has connected, and the metadata node has taken the lead.
    workload.burst();
    sleep(Duration::from_secs(30)).await;
    let (world, dice) = (&cluster.world, cluster.world.dice());
    let victim =
        &dice.pick(&cluster.with_role(if fault == NarrowServer { Role::Store } else { Role::Meta })).node;
    let machines = cluster.daemons().into_iter().map(|daemon| daemon.node.clone()).chain(workload.machines());
    let peers =
        Vec::from_iter(machines.filter(|it| it != victim && (fault != HalfCutLeader || dice.chance(0.5))));
    let set = |is_on: bool| {
        let path = |from: &Node, to: &Node| if is_on { world.cut(from, to) } else { world.mend(from, to) };
        match fault {
            FirewalledLeader => world.set_firewalled(victim, is_on),
            MuteLeader => peers.iter().for_each(|peer| path(victim, peer)),
            DeafLeader => peers.iter().for_each(|peer| path(peer, victim)),
            HalfCutLeader => peers.iter().for_each(|peer| {
                path(victim, peer);
                path(peer, victim);
            }),
            NarrowLeader | NarrowServer => {
                peers.iter().for_each(|peer| world.set_narrow(victim, peer, is_on))
            }
            FadingLeader => victim.set_link_delay(Duration::ZERO),
            SteadyDelay => world.set_steady_delay(Duration::from_millis(if is_on { 650 } else { 0 })),
            RandomDelay if is_on => world.set_latency(Latency { usual: 1000, ..Latency::QUICK }),
            RandomDelay => world.set_latency(cluster.plan.latency),
        }
    };
    tracing::debug!(?peers, "{fault:?} strikes {victim:?}");
    set(true);
    for millis in (0..=1700).step_by(25).filter(|_| fault == FadingLeader) {
        victim.set_link_delay(Duration::from_millis(millis));
        sleep(Duration::from_secs(1)).await;
    }
    for _ in 0..BURSTS {
        workload.burst();
        sleep(BURST_EVERY).await;
        demand(cluster, &format!("the return of a call under {fault:?}"), workload.await_calls()).await?;
    }
    set(false);
    Ok(())
}

#[cfg(test)]
mod tests {
    use simhost::Tracing;

    use super::*;

    fn endures(faults: &[LastingFault]) {
        for (&fault, seed) in faults.iter().flat_map(|fault| (0..3).map(move |seed| (fault, seed))) {
            let report = crate::simulate(seed, Tracing::Off, |dice| Plan::with_lasting_fault(dice, fault));
            report.outcome.unwrap_or_else(|failure| panic!("{fault:?}, seed {seed}: {failure}"));
        }
    }

    #[test]
    fn every_call_succeeds_while_the_leader_is_cut_off_one_way_or_in_part() {
        endures(&CUTS);
    }

    #[test]
    fn every_call_succeeds_while_one_node_loses_large_packets() {
        endures(&LOST_PACKETS);
    }

    #[test]
    fn every_call_succeeds_while_messages_are_late() {
        endures(&DELAYS);
    }

    #[test]
    #[should_panic(expected = "CK4: ")]
    fn known_bug_ck4_a_truncate_returns_in_time_while_messages_are_late() {
        for seed in [33, 46] {
            match crate::simulate(seed, Tracing::Off, Plan::draw_lasting).outcome {
                Err(Failure::Error(why)) if why.starts_with("truncate") && why.contains("may take") => {
                    panic!("CK4: seed {seed}: {why}")
                }
                outcome => drop(outcome.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"))),
            }
        }
    }
}
