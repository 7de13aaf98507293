//! Troubles that are staged, because drawn seeds seldom meet them.
//!
//! The tests demand that each passes, and `--sabotage` that it fails once its rule is broken.

use std::time::Duration;

use cue::Cue;
use futures::FutureExt;
use futures::future::{join, join3};
use protocol::watch::SERVER_TERM;
use protocol::{Sabotage, Seat};
use simhost::{Dice, Node, Tracing};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::scenario::stage;
use crate::scenarios::serving::{self, Castaways};
use crate::scenarios::{
    dead_writers, disks, late_calls, old_disks, permissions, permits, quotas, read_leases, requeues, returns,
    voters,
};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan, Report, simulate};

pub(crate) const SECOND: Duration = Duration::from_secs(1);

/// Runs one seed of the trouble that is set for this rule, or else a drawn one.
pub fn spring(rule: Sabotage, seed: u64) -> Report {
    if let Some(report) = crate::scenarios::offers::spring(rule, seed) {
        return report;
    }
    if let Some(report) = crate::scenarios::claims::spring(rule, seed) {
        return report;
    }
    if let Some(report) = crate::scenarios::spare_seats::spring(rule, seed) {
        return report;
    }
    match rule {
        Sabotage::WaitForNoFormer | Sabotage::TrustOldDisk => {
            let trouble =
                async |cluster: &_, workload: &_| forget_while(cluster, workload, true, estrange).await;
            stage(seed, Tracing::Off, |dice| forgetful(dice, "1+2", 5), trouble)
        }
        Sabotage::IgnoreDiskFloor => {
            stage(seed, Tracing::Off, old_disks::plan("8+2", 13), old_disks::two_forget_a_write)
        }
        Sabotage::SyncWithoutEvidence => {
            let trouble = async |cluster: &_, workload: &_| {
                old_disks::two_forget_a_synced_write(cluster, workload, true, |_| {}).await
            };
            stage(seed, Tracing::Off, old_disks::plan("2+2", 9), trouble)
        }
        Sabotage::TrustLazyReceipts => {
            let plan = |dice: &Dice| Plan {
                unit: 16 << 10,
                chunk: 32 << 10,
                span: 32 << 10,
                ..old_disks::plan("2+2", 6)(dice)
            };
            stage(seed, Tracing::Off, plan, old_disks::a_write_without_receipts_rots)
        }
        Sabotage::ReportPositionEarly => {
            stage(seed, Tracing::Off, old_disks::plan("2+2", 5), old_disks::power_fails_amid_commits)
        }
        Sabotage::FenceWithoutFloors => {
            let plan = |dice: &Dice| late_calls::plan_with_code(dice, "2+2");
            stage(seed, Tracing::Off, plan, async |cluster: &_, workload: &_| {
                late_calls::revive_on_two_old_disks(cluster, workload, late_calls::Images::BeforeDrop).await
            })
        }
        Sabotage::SettleWithoutMarks => {
            let plan = |dice: &Dice| late_calls::plan_with_code(dice, "2+2");
            stage(seed, Tracing::Off, plan, late_calls::lose_marks_on_two_old_disks)
        }
        Sabotage::FillUnderCompaction => stage(seed, Tracing::Off, compacting_at_once, fill_in_late),
        Sabotage::HeadroomAfreshAtOpen => stage(seed, Tracing::Off, quotas::plan, quotas::fill_in_a_rush),
        Sabotage::HeadroomUnmeasured => stage(seed, Tracing::Off, quotas::plan, quotas::fill_despite_deaths),
        Sabotage::TrustCaller => {
            stage(seed, Tracing::Off, permissions::small, permissions::race_in_a_sticky_directory)
        }
        Sabotage::IgnoreRestore | Sabotage::CountFileIds => stage(
            seed,
            Tracing::Off,
            crate::scenarios::restores::plan,
            crate::scenarios::restores::restore_twice,
        ),
        Sabotage::TrustOwnClock => {
            use crate::scenarios::times;
            stage(seed, Tracing::Off, times::plan, times::nodes_with_wrong_clocks_take_turns)
        }
        Sabotage::KeepUnreportedSize => {
            use crate::scenarios::closed_files;
            stage(seed, Tracing::Off, closed_files::plan, closed_files::writers_end_with_no_report)
        }
        Sabotage::ListHolesFromOneMember => {
            use crate::scenarios::holes;
            stage(seed, Tracing::Off, holes::plan("2+2", 5), holes::every_member_lacks_a_record)
        }
        Sabotage::ShowSizesInDoubt => {
            use crate::scenarios::closed_files;
            stage(seed, Tracing::Off, closed_files::large_plan, closed_files::a_restore_forgets_a_writer)
        }
        Sabotage::TruncateUnrevealed => {
            use crate::scenarios::closed_files;
            stage(seed, Tracing::Off, closed_files::large_plan, closed_files::a_restore_forgets_a_truncate)
        }
        Sabotage::WidenPastCut | Sabotage::WidenUnderBar | Sabotage::IgnoreWidth => {
            use crate::scenarios::widths;
            stage(seed, Tracing::Off, widths::plan("2+2"), widths::widen_around_truncates)
        }
        Sabotage::BuryTrashed | Sabotage::AgeTrashByTimeOfDay => {
            use crate::scenarios::trash;
            stage(seed, Tracing::Off, trash::plan, trash::outlast_wrong_clocks)
        }
        Sabotage::FailWritesBesideTrash => {
            use crate::scenarios::trash;
            stage(seed, Tracing::Off, trash::plan, trash::give_way_to_a_write)
        }
        Sabotage::IgnoreAnchor => {
            use crate::scenarios::anchors;
            stage(seed, Tracing::Off, anchors::plan, anchors::all_go_back)
        }
        Sabotage::ServeWithoutLease => {
            let trouble = async |cluster: &_, workload: &_| {
                serving::force_out_an_island(cluster, workload, 3, Castaways::Run).await
            };
            stage(seed, Tracing::Off, serving::plan("2+2", 9, true), trouble)
        }
        Sabotage::OverlookFrozenOriginal => {
            stage(seed, Tracing::Off, serving::plan("3+2", 9, false), serving::freeze_an_original)
        }
        Sabotage::WitnessOutsideCore => stage(
            seed,
            Tracing::Off,
            serving::plan("8+2", 10, true),
            crate::scenarios::narrow::read_without_the_core,
        ),
        Sabotage::TrustFrozenClock => {
            let trouble = async |cluster: &_, workload: &_| {
                serving::force_out_an_island(cluster, workload, 3, Castaways::AreFrozen).await
            };
            stage(seed, Tracing::Off, serving::plan("8+2", 13, false), trouble)
        }
        Sabotage::ForceWithoutWaiting => stage(
            seed,
            Tracing::Off,
            serving::plan("2+2", 24, true),
            serving::force_out_servers_that_their_peers_hear,
        ),
        Sabotage::SuspectNothing => {
            stage(seed, Tracing::Off, serving::plan("1+2", 8, true), serving::read_a_lost_write)
        }
        Sabotage::IgnoreFloor => stage(seed, Tracing::Off, |dice| compacting(dice, "2+2"), write_late),
        Sabotage::FreeDamaged => {
            stage(seed, Tracing::Off, disks::one_large_record, disks::spoil_four_fragments)
        }
        Sabotage::SkipIntent => {
            let trouble = async |cluster: &_, workload: &_| {
                dead_writers::first_round_arrives_late(cluster, workload, 0).await
            };
            stage(seed, Tracing::Off, |dice| dead_writers::plan(dice, "2+2"), trouble)
        }
        Sabotage::ForgetIntents => stage(
            seed,
            Tracing::Off,
            |dice| dead_writers::plan(dice, "2+2"),
            dead_writers::overwrite_arrives_late,
        ),
        Sabotage::WriteForDeadCaller => {
            stage(seed, Tracing::Off, |dice| dead_writers::plan(dice, "2+2"), dead_writers::client_goes_on)
        }
        Sabotage::TrustAnyRecord => {
            let plan = |dice: &Dice| dead_writers::plan(dice, "1+2");
            stage(seed, Tracing::Off, plan, dead_writers::one_holder_comes_and_goes)
        }
        Sabotage::GrowOutOfOrder => stage(
            seed,
            Tracing::Off,
            crate::scenarios::growth::plan,
            crate::scenarios::growth::first_chunk_is_held_up,
        ),
        Sabotage::FreeEarlierShard => {
            stage(seed, Tracing::Off, returns::plan("2+2", 8), returns::two_are_lost_as_a_seat_goes_back)
        }
        Sabotage::AnswerFromEarlierShard => {
            stage(seed, Tracing::Off, returns::plan("2+2", 8), returns::owner_never_hears_of_its_seat)
        }
        Sabotage::OddVoters => stage(seed, Tracing::Off, voters::plan, voters::forget_a_create),
        Sabotage::TrustRestartedVoters => {
            stage(seed, Tracing::Off, voters::plan, voters::forget_a_create_twice)
        }
        Sabotage::UnlockEarly => stage(seed, Tracing::Off, late_calls::plan, late_calls::write_after_unlock),
        Sabotage::CancelNoTruncate => {
            stage(seed, Tracing::Off, late_calls::plan, late_calls::unlock_during_commit)
        }
        Sabotage::FenceWithoutSettling => {
            stage(seed, Tracing::Off, late_calls::plan, late_calls::fill_after_unlock)
        }
        Sabotage::FillSettledEpoch => {
            let code = ["1+2", "2+2", "4+2", "8+2"][seed as usize % 4];
            let plan = |dice: &Dice| late_calls::plan_with_code(dice, code);
            stage(seed, Tracing::Off, plan, late_calls::revive_after_unlock)
        }
        Sabotage::AcceptLateTruncate => {
            stage(seed, Tracing::Off, late_calls::plan, late_calls::truncate_after_lapse)
        }
        Sabotage::WriteUnderBar => {
            stage(seed, Tracing::Off, late_calls::plan, late_calls::truncate_after_death)
        }
        Sabotage::ChangeBeforeRecall
        | Sabotage::CacheDuringChange
        | Sabotage::CacheWithoutTerm
        | Sabotage::ForgetCachesAtElection => {
            use crate::scenarios::name_caches;
            stage(seed, Tracing::Off, name_caches::plan, name_caches::changes_beside_a_silent_holder)
        }
        Sabotage::CachedBytesOverOwnChange | Sabotage::CachedBytesWithoutTerm => {
            use crate::scenarios::read_caches;
            stage(seed, Tracing::Off, read_caches::plan, read_caches::overwrites)
        }
        Sabotage::CachedPagesOverLapse => {
            use crate::scenarios::read_caches;
            stage(seed, Tracing::Off, read_caches::plan, read_caches::mapping_outlives_a_lapse)
        }
        Sabotage::CachedBytesOverRecall | Sabotage::CachedBytesUnconfirmed => {
            simulate(seed, Tracing::Off, |dice| Plan::draw_synchronous(dice).with_read_cache(true))
        }
        Sabotage::MoveBeforeClaims => {
            use crate::scenarios::moves;
            stage(seed, Tracing::Off, moves::plan, moves::claim_comes_late)
        }
        Sabotage::GrowWithoutRoom => stage(seed, Tracing::Off, disks::six_servers, disks::fill_the_voters),
        Sabotage::WriteUnderLease | Sabotage::NoLeaseMargin | Sabotage::ReadAfterLease => {
            stage(seed, Tracing::Off, read_leases::plan, read_leases::write)
        }
        Sabotage::NeverTellWatchers => {
            use crate::scenarios::watches;
            stage(seed, Tracing::Off, watches::plan, watches::writer_dies_before_the_disks_answer)
        }
        Sabotage::WriteBackUntold => {
            use crate::scenarios::watches;
            stage(seed, Tracing::Off, watches::plan, watches::write_back_beside_a_slow_eviction)
        }
        Sabotage::TruncateUnderLease => stage(seed, Tracing::Off, read_leases::plan, read_leases::truncate),
        Sabotage::KeepOverOwnWrite => stage(seed, Tracing::Off, read_leases::plan, read_leases::own_write),
        Sabotage::ForgetLeasesAtStart => stage(seed, Tracing::Off, read_leases::plan, read_leases::restart),
        Sabotage::ForgetLeasesAtFence => {
            stage(seed, Tracing::Off, read_leases::plan, read_leases::replacement)
        }
        Sabotage::LeaseDespiteWriter => {
            stage(seed, Tracing::Off, read_leases::plan, read_leases::reader_during_a_recall)
        }
        Sabotage::FenceNoBuffers => stage(seed, Tracing::Off, permits::plan, permits::flush_under_a_reader),
        Sabotage::FlushAfterLapse => stage(seed, Tracing::Off, permits::plan, permits::flush_after_lapse),
        Sabotage::OpenWithoutRecall => simulate(seed, Tracing::Off, Plan::draw_buffered),
        Sabotage::FenceNoWriters | Sabotage::ResumeFencedWriter | Sabotage::FenceBesideLiveWriter => {
            use requeues::Sequel::{RankJoins, SuccessorOpens};
            let sequel = if rule == Sabotage::FenceBesideLiveWriter { RankJoins } else { SuccessorOpens };
            let trouble = async |cluster: &_, workload: &_| requeues::staged(cluster, workload, sequel).await;
            stage(seed, Tracing::Off, late_calls::plan, trouble)
        }
        Sabotage::TruncateUnderBuffers => stage(seed, Tracing::Off, permits::plan, permits::truncate_by_name),
        _ => simulate(seed, Tracing::Off, Plan::draw_synchronous),
    }
}

