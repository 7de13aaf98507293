//! Staged troubles for a file that is written in order. Nobody may read zeros from it.

use futures::FutureExt;
use futures::future::join;
use simhost::Dice;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::traps::{SECOND, servers};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan};

/// So many servers that one group can be out of reach, and others not.
pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { grace: SECOND * 600, span: 8192, ..Plan::quiet(dice, "2+2", 12) }
}

/// Writes from `start` to the end of the span, while the first chunk's group is out of reach. Then the machine dies.
async fn die_in_write(cluster: &Cluster, writer: &Worker, start: u64) {
    let (machine, file) = (cluster.world.node("writer"), writer.open.as_ref().expect("it is open"));
    file.widen(layout::MAX_FILE_SIZE).await.expect("all is well");
    let group =
        writer.client.servers().group(file.layout().piece_at(start).group).expect("it came with the open");
    let mut members = servers(cluster);
    members.retain(|server| group.server_at(&format!("{}:1", server.name())).is_some());
    members[..3].iter().for_each(|member| cluster.world.cut(&machine, member));
    let write = async {
        writer.write(start, cluster.plan.span - start).await?;
        writer.sync().await
    };
    assert!(timeout(SECOND * 2, write).await.is_err(), "it is held up");
    machine.power_off();
}

async fn has_no_zeros(cluster: &Cluster, reader: &Worker) -> Result<(), Failure> {
    let bytes = reader.open.as_ref().expect("it is open").read(0, cluster.plan.span as usize).await;
    match bytes.expect("the servers are up").contains(&0) {
        true => Err(Failure::Error("a file that was written in order has zeros".into())),
        false => Ok(()),
    }
}

/// The follower reads while the write is held up, and again when it has failed.
async fn write_and_follow(
    cluster: &Cluster,
    writer: &Worker,
    follower: &Worker,
    start: u64,
) -> Result<(), Failure> {
    let meanwhile = sleep(SECOND).then(|()| has_no_zeros(cluster, follower));
    join(die_in_write(cluster, writer, start), meanwhile).await.1?;
    sleep(SECOND * 60).await;
    has_no_zeros(cluster, follower).await
}

async fn writer_and_follower(cluster: &Cluster, workload: &Workload) -> (Worker, Worker) {
    let mut writer = workload.worker_on(cluster, &cluster.world.node("writer")).await;
    let mut follower = workload.worker(cluster).await;
    writer.create("a", false).await.expect("all is well");
    follower.create("a", false).await.expect("all is well");
    (writer, follower)
}

pub(crate) async fn first_chunk_is_held_up(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (writer, follower) = writer_and_follower(cluster, workload).await;
    writer.write(0, 10).await.expect("all is well");
    write_and_follow(cluster, &writer, &follower, 10).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::passes;
    use cue::Cue;

    #[test]
    fn a_call_whose_first_chunk_is_held_up_shows_no_zeros_and_leaves_none() {
        passes(6, plan, first_chunk_is_held_up);
    }

    #[test]
    fn a_writer_that_has_not_heard_of_a_truncate_shows_no_zeros_either() {
        passes(6, plan, async |cluster, workload| {
            let (writer, follower) = writer_and_follower(cluster, workload).await;
            writer.write(0, cluster.plan.span).await.expect("all is well");
            follower.truncate(0).await.expect("all is well");
            write_and_follow(cluster, &writer, &follower, 0).await
        });
    }

    #[test]
    fn a_node_that_dies_with_buffered_writes_leaves_no_zeros() {
        passes(
            6,
            |dice| Plan { buffered: true, ..plan(dice) },
            async |cluster, workload| {
                let mut writer = workload.worker_on(cluster, &cluster.world.node("writer")).await;
                writer.create("a", false).await.expect("all is well");
                assert_eq!(
                    writer.open.as_ref().expect("it is open").buffering(),
                    client::Buffering::Exclusive
                );
                die_in_write(cluster, &writer, 0).await;
                let mut reader = workload.worker(cluster).await;
                reader.create("a", false).await.expect("it outwaits the lease");
                has_no_zeros(cluster, &reader).await
            },
        );
    }

    #[test]
    fn a_long_call_lands_its_records_together_unless_it_extends_the_file_from_its_end() {
        passes(2, plan, async |cluster, workload| {
            let (span, client) = (cluster.plan.span as usize, workload.worker(cluster).await.client);
            let file = client.create_path("long", Default::default()).await.expect("all is well");
            client.unlink(client::namespace::ROOT, b"long").await.expect("all is well");
            cluster.world.set_latency(simhost::Latency { usual: 20, ..simhost::Latency::QUICK });
            let time = async |offset: usize| {
                let began = cluster.world.elapsed();
                file.write_all(offset as u64, &vec![1; span * 2]).await.expect("all is well");
                cluster.world.elapsed() - began
            };
            let (in_order, beyond_the_end, inside) =
                (time(0).await, time(span * 4).await, time(span * 2).await);
            assert!(
                beyond_the_end * 2 < in_order && inside * 2 < in_order,
                "{in_order:?} {beyond_the_end:?} {inside:?}"
            );
            Ok(())
        });
    }

    #[test]
    fn ranks_that_write_unaligned_slabs_of_a_new_file_neither_queue_nor_send_a_record_twice() {
        passes(2, plan, async |cluster, workload| {
            let (slab, mut ranks) = (cluster.plan.chunk as usize * 160 + 7, Vec::new());
            for rank in 0..8 {
                let machine = cluster.world.node(&format!("rank{rank}"));
                let client = workload.worker_on(cluster, &machine).await.client;
                let file = client.create_path("checkpoint", Default::default()).await.expect("all is well");
                ranks.push((client, file));
            }
            let alone = ranks[0].0.create_path("alone", Default::default()).await.expect("all is well");
            cluster.world.set_latency(simhost::Latency { usual: 20, ..simhost::Latency::QUICK });
            let (bytes, began) = (vec![1; slab], cluster.world.elapsed());
            alone.write_all(0, &bytes).await.expect("all is well");
            let in_order = cluster.world.elapsed() - began;

            let write = async |(rank, (_, file)): (usize, &(_, client::Handle))| {
                file.write_all((rank * slab) as u64, &bytes).await.expect("all is well");
                cluster.world.elapsed() - began - in_order
            };
            let times = futures::future::join_all(ranks.iter().enumerate().map(write)).await;
            // Even the first rank, which extends the file from its end until it looks at the size again.
            assert!(times.iter().all(|&time| time * 2 < in_order), "{times:?}, against {in_order:?}");
            for path in [Cue::SecondRound, Cue::ReaderWaitsForASettler, Cue::NewEpochToSettle] {
                assert_eq!(cluster.world.count_rare(path), 0, "{path}");
            }
            for name in ["checkpoint", "alone"] {
                ranks[0].0.unlink(client::namespace::ROOT, name.as_bytes()).await.expect("all is well");
            }
            for (client, _) in ranks {
                client.shutdown().await;
            }
            Ok(())
        });
    }
}
