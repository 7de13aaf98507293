//! A server comes back after it has been replaced.

use std::slice;

use cue::Cue;
use protocol::cluster::FetchGroups;
use protocol::quorum::MemberState;
use protocol::store::{Follow, Start};
use protocol::{Group, Seat};
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::scenario::demand;
use crate::scenarios::props::{self, daemon, write_a_file};
use crate::traps::{SECOND, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan};

/// The file is one record, with bytes in every fragment.
pub(crate) fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| {
        let plan = props::plan(code, servers)(dice);
        // At a wide code a smaller record would be narrow, and leave some seats out.
        let unit = if plan.code.k() > 4 { 16384 } else { 4096 };
        let chunk = unit * plan.code.k() as u32;
        Plan { unit, chunk, span: chunk.into(), ..plan }
    }
}

/// The group of the open file, as the service has it now.
async fn group_of(cluster: &Cluster, worker: &Worker) -> Group {
    let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
    cluster.service().call(FetchGroups(vec![id])).await.expect("the service is up").remove(0)
}

async fn await_group(
    cluster: &Cluster,
    worker: &Worker,
    what: &str,
    will_do: impl Fn(&Group) -> bool,
) -> Result<Group, Failure> {
    let polling = async {
        loop {
            match group_of(cluster, worker).await {
                group if will_do(&group) => return group,
                _ => sleep(SECOND / 50).await,
            }
        }
    };
    demand(cluster, what, polling).await
}

fn node_in(cluster: &Cluster, group: &Group, seat: Seat) -> Node {
    cluster.world.node(group.member(seat).address.trim_end_matches(":1"))
}

fn set_paths_among(cluster: &Cluster, open: bool, nodes: &[Node]) {
    (1..nodes.len()).for_each(|nth| set_paths(cluster, open, &nodes[..nth], slice::from_ref(&nodes[nth])));
}

/// The seat whose owner goes and comes back.
const SEAT: Seat = Seat(0);

/// Keeps the owner down until another server has its seat, and `meanwhile` is over.
async fn replace_owner(cluster: &Cluster, worker: &Worker, meanwhile: impl Future<Output = ()>) -> Group {
    let before = group_of(cluster, worker).await;
    let owner = node_in(cluster, &before, SEAT);
    owner.kill();
    let absence = async {
        let is_replaced = |it: &Group| it.member(SEAT).server != before.member(SEAT).server;
        await_group(cluster, worker, "a replacement", is_replaced).await.expect("there is a spare");
        meanwhile.await;
    };
    cluster.hold_down_while(&daemon(cluster, &owner), absence).await;
    before
}

/// The replacement has rebuilt nothing when the seat goes back. So after two losses, the owner's is one of the last two fragments.
pub(crate) async fn two_are_lost_as_a_seat_goes_back(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (worker, _) = write_a_file(cluster, workload).await;
    let group = group_of(cluster, &worker).await;
    let others = [1, 2, 3].map(|seat| node_in(cluster, &group, Seat(seat)));
    // The replacement hears them all, but none of them can decode a fragment for it.
    set_paths_among(cluster, false, &others);
    replace_owner(cluster, &worker, sleep(SECOND * 5)).await;
    let is_back = |it: &Group| it.member(SEAT).server == group.member(SEAT).server;
    await_group(cluster, &worker, "the seat to go back", is_back).await?;
    others[..2].iter().for_each(|node| cluster.scrap(&daemon(cluster, node)));
    set_paths_among(cluster, true, &others);
    cluster.has_operator.set(true);
    Ok(())
}

/// The owner is replaced again before it hears that it has its seat back. Its shard lacks what the seat has acknowledged
/// meanwhile, so it must not pass for that of a member that was unfenced and has only restarted.
pub(crate) async fn owner_never_hears_of_its_seat(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (worker, servers) = write_a_file(cluster, workload).await;
    let first = replace_owner(cluster, &worker, sleep(SECOND * 20)).await;
    let (id, owner) = (first.member(SEAT).server, [node_in(cluster, &first, SEAT)]);
    worker.write(0, cluster.plan.span).await.expect("the group is whole");
    demand(cluster, "the owner's registration", cluster.world.next_rare(Cue::Registration)).await?;
    sleep(SECOND * 2).await;
    let mut rest = Vec::from_iter(cluster.daemons().iter().map(|it| it.node.clone()));
    rest.retain(|node| *node != owner[0]);
    set_paths(cluster, false, &owner, &rest);
    await_group(cluster, &worker, "the seat to go back", |it| it.member(SEAT).server == id).await?;

    // The next member cannot heal, and so the owner stays its former.
    let (members, spares): (Vec<_>, Vec<_>) =
        servers.into_iter().partition(|it| first.server_at(&format!("{}:1", it.name())).is_some());
    set_paths(cluster, false, &members, &spares);
    let last = await_group(cluster, &worker, "a second replacement", |it| it.has_former(id)).await?;
    let follow = Follow { at: last.at(), seat: SEAT, from: Start::Unmarked(None) };
    let answer =
        worker.client.servers().ask_at(&last, &first.member(SEAT).address, follow, Default::default()).await;
    set_paths(cluster, true, &members, &spares);
    set_paths(cluster, true, &owner, &rest);
    match answer.map(|(page, _)| (page.standing, page.fenced, page.heir)) {
        Ok((MemberState::Blank, true, true)) => Ok(()),
        other => Err(Failure::Error(format!("a former that never took its seat says {other:?}"))),
    }
}