pub(crate) fn servers(cluster: &Cluster) -> Vec<Node> {
    cluster.with_role(Role::Store).iter().map(|daemon| daemon.node.clone()).collect()
}

/// The servers, with the members of the open file's first group first.
pub(crate) fn members_then_spares(cluster: &Cluster, worker: &Worker) -> Vec<Node> {
    let layout = worker.open.as_ref().expect("it is open").file().layout();
    let group = layout
        .pieces(0..1)
        .find_map(|piece| worker.client.servers().group(piece.group))
        .expect("it came with the open");
    let mut servers = servers(cluster);
    let seat = |server: &Node| group.seat_of(group.server_at(&format!("{}:1", server.name()))?);
    // Seats differ only in a group that has a core, or spare seats.
    let have_order = group.code != group.code.core() || group.code.spares() > 0;
    servers.sort_by_key(|it| (seat(it).is_none(), seat(it).filter(|_| have_order)));
    servers
}

/// Cuts or mends every path between two sets of machines, both ways.
pub(crate) fn set_paths(cluster: &Cluster, open: bool, these: &[Node], those: &[Node]) {
    let set = |from, to| if open { cluster.world.mend(from, to) } else { cluster.world.cut(from, to) };
    for this in these {
        for that in those {
            set(this, that);
            set(that, this);
        }
    }
}

