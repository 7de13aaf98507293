//! Writes that take one round. Each scene is a counter-example of `testing/model` to a weaker rule.

use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::join;
use layout::Stripe;
use protocol::cluster::FetchGroups;
use protocol::quorum::MemberState;
use protocol::store::{Fill, FillStep, Learn, Lookup, Poll, Vote};
use protocol::{Epoch, Generation, Group, Header, Holding, Sabotage, Seats, Version};
use simhost::{Dice, Node, Tracing};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, DIR};
use crate::faults::HOUR_MILLIS;
use crate::scenario::stage;
use crate::scenarios::props::daemon;
use crate::traps::{SECOND, estrange, members_then_spares, set_paths};
use crate::workload::{Kill, Worker, Workload};
use crate::{Failure, Plan, Report};

/// It has bytes in every column, and all in the first chunk.
const SIZE: u64 = 260;
/// Time for any round, but not for marks to be sent.
const INSTANT: Duration = Duration::from_millis(60);

type Outcome = Result<(), Failure>;

/// Runs the scene that is set for a rule about offers.
pub(crate) fn spring(rule: Sabotage, seed: u64) -> Option<Report> {
    macro_rules! at {
        ($code:literal, $scene:expr) => {
            stage(seed, Tracing::Off, plan($code), async |cluster: &_, workload: &_| {
                $scene(Scene::set(cluster, workload).await).await
            })
        };
    }
    Some(match rule {
        Sabotage::CompleteOfferEarly => at!("3+2", one_misses_it_one_forgets_it_and_one_is_silent),
        Sabotage::ConfirmAtK | Sabotage::NeverOutvote => at!("3+2", k_take_it_and_one_is_lost),
        Sabotage::FillUnstaged => at!("3+2", k_take_it_and_settle_alone),
        Sabotage::OutvoteWithAll => at!("4+2", all_take_it_and_the_group_splits),
        Sabotage::OutvoteOnceBlank => at!("3+2", three_disks_go_back),
        Sabotage::OfferBeneathHigher => at!("3+2", write_without_knowing_of_a_truncate),
        Sabotage::OfferOverRecords => at!("3+2", offer_arrives_late),
        Sabotage::OfferOverIntents => at!("3+2", offer_arrives_between_rounds),
        Sabotage::StageDeclinedOffer => at!("3+2", only_the_member_that_missed_a_write_takes_a_late_offer),
        Sabotage::OfferAtAnyCode => at!("2+2", two_writers_reach_half_of_the_members_each),
        Sabotage::OfferInUnprovenEpoch => at!("3+2", writer_reaches_k_members_of_a_new_epoch),
        Sabotage::OfferWithLateCursor => at!("3+2", offer_is_sent_again_for_a_dead_caller),
        Sabotage::OfferBeyondFrontier => at!("3+2", offer_arrives_after_the_frontier_was_found),
        Sabotage::OfferUnprimed => at!("3+2", clock_jumps_before_a_last_write),
        Sabotage::AdoptAsSound => at!("3+2", blank_member_adopts),
        Sabotage::HandOverAsFirm => at!("3+2", former_hands_an_offer_over),
        _ => return None,
    })
}

fn plan(code: &str) -> impl Fn(&Dice) -> Plan {
    move |dice| {
        let quiet = Plan::quiet(dice, code, code.parse::<layout::Code>().expect("a valid code").n() + 1);
        let latency = simhost::Latency { usual: 1, slow_share: 0.0, ..quiet.latency };
        let (deadline, compact_after) = (SECOND * 30, SECOND * 3600);
        Plan {
            latency,
            disk_latency: latency,
            deadline,
            compact_after,
            shrunken: true,
            page: 2,
            trusts_clocks: true,
            ..quiet
        }
    }
}

fn demand(holds: bool, otherwise: &str) -> Outcome {
    if holds { Ok(()) } else { Err(Failure::Error(otherwise.into())) }
}