#[cfg(test)]
mod tests {
    use protocol::cluster::ListGroups;

    use super::*;
    use crate::inspection::await_health;
    use crate::scenarios::props::row;
    use crate::scenarios::regressions::{passes, passes_without_relays};

    async fn seating(cluster: &Cluster) -> Vec<protocol::ServerId> {
        let ids = cluster.service().call(ListGroups).await.expect("the service is up").ids;
        let groups = cluster.service().call(FetchGroups(ids)).await.expect("the service is up");
        groups.iter().flat_map(|group| &group.members).map(|member| member.server).collect()
    }

    #[test]
    fn a_server_that_returns_gets_its_own_seats_back_and_heals_only_what_it_missed() {
        for (code, servers, absence) in [("2+2", 6, 0), ("2+2", 6, 40), ("8+2", 12, 0), ("4+3", 9, 40)] {
            passes(2, plan(code, servers), async |cluster, workload| {
                let ((worker, _), mut other) =
                    (write_a_file(cluster, workload).await, workload.worker(cluster).await);
                let (before, group) = (seating(cluster).await, group_of(cluster, &worker).await);
                let owner = node_in(cluster, &group, SEAT);
                other.create("b", false).await.expect("all is well");
                let missed = group_of(cluster, &other).await.seat_of(group.member(SEAT).server).is_some();
                let write = async {
                    other.write(0, cluster.plan.span).await.expect("one loss stops no write");
                    sleep(SECOND * absence).await;
                };
                replace_owner(cluster, &worker, write).await;
                sleep(SECOND * 10).await;
                await_health(cluster).await?;

                assert_eq!(seating(cluster).await, before);
                assert_eq!(cluster.world.count_rare(Cue::Move), 0);
                assert_eq!(cluster.world.count_rare(Cue::KeptAFragment), 1);
                assert_eq!(row(cluster, &owner).await.traffic.healed, u64::from(missed));
                other.unlink("b").await.expect("all is well");
                Ok(())
            });
        }
    }

    #[test]
    fn fragments_that_are_being_decoded_when_the_owner_returns_are_not_stored() {
        passes_without_relays(4, plan("2+2", 8), async |cluster, workload| {
            let (worker, _) = write_a_file(cluster, workload).await;
            let (before, group) = (seating(cluster).await, group_of(cluster, &worker).await);
            let others = [1, 2, 3].map(|seat| node_in(cluster, &group, Seat(seat)));
            set_paths_among(cluster, false, &others);
            replace_owner(cluster, &worker, sleep(SECOND * 5)).await;
            demand(cluster, "the owner's registration", cluster.world.next_rare(Cue::Registration)).await?;
            set_paths_among(cluster, true, &others);
            sleep(SECOND * 10).await;
            await_health(cluster).await?;
            assert_eq!((seating(cluster).await, cluster.world.count_rare(Cue::HealedAFragment)), (before, 0));
            Ok(())
        });
    }

    #[test]
    fn two_members_of_one_group_both_get_their_seats_back() {
        passes(3, plan("4+3", 10), async |cluster, workload| {
            let ((_worker, servers), before) =
                (write_a_file(cluster, workload).await, seating(cluster).await);
            servers[..2].iter().for_each(Node::kill);
            let away =
                async |node| cluster.hold_down(&daemon(cluster, node), cluster.plan.grace + SECOND * 2).await;
            futures::join!(away(&servers[0]), away(&servers[1]));
            sleep(SECOND * 10).await;
            await_health(cluster).await?;
            assert_eq!((seating(cluster).await, cluster.world.count_rare(Cue::KeptAFragment)), (before, 2));
            Ok(())
        });
    }

    #[test]
    fn a_seat_that_goes_back_before_its_rebuild_loses_no_fragment() {
        passes(4, plan("2+2", 8), two_are_lost_as_a_seat_goes_back);
    }

    #[test]
    fn a_server_that_never_heard_that_it_had_its_seat_back_vouches_for_nothing() {
        passes(4, plan("2+2", 8), owner_never_hears_of_its_seat);
    }
}
