//! Voters that fail, on simulated machines. Times here are simulated, so they are exact.

mod cluster;
mod old_disks;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use protocol::meta::RequestId;
use protocol::wire;
use simhost::{Latency, Spoil, Stop, World};
use stripeline_consensus::{Leadership, NotLeader, Witnesses, recovery};
use tokio::time::{Instant, sleep, timeout};

use cluster::{append, list, scenario};

/// Time for a few messages and syncs, but not for anyone to miss a leader.
const MOMENT: Duration = Duration::from_millis(150);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn numbers(count: u64) -> Vec<u64> {
    (0..count).collect()
}

#[test]
fn a_lost_leader_is_replaced_within_three_seconds_and_a_retry_gets_its_first_answer() {
    scenario(6, async |cluster| {
        cluster.append_all(0..10).await;
        cluster.machines[0].power_off();
        let lost = Instant::now();
        assert_eq!(cluster.append(4).await, 4);
        assert!(lost.elapsed() < seconds(3), "{:?}", lost.elapsed());
        assert_eq!(cluster.list().await, numbers(10));
    });
}

#[test]
fn a_crowd_shares_entries_and_each_command_takes_effect_once_though_the_leader_is_lost() {
    const CROWD: u64 = 400;
    scenario(6, async |cluster| {
        let applied = |tenure: &Leadership| tenure.peek(recovery::position).unwrap().unwrap().applied.1;
        let (_, tenure) = cluster.leader().await;
        let before = applied(&tenure);
        join_all((0..CROWD).map(|number| cluster.append(number))).await;
        assert!(applied(&tenure) - before < CROWD / 4, "{} entries", applied(&tenure) - before);

        // The leader goes as soon as it has answered one of these, with the rest at every stage.
        let append = async |number| {
            let position = cluster.append(number).await;
            cluster.machines[0].power_off();
            position
        };
        let positions = join_all((CROWD..2 * CROWD).map(append)).await;
        let list = cluster.list().await;
        assert_eq!(list.len() as u64, 2 * CROWD);
        assert!(positions.iter().map(|&position| list[position as usize]).eq(CROWD..2 * CROWD));
    });
}

#[test]
fn a_stray_copy_of_an_old_request_does_nothing() {
    scenario(4, async |cluster| {
        let (_, tenure) = cluster.leader().await;
        let propose = |sequence| {
            tenure.propose(Some(RequestId { client: 1, slot: 0, sequence }), wire::encode(&sequence))
        };
        assert!(propose(1).await.is_ok() && propose(2).await.is_ok());
        assert_eq!(propose(1).await, Err(NotLeader));
        assert_eq!(cluster.list().await, [1, 2]);
    });
}

#[test]
fn queues_slow_disks_and_a_voter_that_comes_and_goes_cause_no_election() {
    scenario(6, async |cluster| {
        let (_, tenure) = cluster.leader().await;
        cluster.world.set_latency(Latency { usual: 50, slow_share: 0.05, slow: 150 });
        for machine in &cluster.machines {
            machine.set_disk_latency(Latency { usual: 50, slow_share: 0.1, slow: 500 });
        }
        for round in 0..4 {
            cluster.partition(&[4], World::cut);
            cluster.append_all(round * 20..round * 20 + 20).await;
            cluster.partition(&[4], World::mend);
            sleep(seconds(10)).await;
        }
        assert!(!tenure.is_over());
    });
}

#[test]
fn a_slow_network_keeps_its_leader_and_replaces_a_lost_one() {
    for usual in [1000, 1400] {
        scenario(6, async move |cluster| {
            cluster.world.set_latency(Latency { usual, ..Latency::QUICK });
            sleep(seconds(30)).await;
            let (leader, tenure) = timeout(seconds(1), cluster.leader()).await.unwrap();
            timeout(seconds(90), cluster.append_all(0..10)).await.unwrap();
            sleep(seconds(60)).await;
            assert!(!tenure.is_over());
            cluster.machines[leader].power_off();
            assert_eq!(timeout(seconds(60), cluster.list()).await, Ok(numbers(10)));

            cluster.world.set_latency(Latency::QUICK);
            sleep(seconds(15)).await;
            cluster.machines[cluster.leader().await.0].power_off();
            assert_eq!(timeout(seconds(3), cluster.append(10)).await, Ok(10));
        });
    }
}

