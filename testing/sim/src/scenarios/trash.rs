//! Files pass through the trash. One that is restored has every acknowledged byte, none leaves before its time, and those that
//! expire free their space, which the end of every run checks.

use std::time::Duration;

use client::namespace::trash::{ListTrash, RestoreTrash, SetTrash, TrashEntry};
use client::namespace::{OpenOptions, ROOT, RenameMode, Striping};
use client::{Client, Error};
use protocol::FileId;
use simhost::Dice;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::scenario::demand;
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan};

const DIRECTORY: &str = "kept";
const DAY: Duration = Duration::from_secs(86_400);
const ROUNDS: usize = 6;

/// The files whose writes were all acknowledged, with their bytes. Each must have a name or be in the trash.
pub(crate) type Written = Vec<(FileId, Vec<u8>)>;

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { buffered: false, ..Plan::quiet(dice, "2+2", 6) }
}

async fn connect(cluster: &Cluster, workload: &Workload, name: &str) -> Client {
    workload.worker_on(cluster, &cluster.world.node(name)).await.client
}

async fn entries(client: &Client, directory: FileId) -> client::Result<Vec<TrashEntry>> {
    Ok(client.ask(ListTrash { top: ROOT, directory, ..Default::default() }).await?.entries)
}

async fn restore(client: &Client, into: FileId, entry: &TrashEntry) -> client::Result<FileId> {
    let entries = vec![(entry.id, format!("restored {}", entry.id.0).into())];
    Ok(client.ask(RestoreTrash { top: ROOT, into, entries }).await?.remove(0)?)
}

/// Replaces, deletes and restores checkpoints. In a storm any call may fail, and may take effect all the same.
pub(crate) async fn churn(cluster: &Cluster, workload: &Workload) -> Written {
    churn_keeping(DAY, cluster, workload).await
}

