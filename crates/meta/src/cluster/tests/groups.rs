use std::sync::Arc;

use layout::{GroupId, Seat};
use protocol::ServerId;
use protocol::cluster::{DrainError, Heartbeat, Retire, Retirement, Space};
use protocol::history::Era;
use protocol::status::{Health, ServerState};

use super::super::{Command, Tuning, founding, retire};
use super::Cluster;
use crate::cluster::map::ClusterMap;
use crate::cluster::rollback::restore;
use crate::cluster::snapshot::ClusterSnapshot;

impl Cluster {
    fn retire(&mut self, server: u64, how: Retirement) -> Result<(), DrainError> {
        let server = ServerId(server);
        self.apply(retire::decide(&self.survey(), &Retire { server, how })?);
        Ok(())
    }

    fn state(&mut self, server: u64) -> ServerState {
        self.status().servers.iter().find(|row| row.id == ServerId(server)).unwrap().state
    }
}

#[tokio::test]
async fn an_idle_cluster_proposes_nothing() {
    let mut cluster = Cluster::formatted(12).await;
    let revision = cluster.roster().revision;
    cluster.pass(200);
    assert_eq!((cluster.roster().revision, cluster.status().health), (revision, Health::Ok));
}

#[tokio::test]
async fn a_restart_gives_new_epochs_and_earlier_reports_no_longer_count() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.start(3);
    for group in &cluster.roster().groups {
        let joined = group.seat_of(ServerId(3)).map(|seat| group.member(seat).joined.0);
        assert!(matches!((group.epoch.0, joined), (2, Some(2)) | (1, None)), "{group:?}");
    }
    assert_eq!(cluster.status().health, Health::Degraded);
    cluster.pass(1);
    assert_eq!(cluster.status().health, Health::Ok);
}

#[tokio::test]
async fn requests_for_the_same_epoch_merge_and_the_settler_is_up() {
    let mut cluster = Cluster::with_code(3, layout::Code::COPIES).await;
    cluster.stop([0, 1]);
    cluster.pass(10);
    let amendment = cluster.survey().amendment(&cluster.roster().groups[0], Vec::new());
    cluster.apply(Command::Amend(vec![amendment.clone(), amendment]));
    let group = &cluster.roster().groups[0];
    assert_eq!((group.epoch.0, group.member(group.settler).server), (2, ServerId(2)));
}

#[tokio::test]
async fn a_lost_server_is_replaced_after_its_grace_and_used_again_when_it_returns() {
    let mut cluster = Cluster::formatted(20).await;
    cluster.stop([7]);
    cluster.pass(59);
    assert_eq!((cluster.seats(7), cluster.status().health), (10, Health::Degraded));
    cluster.pass(5);
    assert_eq!((cluster.seats(7), cluster.former_seats(7)), (0, 0));
    assert_eq!((cluster.status().health, cluster.state(7)), (Health::Ok, ServerState::Replaced));

    cluster.start(7);
    cluster.pass(10);
    assert!((0..20).all(|server| cluster.seats(server) == 10));
}

#[tokio::test]
async fn a_former_is_kept_until_its_seat_is_healed() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.lagging.extend(0..12);
    cluster.stop([7]);
    cluster.pass(100);
    assert_eq!((cluster.seats(7), cluster.former_seats(7)), (0, 10));
    cluster.lagging.clear();
    cluster.pass(2);
    assert_eq!((cluster.former_seats(7), cluster.status().health), (0, Health::Ok));
}

#[tokio::test]
async fn a_former_passes_for_a_founder_only_if_nobody_had_its_seat_before() {
    let mut cluster = Cluster::formatted(12).await;
    for is_founder in [true, false] {
        let leaver = cluster.roster().groups[0].member(Seat(0)).server;
        cluster.lagging.extend(0..12);
        cluster.stop([leaver.0]);
        cluster.pass(100);
        let group = &cluster.roster().groups[0];
        assert!(group.has_former(leaver));
        assert_eq!(group.former_founder(Seat(0)), is_founder.then_some(leaver));
        cluster.lagging.clear();
        cluster.pass(2);
    }
}

