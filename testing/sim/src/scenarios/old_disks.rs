//! Several disks of one group go back in time at once. The service's floors show each of them to be old.

use cue::Cue;
use futures::future::{join, join_all};
use protocol::cluster::{AcceptDisks, AcceptLosses};
use simhost::{Dice, Latency, Node, Spoil};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::traps::{SECOND, members_then_spares, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan};

/// The rare path that a server takes when it finds that its disk is old.
pub(crate) const FOUND_OLD: Cue = Cue::DiskBelowItsFloor;
/// A heartbeat and a commit take less than this.
const FLOOR_LAG: std::time::Duration = std::time::Duration::from_secs(3);

/// The servers trust their clocks, so that three of them are enough for a read.
pub(crate) fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    super::serving::plan(code, servers, true)
}

/// A writer and a reader on two machines, with a file that every member has; and the servers, its members first.
async fn share_a_file(cluster: &Cluster, workload: &Workload) -> (Worker, Worker, Vec<Node>) {
    let mut writer = workload.worker(cluster).await;
    let mut reader = workload.worker_on(cluster, &cluster.world.node("reader")).await;
    writer.create("a", false).await.expect("all is well");
    reader.create("a", false).await.expect("all is well");
    writer.write(0, cluster.plan.span).await.expect("all is well");
    sleep(SECOND * 30).await;
    let all = members_then_spares(cluster, &writer);
    (writer, reader, all)
}

/// A write misses the first member. The next two go back in time, and with a reader they hear only the first.
pub(crate) async fn two_forget_a_write(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (writer, reader, all) = share_a_file(cluster, workload).await;
    let informed = [&all[3..cluster.plan.code.n()], &[cluster.world.node("admin")]].concat();
    let island = [&all[..3], &[cluster.world.node("reader")]].concat();
    let images = [all[1].snapshot(), all[2].snapshot()];
    set_paths(cluster, false, &all[..1], &[&all[1..3], &informed].concat());
    writer.write(0, cluster.plan.span).await.expect("one server may be silent");
    sleep(FLOOR_LAG).await;

    set_paths(cluster, false, &island[1..], &informed);
    all[1..3].iter().zip(images).for_each(|(node, image)| node.restore(image));
    all[0].reset_connections(1.0);
    set_paths(cluster, true, &all[..1], &all[1..3]);
    sleep(SECOND * 15).await;
    join_all((0..8).map(|unit| reader.read(unit * 16, 16))).await;

    // Too few fragments of the write are left, so the group is whole only once it has been made again.
    set_paths(cluster, true, &island, &informed);
    all.iter().chain(&informed).for_each(|node| node.reset_connections(1.0));
    sleep(SECOND * 60).await;
    writer.write(0, cluster.plan.span).await.expect("all are up");
    Ok(())
}

/// A write is synced, and its node dies. Before any heartbeat, the second and third members go back to just before it, and
/// the fourth falls silent. If `is_missed`, the first has missed the write. Otherwise it is an offer whose marks are not yet due.
pub(crate) async fn two_forget_a_synced_write(
    cluster: &Cluster,
    workload: &Workload,
    is_missed: bool,
    before_the_write: impl FnOnce(&[Node]),
) -> Result<(), Failure> {
    const SIZE: u64 = 250;
    let (reader, writer, all) = share_a_file(cluster, workload).await;
    let machine = [cluster.world.node("reader")];
    writer.truncate(0).await.expect("all is well");
    sleep(FLOOR_LAG * 2).await;
    let (images, informers) = ([all[1].snapshot(), all[2].snapshot()], [&all[1..], &machine].concat());
    set_paths(cluster, !is_missed, &all[..1], &informers);
    before_the_write(&all);
    writer.write(0, SIZE).await.expect("one server may be silent");
    writer.open.as_ref().expect("it is open").sync().await.expect("one server may be silent");

    set_paths(cluster, false, &machine, &all);
    machine[0].power_off();
    all[1..3].iter().zip(images).for_each(|(node, image)| node.restore(image));
    all[3].power_off();
    [&all[0], &machine[0]].iter().for_each(|node| node.reset_connections(1.0));
    set_paths(cluster, true, &all[..1], &all[1..]);
    cluster.daemons().iter().for_each(|daemon| daemon.node.resume());
    let read = async {
        sleep(SECOND * 60).await;
        let _may_fail = reader.read(0, SIZE).await;
    };
    cluster.hold_down_while(&super::props::daemon(cluster, &all[3]), read).await;
    sleep(SECOND * 60).await;
    // Too few fragments may be left, so an operator accepts the disks, and the write is made again.
    let status = crate::inspection::status(cluster).await.expect("the service is up");
    let everyone = AcceptDisks(status.servers.iter().map(|it| it.id).collect());
    let _may_be_needless = cluster.service().call(everyone).await.expect("the service is up");
    cluster.service().call(AcceptLosses).await.expect("the service is up");
    reader.write(0, SIZE).await.expect("all are up");
    Ok(())
}

