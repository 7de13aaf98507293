//! Staged troubles with clocks. Every change must give `mtime` and `ctime` a new value, which is the present.

use std::cell::Cell;
use std::time::Duration;

use client::namespace::{Changes, OpenOptions, Permissions, ROOT, SetTime, Time};
use client::{Client, Handle};
use host::Host;
use protocol::Timestamp;
use simhost::Dice;
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::faults::HOUR_MILLIS;
use crate::traps::{SECOND, servers};
use crate::workload::Workload;
use crate::{Failure, Plan};

/// Longer than two clocks can differ without being corrected.
const PAUSE: Duration = Duration::from_millis(50);

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { buffered: false, span: 20_000, ..Plan::quiet(dice, "2+2", 8) }
}

/// A file, and a sound node that looks at its times.
struct Scene {
    observer: Client,
    truth: Host,
    file: Handle,
    last: Cell<Option<(Time, Time)>>,
}

impl Scene {
    async fn new(cluster: &Cluster, workload: &Workload) -> Self {
        // By then the metadata node leads.
        sleep(SECOND * 30).await;
        let (observer, truth) = (workload.worker(cluster).await.client, cluster.world.node("truth").boot());
        let created = observer.create(ROOT, b"timed", Permissions::default(), OpenOptions::default()).await;
        Self { observer, truth, file: created.expect("all is well").handle, last: Cell::new(None) }
    }

    /// Opens the file on a node whose clock is off by so many milliseconds.
    async fn open(&self, cluster: &Cluster, workload: &Workload, name: &str, error: i64) -> Handle {
        let machine = cluster.world.node(name);
        machine.set_clock_error(error);
        workload.worker_on(cluster, &machine).await.client.open(self.file.id()).await.expect("all is well")
    }

    /// Demands that both times have changed since the last look, and are the present.
    async fn expect_change(&self, cause: &str) -> Result<(), Failure> {
        let shown = self.observer.stat(self.file.id()).await.expect("all is well");
        let (now, last) = (
            Time::from(Timestamp(self.truth.wall_nanos())),
            self.last.replace(Some((shown.mtime, shown.ctime))),
        );
        let is_present =
            [shown.mtime, shown.ctime].iter().all(|time| time.seconds.abs_diff(now.seconds) <= 1);
        if !is_present || last.is_some_and(|last| last.0 == shown.mtime || last.1 == shown.ctime) {
            return Err(Failure::Error(format!(
                "after {cause} at {now:?}, the times went from {last:?} to {shown:?}"
            )));
        }
        sleep(PAUSE).await;
        Ok(())
    }

    /// Sets an mtime, and demands that it stands.
    async fn set_mtime(&self, file: &Handle, seconds: i64) -> Result<(), Failure> {
        let time = Time { seconds, nanos: 0 };
        let changes = Changes { mtime: Some(SetTime::At(time)), ..Changes::default() };
        file.set_attributes(changes).await.expect("all is well");
        sleep(SECOND * 2).await;
        let shown = self.observer.stat(file.id()).await.expect("all is well");
        self.last.set(Some((shown.mtime, shown.ctime)));
        (shown.mtime == time)
            .then_some(())
            .ok_or(Failure::Error(format!("{time:?} was set, and {shown:?} is shown")))
    }

    async fn end(self) -> Result<(), Failure> {
        self.observer.unlink(ROOT, b"timed").await.expect("all is well");
        Ok(())
    }
}

