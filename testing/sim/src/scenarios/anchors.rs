//! Staged troubles in which every node's directory is swapped at once, so that only the anchors can tell what it is.

use client::namespace::ROOT;
use simhost::{Dice, Image, Node};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, DIR};
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan};

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { buffered: false, ..Plan::quiet(dice, "2+2", 6) }
}

/// Overwrites a file, cuts all power, and has `swap` change each machine, given its disk from before the overwrite. Returns
/// what is then read, if anything is. The true disks are back at the end.
async fn read_after(cluster: &Cluster, workload: &Workload, swap: impl Fn(&Node, &Image)) -> Option<Vec<u8>> {
    let nodes = Vec::from_iter(cluster.daemons().iter().map(|daemon| daemon.node.clone()));
    let write = async |bytes: &[u8]| {
        let writer = workload.worker(cluster).await.client;
        let file = writer.create_path("kept", Default::default()).await.expect("all is well");
        file.write_all(0, bytes).await.expect("all is well");
        drop(file);
        writer.shutdown().await;
        sleep(SECOND * 30).await;
        nodes.iter().for_each(Node::power_off);
        Vec::from_iter(nodes.iter().map(Node::snapshot))
    };
    let (old, new) = (write(b"old").await, write(b"new").await);
    nodes.iter().zip(&old).for_each(|(node, image)| swap(node, image));

    let machine = cluster.world.node("reader");
    let read = async {
        let reader = workload.worker_on(cluster, &machine).await.client;
        Some(reader.open_path("kept").await.ok()?.read(0, 9).await.ok()?.to_vec())
    };
    let bytes = timeout(SECOND * 120, read).await.ok().flatten();
    machine.kill();
    nodes.iter().zip(new).for_each(|(node, image)| node.restore(image));
    workload.worker(cluster).await.client.unlink(ROOT, b"kept").await.expect("the true disks are back");
    bytes
}

/// Every directory is put back from a copy, and the anchors stay.
pub(crate) async fn all_go_back(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    cluster.may_be_old_copies.set(true);
    match read_after(cluster, workload, |node, old| node.restore_directory_alone(old, DIR)).await {
        Some(bytes) => Err(Failure::Error(format!("old copies served {bytes:?}"))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use cue::Cue;
    use simhost::{ANCHORS, Tracing};

    use super::*;
    use crate::cluster::Role;
    use crate::scenario::stage;
    use crate::scenarios::props;

    fn passes(trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>) {
        for seed in 0..2 {
            let report = stage(seed, Tracing::Off, plan, &trouble);
            assert!(report.outcome.is_ok(), "seed {seed}: {}", report.outcome.as_ref().err().unwrap());
        }
    }

    /// Every seed also fails if a node is taken for an old copy without `is_old`.
    fn reads(expected: Option<&[u8]>, is_old: bool, swap: impl Fn(&Cluster, &Node, &Image)) {
        passes(async |cluster, workload| {
            cluster.may_be_old_copies.set(is_old);
            let read = read_after(cluster, workload, |node, old| swap(cluster, node, old)).await;
            assert_eq!(read.as_deref(), expected);
            assert_eq!(cluster.world.count_rare(Cue::OldCopyNoticed) > 0, is_old);
            Ok(())
        });
    }

    fn lose_anchors(node: &Node) {
        node.restore_directory_alone(&Image::default(), ANCHORS);
    }

    #[test]
    fn old_copies_of_every_directory_serve_nothing() {
        passes(all_go_back);
    }

    #[test]
    fn old_copies_of_every_voter_serve_no_names() {
        reads(None, true, |_, node, old| node.restore_directory_alone(old, &format!("{DIR}/voter")));
    }

    #[test]
    fn one_old_copy_catches_up_even_if_it_was_the_leaders() {
        for role in [Role::Meta, Role::Store] {
            reads(Some(b"new"), true, |cluster, node, old| {
                if *node == cluster.with_role(role)[0].node {
                    node.restore_directory_alone(old, DIR);
                }
            });
        }
    }

    /// Three restarted voters of four cannot outvote two old disks. They need not, because the fourth is one of the two.
    #[test]
    fn one_old_copy_among_four_voters_needs_no_operator_after_a_power_cut() {
        let plan = |dice: &Dice| Plan { buffered: false, metadata_nodes: 1, ..Plan::quiet(dice, "2+2", 4) };
        crate::scenarios::regressions::passes(2, plan, async |cluster, workload| {
            cluster.may_be_old_copies.set(true);
            let voters = crate::inspection::status(cluster).await.map_err(Failure::Error)?.voters;
            assert_eq!(voters.len(), 4);
            let victim = cluster.daemons().into_iter().find(|it| it.address() == voters[0]).unwrap();
            let swap = |node: &Node, old: &Image| {
                if *node == victim.node {
                    node.restore_directory_alone(old, DIR);
                }
            };
            assert_eq!(read_after(cluster, workload, swap).await.as_deref(), Some(&b"new"[..]));
            assert!(cluster.world.count_rare(Cue::OldCopyNoticed) > 0);
            Ok(())
        });
    }

    /// The three voters that are left after a power cut wait for `server give-up --force`. A former voter's old copy is
    /// listed as a folder that its node cannot use, but it is no reason to withhold that command.
    #[test]
    fn a_destroyed_voter_of_four_is_given_up_after_a_power_cut_though_a_former_voter_has_an_old_copy() {
        let plan = |dice: &Dice| Plan { buffered: false, ..Plan::quiet(dice, "2+2", 4) };
        crate::scenarios::regressions::passes(2, plan, async |cluster, workload| {
            let votes = async || {
                let voters = props::status(cluster).await.voters;
                assert_eq!(voters.len(), 4);
                Vec::from_iter(
                    cluster.with_role(Role::Store).into_iter().filter(|it| voters.contains(&it.address())),
                )
            };
            let former = votes().await.remove(0);
            let old = former.node.snapshot();
            props::write_a_file(cluster, workload).await.0.client.shutdown().await;
            former.node.power_off();
            let lose_a_voter_and_the_power = async {
                sleep(cluster.plan.grace * 3).await;
                cluster.add(Role::Store);
                sleep(SECOND * 120).await;
                let voters = votes().await;
                assert!(voters.iter().all(|it| it.node != former.node));
                cluster.scrap(&voters[0]);
                cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
                cluster.may_be_old_copies.set(true);
                former.node.restore_directory_alone(&old, &format!("{DIR}/voter"));
            };
            cluster.hold_down_while(&former, lose_a_voter_and_the_power).await;
            cluster.add(Role::Store);
            sleep(SECOND * 60).await;
            let outage = cluster.service().inspect_voters().await.outage().expect("the service waits");
            assert!(
                outage.is_awaiting && outage.stranded.iter().any(|it| it.0 == former.address()),
                "{outage:?}"
            );
            cluster.has_operator.set(true);
            Ok(())
        });
    }

    #[test]
    fn current_directories_serve_if_they_were_copied_or_if_their_anchors_are_lost() {
        reads(Some(b"new"), false, |_, node, _| node.copy_files());
        reads(Some(b"new"), false, |_, node, _| lose_anchors(node));
    }

    #[test]
    fn copies_without_their_anchors_are_taken_for_old() {
        reads(None, true, |_, node, old| {
            node.restore_directory_alone(old, DIR);
            node.copy_files();
            lose_anchors(node);
        });
    }
}
