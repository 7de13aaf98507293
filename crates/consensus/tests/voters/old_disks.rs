//! Two old disks at once, and the wait that they make necessary.

use std::collections::BTreeSet;

use simhost::{Node, World};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, append, scenario};
use crate::{numbers, seconds};

/// A bare majority commits ten entries. Two of it forget them, and the rest of it is down, so the two and the voters
/// that were cut off are a majority. With `away_restart`, those elect a leader. Otherwise one of them still leads.
async fn forget_beside_those_that_missed_it(cluster: &mut Cluster, away_restart: bool) {
    let count = cluster.machines.len();
    let away = Vec::from_iter(0..count / 2 - 1);
    let (old, late) = (away.len()..away.len() + 2, away.len() + 2..count);
    let images: Vec<_> = old.clone().map(|voter| cluster.machines[voter].snapshot()).collect();
    let (_, first) = cluster.leader().await;
    cluster.partition(&away, World::cut);
    first.ended().await;
    cluster.append_all(0..10).await;

    late.clone().for_each(|voter| cluster.machines[voter].power_off());
    old.clone().zip(images).for_each(|(voter, image)| cluster.machines[voter].restore(image));
    cluster.partition(&away, World::mend);
    for voter in old.chain(away.into_iter().filter(|_| away_restart)) {
        cluster.machines[voter].power_off();
        cluster.restart(voter).await;
    }
    assert_eq!(timeout(seconds(120), cluster.list()).await.ok(), None, "the forgetful majority serves");
    for voter in late {
        cluster.restart(voter).await;
    }
    assert_eq!(cluster.agreed_list().await, numbers(10));
}

#[test]
fn two_old_disks_give_a_deposed_leader_no_majority() {
    for voters in [4, 6, 8] {
        scenario(voters, async |cluster| forget_beside_those_that_missed_it(cluster, false).await);
    }
}

#[test]
fn two_old_disks_elect_nobody_who_lacks_what_they_had_acknowledged() {
    for voters in [4, 6, 8] {
        scenario(voters, async |cluster| forget_beside_those_that_missed_it(cluster, true).await);
    }
}

#[test]
fn six_of_eight_voters_go_on_unaided_after_a_power_cut_though_two_have_old_disks() {
    scenario(8, async |cluster| {
        let images = [3, 4].map(|voter| (voter, cluster.machines[voter].snapshot()));
        cluster.partition(&[5, 6, 7], World::cut);
        cluster.append_all(0..10).await;
        cluster.machines.iter().for_each(Node::power_off);
        cluster.partition(&[5, 6, 7], World::mend);
        images.into_iter().for_each(|(voter, image)| cluster.machines[voter].restore(image));
        for voter in 2..8 {
            cluster.restart(voter).await;
        }
        assert_eq!(timeout(seconds(10), cluster.list()).await, Ok(numbers(10)));
    });
}

#[test]
fn even_three_old_disks_lose_nothing_if_a_voter_that_remembers_answers() {
    scenario(8, async |cluster| {
        let images = [2, 3, 4].map(|voter| (voter, cluster.machines[voter].snapshot()));
        cluster.partition(&[5, 6, 7], World::cut);
        cluster.append_all(0..10).await;
        cluster.machines.iter().for_each(Node::power_off);
        cluster.partition(&[5, 6, 7], World::mend);
        images.into_iter().for_each(|(voter, image)| cluster.machines[voter].restore(image));
        for voter in 1..8 {
            cluster.restart(voter).await;
        }
        assert_eq!(timeout(seconds(30), cluster.list()).await, Ok(numbers(10)));
    });
}

#[test]
fn voters_that_restart_one_by_one_need_no_more_than_a_majority() {
    scenario(4, async |cluster| {
        cluster.machines[3].power_off();
        for voter in [0, 1, 2, 0, 2, 1] {
            cluster.machines[voter].power_off();
            cluster.restart(voter).await;
            timeout(seconds(10), cluster.append_all(0..10)).await.expect("the other two have caught up");
            sleep(seconds(1)).await;
        }
    });
}

/// Four of six voters are a majority of those six, but not of the eight from which they are chosen.
#[test]
fn fewer_voters_commit_nothing_until_a_majority_of_their_predecessors_knows_of_the_change() {
    scenario(8, async |cluster| {
        let mut six = BTreeSet::new();
        for process in &cluster.processes[..6] {
            six.insert(process.replica.enlist().await);
        }
        let (_, tenure) = cluster.leader().await;
        let image = cluster.machines[3].snapshot();
        cluster.partition(&[4, 5, 6, 7], World::cut);
        drop(timeout(seconds(1), tenure.appoint(six)).await);
        let is_acknowledged = matches!(timeout(seconds(1), append(&tenure, 0)).await, Ok(Ok(_)));

        // One old disk and the four that missed the change are a majority of the eight.
        cluster.machines[..3].iter().for_each(Node::power_off);
        cluster.machines[3].restore(image);
        cluster.partition(&[3], World::mend);
        cluster.restart(3).await;
        let list = timeout(seconds(60), cluster.list()).await;
        assert!(!is_acknowledged || list != Ok(Vec::new()), "an acknowledged entry is gone");
    });
}

/// The next leader finds the change half done, and ends it with either set or a third. It may be in none but the first.
#[test]
fn a_change_of_voters_that_a_lost_leader_left_half_done_can_be_finished_undone_or_redirected() {
    for goal in [[0, 1, 2, 3], [2, 3, 4, 5], [3, 5, 6, 7]] {
        for heir in [1, 3, 4] {
            scenario(4, async |cluster| {
                let mut ids = Vec::new();
                for voter in 0..7 {
                    ids.push(match cluster.processes.get(voter) {
                        Some(process) => process.replica.enlist().await,
                        None => cluster.add_learner().await,
                    });
                }
                cluster.append_all(0..10).await;
                let (image, (_, first)) = (cluster.machines[3].snapshot(), cluster.leader().await);
                // Without these two the joint entry is not committed, so no other follows it.
                cluster.partition(&[4, 5], World::cut);
                drop(timeout(seconds(1) / 2, first.appoint(ids[2..6].iter().copied().collect())).await);
                cluster.machines[0].power_off();
                cluster.partition(&[4, 5], World::mend);
                cluster.append_all(10..20).await;
                cluster.restart(0).await;
                assert!(cluster.leader().await.1.is_changing());
                cluster.crown(heir).await;
                ids.push(cluster.add_learner().await);

                let goal_ids = BTreeSet::from(goal.map(|voter| ids[voter]));
                loop {
                    let (_, tenure) = cluster.leader().await;
                    let voting = tenure.members().into_iter().filter(|it| it.votes).map(|it| it.id);
                    if !tenure.is_changing() && voting.eq(goal_ids.iter().copied()) {
                        break;
                    }
                    _ = tenure.appoint(goal_ids.clone()).await;
                    sleep(seconds(1) / 10).await;
                }
                cluster.append_all(20..30).await;
                cluster.machines.iter().for_each(Node::power_off);
                cluster.machines[3].restore(image);
                for voter in 0..8 {
                    cluster.restart(voter).await;
                }
                assert_eq!(cluster.list().await, numbers(30));
                assert!(goal.contains(&cluster.leader().await.0));
            });
        }
    }
}
