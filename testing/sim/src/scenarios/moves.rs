//! Directories are moved while other mounts know them, under leases with recall.
//!
//! Each mount has a toy kernel: a table of places, and one lock that both a rename and a recall need, as in Linux.

use std::collections::BTreeMap;
use std::sync::Arc;

use client::namespace::{Permissions, Place, ROOT, Refusal, Rename, RenameMode};
use client::{Client, Error};
use futures::FutureExt;
use futures::future::join;
use protocol::FileId;
use simhost::{Dice, Node};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan};

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan::quiet(dice, "3+2", 5)
}

#[derive(Default)]
struct Kernel {
    lock: Mutex<()>,
    places: Mutex<BTreeMap<FileId, Place>>,
}

struct Mount {
    machine: Node,
    client: Client,
    kernel: Arc<Kernel>,
    /// Recalls reach the client through this, so that the scene's end can let go of it.
    _recalled: Arc<Client>,
}

async fn look_up(client: &Client, kernel: &Kernel, place: Place) -> Option<FileId> {
    loop {
        let asked = client.inode_leases().now();
        let id = client.find_leased(place.clone()).await.ok()?.attributes.id;
        if client.inode_leases().keep_place(id, &place, asked) {
            kernel.places.lock().await.insert(id, place);
            return Some(id);
        }
    }
}

async fn follow(client: &Client, kernel: &Kernel, directory: FileId) {
    let _lock = kernel.lock.lock().await;
    while client.describe(directory).await.is_ok() {
        if let Ok(Some(way)) = client.way_up(protocol::namespace::ROOT, directory, None).await
            && look_up(client, kernel, way[0].clone()).await == Some(directory)
        {
            return;
        }
    }
}

impl Mount {
    async fn start(cluster: &Cluster, workload: &Workload, name: &str) -> Self {
        let (machine, kernel) = (cluster.world.node(name), Arc::<Kernel>::default());
        let client = workload.worker_on(cluster, &machine).await.client;
        let (_recalled, its_kernel) = (Arc::new(client.clone()), kernel.clone());
        let recalled = Arc::downgrade(&_recalled);
        client.watch_recalls(move |recall| {
            let (client, kernel) = (recalled.upgrade(), its_kernel.clone());
            async move {
                if let Some(client) = client {
                    follow(&client, &kernel, recall.subject.inode()).await;
                }
            }
            .boxed()
        });
        Self { machine, client, kernel, _recalled }
    }

    async fn look_up(&self, name: &str) -> FileId {
        look_up(&self.client, &self.kernel, Place::new(ROOT, name.as_bytes())).await.expect("it is there")
    }

    /// Makes two attempts, as the kernel does, and then demands that each of `others` has followed.
    async fn rename(&self, from: &str, to: &str, others: &[&Mount]) -> Result<(), Failure> {
        let [from, to] = [from, to].map(|name| Place::new(ROOT, name.as_bytes()));
        let rename = Rename { from, to: to.clone(), mode: RenameMode::Replace };
        let attempt = async |has_turn| {
            let _lock = self.kernel.lock.lock().await;
            let moved = self.client.rename_prepared(rename.clone(), has_turn).await?;
            self.kernel.places.lock().await.extend(moved.clone());
            Ok(moved[0].0)
        };
        let mut moved = attempt(false).await;
        if matches!(moved, Err(Error::Refused(Refusal::Recalling))) {
            self.client.take_turn().await.expect("the service is up");
            moved = attempt(true).await;
        }
        let directory = moved.map_err(|error| Failure::Error(format!("a rename failed: {error}")))?;
        for other in others {
            if other.kernel.places.lock().await.get(&directory) != Some(&to) {
                return Err(Failure::Error("a rename returned before another mount had followed it".into()));
            }
        }
        Ok(())
    }
}

/// Two mounts that both know the directory `old`.
async fn two_mounts(cluster: &Cluster, workload: &Workload) -> [Mount; 2] {
    let mounts =
        [Mount::start(cluster, workload, "mover").await, Mount::start(cluster, workload, "other").await];
    mounts[0].client.mkdir(ROOT, b"old", Permissions::default()).await.expect("all is well");
    sleep(SECOND * 30).await;
    join(mounts[0].look_up("old"), mounts[1].look_up("old")).await;
    mounts
}

async fn while_cut_off<T>(cluster: &Cluster, mount: &Mount, meanwhile: impl Future<Output = T>) -> T {
    cluster.daemons().iter().for_each(|daemon| cluster.world.cut(&mount.machine, &daemon.node));
    let outcome = meanwhile.await;
    cluster.daemons().iter().for_each(|daemon| cluster.world.mend(&mount.machine, &daemon.node));
    outcome
}

