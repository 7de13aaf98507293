//! Staged trouble with disks.

use client::Stripes;
use layout::SEALED_BLOCK;
use protocol::namespace::{Permissions, ROOT, Refusal, XattrMode};
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::scenario::demand;
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan, inspection};

/// A file of one chunk at 8+2, whose fragments have eight blocks each.
pub(crate) fn one_large_record(dice: &Dice) -> Plan {
    Plan { unit: 32 << 10, chunk: 256 << 10, span: 256 << 10, ..Plan::quiet(dice, "8+2", 10) }
}

/// Gives four members of a group one bad sector each, in different blocks of the same record. That is two more
/// fragments than the code can lose, so the record survives only if the damaged ones are kept and used.
pub(crate) async fn spoil_four_fragments(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (dice, span, mut worker) = (cluster.world.dice(), cluster.plan.span, workload.worker(cluster).await);
    worker.create("a", false).await.expect("all is well");
    worker.write(0, span).await.expect("all is well");
    sleep(SECOND * 5).await;
    let file = worker.open.as_ref().expect("it was just opened").id();
    let Ok(Stripes::File { layout, groups, .. }) = worker.client.get_stripes(file).await else {
        panic!("it is a file")
    };
    let piece = layout.pieces(0..span).next().expect("the file has a chunk");
    let group = groups.iter().find(|group| group.id == piece.group).expect("the chunk has a group");
    for (seat, block) in group.code.seats().skip(dice.range(0..=6)).zip([0, 2, 4, 6]) {
        let fragment = inspection::first_fragment(cluster, group, seat, file, &piece).await;
        let daemon =
            cluster.daemons().into_iter().find(|daemon| daemon.address() == group.member(seat).address);
        make_unreadable(
            &daemon.expect("every member runs").node,
            &fragment,
            block * SEALED_BLOCK + SEALED_BLOCK / 2,
        );
    }
    // The damage is met first by the reader, or by the scrubbers and the peers that heal.
    sleep(SECOND * dice.pick(&[0, 60])).await;
    let read = demand(cluster, "a read of the damaged record", worker.read(0, span)).await?;
    read.ok_or_else(|| Failure::Error("the damaged record cannot be read".into()))
}

/// Spoils the sector that holds byte `at` of a fragment.
pub(crate) fn make_unreadable(node: &Node, fragment: &[u8], at: usize) {
    let find = |(path, _): (String, u64)| {
        let start = node.contents(&path)?.windows(fragment.len()).position(|bytes| bytes == fragment)?;
        Some((path, start))
    };
    let (path, start) = node.files().into_iter().find_map(find).expect("the fragment is on the disk");
    assert!(node.make_unreadable(&path, (start + at) as u64));
}

pub(crate) fn six_servers(dice: &Dice) -> Plan {
    Plan::quiet(dice, "2+2", 6)
}

/// Gives every daemon a disk of 4 MiB, and fills them with extended attributes. That must end in ENOSPC, and after a
/// power cut it must be possible to delete them all, and to start again.
pub(crate) async fn fill_the_voters(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let client = workload.worker(cluster).await.client;
    cluster.daemons().iter().for_each(|daemon| daemon.node.set_capacity(4 << 20));
    sleep(SECOND * 2).await;
    let grow = async |number: u32| {
        let directory = client.mkdir(ROOT, number.to_string().as_bytes(), Permissions::default()).await?;
        client.set_xattr(directory.id, b"user.large", &[1; 8000], XattrMode::Create).await
    };
    let mut made = 0;
    loop {
        match demand(cluster, "room or ENOSPC", grow(made)).await? {
            Ok(()) => made += 1,
            Err(client::Error::Refused(Refusal::NoSpace)) if made > 0 => break,
            Err(error) => return Err(Failure::Error(format!("after {made} directories: {error}"))),
        }
    }
    cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
    for number in 0..made {
        let removed = demand(cluster, "a delete", client.rmdir(ROOT, number.to_string().as_bytes())).await?;
        removed.map_err(|error| Failure::Error(format!("a delete failed: {error}")))?;
    }
    sleep(SECOND * 10).await;
    let grown = demand(cluster, "a create", grow(made + 1)).await?;
    cluster.daemons().iter().for_each(|daemon| daemon.node.set_capacity(Node::DEFAULT_CAPACITY));
    grown.map_err(|error| Failure::Error(format!("the room has not come back: {error}")))
}

#[cfg(test)]
mod tests {
    use cue::Cue;
    use protocol::quorum::MemberState;
    use protocol::status::{Health, ServerState};
    use simhost::{Latency, Spoil};

    use super::*;
    use crate::scenarios::regressions::{fill, passes};
    use crate::traps::{after_intent, servers, set_paths};

    fn with_a_spare(dice: &Dice) -> Plan {
        Plan::quiet(dice, "2+2", 7)
    }

    #[test]
    fn voters_that_attributes_have_filled_can_be_emptied() {
        passes(6, six_servers, fill_the_voters);
    }