/// Nodes that keep the file open change it in turns, all over its groups. Two of them have wrong clocks, and so have the
/// leader and one server. Each clock is later set to another time.
pub(crate) async fn nodes_with_wrong_clocks_take_turns(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let dice = cluster.world.dice();
    let wrong = || dice.pick(&[-HOUR_MILLIS, -120_000, -300, 300, 120_000, 9000 * HOUR_MILLIS]);
    cluster.with_role(Role::Meta)[0].node.set_clock_error(wrong());
    servers(cluster)[0].set_clock_error(wrong());
    let scene = Scene::new(cluster, workload).await;
    scene.expect_change("a create").await?;
    let mut files = Vec::new();
    for (name, error) in [("sound", 0), ("fast", HOUR_MILLIS), ("slow", -HOUR_MILLIS)] {
        files.push(scene.open(cluster, workload, name, error).await);
    }
    for _ in 0..100 {
        let (file, offset) = (&files[dice.range(0..=2)], dice.range(0..=cluster.plan.span));
        match dice.range(0..=9) {
            0 => {
                let changes = Changes { size: Some(offset), ..Changes::default() };
                file.set_attributes(changes).await.expect("all is well");
                scene.expect_change("a truncate").await?;
            }
            1 => scene.set_mtime(file, dice.pick(&[1000, 4_000_000_000])).await?,
            2 => cluster.world.node(dice.pick(&["fast", "slow"])).set_clock_error(dice.pick(&[0, wrong()])),
            _ => {
                file.write_through(offset, b"x").await.expect("all is well");
                scene.expect_change("a write").await?;
            }
        }
    }
    scene.end().await
}

#[cfg(test)]
mod tests {
    use cue::Cue;
    use simhost::Tracing;

    use super::*;
    use crate::scenario::stage;

    fn passes(
        plan: impl Fn(&Dice) -> Plan,
        trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>,
    ) {
        for seed in 0..3 {
            let report = stage(seed, Tracing::Off, &plan, &trouble);
            assert!(report.outcome.is_ok(), "seed {seed}: {}", report.outcome.as_ref().err().unwrap());
        }
    }

    /// Leaves a stamp that is a year ahead, of the kind that disk format 9 stored. Every clock is wrong meanwhile.
    async fn write_next_year(cluster: &Cluster, scene: &Scene, writer: &Handle) {
        let set = |error| {
            servers(cluster).iter().for_each(|server| server.set_clock_error(error));
            cluster.world.node("ahead").set_clock_error(error);
        };
        set(9000 * HOUR_MILLIS);
        writer.write_through(0, b"next year").await.unwrap();
        set(0);
        sleep(SECOND * 10).await;
        assert!(scene.expect_change("a write").await.is_err(), "it shows the time that it was made at");
    }

    #[test]
    fn every_change_gives_the_present_time_whatever_the_clocks_of_its_node_the_leader_and_one_server() {
        passes(plan, nodes_with_wrong_clocks_take_turns);
    }

    #[test]
    fn a_time_in_the_future_ends_with_the_next_write_or_truncate() {
        let compacting = |dice: &Dice| Plan { compact_after: SECOND, compact_slack: 0, ..plan(dice) };
        passes(compacting, async |cluster, workload| {
            let scene = Scene::new(cluster, workload).await;
            let ahead = scene.open(cluster, workload, "ahead", 0).await;
            let sound = scene.open(cluster, workload, "sound", 0).await;
            write_next_year(cluster, &scene, &ahead).await;
            sound.write_through(20, b"x").await.unwrap();
            scene.expect_change("a write to the same group").await?;

            write_next_year(cluster, &scene, &ahead).await;
            scene.set_mtime(&sound, 1000).await?;
            for offset in (0..cluster.plan.span).step_by(2500) {
                sound.write_through(offset, b"x").await.unwrap();
                scene.expect_change("a write to any group").await?;
            }

            write_next_year(cluster, &scene, &ahead).await;
            for (nth, offset) in (2500..cluster.plan.span).step_by(2500).enumerate() {
                // As on a mount, a lookup measures the file before it is opened.
                let newcomer =
                    workload.worker_on(cluster, &cluster.world.node(&format!("new{nth}"))).await.client;
                newcomer.stat(sound.id()).await.unwrap();
                newcomer.open(sound.id()).await.unwrap().write_through(offset, b"x").await.unwrap();
                scene.expect_change("a new opener's write to any group").await?;
            }

            write_next_year(cluster, &scene, &ahead).await;
            scene.observer.truncate(sound.id(), 5).await.unwrap();
            scene.expect_change("a truncate").await?;
            for _ in 0..5 {
                sound.write_through(4, b"x").await.unwrap();
                scene.expect_change("a write after a truncate").await?;
            }
            sleep(SECOND * 30).await;
            let shown = scene.observer.stat(sound.id()).await.unwrap();
            assert_eq!(Some((shown.mtime, shown.ctime)), scene.last.get(), "a compaction changes no time");
            scene.end().await
        });
    }