/// The leader dies, and a holder hears of the next one only after a rename has been sent.
pub(crate) async fn claim_comes_late(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let [mover, other] = two_mounts(cluster, workload).await;
    let address = mover.client.meta().leader().expect("it has just answered");
    let leader =
        &cluster.daemons().into_iter().find(|daemon| daemon.address() == address).expect("a daemon leads");
    leader.node.kill();
    let trouble =
        join(cluster.hold_down(leader, SECOND * 20), while_cut_off(cluster, &other, sleep(SECOND * 10)));
    let rename = async {
        sleep(SECOND).await;
        mover.rename("old", "new", &[&other]).await
    };
    join(trouble, rename).await.1?;
    mover.client.rmdir(ROOT, b"new").await.expect("it is empty");
    Ok(())
}

#[cfg(test)]
mod tests {
    use client::namespace::LEASE_TIME;
    use futures::future::try_join_all;
    use tokio::time::{Instant, timeout};

    use super::*;
    use crate::scenarios::regressions::passes;

    #[test]
    fn a_rename_under_a_new_leader_waits_for_a_holder_that_claims_late() {
        passes(4, plan, claim_comes_late);
    }

    #[test]
    fn a_silent_holder_holds_up_only_its_directory_until_it_lapses_and_follows_when_it_returns() {
        passes(3, plan, async |cluster, workload| {
            let [mover, other] = two_mounts(cluster, workload).await;
            while_cut_off(cluster, &other, async {
                let began = Instant::now();
                mover.client.mkdir(ROOT, b"private", Permissions::default()).await.unwrap();
                timeout(SECOND * 3, mover.rename("private", "moved", &[])).await.unwrap().unwrap();
                mover.rename("old", "new", &[]).await.unwrap();
                assert!(
                    (LEASE_TIME - SECOND * 4..LEASE_TIME * 2).contains(&began.elapsed()),
                    "{:?}",
                    began.elapsed()
                );
            })
            .await;
            sleep(LEASE_TIME * 2).await;
            assert!(other.kernel.places.lock().await.values().eq([&Place::new(ROOT, b"new")]));
            mover.rename("new", "last", &[&other]).await?;
            for name in ["moved", "last"] {
                mover.client.remove_path(name).await.unwrap();
            }
            Ok(())
        });
    }

    #[test]
    fn a_rename_that_waits_for_another_mount_ends_within_two_deadlines() {
        let plan = |dice: &Dice| Plan { deadline: SECOND * 20, ..plan(dice) };
        passes(1, plan, async |cluster, workload| {
            let [mover, other] = two_mounts(cluster, workload).await;
            let stuck_kernel = other.kernel.lock.lock().await;
            let renamed = timeout(cluster.plan.deadline * 2 + SECOND, mover.rename("old", "new", &[])).await;
            assert!(renamed.expect("it has outlasted two deadlines").is_err());
            drop(stuck_kernel);
            mover.client.remove_path("new").await.unwrap();
            Ok(())
        });
    }

    /// A silent third mount keeps both renames waiting until the leader has died.
    #[test]
    fn two_renames_of_one_directory_do_not_wait_for_each_other_under_a_new_leader() {
        passes(3, plan, async |cluster, workload| {
            let silent = Mount::start(cluster, workload, "silent").await;
            let [first, second] = two_mounts(cluster, workload).await;
            silent.look_up("old").await;
            let address = first.client.meta().leader().unwrap();
            let leader = &cluster.daemons().into_iter().find(|daemon| daemon.address() == address).unwrap();
            let later = async {
                sleep(SECOND * 2).await;
                second.rename("new", "last", &[&first]).await
            };
            let election = async {
                sleep(SECOND * 4).await;
                leader.node.kill();
                cluster.hold_down(leader, SECOND * 20).await
            };
            let renames = timeout(LEASE_TIME * 4, join(first.rename("old", "new", &[]), later));
            let (renamed, _) = while_cut_off(cluster, &silent, join(renames, election)).await;
            let (one, other) = renamed.expect("no rename is stuck");
            first.client.remove_path("last").await.unwrap();
            one.and(other)
        });
    }

    #[test]
    fn mounts_that_rename_at_once_in_one_parent_never_wait_for_each_other() {
        passes(6, plan, async |cluster, workload| {
            let mut mounts = Vec::new();
            for name in ["a", "b", "c"] {
                let mount = Mount::start(cluster, workload, name).await;
                mount
                    .client
                    .mkdir(ROOT, format!("{name}0").as_bytes(), Permissions::default())
                    .await
                    .unwrap();
                mounts.push((name, mount));
            }
            sleep(SECOND * 30).await;
            for (_, mount) in &mounts {
                for (name, _) in &mounts {
                    mount.look_up(&format!("{name}0")).await;
                }
            }
            let all = Vec::from_iter(mounts.iter().map(|(_, mount)| mount));
            let renames = mounts.iter().map(async |(name, mount)| {
                for step in 0..10 {
                    let (from, to) = (format!("{name}{step}"), format!("{name}{}", step + 1));
                    timeout(LEASE_TIME, mount.rename(&from, &to, &all)).await.expect("no rename is stuck")?;
                }
                mount.client.remove_path(&format!("{name}10")).await.unwrap();
                Ok::<_, Failure>(())
            });
            try_join_all(renames).await.map(drop)
        });
    }
}
