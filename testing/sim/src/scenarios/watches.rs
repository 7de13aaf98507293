//! Staged troubles in which a file changes while a client keeps its bytes under a watch, as a mount does for a mapping.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use client::namespace::{OpenOptions, Permissions, ROOT};
use client::{Cache, Cause, Client, Handle, Watch, Watcher};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use simhost::Dice;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::traps::{SECOND, after_intent, servers};
use crate::workload::Workload;
use crate::{Failure, Plan};

const SIZE: usize = 200;

/// What is kept and how many evictions there have been, and how much longer than usual an eviction takes.
#[derive(Default)]
pub(super) struct Page(Mutex<(Option<Bytes>, u64)>, Mutex<Duration>);

impl Page {
    /// A page of this file, and the watch that evicts it.
    pub(super) fn watched(file: protocol::FileId) -> (Arc<Self>, Arc<Watch>) {
        let page = Arc::<Self>::default();
        let watch = Watcher::default().watch(file, protocol::watch::Kind::ToldAfterwards, page.clone());
        (page, Arc::new(watch))
    }

    /// Reads it in, unless it is there.
    pub(super) async fn touch(&self, reader: &Handle, watch: &Arc<Watch>) {
        while let (None, evictions) = { self.0.lock().clone() } {
            let bytes = reader.read_watched(watch.clone(), 0, SIZE).await.ok();
            let mut page = self.0.lock();
            page.0 = bytes.filter(|_| page.1 == evictions);
        }
    }

    pub(super) fn is_kept(&self) -> bool {
        self.0.lock().0.is_some()
    }
}

impl Cache for Page {
    /// It is slower than any write that does not wait for it.
    fn evict(self: Arc<Self>, _: Range<u64>, _: Cause) -> BoxFuture<'static, ()> {
        let time = SECOND / 5 + *self.1.lock();
        let eviction = async move {
            sleep(time).await;
            let mut page = self.0.lock();
            *page = (None, page.1 + 1);
        };
        tokio::spawn(eviction).map(drop).boxed()
    }
}

struct Scene {
    client: Client,
    writer: Handle,
    reader: Handle,
    page: Arc<Page>,
    watch: Arc<Watch>,
}

impl Scene {
    async fn new(cluster: &Cluster, workload: &Workload) -> Self {
        // By then the metadata node leads.
        sleep(SECOND * 30).await;
        let (client, machine) = (workload.worker(cluster).await.client, cluster.world.node("mapper"));
        let created = client.create(ROOT, b"mapped", Permissions::default(), OpenOptions::default()).await;
        let writer = created.expect("all is well").handle;
        writer.write_through(0, &[0; SIZE]).await.expect("all is well");
        let reader =
            workload.worker_on(cluster, &machine).await.client.open(writer.id()).await.expect("all is well");
        let (page, watch) = Page::watched(writer.id());
        Self { client, writer, reader, page, watch }
    }

    async fn touch(&self) {
        self.page.touch(&self.reader, &self.watch).await;
    }

    fn is_stale(&self, bytes: &[u8]) -> bool {
        self.page.0.lock().0.as_ref().is_some_and(|kept| kept != bytes)
    }
}

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan::quiet(dice, "2+2", 6)
}

/// A writer dies while every member's disk is busy with its record, so all its handlers are dropped. The write takes effect.
pub(crate) async fn writer_dies_before_the_disks_answer(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (scene, machine, servers) =
        (Scene::new(cluster, workload).await, cluster.world.node("killed"), servers(cluster));
    let writer = workload
        .worker_on(cluster, &machine)
        .await
        .client
        .open(scene.writer.id())
        .await
        .expect("all is well");
    writer.write_through(0, &[0; SIZE]).await.expect("all is well");
    sleep(SECOND).await;
    scene.touch().await;
    let hang = |hangs| servers.iter().for_each(|server| server.set_disk_hung(hangs));
    let write = timeout(SECOND / 2, writer.write_through(0, &[1; SIZE]));
    assert!(after_intent(cluster, &machine, write, || hang(true)).await.is_err(), "the disks hold it up");
    machine.kill();
    sleep(SECOND / 5).await;
    hang(false);
    sleep(SECOND * 30).await;
    assert_eq!(
        scene.writer.read(0, SIZE).await.expect("all is well")[..],
        [1; SIZE],
        "the write has taken effect"
    );
    if scene.is_stale(&[1; SIZE]) {
        return Err(Failure::Error("a watched page is stale after a killed writer's write".into()));
    }
    scene.client.unlink(ROOT, b"mapped").await.expect("all is well");
    Ok(())
}

