//! Small writes, which live on their group's core alone. At 8+2 that is the first five seats.

use futures::future::join_all;
use tokio::time::sleep;

use crate::Failure;
use crate::cluster::Cluster;
use crate::scenarios::props::write_a_file;
use crate::traps::{SECOND, set_paths};
use crate::workload::{Worker, Workload};

const SMALL: u64 = 32;

async fn overwrite_in_small_calls(cluster: &Cluster, worker: &Worker) {
    for offset in (0..cluster.plan.span).step_by(SMALL as usize) {
        worker.write(offset, SMALL).await.expect("enough members are up");
    }
}

/// The other five members have only the older, wide record.
pub(crate) async fn read_without_the_core(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (writer, all) = write_a_file(cluster, workload).await;
    let machine = [cluster.world.node("reader")];
    let mut reader = workload.worker_on(cluster, &machine[0]).await;
    reader.create("a", false).await.expect("all is well");
    reader.stat().await;
    set_paths(cluster, false, &machine, &all[..5]);
    // A compaction needs every member, and would bring the new bytes to them all.
    all[9].pause();
    overwrite_in_small_calls(cluster, &writer).await;
    join_all((0..8).map(|unit| reader.read(unit * 16, 16))).await;
    all[9].resume();
    set_paths(cluster, true, &machine, &all[..5]);
    sleep(SECOND * 30).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use client::namespace::{Place, ROOT, Recode};
    use cue::Cue;
    use protocol::Header;
    use protocol::cluster::{AddCode, Retirement};
    use simhost::{Dice, Latency, Node};
    use tokio::time::{Instant, timeout};

    use super::*;
    use crate::scenarios::disks::make_unreadable;
    use crate::scenarios::props::{daemon, retire, row};
    use crate::scenarios::regressions::passes;
    use crate::scenarios::serving::plan;
    use crate::{Plan, inspection};

    /// Each member's records of the file's first chunk, by seat.
    async fn records(cluster: &Cluster, worker: &Worker) -> Vec<Vec<Header>> {
        let file = worker.open.as_ref().expect("it is open").id();
        let Ok(client::Stripes::File { layout, groups, .. }) = worker.client.get_stripes(file).await else {
            panic!("it is a file");
        };
        let piece = layout.pieces(0..layout.chunk.into()).next().expect("a chunk is not empty");
        let group = groups.iter().find(|it| it.id == piece.group).expect("its groups are listed");
        inspection::records(cluster, group, file, &piece).await
    }

    #[test]
    fn members_outside_the_core_give_no_bytes_that_a_narrow_record_has_replaced() {
        passes(2, plan("8+2", 10, true), read_without_the_core);
    }

    #[test]
    fn small_writes_stay_in_the_core_and_outlive_the_loss_of_m_of_its_members() {
        passes(2, plan("8+2", 12, true), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            worker.truncate(0).await.expect("all is well");
            worker.write(5, SMALL).await.expect("all is well");
            sleep(SECOND * 60).await;
            let counts = async || Vec::from_iter(records(cluster, &worker).await.iter().map(Vec::len));
            assert_eq!(counts().await, [1, 1, 1, 1, 1, 0, 0, 0, 0, 0]);

            all[1..3].iter().for_each(|node| cluster.scrap(&daemon(cluster, node)));
            all[0].power_off();
            sleep(SECOND * 20).await;
            worker.read(0, 256).await.expect("three fragments are left");
            inspection::await_health(cluster).await?;
            assert_eq!(counts().await, [1, 1, 1, 1, 1, 0, 0, 0, 0, 0]);
            let report = fsck::check(&worker.client, "/", |_| {}).await.expect("the service is up");
            assert_eq!(report.problems, []);
            Ok(())
        });
    }

    #[test]
    fn the_scrubber_has_bad_sectors_in_a_narrow_record_healed() {
        let plan = |dice: &Dice| Plan {
            unit: 4096,
            chunk: 1 << 19,
            span: 1 << 19,
            compact_after: SECOND * 3600,
            ..plan("8+2", 10, true)(dice)
        };
        passes(2, plan, async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            worker.truncate(0).await.expect("all is well");
            // The first writer's small writes stay wide, because it has made a large one.
            let mut worker = workload.worker_on(cluster, &cluster.world.node("small")).await;
            worker.create("a", false).await.expect("all is well");
            worker.write(0, 12_000).await.expect("all is well");
            sleep(SECOND * 10).await;
            let counts = Vec::from_iter(records(cluster, &worker).await.iter().map(Vec::len));
            assert_eq!(counts, [1, 1, 1, 1, 1, 0, 0, 0, 0, 0]);
            let file = worker.open.as_ref().expect("it is open");
            let piece = file.layout().pieces(0..12_000).next().expect("it has a chunk");
            let group = worker.client.servers().group(piece.group).expect("it came with the open");
            // Nobody reads between the rounds, and together they spoil more fragments than the code can lose.
            for seats in [0..2, 2..4] {
                let found = cluster.world.count_rare(Cue::UnreadableFragment);
                for seat in seats.map(layout::Seat) {
                    let fragment = inspection::first_fragment(cluster, &group, seat, file.id(), &piece).await;
                    make_unreadable(&all[usize::from(seat.0)], &fragment, 2000);
                }
                sleep(SECOND * 120).await;
                assert!(cluster.world.count_rare(Cue::UnreadableFragment) >= found + 2);
                inspection::await_health(cluster).await?;
            }
            worker.read(0, 12_000).await.expect("it is healed");
            Ok(())
        });
    }

    #[test]
    fn compaction_makes_one_wide_record_of_narrow_ones_and_of_the_wide_one_beneath() {
        let plan =
            |dice: &Dice| Plan { unit: 4096, chunk: 1 << 19, span: 1 << 19, ..plan("8+2", 10, true)(dice) };
        passes(1, plan, async |cluster, workload| {
            let (worker, _) = write_a_file(cluster, workload).await;
            for nth in 0..25 {
                worker.write(nth * 20_000, 20_000).await.expect("all is well");
            }
            worker.read(0, cluster.plan.span).await.expect("all is well");
            sleep(SECOND * 300).await;
            for held in records(cluster, &worker).await {
                assert!(
                    matches!(&held[..], [one] if one.is_compaction() && one.stripe.code.n() == 10),
                    "{held:?}"
                );
            }
            worker.read(0, cluster.plan.span).await.expect("all is well");
            Ok(())
        });
    }

    /// Narrow records alone would leave the lost record in place, and its group degraded for good.
    #[test]
    fn small_writes_over_a_wide_record_that_is_lost_bring_health_back() {
        passes(1, plan("8+2", 13, true), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let lost = join_all(all[7..10].iter().map(async |node| row(cluster, node).await.id)).await;
            all[7..10].iter().for_each(|node| cluster.scrap(&daemon(cluster, node)));
            sleep(SECOND * 30).await;
            for server in lost {
                assert_eq!(retire(cluster, server, Retirement::Force).await, Ok(()));
            }
            sleep(SECOND * 60).await;
            overwrite_in_small_calls(cluster, &worker).await;
            inspection::await_health(cluster).await
        });
    }

    /// Whichever of the two is read first must stay.
    #[test]
    fn a_wide_and_a_narrow_offer_that_meet_in_one_seat_are_decided_when_its_disk_is_lost() {
        passes(2, plan("8+2", 11, true), async |cluster, workload| {
            let (reader, all) = write_a_file(cluster, workload).await;
            for (name, length, unreached) in [("wide", 256, &all[3..5]), ("narrow", SMALL, &all[..2])] {
                let machine = [cluster.world.node(name)];
                let mut writer = workload.worker_on(cluster, &machine[0]).await;
                writer.create("a", false).await.expect("all is well");
                writer.write(256 - length, length).await.expect("all is well");
                set_paths(cluster, false, &machine, unreached);
                assert!(timeout(SECOND / 2, writer.write(0, length)).await.is_err(), "k are too few");
                machine[0].power_off();
                machine[0].reset_connections(1.0);
            }
            cluster.scrap(&daemon(cluster, &all[2]));
            for _ in 0..2 {
                sleep(SECOND * 60).await;
                reader.read(0, 256).await.expect("one loss leaves nothing in doubt");
                all.iter().for_each(Node::power_off);
            }
            Ok(())
        });
    }

    /// A write needs six of the nine, and so one of the slow ones, twice. It must not queue behind their backlogs.
    #[test]
    fn three_slow_members_and_a_dead_one_in_one_core_cost_a_write_two_slow_rounds() {
        passes(1, plan("16+4", 20, true), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let piece = worker.open.as_ref().expect("it is open").layout().piece_at(256);
            let group = worker.client.servers().group(piece.group).expect("it came with the open");
            let is_bad = |node: &&Node| {
                group.members[..4].iter().any(|it| it.address == daemon(cluster, node).address())
            };
            let bad = Vec::from_iter(all.iter().filter(is_bad));
            bad.iter().for_each(|node| node.set_link_latency(Some(Latency { usual: 100, ..Latency::QUICK })));
            bad[0].pause();
            for nth in 0..60 {
                let began = Instant::now();
                worker.write(256 + nth % 8, SMALL).await.expect("eight members are up");
                assert!(nth < 10 || began.elapsed() < SECOND, "a write took {:?}", began.elapsed());
            }
            worker.read(256, 2 * SMALL).await.expect("eight members are up");
            bad[0].resume();
            bad.iter().for_each(|node| node.set_link_latency(None));
            Ok(())
        });
    }

    #[test]
    fn a_file_of_both_kinds_is_checked_read_without_m_members_and_migrated() {
        let plan = |dice: &Dice| Plan { compact_after: SECOND * 3600, ..plan("8+2", 10, true)(dice) };
        passes(1, plan, async |cluster, workload| {
            let (client, code) =
                (workload.worker(cluster).await.client, "4+2".parse().expect("it is a code"));
            let file = client.create_path("f", Default::default()).await.expect("all is well");
            let mut bytes = vec![255; 3000];
            file.write_all(0, &bytes).await.expect("all is well");
            for at in (7..2900).step_by(61) {
                bytes[at..at + 40].fill(at as u8);
                file.write(at as u64, &bytes[at..at + 40]).await.expect("all is well");
            }
            assert!(cluster.world.count_rare(Cue::NarrowRecord) > 40);
            sleep(SECOND * 5).await;
            assert_eq!(fsck::check(&client, "/", |_| {}).await.expect("the service is up").problems, []);
            for pair in crate::traps::servers(cluster).chunks(2) {
                set_paths(cluster, false, pair, &[cluster.world.node("admin")]);
                assert!(file.read(0, 3000).await.expect("k members answer") == bytes);
                set_paths(cluster, true, pair, &[cluster.world.node("admin")]);
            }
            let order = Recode { id: file.id(), names: vec![Place::new(ROOT, b"f")], code };
            drop(file);
            cluster.service().call(AddCode(code)).await.expect("the service is up").expect("the code fits");
            sleep(SECOND * 30).await;
            assert!(client.recode(order, |_| {}).await.expect("all is well"));
            let copy = client.open_path("f").await.expect("it exists");
            assert!(copy.read(0, 3001).await.expect("all is well") == bytes);
            client.remove_path("f").await.expect("it exists");
            Ok(())
        });
    }

    #[test]
    fn writes_turn_wide_before_narrow_records_have_taken_much_of_the_free_room() {
        let plan = |dice: &Dice| Plan {
            unit: 4096,
            chunk: 1 << 18,
            shrunken: false,
            compact_after: SECOND * 3600,
            ..plan("8+2", 10, true)(dice)
        };
        passes(1, plan, async |cluster, workload| {
            let (client, servers) = (workload.worker(cluster).await.client, crate::traps::servers(cluster));
            servers.iter().for_each(|node| node.set_capacity(16 << 20));
            sleep(SECOND * 5).await;
            let (free, row) = (client.statfs().await.expect("the service is up").free, vec![1; 32 << 10]);
            let file = client.create_path("f", Default::default()).await.expect("it fits");
            for offset in (0..free / 6).step_by(row.len()) {
                file.write(offset, &row).await.expect("it fits");
            }
            let narrow = cluster.world.count_rare(Cue::NarrowRecord) * row.len() as u64;
            assert!((free / 100..free / 16).contains(&narrow), "{narrow} of {free} bytes");
            client.remove_path("f").await.expect("it exists");
            servers.iter().for_each(|node| node.set_capacity(Node::DEFAULT_CAPACITY));
            Ok(())
        });
    }
}