/// A file that is a hole of [`SIZE`] bytes, where an offer is taken. A writer whose clock is an hour ahead has just written
/// and emptied it, and another has it open.
struct Scene<'a> {
    cluster: &'a Cluster,
    machine: Node,
    writer: Worker,
    other: Worker,
    members: Vec<Node>,
    spares: Vec<Node>,
}

impl<'a> Scene<'a> {
    async fn set(cluster: &'a Cluster, workload: &Workload) -> Self {
        let machine = cluster.world.node("writer");
        let (mut writer, mut other) =
            (workload.worker_on(cluster, &machine).await, workload.worker(cluster).await);
        writer.create("a", false).await.expect("all is well");
        other.create("a", false).await.expect("all is well");
        // By then the metadata node leads.
        sleep(SECOND * 30).await;
        machine.set_clock_error(HOUR_MILLIS);
        writer.write(0, SIZE).await.expect("all is well");
        for size in [0, SIZE] {
            writer.truncate(size).await.expect("all is well");
        }
        sleep(SECOND * 4).await;
        let mut members = members_then_spares(cluster, &writer);
        let spares = members.split_off(cluster.plan.code.n());
        Self { cluster, machine, writer, other, members, spares }
    }

    fn hold_up(&self, receivers: &[Node]) {
        receivers.iter().for_each(|receiver| self.cluster.world.cut(&self.machine, receiver));
    }

    fn let_go(&self, receivers: &[Node]) {
        receivers.iter().for_each(|receiver| self.cluster.world.mend(&self.machine, receiver));
    }

    /// The writer fills the hole on the first few members, and dies before it can send a mark.
    async fn write_and_die(&self, reached: usize) {
        self.hold_up(&self.members[reached..]);
        let _may_have_returned = timeout(INSTANT, self.writer.write(0, SIZE)).await;
        self.die();
    }

    fn die(&self) {
        self.hold_up(&self.members);
        self.machine.power_off();
        self.machine.reset_connections(1.0);
    }

    fn cut_power(&self) {
        self.cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
    }

    /// The power fails and destroys the first member. No operator comes, and the file must be readable.
    async fn read_after_a_loss(&self) -> Outcome {
        self.cut_power();
        self.cluster.scrap(&daemon(self.cluster, &self.members[0]));
        sleep(SECOND * 90).await;
        demand(self.other.read(0, SIZE).await.is_some(), "a read waits for a server that is lost")
    }

    /// Whether k members keep fragments of an unmarked record that the first has. A settler could then fill it in.
    async fn has_decodable_leftover(&self) -> bool {
        let (group, servers) = (self.group().await, self.other.client.servers());
        let addresses = Vec::from_iter(self.members.iter().map(|it| daemon(self.cluster, it).address()));
        let (file, columns) = (self.other.open.as_ref().expect("it is open").id(), Seats::default());
        let lookup = Lookup { at: group.at(), file, chunk: 0, range: 0..1, columns, floor: None };
        let (found, _) = servers.ask_at(&group, &addresses[0], lookup, Bytes::new()).await.expect("it is up");
        let Some(record) = found.records.iter().find(|record| !record.marked) else { return false };
        let mut keepers = 0;
        for address in &addresses[..group.code.k()] {
            let poll = Poll { at: group.at(), headers: vec![record.header.clone()], first: 0, adopts: false };
            let (polled, _) = servers.ask_at(&group, address, poll, Bytes::new()).await.expect("it is up");
            let holds = matches!(polled.votes[0], Vote::Knows { holding, .. } if holding.is_held());
            keepers += usize::from(holds || polled.staged.contains(&record.header.version));
        }
        keepers == group.code.k()
    }

    async fn group(&self) -> Group {
        let id = self.other.open.as_ref().expect("it is open").layout().first_group();
        self.cluster.service().call(FetchGroups(vec![id])).await.expect("it is up").remove(0)
    }
}