    /// The member misses the record, and hears of it only after the read. No scrubber has begun by the end.
    #[test]
    fn a_bad_sector_that_a_reader_met_in_a_staged_fragment_is_healed() {
        let plan = |dice: &Dice| Plan { shrunken: false, ..one_large_record(dice) };
        passes(4, plan, async |cluster, workload| {
            let (span, machine) = (cluster.plan.span, cluster.world.node("writer"));
            let mut worker = workload.worker_on(cluster, &machine).await;
            // This connects it to every member.
            worker.create("b", false).await.expect("all is well");
            worker.write(0, span).await.expect("all is well");
            sleep(SECOND * 2).await;
            worker.unlink("b").await.expect("all is well");
            worker.create("a", false).await.expect("all is well");
            let file = worker.open.as_ref().expect("it was just opened").id();
            let Ok(Stripes::File { layout, groups, .. }) = worker.client.get_stripes(file).await else {
                panic!("it is a file")
            };
            let piece = layout.pieces(0..span).next().expect("the file has a chunk");
            let group = groups.iter().find(|group| group.id == piece.group).expect("the chunk has a group");
            let seats = [layout::Seat(0), layout::Seat(1)];
            let victim =
                cluster.daemons().into_iter().find(|it| it.address() == group.member(seats[0]).address);
            let victim = [victim.expect("every member runs").node.clone()];
            let mut others = [servers(cluster), vec![machine.clone()]].concat();
            others.retain(|node| *node != victim[0]);
            let cut_off = || set_paths(cluster, false, &victim, &others);
            after_intent(cluster, &machine, worker.write(0, span), cut_off).await.expect("one can be spared");
            sleep(SECOND * 4).await;
            let read = || inspection::staged_fragment(cluster, group, seats, file, &piece);
            let fragment = read().await.expect("it has been staged");
            make_unreadable(&victim[0], &fragment, fragment.len() / 2);
            assert!(read().await.is_err());
            set_paths(cluster, true, &victim, &others);
            sleep(SECOND * 5).await;
            assert_eq!(read().await, Ok(fragment));
            Ok(())
        });
    }

    /// A member that had merely restarted would count as a witness, and could deny a write that it has acknowledged.
    #[test]
    fn a_server_that_has_lost_a_batch_is_blank_until_it_has_caught_up_even_if_it_restarts() {
        let plan = |dice: &Dice| Plan { shrunken: false, grace: SECOND * 600, ..six_servers(dice) };
        passes(4, plan, async |cluster, workload| {
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            sleep(SECOND * 30).await;
            let file = worker.open.as_ref().expect("it was just opened").id();
            let first_group = async |client: &client::Client| match client.get_stripes(file).await {
                Ok(Stripes::File { layout, groups, .. }) => {
                    groups.into_iter().find(|group| group.id == layout.first_group()).expect("it is listed")
                }
                _ => panic!("it is a file"),
            };
            let (group, seat) = (first_group(&worker.client).await, layout::Seat(0));
            let victim = cluster.daemons().into_iter().find(|it| it.address() == group.member(seat).address);
            let victim = victim.expect("every member runs");
            for offset in 0..8 {
                worker.write(offset, 1).await.expect("all is well");
            }
            victim.node.kill();
            victim.rots.set(true);
            let mut paths = victim.node.files().into_iter().map(|(path, _)| path);
            let log = paths.rfind(|path| path.contains("/records/") && path.ends_with(".log"));
            let log = log.expect("it has a log");
            // Each of these blocks holds the first copy of one batch, and the second copy of the batch before.
            for &block in victim.node.used_blocks(&log).iter().rev().skip(3).take(3) {
                victim.node.spoil(&log, block, Spoil::Zeros);
            }
            let alone = [victim.node.clone()];
            let peers = Vec::from_iter(servers(cluster).into_iter().filter(|node| *node != victim.node));
            set_paths(cluster, false, &alone, &peers);
            for _ in 0..2 {
                sleep(SECOND * 20).await;
                assert_eq!(cluster.world.count_rare(Cue::LogSalvaged), 1);
                let group = first_group(&workload.worker(cluster).await.client).await;
                assert_eq!(inspection::standing(cluster, &group, seat, file).await, Ok(MemberState::Blank));
                victim.node.power_off();
            }
            set_paths(cluster, true, &alone, &peers);
            Ok(())
        });
    }

    #[test]
    fn an_idle_server_whose_disk_hangs_is_named_and_replaced() {
        passes(8, with_a_spare, async |cluster, workload| {
            fill(workload).await;
            let victim = cluster.world.dice().pick(&servers(cluster));
            victim.set_disk_hung(true);
            sleep(SECOND * 90).await;
            let status = inspection::status(cluster).await.expect("the service answers");
            let hung: Vec<_> = status.servers.iter().filter(|server| server.hung).collect();
            let [server] = hung[..] else { panic!("{hung:?}") };
            assert!(server.address.starts_with(&**victim.name()) && !server.votes, "{server:?}");
            assert_eq!((server.state, status.health), (ServerState::Replaced, Health::Ok));
            victim.set_disk_hung(false);
            Ok(())
        });
    }

    #[test]
    fn a_server_whose_disk_takes_seconds_over_everything_keeps_its_seats() {
        passes(4, with_a_spare, async |cluster, workload| {
            let victim = &servers(cluster)[0];
            victim.set_disk_latency(Latency { usual: 3000, slow_share: 0.2, slow: 10_000 });
            tokio::select! {
                biased;
                _ = cluster.world.next_rare(Cue::Replace) => panic!("a slow server was replaced"),
                () = async { for _ in 0..20 { fill(workload).await } } => {}
            }
            victim.set_disk_latency(Latency::QUICK);
            Ok(())
        });
    }

    #[test]
    fn nothing_is_lost_when_every_disk_hangs_at_once() {
        passes(
            4,
            |dice| Plan { gentle: false, ..with_a_spare(dice) },
            async |cluster, workload| {
                fill(workload).await;
                workload.burst();
                sleep(cluster.world.dice().millis(0..=30)).await;
                cluster.daemons().iter().for_each(|daemon| daemon.node.set_disk_hung(true));
                sleep(SECOND * 120).await;
                cluster.daemons().iter().for_each(|daemon| daemon.node.set_disk_hung(false));
                Ok(())
            },
        );
    }

    #[test]
    fn four_bad_sectors_in_different_blocks_of_one_record_are_read_around_and_healed() {
        passes(6, one_large_record, spoil_four_fragments);
    }
}
