//! Staged like the [`crate::scenarios::regressions`]: `fsck` must name what cannot be read, and nothing else.

use client::namespace::{OpenOptions, Striping};
use client::{File, LayoutCheck};
use fsck::Problem;
use protocol::cluster::{FetchGroups, NewEpoch};
use protocol::history::Era;
use simhost::{Dice, Latency};
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::scenarios::regressions::passes;
use crate::traps::{SECOND, members_then_spares, servers, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Plan, inspection};

/// With no spare, and so long a grace that nobody is replaced.
fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan {
        deadline: SECOND * 20,
        buffered: false,
        grace: SECOND * 900,
        ..Plan::quiet(dice, code, servers)
    }
}

async fn problems(checker: &Worker) -> Vec<Problem> {
    fsck::check(&checker.client, "/", |_| {}).await.expect("the service is up").problems
}

/// The lists take many pages. If `fsck` had fetched a chunk itself, its last progress would be about doubts.
#[test]
fn the_servers_check_every_sound_chunk_once_and_fsck_fetches_none() {
    let plan = |dice: &Dice| Plan { unit: 1 << 10, chunk: 2 << 10, page: 7, ..plan("2+2", 6)(dice) };
    passes(2, plan, async |cluster, workload| {
        let client = workload.worker(cluster).await.client;
        let files = [("large", 600 << 10), ("small", 100)];
        for (name, size) in files {
            let file = client.create_path(name, OpenOptions::default()).await.expect("all is well");
            file.write_all(0, &vec![7; size]).await.expect("all is well");
        }
        sleep(SECOND * 30).await;
        for (path, files, bytes) in
            [("/", 2, (600 << 10) + 100), ("/large", 1, 600 << 10), ("/small", 1, 100)]
        {
            let mut last = None;
            let report = fsck::check(&client, path, |it| last = Some(it)).await.expect("the service is up");
            assert_eq!((report.files, report.bytes, report.problems), (files, bytes, vec![]));
            assert!(matches!(last, Some(fsck::Progress::Chunks(done, total)) if done == total), "{last:?}");
        }
        for (name, _) in files {
            client.remove_path(name).await.expect("all is well");
        }
        Ok(())
    });
}

/// The write returns and its writer dies before it has sent the marks. Then two of its holders are cut off.
#[test]
fn fsck_names_an_acknowledged_write_that_cannot_be_read() {
    for missed in [1, 0] {
        passes(3, plan("8+2", 10), async |cluster, workload| {
            let machines = [cluster.world.node("writer"), cluster.world.node("checker")];
            let mut writer = workload.worker_on(cluster, &machines[0]).await;
            let mut checker = workload.worker_on(cluster, &machines[1]).await;
            writer.create("a", false).await.expect("all is well");
            checker.create("a", false).await.expect("all is well");
            writer.write(0, 1000).await.expect("all is well");
            sleep(SECOND * 30).await;

            let all = members_then_spares(cluster, &writer);
            set_paths(cluster, false, &all[2..2 + missed], &machines[..1]);
            writer.write(0, 1000).await.expect("one member may be silent");
            sleep(SECOND / 20).await;
            machines[0].power_off();
            let rest = [&all[2..], &machines[1..]].concat();
            set_paths(cluster, false, &all[..2], &rest);

            assert!(checker.read(0, 1000).await.is_none(), "too few members answer to decide the write");
            assert_eq!(
                problems(&checker).await,
                [Problem::Unreachable { path: "/a".into(), range: 0..1000 }]
            );
            set_paths(cluster, true, &all[..2], &rest);
            checker.read(0, 1000).await.expect("they are back");
            assert_eq!(problems(&checker).await, []);
            Ok(())
        });
    }
}