async fn one_misses_it_one_forgets_it_and_one_is_silent(scene: Scene<'_>) -> Outcome {
    let image = scene.members[3].snapshot();
    // No heartbeat tells the service how far the disk had got.
    scene.cluster.world.node("meta0").pause();
    scene.write_and_die(4).await;
    scene.cut_power();
    scene.members[3].restore(image);
    let meanwhile = async {
        sleep(SECOND * 60).await;
        let _may_be_in_doubt = scene.other.read(0, SIZE).await;
    };
    scene.cluster.hold_down_while(&daemon(scene.cluster, &scene.members[0]), meanwhile).await;
    Ok(())
}

async fn k_take_it_and_one_is_lost(scene: Scene<'_>) -> Outcome {
    scene.write_and_die(scene.cluster.plan.code.k()).await;
    scene.read_after_a_loss().await
}

async fn k_take_it_and_settle_alone(scene: Scene<'_>) -> Outcome {
    let (takers, others) = scene.members.split_at(3);
    set_paths(scene.cluster, false, takers, others);
    scene.write_and_die(3).await;
    timeout(SECOND * 120, scene.cluster.world.next_rare(Cue::SettledByFillingIn))
        .await
        .expect("three are a witness set");
    sleep(SECOND).await;
    scene.cut_power();
    set_paths(scene.cluster, true, takers, others);
    scene.read_after_a_loss().await
}

async fn all_take_it_and_the_group_splits(scene: Scene<'_>) -> Outcome {
    let ((left, right), reader) = (scene.members.split_at(3), [scene.cluster.world.node("admin")]);
    set_paths(scene.cluster, false, left, right);
    scene.write_and_die(6).await;
    sleep(SECOND * 60).await;
    for unheard in [left, right] {
        set_paths(scene.cluster, false, unheard, &reader);
        let _may_wait = timeout(
            SECOND * 10,
            futures::future::join_all((0..4).map(|unit| scene.other.read(unit * 64, 64))),
        )
        .await;
        set_paths(scene.cluster, true, unheard, &reader);
    }
    set_paths(scene.cluster, true, left, right);
    Ok(())
}

/// A write is confirmed on four members. One goes back to before its second round, and two to before its first.
async fn three_disks_go_back(scene: Scene<'_>) -> Outcome {
    let Scene { cluster, members, .. } = &scene;
    let earlier = [members[1].snapshot(), members[2].snapshot()];
    let between_rounds = async {
        cluster.world.next_rare(Cue::OfferConfirmedAsAHedge).await;
        members[0].snapshot()
    };
    let apart = |open| (0..5).for_each(|nth| set_paths(cluster, open, &members[..nth], &members[nth..=nth]));
    apart(false);
    let (between, ()) = join(between_rounds, scene.write_and_die(4)).await;
    sleep(SECOND * 4).await;
    members
        .iter()
        .zip([&between, &earlier[0], &earlier[1]])
        .for_each(|(member, image)| member.restore_directory(image, &format!("{DIR}/records")));
    members.iter().for_each(|member| member.reset_connections(1.0));
    apart(true);
    sleep(SECOND * 90).await;
    let _too_few_fragments_are_left = scene.other.read(0, SIZE).await;
    scene.other.write(0, SIZE).await.expect("all are up");
    Ok(())
}

async fn write_without_knowing_of_a_truncate(scene: Scene<'_>) -> Outcome {
    scene.other.write(10, 100).await.expect("all is well");
    scene.other.read(0, SIZE).await.expect("all is well");
    Ok(())
}

/// A dead writer's offer arrives after another write to its bytes.
async fn offer_arrives_late(scene: Scene<'_>) -> Outcome {
    scene.hold_up(&scene.members);
    assert!(timeout(INSTANT, scene.writer.write(SIZE, SIZE)).await.is_err(), "it is held up");
    scene.other.write(SIZE + 10, 100).await.expect("the servers are up");
    scene.let_go(&scene.members);
    sleep(SECOND * 60).await;
    scene.other.read(SIZE, SIZE).await.expect("the servers are up");
    Ok(())
}

