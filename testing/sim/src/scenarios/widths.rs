//! Files that grow into groups which their earlier truncates have not reached. The checker judges the calls.

use cue::Cue;
use futures::future::join;
use simhost::Dice;

use crate::cluster::Cluster;
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan};

pub(crate) fn plan(code: &str) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { buffered: false, unit: 16, chunk: 64, span: 3000, ..Plan::quiet(dice, code, 12) }
}

async fn opener(cluster: &Cluster, workload: &Workload, machine: &str) -> Worker {
    let mut worker = workload.worker_on(cluster, &cluster.world.node(machine)).await;
    worker.stripes_widely = true;
    worker.create("a", false).await.expect("all is well");
    worker
}

/// A writer widens its file after a truncate, and then during one. It keeps the file open, so the service has no report.
pub(crate) async fn widen_around_truncates(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (writer, other) =
        (opener(cluster, workload, "writer").await, opener(cluster, workload, "other").await);
    let look = async || join(other.stat(), other.read(0, 3000)).await;
    writer.write(0, 10).await.expect("all is well");
    other.truncate(5).await.expect("all is well");
    writer.write(70, 10).await.expect("all is well");
    look().await;

    let under_the_bar = async {
        cluster.world.next_rare(Cue::BarComplete).await;
        writer.write(200, 10).await
    };
    assert_eq!(join(under_the_bar, other.truncate(0)).await, (Some(()), Some(())));
    writer.write(220, 10).await.expect("all is well");
    look().await;

    writer.write(0, 3000).await.expect("all is well");
    for size in [0, 2900] {
        other.truncate(size).await.expect("all is well");
        look().await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use client::Sequel;
    use client::namespace::Fence;
    use layout::Width;
    use protocol::Generation;
    use protocol::size::Reach;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::scenarios::regressions::{passes, passes_without_relays};
    use crate::traps::{SECOND, servers, set_paths};

    #[test]
    fn no_write_is_lost_or_revived_by_a_truncate_that_missed_its_group() {
        for code in ["1+2", "2+2", "4+2"] {
            passes(2, plan(code), widen_around_truncates);
        }
    }

    #[test]
    fn an_append_that_widens_its_file_is_cut_off_by_exactly_the_truncates_that_overtook_it() {
        passes(2, plan("2+2"), async |cluster, workload| {
            let (writer, other) = (
                opener(cluster, workload, "writer").await.client,
                opener(cluster, workload, "other").await.client,
            );
            for (sizes, expected) in [([0, 200], [0; 8]), ([150, 200], *b"headtail")] {
                let file = writer.create_path("log", Default::default()).await.unwrap();
                file.write(0, &[1; 60]).await.unwrap();
                let turn = file.await_append_turn().await.unwrap();
                let (start, turn) = file.append_in_turn(turn, b"head", Sequel::No).await.unwrap();
                for size in sizes {
                    other.truncate(file.id(), size).await.unwrap();
                }
                let sequel = Sequel::Surely(Reach { end: 64, ..start.unwrap() });
                file.append_in_turn(turn, b"tail", sequel).await.unwrap();
                assert_eq!(file.read(60, 8).await.unwrap(), expected[..], "after truncates to {sizes:?}");
                writer.remove_path("log").await.unwrap();
            }
            Ok(())
        });
    }

    #[test]
    fn writes_reads_and_truncates_cross_from_small_chunks_to_large_ones() {
        passes(
            2,
            |dice| Plan { span: 18_000, ..plan("2+2")(dice) },
            async |cluster, workload| {
                let (worker, dice) = (opener(cluster, workload, "writer").await, cluster.world.dice());
                let edge = layout::SMALL_CHUNKS * 64;
                for _ in 0..20 {
                    worker
                        .write(edge - 200 + dice.range(0..600), dice.range(1..600))
                        .await
                        .expect("all is well");
                    worker.truncate(edge - 100 + dice.range(0..900)).await.expect("all is well");
                    worker.read(edge - 300, 1500).await.expect("all is well");
                }
                Ok(())
            },
        );
    }

    #[test]
    fn a_truncate_reaches_only_the_groups_within_its_files_width() {
        passes(2, plan("2+2"), async |cluster, workload| {
            let worker = opener(cluster, workload, "writer").await;
            let file = worker.open.as_ref().expect("it is open");
            for (size, expected) in [(64, 1), (65, 2), (200, 4), (3000, file.layout().groups.len())] {
                worker.write(0, size).await.expect("all is well");
                worker.truncate(0).await.expect("all is well");
                let mut reached = 0;
                for &group in &file.layout().groups {
                    let outline = worker.client.servers().outline(file.id(), &[group]).await.unwrap();
                    reached += usize::from(outline.generation > Generation::default());
                }
                assert_eq!(reached, expected, "at {size} bytes");
            }
            Ok(())
        });
    }

    #[test]
    fn a_small_file_is_truncated_measured_and_fenced_while_another_group_of_its_layout_is_down() {
        passes(2, plan("2+2"), async |cluster, workload| {
            let worker = opener(cluster, workload, "writer").await;
            worker.write(0, 10).await.expect("all is well");
            sleep(SECOND * 30).await;
            let file = worker.open.as_ref().expect("it is open");
            let members = |group| {
                let group = worker.client.servers().group(group).expect("it came with the open");
                let daemons = cluster.daemons().into_iter();
                let seated =
                    daemons.filter(|it| group.members.iter().any(|member| member.address == it.address()));
                Vec::from_iter(seated.map(|it| it.node.clone()))
            };
            let groups = file.layout().groups_within(Width::All);
            let strangers = |&group| {
                Vec::from_iter(members(group).into_iter().filter(|it| !members(groups[0]).contains(it)))
            };
            let down = groups.iter().map(strangers).find(|it| it.len() >= 2).expect("groups differ");
            down[..2].iter().for_each(|node| node.pause());
            let calls = async {
                worker.truncate(3).await.expect("its group is up");
                assert_eq!(worker.stat().await, Some(3));
                worker.client.meta().call(Fence { file: file.id(), groups: groups.clone() }).await.unwrap();
            };
            timeout(SECOND * 5, calls).await.expect("they need no other group");
            down[..2].iter().for_each(|node| node.resume());
            Ok(())
        });
    }

    #[test]
    fn a_fenced_writer_cannot_write_to_a_group_that_its_fence_has_not_reached() {
        passes_without_relays(2, plan("2+2"), async |cluster, workload| {
            sleep(SECOND * 30).await;
            let mut old = opener(cluster, workload, "old").await;
            old.write(0, 10).await.expect("all is well");
            let others = cluster.daemons().into_iter().map(|it| it.node.clone());
            let (service, node) = (
                Vec::from_iter(others.filter(|it| !servers(cluster).contains(it))),
                [cluster.world.node("old")],
            );
            set_paths(cluster, false, &service, &node);
            sleep(SECOND * 30).await;
            let successor = opener(cluster, workload, "successor").await;
            let file = old.open.take().expect("it is open");
            let rejoin = async {
                sleep(SECOND * 2).await;
                set_paths(cluster, true, &service, &node);
            };
            let (outcome, ()) = join(file.write(100, b"late"), rejoin).await;
            assert!(matches!(outcome, Err(client::Error::Fenced)), "{outcome:?}");
            assert_eq!(successor.stat().await, Some(10));
            Ok(())
        });
    }
}