/// Zeroes the blocks that a server's log has gained since it had these.
pub(crate) fn zero_the_end_of_the_log(node: &Node, earlier: &[(String, u64)]) {
    let fresh = log_blocks(node).into_iter().filter(|block| !earlier.contains(block));
    fresh.for_each(|(path, offset)| node.spoil(&path, offset, Spoil::Zeros));
}

pub(crate) fn log_blocks(node: &Node) -> Vec<(String, u64)> {
    let logs =
        node.files().into_iter().filter(|(path, _)| path.contains("/records/") && path.ends_with(".log"));
    logs.flat_map(|(path, _)| node.used_blocks(&path).into_iter().map(move |at| (path.clone(), at))).collect()
}

/// A write reaches three members of four with one sync each, and the power fails at once. On two of them it rots to zeros.
pub(crate) async fn a_write_without_receipts_rots(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (writer, reader, all) = share_a_file(cluster, workload).await;
    for node in &all {
        node.set_ordered(true);
        node.kill();
    }
    sleep(SECOND * 30).await;
    let others = [&all[..3], &all[4..], &[cluster.world.node("admin")]].concat();
    let earlier = [log_blocks(&all[0]), log_blocks(&all[1])];
    set_paths(cluster, false, &all[3..4], &others);
    writer.write(0, cluster.plan.span).await.expect("one server may be silent");
    cluster.world.node("admin").reset_connections(1.0);
    all.iter().for_each(Node::power_off);
    set_paths(cluster, true, &all[3..4], &others);
    for (node, earlier) in all.iter().zip(&earlier) {
        super::props::daemon(cluster, node).rots.set(true);
        zero_the_end_of_the_log(node, earlier);
    }
    sleep(SECOND * 60).await;
    reader.read(0, cluster.plan.span).await;
    writer.write(0, cluster.plan.span).await;
    Ok(())
}

/// The power fails again and again, each time with commits under way on slow disks.
pub(crate) async fn power_fails_amid_commits(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (writer, _, all) = share_a_file(cluster, workload).await;
    let dice = cluster.world.dice();
    for _ in 0..6 {
        let victim = &all[dice.range(0..=cluster.plan.code.n() - 1)];
        victim.set_disk_latency(Latency { usual: 900, ..cluster.plan.disk_latency });
        let writes = async {
            while writer.write(0, cluster.plan.span).await.is_some() {
                sleep(SECOND / 10).await;
            }
        };
        let cut = async {
            sleep(dice.millis(2000..=5000)).await;
            victim.power_off();
            victim.set_disk_latency(cluster.plan.disk_latency);
        };
        let _never_done = join(timeout(SECOND * 5, writes), cut).await;
        sleep(SECOND * 15).await;
    }
    check_none_is_old(cluster)
}

/// For a run in which no disk has lost anything that it had synced.
pub(crate) fn check_none_is_old(cluster: &Cluster) -> Result<(), Failure> {
    match cluster.world.count_rare(FOUND_OLD) {
        0 => Ok(()),
        count => Err(Failure::Error(format!("a sound disk was taken for an old one, {count} times"))),
    }
}

#[cfg(test)]
mod tests {
    use protocol::ServerId;
    use protocol::cluster::{AcceptError, Retirement};
    use simhost::Tracing;

    use super::*;
    use crate::cluster::{DIR, Role};
    use crate::faults::Fault;
    use crate::inspection;
    use crate::scenarios::props::{accept_losses, daemon, retire, row, status};
    use crate::scenarios::regressions::{passes, with_old_disks_unnoticed};

    #[test]
    fn two_old_disks_hide_no_write() {
        for (code, servers) in [("8+2", 13), ("3+2", 9)] {
            passes(3, plan(code, servers), two_forget_a_write);
        }
    }