/// Runs a write from `machine`, and calls `trouble` when its intent has reached every server, its fragments are
/// staged, and its record has yet to arrive. Trouble that came sooner would stop the write with no record sent.
pub(crate) async fn after_intent<T>(
    cluster: &Cluster,
    machine: &Node,
    write: impl Future<Output = T>,
    trouble: impl FnOnce(),
) -> T {
    let (world, servers) = (&cluster.world, servers(cluster));
    let stagings = || world.count_rare(Cue::FragmentsSentToBeStaged);
    servers.iter().for_each(|server| world.cut(server, machine));
    // Requests and answers pass in turns, until the answers have begun no round of staging.
    let rounds = async {
        loop {
            sleep(SECOND / 50).await;
            let before = stagings();
            for server in &servers {
                world.cut(machine, server);
                world.mend(server, machine);
            }
            sleep(SECOND / 200).await;
            servers.iter().for_each(|server| world.mend(machine, server));
            if stagings() == before {
                return trouble();
            }
            servers.iter().for_each(|server| world.cut(server, machine));
        }
    };
    join(client::without_offers(write), rounds).await.0
}

/// A file that spans every group.
pub(crate) fn forgetful(dice: &Dice, code: &str, servers: usize) -> Plan {
    Plan { span: 20_000, ..Plan::quiet(dice, code, servers) }
}

