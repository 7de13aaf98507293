//! Servers that a group goes on without while they still run, and the writes that are lost with those that do not.

use futures::future::join_all;
use protocol::cluster::Retirement;
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::scenarios::props::{self, accept_losses, daemon, retire, row, start_a_copy, write_a_file};
use crate::traps::{SECOND, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan};

/// Each member holds a unit of the file, so that a few members can serve some bytes without decoding.
pub(crate) fn plan(code: &str, servers: usize, trusts_clocks: bool) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { unit: 16, chunk: 256, trusts_clocks, ..props::plan(code, servers)(dice) }
}

/// What the servers on an island do while the rest go on without them.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Castaways {
    Run,
    #[cfg(test)]
    AreSuspended,
    AreFrozen,
}

/// Some members of a file's group and a reader, cut off from all else.
struct Island<'a> {
    cluster: &'a Cluster,
    servers: Vec<Node>,
    reader: Worker,
    sides: [Vec<Node>; 2],
}

impl<'a> Island<'a> {
    async fn cut_off(cluster: &'a Cluster, workload: &Workload, servers: &[Node]) -> Self {
        let machine = cluster.world.node("reader");
        let mut reader = workload.worker_on(cluster, &machine).await;
        reader.create("a", false).await.expect("all is well");
        reader.read(0, 1).await.expect("all is well");
        let daemons = cluster.daemons().into_iter().map(|it| it.node.clone());
        let mainland = daemons.filter(|it| !servers.contains(it)).chain([cluster.world.node("admin")]);
        let sides = [[servers, &[machine]].concat(), mainland.collect()];
        set_paths(cluster, false, &sides[0], &sides[1]);
        Self { cluster, servers: servers.to_vec(), reader, sides }
    }

    async fn pass(&self, how: Castaways, meanwhile: impl Future<Output = ()>) {
        let (done, _) = tokio::sync::watch::channel(());
        let halts = self.servers.iter().map(|node| {
            let mut done = done.subscribe();
            async move {
                match how {
                    Castaways::Run => {}
                    #[cfg(test)]
                    Castaways::AreSuspended => drop(node.suspend(done.changed()).await),
                    Castaways::AreFrozen => drop(node.freeze(done.changed()).await),
                }
            }
        });
        let rest = async {
            meanwhile.await;
            done.send_replace(());
        };
        futures::future::join(join_all(halts), rest).await;
    }

    /// The checker judges these calls.
    async fn read_and_rejoin(self) {
        let units = join_all((0..8).map(|unit| self.reader.read(unit * 16, 16)));
        futures::future::join(units, self.reader.stat()).await;
        set_paths(self.cluster, true, &self.sides[0], &self.sides[1]);
    }
}

/// `count` members are cut off with a reader and forced out, and the file is overwritten.
pub(crate) async fn force_out_an_island(
    cluster: &Cluster,
    workload: &Workload,
    count: usize,
    how: Castaways,
) -> Result<(), Failure> {
    let (worker, all) = write_a_file(cluster, workload).await;
    let ids = join_all(all[..count].iter().map(async |node| row(cluster, node).await.id)).await;
    let island = Island::cut_off(cluster, workload, &all[..count]).await;
    let go_on = async {
        sleep(SECOND * 60).await;
        for server in ids {
            assert_eq!(retire(cluster, server, Retirement::Force).await, Ok(()));
        }
        sleep(SECOND * 60).await;
        worker.write(0, cluster.plan.span + 1).await.expect("the group has new members");
    };
    island.pass(how, go_on).await;
    island.read_and_rejoin().await;
    accept_losses(cluster).await;
    Ok(())
}

/// m + 1 members are frozen beside a reader. A copy of one takes its place, and the others are replaced.
pub(crate) async fn freeze_an_original(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let ((worker, all), code) = (write_a_file(cluster, workload).await, cluster.plan.code);
    let island = Island::cut_off(cluster, workload, &all[..=code.m()]).await;
    let copy = [start_a_copy(cluster, &all[0])];
    daemon(cluster, &copy[0]).twin_of.replace(Some(all[0].clone()));
    cluster.world.share_name(&all[0], &copy[0]);
    set_paths(cluster, false, &island.sides[0], &copy);
    island.sides[1].iter().for_each(|node| node.reset_connections(1.0));
    let go_on = async {
        sleep(SECOND * 120).await;
        let has_gone_on = worker.write(0, cluster.plan.span).await.is_some();
        assert_eq!(has_gone_on, code.k() > code.m(), "that takes a witness set");
    };
    island.pass(Castaways::AreFrozen, go_on).await;
    join_all((0..8).map(|unit| island.reader.read(unit * 16, 16))).await;
    cluster.scrap(&daemon(cluster, &all[0]));
    set_paths(cluster, true, &island.sides[0], &copy);
    island.read_and_rejoin().await;
    Ok(())
}