#[tokio::test]
async fn a_new_leader_gives_a_fresh_grace_and_vouches_for_nothing_until_it_has_heard() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.stop([7]);
    cluster.pass(50);
    cluster.change_leader();
    assert_eq!(cluster.status().health, Health::Unavailable);
    cluster.pass(50);
    assert_eq!(cluster.seats(7), 10);
    cluster.pass(15);
    assert_eq!(cluster.seats(7), 0);
}

#[tokio::test]
async fn the_grace_is_cut_short_only_where_two_members_are_down_or_a_reader_is_blocked() {
    let mut cluster = Cluster::formatted(20).await;
    let shared =
        cluster.roster().groups_of(ServerId(1)).filter(|group| group.seat_of(ServerId(2)).is_some()).count();
    cluster.stop([1, 2]);
    cluster.pass(15);
    assert!(shared > 0);
    assert_eq!((cluster.seats(1), cluster.seats(2)), (10 - shared, 10 - shared));

    let blocked: GroupId = cluster.roster().groups_of(ServerId(1)).next().unwrap().id;
    cluster.reconciler.note_blocked(blocked, cluster.now);
    cluster.pass(1);
    assert_eq!(cluster.seats(1), 9 - shared);
}

#[tokio::test]
async fn nobody_is_replaced_in_a_group_with_more_members_down_than_the_code_allows() {
    let mut cluster = Cluster::formatted(20).await;
    let before = cluster.roster().groups[0].clone();
    let down: Vec<u64> = before.members[..3].iter().map(|member| member.server.0).collect();
    cluster.stop(down.clone());
    cluster.pass(200);
    assert_eq!(cluster.roster().groups[0], before);
    assert_eq!(cluster.status().health, Health::Unavailable);
    assert!(matches!(
        cluster.retire(down[0], Retirement::Remove),
        Err(DrainError::MayHoldLastCopy { sound: 7, .. })
    ));
}

/// Server 1 has heard of a write that it lacks, and says so in answer to the roll call, or would if its disk did not hang.
#[tokio::test]
async fn no_server_is_removed_on_a_report_that_was_made_before_the_roll_call() {
    const ROLL: u64 = 7;
    for (is_whole, is_overtaken, disk_hung) in
        [(true, false, false), (false, true, false), (false, false, true)]
    {
        let mut cluster = Cluster::with_code(4, "2+2".parse().unwrap()).await;
        cluster.stop([2, 3]);
        cluster.pass(10);
        let (earlier, roster) = (cluster.survey(), cluster.roster());
        let old = cluster.heartbeat(&roster, 1);
        cluster.lagging.extend((!is_whole).then_some(1));
        let answer = |server| Heartbeat { roll_call: ROLL, ..cluster.heartbeat(&roster, server) };
        let reports = [answer(0), Heartbeat { disk_hung, ..answer(1) }];
        for report in reports.into_iter().chain(is_overtaken.then_some(old)) {
            cluster.attendance.hear(Arc::new(report), cluster.now, &Tuning::default());
        }
        let survey = retire::confirmed(&earlier, cluster.survey(), ROLL..=ROLL);
        assert_eq!(retire::check_needless(&survey, ServerId(2)).is_ok(), is_whole, "hung: {disk_hung}");
    }
}

#[tokio::test]
async fn the_last_servers_back_from_an_outage_are_not_replaced_at_once() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.stop(0..12);
    cluster.pass(200);
    (0..11).for_each(|server| cluster.start(server));
    cluster.pass(8);
    assert_eq!(cluster.seats(11), 10);
}

#[tokio::test]
async fn a_new_server_at_a_known_address_takes_the_seats_of_the_old_one() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.stop([4]);
    cluster.start_at(40, "host4");
    let roster = cluster.roster();
    assert!(roster.groups.iter().flat_map(|group| &group.members).all(|member| member.address != "host4"));

    cluster.pass(4);
    assert_eq!((cluster.seats(40), cluster.status().health), (10, Health::Ok));
    assert_eq!(cluster.state(4), ServerState::Replaced);
    assert_eq!(cluster.retire(4, Retirement::Remove), Ok(()));
    cluster.pass(1);
    assert!(!cluster.roster().servers.contains_key(&ServerId(4)));
}