/// Has the service replace the first of these servers, which lives on.
pub(crate) async fn estrange(cluster: &Cluster, servers: &[Node]) {
    set_paths(cluster, false, &servers[..1], &[cluster.with_role(Role::Meta)[0].node.clone()]);
}

/// The first server acknowledges a write and then goes back in time. The second misses the write. The last is the
/// spare of their group, and `unseat` gives it the seat of one of the others, who alone remember.
///
/// If `is_unnoticed`, the service does not hear how far the first server's disk had got, and so cannot tell that it is old.
pub(crate) async fn forget_while(
    cluster: &Cluster,
    workload: &Workload,
    is_unnoticed: bool,
    unseat: impl AsyncFn(&Cluster, &[Node]),
) -> Result<(), Failure> {
    let (client, all) = ([cluster.world.node("admin")], servers(cluster));
    let count = all.len();
    let (traitor, absent, spare) = (&all[..1], &all[1..2], &all[count - 1..]);
    let (keepers, span) = (&all[2..count - 1], cluster.plan.span);
    let mut worker = workload.worker(cluster).await;
    worker.create("a", false).await.expect("all is well");
    worker.write(0, span).await.expect("all is well");
    // By then the metadata node leads, so the cuts below leave the service at work.
    sleep(SECOND * 30).await;

    let image = traitor[0].snapshot();
    let informers = [traitor, keepers, spare, &client].concat();
    set_paths(cluster, false, absent, &informers);
    let service = Vec::from_iter(is_unnoticed.then(|| cluster.with_role(Role::Meta)[0].node.clone()));
    set_paths(cluster, false, traitor, &service);
    worker.write(0, span).await.expect("one server may be silent");
    client[0].reset_connections(1.0);
    set_paths(cluster, false, &[traitor, spare].concat(), keepers);
    set_paths(cluster, false, traitor, spare);

    let faults = async {
        sleep(SECOND).await;
        traitor[0].restore(image);
        set_paths(cluster, true, traitor, &service);
        // A server that starts first waits for its read leases to end.
        sleep(SERVER_TERM + SECOND * 2).await;
        set_paths(cluster, false, &client, keepers);
        set_paths(cluster, true, absent, &[traitor, spare, &client].concat());
        set_paths(cluster, true, traitor, spare);
        sleep(SECOND * 30).await;
        let machines: Vec<_> = cluster.daemons().iter().map(|daemon| daemon.node.clone()).collect();
        set_paths(cluster, true, &[&machines[..], &client].concat(), keepers);
    };
    let read = async {
        sleep(SECOND * 20).await;
        worker.read(0, span).await.expect("it outwaits the partition");
    };
    join3(unseat(cluster, keepers), faults, read).await;
    Ok(())
}

