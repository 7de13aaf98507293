//! Staged troubles in which a file changes while a client keeps its bytes under a watch, as a mount does for a mapping.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use client::namespace::{OpenOptions, Permissions, ROOT};
use client::{Cache, Cause, Client, Handle, Watch, Watcher};
use futures::FutureExt;
use futures::future::{BoxFuture, join};
use parking_lot::Mutex;
use simhost::{Dice, Node, Tracing};
use tokio::time::{Instant, sleep};

use crate::Plan;
use crate::cluster::Cluster;
use crate::scenario::stage;
use crate::traps::{SECOND, estrange, servers, set_paths};
use crate::workload::Workload;

const SIZE: usize = 200;

/// What is kept, and how many evictions there have been.
#[derive(Default)]
struct Page(Mutex<(Option<Bytes>, u64)>);

impl Cache for Page {
    /// It is slower than any write that does not wait for it.
    fn evict(self: Arc<Self>, _: Range<u64>, _: Cause) -> BoxFuture<'static, ()> {
        let eviction = async move {
            sleep(SECOND / 5).await;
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
    machine: Node,
    page: Arc<Page>,
    watch: Arc<Watch>,
}

impl Scene {
    async fn new(cluster: &Cluster, workload: &Workload) -> Self {
        // By then the metadata node leads.
        sleep(SECOND * 30).await;
        let (client, machine) = (workload.worker(cluster).await.client, cluster.world.node("mapper"));
        let created = client.create(ROOT, b"mapped", Permissions::default(), OpenOptions::default()).await;
        let writer = created.unwrap().handle;
        writer.write_through(0, &[0; SIZE]).await.unwrap();
        let reader = workload.worker_on(cluster, &machine).await.client.open(writer.id()).await.unwrap();
        let page = Arc::<Page>::default();
        let watch = Arc::new(Watcher::default().watch(writer.id(), page.clone()));
        Self { client, writer, reader, machine, page, watch }
    }

    /// Reads the page in, unless it is there.
    async fn touch(&self) {
        while let (None, evictions) = { self.page.0.lock().clone() } {
            let bytes = self.reader.read_watched(self.watch.clone(), 0, SIZE).await.ok();
            let mut page = self.page.0.lock();
            page.0 = bytes.filter(|_| page.1 == evictions);
        }
    }

    /// Returns how long the write took.
    async fn overwrite(&self, byte: u8) -> Duration {
        let began = Instant::now();
        self.writer.write_through(0, &[byte; SIZE]).await.unwrap();
        self.assert_shows(&[byte; SIZE]);
        began.elapsed()
    }

    fn assert_shows(&self, bytes: &[u8]) {
        assert!(self.page.0.lock().0.as_ref().is_none_or(|kept| kept == bytes), "the page is stale");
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

fn passes(trouble: impl AsyncFn(&Cluster, Scene)) {
    for (seed, (code, servers)) in [("1+2", 5), ("2+2", 6), ("4+2", 8)].into_iter().enumerate() {
        let scene = async |cluster: &Cluster, workload: &Workload| {
            let scene = Scene::new(cluster, workload).await;
            let client = scene.client.clone();
            trouble(cluster, scene).await;
            client.unlink(ROOT, b"mapped").await.unwrap();
            Ok(())
        };
        let report = stage(seed as u64, Tracing::Off, |dice: &Dice| Plan::quiet(dice, code, servers), scene);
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
        let (machine, servers) = ([scene.machine.clone()], servers(cluster));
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
    passes(async |_, scene| {
        scene.touch().await;
        scene.machine.pause();
        let began = Instant::now();
        scene.writer.write_through(0, &[1; SIZE]).await.unwrap();
        assert!(began.elapsed() < SECOND * 3);
        scene.machine.resume();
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