/// No record shows the file's unit, so it is linked with the usual one, which puts its last byte in another chunk.
#[test]
fn fsck_finds_no_problem_in_a_fallocated_file_in_lost_and_found() {
    const SIZE: u64 = 60 << 20;
    let plan = |dice: &Dice| Plan { unit: 16 << 10, chunk: 32 << 10, ..plan("2+2", 6)(dice) };
    passes(1, plan, async |cluster, workload| {
        let writer = workload.worker(cluster).await;
        sleep(SECOND * 30).await;
        let copies = Vec::from_iter(cluster.daemons().into_iter().map(|it| (it.node.snapshot(), it)));
        let striping = Striping { unit: Some(12 << 10), ..Default::default() };
        let file = writer.client.create_path("f", OpenOptions { striping, ..Default::default() }).await;
        let file = file.expect("all is well");
        file.extend(SIZE).await.expect("all is well");
        let (id, layout) = (file.id(), file.file().layout().clone());
        drop(file);
        writer.client.shutdown().await;
        let voter = format!("{}/voter", crate::cluster::DIR);
        copies.iter().for_each(|(image, daemon)| daemon.node.restore_directory(image, &voter));
        sleep(SECOND * 60).await;

        let checker = workload.worker(cluster).await;
        let report = fsck::check(&checker.client, "/", |_| {}).await.expect("the service is up");
        assert_eq!(report.linked.len(), 1, "{report:?}");
        assert_eq!(problems(&checker).await, []);
        // The size that the chunk tells of is gone now, but on purpose.
        checker.client.truncate(id, 1).await.expect("all is well");
        assert_eq!(problems(&checker).await, []);

        // A byte in that same chunk could not be read.
        let check = LayoutCheck::valid_in(Era::MAX);
        let stray =
            File::new(checker.client.servers(), id, layout, check, Default::default(), Default::default());
        stray.write(SIZE - 1, &[1]).await.expect("all is well");
        let problems = problems(&checker).await;
        assert!(matches!(problems[..], [Problem::Misplaced { .. }]), "{problems:?}");
        checker.client.remove_path(&report.linked[0]).await.expect("it is linked");
        Ok(())
    });
}

/// A checker on so slow a link that it takes minutes over a file of many chunks.
async fn slow_checker(cluster: &Cluster, workload: &Workload) -> Worker {
    let (machine, mut writer) = (cluster.world.node("checker"), workload.worker(cluster).await);
    writer.create("a", false).await.expect("all is well");
    writer.write(0, cluster.plan.span).await.expect("all is well");
    sleep(SECOND * 10).await;
    let checker = workload.worker_on(cluster, &machine).await;
    machine.set_link_latency(Some(Latency { usual: 600, ..Latency::QUICK }));
    checker
}

fn long_file(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { span: 100_000, ..plan(code, servers)(dice) }
}

#[test]
fn fsck_finds_no_problem_while_the_servers_restart_one_by_one() {
    passes(3, long_file("1+2", 4), async |cluster, workload| {
        let checker = slow_checker(cluster, workload).await;
        let restart_each = async {
            for server in cluster.with_role(Role::Store).iter().cycle() {
                sleep(SECOND * 5).await;
                server.node.kill();
                cluster.hold_down(server, SECOND * 2).await;
                inspection::await_health(cluster).await.expect("it comes back");
            }
        };
        tokio::select! {
            biased;
            found = problems(&checker) => assert_eq!(found, []),
            () = restart_each => unreachable!(),
        }
        Ok(())
    });
}

#[test]
fn fsck_calls_no_record_lost_that_was_overwritten_while_its_group_changed_epoch() {
    passes(2, plan("2+2", 4), async |cluster, workload| {
        let (checker, mut writer) = (slow_checker(cluster, workload).await, workload.worker(cluster).await);
        writer.create("a", false).await.expect("all is well");
        let id = writer.open.as_ref().expect("it is open").file().layout().first_group();
        let overwrite = async {
            loop {
                writer.write(0, 100).await;
                sleep(SECOND / 5).await;
            }
        };
        let change_epochs = async {
            let service = cluster.service();
            loop {
                sleep(SECOND * 3).await;
                let at = service.call(FetchGroups(vec![id])).await.expect("the service is up")[0].at();
                let call = NewEpoch { at, silent: Default::default(), blocking: true };
                service.call(call).await.expect("the service is up");
            }
        };
        let check = async {
            for _ in 0..10 {
                assert_eq!(problems(&checker).await, []);
            }
        };
        tokio::select! {
            biased;
            () = check => Ok(()),
            never = overwrite => never,
            never = change_epochs => never,
        }
    });
}

#[test]
fn fsck_waits_for_servers_that_are_only_slow_to_read() {
    passes(2, plan("2+2", 4), async |cluster, workload| {
        let mut checker = workload.worker(cluster).await;
        checker.create("a", false).await.expect("all is well");
        checker.write(0, 100).await.expect("all is well");
        sleep(SECOND * 60).await;
        let set_latency =
            |latency| servers(cluster).iter().for_each(|server| server.set_disk_latency(latency));
        set_latency(Latency { usual: 200_000, slow_share: 0.0, slow: 0 });
        let recover = async {
            sleep(SECOND / 2).await;
            set_latency(Latency::QUICK);
        };
        assert_eq!(futures::future::join(problems(&checker), recover).await.0, []);
        sleep(SECOND * 300).await;
        Ok(())
    });
}