pub(crate) fn compacting(dice: &Dice, code: &str) -> Plan {
    Plan { compact_after: SECOND, compact_slack: 0, ..Plan::quiet(dice, code, 4) }
}

/// With pages that hold all the records, a metadata node that leads, and no server replaced.
pub(crate) fn compacting_at_once(dice: &Dice) -> Plan {
    Plan { page: 1024, servers: 5, grace: SECOND * 60, ..compacting(dice, "1+2") }
}

/// Sends a write beneath a compaction that has read, and is not yet complete.
pub(crate) async fn write_late(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (world, mut worker) = (&cluster.world, workload.worker(cluster).await);
    let (writer, servers) = (world.node("late"), servers(cluster));
    let mut late = workload.worker_on(cluster, &writer).await;
    worker.create("a", false).await.expect("all is well");
    late.create("a", false).await.expect("all is well");
    late.write(0, 1).await.expect("all is well");
    // The write has drawn its version, and its record is held up while later ones make the chunk untidy.
    let hold_up = || servers.iter().for_each(|server| world.cut(&writer, server));
    let write = after_intent(cluster, &writer, late.write(0, 40), hold_up);
    let compact = async {
        sleep(SECOND / 10).await;
        for offset in 20..60 {
            worker.write(offset * 2, 1).await.expect("all is well");
        }
        // The compaction's record misses one member, and the write fills a hole in it and gets no second round.
        let compactor = world.next_rare(Cue::CompactionSent).await.expect("a server logs that");
        let unreached = servers.iter().find(|server| **server != compactor).expect("there are four").clone();
        world.cut(&compactor, &unreached);
        servers.iter().for_each(|server| world.mend(&writer, server));
        world.next_rare(Cue::SecondRound).await;
        writer.reset_connections(1.0);
        (compactor, unreached)
    };
    let (compactor, unreached) = tokio::select! {
        biased;
        ends = compact => ends,
        _ = write => panic!("it is below the floor"),
    };
    worker.read(0, 40).await.expect("all is well");
    world.mend(&compactor, &unreached);
    Ok(())
}

