//! The sizes and times that the service keeps for closed files. They must be what measuring would give.

use std::rc::Rc;

use client::namespace::{Access, Attributes, OpenOptions};
use client::{Client, Handle};
use futures::future::join_all;
use protocol::history::Stamp;
use protocol::meta::{Answer, Ask, Question};
use protocol::{FileId, wire};
use simhost::Dice;
use tokio::time::{sleep, timeout};
use transport::{Link, Message, Service};

use crate::cluster::{Cluster, DIR, Daemon, Role};
use crate::traps::{SECOND, set_paths};
use crate::workload::Workload;
use crate::{Failure, Plan, inspection};

const NEW_SIZE: u64 = 100;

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
    let shown = Attributes { allocated: None, ..observer.stat(id).await.expect("all is well") };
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

/// Enough servers that names go on without those that know of the last open.
pub(crate) fn large_plan(dice: &Dice) -> Plan {
    Plan { servers: 24, grace: SECOND * 600, ..plan(dice) }
}

pub(crate) async fn a_restore_forgets_a_writer(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    a_restore_forgets(cluster, workload, async |client, id| {
        let file = client.open(id).await.expect("all is well");
        file.write(NEW_SIZE - 4, b"more").await.expect("all is well");
    })
    .await
}

pub(crate) async fn a_restore_forgets_a_truncate(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    a_restore_forgets(cluster, workload, async |client, id| {
        client.truncate(id, NEW_SIZE).await.expect("all is well")
    })
    .await
}

/// Every voter is put back to before `resize`, while its client and each server whose stamp could show that are silent.
async fn a_restore_forgets(
    cluster: &Cluster,
    workload: &Workload,
    resize: impl AsyncFn(&Client, FileId),
) -> Result<(), Failure> {
    let writer = client(cluster, workload, "writer").await;
    let id = open(&writer).await.id();
    // The quickest servers keep the stamps of opens. A short pause leaves the voters out of those.
    let voters = writer.meta().directory().borrow().clone().expect("it has been answered").voters;
    let votes = |daemon: &Rc<Daemon>| voters.iter().any(|voter| voter.address == daemon.address());
    for voter in cluster.with_role(Role::Store).into_iter().filter(votes) {
        sleep(SECOND).await;
        voter.node.pause();
        drop(open(&writer).await);
        voter.node.resume();
    }
    // In some seeds a round of heartbeats falls into the change, and tells every server of it.
    sleep(SECOND * 10 + SECOND * cluster.world.dice().range(0..100) / 100).await;
    let copies = Vec::from_iter(cluster.daemons().iter().map(|daemon| daemon.node.snapshot()));
    let before = stamps(cluster).await;
    resize(&writer, id).await;
    cluster.world.node("writer").kill();
    cluster.with_role(Role::Meta)[0].node.power_off();
    let (after, mut silent) = (stamps(cluster).await, Vec::new());
    for (index, daemon) in cluster.with_role(Role::Store).iter().enumerate() {
        silent.extend((before[index] != after[index]).then(|| daemon.node.clone()));
    }
    let mut everyone = Vec::from_iter(cluster.daemons().iter().map(|daemon| daemon.node.clone()));
    everyone
        .iter()
        .zip(&copies)
        .for_each(|(node, copy)| node.restore_directory(copy, &format!("{DIR}/voter")));
    everyone.push(cluster.world.node("observer"));
    set_paths(cluster, false, &silent, &everyone);
    // By then the new leader has heard all the others.
    sleep(SECOND * 30).await;

    let shown =
        timeout(SECOND * 60, async { client(cluster, workload, "observer").await.stat(id).await }).await;
    set_paths(cluster, true, &silent, &everyone);
    cluster.world.node("observer").kill();
    if let Ok(Ok(Attributes { size, .. })) = shown
        && size != NEW_SIZE
    {
        return Err(Failure::Error(format!("stat gives {size} bytes, and the file has {NEW_SIZE}")));
    }
    sleep(SECOND * 30).await;
    inspection::await_health(cluster).await?;
    let latecomer = client(cluster, workload, "latecomer").await;
    assert_eq!(latecomer.stat(id).await.expect("all is well").size, NEW_SIZE);
    latecomer.remove_path("closed").await.expect("all is well");
    Ok(())
}

/// What each storage server has last heard of the service's history.
async fn stamps(cluster: &Cluster) -> Vec<Option<Stamp>> {
    let question = wire::encode(&Ask { knows: None, seen: None, question: Question::LastStamp });
    let ask = async |daemon: Rc<Daemon>| {
        let link = Link::new(&cluster.console, &daemon.address(), Service::Meta, cluster.key.clone().into());
        let reply = link.call(Message::new(question.clone())).await.expect("it is up");
        let answer: Answer = wire::decode(&reply.head).expect("it is an answer");
        wire::decode(&answer.reply).expect("it is a stamp")
    };
    join_all(cluster.with_role(Role::Store).into_iter().map(ask)).await
}

#[cfg(test)]
mod tests {
    use client::namespace::{Changes, SetTime, Time};

    use super::*;
    use crate::scenarios::regressions::passes;
    use crate::traps::servers;

    #[test]
    fn an_unnoticed_restore_shows_no_size_from_before_a_write() {
        passes(2, large_plan, a_restore_forgets_a_writer);
    }

    #[test]
    fn an_unnoticed_restore_shows_no_size_from_before_a_truncate_by_name() {
        passes(2, large_plan, a_restore_forgets_a_truncate);
    }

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