#[tokio::test]
async fn a_group_takes_a_second_stand_in_only_once_the_first_is_confirmed() {
    let mut cluster = Cluster::with_code(10, "8+2".parse().unwrap()).await;
    for (old, new) in [(4, 40), (5, 50)] {
        cluster.stop([old]);
        cluster.start_at(new, &format!("host{old}"));
        cluster.pass(100);
    }
    assert_eq!((cluster.seats(40), cluster.seats(50)), (10, 0));
    let advice = format!("`stripeline server remove {}`", ServerId(4));
    assert!(cluster.status().findings.iter().any(|finding| finding.contains(&advice)));
    assert_eq!(cluster.retire(4, Retirement::Remove), Ok(()));
    cluster.pass(4);
    assert_eq!((cluster.seats(50), cluster.status().health), (10, Health::Ok));
}

#[tokio::test]
async fn no_rebuild_starts_that_would_fill_a_disk_unless_writes_wait_for_it() {
    let mut cluster = Cluster::with_code(6, "2+2".parse().unwrap()).await;
    cluster.disks.extend((0..6).map(|server| (server, Space { used: 860, free: 140, total: 1000 })));
    cluster.stop([0]);
    cluster.pass(100);
    assert_eq!(cluster.seats(0), 4);
    assert!(cluster.status().findings.iter().any(|finding| finding.contains("no room to rebuild")));
    cluster.stop([1]);
    cluster.pass(100);
    assert_eq!(cluster.status().health, Health::Degraded);
}

#[tokio::test]
async fn after_a_restore_the_removal_that_status_advises_is_accepted() {
    let mut cluster = Cluster::with_code(4, layout::Code::COPIES).await;
    cluster.stop([0, 1]);
    cluster.pass(10);
    let mut survey = cluster.survey();
    let mut restored = ClusterMap::load(&cluster.engine.lock()).unwrap();
    restored.era = Era(1);
    survey.roster = Arc::new(restored);
    let findings = restore::findings(&survey);
    assert!(!findings.is_empty());
    for finding in findings {
        let how = if finding.contains("remove --force") { Retirement::Force } else { Retirement::Remove };
        assert!(retire::decide(&survey, &Retire { server: ServerId(0), how }).is_ok(), "{finding}");
    }
}

#[tokio::test]
async fn after_a_restore_a_group_waits_only_while_two_old_disks_could_hide_a_change() {
    // The code, how many members and how many other servers are silent, and whether it is confirmed.
    let cases = [
        ("1+2", 0, 0, true),
        ("1+2", 0, 1, false),
        ("2+2", 0, 0, true),
        ("2+2", 0, 1, false),
        ("3+2", 0, 5, true),
        ("3+2", 1, 0, true),
        ("3+2", 1, 1, false),
        ("4+2", 1, 5, true),
        ("4+2", 2, 0, true),
        ("4+2", 2, 1, false),
        ("8+2", 5, 5, true),
        ("8+2", 6, 1, false),
    ];
    for (code, members, others, expected) in cases {
        let mut cluster = Cluster::with_code(15, code.parse().unwrap()).await;
        let group = cluster.roster().groups[0].clone();
        cluster.stop(group.members[..members].iter().map(|member| member.server.0));
        cluster.stop((0..15).filter(|&id| group.seat_of(ServerId(id)).is_none()).take(others));
        cluster.change_leader();
        cluster.pass(1);
        assert_eq!(restore::can_confirm(&cluster.survey(), &group), expected, "{code} {members} {others}");
    }
}