    /// A storm's old disks are nearly all recognised, which would leave the quorum rules for one that is not untested.
    #[test]
    fn storms_pass_though_no_old_disk_is_noticed() {
        let plan = |dice: &Dice| {
            let mut plan = Plan::draw_stormy(dice).with_shipped_timers();
            plan.faults
                .push((plan.faults.iter().map(|(weight, _)| weight).sum::<u32>() / 4 + 1, Fault::OldDisk));
            plan
        };
        with_old_disks_unnoticed(|| {
            for seed in 0..12 {
                let outcome = crate::simulate(seed, Tracing::Off, plan).outcome;
                outcome.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
            }
        });
    }

    /// One server is forced out while its peers cannot vouch for it, and there is no spare. A later write misses one member,
    /// and the other four then go back to before it.
    #[test]
    fn old_disks_beside_a_forced_seat_give_no_old_bytes_and_wait_to_be_accepted() {
        let trouble = async |cluster: &Cluster, workload: &Workload| {
            let (writer, reader, all) = share_a_file(cluster, workload).await;
            let (lost, admin) = (row(cluster, &all[0]).await.id, [cluster.world.node("admin")]);
            let (holders, lacker) = (&all[1..5], &all[5..]);
            cluster.scrap(&daemon(cluster, &all[0]));
            set_paths(cluster, false, &all[1..], &all[1..]);
            writer.write(0, cluster.plan.span).await.expect("one server is lost");
            sleep(SECOND * 10).await;
            assert_eq!(retire(cluster, lost, Retirement::ForceTrustingClocks).await, Ok(()));
            set_paths(cluster, true, &all[1..], &all[1..]);
            accept_losses(cluster).await;
            sleep(SECOND * 60).await;

            let images = Vec::from_iter(holders.iter().map(Node::snapshot));
            set_paths(cluster, false, lacker, &[holders, &admin].concat());
            writer.write(0, cluster.plan.span).await.expect("two servers may be silent");
            sleep(SECOND * 30).await;
            admin[0].reset_connections(1.0);
            for (holder, image) in holders.iter().zip(&images) {
                holder.restore_directory(image, &format!("{DIR}/records"));
            }
            set_paths(cluster, true, lacker, holders);
            sleep(SECOND * 60).await;
            assert!(reader.read(0, cluster.plan.span).await.is_none(), "the write is lost");
            set_paths(cluster, true, lacker, &admin);
            sleep(SECOND * 30).await;

            let named = named_by_status(cluster).await;
            assert_eq!(named.len(), holders.len());
            assert!(accept(cluster, &named).await.is_ok_and(|groups| groups > 0));
            let suspect = reader.open.as_ref().expect("it is open").read(0, 16).await;
            assert!(matches!(suspect, Err(client::Error::Suspect(0))), "{suspect:?}");
            writer.write(0, cluster.plan.span).await.expect("the group goes on");
            reader.read(0, cluster.plan.span).await.expect("those bytes are new");
            accept_losses(cluster).await;
            cluster.add(Role::Store);
            Ok(())
        };
        let outcome = crate::scenario::stage(0, Tracing::Off, plan("3+3", 6), trouble).outcome;
        outcome.expect("no read gives old bytes");
    }

    #[test]
    fn a_power_cut_makes_no_disk_old() {
        passes(4, plan("2+2", 5), power_fails_amid_commits);
    }

    #[test]
    fn an_old_image_is_recognised_each_time_that_it_is_put_back_and_not_after_that() {
        passes(2, plan("2+2", 5), async |cluster, workload| {
            let (writer, _, all) = share_a_file(cluster, workload).await;
            let image = all[0].snapshot();
            writer.write(0, cluster.plan.span).await.expect("all is well");
            sleep(FLOOR_LAG).await;
            for times in 1..=2 {
                all[0].restore(image.clone());
                sleep(SECOND * 20).await;
                all[0].power_off();
                sleep(SECOND * 20).await;
                assert_eq!(cluster.world.count_rare(FOUND_OLD), times);
            }
            Ok(())
        });
    }

    #[test]
    fn floors_are_committed_once_a_second_at_most_and_never_while_the_cluster_is_idle() {
        passes(1, plan("8+2", 13), async |cluster, workload| {
            let (writer, _, _) = share_a_file(cluster, workload).await;
            let commits = || cluster.world.count_rare(Cue::FloorsRaised);
            let at_first = commits();
            for _ in 0..100 {
                join(writer.write(0, cluster.plan.span), sleep(SECOND / 10)).await;
            }
            assert!((5..=11).contains(&(commits() - at_first)), "{}", commits() - at_first);
            sleep(SECOND * 120).await;
            let at_rest = commits();
            sleep(SECOND * 300).await;
            assert_eq!(commits(), at_rest);
            Ok(())
        });
    }

