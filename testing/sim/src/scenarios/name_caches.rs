//! Names and attributes change while other clients cache them.

use std::time::Duration;

use client::Client;
use client::namespace::{Changes, Permissions, ROOT};
use futures::future::{join, join_all};
use protocol::FileId;
use simhost::{Dice, Node};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan};

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { trusts_clocks: true, ..Plan::quiet(dice, "3+2", 5) }
}

/// Three clients that cache, and a directory.
async fn mounts(cluster: &Cluster, workload: &Workload) -> ([(Node, Client); 3], FileId) {
    let start = async |name| {
        let machine = cluster.world.node(name);
        let client = workload.worker_on(cluster, &machine).await.client;
        client.name_cache().enable(Box::new(|_| None));
        (machine, client)
    };
    let mounts = [start("changer").await, start("silent").await, start("other").await];
    let made = mounts[0].1.mkdir(ROOT, b"d", Permissions::default()).await.expect("all is well");
    sleep(SECOND * 30).await;
    (mounts, made.id)
}

async fn chmod(client: &Client, id: FileId, mode: u16) {
    let changes = Changes { mode: Some(mode), ..Changes::default() };
    client.set_attributes(id, changes).await.expect("the service is up");
}

/// The client may also wait.
async fn demand_mode(client: &Client, id: FileId, mode: u16) -> Result<(), Failure> {
    match timeout(SECOND, client.describe(id)).await {
        Ok(Ok(found)) if found.mode != mode => Err(Failure::Error("a cache gave an old mode".into())),
        _ => Ok(()),
    }
}

fn set_cut(cluster: &Cluster, machine: &Node, is_cut: bool) {
    for daemon in cluster.daemons() {
        for (from, to) in [(machine, &daemon.node), (&daemon.node, machine)] {
            if is_cut { cluster.world.cut(from, to) } else { cluster.world.mend(from, to) }
        }
    }
}

/// A holder is cut off just before a change, and another client asks during each. The last time, the leader dies too.
pub(crate) async fn changes_beside_a_silent_holder(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let ([(_, changer), (machine, silent), (_, other)], id) = mounts(cluster, workload).await;
    let ask_often = join_all((0..100).map(async |nth| {
        sleep(Duration::from_millis(nth)).await;
        other.describe(id).await
    }));
    join(chmod(&changer, id, 0o770), ask_often).await;
    demand_mode(&other, id, 0o770).await?;
    sleep(SECOND * 2).await;
    for (mode, elects) in [(0o700, false), (0o711, true)] {
        silent.describe(id).await.expect("all is well");
        set_cut(cluster, &machine, true);
        let address = silent.meta().leader().expect("it has just answered");
        let leader =
            cluster.daemons().into_iter().find(|daemon| daemon.address() == address).expect("a daemon leads");
        let trouble = async {
            if elects {
                leader.node.kill();
                cluster.hold_down(&leader, SECOND * 20).await;
            } else {
                sleep(Duration::from_millis(1500)).await;
                other.describe(id).await.expect("the service is up");
            }
        };
        let change = async {
            timeout(SECOND * if elects { 20 } else { 5 }, chmod(&changer, id, mode))
                .await
                .expect("the wait is short");
            futures::try_join!(demand_mode(&silent, id, mode), demand_mode(&other, id, mode))
        };
        let outcome = join(trouble, change).await.1;
        set_cut(cluster, &machine, false);
        outcome?;
        sleep(SECOND * 40).await;
    }
    changer.rmdir(ROOT, b"d").await.expect("it is empty");
    Ok(())
}

#[cfg(test)]
mod tests {
    use client::namespace::{
        Access, Acl, AclKind, Cookie, ExtendedEntries, Kind, LEASE_TIME, MAX_PAGE, OpenOptions, RenameMode,
        Striping, XattrMode,
    };
    use protocol::meta::Counters;

    use client::namespace::Attributes;

    use super::*;
    use crate::scenarios::regressions::passes;
    use crate::traps::{servers, set_paths};

    const NAMES: [&[u8]; 4] = [b"a", b"b", b"c", b"d"];

    fn distrusting(dice: &Dice) -> Plan {
        Plan { trusts_clocks: false, ..plan(dice) }
    }

    /// Until a file has been measured, its allocated bytes are only a bound, which falls with no call to cause it.
    fn without_blocks(attributes: Attributes) -> Attributes {
        Attributes { allocated: None, ..attributes }
    }

    /// All that a client says of a directory.
    async fn view(client: &Client, directory: FileId) -> String {
        let mut view = format!("{:?}", client.stat(directory).await);
        for name in NAMES {
            if let Ok(found) = client.lookup(directory, name).await.map(without_blocks) {
                let (xattr, target) =
                    (client.get_xattr(found.id, b"user.x").await, client.readlink(found.id).await);
                let acl =
                    (client.get_acl(found.id, AclKind::Access).await, client.list_xattrs(found.id).await);
                view += &format!("\n{name:?} {found:?} {xattr:?} {target:?} {acl:?}");
            }
        }
        view + &format!("\n{:?}", client.readdir(directory, Cookie::START, MAX_PAGE).await)
    }