/// Three of four members lose the service, but still reach the other servers, which renew their leases until the removal.
/// A reader that reaches only those three reads all along.
pub(crate) async fn force_out_servers_that_their_peers_hear(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (worker, all) = write_a_file(cluster, workload).await;
    let ids = join_all(all[..3].iter().map(async |node| row(cluster, node).await.id)).await;
    let voters = props::status(cluster).await.voters;
    let spares = all[4..].iter().filter(|it| !voters.contains(&daemon(cluster, it).address()));
    let spares = Vec::from_iter(spares.cloned());
    let island = Island::cut_off(cluster, workload, &all[..3]).await;
    set_paths(cluster, true, &all[..3], &spares);
    sleep(SECOND * 60).await;
    let answers = join_all(ids.into_iter().map(|server| retire(cluster, server, Retirement::Force))).await;
    assert_eq!(answers, [Ok(()), Ok(()), Ok(())]);
    set_paths(cluster, false, &all[..3], &spares);
    // The group's new members could take a write from now on.
    let read = island.reader.read(0, 16).await;
    worker.write(0, cluster.plan.span).await.expect("the group has new members");
    island.read_and_rejoin().await;
    accept_losses(cluster).await;
    read.map_or(Ok(()), |()| Err(Failure::Error("servers still serve after their forced removal".into())))
}

/// A write reaches two of three copies, and both are destroyed and forced out. Returns the writer.
pub(crate) async fn lose_a_write(cluster: &Cluster, workload: &Workload) -> Worker {
    let (worker, all) = write_a_file(cluster, workload).await;
    let ids = join_all(all[..2].iter().map(async |node| row(cluster, node).await.id)).await;
    let informers = [&all[..2], &[cluster.world.node("admin")]].concat();
    set_paths(cluster, false, &all[2..3], &informers);
    worker.write(0, cluster.plan.span).await.expect("one server may be silent");
    worker.sync().await.expect("one server may be silent");
    all[..2].iter().for_each(|node| cluster.scrap(&daemon(cluster, node)));
    (0..2).for_each(|_| cluster.add(Role::Store));
    // Until the writer has given up on the third member, and on telling it of the write.
    for _ in 0..6 {
        sleep(SECOND * 10).await;
        all[2].reset_connections(1.0);
    }
    set_paths(cluster, true, &all[2..3], &informers[2..]);
    informers[2].reset_connections(1.0);
    for server in ids {
        assert_eq!(retire(cluster, server, Retirement::Force).await, Ok(()));
    }
    sleep(SECOND * 30).await;
    worker
}