    /// The servers in the command that `status` gives.
    async fn named_by_status(cluster: &Cluster) -> Vec<ServerId> {
        let findings = status(cluster).await.findings;
        let ids =
            findings.iter().filter_map(|it| it.split_once("`stripeline server accept ")?.1.split_once('`'));
        ids.flat_map(|(ids, _)| ids.split(' ')).map(|id| id.parse().expect("an id")).collect()
    }

    async fn accept(cluster: &Cluster, servers: &[ServerId]) -> Result<usize, AcceptError> {
        let answer = cluster.service().call(AcceptDisks(servers.to_vec())).await;
        answer.expect("the service is up").map(|groups| groups.len())
    }

    /// Overwrites the file. Then `old` members go back to before that, and the others restart, while none
    /// of them reaches another. Returns their ids, sorted.
    async fn put_back(cluster: &Cluster, writer: &Worker, all: &[Node], old: usize) -> Vec<ServerId> {
        let members = &all[..cluster.plan.code.n()];
        let images = Vec::from_iter(all[..old].iter().map(Node::snapshot));
        writer.write(0, cluster.plan.span).await.expect("all is well");
        sleep(FLOOR_LAG).await;
        set_paths(cluster, false, members, members);
        all[..old].iter().zip(images).for_each(|(node, image)| node.restore(image));
        sleep(SECOND * 10).await;
        members[old..].iter().for_each(Node::power_off);
        set_paths(cluster, true, members, members);
        sleep(SECOND * 60).await;
        let mut ids = join_all(all[..old].iter().map(async |node| row(cluster, node).await.id)).await;
        ids.sort();
        ids
    }

    fn patient(dice: &Dice) -> Plan {
        Plan { grace: SECOND * 3600, ..plan("2+2", 14)(dice) }
    }

    #[test]
    fn a_group_with_too_many_old_disks_waits_until_an_operator_accepts_them() {
        for old in [3, 4] {
            passes(2, patient, async |cluster, workload| {
                let (writer, reader, all) = share_a_file(cluster, workload).await;
                let ids = put_back(cluster, &writer, &all, old).await;
                assert!(reader.read(0, cluster.plan.span).await.is_none(), "the write may be lost");
                assert_eq!(named_by_status(cluster).await, ids);

                assert_eq!(
                    accept(cluster, &ids[..old - 1])
                        .await
                        .map_err(|it| matches!(it, AcceptError::NotNamed(_))),
                    Err(true)
                );
                let spare = row(cluster, &all[5]).await.id;
                let with_spare = [&ids[..], &[spare]].concat();
                assert_eq!(accept(cluster, &with_spare).await, Err(AcceptError::NotNeeded(spare)));
                assert!(accept(cluster, &ids).await.is_ok_and(|groups| groups > 0));
                let suspect = reader.open.as_ref().expect("it is open").read(0, 16).await;
                // With three old disks, the fourth still knows of the write, which cannot be decoded.
                assert!(
                    suspect.is_err() && (old == 3 || matches!(suspect, Err(client::Error::Suspect(0)))),
                    "{suspect:?}"
                );
                writer.write(0, cluster.plan.span).await.expect("the group goes on");
                reader.read(0, cluster.plan.span).await.expect("those bytes are new");
                accept_losses(cluster).await;
                inspection::await_health(cluster).await?;
                assert_eq!(named_by_status(cluster).await, []);

                // That acceptance does not cover the next time.
                let ids = put_back(cluster, &writer, &all, old).await;
                assert!(reader.read(0, cluster.plan.span).await.is_none(), "the write may be lost");
                assert!(accept(cluster, &ids).await.is_ok_and(|groups| groups > 0));
                writer.write(0, cluster.plan.span).await.expect("the group goes on");
                accept_losses(cluster).await;
                Ok(())
            });
        }
    }