    async fn change_at_random(client: &Client, directory: FileId, dice: &Dice) -> client::Result<()> {
        let (name, other, made) = (dice.pick(&NAMES), dice.pick(&NAMES), Permissions::default());
        let id = async || client.find(directory, name).await.map(|found| found.id);
        match dice.range(0..10) {
            0 => client.mknod(directory, name, Kind::File, made, 0).await.map(drop),
            1 => client.symlink(directory, name, other, made).await.map(drop),
            2 => client.unlink(directory, name).await,
            3 => client.rename(directory, name, directory, other, RenameMode::Replace).await,
            4 => client.rename(directory, name, directory, other, RenameMode::Exchange).await,
            5 => client.link(id().await?, directory, other).await.map(drop),
            6 => client.set_xattr(id().await?, b"user.x", other, XattrMode::Any).await,
            7 => client.truncate(id().await?, dice.range(0..99)).await,
            8 => {
                let entries = ExtendedEntries { users: vec![(7, dice.range(0..8))], ..Default::default() };
                let acl = dice.chance(0.8).then_some(Acl { mode: 0o664, extended: Some(entries) });
                client.set_acl(id().await?, AclKind::Access, acl).await
            }
            _ => client.open(id().await?).await?.write(dice.range(0..99), other).await,
        }
    }

    #[test]
    fn every_cache_agrees_with_the_service_after_concurrent_changes_by_itself_and_others() {
        for plan in [plan, distrusting] {
            passes(4, plan, async |cluster, workload| {
                let ((mounts, directory), dice) = (mounts(cluster, workload).await, cluster.world.dice());
                let uncached = workload.worker(cluster).await.client;
                for _ in 0..80 {
                    let change = |_| change_at_random(&mounts[dice.range(0..2)].1, directory, dice);
                    join_all((0..dice.range(1..4)).map(change)).await;
                    for pause in [SECOND * dice.range(0..3), Duration::ZERO] {
                        let truth = view(&uncached, directory).await;
                        for (_, client) in &mounts[..dice.range(1..=3)] {
                            assert_eq!(view(client, directory).await, truth);
                        }
                        sleep(pause).await;
                    }
                }
                join_all(NAMES.map(|name| uncached.unlink(directory, name))).await;
                uncached.rmdir(ROOT, b"d").await.unwrap();
                Ok(())
            });
        }
    }

    #[test]
    fn a_holder_that_was_suspended_or_frozen_through_a_change_gives_no_old_answer() {
        for (plan, is_frozen) in [(plan as fn(&Dice) -> Plan, false), (distrusting, true)] {
            passes(2, plan, async |cluster, workload| {
                let ([(_, changer), (machine, silent), _], id) = mounts(cluster, workload).await;
                silent.describe(id).await.unwrap();
                let change = chmod(&changer, id, 0o700);
                if is_frozen {
                    machine.freeze(change).await
                } else {
                    machine.suspend(change).await
                }
                demand_mode(&silent, id, 0o700).await?;
                changer.rmdir(ROOT, b"d").await.unwrap();
                Ok(())
            });
        }
    }

    #[test]
    fn many_calls_at_once_share_their_requests_and_an_own_change_keeps_the_cache() {
        for (plan, most) in [(plan as fn(&Dice) -> Plan, 1), (distrusting, 5)] {
            passes(2, plan, async |cluster, workload| {
                let ([_, _, (_, client)], id) = mounts(cluster, workload).await;
                let requests = async || {
                    let counts = client.meta().call(Counters).await.unwrap();
                    ["Find", "Describe", "List", "ConfirmCache"]
                        .iter()
                        .filter_map(|&it| counts.get(it))
                        .sum::<u64>()
                };
                chmod(&client, id, 0o700).await;
                sleep(SECOND).await;
                let before = requests().await;
                assert!(join_all((0..64).map(|_| client.find(id, b"x"))).await.iter().all(Result::is_err));
                client.symlink(id, b"x", b"y", Permissions::default()).await.unwrap();
                assert!(join_all((0..64).map(|_| client.find(id, b"x"))).await.iter().all(Result::is_ok));
                assert!(requests().await - before <= most);
                client.unlink(id, b"x").await.unwrap();
                client.rmdir(ROOT, b"d").await.unwrap();
                Ok(())
            });
        }
    }