/// A dead writer's offer arrives after the first round of a later write, whose other rounds take it for a concurrent one.
async fn offer_arrives_between_rounds(scene: Scene<'_>) -> Outcome {
    let (world, later_writer) = (&scene.cluster.world, scene.cluster.world.node("admin"));
    scene.other.write(2 * SIZE, 1).await.expect("all is well");
    scene.hold_up(&scene.members);
    assert!(timeout(INSTANT, scene.writer.write(SIZE, SIZE)).await.is_err(), "it is held up");
    scene.members.iter().for_each(|member| world.cut(member, &later_writer));
    let between_rounds = async {
        sleep(INSTANT / 2).await;
        scene.let_go(&scene.members);
        sleep(SECOND).await;
        scene.members.iter().for_each(|member| world.mend(member, &later_writer));
    };
    let (written, ()) = join(client::without_offers(scene.other.write(SIZE + 10, 100)), between_rounds).await;
    written.expect("the servers are up");
    sleep(SECOND * 60).await;
    scene.other.read(SIZE, SIZE).await.expect("the servers are up");
    Ok(())
}

async fn only_the_member_that_missed_a_write_takes_a_late_offer(scene: Scene<'_>) -> Outcome {
    offer_arrives_after_a_write_that_misses(scene, 1).await
}

/// The later write fails, but could be filled in and read.
async fn two_writers_reach_half_of_the_members_each(scene: Scene<'_>) -> Outcome {
    offer_arrives_after_a_write_that_misses(scene, 2).await
}

async fn offer_arrives_after_a_write_that_misses(scene: Scene<'_>, count: usize) -> Outcome {
    let (missed, reached) = scene.members.split_at(count);
    let informers = [reached, &[scene.cluster.world.node("admin")]].concat();
    scene.other.write(2 * SIZE, 1).await.expect("all is well");
    scene.hold_up(&scene.members);
    assert!(timeout(INSTANT, scene.writer.write(0, SIZE)).await.is_err(), "it is held up");
    set_paths(scene.cluster, false, missed, &informers);
    let _may_have_returned = timeout(SECOND, scene.other.write(10, 100)).await;
    scene.let_go(&scene.members);
    sleep(SECOND).await;
    set_paths(scene.cluster, true, missed, &informers);
    demand(!scene.has_decodable_leftover().await, "a dead writer's offer can be filled in over a later write")
}

/// The other members and a former could be k, and take a later write in the earlier epoch, and so beneath this one.
async fn writer_reaches_k_members_of_a_new_epoch(scene: Scene<'_>) -> Outcome {
    scene.hold_up(&scene.members[3..]);
    scene.members[4].kill();
    sleep(SECOND * 12).await;
    scene.writer.client.servers().learn(scene.group().await);
    scene.write_and_die(3).await;
    demand(
        !scene.has_decodable_leftover().await,
        "a record was offered before the earlier epoch was known to be over",
    )
}

/// The offer's connections fail, and another process of its mount fetches new cursors before it is sent again.
async fn offer_is_sent_again_for_a_dead_caller(mut scene: Scene<'_>) -> Outcome {
    let mut neighbour = scene.writer.on_same_client();
    neighbour.create("a", false).await.expect("all is well");
    scene.writer.kill = Some(Kill { after: SECOND / 4, unnoticed: SECOND * 30 });
    scene.hold_up(&scene.members);
    let meanwhile = async {
        sleep(SECOND * 3 / 4).await;
        let file = scene.other.open.as_ref().expect("it is open").id();
        scene.other.client.outlast_changes(file).await.expect("the servers are up");
        scene.machine.reset_connections(1.0);
        scene.let_go(&scene.members);
        sleep(INSTANT).await;
        neighbour.write(0, 1).await.expect("the servers are up");
        sleep(SECOND * 60).await;
    };
    join(scene.writer.write(SIZE, SIZE), meanwhile).await;
    demand(scene.other.stat().await == Some(SIZE), "a dead writer has taken the file beyond its frontier")
}