/// The reader's eviction takes long, as if it waited for a write-back of its own.
pub(crate) async fn write_back_beside_a_slow_eviction(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let scene = Scene::new(cluster, workload).await;
    scene.touch().await;
    *scene.page.1.lock() = SECOND * 10;
    let write = timeout(SECOND * 5, scene.writer.write_back(0, &[1; SIZE], Some(&[0; SIZE])));
    write.await.expect("a write-back waits for no eviction").expect("all is well");
    scene.writer.await_mappings(0..SIZE as u64).await.expect("all is well");
    if scene.is_stale(&[1; SIZE]) {
        return Err(Failure::Error("a watched page is stale after another mapping was synced".into()));
    }
    scene.client.unlink(ROOT, b"mapped").await.expect("all is well");
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::future::join;
    use simhost::Tracing;
    use tokio::time::Instant;

    use super::*;
    use crate::scenario::stage;
    use crate::traps::{estrange, set_paths};

    impl Scene {
        /// Returns how long the write took.
        async fn overwrite(&self, byte: u8) -> Duration {
            let began = Instant::now();
            self.writer.write_through(0, &[byte; SIZE]).await.unwrap();
            self.assert_shows(&[byte; SIZE]);
            began.elapsed()
        }

        fn assert_shows(&self, bytes: &[u8]) {
            assert!(!self.is_stale(bytes), "the page is stale");
        }

        /// Overwrites the page again and again, while the reader takes it back as soon as it can.
        async fn race(&self, dice: &Dice, time: Duration) {
            let end = Instant::now() + time;
            let touches = async {
                while Instant::now() < end {
                    self.touch().await;
                    sleep(Duration::from_millis(1)).await;
                }
            };
            let writes = async {
                for byte in (0..=u8::MAX).cycle().take_while(|_| Instant::now() < end) {
                    self.overwrite(byte).await;
                    sleep(dice.millis(0..=500)).await;
                }
            };
            join(touches, writes).await;
        }
    }

    #[test]
    fn a_watched_page_is_evicted_by_a_write_whose_writer_dies_before_the_disks_answer() {
        for seed in 0..3 {
            let report = stage(seed, Tracing::Off, plan, writer_dies_before_the_disks_answer);
            assert!(report.outcome.is_ok(), "{}", report.outcome.as_ref().err().unwrap());
        }
    }

    #[test]
    fn a_write_back_waits_for_no_eviction_but_its_sync_does() {
        for seed in 0..3 {
            let report = stage(seed, Tracing::Off, plan, write_back_beside_a_slow_eviction);
            assert!(report.outcome.is_ok(), "{}", report.outcome.as_ref().err().unwrap());
        }
    }

    fn passes(trouble: impl AsyncFn(&Cluster, Scene)) {
        for (seed, (code, servers)) in [("1+2", 5), ("2+2", 6), ("4+2", 8)].into_iter().enumerate() {
            let scene = async |cluster: &Cluster, workload: &Workload| {
                let scene = Scene::new(cluster, workload).await;
                let client = scene.client.clone();
                trouble(cluster, scene).await;
                client.unlink(ROOT, b"mapped").await.unwrap();
                Ok(())
            };
            let report =
                stage(seed as u64, Tracing::Off, |dice: &Dice| Plan::quiet(dice, code, servers), scene);
            assert!(report.outcome.is_ok(), "{code}: {}", report.outcome.as_ref().err().unwrap());
        }
    }

    #[test]
    fn a_watched_page_is_evicted_before_a_write_or_a_truncate_returns() {
        passes(async |cluster, scene| {
            scene.race(cluster.world.dice(), SECOND * 10).await;
            scene.touch().await;
            scene.client.truncate(scene.writer.id(), 0).await.unwrap();
            scene.assert_shows(&[]);
        });
    }

    #[test]
    fn a_write_waits_for_an_eviction_that_outlasts_the_watchers_term() {
        passes(async |_, scene| {
            scene.touch().await;
            *scene.page.1.lock() = SECOND * 8;
            scene.overwrite(1).await;
        });
    }

    #[test]
    fn a_watcher_of_the_end_hears_of_each_growth_before_it_returns_and_of_no_write_below() {
        passes(async |_, scene| {
            let evictions = || scene.page.0.lock().1;
            for end in [1000, 2000, 40 << 20, 90 << 20] {
                let take = async |_, _was_cut| Ok::<_, client::Error>(());
                // Servers learn what the watcher knows from its next measure.
                for _ in 0..2 {
                    scene.watch.follow_end(&scene.reader, take).await.unwrap();
                }
                sleep(SECOND * 2).await;
                let before = evictions();
                scene.writer.write_through(0, b"below").await.unwrap();
                assert_eq!(evictions(), before);
                scene.writer.write_through(end, b"beyond").await.unwrap();
                assert!(evictions() > before, "no notice of a write at {end}");
            }
        });
    }

    #[test]
    fn a_watched_page_stays_while_nothing_overwrites_it() {
        passes(async |_, scene| {
            scene.touch().await;
            scene.writer.write_through(SIZE as u64, b"more").await.unwrap();
            sleep(SECOND * 20).await;
            assert_eq!(scene.page.0.lock().1, 0);
        });
    }

    #[test]
    fn a_watcher_that_is_cut_off_evicts_its_page_and_holds_a_write_up_for_one_term() {
        passes(async |cluster, scene| {
            let (machine, servers) = ([cluster.world.node("mapper")], servers(cluster));
            for byte in 1..5 {
                scene.touch().await;
                sleep(cluster.world.dice().millis(0..=1000)).await;
                set_paths(cluster, false, &machine, &servers);
                assert!(scene.overwrite(byte).await < SECOND * 3);
                assert!(scene.overwrite(byte).await < SECOND);
                set_paths(cluster, true, &machine, &servers);
            }
        });
    }

    #[test]
    fn a_watcher_that_was_paused_through_a_write_evicts_its_page_when_it_wakes() {
        passes(async |cluster, scene| {
            scene.touch().await;
            cluster.world.node("mapper").pause();
            let began = Instant::now();
            scene.writer.write_through(0, &[1; SIZE]).await.unwrap();
            assert!(began.elapsed() < SECOND * 3);
            cluster.world.node("mapper").resume();
            sleep(SECOND / 2).await;
            scene.assert_shows(&[1; SIZE]);
        });
    }

    #[test]
    fn a_watched_page_is_never_stale_while_servers_restart() {
        passes(async |cluster, scene| {
            for server in servers(cluster) {
                scene.touch().await;
                server.kill();
                scene.race(cluster.world.dice(), SECOND * 10).await;
            }
        });
    }

    #[test]
    fn a_watched_page_is_never_stale_while_a_server_that_lives_on_is_replaced() {
        passes(async |cluster, scene| {
            estrange(cluster, &servers(cluster)).await;
            scene.race(cluster.world.dice(), SECOND * 60).await;
            let daemons = Vec::from_iter(cluster.daemons().iter().map(|daemon| daemon.node.clone()));
            set_paths(cluster, true, &servers(cluster)[..1], &daemons[..1]);
        });
    }
}
