//! Voters that fail, on simulated machines. Times here are simulated, so they are exact.

mod cluster;

use std::time::Duration;

use protocol::meta::RequestId;
use protocol::wire;
use simhost::{Latency, Stop, World};
use stripeline_consensus::Deposed;
use tokio::time::{Instant, sleep, timeout};

use cluster::{Cluster, append, list, scenario};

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
    scenario(5, async |cluster| {
        cluster.append_all(0..10).await;
        cluster.machines[0].power_off();
        let lost = Instant::now();
        assert_eq!(cluster.append(4).await, 4);
        assert!(lost.elapsed() < seconds(3), "{:?}", lost.elapsed());
        assert_eq!(cluster.list().await, numbers(10));
    });
}

#[test]
fn a_stray_copy_of_an_old_request_does_nothing() {
    scenario(3, async |cluster| {
        let (_, tenure) = cluster.leader().await;
        let propose = |sequence| {
            tenure.propose(Some(RequestId { client: 1, slot: 0, sequence }), wire::encode(&sequence))
        };
        assert!(propose(1).await.is_ok() && propose(2).await.is_ok());
        assert_eq!(propose(1).await, Err(Deposed));
        assert_eq!(cluster.list().await, [1, 2]);
    });
}

#[test]
fn queues_slow_disks_and_a_voter_that_comes_and_goes_cause_no_election() {
    scenario(5, async |cluster| {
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
fn a_leader_that_is_cut_off_answers_nothing() {
    scenario(5, async |cluster| {
        let (_, old) = cluster.leader().await;
        cluster.partition(&[0, 1], World::cut);
        assert_eq!(tokio::join!(list(&old), append(&old, 99)), (Err(Deposed), Err(Deposed)));
        cluster.append_all(0..3).await;
        cluster.partition(&[0, 1], World::mend);
        cluster.crown(0).await;
        assert_eq!(cluster.list().await, numbers(3));
    });
}

#[test]
fn everything_survives_a_loss_of_power_after_which_one_voter_stays_away() {
    scenario(5, async |cluster| {
        cluster.append_all(0..100).await;
        cluster.machines.iter().for_each(simhost::Node::power_off);
        for voter in 1..5 {
            cluster.restart(voter).await;
        }
        assert_eq!(timeout(seconds(10), cluster.list()).await, Ok(numbers(100)));
    });
}

#[test]
fn a_bare_majority_that_restarts_waits_before_it_goes_on() {
    scenario(5, async |cluster| {
        cluster.append_all(0..10).await;
        cluster.machines.iter().for_each(simhost::Node::power_off);
        for voter in 2..5 {
            cluster.restart(voter).await;
        }
        assert!(timeout(seconds(29), cluster.leader()).await.is_err());
        assert_eq!(timeout(seconds(5), cluster.list()).await, Ok(numbers(10)));
    });
}

#[test]
fn an_old_disk_elects_nobody_who_lacks_what_it_had_acknowledged() {
    scenario(5, async |cluster| {
        let old = cluster.machines[2].snapshot();
        cluster.partition(&[3, 4], World::cut);
        cluster.append_all(0..10).await;
        // Only 0, 1 and 2 have those. Then 0 dies, 2 forgets, and for a while 1 is out of reach.
        cluster.machines[0].power_off();
        cluster.machines[1].pause();
        cluster.machines[2].restore(old);
        cluster.machines[3].power_off();
        cluster.machines[4].power_off();
        cluster.partition(&[3, 4], World::mend);
        for voter in 2..5 {
            cluster.restart(voter).await;
        }
        assert!(timeout(seconds(20), cluster.leader()).await.is_err());
        cluster.machines[1].resume();
        assert_eq!(cluster.list().await, numbers(10));
    });
}

#[test]
fn an_old_disk_gives_a_deposed_leader_no_majority() {
    scenario(3, async |cluster| {
        let old = cluster.machines[1].snapshot();
        let (_, deposed) = cluster.leader().await;
        cluster.partition(&[0], World::cut);
        deposed.ended().await;
        cluster.append_all(0..10).await;
        // 0 still takes itself for Raft's leader, and now reaches a voter that has forgotten its successor.
        cluster.machines[1].restore(old);
        cluster.partition(&[0], World::mend);
        cluster.partition(&[2], World::cut);
        cluster.restart(1).await;
        sleep(seconds(20)).await;
        assert!(cluster.processes[0].replica.tenure().is_none());
        cluster.partition(&[2], World::mend);
        assert_eq!(cluster.list().await, numbers(10));
    });
}

#[test]
fn an_acknowledgement_forgotten_by_a_voter_in_doubt_commits_nothing_that_is_then_lost() {
    scenario(5, async |cluster| forget_an_acknowledgement(cluster, MOMENT).await);
}

#[test]
fn an_acknowledgement_forgotten_by_a_voter_that_has_rejoined_commits_nothing_that_is_then_lost() {
    scenario(5, async |cluster| forget_an_acknowledgement(cluster, seconds(2) + MOMENT).await);
}

/// Only 1 takes an entry from 0. It forgets it, and has `inquiry` to ask the others, who cannot reach one another
/// to elect anyone. Then 0 reaches 2, which would make three, while 1, 3 and 4 are left to elect one of themselves.
async fn forget_an_acknowledgement(cluster: &mut Cluster, inquiry: Duration) {
    cluster.append_all(0..3).await;
    cluster.await_catch_up().await;
    let old = cluster.machines[1].snapshot();
    let (_, tenure) = cluster.leader().await;
    cluster.partition(&[0, 1], World::cut);
    let (told, ()) = tokio::join!(append(&tenure, 99), async {
        sleep(MOMENT).await;
        cluster.machines[1].restore(old);
        cluster.partition(&[0], World::cut);
        cluster.partition(&[0, 1], World::mend);
        cluster.sever(&[2, 3, 4], World::cut);
        cluster.restart(1).await;
        sleep(inquiry).await;
        cluster.partition(&[0, 2], World::cut);
        cluster.partition(&[0], World::mend);
        cluster.sever(&[2, 3, 4], World::mend);
    });
    // Not so long that a bare majority would do for the inquiry.
    drop(
        timeout(seconds(20), async {
            tenure.ended().await;
            cluster.append_all(3..6).await
        })
        .await,
    );
    cluster.partition(&[0, 2], World::mend);
    let list = cluster.agreed_list().await;
    assert!(told.is_err() || list.contains(&99), "99 was committed at {told:?}, but the list is {list:?}");
}

#[test]
fn a_bare_majority_goes_on_when_the_best_log_that_one_of_them_heard_of_is_lost() {
    scenario(5, async |cluster| {
        cluster.append_all(0..3).await;
        cluster.await_catch_up().await;
        let (_, tenure) = cluster.leader().await;
        cluster.partition(&[0, 2], World::cut);
        assert!(timeout(MOMENT, append(&tenure, 99)).await.is_err());
        // Only 2 is left with that entry. It lasts just long enough to tell 1.
        cluster.machines[0].power_off();
        cluster.machines[1].power_off();
        cluster.sever(&[2, 3, 4], World::cut);
        cluster.partition(&[0], World::cut);
        cluster.partition(&[0, 2], World::mend);
        cluster.restart(1).await;
        sleep(seconds(2) + MOMENT).await;
        cluster.machines[2].power_off();
        cluster.partition(&[2], World::cut);
        cluster.sever(&[2, 3, 4], World::mend);
        assert_eq!(timeout(seconds(60), cluster.list()).await, Ok(numbers(3)));
    });
}

#[test]
fn an_old_disk_catches_up_with_a_leader_that_saw_it_further_on() {
    scenario(5, async |cluster| {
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

#[test]
fn a_wiped_voter_is_a_stranger_until_it_is_enlisted_under_a_new_id() {
    scenario(3, async |cluster| {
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
    scenario(3, async |cluster| {
        let stayers =
            [cluster.processes[0].replica.enlist().await, cluster.processes[1].replica.enlist().await];
        cluster.machines[1].power_off();
        let voters = stayers.into_iter().chain([cluster.add_learner().await]).collect();
        cluster.leader().await.1.appoint(voters).await.expect("the leader stays");
        cluster.append_all(0..10).await;
        // The only voters that 1 has heard of are gone, so the newcomer's canvassing is its only lead.
        cluster.machines[0].power_off();
        cluster.machines[2].power_off();
        cluster.restart(1).await;
        assert_eq!(timeout(seconds(60), cluster.list()).await, Ok(numbers(10)));
    });
}

#[test]
fn a_snapshot_is_installed_whole_however_often_the_power_fails() {
    scenario(3, async |cluster| {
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
    scenario(3, async |cluster| {
        cluster.machines[0].fail_writes(1.0);
        cluster.append_all(0..50).await;
        cluster.machines[0].fail_writes(0.0);
        cluster.crown(0).await;
        assert_eq!(cluster.list().await, numbers(50));
    });
}