/// RD5. The followers' patience has grown with the round trip, and the leader's calls still reach them.
#[test]
fn a_leader_whose_link_slowly_becomes_too_slow_is_replaced() {
    scenario(6, async |cluster| {
        let (leader, tenure) = cluster.leader().await;
        for millis in (0..=1300).step_by(20) {
            cluster.machines[leader].set_link_delay(seconds(millis) / 1000);
            sleep(seconds(2)).await;
        }
        assert!(!tenure.is_over(), "it was replaced on the way");
        cluster.machines[leader].set_link_delay(seconds(17) / 10);
        tenure.ended().await;
        timeout(seconds(30), cluster.append(1)).await.expect("nobody leads");
        assert_ne!(cluster.leader().await.0, leader);
    });
}

#[test]
fn a_leader_that_is_cut_off_answers_nothing() {
    scenario(6, async |cluster| {
        let (_, old) = cluster.leader().await;
        cluster.partition(&[0, 1], World::cut);
        assert_eq!(tokio::join!(list(&old), append(&old, 99)), (Err(NotLeader), Err(NotLeader)));
        cluster.append_all(0..3).await;
        cluster.partition(&[0, 1], World::mend);
        cluster.crown(0).await;
        assert_eq!(cluster.list().await, numbers(3));
    });
}

#[test]
fn a_leader_that_is_cut_off_as_it_hands_over_has_no_read_lease_once_its_successor_has_answered() {
    scenario(6, async |cluster| {
        let ((_, old), successor) = (cluster.leader().await, cluster.processes[1].replica.enlist().await);
        old.confirm().await.unwrap();
        cluster.machines[1..].iter().for_each(|other| cluster.world.cut(other, &cluster.machines[0]));
        assert_eq!(old.confirm_by_clock().now_or_never(), Some(Ok(())));
        old.hand_over(successor).await;
        append(&cluster.processes[1].replica.next_tenure().await, 0).await.unwrap();
        assert_eq!(old.confirm_by_clock().await, Err(NotLeader));
    });
}

/// The leader and the two voters that it reaches are no majority, and neither are the other three.
#[test]
fn a_leader_that_is_cut_off_from_half_of_the_voters_lets_the_rest_elect_another() {
    scenario(6, async |cluster| {
        cluster.append(0).await;
        let leader = &cluster.machines[0];
        for other in &cluster.machines[3..] {
            cluster.world.cut(leader, other);
            cluster.world.cut(other, leader);
        }
        assert_eq!(timeout(seconds(20), cluster.append(1)).await, Ok(1));
        let (_, tenure) = cluster.leader().await;
        sleep(seconds(60)).await;
        assert!(!tenure.is_over());
    });
}

#[test]
fn a_muster_counts_only_voters_that_are_witnesses_and_agree() {
    scenario(6, async |cluster| {
        let (_, tenure) = cluster.leader().await;
        for (needed, agrees, passes) in [(4, true, true), (5, true, false), (4, false, false)] {
            let witnesses = Witnesses { needed, includes: &|address| address != "v1:1", agrees: &|_| agrees };
            sleep(seconds(2)).await;
            assert_eq!(tenure.is_confirmed_by(&witnesses).await, passes);
        }
    });
}

#[test]
fn a_muster_passes_on_a_slow_network_and_beside_any_silent_voter() {
    for usual in [1, 200] {
        scenario(6, async move |cluster| {
            cluster.world.set_latency(Latency { usual, ..Latency::QUICK });
            sleep(seconds(10)).await;
            let (leader, tenure) = cluster.leader().await;
            let any = Witnesses { needed: 0, includes: &|_| true, agrees: &|_| true };
            for silent in (0..6).filter(|&voter| voter != leader) {
                assert!(tenure.is_confirmed_by(&any).await, "{usual} ms");
                cluster.machines[silent].set_link_delay(seconds(5));
                assert!(tenure.is_confirmed_by(&any).await, "{usual} ms, without {silent}");
                cluster.machines[silent].set_link_delay(Duration::ZERO);
                sleep(seconds(30)).await;
            }
        });
    }
}

#[test]
fn everything_survives_a_loss_of_power_after_which_one_voter_stays_away() {
    scenario(6, async |cluster| {
        cluster.append_all(0..100).await;
        cluster.machines.iter().for_each(simhost::Node::power_off);
        for voter in 1..6 {
            cluster.restart(voter).await;
        }
        assert_eq!(timeout(seconds(10), cluster.list()).await, Ok(numbers(100)));
    });
}

