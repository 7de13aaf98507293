//! Both kinds of restore. An operator runs `stripeline recover` on a backup, or puts old copies of every voter's directory
//! in place and tells the service nothing.

use std::collections::BTreeSet;

use client::namespace::OpenOptions;
use cue::Cue;
use protocol::FileId;
use simhost::{Dice, Image};
use tokio::time::sleep;

use crate::cluster::{Cluster, DIR, Daemon, Role};
use crate::faults::Fault;
use crate::plan::KILL_SHARES;
use crate::scenario::demand;
use crate::traps::{SECOND, forgetful};
use crate::workload::{Deed, LOCKED, Workload};
use crate::{Failure, Plan, inspection};

impl Plan {
    /// A plan with many truncates, whose faults include restores. A restore undoes changes to names, so there are none.
    pub fn draw_with_restores(dice: &Dice) -> Self {
        let mut plan = Self::draw_stormy(dice).with_shipped_timers();
        plan.deeds.retain(|(_, deed)| !matches!(deed, Deed::Rename | Deed::Unlink));
        plan.deeds.push((dice.pick(&[4, 12]), Deed::Truncate));
        // Rot never counts as healed, so no restore could follow it. A restore could bring back a drain that was cancelled.
        plan.faults.retain(|(_, fault)| !matches!(fault, Fault::Rot | Fault::Drain));
        let weight = plan.faults.iter().map(|(weight, _)| weight).sum::<u32>() / dice.pick(&[1, 3]);
        plan.faults.push((weight + 1, Fault::Restore));
        Self { buffered: dice.chance(0.2), kill_share: dice.pick(&KILL_SHARES), ..plan }
    }
}

/// Makes every file that the workers will use, so that all copies of the metadata have them.
pub(crate) async fn make_files(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let mut worker = workload.worker(cluster).await;
    for name in workload.names().into_iter().chain([LOCKED.into()]) {
        demand(cluster, "a create", async { while worker.create(&name, false).await.is_none() {} }).await?;
    }
    worker.client.shutdown().await;
    Ok(())
}

/// What `stripeline backup` would write, unless the service is out of reach or changes its leader.
pub(crate) async fn take_backup(cluster: &Cluster) -> Option<Vec<u8>> {
    let (link, mut file) = (cluster.service(), Vec::new());
    let view = link.call(protocol::backup::BeginBackup).await.ok()?;
    let mut download = meta::backup::Download::new(link, &view);
    while let Some(bytes) = download.next().await.ok()? {
        file.extend(bytes);
    }
    Some(file)
}

/// Stops a daemon, runs `stripeline recover --from` on its directory, and starts it again.
pub(crate) async fn recover(cluster: &Cluster, daemon: &Daemon, backup: &[u8]) {
    tracing::debug!(rare = Cue::RecoveredFromABackup.text(), "recovers on {}", daemon.node.name());
    let work = async {
        daemon.node.power_off();
        // The disk is taken to a machine that no fault strikes.
        let bench = cluster.world.node("workshop");
        bench.restore(daemon.node.snapshot());
        bench.restore_directory(&Image::default(), &format!("{DIR}/voter"));
        let (host, latest) = (bench.boot(), cluster.recovery.get());
        let recovery = node::recovery::install_backup(&host, DIR.as_ref(), backup, latest).await;
        cluster.recovery.set(recovery.expect("the backup is sound"));
        bench.power_off();
        daemon.node.restore(bench.snapshot());
    };
    cluster.hold_down_while(daemon, work).await;
}

pub(crate) fn plan(dice: &Dice) -> Plan {
    forgetful(dice, dice.weighted(&[(1, "1+2"), (1, "2+2"), (1, "3+2")]), 6)
}