pub(crate) async fn read_a_lost_write(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let worker = lose_a_write(cluster, workload).await;
    worker.read(0, cluster.plan.span).await;
    worker.write(0, cluster.plan.span).await.expect("the group has new members");
    accept_losses(cluster).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use client::Error;
    use cue::Cue;
    use protocol::cluster::DrainError;
    use protocol::serving::TERM;
    use tokio::time::timeout;

    use super::*;
    use crate::scenarios::props::status;
    use crate::scenarios::regressions::{passes, passes_without_relays};

    #[test]
    fn servers_that_are_forced_out_serve_no_old_bytes_behind_a_partition() {
        for (code, servers, count) in [("1+2", 8, 2), ("2+2", 9, 3), ("4+2", 12, 4)] {
            for how in [Castaways::Run, Castaways::AreSuspended] {
                passes(1, plan(code, servers, true), async |cluster, workload| {
                    force_out_an_island(cluster, workload, count, how).await
                });
            }
        }
    }

    #[test]
    fn three_frozen_servers_that_are_forced_out_serve_no_old_bytes_at_8_2() {
        passes(4, plan("8+2", 13, false), async |cluster, workload| {
            force_out_an_island(cluster, workload, 3, Castaways::AreFrozen).await
        });
    }

    /// They would be enough for any read, and nothing could tell them that the group had gone on.
    #[test]
    fn force_is_refused_while_enough_members_to_serve_a_read_may_be_frozen() {
        for (code, servers, count) in [("1+2", 8, 2), ("2+2", 9, 3), ("4+2", 12, 4)] {
            passes(1, plan(code, servers, false), async |cluster, workload| {
                let (worker, all) = write_a_file(cluster, workload).await;
                let ids = join_all(all[..count].iter().map(async |node| row(cluster, node).await.id)).await;
                let island = Island::cut_off(cluster, workload, &all[..count]).await;
                let try_to_go_on = async {
                    sleep(SECOND * 60).await;
                    for server in ids {
                        let answer = retire(cluster, server, Retirement::Force).await;
                        assert!(matches!(answer, Err(DrainError::MayBeFrozen { .. })), "{answer:?}");
                    }
                    let mut advice = status(cluster).await.findings;
                    advice.retain(|finding| finding.contains("--force"));
                    assert!(
                        !advice.is_empty() && advice.iter().all(|it| it.contains("--force --trust-clocks`")),
                        "{advice:?}"
                    );
                    assert!(worker.write(0, 1).await.is_none(), "the group has gone on");
                };
                island.pass(Castaways::AreFrozen, try_to_go_on).await;
                island.read_and_rejoin().await;
                Ok(())
            });
        }
    }

    #[test]
    fn a_frozen_original_and_m_members_serve_no_old_bytes_beside_its_copy() {
        for (seeds, code, servers) in
            [(4, "8+2", 13), (1, "5+4", 14), (1, "3+2", 9), (1, "2+1", 8), (1, "2+2", 9)]
        {
            passes(seeds, plan(code, servers, false), freeze_an_original);
        }
    }

    /// The original and the two others would be enough for a read or a write.
    #[test]
    fn force_counts_the_frozen_original_of_a_member_that_may_be_a_copy() {
        passes(1, plan("2+2", 9, false), async |cluster, workload| {
            let (_worker, all) = write_a_file(cluster, workload).await;
            let leaver = row(cluster, &all[0]).await.id;
            let island = Island::cut_off(cluster, workload, &all[..2]).await;
            all[2].power_off();
            sleep(SECOND * 60).await;
            let answer = retire(cluster, leaver, Retirement::Force).await;
            assert!(matches!(answer, Err(DrainError::MayBeFrozen { .. })), "{answer:?}");
            island.read_and_rejoin().await;
            Ok(())
        });
    }

    #[test]
    fn unsure_members_serve_reads_and_sizes_with_m_others_down() {
        for (code, servers) in [("5+4", 9), ("3+2", 5)] {
            passes(1, plan(code, servers, false), async |cluster, workload| {
                let (worker, all) = write_a_file(cluster, workload).await;
                let proofs = || cluster.world.count_rare(Cue::ReaderAsksForProofOfAServingLease);
                worker.read(0, cluster.plan.span).await.expect("all is well");
                assert_eq!(proofs(), 0);
                let silent = &all[..cluster.plan.code.m()];
                silent.iter().for_each(Node::pause);
                worker.read(0, cluster.plan.span + 1).await.expect("k members are up");
                assert!(proofs() > 0);
                silent.iter().for_each(Node::resume);
                Ok(())
            });
        }
    }

    /// One of the two is being drained, so its seat moves just as the three are cut off. The copy then completes the fence.
    #[test]
    fn a_running_original_and_two_members_serve_no_old_bytes_just_after_its_copy_has_started() {
        passes(3, plan("4+2", 14, true), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let leaver = row(cluster, &all[1]).await.id;
            let island = Island::cut_off(cluster, workload, &all[..3]).await;
            set_paths(cluster, true, &island.sides[0], &island.sides[1]);
            assert_eq!(retire(cluster, leaver, Retirement::Drain).await, Ok(()));
            set_paths(cluster, false, &island.sides[0], &island.sides[1]);
            let copy = [start_a_copy(cluster, &all[0])];
            daemon(cluster, &copy[0]).twin_of.replace(Some(all[0].clone()));
            cluster.world.share_name(&all[0], &copy[0]);
            set_paths(cluster, false, &island.sides[0], &copy);
            island.sides[1].iter().for_each(|node| node.reset_connections(1.0));
            worker.write(0, cluster.plan.span).await.expect("the seat has moved");
            join_all((0..8).map(|unit| island.reader.read(unit * 16, 16))).await;
            cluster.scrap(&daemon(cluster, &all[0]));
            set_paths(cluster, true, &island.sides[0], &copy);
            island.read_and_rejoin().await;
            sleep(SECOND * 60).await;
            assert_eq!(retire(cluster, leaver, Retirement::Cancel).await, Ok(()));
            Ok(())
        });
    }

    /// Another leader may have been elected at once, and may force them out.
    #[test]
    fn a_leader_that_is_cut_off_with_two_members_does_not_prolong_their_reads() {
        passes(4, plan("1+2", 5, true), async |cluster, workload| {
            let (_worker, all) = write_a_file(cluster, workload).await;
            let leader = cluster.with_role(Role::Meta)[0].node.clone();
            let island = Island::cut_off(cluster, workload, &[&all[..2], &[leader]].concat()).await;
            sleep(TERM).await;
            assert!(island.reader.read(0, 16).await.is_none(), "they have taken the leader's word");
            island.read_and_rejoin().await;
            Ok(())
        });
    }

    #[test]
    fn force_ends_a_lease_that_peers_have_been_renewing() {
        passes_without_relays(2, plan("2+2", 24, true), force_out_servers_that_their_peers_hear);
    }

    /// The three are a small part of the cluster by then, but a majority of the list that two of them hold.
    #[test]
    fn servers_that_join_do_not_leave_an_island_a_majority_of_its_old_list() {
        passes(2, plan("2+2", 5, true), async |cluster, workload| {
            let (_worker, all) = write_a_file(cluster, workload).await;
            let ids = join_all(all[..3].iter().map(async |node| row(cluster, node).await.id)).await;
            let machine = [cluster.world.node("reader")];
            let mut reader = workload.worker_on(cluster, &machine[0]).await;
            reader.create("a", false).await.expect("all is well");
            (0..8).for_each(|_| cluster.add(Role::Store));
            let mut others = Vec::from_iter(cluster.daemons().iter().map(|it| it.node.clone()));
            others.retain(|node| !all[..3].contains(node));
            let early = [&all[..2], &machine].concat();
            set_paths(cluster, false, &early, &[&others, &all[2..3]].concat());
            sleep(SECOND * 12).await;
            set_paths(cluster, false, &all[2..3], &others);
            set_paths(cluster, true, &early, &all[2..3]);
            sleep(SECOND * 60).await;
            for server in ids {
                assert_eq!(retire(cluster, server, Retirement::Force).await, Ok(()));
            }
            let leases = cluster.world.count_rare(Cue::ServingLeaseFromPeers);
            assert!(reader.read(0, 16).await.is_none(), "the island still serves");
            assert_eq!(cluster.world.count_rare(Cue::ServingLeaseFromPeers), leases);
            set_paths(cluster, true, &[&all[..3], &machine].concat(), &others);
            accept_losses(cluster).await;
            Ok(())
        });
    }

    /// The servers that are cut off have no voter among them, so the service goes on. They go on too.
    #[test]
    fn force_is_refused_while_most_servers_may_be_serving_behind_a_partition() {
        passes(2, plan("2+2", 16, true), async |cluster, workload| {
            let (_worker, mut all) = write_a_file(cluster, workload).await;
            let voters = status(cluster).await.voters;
            all.retain(|node| !voters.contains(&daemon(cluster, node).address()));
            let (leaver, count) = (row(cluster, &all[0]).await.id, all.len());
            let island = Island::cut_off(cluster, workload, &all).await;
            sleep(SECOND * 10).await;
            let refusal = DrainError::Minority { up: 16 - count, needed: 8, all: 16 };
            assert_eq!(retire(cluster, leaver, Retirement::Force).await, Err(refusal));
            assert!(status(cluster).await.findings.iter().any(|it| it.contains("stripeline salvage")));
            assert!(cluster.world.count_rare(Cue::ServingLeaseFromPeers) > 0);
            island.read_and_rejoin().await;
            Ok(())
        });
    }

    #[test]
    fn no_write_waits_for_a_lease_in_an_outage_of_the_service_and_no_peer_is_asked_before_it() {
        passes(2, plan("2+2", 20, true), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            assert_eq!(cluster.world.count_rare(Cue::ServingLeaseFromPeers), 0);
            let voters = status(cluster).await.voters;
            let is_spare = |node: &Node| !all[..4].contains(node);
            let mut silent = cluster.daemons();
            silent.retain(|it| voters.contains(&it.address()) && is_spare(&it.node));
            silent.iter().for_each(|it| it.node.pause());
            for _ in 0..TERM.as_secs() * 5 {
                let calls = async { worker.write(0, 256).await.and(worker.read(0, 256).await) };
                assert_eq!(timeout(SECOND / 2, calls).await, Ok(Some(())));
                sleep(SECOND).await;
            }
            assert!(cluster.world.count_rare(Cue::ServingLeaseFromPeers) > 0, "the service was up");
            silent.iter().for_each(|it| it.node.resume());
            Ok(())
        });
    }

    #[test]
    fn bytes_that_force_may_have_lost_fail_until_they_are_rewritten_cut_off_or_accepted() {
        passes(2, plan("1+2", 8, true), async |cluster, workload| {
            let mut worker = lose_a_write(cluster, workload).await;
            let file = worker.open.take().expect("it is open");
            assert!(matches!(file.read(0, 1).await, Err(Error::Suspect(0))));
            assert!(matches!(file.read(256, 1).await, Err(Error::Suspect(256))), "it may have been longer");
            let report = fsck::check(&worker.client, "/", |_| {}).await.expect("the service is up");
            assert_eq!(report.problems, [fsck::Problem::Suspect { path: "/a".into() }]);
            assert!(status(cluster).await.findings[0].contains("stripeline accept-losses"));

            worker.create("a", false).await.expect("all is well");
            for offset in [0, 8, 4, 100] {
                worker.write(offset, 8).await.expect("the group has new members");
            }
            // By now a compaction would have passed the bytes between off as rewritten.
            sleep(SECOND * 60).await;
            worker.read(0, 16).await.expect("they are rewritten");
            assert!(matches!(file.read(0, 17).await, Err(Error::Suspect(16))));
            worker.truncate(20).await.expect("all is well");
            worker.truncate(200).await.expect("all is well");
            worker.read(20, 300).await.expect("they are cut off");
            worker.read(200, 1).await.expect("its size is known again");
            assert!(matches!(file.read(19, 1).await, Err(Error::Suspect(19))));

            // The next leader takes its file ids from another block.
            for _ in 0..2 {
                for number in 0..16 {
                    let name = format!("new{number}");
                    let new =
                        worker.client.create_path(&name, Default::default()).await.expect("all is well");
                    new.write(8, b"x").await.expect("all is well");
                    assert_eq!(new.read(0, 20).await.expect("it is not suspect").len(), 9);
                    assert_eq!(new.read(9, 1).await.expect("it is not suspect").len(), 0);
                    worker.client.remove_path(&name).await.expect("all is well");
                }
                cluster.with_role(Role::Meta)[0].node.kill();
                sleep(SECOND * 30).await;
            }
            accept_losses(cluster).await;
            assert_eq!(file.read(16, 4).await.expect("it is not suspect").len(), 4);
            worker.write(16, 4).await.expect("all is well");
            Ok(())
        });
    }

    /// `tar` and `rsync` read only as many bytes as `stat` gives, and do not open an empty file at all.
    #[test]
    fn a_program_that_trusts_a_suspect_size_gets_an_error_and_no_short_file() {
        passes(2, plan("1+2", 8, true), async |cluster, workload| {
            let mut worker = lose_a_write(cluster, workload).await;
            worker.write(0, 256).await.expect("the group has new members");
            let file = worker.open.take().expect("it is open");
            let size = async || worker.client.stat(file.id()).await.expect("it can still be listed").size;
            assert!(matches!(file.read(0, size().await as usize).await, Err(Error::Suspect(256))));
            assert!(matches!(file.write_through(size().await, b"x").await, Err(Error::Suspect(256))));
            assert_eq!(file.read(0, 256).await.expect("they are rewritten").len(), 256);
            accept_losses(cluster).await;
            assert_eq!(size().await, 256);
            Ok(())
        });
    }

    /// The second buffered write is sent while the first, which ends the file at its offset, is still on its way.
    #[test]
    fn a_write_at_a_suspect_end_is_refused_when_it_is_made_and_never_after_it_has_returned() {
        let plan = |dice: &Dice| Plan { buffered: true, ..plan("1+2", 8, true)(dice) };
        passes(2, plan, async |cluster, workload| {
            let mut worker = lose_a_write(cluster, workload).await;
            worker.write(0, 511).await.expect("the group has new members");
            worker.sync().await.expect("the group has new members");
            worker.write(511, 1).await.expect("it is at the end");
            worker.write(512, 1).await.expect("it is at the end");
            worker.sync().await.expect("neither leaves a gap");
            let file = worker.open.take().expect("it is open");
            assert!(matches!(file.write(514, b"x").await, Err(Error::Suspect(513))));
            file.sync().await.expect("a write that was refused is no loss");
            accept_losses(cluster).await;
            Ok(())
        });
    }

    #[test]
    fn a_proxy_hides_no_suspicion_from_a_client_that_has_not_heard_of_it() {
        let plan = |dice: &Dice| Plan { proxy_above: 0, ..plan("1+2", 8, true)(dice) };
        passes(2, plan, async |cluster, workload| {
            let mut observer = workload.worker_on(cluster, &cluster.world.node("observer")).await;
            observer.stripes_widely = true;
            observer.create("a", false).await.expect("all is well");
            let file = observer.open.take().expect("it is open");
            file.widen(layout::MAX_FILE_SIZE).await.expect("all is well");
            let worker = lose_a_write(cluster, workload).await;
            let shown = observer.client.stat(file.id()).await.expect("it can still be listed").size;
            assert_eq!(shown, file.measure().await.expect("a size is still given").size + 1);
            worker.write(0, cluster.plan.span).await.expect("the group has new members");
            accept_losses(cluster).await;
            Ok(())
        });
    }

    /// A file's only opener remembers its size, and would answer a read at the end without asking the servers.
    #[test]
    fn a_mount_that_buffers_takes_no_suspect_size_for_the_end_of_the_file() {
        let plan = |dice: &Dice| Plan { buffered: true, ..plan("1+2", 8, true)(dice) };
        passes(2, plan, async |cluster, workload| {
            let (mut worker, all) = write_a_file(cluster, workload).await;
            let id = worker.open.take().expect("it is open").id();
            let ids = join_all(all[..2].iter().map(async |node| row(cluster, node).await.id)).await;
            all[..2].iter().for_each(|node| cluster.scrap(&daemon(cluster, node)));
            sleep(SECOND * 30).await;
            for server in ids {
                assert_eq!(retire(cluster, server, Retirement::Force).await, Ok(()));
            }
            sleep(SECOND * 30).await;

            let file = worker.client.open(id).await.expect("the group has new members");
            assert_eq!(file.buffering(), client::Buffering::Exclusive);
            assert_eq!(file.measure().await.expect("a size is still given").size, 256);
            assert!(matches!(file.read(256, 1).await, Err(Error::Suspect(256))), "it may have been longer");
            accept_losses(cluster).await;
            assert_eq!(file.read(0, 257).await.expect("it is not suspect").len(), 256);
            Ok(())
        });
    }

    #[test]
    fn a_dead_server_is_forced_out_at_no_cost_while_the_rest_know_every_write() {
        for (code, servers, has_restarted) in
            [("2+2", 4, false), ("2+2", 4, true), ("1+2", 4, false), ("8+2", 10, true)]
        {
            passes(1, plan(code, servers, true), async |cluster, workload| {
                let (worker, all) = write_a_file(cluster, workload).await;
                let lost = row(cluster, &all[0]).await.id;
                cluster.scrap(&daemon(cluster, &all[0]));
                all[1..2].iter().filter(|_| has_restarted).for_each(Node::power_off);
                sleep(SECOND * 10).await;
                assert_eq!(retire(cluster, lost, Retirement::Force).await, Ok(()));
                worker.read(0, cluster.plan.span).await.expect("no write can be missing");
                cluster.add(Role::Store);
                Ok(())
            });
        }
    }
}