/// A truncate that may be the kernel's own takes no step if the file is found to have its size for good.
async fn offer_arrives_after_the_frontier_was_found(scene: Scene<'_>) -> Outcome {
    scene.hold_up(&scene.members);
    assert!(timeout(INSTANT, scene.writer.write(SIZE, SIZE)).await.is_err(), "it is held up");
    let file = scene.other.open.as_ref().expect("it is open").id();
    scene.other.client.outlast_changes(file).await.expect("the servers are up");
    scene.let_go(&scene.members);
    sleep(SECOND * 60).await;
    demand(scene.other.stat().await == Some(SIZE), "a dead writer has taken the file beyond its frontier")
}

async fn clock_jumps_before_a_last_write(scene: Scene<'_>) -> Outcome {
    let file = scene.other.open.as_ref().expect("it is open");
    let before = file.measure().await.expect("all is well").written;
    scene.machine.set_clock_error(2 * HOUR_MILLIS);
    scene.members.iter().for_each(|member| scene.cluster.world.cut(member, &scene.machine));
    scene.write_and_die(5).await;
    sleep(SECOND * 60).await;
    let lead = file.measure().await.expect("all is well").written.shown().0.saturating_sub(before.shown().0);
    demand(Duration::from_nanos(lead) < SECOND * 60, "one node's clock has put the file's time in the future")
}

/// This plays a settler, which stages a fragment on a blank member and has it adopt the header.
async fn blank_member_adopts(scene: Scene<'_>) -> Outcome {
    let ((blank, peers), image) = (scene.members.split_at(1), scene.members[0].snapshot());
    scene.writer.write(0, SIZE).await.expect("all is well");
    sleep(SECOND * 4).await;
    set_paths(scene.cluster, false, blank, peers);
    blank[0].restore_directory(&image, &format!("{DIR}/records"));
    sleep(SECOND * 12).await;

    let (group, address) = (scene.group().await, daemon(scene.cluster, &blank[0]).address());
    let (file, servers) = (scene.other.open.as_ref().expect("it is open"), scene.other.client.servers());
    let seat = group.server_at(&address).and_then(|it| group.seat_of(it)).expect("it keeps its seat");
    let stripe =
        Stripe { code: group.code, chunk: file.layout().piece_at(0).chunk, range: 500..501, salt: 0 };
    let (fragment, (time, floor)) = (stripe.encode(&[1]).remove(seat.index()), Default::default());
    // The scene's truncates must not cover it.
    let version = Version { generation: Generation(u64::MAX), ..Version::default() };
    let header = Header {
        file: file.id(),
        user: 0,
        version,
        epoch: Epoch::FIRST,
        time,
        stripe,
        kind: protocol::RecordKind::Write,
    };
    let fill = Fill { at: group.at(), header: header.clone(), floor, step: FillStep::Stage };
    let _old_connection = servers.ask_at(&group, &address, Learn(group.clone()), Bytes::new()).await;
    servers.ask_at(&group, &address, fill, fragment).await.expect("it takes fills");
    let poll = Poll { at: group.at(), headers: vec![header], first: 0, adopts: true };
    let (polled, _) = servers.ask_at(&group, &address, poll, Bytes::new()).await.expect("it answers");
    set_paths(scene.cluster, true, blank, peers);
    let as_blank = Vote::Knows { holding: Holding::Inherited(MemberState::Blank), marked: false };
    demand(polled.votes == [as_blank], "a blank member vouches that its seat never held a record")
}

