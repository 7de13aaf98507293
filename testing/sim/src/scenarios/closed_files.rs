//! The sizes and times that the service keeps for closed files. They must be what measuring would give.

use client::namespace::{Access, OpenOptions};
use client::{Client, Handle};
use protocol::FileId;
use simhost::Dice;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan};

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { buffered: false, ..Plan::quiet(dice, "2+2", 8) }
}

async fn client(cluster: &Cluster, workload: &Workload, name: &str) -> Client {
    workload.worker_on(cluster, &cluster.world.node(name)).await.client
}

async fn open(client: &Client) -> Handle {
    client.create_path("closed", OpenOptions::default()).await.expect("all is well")
}

/// Demands that `stat` agrees with the servers, once closes have been heard. Returns whether the inode had the size.
async fn agrees(observer: &Client, id: FileId) -> Result<bool, Failure> {
    sleep(SECOND).await;
    let shown = observer.stat(id).await.expect("all is well");
    let contents = observer.contents(id).await.expect("all is well").expect("it is a file");
    let file = observer.open_for(id, Access::READ).await.expect("all is well");
    let measure = file.file().measure().await.expect("all is well");
    let measured =
        contents.measured(observer.describe(id).await.expect("all is well"), measure.size, measure.written);
    match shown == measured {
        true => Ok(contents.closed.is_some()),
        false => Err(Failure::Error(format!("stat gives {shown:?}, and the servers {measured:?}"))),
    }
}

/// A write lands after its file's last close, and then a writer dies with the file open.
pub(crate) async fn writers_end_with_no_report(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (observer, writer) =
        (client(cluster, workload, "observer").await, client(cluster, workload, "writer").await);
    let file = open(&writer).await;
    let (id, late) = (file.id(), file.file().write(100, b"late"));
    drop(file);
    sleep(SECOND).await;
    late.await.expect("all is well");
    agrees(&observer, id).await?;

    observer.truncate(id, 5).await.expect("all is well");
    assert!(agrees(&observer, id).await?, "a truncate makes the size known again");
    let file = open(&writer).await;
    file.write(3000, b"last words").await.expect("all is well");
    cluster.world.node("writer").kill();
    sleep(SECOND * 30).await;
    agrees(&observer, id).await?;
    drop(open(&observer).await);
    agrees(&observer, id).await?;
    observer.remove_path("closed").await.expect("all is well");
    Ok(())
}

#[cfg(test)]
mod tests {
    use client::namespace::{Changes, SetTime, Time};

    use super::*;
    use crate::scenarios::regressions::passes;
    use crate::traps::{servers, set_paths};

    #[test]
    fn a_file_is_measured_again_after_a_late_write_or_a_lapse() {
        passes(2, plan, writers_end_with_no_report);
    }

    #[test]
    fn a_file_that_many_have_written_and_closed_has_its_size_and_times_without_the_servers() {
        passes(4, plan, async |cluster, workload| {
            let (dice, observer, mut ranks) =
                (cluster.world.dice(), client(cluster, workload, "observer").await, Vec::new());
            for name in ["a", "b", "c"] {
                ranks.push((client(cluster, workload, name).await, None));
            }
            let id = open(&observer).await.id();
            for _ in 0..60 {
                let (rank, slot) = &mut ranks[dice.range(0..=2)];
                let (file, offset) = (open(rank).await, dice.range(0..=20_000));
                let mtime = Some(SetTime::At(Time { seconds: offset as i64, nanos: 0 }));
                match dice.range(0..=5) {
                    0 => observer.truncate(id, offset).await.unwrap(),
                    1 => file.extend(offset).await.unwrap(),
                    2 => {
                        _ = observer
                            .set_attributes(id, Changes { mtime, ..Changes::default() })
                            .await
                            .unwrap()
                    }
                    _ => file.write(offset, b"slab").await.unwrap(),
                }
                *slot = dice.chance(0.3).then_some(file);
                assert_eq!(agrees(&observer, id).await?, ranks.iter().all(|(_, slot)| slot.is_none()));
            }
            ranks.iter_mut().for_each(|(_, slot)| *slot = None);
            sleep(SECOND).await;
            let (shown, stranger) =
                (observer.stat(id).await.unwrap(), client(cluster, workload, "stranger").await);
            set_paths(cluster, false, &servers(cluster), &[cluster.world.node("stranger")]);
            assert_eq!(stranger.stat(id).await.unwrap(), shown);
            set_paths(cluster, true, &servers(cluster), &[cluster.world.node("stranger")]);
            observer.remove_path("closed").await.unwrap();
            Ok(())
        });
    }
}
