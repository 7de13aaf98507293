//! The metadata service is lost or goes back in time, and comes back: `backup`, `recover` and `lost+found`.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use client::namespace::{OpenOptions, Striping};
use client::{Client, Error, RpcError};
use harness::{Cluster, Node, Plan, wait_until};
use host::Host;
use protocol::cluster::FetchGroups;
use protocol::store::{Lookup, Refusal};
use protocol::{FileId, GroupId, Seats};
use serde_json::{Value, json};

use crate::fixture::{Running, assert_refused, command, connect, json, launch, meta_link};

const META: Node = Node::Meta(0);
const MIB: usize = 1 << 20;

fn plan(servers: usize, code: &str, grace: &str) -> Plan {
    Plan { code: Some(code.into()), daemon_flags: vec![format!("--grace={grace}")], ..Plan::servers(servers) }
}

/// Bytes that differ from those of any other seed, and from one block to the next.
fn bytes(seed: u8, length: usize) -> Vec<u8> {
    (0..length).map(|at| (at / 4093) as u8 ^ (at as u8) ^ seed).collect()
}

fn with_client<T>(cluster: &Cluster, work: impl AsyncFnOnce(&Client) -> T) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = connect(cluster, &Host::real()).await;
        let result = work(&client).await;
        client.shutdown().await;
        result
    })
}

/// Writes a file afresh, which truncates it if it exists.
fn write(cluster: &Cluster, path: &str, offset: u64, bytes: &[u8]) -> FileId {
    write_striped(cluster, path, Striping::default(), offset, bytes)
}

fn write_striped(cluster: &Cluster, path: &str, striping: Striping, offset: u64, bytes: &[u8]) -> FileId {
    with_client(cluster, async |client| {
        let options = OpenOptions { truncate: true, striping, ..OpenOptions::default() };
        let file = client.create_path(path, options).await.unwrap();
        file.write_all(offset, bytes).await.unwrap();
        file.id()
    })
}

fn read(cluster: &Cluster, path: &str) -> Result<Vec<u8>, Error> {
    with_client(cluster, async |client| {
        let file = client.open_path(path).await?;
        Ok(file.read(0, file.measure().await?.size as usize + 1).await?.into())
    })
}

#[track_caller]
fn assert_holds(cluster: &Cluster, path: &str, expected: &[u8]) {
    assert!(read(cluster, path).unwrap() == expected, "{path} has other bytes");
}

fn await_status(cluster: &Cluster, what: &str, condition: impl Fn(&Value) -> bool) -> Value {
    let mut status = Value::Null;
    let waited = wait_until(what, || {
        status = cluster.status().unwrap_or_default();
        Ok(condition(&status))
    });
    waited.unwrap_or_else(|error| panic!("{error}: {status:#}"));
    status
}

/// Waits until every voter has caught up, and returns the storage servers that vote and those that do not.
fn await_voters(cluster: &Cluster) -> (Vec<Node>, Vec<Node>) {
    let seats = if cluster.plan().servers < 7 { 6 } else { 8 };
    let has_all = |status: &Value| status["voters"].as_array().is_some_and(|voters| voters.len() == seats);
    let status =
        await_status(cluster, "every voter", |status| has_all(status) && status["voters_whole"] == true);
    let votes = |&node: &Node| status["voters"].as_array().unwrap().contains(&cluster.address(node).into());
    (0..cluster.plan().servers).map(Node::Store).partition(votes)
}

fn await_groups(cluster: &Cluster, groups: usize) {
    await_status(cluster, "every group to be whole", |it| it["groups"] == groups && it["health"] == "ok");
}

fn recover(cluster: &Cluster, node: Node, flags: &str) -> Command {
    command(cluster, &format!("recover --dir {} {flags}", cluster.home(node).display()))
}

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let ended = Running::start(command).finish();
    assert_eq!(ended.status, Some(0), "{ended:#?}");
    ended.stdout
}

fn back_up(cluster: &Cluster) -> String {
    let file = cluster.dir().join("metadata.backup").display().to_string();
    cluster.run(&["backup", &file]).unwrap();
    file
}

fn start_all(cluster: &Cluster, nodes: impl IntoIterator<Item = Node>) {
    nodes.into_iter().for_each(|node| cluster.start(node).unwrap());
}