/// The only member that took an offer is replaced, by a server that can hear no other.
async fn former_hands_an_offer_over(scene: Scene<'_>) -> Outcome {
    let (former, peers) = scene.members.split_at(1);
    let seat_holders = [former, &scene.spares].concat();
    set_paths(scene.cluster, false, &seat_holders, peers);
    scene.write_and_die(1).await;
    estrange(scene.cluster, former).await;
    sleep(SECOND * 20).await;

    let (group, address) = (scene.group().await, daemon(scene.cluster, &scene.spares[0]).address());
    let (file, columns) = (scene.other.open.as_ref().expect("it is open").id(), Seats::default());
    let lookup = Lookup { at: group.at(), file, chunk: 0, range: 0..1, columns, floor: None };
    let (found, _) = scene
        .other
        .client
        .servers()
        .ask_at(&group, &address, lookup, Bytes::new())
        .await
        .expect("it is seated");
    set_paths(scene.cluster, true, &seat_holders, peers);
    set_paths(scene.cluster, true, former, &[scene.cluster.world.node("meta0")]);
    let is_handed_over = found.records.iter().any(|record| record.holding == Holding::EntrustedTentative);
    demand(is_handed_over, "the seat no longer counts against an offer that it never held firmly")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::passes;

    const PATHS: [Cue; 5] = [
        Cue::RecordOffered,
        Cue::PrimedAGroup,
        Cue::OfferConfirmedAtOnce,
        Cue::OfferConfirmedAsAHedge,
        Cue::FragmentsSentToBeStaged,
    ];

    /// How often each of the [`PATHS`] is taken during ten writes in a row, from this offset on.
    async fn extend(scene: &Scene<'_>, from: u64) -> [u64; 5] {
        let count = || PATHS.map(|path| scene.cluster.world.count_rare(path));
        let before = count();
        for nth in 0..10 {
            scene.writer.write(from + nth, 1).await.expect("enough are up");
            sleep(INSTANT).await;
        }
        std::array::from_fn(|nth| count()[nth] - before[nth])
    }

    #[test]
    fn writes_at_two_parities_are_staged_only_once_a_member_is_known_to_be_dead() {
        passes(2, plan("4+2"), async |cluster, workload| {
            let scene = Scene::set(cluster, workload).await;
            assert!(matches!(extend(&scene, 0).await, [10, 0, 0, _, 0]));
            assert_eq!(scene.writer.client.servers().skipped(), 0);
            let beside_a_dead_member =
                async { assert!(matches!(extend(&scene, 10).await, [1..=2, 0, _, _, 8..=9])) };
            scene.members[0].kill();
            cluster.hold_down_while(&daemon(cluster, &scene.members[0]), beside_a_dead_member).await;
            Ok(())
        });
    }

    #[test]
    fn every_scene_passes_with_no_rule_broken() {
        for &rule in Sabotage::ALL {
            if let Some(Err(failure)) = spring(rule, 0).map(|report| report.outcome) {
                panic!("{rule:?}: {failure}");
            }
        }
    }

    #[test]
    fn at_three_parities_a_silent_member_costs_no_second_round() {
        passes(2, plan("4+3"), async |cluster, workload| {
            let scene = Scene::set(cluster, workload).await;
            scene.members[0].pause();
            assert_eq!(extend(&scene, 0).await, [10, 0, 0, 0, 0]);
            scene.members[0].resume();
            Ok(())
        });
    }

    #[test]
    fn a_dead_writers_complete_offer_can_be_read_without_one_member_and_without_the_service() {
        passes(2, plan("4+2"), async |cluster, workload| {
            let scene = Scene::set(cluster, workload).await;
            let epochs = cluster.world.count_rare(Cue::NewEpochToSettle);
            scene.write_and_die(6).await;
            scene.members[0].pause();
            let read = timeout(SECOND * 4, scene.other.read(0, 2 * SIZE)).await;
            assert_eq!((read, cluster.world.count_rare(Cue::NewEpochToSettle)), (Ok(Some(())), epochs));
            scene.members[0].resume();
            Ok(())
        });
    }

    #[test]
    fn an_offer_that_cannot_be_decoded_is_dropped_while_two_members_are_silent() {
        for code in ["4+3", "5+4"] {
            passes(2, plan(code), async |cluster, workload| {
                let (scene, k) = (Scene::set(cluster, workload).await, cluster.plan.code.k());
                let silent = &scene.members[scene.members.len() - 2..];
                silent.iter().for_each(Node::pause);
                scene.write_and_die(k - 1).await;
                let read = timeout(SECOND * 12, scene.other.read(0, SIZE)).await;
                silent.iter().for_each(Node::resume);
                demand(read == Ok(Some(())), "a read waits for two silent members")
            });
        }
    }

    #[test]
    fn saved_bytes_under_a_dead_overwrite_can_be_read_beside_several_silent_members() {
        for (code, silent) in [("4+2", 2), ("5+4", 3)] {
            passes(2, plan(code), async |cluster, workload| {
                let (scene, k) = (Scene::set(cluster, workload).await, cluster.plan.code.k());
                scene.other.write(0, SIZE).await.expect("all is well");
                sleep(SECOND * 2).await;
                let silent = &scene.members[scene.members.len() - silent..];
                silent.iter().for_each(Node::pause);
                let offers = cluster.world.count_rare(Cue::RecordOffered);
                scene.write_and_die(k - 1).await;
                assert_eq!(cluster.world.count_rare(Cue::RecordOffered), offers + 1);
                let read = timeout(SECOND * 12, scene.other.read(0, SIZE)).await;
                silent.iter().for_each(Node::resume);
                demand(read == Ok(Some(())), "saved bytes wait for silent members")
            });
        }
    }

    #[test]
    fn a_settler_decodes_each_missing_fragment_once_however_many_members_ask() {
        passes(2, plan("5+4"), async |cluster, workload| {
            let scene = Scene::set(cluster, workload).await;
            scene.members.iter().for_each(|member| cluster.world.cut(member, &scene.machine));
            scene.write_and_die(6).await;
            let (at, before) = (scene.group().await.at(), cluster.world.count_rare(Cue::Decode));
            let next = protocol::cluster::NewEpoch { at, silent: Seats::default(), blocking: false };
            cluster.service().call(next).await.expect("it is up");
            sleep(SECOND * 5).await;
            assert_eq!(cluster.world.count_rare(Cue::Decode) - before, 3);
            Ok(())
        });
    }

    #[test]
    fn a_settler_that_is_frozen_or_whose_disk_hangs_is_soon_replaced() {
        let freeze = |node: &Node, begin| if begin { node.pause() } else { node.resume() };
        for harm in [freeze, Node::set_disk_hung] {
            passes(2, plan("4+3"), async |cluster, workload| {
                let scene = Scene::set(cluster, workload).await;
                let (group, victim) = (scene.group().await, &scene.members[6]);
                let address = daemon(cluster, victim).address();
                harm(victim, true);
                scene.write_and_die(4).await;
                let silent = group.code.seats().filter(|&it| group.member(it).address != address).collect();
                let next = protocol::cluster::NewEpoch { at: group.at(), silent, blocking: false };
                cluster.service().call(next).await.expect("it is up");
                let read = timeout(SECOND * 5, scene.other.read(0, SIZE)).await;
                harm(victim, false);
                demand(read == Ok(Some(())), "a read waits for a settler that does nothing")
            });
        }
    }

    #[test]
    fn a_file_can_be_read_after_a_power_cut_and_a_loss_however_many_took_an_offer() {
        for reached in 1..=6 {
            passes(1, plan("4+2"), async |cluster, workload| {
                let scene = Scene::set(cluster, workload).await;
                scene.members.iter().for_each(|member| cluster.world.cut(member, &scene.machine));
                scene.write_and_die(reached).await;
                scene.read_after_a_loss().await
            });
        }
    }
}