#[tokio::test]
async fn after_a_restore_no_server_is_removed_that_may_have_joined_a_group_since_the_copy() {
    let mut cluster = Cluster::formatted(6).await;
    cluster.stop([0]);
    cluster.pass(100);
    assert_eq!(cluster.seats(0) + cluster.former_seats(0), 0);
    let removal = |era, unreported| {
        let mut restored = ClusterMap::load(&cluster.engine.lock()).unwrap();
        (restored.era, restored.unreported) = (Era(era), unreported);
        let survey = ClusterSnapshot { roster: Arc::new(restored), ..cluster.survey() };
        retire::decide(&survey, &Retire { server: ServerId(0), how: Retirement::Remove })
    };
    assert!(removal(0, 0).is_ok());
    assert!(matches!(removal(1, 0), Err(DrainError::MayHoldLastCopy { .. })));
    assert!(matches!(removal(0, 1), Err(DrainError::MayHoldLastCopy { .. })));
}

#[tokio::test]
async fn after_a_restore_a_group_does_not_wait_for_a_member_that_was_forced_out_and_runs_again() {
    let mut cluster = Cluster::with_code(4, "2+2".parse().unwrap()).await;
    cluster.unmarked.extend(0..4);
    cluster.stop([0]);
    cluster.pass(10);
    assert_eq!(cluster.retire(0, Retirement::Force), Ok(()));
    cluster.start(0);
    cluster.pass(10);
    let survey = cluster.survey();
    assert!(
        survey.roster.groups.iter().all(|it| it.has_forced_removal() && restore::can_confirm(&survey, it))
    );
}

#[tokio::test]
async fn force_is_not_advised_merely_to_take_a_stand_in_off_the_list() {
    let mut cluster = Cluster::with_code(10, "8+2".parse().unwrap()).await;
    cluster.stop([4]);
    cluster.start_at(40, "host4");
    cluster.pass(100);
    cluster.stop([40]);
    cluster.start(4);
    cluster.lagging.extend(0..10);
    cluster.pass(4);
    let findings = cluster.status().findings;
    let finding = findings.iter().find(|finding| finding.contains("stood in for")).unwrap();
    assert!(!finding.contains("--force"), "{finding}");
}

#[tokio::test]
async fn no_group_is_made_while_a_server_has_registered_but_not_yet_reported() {
    let mut cluster = Cluster::with_code(4, layout::Code::COPIES).await;
    cluster.start(4);
    cluster.pass(1);
    let grows = |starting| {
        let mut survey = cluster.survey();
        survey.pulses.get_mut(&ServerId(4)).unwrap().starting = starting;
        founding::growth(&survey, &survey.roster.charter.unwrap().codes()).is_ok_and(|it| it.is_some())
    };
    assert_eq!([true, false].map(grows), [false, true]);
}

/// The first seat of the first group has passed to the only spare, which goes silent unhealed as the former returns.
async fn former_back_and_successor_silent(code: &str) -> (Cluster, ServerId) {
    let code: layout::Code = code.parse().unwrap();
    let servers = code.n() as u64 + 1;
    let mut cluster = Cluster::with_code(servers, code).await;
    let group = cluster.roster().groups[0].clone();
    let former = group.member(Seat(0)).server.0;
    let spare = (0..servers).find(|&server| group.seat_of(ServerId(server)).is_none()).unwrap();
    cluster.lagging.insert(spare);
    cluster.stop([former]);
    cluster.pass(70);
    cluster.stop([spare]);
    cluster.start(former);
    (cluster, ServerId(former))
}

#[tokio::test]
async fn a_former_gets_the_seat_back_when_its_replacement_is_lost_and_nobody_else_can_have_it() {
    let (mut cluster, former) = former_back_and_successor_silent("2+2").await;
    cluster.pass(80);
    assert_eq!(cluster.roster().groups[0].member(Seat(0)).server, former);
}

#[tokio::test]
async fn a_former_keeps_its_shard_while_its_replacement_is_only_out_of_reach() {
    let (mut cluster, former) = former_back_and_successor_silent("2+2").await;
    cluster.unmarked.extend(0..5);
    assert_kept_until_its_successor_is_removed(cluster, former, Retirement::Force);
}