/// Restores the same copies twice. Before each restore the cluster grows, so that seats move and groups are added,
/// and a file that the copies know is truncated and rewritten. The checker judges that file's bytes throughout.
pub(crate) async fn restore_twice(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let mut ids = BTreeSet::new();
    rewrite(cluster, workload).await?;
    sleep(SECOND * 10).await;
    let copies: Vec<_> = cluster.daemons().iter().map(|daemon| daemon.node.snapshot()).collect();
    for _ in 0..2 {
        take_new_id(cluster, workload, &mut ids).await?;
        (0..3).for_each(|_| cluster.add(Role::Store));
        sleep(SECOND * 20).await;
        inspection::await_health(cluster).await?;
        rewrite(cluster, workload).await?;

        let empty = Image::default();
        for (index, daemon) in cluster.daemons().iter().enumerate() {
            daemon.node.restore_directory(copies.get(index).unwrap_or(&empty), &format!("{DIR}/voter"));
        }
        rewrite(cluster, workload).await?;
        inspection::await_health(cluster).await?;
    }
    take_new_id(cluster, workload, &mut ids).await
}

/// Reads the file, cuts it short, and writes beyond a hole, so that an ignored truncate would show old bytes.
async fn rewrite(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let span = cluster.plan.span;
    let calls = async {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await?;
        worker.read(0, span).await?;
        worker.truncate(span / 4).await?;
        worker.write(span / 2, span / 2).await?;
        worker.read(0, span).await?;
        worker.write(0, span).await
    };
    demand(cluster, "a rewrite", calls).await?.ok_or_else(|| Failure::Error("a rewrite failed".into()))
}

async fn take_new_id(
    cluster: &Cluster,
    workload: &Workload,
    ids: &mut BTreeSet<FileId>,
) -> Result<(), Failure> {
    let client = workload.worker(cluster).await.client.clone();
    let created = demand(cluster, "a create", client.create_path("new", OpenOptions::default())).await?;
    let id = created.map_err(|error| Failure::Error(error.to_string()))?.id();
    client.shutdown().await;
    if ids.insert(id) { Ok(()) } else { Err(Failure::Error(format!("file id {id} came twice"))) }
}

#[test]
fn old_copies_of_every_voter_lose_no_bytes_and_repeat_no_file_id() {
    crate::scenarios::regressions::passes(6, plan, restore_twice);
}

#[test]
fn a_destroyed_server_is_forced_out_after_a_restore_only_if_the_code_is_narrow() {
    for (code, removals) in [("2+1", 1), ("2+2", 1), ("3+2", 0)] {
        let plan = |dice: &Dice| Plan::quiet(dice, code, 7);
        crate::scenarios::regressions::passes(1, plan, async |cluster, workload| {
            cluster.has_operator.set(true);
            cluster.forbids_force.set(true);
            rewrite(cluster, workload).await?;
            cluster.scrap(&cluster.with_role(Role::Store)[0]);
            sleep(SECOND * 60).await;
            inspection::await_health(cluster).await?;
            let backup = take_backup(cluster).await.expect("the service is up");
            cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
            recover(cluster, &cluster.with_role(Role::Meta)[0], &backup).await;
            rewrite(cluster, workload).await?;
            inspection::await_health(cluster).await?;
            assert_eq!(cluster.world.count_rare(Cue::AwaitedServerRemoved), removals, "at {code}");
            Ok(())
        });
    }
}

#[test]
fn drawn_plans_with_restores_pass() {
    for seed in 0..8 {
        if let Err(failure) = crate::simulate(seed, simhost::Tracing::Off, Plan::draw_with_restores).outcome {
            panic!("seed {seed}: {failure}");
        }
    }
}