    #[test]
    fn reading_a_directory_twice_commits_few_opens_and_such_an_open_outlasts_an_unlink() {
        for plan in [plan, distrusting] {
            passes(1, plan, async |cluster, workload| {
                let ([(_, maker), (machine, reader), _], directory) = mounts(cluster, workload).await;
                let paths = Vec::from_iter((0..60).map(|number| format!("d/{number}")));
                for (number, path) in paths.iter().enumerate() {
                    // Files of another directory get the ids in between.
                    reader.create_path(&format!("own{number}"), OpenOptions::default()).await.unwrap();
                    maker
                        .create_path(path, OpenOptions::default())
                        .await
                        .unwrap()
                        .write(0, b"x")
                        .await
                        .unwrap();
                }
                sleep(SECOND * 2).await;
                let entries = reader.readdir(directory, Cookie::DOT_DOT, MAX_PAGE).await.unwrap();
                for entry in entries.iter().chain(&entries) {
                    let ranks = (0..8).map(|_| reader.open_for(entry.id, Access::READ));
                    futures::future::try_join_all(ranks).await.unwrap();
                }
                let last = reader.open_for(entries[59].id, Access::READ).await.unwrap();
                let counts = maker.meta().call(Counters).await.unwrap();
                assert!(counts["Open"] + counts["Retake"] <= 12, "{counts:?}");

                set_cut(cluster, &machine, true);
                join_all(paths.iter().map(async |path| maker.remove_path(path).await.unwrap())).await;
                sleep(LEASE_TIME / 3).await;
                set_cut(cluster, &machine, false);
                assert_eq!(last.read(0, 9).await.unwrap(), "x");
                maker.rmdir(ROOT, b"d").await.unwrap();
                join_all(
                    (0..60).map(async |number| maker.remove_path(&format!("own{number}")).await.unwrap()),
                )
                .await;
                Ok(())
            });
        }
    }

    #[test]
    fn writers_that_come_and_go_see_the_true_size_and_one_that_is_alone_needs_no_server() {
        for plan in [plan, distrusting] {
            passes(3, plan, async |cluster, workload| {
                let ((mounts, _), dice) = (mounts(cluster, workload).await, cluster.world.dice());
                let (uncached, (machine, maker)) = (workload.worker(cluster).await.client, &mounts[0]);
                let striping = Striping { buffered: Some(false), ..Striping::default() };
                let file = maker
                    .create_path("d/f", OpenOptions { striping, ..OpenOptions::default() })
                    .await
                    .unwrap();
                file.write(0, b"alone").await.unwrap();
                set_paths(cluster, false, &servers(cluster), std::slice::from_ref(machine));
                assert_eq!(timeout(SECOND, maker.stat(file.id())).await.unwrap().unwrap().size, 5);
                set_paths(cluster, true, &servers(cluster), std::slice::from_ref(machine));

                let (id, mut files) = (file.id(), [Some(file), None]);
                for _ in 0..200 {
                    let (nth, offset) = (usize::from(dice.chance(0.2)), dice.range(0..3000));
                    let deed = dice.range(0..6);
                    let is_measured = deed == 2 && files.iter().all(Option::is_none);
                    match (deed, &files[nth]) {
                        (0, _) => mounts[dice.range(0..3)].1.truncate(id, offset).await.unwrap(),
                        (1, _) => files[dice.range(0..2)] = None,
                        (2, _) => sleep(SECOND * 2).await,
                        (_, None) => files[nth] = Some(mounts[nth].1.open(id).await.unwrap()),
                        (_, Some(file)) => file.write(offset, b"more").await.unwrap(),
                    }
                    files[1].take_if(|_| dice.chance(0.5));
                    let truth = uncached.stat(id).await.unwrap();
                    for (_, client) in &mounts {
                        let shown = client.stat(id).await.unwrap();
                        assert_eq!(without_blocks(shown), without_blocks(truth));
                        assert!(!is_measured || shown == truth, "{shown:?} is not {truth:?}");
                    }
                }
                uncached.remove_path("d/f").await.unwrap();
                uncached.rmdir(ROOT, b"d").await.unwrap();
                Ok(())
            });
        }
    }

    #[test]
    fn an_open_with_a_short_deadline_outlasts_a_dead_mount_that_has_the_file_cached_and_open() {
        passes(
            2,
            |dice| Plan { deadline: SECOND, ..plan(dice) },
            async |cluster, workload| {
                let ([(_, writer), (machine, reader), _], directory) = mounts(cluster, workload).await;
                reader.watch_recalls(|_| Box::pin(async {}));
                let id =
                    writer.mknod(directory, b"f", Kind::File, Permissions::default(), 0).await.unwrap().id;
                let _open = reader.open_for(id, Access::READ).await.unwrap();
                sleep(LEASE_TIME).await;
                reader.describe(id).await.unwrap();
                machine.kill();
                let began = cluster.world.elapsed();
                drop(writer.open(id).await.unwrap());
                assert!(cluster.world.elapsed() - began > SECOND * 58 / 10, "both waits are staged");
                writer.unlink(directory, b"f").await.unwrap();
                writer.rmdir(ROOT, b"d").await.unwrap();
                Ok(())
            },
        );
    }

    #[test]
    fn a_silent_holder_delays_a_change_by_one_term_even_across_an_election() {
        passes(4, plan, changes_beside_a_silent_holder);
    }
}