#[tokio::test]
async fn at_three_copies_a_former_keeps_its_shard_though_the_other_members_have_marked_everything() {
    let (cluster, former) = former_back_and_successor_silent("1+2").await;
    assert_kept_until_its_successor_is_removed(cluster, former, Retirement::Remove);
}

#[tokio::test]
async fn with_one_parity_a_former_keeps_its_shard_though_the_other_members_have_marked_everything() {
    let (cluster, former) = former_back_and_successor_silent("2+1").await;
    assert_kept_until_its_successor_is_removed(cluster, former, Retirement::Remove);
}

fn assert_kept_until_its_successor_is_removed(mut cluster: Cluster, former: ServerId, how: Retirement) {
    for _ in 0..600 {
        cluster.reconciler.note_blocked(GroupId(0), cluster.now);
        cluster.pass(1);
        assert!(cluster.roster().groups[0].has_former(former));
    }
    let successor = cluster.roster().groups[0].member(Seat(0)).server;
    let awaited = cluster.status().servers.into_iter().filter(|it| it.awaited).map(|it| it.id);
    assert_eq!(Vec::from_iter(awaited), [successor]);

    assert_eq!(cluster.retire(successor.0, how), Ok(()));
    cluster.pass(10);
    assert_eq!(cluster.roster().groups[0].member(Seat(0)).server, former);
}

/// At 2+2, the first two seats have changed hands, and only their formers are spare. The successors lack a compaction.
/// Returns whether the member in this seat is replaced once it is lost.
async fn is_replaced_beside_two_handovers(lost: Seat) -> bool {
    let mut cluster = Cluster::with_code(6, "2+2".parse().unwrap()).await;
    let group = cluster.roster().groups[0].clone();
    let formers = [Seat(0), Seat(1)].map(|seat| group.member(seat).server.0);
    cluster.awaiting_compaction.extend((0..6).filter(|&server| group.seat_of(ServerId(server)).is_none()));
    cluster.stop(formers);
    cluster.pass(70);
    formers.into_iter().for_each(|former| cluster.start(former));
    let victim = cluster.roster().groups[0].member(lost).server;
    cluster.stop([victim.0]);
    cluster.pass(80);
    let group = &cluster.roster().groups[0];
    let is_replaced = group.member(lost).server != victim;
    assert!(is_replaced || formers.iter().all(|&former| group.has_former(ServerId(former))));
    is_replaced
}

#[tokio::test]
async fn a_compaction_keeps_no_former_from_following_a_lost_member_that_was_itself_a_successor() {
    assert!(is_replaced_beside_two_handovers(Seat(1)).await);
}

#[tokio::test]
async fn formers_are_kept_for_a_compaction_that_the_other_seats_could_not_decode() {
    assert!(!is_replaced_beside_two_handovers(Seat(2)).await);
}

#[tokio::test]
async fn doubling_the_servers_doubles_the_groups_and_moves_one_seat_of_each_at_a_time() {
    let mut cluster = Cluster::formatted(12).await;
    (12..24).for_each(|server| cluster.start(server));
    for _ in 0..20 {
        cluster.pass(1);
        for group in &cluster.roster().groups {
            assert!(group.members.iter().map(|member| member.formers.len()).sum::<usize>() <= 1);
        }
        assert!(cluster.status().health != Health::Ok || (0..24).all(|server| cluster.seats(server) == 10));
    }
    assert_eq!((cluster.roster().groups.len(), cluster.status().health), (24, Health::Ok));
}

#[tokio::test]
async fn nothing_moves_in_a_group_that_awaits_healing() {
    let mut cluster = Cluster::formatted(5).await;
    cluster.lagging.extend([1, 2]);
    cluster.retire(0, Retirement::Drain).unwrap();
    cluster.pass(30);
    assert_eq!((cluster.seats(0), cluster.state(0)), (4, ServerState::Draining));
    cluster.lagging.clear();
    cluster.pass(10);
    assert_eq!(cluster.state(0), ServerState::Drained);
}

