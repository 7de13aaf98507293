//! An operator who removes a server, as a careful one would: only if its disk has really been destroyed. Force is used
//! only once `status` has named the server as awaited for a while. In a storm, where each loss heals before the next, that
//! is allowed only with three copies, where a member that restarts beside a loss cannot show that its disk is not old.
//! With two data fragments it is allowed too, but only for a server that a group waits for because of a restore.
//!
//! A run with one fault at a time has no operator while a fault lasts, nor has a staged scenario unless it asks. Those
//! must heal unaided. Afterwards, a server that came back wiped is taken off the list, as `status` advises.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use client::VoterState;
use cue::Cue;
use protocol::cluster::{AcceptLosses, Retire, Retirement};
use protocol::meta::Leftovers;
use protocol::status::{ServerStatus, Status};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::inspection;

/// Between two looks at `status`.
const LOOK_EVERY: Duration = Duration::from_secs(20);

pub(crate) async fn run(cluster: &Cluster) -> Infallible {
    tokio::select! {
        biased;
        never = remove_servers(cluster) => never,
        never = give_up_voters(cluster) => never,
    }
}

/// Gives up the voters that `status` says the service waits for, if their machines are destroyed or their disks are.
/// As the runbook says, a disk that can be mended or mounted is waited for.
async fn give_up_voters(cluster: &Cluster) -> Infallible {
    let mut named_before = BTreeSet::new();
    loop {
        sleep(LOOK_EVERY).await;
        if !cluster.has_operator.get() {
            continue;
        }
        let link = cluster.service();
        let outage = link.inspect_voters().await.outage().filter(|outage| outage.is_awaiting);
        let daemon = |address: &String| cluster.daemons().into_iter().find(|it| it.address() == *address);
        let is_beyond_repair = |address: &String, leftovers: &Leftovers| {
            *leftovers == Leftovers::SetAside || daemon(address).is_some_and(|it| it.rots.get())
        };
        let is_lost = |(address, state): &(String, VoterState)| match state {
            VoterState::Empty => daemon(address).is_none_or(|it| !it.is_unmounted.get()),
            VoterState::Stranded(leftovers) => is_beyond_repair(address, leftovers),
            _ => cluster.scrapped.borrow().contains(address),
        };
        let stranded = Vec::from_iter(outage.iter().flat_map(|it| &it.stranded));
        let may_force = stranded.iter().all(|it| is_beyond_repair(&it.0, &it.1) || is_old_copy(&it.1));
        let named: BTreeSet<_> =
            outage.into_iter().flat_map(|it| it.voters).filter(is_lost).map(|it| it.0).collect();
        let lost: Vec<_> = named.intersection(&named_before).cloned().collect();
        if !lost.is_empty() {
            let answer = link.give_up_voters(&lost, may_force).await;
            tracing::debug!(?lost, ?answer, "gives up voters");
        }
        named_before = named;
    }
}

/// No repair brings back what an old copy lacks, so it is not worth waiting for.
fn is_old_copy(leftovers: &Leftovers) -> bool {
    matches!(leftovers, Leftovers::Unreadable(why) if why.contains("it is an old copy"))
}

async fn remove_servers(cluster: &Cluster) -> Infallible {
    let mut named_before = BTreeSet::new();
    loop {
        sleep(LOOK_EVERY).await;
        if !cluster.has_operator.get() {
            continue;
        }
        let Ok(status) = inspection::status(cluster).await else { continue };
        // The checker still demands every acknowledged write.
        if status.findings.iter().any(|finding| finding.contains("stripeline accept-losses")) {
            let answer = cluster.service().call(AcceptLosses).await;
            tracing::debug!(?answer, "accepts the losses");
        }
        let is_destroyed =
            |it: &ServerStatus| is_wiped(cluster, it) || cluster.scrapped.borrow().contains(&it.address);
        let may_force = |it| !cluster.forbids_force.get() || holds_up_a_restore(cluster, &status, it);
        let awaited = status.servers.iter().filter(|it| it.awaited && is_destroyed(it) && may_force(*it));
        let named: BTreeSet<_> = awaited.map(|server| server.id).collect();
        for &server in named.intersection(&named_before) {
            tracing::debug!(rare = Cue::AwaitedServerRemoved.text(), %server);
            let _forcing = cluster.excuses.disturb(crate::excuses::Target::Force);
            let answer =
                cluster.service().call(Retire { server, how: Retirement::ForceTrustingClocks }).await;
            tracing::debug!(%server, ?answer, "has forced a server out");
        }
        named_before = named;
        if status.servers.iter().any(|it| is_wiped(cluster, it)) {
            remove_wiped(cluster).await;
        }
    }
}

/// After a restore, a group with two data fragments has too few members to rule out that a silent server knows more.
fn holds_up_a_restore(cluster: &Cluster, status: &Status, server: &ServerStatus) -> bool {
    let names_it =
        |it: &String| it.contains("the metadata was restored") && it.contains(&server.id.to_string());
    cluster.plan.codes().iter().any(|code| code.k() == 2) && status.findings.iter().any(names_it)
}

/// Asks, without force, for the removal of each server whose directory has been wiped.
pub(crate) async fn remove_wiped(cluster: &Cluster) {
    let Ok(status) = inspection::status(cluster).await else { return };
    for server in status.servers.iter().filter(|it| is_wiped(cluster, it)) {
        let answer = cluster.service().call(Retire { server: server.id, how: Retirement::Remove }).await;
        tracing::debug!(server = %server.id, ?answer, "removes a server that was wiped");
    }
}

/// Whether another directory runs in a server's place, and its own disk is not merely unmounted.
fn is_wiped(cluster: &Cluster, server: &ServerStatus) -> bool {
    server.displaced_from.is_some() && !cluster.unmounted.borrow().contains(&server.id)
}