    #[test]
    fn a_time_that_is_set_stands_over_the_writes_that_any_node_had_buffered() {
        passes(plan, async |cluster, workload| {
            let observer = workload.worker(cluster).await.client;
            sleep(SECOND * 30).await;
            // Only a file's one opener buffers it, so the observer closes it.
            let id = observer.create_path("timed", OpenOptions::default()).await.unwrap().id();
            for (seconds, is_own) in [(1000, true), (2000, false)] {
                sleep(SECOND * 5).await;
                let (host, meta) = (cluster.world.node("writer").boot(), cluster.contacts());
                let options = client::Options { buffered: true, ..client::Options::default() };
                let writer = Client::connect(&host, &meta, cluster.key.clone(), options).await.unwrap();
                let file = writer.open(id).await.unwrap();
                sleep(SECOND * 5).await;
                let sent = || cluster.world.count_rare(Cue::FragmentsSentToBeStaged);
                let before = sent();
                file.write(0, b"x").await.unwrap();
                assert_eq!(sent(), before, "the write is buffered");
                let time = Time { seconds, nanos: 0 };
                let setter = if is_own { &writer } else { &observer };
                setter
                    .set_attributes(id, Changes { mtime: Some(SetTime::At(time)), ..Changes::default() })
                    .await
                    .unwrap();
                file.sync().await.unwrap();
                assert_eq!(observer.stat(id).await.unwrap().mtime, time);
                drop(file);
                writer.shutdown().await;
            }
            observer.unlink(ROOT, b"timed").await.unwrap();
            Ok(())
        });
    }

    #[test]
    fn a_write_that_may_overwrite_nothing_gets_the_present_time_from_a_node_with_a_wrong_clock() {
        passes(plan, async |cluster, workload| {
            let observer = workload.worker(cluster).await.client;
            sleep(SECOND * 30).await;
            let (machine, truth) = (cluster.world.node("writer"), cluster.world.node("truth").boot());
            let connect = async |host: Host| {
                let options = client::Options::default();
                Client::connect(&host, &cluster.contacts(), cluster.key.clone(), options).await.unwrap()
            };
            let (writer, other) = (connect(machine.boot()).await, connect(truth.clone()).await);
            let file = writer.create_path("timed", OpenOptions::default()).await.unwrap();
            let _shared = other.open(file.id()).await.unwrap();
            sleep(SECOND * 5).await;
            machine.set_clock_error(HOUR_MILLIS);
            client::Liveness::if_vacant().scope(file.write(0, b"x")).await.unwrap();
            sleep(SECOND).await;
            let file = observer.open(file.id()).await.unwrap();
            assert_eq!(file.read(0, 2).await.unwrap(), b"x"[..]);
            let scene = Scene { observer, truth, file, last: Cell::new(None) };
            scene.expect_change("a killed caller's write").await?;
            futures::join!(writer.shutdown(), other.shutdown());
            scene.end().await
        });
    }

    #[test]
    fn sound_clocks_cost_no_round_however_many_write_at_once_and_a_wrong_one_costs_one() {
        passes(plan, async |cluster, workload| {
            let (scene, mut files) = (Scene::new(cluster, workload).await, Vec::new());
            for (name, error) in [("a", -3), ("b", 0), ("c", 3), ("wrong", HOUR_MILLIS)] {
                files.push(scene.open(cluster, workload, name, error).await);
            }
            let before = cluster.world.count_rare(Cue::WriteStampedAgain);
            let write = async |(nth, file): (u64, &Handle)| {
                for step in 0..50 {
                    file.write_through(step * 4 + nth, b"x").await.unwrap();
                }
            };
            futures::future::join_all((0..).zip(&files).map(write)).await;
            assert_eq!(cluster.world.count_rare(Cue::WriteStampedAgain) - before, 1);
            scene.end().await
        });
    }
}