/// The copies are older than a node's open, and that node is paused, so it cannot take its hold again.
#[cfg(test)]
async fn forget_an_opener(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let options = OpenOptions {
        striping: client::namespace::Striping { buffered: Some(true), ..Default::default() },
        ..Default::default()
    };
    let maker = workload.worker(cluster).await.client.clone();
    maker.create_path("old", options).await.expect("all is well");
    maker.shutdown().await;
    sleep(SECOND * 10).await;
    let copies: Vec<_> = cluster.daemons().iter().map(|daemon| daemon.node.snapshot()).collect();
    let machine = cluster.world.node("forgotten");
    let forgotten =
        workload.worker_on(cluster, &machine).await.client.open_path("old").await.expect("all is well");
    // By then the servers have a stamp that the copies lack.
    sleep(SECOND * 10).await;
    machine.pause();
    for (daemon, copy) in cluster.daemons().iter().zip(&copies) {
        daemon.node.restore_directory(copy, &format!("{DIR}/voter"));
    }
    inspection::await_health(cluster).await?;

    let client = workload.worker(cluster).await.client.clone();
    let old = client.open_path("old").await.expect("all is well");
    old.write(0, b"returned").await.expect("all is well");
    let stored = old.file().read(0, 100).await.expect("all is well");
    let new = client.create_path("new", options).await.expect("all is well");
    assert_eq!(new.buffering(), client::Buffering::Exclusive);
    machine.resume();
    drop((forgotten, old, new));
    for name in ["old", "new"] {
        client.remove_path(name).await.expect("all is well");
    }
    client.shutdown().await;
    match stored == "returned" {
        true => Ok(()),
        false => Err(Failure::Error("a write was buffered behind the back of a forgotten opener".into())),
    }
}

#[test]
fn nobody_buffers_a_file_whose_opener_a_restore_may_have_forgotten() {
    crate::scenarios::regressions::passes(2, plan, forget_an_opener);
}

/// The copies are taken and put back while two callers read, write and truncate a file. In between, servers are away for
/// long enough to be replaced. At the restore one server's whole disk may go back too, and others are late.
#[cfg(test)]
async fn restore_under_load(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    use std::cell::Cell;

    use futures::future::join_all;

    let (dice, span, is_over) = (cluster.world.dice(), cluster.plan.span, Cell::new(false));
    rewrite(cluster, workload).await?;
    sleep(SECOND * 5).await;
    let load = async || {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        while !is_over.get() {
            let (offset, len) = (dice.range(0..span / 2), dice.range(1..span / 2));
            match dice.range(0..5) {
                0 => worker.truncate(offset).await,
                1 | 2 => worker.write(offset, len).await,
                _ => worker.read(0, span).await,
            };
            sleep(dice.millis(0..=1500)).await;
        }
    };
    let some_servers = |count| {
        let mut servers = cluster.with_role(Role::Store);
        servers.sort_by_cached_key(|_| dice.word());
        servers.truncate(count);
        servers
    };
    let keep_away = async |count| {
        let away = some_servers(count);
        away.iter().for_each(|server| server.node.kill());
        join_all(away.iter().map(|server| cluster.hold_down(server, dice.millis(5_000..=30_000)))).await;
    };
    let trouble = async {
        sleep(dice.millis(1000..=5000)).await;
        let copies: Vec<_> = cluster.daemons().into_iter().map(|it| (it.node.snapshot(), it)).collect();
        keep_away(dice.range(1..=2)).await;
        let healed = inspection::await_health(cluster).await;
        let old = some_servers(dice.range(0..=1));
        for (image, daemon) in copies {
            match old.iter().any(|it| it.node == daemon.node) {
                true => daemon.node.restore(image),
                false => daemon.node.restore_directory(&image, &format!("{DIR}/voter")),
            }
        }
        keep_away(dice.range(0..=3)).await;
        sleep(SECOND * 10).await;
        is_over.set(true);
        healed
    };
    tokio::join!(biased; load(), load(), trouble).2?;
    inspection::await_health(cluster).await?;
    rewrite(cluster, workload).await
}

#[test]
fn a_restore_under_load_with_moved_seats_late_servers_and_an_old_disk_loses_no_bytes() {
    let plan = |dice: &Dice| Plan {
        grace: SECOND * 4,
        ..forgetful(dice, dice.pick(&["1+2", "2+2", "3+2"]), dice.range(6..=9))
    };
    crate::scenarios::regressions::passes(6, plan, restore_under_load);
}