#[test]
fn a_bare_majority_that_restarts_waits_until_a_missing_voter_is_given_up() {
    scenario(6, async |cluster| {
        let lost = cluster.processes[0].replica.enlist().await;
        cluster.append_all(0..10).await;
        cluster.machines.iter().for_each(simhost::Node::power_off);
        for voter in 2..6 {
            cluster.restart(voter).await;
        }
        assert!(timeout(seconds(300), cluster.leader()).await.is_err());
        assert!(cluster.processes[2..].iter().any(|process| process.replica.awaits_voters()));
        cluster.processes[2..].iter().for_each(|process| process.replica.give_up([lost]));
        assert_eq!(timeout(seconds(10), cluster.list()).await, Ok(numbers(10)));
    });
}

#[test]
fn an_old_disk_elects_nobody_who_lacks_what_it_had_acknowledged() {
    scenario(6, async |cluster| {
        let (old, lost) = (cluster.machines[3].snapshot(), cluster.processes[0].replica.enlist().await);
        cluster.partition(&[4, 5], World::cut);
        cluster.append_all(0..10).await;
        // Only 0 to 3 have those. Then 0 and 1 die, 3 forgets, and for a long time 2 is out of reach.
        cluster.machines[2].pause();
        cluster.machines[3].restore(old);
        [0, 1, 4, 5].iter().for_each(|&voter| cluster.machines[voter].power_off());
        cluster.partition(&[4, 5], World::mend);
        for voter in 3..6 {
            cluster.restart(voter).await;
        }
        assert!(timeout(seconds(300), cluster.leader()).await.is_err());
        cluster.machines[2].resume();
        // Three of the four have restarted, so they could hide a second old disk.
        assert!(timeout(seconds(300), cluster.leader()).await.is_err());
        cluster.processes[2..].iter().for_each(|process| process.replica.give_up([lost]));
        assert_eq!(cluster.list().await, numbers(10));
    });
}

#[test]
fn an_old_disk_gives_a_deposed_leader_no_majority() {
    scenario(4, async |cluster| {
        let old = cluster.machines[1].snapshot();
        let (_, deposed) = cluster.leader().await;
        cluster.partition(&[0], World::cut);
        deposed.ended().await;
        cluster.append_all(0..10).await;
        // 0 still takes itself for Raft's leader, and now reaches a voter that has forgotten its successor.
        cluster.machines[1].restore(old);
        cluster.partition(&[0], World::mend);
        cluster.partition(&[2, 3], World::cut);
        cluster.restart(1).await;
        sleep(seconds(60)).await;
        assert!(cluster.processes[0].replica.tenure().is_none());
        cluster.partition(&[2, 3], World::mend);
        assert_eq!(cluster.list().await, numbers(10));
    });
}

/// Only 1 takes an entry from 0, and forgets it. Then 0 reaches 2 and 3, which makes four, while 1, 4 and 5 are left
/// to elect one of themselves if they can.
#[test]
fn an_acknowledgement_that_was_forgotten_commits_nothing_that_is_then_lost() {
    scenario(6, async |cluster| {
        cluster.append_all(0..3).await;
        cluster.await_catch_up().await;
        let old = cluster.machines[1].snapshot();
        let (_, tenure) = cluster.leader().await;
        cluster.partition(&[0, 1], World::cut);
        let (told, ()) = tokio::join!(append(&tenure, 99), async {
            sleep(MOMENT).await;
            cluster.machines[1].restore(old);
            cluster.partition(&[0, 1], World::mend);
            cluster.partition(&[0, 2, 3], World::cut);
            cluster.restart(1).await;
        });
        assert!(timeout(seconds(60), cluster.append_all(3..6)).await.is_err());
        cluster.partition(&[0, 2, 3], World::mend);
        let list = cluster.agreed_list().await;
        assert!(
            told.is_err() || list.contains(&99),
            "99 was committed at {told:?}, but the list is {list:?}"
        );
    });
}

#[test]
fn a_leader_whose_disk_goes_back_within_its_term_loses_nothing() {
    scenario(4, async |cluster| {
        let old = cluster.machines[0].snapshot();
        cluster.append_all(0..10).await;
        cluster.machines[0].restore(old);
        cluster.restart(0).await;
        cluster.append_all(10..20).await;
        assert_eq!(cluster.agreed_list().await, numbers(20));
    });
}

#[test]
fn voters_that_were_removed_form_no_quorum_with_an_old_disk() {
    scenario(4, async |cluster| {
        let old = cluster.machines[1].snapshot();
        cluster.machines[2].power_off();
        let mut voters = BTreeSet::new();
        for _ in 0..4 {
            voters.insert(cluster.add_learner().await);
        }
        cluster.leader().await.1.appoint(voters).await.expect("the leader stays");
        while cluster.leader().await.0 < 4 {
            sleep(MOMENT).await;
        }
        cluster.append_all(0..10).await;
        // 1 has forgotten the change, and 2 slept through it. 0 and 3 still run, and never heard of the last entries.
        cluster.machines[1].restore(old);
        cluster.machines[4..].iter().for_each(simhost::Node::power_off);
        cluster.restart(1).await;
        cluster.restart(2).await;
        assert!(timeout(seconds(120), cluster.list()).await.is_err());
        for voter in 4..8 {
            cluster.restart(voter).await;
        }
        assert_eq!(cluster.list().await, numbers(10));
    });
}