#[tokio::test]
async fn drain_and_remove_refuse_what_cannot_be_done() {
    let mut cluster = Cluster::formatted(11).await;
    assert_eq!(cluster.retire(99, Retirement::Drain), Err(DrainError::Unknown));
    assert_eq!(cluster.retire(0, Retirement::Remove), Err(DrainError::Running));
    assert_eq!(cluster.retire(0, Retirement::Drain), Ok(()));
    assert!(matches!(cluster.retire(1, Retirement::Drain), Err(DrainError::NoSpare { .. })));
    cluster.stop([2]);
    cluster.pass(6);
    assert_eq!(cluster.retire(2, Retirement::Drain), Err(DrainError::Down));
}

#[tokio::test]
async fn a_removed_server_is_replaced_without_grace_and_then_forgotten() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.stop([5]);
    cluster.pass(6);
    cluster.retire(5, Retirement::Remove).unwrap();
    cluster.pass(4);
    let status = cluster.status();
    assert_eq!((status.servers.len(), status.health), (11, Health::Ok));
}

#[tokio::test]
async fn a_nearly_full_server_sheds_seats_until_it_has_room_and_does_not_get_them_back() {
    let mut cluster = Cluster::formatted(20).await;
    for _ in 0..50 {
        let used = 98 * (cluster.seats(3) + cluster.former_seats(3)) as u64;
        cluster.disks.insert(3, Space { used, free: 1000 - used, total: 1000 });
        cluster.pass(1);
    }
    assert_eq!((cluster.seats(3), cluster.status().health), (9, Health::Ok));
}

#[tokio::test]
async fn a_server_that_keeps_restarting_without_catching_up_is_emptied() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.lagging.insert(3);
    for _ in 0..10 {
        cluster.start(3);
        cluster.pass(2);
    }
    cluster.pass(10);
    assert_eq!(cluster.seats(3), 0);
    assert!(cluster.status().findings.iter().any(|finding| finding.contains("(host3) is failing")));
}

#[tokio::test]
async fn a_server_that_only_ever_registers_is_replaced_though_it_is_never_silent_for_long() {
    let mut cluster = Cluster::formatted(12).await;
    for _ in 0..12 {
        cluster.start(3);
        cluster.stop([3]);
        let report = Heartbeat { seats: Vec::new(), ..cluster.heartbeat(&cluster.roster(), 3) };
        cluster.attendance.hear(Arc::new(report), cluster.now, &Tuning::default());
        cluster.pass(15);
    }
    assert_eq!((cluster.seats(3), cluster.status().health), (0, Health::Ok));
}

#[tokio::test]
async fn a_disk_that_others_have_filled_sheds_only_what_does_not_fit_and_then_nothing_moves() {
    let mut cluster = Cluster::formatted(5).await;
    let live = |cluster: &mut Cluster, room: u64| {
        for _ in 0..40 {
            for server in 0..5 {
                let used = 25 * (cluster.seats(server) + cluster.former_seats(server)) as u64;
                let free = if server == 3 { room.saturating_sub(used) } else { 900 };
                cluster.disks.insert(server, Space { used, free, total: 100_000 });
            }
            cluster.pass(1);
        }
        (cluster.seats(3), cluster.roster().revision)
    };
    for (room, seats) in [(200, 4), (102, 3), (52, 1), (20, 0)] {
        let settled = live(&mut cluster, room);
        assert_eq!((settled.0, live(&mut cluster, room)), (seats, settled));
    }
}

/// A server's domain is its machine. So until the second has registered, both seem to be in the same one.
#[tokio::test]
async fn no_seat_moves_while_two_servers_are_half_way_through_a_swap() {
    for other in 1..8 {
        let mut cluster = Cluster::with_code(8, "2+2".parse().unwrap()).await;
        let members = |cluster: &Cluster| {
            Vec::from_iter(cluster.roster().groups.iter().flat_map(|it| &it.members).map(|it| it.server))
        };
        let before = members(&cluster);
        cluster.stop([other]);
        cluster.start_at(0, &format!("host{other}"));
        cluster.pass(4);
        assert_eq!(members(&cluster), before);
    }
}