/// Brings a failed write to the settler, and to a reader, while a compaction above it is undecided.
pub(crate) async fn fill_in_late(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (world, servers, mut worker) = (&cluster.world, servers(cluster), workload.worker(cluster).await);
    let (writer, mut late) = (world.node("admin"), workload.worker(cluster).await);
    worker.create("a", false).await.expect("all is well");
    late.create("a", false).await.expect("all is well");
    late.write(0, 1).await.expect("all is well");
    // The member that will compact the chunk alone takes a write, which is then dropped.
    let piece = worker.open.as_ref().expect("it is open").file().layout().piece_at(0);
    let group = worker.client.servers().group(piece.group).expect("it came with the open");
    let address = &group.member(Seat(piece.chunk.rotation)).address;
    let (own, others): (Vec<_>, Vec<_>) =
        servers.iter().partition(|it| *address == format!("{}:1", it.name()));
    let hold_up = || others.iter().for_each(|other| world.cut(&writer, other));
    let write = after_intent(cluster, &writer, timeout(SECOND / 4, late.write(0, 40)), hold_up);
    assert!(write.await.is_err(), "it reaches one member");
    let (compactor, image) = (own[0].clone(), own[0].snapshot());
    writer.reset_connections(1.0);
    others.iter().for_each(|other| world.mend(&writer, other));
    world.next_rare(Cue::SettledByDropping).await;
    sleep(SECOND).await;
    for offset in 0..40 {
        worker.write(offset * 2, 1).await.expect("all is well");
    }
    // The compactor comes back with a disk that has no floor, and has that write.
    assert!(world.next_rare(Cue::CompactionSent).await.is_some_and(|sender| sender == compactor));
    others.iter().for_each(|other| world.cut(other, &compactor));
    sleep(SECOND / 10).await;
    compactor.restore(image);
    sleep(SERVER_TERM + world.dice().millis(1000..=2000)).await;
    // While the settler misses a member, the write is not absent and the compaction is not complete.
    let members = others.iter().filter(|other| group.server_at(&format!("{}:1", other.name())).is_some());
    let members: Vec<_> = members.map(|&member| member.clone()).collect();
    set_paths(cluster, false, &members[..1], &members[1..]);
    others.iter().for_each(|other| world.mend(other, &compactor));
    world.next_rare(Cue::InheritedAHeader).await;
    sleep(SECOND * 2).await;
    let mend = sleep(SECOND * 20).map(|()| set_paths(cluster, true, &members[..1], &members[1..]));
    join(worker.read(0, 40), mend).await;
    Ok(())
}