    /// The other three are a witness set, so nothing waits for an acceptance. But they cannot decode the last write.
    #[test]
    fn status_says_what_to_do_when_old_disks_have_left_a_write_too_few_fragments() {
        let plan = |dice: &Dice| Plan { grace: SECOND * 3600, ..plan("4+2", 14)(dice) };
        passes(2, plan, async |cluster, workload| {
            let (writer, reader, all) = share_a_file(cluster, workload).await;
            put_back(cluster, &writer, &all, 3).await;
            assert!(reader.read(0, cluster.plan.span).await.is_none(), "the write is lost");
            let findings = status(cluster).await.findings;
            assert!(
                findings.iter().any(|it| it.contains("`stripeline fsck` names the files")),
                "{findings:?}"
            );
            writer.write(0, cluster.plan.span).await.expect("the group goes on");
            Ok(())
        });
    }

    #[test]
    fn old_disks_are_not_accepted_while_a_member_that_may_know_better_is_silent() {
        passes(2, patient, async |cluster, workload| {
            let (writer, reader, all) = share_a_file(cluster, workload).await;
            let silent = daemon(cluster, &all[3]);
            let refusal = async {
                let ids = put_back(cluster, &writer, &all, 2).await;
                assert_eq!(named_by_status(cluster).await, []);
                assert_eq!(accept(cluster, &ids).await, Err(AcceptError::NotNeeded(ids[0])));
            };
            cluster.hold_down_while(&silent, refusal).await;
            inspection::await_health(cluster).await?;
            reader.read(0, cluster.plan.span).await.expect("two members have the write");
            Ok(())
        });
    }

    #[test]
    fn two_old_disks_hide_no_write_that_was_synced_just_before() {
        for (code, is_missed) in [("2+2", true), ("4+2", true), ("4+2", false)] {
            passes(2, plan(code, 9), async |cluster, workload| {
                two_forget_a_synced_write(cluster, workload, is_missed, |_| {}).await
            });
        }
    }

    #[test]
    #[should_panic(expected = "EX3: ")]
    fn known_bug_ex3_two_old_disks_hide_no_write_that_was_synced_while_the_service_was_down() {
        let trouble = async |cluster: &Cluster, workload: &Workload| {
            let stop_the_service = |all: &[Node]| {
                let others = cluster.daemons().into_iter().filter(|it| !all[1..4].contains(&it.node));
                others.for_each(|daemon| daemon.node.pause());
            };
            two_forget_a_synced_write(cluster, workload, true, stop_the_service).await
        };
        match crate::scenario::stage(0, simhost::Tracing::Off, plan("2+2", 9), trouble).outcome {
            Err(failure @ Failure::Broken(_)) => panic!("EX3: {failure}"),
            outcome => outcome.map(drop).expect("nothing else goes wrong"),
        }
    }

    #[test]
    fn the_sync_of_a_file_that_has_widened_does_not_wait_for_a_member_that_is_known_to_be_silent() {
        passes(1, plan("2+2", 9), async |cluster, workload| {
            let (mut writer, _, all) = share_a_file(cluster, workload).await;
            writer.stripes_widely = true;
            writer.unlink("a").await.expect("all is well");
            writer.create("a", false).await.expect("all is well");
            let silent = &members_then_spares(cluster, &writer)[0];
            silent.pause();
            let mut took = SECOND;
            for offset in [0, 0, 0, 0, 0, 0, 3 * u64::from(cluster.plan.chunk)] {
                sleep(SECOND).await;
                writer.write(offset, 100).await.expect("enough are up");
                let began = cluster.world.elapsed();
                writer.open.as_ref().expect("it is open").sync().await.expect("enough are up");
                took = cluster.world.elapsed() - began;
            }
            assert!(took < SECOND / 5, "{took:?}");
            all.iter().for_each(Node::resume);
            Ok(())
        });
    }

    #[test]
    fn a_sync_needs_the_service_only_beside_a_silent_member_and_never_waits_long_for_that_member() {
        for code in ["2+2", "4+2", "2+1"] {
            passes(1, plan(code, 9), async |cluster, workload| {
                let (writer, _, all) = share_a_file(cluster, workload).await;
                let deliveries = || cluster.world.count_rare(Cue::PositionsDeliveredForASync);
                let save = async |offset| {
                    writer.write(offset, 100).await.expect("enough are up");
                    let sync = writer.open.as_ref().expect("it is open").sync();
                    timeout(SECOND, sync).await.expect("it is prompt").expect("enough are up");
                };
                join(save(0), save(cluster.plan.span)).await;
                assert_eq!(deliveries(), 0);
                if cluster.plan.code.m() > 1 {
                    all[0].pause();
                    save(0).await;
                    assert_eq!(deliveries(), 1);
                    all[0].resume();
                }
                Ok(())
            });
        }
    }
}
