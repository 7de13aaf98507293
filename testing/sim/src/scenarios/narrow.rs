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
    use protocol::Header;
    use protocol::cluster::Retirement;
    use simhost::Dice;

    use super::*;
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
                assert!(matches!(&held[..], [one] if one.compacted && one.stripe.code.n() == 10), "{held:?}");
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
}