async fn churn_keeping(keep: Duration, cluster: &Cluster, workload: &Workload) -> Written {
    let (client, dice) = (connect(cluster, workload, "deleter").await, cluster.world.dice());
    let mut written = Written::new();
    for round in 0..ROUNDS {
        sleep(dice.millis(0..=8000)).await;
        let step = async {
            let (top, name) = (client.mkdir_path(DIRECTORY).await?, round.to_string());
            client.ask(SetTrash { top, keep: Some(keep) }).await?;
            let bytes = Vec::from_iter((1..=251).cycle().skip(round).take(cluster.plan.span as usize));
            let file = client.create_path(&format!("{DIRECTORY}/{name}"), OpenOptions::default()).await?;
            file.write_all(0, &bytes).await?;
            file.sync().await?;
            written.push((file.id(), bytes));
            drop(file);
            match dice.chance(0.5) {
                true => client.unlink(top, name.as_bytes()).await?,
                false => client.rename(top, name.as_bytes(), top, b"last", RenameMode::Replace).await?,
            }
            if let Some(entry) = entries(&client, top).await?.first().filter(|_| dice.chance(0.3)) {
                restore(&client, top, entry).await?;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = Box::pin(step).await {
            tracing::debug!(%error, "a round through the trash was cut short");
        }
    }
    client.shutdown().await;
    written
}

/// In the calm: restores and reads all that was written, and then has it expire.
pub(crate) async fn judge(cluster: &Cluster, workload: &Workload, written: Written) -> Result<(), Failure> {
    crate::inspection::await_health(cluster).await?;
    // Whatever would wrongly be buried has been by then.
    sleep(SECOND * 45).await;
    let client = connect(cluster, workload, "restorer").await;
    let work = async {
        let (top, mut wrong) = (client.mkdir_path(DIRECTORY).await?, None);
        for entry in entries(&client, top).await? {
            restore(&client, top, &entry).await?;
        }
        let named = client.readdir(top, client::namespace::Cookie::DOT_DOT, 100).await?;
        for (id, bytes) in written {
            if !named.iter().any(|entry| entry.id == id) {
                wrong = wrong.or((!cluster.plan.has(Fault::FullDisk)).then_some("left the trash early"));
            } else if client.open(id).await?.read(0, bytes.len() + 1).await? != bytes {
                wrong = Some("came out of the trash with other bytes");
            }
        }
        client.ask(SetTrash { top, keep: Some(SECOND * 5) }).await?;
        for entry in named {
            client.unlink(top, &entry.name).await?;
        }
        client.rmdir(ROOT, DIRECTORY.as_bytes()).await?;
        while !entries(&client, ROOT).await?.is_empty() {
            sleep(SECOND).await;
        }
        client.shutdown().await;
        Ok::<_, Error>(wrong)
    };
    match demand(cluster, "the end of the trash", Box::pin(work)).await? {
        Ok(None) => Ok(()),
        Ok(Some(wrong)) => Err(Failure::Error(format!("a file {wrong}"))),
        Err(error) => Err(Failure::Error(format!("a file from the trash failed in the calm: {error}"))),
    }
}

/// Every clock jumps ahead by a year, and all machines lose power.
pub(crate) async fn outlast_wrong_clocks(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let written = churn(cluster, workload).await;
    assert_eq!(written.len(), ROUNDS);
    for error in [365 * DAY.as_millis() as i64, 0] {
        cluster.daemons().iter().for_each(|daemon| daemon.node.set_clock_error(error));
        sleep(SECOND * 40).await;
        cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
        sleep(SECOND * 40).await;
    }
    judge(cluster, workload, written).await
}

/// Other programs fill every disk, just before a write that fits in what the trash holds.
pub(crate) async fn give_way_to_a_write(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (client, servers) = (connect(cluster, workload, "writer").await, crate::traps::servers(cluster));
    let work = async {
        let top = client.mkdir_path(DIRECTORY).await?;
        client.ask(SetTrash { top, keep: Some(DAY) }).await?;
        client.set_default_striping(top, Striping { unit: Some(16 << 10), ..Striping::default() }).await?;
        let create =
            async |name| client.create_path(&format!("{DIRECTORY}/{name}"), OpenOptions::default()).await;
        for name in 1..=12 {
            create(name).await?.write_all(0, &[7; 512 << 10]).await?;
            client.unlink(top, name.to_string().as_bytes()).await?;
        }
        let (new, bytes) = (create(0).await?, vec![8; 64 << 10]);
        sleep(SECOND * 10).await;
        for server in &servers {
            server.set_capacity(1 << 30);
            let reserve = cluster.plan.tuning().store.engine.reserve_bytes;
            server.set_foreign_bytes((1 << 30) - server.used() - reserve * 7 / 8);
        }
        // The servers notice, but the leader has yet to evict anything by itself.
        sleep(SECOND).await;
        new.write_all(0, &bytes).await?;
        Ok::<_, Error>(vec![(new.id(), bytes)])
    };
    let written =
        Box::pin(work).await.map_err(|error| Failure::Error(format!("beside a full trash: {error}")))?;
    servers.iter().for_each(|server| server.set_foreign_bytes(0));
    judge(cluster, workload, written).await
}

#[cfg(test)]
mod tests {
    use client::namespace::Refusal;
    use client::namespace::trash::DiscardTrash;

    use super::*;
    use crate::cluster::Role;
    use crate::scenarios::regressions::passes;
    use crate::scenarios::restores::{recover, take_backup};

    #[test]
    fn the_trash_holds_in_a_storm() {
        for seed in 0..8 {
            let plan = |dice: &_| Plan::draw(dice).with_trash(true);
            if let Err(failure) = crate::simulate(seed, simhost::Tracing::Off, plan).outcome {
                panic!("seed {seed}: {failure}");
            }
        }
    }

    #[test]
    fn wrong_clocks_do_not_empty_the_trash() {
        passes(2, plan, outlast_wrong_clocks);
    }

    #[test]
    fn the_trash_gives_way_to_a_write() {
        passes(2, plan, give_way_to_a_write);
    }

    #[test]
    fn a_backup_has_the_trash_but_for_what_the_servers_have_freed_since() {
        passes(2, plan, async |cluster, workload| {
            // The entry that the recovery hides must expire, while `judge` waits for the trash to empty.
            let mut written = churn_keeping(SECOND * 360, cluster, workload).await;
            let backup = take_backup(cluster).await.expect("the service is up");
            let client = connect(cluster, workload, "owner").await;
            let top = client.resolve(DIRECTORY).await.unwrap();
            let freed = entries(&client, top).await.unwrap().remove(0);
            client.ask(DiscardTrash { top, entries: vec![freed.id] }).await.unwrap();
            written.retain(|(id, _)| *id != freed.inode);
            client.shutdown().await;
            sleep(SECOND * 10).await;

            cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
            recover(cluster, &cluster.with_role(Role::Meta)[0], &backup).await;
            sleep(SECOND * 120).await;
            let client = connect(cluster, workload, "checker").await;
            assert!(!entries(&client, top).await.unwrap().iter().any(|entry| entry.id == freed.id));
            let report = fsck::check(&client, "/", |_| {}).await.unwrap();
            assert!(report.problems.is_empty() && report.linked.is_empty(), "{report:?}");
            judge(cluster, workload, written).await
        });
    }

    /// Writes `kept/run/a`, and removes `kept/run` into the trash. Returns the path that `fsck` gives the file.
    async fn throw_a_tree_away(client: &Client) -> (layout::Layout, String) {
        let top = client.mkdir_path(DIRECTORY).await.unwrap();
        client.ask(SetTrash { top, keep: Some(DAY) }).await.unwrap();
        let run = client.mkdir_path("kept/run").await.unwrap();
        let file = client.create_path("kept/run/a", OpenOptions::default()).await.unwrap();
        file.write_all(0, &[7; 9000]).await.unwrap();
        let layout = file.layout().clone();
        drop(file);
        client.unlink(run, b"a").await.unwrap();
        client.rmdir(top, b"run").await.unwrap();
        sleep(SECOND * 30).await;
        let version = entries(client, run).await.unwrap()[0].id.0;
        (layout, format!("/kept/run/a (version {version} in the trash)"))
    }

    #[test]
    fn fsck_checks_the_trash_and_names_what_is_lost_there() {
        let plan = |dice: &Dice| Plan { buffered: false, ..Plan::quiet(dice, "2+2", 10) };
        passes(2, plan, async |cluster, workload| {
            let client = connect(cluster, workload, "owner").await;
            let (layout, path) = throw_a_tree_away(&client).await;
            client.mkdir_path("other").await.unwrap();
            let check = async |path| fsck::check(&client, path, |_| {}).await.unwrap();
            for (top, trashed) in [("/", 1), ("/kept", 1), ("/other", 0)] {
                let report = check(top).await;
                assert_eq!((report.files, report.trashed_files, report.bytes), (0, trashed, trashed * 9000));
                assert_eq!(report.problems, []);
            }

            let group = client.servers().group(layout.first_group()).unwrap();
            let mut lost = cluster.daemons();
            lost.retain(|daemon| group.members[..3].iter().any(|member| member.address == daemon.address()));
            lost.iter().for_each(|daemon| daemon.node.pause());
            sleep(SECOND * 5).await;
            let problems = check("/").await.problems;
            let is_named = |problem: &fsck::Problem| problem.to_string().starts_with(&path);
            assert!(!problems.is_empty() && problems.iter().all(is_named), "{problems:?}");
            lost.iter().for_each(|daemon| daemon.node.resume());

            let top = client.resolve(DIRECTORY).await.unwrap();
            let run = entries(&client, top).await.unwrap().remove(0);
            let entries = vec![entries(&client, run.inode).await.unwrap()[0].id, run.id];
            assert_eq!(client.ask(DiscardTrash { top, entries }).await.unwrap(), 2);
            Ok(())
        });
    }

    #[test]
    fn a_node_that_wakes_cannot_write_a_file_that_has_become_immutable() {
        passes(2, plan, async |cluster, workload| {
            let (writer, root) =
                (connect(cluster, workload, "writer").await, connect(cluster, workload, "root").await);
            let file = writer.create_path("f", OpenOptions::default()).await.unwrap();
            file.write_all(0, b"first").await.unwrap();
            assert!(matches!(
                root.set_immutable(file.id(), true).await,
                Err(Error::Refused(Refusal::TextBusy))
            ));
            let meanwhile = async {
                sleep(SECOND * 60).await;
                root.set_immutable(file.id(), true).await.unwrap();
            };
            cluster.world.node("writer").freeze(meanwhile).await;
            for _ in 0..2 {
                assert!(file.write_all(0, b"stale").await.is_err());
                sleep(SECOND * 10).await;
            }
            assert!(matches!(writer.open(file.id()).await, Err(Error::Refused(Refusal::Immutable))));
            root.set_immutable(file.id(), false).await.unwrap();
            assert_eq!(root.open(file.id()).await.unwrap().read(0, 9).await.unwrap(), "first");
            root.remove_path("f").await.unwrap();
            Ok(())
        });
    }
}