#[test]
fn an_old_disk_catches_up_with_a_leader_that_saw_it_further_on() {
    scenario(6, async |cluster| {
        let old = cluster.machines[1].snapshot();
        for count in [10, 200] {
            cluster.append_all(0..count).await;
            cluster.machines[1].restore(old.clone());
            cluster.restart(1).await;
            cluster.crown(1).await;
            assert_eq!(cluster.list().await, numbers(count));
            cluster.crown(0).await;
        }
    });
}

/// Simulator seeds 21000490 and 21014046. The damage is met after the engine has opened, here by the hourly scrub.
#[test]
fn a_voter_with_a_bad_page_in_its_index_is_repaired_and_keeps_its_id() {
    let run = simhost::run(0, simhost::Tracing::Off, async |world| {
        let (machine, index) = (world.node("v0"), "/voter/index");
        let process = cluster::boot(&machine).await;
        let id = process.replica.enlist().await;
        sleep(seconds(60)).await;
        for offset in machine.used_blocks(index) {
            machine.spoil(index, offset, Spoil::Garbage);
        }
        let mut fault = process.replica.fault();
        assert!(timeout(seconds(7200), fault.wait_for(Option::is_some)).await.is_err());
        assert_eq!(process.replica.enlist().await, id);
        machine.boot().open_disk("/voter".as_ref()).unwrap().remove("rows").unwrap();
        assert_eq!(cluster::boot(&machine).await.replica.enlist().await, id);
    });
    run.outcome.expect("the scenario ran to its end");
}

#[test]
fn a_wiped_voter_is_a_stranger_until_it_is_enlisted_under_a_new_id() {
    scenario(4, async |cluster| {
        let old = cluster.processes[1].replica.enlist().await;
        cluster.append_all(0..100).await;
        cluster.machines[1].wipe();
        cluster.restart(1).await;
        assert_ne!(cluster.processes[1].replica.enlist().await, old);
        sleep(seconds(5)).await;
        let members = cluster.leader().await.1.members();
        assert!(members.iter().any(|member| member.id == old && member.silence > Some(seconds(4))));
        cluster.enlist_all().await;
        cluster.crown(1).await;
        assert_eq!(cluster.append(7).await, 7);
        assert_eq!(cluster.list().await, numbers(100));
    });
}

#[test]
fn a_voter_that_slept_through_a_change_of_voters_finds_the_new_ones_with_no_leader_to_call_it() {
    scenario(4, async |cluster| {
        let stayers =
            [cluster.processes[0].replica.enlist().await, cluster.processes[1].replica.enlist().await];
        cluster.machines[1].power_off();
        let voters =
            stayers.into_iter().chain([cluster.add_learner().await, cluster.add_learner().await]).collect();
        cluster.leader().await.1.appoint(voters).await.expect("the leader stays");
        cluster.append_all(0..10).await;
        // The only voters that 1 has heard of are gone, so the newcomers' canvassing is its only lead.
        [0, 2, 3].iter().for_each(|&voter| cluster.machines[voter].power_off());
        cluster.restart(1).await;
        assert_eq!(timeout(seconds(60), cluster.list()).await, Ok(numbers(10)));
    });
}

#[test]
fn a_snapshot_is_installed_whole_however_often_the_power_fails() {
    scenario(4, async |cluster| {
        cluster.machines[1].power_off();
        cluster.append_all(0..600).await;
        for changes in (1..80).step_by(3) {
            cluster.restart(1).await;
            cluster.machines[1].stop_after_disk_changes(changes, Stop::PowerOff);
            sleep(seconds(12)).await;
        }
        cluster.restart(1).await;
        cluster.crown(1).await;
        assert_eq!(cluster.list().await, numbers(600));
    });
}

#[test]
fn a_voter_whose_disk_fails_for_a_while_comes_back_by_itself() {
    scenario(4, async |cluster| {
        cluster.machines[0].fail_writes(1.0);
        cluster.append_all(0..50).await;
        cluster.machines[0].fail_writes(0.0);
        cluster.crown(0).await;
        assert_eq!(cluster.list().await, numbers(50));
    });
}