fn daemons(servers: usize) -> Vec<Node> {
    (0..servers).map(Node::Store).chain([META]).collect()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn current_copies_of_every_directory_serve_and_old_copies_of_the_voters_wait_for_recover() {
    let cluster = launch(plan(5, "2+2", "1h"));
    let saved = |node| cluster.home(node).with_extension("saved");
    write(&cluster, "kept", 0, &bytes(1, MIB));
    cluster.kill_all(daemons(5)).unwrap();
    for node in daemons(5) {
        fs::rename(cluster.home(node), saved(node)).unwrap();
        copy(&saved(node), &cluster.home(node));
    }
    start_all(&cluster, daemons(5));
    write(&cluster, "kept", 0, &bytes(2, MIB));
    cluster.wait_healthy().unwrap();
    assert!(daemons(5).into_iter().all(|node| !cluster.log(node).contains("old copy")));

    for node in daemons(5) {
        cluster.stop(node).unwrap();
        fs::remove_dir_all(cluster.home(node).join("voter")).unwrap();
        copy(&saved(node).join("voter"), &cluster.home(node).join("voter"));
    }
    start_all(&cluster, daemons(5));
    let says_so = || {
        let said = cluster.command().arg("status").output().unwrap();
        let said = String::from_utf8_lossy(&[said.stdout, said.stderr].concat()).into_owned();
        Ok(["no quorum", "it is an old copy", "stripeline recover"].iter().all(|words| said.contains(words)))
    };
    harness::wait_until("status to name the old copies", says_so).unwrap();
    cluster.stop(META).unwrap();
    succeed(&mut recover(&cluster, META, "--yes"));
    cluster.start(META).unwrap();
    await_voters(&cluster);
    assert_holds(&cluster, "kept", &bytes(2, MIB));
}

/// Recovers the metadata node and leaves it off. The old voters come back, and make the file `later`.
fn cluster_that_has_outlived_a_recovery() -> Cluster {
    let cluster = launch(plan(5, "2+2", "1h"));
    await_voters(&cluster);
    let backup = back_up(&cluster);
    cluster.kill_all(daemons(5)).unwrap();
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    start_all(&cluster, (0..5).map(Node::Store));
    write(&cluster, "later", 0, b"kept");
    cluster
}

#[test]
fn a_recovery_that_was_never_used_takes_no_name_from_a_service_that_has_gone_on() {
    let cluster = cluster_that_has_outlived_a_recovery();
    await_status(&cluster, "a leader", |status| status["leader"].is_string());
    cluster.start(META).unwrap();
    await_status(&cluster, "the metadata node to lead", |it| it["leader"] == cluster.address(META));
    assert_holds(&cluster, "later", b"kept");
}

#[test]
fn a_recovery_that_was_never_used_takes_no_name_from_a_service_that_is_between_leaders() {
    let cluster = cluster_that_has_outlived_a_recovery();
    let (runtime, now) = (tokio::runtime::Runtime::new().unwrap(), std::time::UNIX_EPOCH.elapsed().unwrap());
    write(&cluster, "latest", 0, b"kept");
    let stores = || (0..5).map(|nth| cluster.address(Node::Store(nth))).collect();
    let inspect = || runtime.block_on(async { meta_link(&cluster).inspect_all(None, stores()).await });
    let mut keepers = Vec::new();
    wait_until("a backup of the service as it is now", || {
        let found = inspect();
        let recent = found.backups().into_iter().filter(|(_, it)| u128::from(it.taken.0) > now.as_nanos());
        keepers = recent.map(|(address, _)| address.to_owned()).collect();
        Ok(keepers.len() > 1)
    })
    .unwrap();
    // Two voters of six can elect nobody.
    let (early, late): (Vec<_>, Vec<_>) =
        (0..5).map(Node::Store).partition(|&it| keepers[..2].contains(&cluster.address(it)));
    cluster.kill_all((0..5).map(Node::Store)).unwrap();
    start_all(&cluster, early);
    wait_until("both keepers to answer", || Ok(inspect().backups().len() > 1)).unwrap();
    cluster.start(META).unwrap();
    let leads = |status: &Value| status["leader"] == cluster.address(META);
    wait_until("the recovered node to decide", || {
        Ok(cluster.log(META).contains("waits for an election") || cluster.status().is_ok_and(|it| leads(&it)))
    })
    .unwrap();
    start_all(&cluster, late);
    await_status(&cluster, "the metadata node to lead", leads);
    assert_holds(&cluster, "later", b"kept");
}

/// Starts the recovered node, and waits until it leads or has logged why it does not.
fn start_recovered(cluster: &Cluster, reason: &str) {
    cluster.start(META).unwrap();
    await_decision(cluster, reason);
}

fn await_decision(cluster: &Cluster, reason: &str) {
    let has_decided = |log: String| log.contains(reason) || log.contains("so it was restored");
    wait_until("the recovered node to decide", || Ok(has_decided(cluster.log(META)))).unwrap();
}

#[test]
fn a_recovery_that_was_never_used_takes_no_name_though_its_node_starts_first() {
    let cluster = cluster_that_has_outlived_a_recovery();
    await_status(&cluster, "every server", |it| {
        it["servers"].as_array().is_some_and(|all| all.iter().all(|server| server["state"] == "up"))
    });
    for node in (0..5).map(Node::Store) {
        cluster.stop(node).unwrap();
        fs::remove_file(cluster.home(node).join("backups/latest")).ok();
    }
    start_recovered(&cluster, "waits for the storage servers");
    start_all(&cluster, (0..2).map(Node::Store));
    await_decision(&cluster, "waits for an election");
    start_all(&cluster, (2..5).map(Node::Store));
    await_voters(&cluster);
    assert_holds(&cluster, "later", b"kept");
}

#[test]
fn a_recovery_that_was_never_used_takes_no_name_though_it_hears_only_an_uninformed_server() {
    let cluster = cluster_that_has_outlived_a_recovery();
    cluster.kill_all((0..5).map(Node::Store)).unwrap();
    // A server that was off meanwhile has no such note.
    fs::remove_file(cluster.home(Node::Store(0)).join("led-since")).ok();
    fs::remove_file(cluster.home(Node::Store(0)).join("backups/latest")).ok();
    cluster.start(Node::Store(0)).unwrap();
    start_recovered(&cluster, "goes on waiting");
    start_all(&cluster, (1..5).map(Node::Store));
    await_voters(&cluster);
    assert_holds(&cluster, "later", b"kept");
}

#[test]
fn a_second_recovery_does_not_take_an_unused_one_for_the_best_copy() {
    let cluster = cluster_that_has_outlived_a_recovery();
    cluster.kill_all((0..5).map(Node::Store)).unwrap();
    start_all(&cluster, (0..3).map(Node::Store));
    let stores = || (0..3).map(|nth| cluster.address(Node::Store(nth))).collect();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until("three voters to answer", || {
        let found = runtime.block_on(async { meta_link(&cluster).inspect_all(None, stores()).await });
        Ok(found.reports.values().filter(|it| it.voter.is_some()).count() == 3)
    })
    .unwrap();
    // It is refused for the sake of a running voter, unless a server's backup is as good.
    let ended = Running::start(&mut recover(&cluster, META, "--yes")).finish();
    let said = ended.stdout + &ended.stderr;
    let reasons = ["has a better copy", "a quorum lives", "start again from the backup that"];
    assert!(reasons.iter().any(|reason| said.contains(reason)), "{said}");
}

#[test]
fn a_recovery_from_the_wrong_backup_can_be_repeated_from_the_voter_that_it_put_aside() {
    let cluster = launch(plan(5, "2+2", "1h"));
    await_status(&cluster, "the metadata node to lead", |it| it["leader"] == cluster.address(META));
    let backup = back_up(&cluster);
    write(&cluster, "later", 0, b"kept");
    cluster.kill_all(daemons(5)).unwrap();
    (0..5).for_each(|nth| drop(fs::remove_dir_all(cluster.home(Node::Store(nth)).join("voter"))));
    for _ in 0..2 {
        succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    }
    assert!(succeed(&mut recover(&cluster, META, "--yes")).contains("voter.before-recovery-1, which has"));
    start_all(&cluster, daemons(5));
    assert_holds(&cluster, "later", b"kept");
}

#[test]
fn a_recovery_that_stops_while_it_swaps_the_voters_is_finished_when_its_node_starts() {
    let cluster = launch(plan(5, "2+2", "1h"));
    write(&cluster, "kept", 0, b"kept");
    cluster.kill_all(daemons(5)).unwrap();
    (0..5).for_each(|nth| fs::remove_dir_all(cluster.home(Node::Store(nth)).join("voter")).unwrap());
    let [folder, disk] = ["voter", "disk"].map(|name| cluster.home(META).join(name));
    fs::rename(&folder, &disk).and_then(|()| std::os::unix::fs::symlink(&disk, &folder)).unwrap();
    // This looks like a free name, but the old voter cannot be moved to it.
    let obstacle = cluster.home(META).join("voter.before-recovery-1");
    std::os::unix::fs::symlink("nowhere", &obstacle).unwrap();
    assert_eq!(Running::start(&mut recover(&cluster, META, "--yes")).finish().status, Some(1));
    fs::remove_file(&obstacle).unwrap();
    // So it would be if the command had been killed after that move.
    fs::rename(&disk, &obstacle).and_then(|()| fs::create_dir(&disk)).unwrap();
    start_all(&cluster, daemons(5));
    assert_holds(&cluster, "kept", b"kept");
}

#[test]
fn a_recovered_voter_stays_on_the_disk_that_its_folder_leads_to() {
    let cluster = launch(plan(5, "2+2", "1h"));
    write(&cluster, "kept", 0, b"kept");
    cluster.kill_all(daemons(5)).unwrap();
    let [folder, disk] = ["voter", "disk"].map(|name| cluster.home(META).join(name));
    fs::rename(&folder, &disk).and_then(|()| std::os::unix::fs::symlink(&disk, &folder)).unwrap();
    succeed(&mut recover(&cluster, META, "--yes"));
    assert!(folder.is_symlink());
    start_all(&cluster, daemons(5).into_iter().rev());
    assert_holds(&cluster, "kept", b"kept");
}

#[test]
fn old_copies_of_every_servers_records_wait_for_the_command_that_status_gives() {
    let cluster = launch(plan(5, "2+2", "1h"));
    let stores = || (0..5).map(Node::Store);
    let (records, saved) =
        (|node| cluster.home(node).join("records"), |node| cluster.home(node).with_extension("saved"));
    cluster.kill_all(daemons(5)).unwrap();
    stores().for_each(|node| copy(&records(node), &saved(node)));
    start_all(&cluster, daemons(5));
    write(&cluster, "lost", 0, &bytes(1, 24 * MIB));
    await_groups(&cluster, 5);

    // This also has every server report its position. The leader commits those before it takes a silent server for down.
    let needless = format!("server accept {}", cluster.address(Node::Store(0)));
    assert_refused(&mut command(&cluster, &needless), 1, "no group waits");
    cluster.kill_all([Node::Store(0)]).unwrap();
    await_status(&cluster, "a server to be down", |it| it["health"] == "degraded");

    cluster.kill_all(daemons(5)).unwrap();
    for node in stores() {
        fs::remove_dir_all(records(node)).unwrap();
        copy(&saved(node), &records(node));
        cluster.disguise_copy(node).unwrap();
    }
    start_all(&cluster, daemons(5));
    let names_all =
        |status: &Value| status["findings"].to_string().contains("5 groups wait because the disks");
    let findings = await_status(&cluster, "the old disks to be named", names_all)["findings"].to_string();
    let advice = findings.split('`').find(|it| it.starts_with("stripeline server accept")).unwrap();
    let printed = cluster.run(&Vec::from_iter(advice.split(' ').skip(1))).unwrap();
    assert!(printed.contains("5 groups go on") && printed.contains("may be lost"), "{printed}");
    write(&cluster, "new", 0, &bytes(3, 24 * MIB));
    assert_holds(&cluster, "new", &bytes(3, 24 * MIB));
}

#[test]
fn old_copies_of_every_voter_put_back_twice_free_nothing_and_repeat_no_file_id_when_mounted() {
    let cluster = launch(plan(5, "2+2", "1h"));
    let saved = |node| cluster.home(node).with_extension("saved");
    write(&cluster, "old", 0, &bytes(1, 24 * MIB));
    write(&cluster, "rewritten", 0, &bytes(2, 9 * MIB));
    write(&cluster, "deleted", 0, &bytes(3, MIB));
    cluster.kill_all(daemons(5)).unwrap();
    daemons(5).into_iter().for_each(|node| copy(&cluster.home(node).join("voter"), &saved(node)));
    let restore = || {
        cluster.kill_all(daemons(8)).unwrap();
        for node in daemons(8) {
            fs::remove_dir_all(cluster.home(node).join("voter")).unwrap();
            saved(node).exists().then(|| copy(&saved(node), &cluster.home(node).join("voter")));
            cluster.disguise_copy(node).unwrap();
        }
        start_all(&cluster, daemons(8));
    };

    start_all(&cluster, daemons(8));
    with_client(&cluster, async |client| client.remove_path("deleted").await.unwrap());
    (4..7).for_each(|seed| _ = write(&cluster, "rewritten", 0, &bytes(seed, 6 * MIB)));
    await_groups(&cluster, 8);
    let first = write(&cluster, "new", 0, &bytes(7, 40 * MIB));
    restore();
    let second = write(&cluster, "new", 0, b"second");
    assert_holds(&cluster, "rewritten", &bytes(6, 6 * MIB));
    write(&cluster, "rewritten", 0, b"short");
    restore();
    let third = write(&cluster, "new", 0, b"third");

    assert!(first != second && second != third && first != third);
    assert_holds(&cluster, "new", b"third");
    assert_holds(&cluster, "old", &bytes(1, 24 * MIB));
    assert_holds(&cluster, "rewritten", b"short");
    assert!(matches!(read(&cluster, "deleted"), Err(Error::Stale)));
    cluster.start(Node::Mount(0)).unwrap();
    let through_a_mount = cluster.home(Node::Mount(0)).join("deleted").metadata();
    assert_eq!(through_a_mount.unwrap_err().kind(), std::io::ErrorKind::StaleNetworkFileHandle);
    await_groups(&cluster, 8);
    let report = json(&cluster, "fsck");
    assert_eq!((&report["removed"], report["linked"].as_array().unwrap().len()), (&json!(["/deleted"]), 2));
    assert_holds(&cluster, &format!("lost+found/{first}"), &bytes(7, 40 * MIB));
    assert_holds(&cluster, &format!("lost+found/{second}"), b"second");
}

#[test]
fn one_surviving_voter_brings_back_every_file_under_a_mounted_client() {
    let cluster = launch(plan(8, "4+2", "1h").mounts(1));
    let (voters, mount) = (await_voters(&cluster).0, cluster.home(Node::Mount(0)));
    // Clients are given the addresses of the first few servers, so those must not all be lost.
    let (lost, laggard, survivor) = ([META, voters[6], voters[5], voters[4]], voters[2], voters[1]);
    fs::write(mount.join("draft"), bytes(1, 9 * MIB)).unwrap();
    cluster.wait_healthy().unwrap();
    let older = cluster.dir().join("older");
    succeed(&mut command(&cluster, &format!("backup {}", older.display())));
    cluster.kill(laggard).unwrap();
    // During an election it is refused in other words.
    let names_the_leader = || {
        let ended = Running::start(&mut recover(&cluster, laggard, "--yes")).finish();
        assert!(ended.status == Some(1) && ended.stderr.contains("a quorum"), "{ended:#?}");
        Ok(ended.stderr.contains("has a quorum"))
    };
    wait_until("the refusal to name the leader", names_the_leader).unwrap();
    fs::rename(mount.join("draft"), mount.join("kept")).unwrap();
    let open = fs::File::options().read(true).write(true).open(mount.join("kept")).unwrap();
    cluster.kill_all(lost).unwrap();
    cluster.wipe(META).unwrap();
    // The code can do without two servers, so the third loses only its voter.
    let ([lost @ .., emptied], all_lost) = (lost, lost);
    fs::remove_dir_all(cluster.home(emptied).join("voter")).unwrap();
    cluster.start(emptied).unwrap();

    let status = Running::start(&mut command(&cluster, "status --json --timeout 1s")).finish();
    let status: Value = serde_json::from_str(&status.stdout).unwrap();
    let mut missing: Vec<_> = all_lost.iter().chain([&laggard]).map(|&node| cluster.address(node)).collect();
    missing.sort();
    assert_eq!((&status["health"], &status["missing_voters"]), (&json!("unavailable"), &json!(missing)));
    // A server's backup may be as new as the best voter, and is then rightly offered. The laggard's own copy never is.
    let plain = Running::start(&mut recover(&cluster, laggard, "")).finish();
    let offers_a_backup = format!("{plain:?}").contains("will start again from the backup that");
    assert!(
        plain.status == Some(1) && (offers_a_backup || plain.stderr.contains("has a better copy")),
        "{plain:#?}"
    );
    let from_older = format!("--from {} --yes", older.display());
    assert_refused(&mut recover(&cluster, laggard, &from_older), 1, "has a better copy");
    cluster.start(laggard).unwrap();
    wait_until("a survivor to say what to do", || Ok(cluster.log(survivor).contains("stripeline recover")))
        .unwrap();

    let best = (0..8).map(Node::Store).find(|&node| status["best_copy"] == cluster.address(node)).unwrap();
    assert_refused(&mut recover(&cluster, best, "--yes"), 1, "is in use");
    cluster.stop(best).unwrap();
    assert_refused(&mut recover(&cluster, best, ""), 1, "nothing was changed");
    assert!(succeed(&mut recover(&cluster, best, "--yes")).contains("may be lost"));
    assert!(cluster.home(best).join("voter.before-recovery-1").read_dir().unwrap().next().is_some());
    cluster.start(best).unwrap();
    assert_holds(&cluster, "kept", &bytes(1, 9 * MIB));
    open.write_all_at(b"tail", 9 * MIB as u64).unwrap();
    fs::rename(mount.join("kept"), mount.join("renamed")).unwrap();

    start_all(&cluster, lost);
    await_status(&cluster, "the old order", |it| {
        it["health"] == "ok" && it["leader"] == cluster.address(META)
    });
    await_voters(&cluster);
    assert_holds(&cluster, "renamed", &[&bytes(1, 9 * MIB)[..], b"tail"].concat());
}

#[test]
fn files_of_codes_that_are_newer_than_the_backup_are_found_whole() {
    let cluster = launch(plan(9, "2+2", "1h"));
    await_voters(&cluster);
    write(&cluster, "old", 0, &bytes(1, 9 * MIB));
    let backup = back_up(&cluster);
    succeed(&mut command(&cluster, "code add 6+2"));
    succeed(&mut command(&cluster, "code set 4+2 --first-chunk 3+2"));

    // A chunk of 6+2 is shorter than one of 4+2, so the widest code is the wrong guess for a full first chunk.
    let with_code = |code: &str| Striping { code: code.parse().ok(), ..Striping::default() };
    let files = [
        (Striping::default(), 0, 45 * MIB),
        (Striping::default(), 0, 4 * MIB),
        (Striping::default(), 0, 100),
        (Striping::default(), 20 * MIB, 3),
        (Striping { count: Some(1), ..Striping::default() }, 0, 13 * MIB),
        (with_code("2+2"), 0, 13 * MIB),
        (with_code("2+2"), 0, 4 * MIB),
        (with_code("6+2"), 0, 13 * MIB),
    ];
    let write_new = |((striping, offset, length), seed): ((Striping, usize, usize), u8)| {
        let id =
            write_striped(&cluster, &format!("new{seed}"), striping, offset as u64, &bytes(seed, length));
        (id, [vec![0; offset], bytes(seed, length)].concat())
    };
    let newer: Vec<_> = files.into_iter().zip(2..).map(write_new).collect();

    cluster.kill_all(cluster.plan().daemons()).unwrap();
    cluster.wipe(META).unwrap();
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    start_all(&cluster, cluster.plan().daemons());
    await_groups(&cluster, 36);
    await_voters(&cluster);

    assert_eq!(json(&cluster, "fsck")["linked"].as_array().unwrap().len(), newer.len());
    assert_holds(&cluster, "old", &bytes(1, 9 * MIB));
    newer.iter().for_each(|(id, bytes)| assert_holds(&cluster, &format!("lost+found/{id}"), bytes));
    // The choice of code went back with the rest of the metadata.
    let status = cluster.status().unwrap();
    assert_eq!((&status["code"], &status["suggested_code"]), (&json!("2+2"), &json!("4+2")));
    json(&cluster, "fsck");
}

#[test]
fn a_backup_in_an_empty_directory_stops_the_old_voters_and_can_be_mounted() {
    recover_while_five_voters_are_off(13);
}

#[test]
fn a_recovery_with_six_servers_of_eleven_stops_the_old_voters_and_serves_when_they_return() {
    recover_while_five_voters_are_off(11);
}

fn recover_while_five_voters_are_off(servers: usize) {
    let (cluster, has_enough) = (launch(plan(servers, "2+2", "1h")), servers - 5 >= servers / 2 + 2);
    let voters = await_voters(&cluster).0;
    write(&cluster, "old", 0, &bytes(1, 9 * MIB));
    let backup = back_up(&cluster);
    let narrow = Striping { unit: Some(65536), count: Some(6), ..Striping::default() };
    let newer = [
        (write(&cluster, "wide", 0, &bytes(2, 40 * MIB)), bytes(2, 40 * MIB)),
        (write_striped(&cluster, "narrow", narrow, 0, &bytes(3, 20 * MIB)), bytes(3, 20 * MIB)),
        (write(&cluster, "sparse", 20 << 20, b"end"), [&vec![0; 20 * MIB][..], b"end"].concat()),
    ];
    cluster.kill_all(voters.iter().copied()).unwrap();
    cluster.wipe(META).unwrap();

    let torn = format!("{backup}.torn");
    fs::write(&torn, fs::read(&backup).unwrap().split_last().unwrap().1).unwrap();
    assert_refused(&mut recover(&cluster, META, &format!("--yes --from {torn}")), 1, "cut short");
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    let (voters, early) = voters.split_at(5);
    start_all(&cluster, early.iter().copied().chain([META]));
    let make_after = || with_client(&cluster, async |client| client.mkdir_path("after").await.unwrap());
    if has_enough {
        make_after();
        // With five servers stopped, the newer files may be incomplete, and a range out of reach is not lost.
        let report: Value =
            serde_json::from_str(&Running::start(&mut command(&cluster, "fsck --json")).finish().stdout)
                .unwrap();
        assert!(
            report["problems"].as_array().unwrap().iter().all(|problem| problem["kind"] != "lost"),
            "{report:#}"
        );
        assert!(!report["linked"].to_string().contains(&newer[0].0.to_string()), "{report:#}");
        await_status(&cluster, "four new voters", |it| {
            it["voters_whole"] == true && it["voters"][3].is_string()
        });
    } else {
        let awaited = |it: &Value| {
            it["servers"].as_array().into_iter().flatten().filter(|it| it["awaited"] == true).count()
        };
        await_status(&cluster, "names to wait for the five", |it| awaited(it) == 5);
    }

    // These five are a quorum of the old voters. They return while the new leader is stopped.
    cluster.stop(META).unwrap();
    start_all(&cluster, voters.iter().copied());
    let is_superseded = |&node: &Node| cluster.log(node).contains("has superseded");
    wait_until("the old voters to stand down", || Ok(voters.iter().all(is_superseded))).unwrap();
    assert!(voters.iter().all(|&node| !cluster.log(node).contains("was restored; run")));
    cluster.start(META).unwrap();
    await_groups(&cluster, servers);
    await_voters(&cluster);
    if !has_enough {
        make_after();
    }

    json(&cluster, "fsck");
    assert_holds(&cluster, "old", &bytes(1, 9 * MIB));
    newer.iter().for_each(|(id, bytes)| assert_holds(&cluster, &format!("lost+found/{id}"), bytes));
    cluster.start(Node::Mount(0)).unwrap();
    let found = cluster.home(Node::Mount(0)).join("lost+found").metadata().unwrap();
    assert_eq!((found.uid(), found.mode() & 0o7777), (0, 0o700));
    assert!(cluster.home(Node::Mount(0)).join("after").is_dir() && read(&cluster, "wide").is_err());
}

#[test]
fn an_old_disk_of_the_recovered_voter_serves_nothing_and_is_set_aside() {
    put_the_recovered_voter_back(false);
}

#[test]
fn an_old_disk_of_the_recovered_voter_from_before_its_first_start_is_set_aside_too() {
    put_the_recovered_voter_back(true);
}

/// With the note `recovery.unused`, the old copy waits for the servers. Without it, it leads alone.
fn put_the_recovered_voter_back(is_unused: bool) {
    let cluster = launch(plan(5, "2+2", "1h"));
    let (home, saved) = (cluster.home(META), cluster.home(META).with_extension("saved"));
    let backup = back_up(&cluster);
    cluster.kill_all(daemons(5)).unwrap();
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    copy(&home, &saved);
    start_all(&cluster, daemons(5));
    await_voters(&cluster);
    write(&cluster, "kept", 0, &bytes(1, MIB));

    cluster.kill_all(daemons(5)).unwrap();
    fs::remove_dir_all(&home).unwrap();
    fs::rename(&saved, &home).unwrap();
    if !is_unused {
        fs::remove_file(home.join("recovery.unused")).unwrap();
    }
    cluster.disguise_copy(META).unwrap();
    cluster.start(META).unwrap();
    // What must not happen gives no condition to wait for. A lone voter waits 10 s for others.
    let lookup = async {
        let open = async { connect(&cluster, &Host::real()).await.open_path("kept").await.map(drop) };
        tokio::time::timeout(std::time::Duration::from_secs(13), open).await
    };
    let answer = tokio::runtime::Runtime::new().unwrap().block_on(lookup);
    assert!(answer.is_err(), "the old copy answered {answer:?}");

    start_all(&cluster, (0..5).map(Node::Store));
    await_status(&cluster, "the metadata node to lead", |it| {
        it["leader"] == cluster.address(META) && it["voters"][5].is_string() && it["health"] == "ok"
    });
    assert!(cluster.log(META).contains("the superseded one's files are kept"));
    assert_holds(&cluster, "kept", &bytes(1, MIB));
}

/// A server hears of new voters with a heartbeat, and stores the news later still. So a power cut can leave a voter on a node
/// whose directory knows nothing of it.
#[test]
fn an_old_disk_of_the_recovered_voter_yields_to_voters_whose_nodes_never_heard_of_them() {
    let cluster = launch(plan(5, "2+2", "1h"));
    let (home, saved) = (cluster.home(META), cluster.home(META).with_extension("saved"));
    let backup = back_up(&cluster);
    cluster.kill_all(daemons(5)).unwrap();
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    copy(&home, &saved);
    let files = (0..5).flat_map(|server| fs::read_dir(cluster.home(Node::Store(server))).unwrap());
    let identities: Vec<_> = files
        .map(Result::unwrap)
        .filter(|file| file.file_name().to_string_lossy().starts_with("identity"))
        .map(|file| (file.path(), fs::read(file.path()).unwrap()))
        .collect();
    assert!(identities.len() >= 5);
    start_all(&cluster, daemons(5));
    await_voters(&cluster);
    write(&cluster, "kept", 0, &bytes(1, MIB));

    cluster.kill_all(daemons(5)).unwrap();
    identities.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    fs::remove_dir_all(&home).unwrap();
    fs::rename(&saved, &home).unwrap();
    // With this note the old copy would wait for the servers, and never lead.
    fs::remove_file(home.join("recovery.unused")).unwrap();
    cluster.disguise_copy(META).unwrap();
    cluster.start(META).unwrap();
    await_status(&cluster, "the old copy to lead", |it| it["leader"] == cluster.address(META));
    start_all(&cluster, (0..5).map(Node::Store));

    assert_holds(&cluster, "kept", &bytes(1, MIB));
    await_voters(&cluster);
    assert!(cluster.log(META).contains("the superseded one's files are kept"));
    assert!((0..5).all(|server| !cluster.log(Node::Store(server)).contains("the forgotten one's files")));
}

#[test]
fn a_recovery_with_four_servers_of_six_waits_until_the_others_are_removed_as_status_says() {
    let cluster = launch(plan(6, "2+2", "1h"));
    write(&cluster, "old", 0, &bytes(1, MIB));
    await_groups(&cluster, 6);
    let backup = back_up(&cluster);
    cluster.kill_all(daemons(6)).unwrap();
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    start_all(&cluster, daemons(4));

    let awaited = |status: &Value| {
        let servers = status["servers"].as_array().into_iter().flatten();
        Vec::from_iter(servers.filter(|it| it["awaited"] == true).map(|it| it["address"].clone()))
    };
    let lost = [4, 5].map(|server| cluster.address(Node::Store(server)));
    let status = await_status(&cluster, "two servers to be awaited", |it| {
        awaited(it).len() == 2 && lost.iter().all(|address| awaited(it).contains(&json!(address)))
    });
    let finding = status["findings"][0].as_str().unwrap();
    assert!(
        finding.starts_with("names wait until 5 of the 6") && finding.contains("remove --force"),
        "{finding}"
    );
    for address in lost {
        succeed(&mut command(&cluster, &format!("server remove --force --trust-clocks {address}")));
    }
    succeed(&mut command(&cluster, "accept-losses"));
    assert_holds(&cluster, "old", &bytes(1, MIB));
}

/// The two survivors of six have every write between them, but cannot know that.
#[test]
fn a_salvage_goes_on_from_two_servers_of_six_and_gives_old_files_only_once_the_losses_are_accepted() {
    let cluster = launch(plan(6, "2+2", "1h"));
    await_groups(&cluster, 6);
    write(&cluster, "old", 0, &bytes(1, MIB));
    let members = with_client(&cluster, async |client| {
        let group = client.open_path("old").await.unwrap().layout().first_group();
        client.servers().group(group).unwrap().members
    });
    await_status(&cluster, "the write to heal", |it| it["health"] == "ok");
    let is_left = |node: &Node| members[..2].iter().any(|it| it.address == cluster.address(*node));
    let (mut left, lost): (Vec<_>, Vec<_>) = (0..6).map(Node::Store).partition(is_left);
    left.push(META);
    let backup = back_up(&cluster);
    cluster.kill_all(daemons(6)).unwrap();
    succeed(&mut recover(&cluster, META, &format!("--yes --without-servers --from {backup}")));
    let restart = || {
        start_all(&cluster, left.iter().copied());
        let is_up = |it: &&Value| it["state"] == "joining" || it["state"] == "up";
        await_status(&cluster, "both survivors", |it| {
            it["servers"].as_array().into_iter().flatten().filter(is_up).count() == 2
        });
    };
    restart();
    let force = |node| command(&cluster, &format!("server remove --force {}", cluster.address(node)));
    assert_refused(&mut force(lost[0]), 1, "stripeline salvage");

    let new_key = cluster.dir().join("new.key");
    succeed(&mut command(&cluster, &format!("salvage {}", new_key.display())));
    assert_refused(&mut force(lost[0]), 1, "stripeline salvage");
    cluster.kill_all(left.iter().copied()).unwrap();
    fs::rename(new_key, cluster.key_file()).unwrap();
    restart();
    lost.iter().for_each(|&node| drop(succeed(&mut force(node))));
    lost[..2].iter().for_each(|&node| cluster.wipe(node).unwrap());
    start_all(&cluster, lost[..2].iter().copied());

    assert!(matches!(read(&cluster, "old"), Err(Error::Suspect(0))));
    assert_refused(&mut command(&cluster, "fsck"), 1, "stripeline accept-losses");
    succeed(&mut command(&cluster, "accept-losses"));
    assert_holds(&cluster, "old", &bytes(1, MIB));
}

#[test]
fn a_write_through_an_old_descriptor_is_refused_or_shows_in_lost_and_found() {
    let cluster = launch(plan(6, "2+2", "1h"));
    let (backup, runtime) = (back_up(&cluster), tokio::runtime::Runtime::new().unwrap());
    let client = runtime.block_on(async { connect(&cluster, &Host::real()).await });
    // One chunk cannot show that a file has only two groups, so `fsck` will often infer more.
    let create = async |name: String| {
        let striping = Striping { count: Some(2), ..Striping::default() };
        let file =
            client.create_path(&name, OpenOptions { striping, ..OpenOptions::default() }).await.unwrap();
        file.write(0, b"head").await.unwrap();
        file
    };
    let files = Vec::from_iter((0..40).map(|nth| runtime.block_on(create(nth.to_string()))));
    cluster.kill_all(daemons(6)).unwrap();
    cluster.wipe(META).unwrap();
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    start_all(&cluster, daemons(6));
    await_groups(&cluster, 6);
    json(&cluster, "fsck");

    let mut refused = 0;
    for file in files {
        let acknowledged = match runtime.block_on(file.write(4 * MIB as u64, b"tail")) {
            Err(Error::Stale) => false,
            outcome => outcome.map(|()| true).unwrap(),
        };
        let found = read(&cluster, &format!("lost+found/{}", file.id())).unwrap();
        assert!(found.starts_with(b"head") && found.ends_with(b"tail") == acknowledged, "file {}", file.id());
        refused += usize::from(!acknowledged);
    }
    assert!(refused > 0, "every layout was inferred rightly");
}

/// Makes files of two groups each that the backup lacks, and restores it. `fsck` has yet to run.
fn forget_narrow_files(
    cluster: &Cluster,
    runtime: &tokio::runtime::Runtime,
    fill: impl AsyncFn(usize, &client::Handle),
) -> (Client, Vec<client::Handle>) {
    let (backup, client) =
        (back_up(cluster), runtime.block_on(async { connect(cluster, &Host::real()).await }));
    let options = OpenOptions {
        striping: Striping { count: Some(2), ..Striping::default() },
        ..OpenOptions::default()
    };
    let create = async |nth: usize| {
        let file = client.create_path(&nth.to_string(), options).await.unwrap();
        fill(nth, &file).await;
        file
    };
    let files = Vec::from_iter((0..40).map(|nth| runtime.block_on(create(nth))));
    cluster.kill_all(daemons(6)).unwrap();
    cluster.wipe(META).unwrap();
    succeed(&mut recover(cluster, META, &format!("--yes --from {backup}")));
    start_all(cluster, daemons(6));
    await_groups(cluster, 6);
    (client, files)
}

#[test]
fn a_read_through_an_old_descriptor_is_refused_or_shows_what_was_written_in_lost_and_found() {
    let (cluster, runtime) = (launch(plan(6, "2+2", "1h")), tokio::runtime::Runtime::new().unwrap());
    let (client, files) =
        forget_narrow_files(&cluster, &runtime, async |_, file| file.write(0, b"head").await.unwrap());
    for file in &files {
        assert_eq!(runtime.block_on(file.read(0, 100)).unwrap(), b"head"[..], "it can still be saved");
    }
    json(&cluster, "fsck");

    let (mut refused, tail) = (0, 4 * MIB as u64);
    for file in files {
        let path = format!("lost+found/{}", file.id());
        with_client(&cluster, async |other| {
            other.open_path(&path).await.unwrap().write(tail, b"tail").await.unwrap()
        });
        runtime.block_on(async {
            let reopened = async { client.open_path(&path).await?.read(tail, 100).await };
            for outcome in [file.read(tail, 100).await, reopened.await] {
                refused += usize::from(outcome.is_err());
                assert!(matches!(outcome.as_deref(), Ok(b"tail") | Err(Error::Stale)), "{outcome:?}");
            }
            let size = file.measure().await.map(|it| it.size);
            assert!(matches!(size, Err(Error::Stale)) || size.unwrap() == tail + 4);
        });
    }
    assert!(refused > 0, "every layout was inferred rightly");
}

#[test]
fn a_file_in_lost_and_found_keeps_the_size_that_fallocate_gave_it() {
    let (cluster, runtime) = (launch(plan(6, "2+2", "1h")), tokio::runtime::Runtime::new().unwrap());
    let head = |nth: usize| &b"head"[..nth % 2 * 4];
    let (_client, files) = forget_narrow_files(&cluster, &runtime, async |nth, file| {
        file.write(0, head(nth)).await.unwrap();
        file.extend(6 * MIB as u64).await.unwrap();
    });
    json(&cluster, "fsck");
    for (nth, file) in files.iter().enumerate() {
        let mut expected = head(nth).to_vec();
        expected.resize(6 * MIB, 0);
        assert_holds(&cluster, &format!("lost+found/{}", file.id()), &expected);
    }
    json(&cluster, "fsck");
}

#[test]
fn a_late_servers_tombstone_does_not_free_a_file_that_was_rewritten_after_the_restore() {
    let cluster = launch(plan(6, "3+3", "1h"));
    let (voters, others) = await_voters(&cluster);
    let id = write(&cluster, "file", 0, &bytes(1, MIB));
    let backup = back_up(&cluster);
    // Only three servers hear of the deletion. Two of them then lose their disks, and the third is slow to return.
    let (late, wiped, unaware) = (voters[0], &voters[1..3], [&voters[3..], &others[..]].concat());
    let group = with_client(&cluster, async |it| it.open_path("file").await.unwrap().layout().first_group());
    cluster.kill_all(unaware.iter().copied()).unwrap();
    with_client(&cluster, async |client| client.remove_path("file").await.unwrap());
    for node in [late, wiped[0], wiped[1]] {
        wait_until("a tombstone", || Ok(has_tombstone(&cluster, node, group, id))).unwrap();
    }
    cluster.kill_all([META, late, wiped[0], wiped[1]]).unwrap();
    wiped.iter().for_each(|&node| cluster.wipe(node).unwrap());
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    start_all(&cluster, daemons(6).into_iter().filter(|&node| node != late));
    await_status(&cluster, "both new directories", |it| {
        let servers = it["servers"].as_array().into_iter().flatten();
        servers.filter(|server| server["displaced_from"].is_string()).count() == wiped.len()
    });
    cluster.remove_displaced(&["--force", "--trust-clocks"]).unwrap();
    succeed(&mut command(&cluster, "accept-losses"));
    write(&cluster, "file", 0, &bytes(2, MIB));

    cluster.start(late).unwrap();
    let reason = format!("inode number {id} was deleted");
    wait_until("the late server to be kept out", || Ok(cluster.log(late).contains(&reason))).unwrap();
    assert_holds(&cluster, "file", &bytes(2, MIB));
    with_client(&cluster, async |client| client.remove_path("file").await.unwrap());
    await_status(&cluster, "the late server to join", |it| it["health"] == "ok");
}

/// A server answers a lookup only once what the answer rests on is on its disk.
fn has_tombstone(cluster: &Cluster, node: Node, group: GroupId, file: FileId) -> bool {
    with_client(cluster, async |client| {
        let group = client.meta().call(FetchGroups(vec![group])).await.unwrap().remove(0);
        let (at, columns) = (group.at(), Seats::default());
        let lookup = Lookup { at, file, chunk: 0, range: 0..1, columns, floor: None };
        let answer =
            client.servers().ask_at(&group, &cluster.address(node), lookup, Default::default()).await;
        matches!(answer, Err(RpcError::Refused(Refusal::Deleted)))
    })
}

#[test]
fn with_every_voter_gone_recover_finds_a_backup_that_nobody_asked_for() {
    let cluster = launch(plan(10, "4+2", "1h"));
    let (voters, others) = await_voters(&cluster);
    write(&cluster, "kept", 0, &bytes(1, 9 * MIB));
    let has_it_all =
        |backup: &Value| backup["is_current"] == true && backup["holders"].as_array().unwrap().len() == 3;
    let status = await_status(&cluster, "a backup", |status| has_it_all(&status["backup"]));
    assert!(
        others.iter().all(|&node| status["backup"]["holders"].to_string().contains(&cluster.address(node)))
    );

    cluster.kill_all(daemons(10)).unwrap();
    cluster.wipe(META).unwrap();
    for &node in &voters {
        fs::remove_dir_all(cluster.home(node).join("voter")).unwrap();
        fs::remove_dir_all(cluster.home(node).join("backups")).ok();
    }
    // The end of one copy has rotted.
    let rotten =
        fs::File::options().write(true).open(cluster.home(others[0]).join("backups/latest")).unwrap();
    rotten.write_all_at(b"rot", rotten.metadata().unwrap().len() - 30).unwrap();
    fs::create_dir(cluster.home(META)).unwrap();
    assert_refused(&mut recover(&cluster, META, "--yes"), 1, "has no copy");
    start_all(&cluster, voters.iter().chain(&others).copied());
    wait_until("a backup to be found", || {
        Ok(recover(&cluster, META, "--yes").output().unwrap().status.success())
    })
    .unwrap();
    cluster.start(META).unwrap();
    await_groups(&cluster, 10);
    assert_holds(&cluster, "kept", &bytes(1, 9 * MIB));
}

/// At 2+2, two members could rebuild the other two. These two have missed every write since the backup.
#[test]
fn members_that_were_replaced_after_the_backup_cannot_rebuild_their_group_from_stale_data() {
    let cluster = launch(plan(8, "2+2", "3s"));
    await_voters(&cluster);
    let one_group = Striping { count: Some(1), ..Striping::default() };
    write_striped(&cluster, "file", one_group, 0, &bytes(1, MIB));
    let group = with_client(&cluster, async |it| it.open_path("file").await.unwrap().layout().first_group());
    let (original, backup) = (members(&cluster, group), back_up(&cluster));
    let stale = [original[0], original[1]];
    cluster.kill_all(stale).unwrap();
    wait_until("replacements", || Ok(members(&cluster, group).iter().all(|it| !stale.contains(it)))).unwrap();
    await_groups(&cluster, 8);
    write(&cluster, "file", 0, &bytes(2, MIB));
    let informed = members(&cluster, group);

    cluster.kill_all(daemons(8)).unwrap();
    daemons(8).iter().for_each(|&node| fs::remove_dir_all(cluster.home(node).join("voter")).unwrap());
    succeed(&mut recover(&cluster, META, &format!("--yes --from {backup}")));
    start_all(&cluster, daemons(8).into_iter().filter(|node| !informed.contains(node)));
    let waits = |status: &Value| status["findings"].to_string().contains("is not rebuilt");
    await_status(&cluster, "a group to wait", waits);
    // What must not happen gives no condition to wait for. This is three times the grace.
    std::thread::sleep(std::time::Duration::from_secs(9));
    assert_eq!(members(&cluster, group), original);

    start_all(&cluster, informed);
    await_groups(&cluster, 8);
    assert_holds(&cluster, "file", &bytes(2, MIB));
}

fn members(cluster: &Cluster, group: GroupId) -> Vec<Node> {
    let fetch = async { meta_link(cluster).call(FetchGroups(vec![group])).await.unwrap().remove(0) };
    let group = tokio::runtime::Runtime::new().unwrap().block_on(fetch);
    let at = |address: &str| (0..8).map(Node::Store).find(|&node| cluster.address(node) == address).unwrap();
    group.members.iter().map(|member| at(&member.address)).collect()
}
