use std::os::unix::fs::FileExt;
use std::process::Stdio;

use client::namespace::OpenOptions;
use harness::{Cluster, Node, Plan};
use host::Host;
use serde_json::{Value, json};

use super::{kill_servers, under_load, with_grace};
use crate::fixture::{Running, command, connect, json, launch};

const FAR: u64 = 1 << 50;

/// Writes `/run/dense`, a sparse `/run/far` and an empty `/empty`.
fn write_files(cluster: &Cluster, dense: &[u8]) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = connect(cluster, &Host::real()).await;
        client.mkdir_path("run").await.unwrap();
        let create = |path| client.create_path(path, OpenOptions::default());
        create("run/dense").await.unwrap().write_all(0, dense).await.unwrap();
        create("run/far").await.unwrap().write_all(FAR, &[7; 100_000]).await.unwrap();
        create("empty").await.unwrap();
        client.shutdown().await;
    });
    // A member that a write has left behind does not yet know that it has something to heal.
    harness::wait_until("every fragment to be stored", || Ok(json(cluster, "fsck")["weakened_records"] == 0))
        .unwrap();
    cluster.wait_healthy().unwrap();
}

fn six_servers_and_no_spare() -> Plan {
    Plan { code: Some("4+2".into()), ..with_grace(6, "1h") }
}

#[test]
fn fsck_counts_every_byte_and_names_each_range_that_is_out_of_reach_or_lost() {
    let cluster = launch(six_servers_and_no_spare());
    write_files(&cluster, &vec![1; 20 << 20]);
    let sound = json(&cluster, "fsck");
    assert_eq!([&sound["files"], &sound["bytes"], &sound["weakened_records"]], [3, (20 << 20) + 100_000, 0]);
    assert_eq!(json(&cluster, "fsck /run/far")["bytes"], 100_000);

    let dead = kill_servers(&cluster, 3);
    let ended = Running::start(&mut command(&cluster, "fsck --json")).finish();
    let report: Value = serde_json::from_str(&ended.stdout).unwrap();
    let problem = |kind, path, start: u64, end: u64| json!({ "kind": kind, "path": path, "range": { "start": start, "end": end } });
    assert_eq!(
        report["problems"],
        json!([
            problem("unreachable", "/run/dense", 0, 20 << 20),
            problem("unreachable", "/run/far", FAR, FAR + 100_000)
        ])
    );
    assert_eq!((ended.status, report["silent_servers"].as_array().unwrap().len()), (Some(1), 3));

    cluster.start(Node::Store(dead[0])).unwrap();
    super::await_status(&cluster, "a server's return", |status| {
        super::row(&cluster, status, dead[0])["state"] == "up"
    });
    let weakened = json(&cluster, "fsck");
    assert_eq!((&weakened["problems"], &weakened["weakened_records"]), (&json!([]), &sound["records"]));

    // Once the disks of three servers are known to be empty, the same ranges are lost.
    for &server in &dead {
        cluster.wipe(Node::Store(server)).unwrap();
        cluster.start(Node::Store(server)).unwrap();
    }
    let expected =
        json!([problem("lost", "/run/dense", 0, 20 << 20), problem("lost", "/run/far", FAR, FAR + 100_000)]);
    harness::wait_until("fsck to call the ranges lost", || {
        cluster.remove_displaced(&["--force", "--trust-clocks"])?;
        let ended = Running::start(&mut command(&cluster, "fsck --json")).finish();
        Ok(serde_json::from_str::<Value>(&ended.stdout).is_ok_and(|report| report["problems"] == expected))
    })
    .unwrap();
}

#[test]
fn fsck_never_claims_success_because_its_report_cannot_be_written() {
    let cluster = launch(six_servers_and_no_spare());
    write_files(&cluster, &vec![1; 1 << 20]);
    let status_into = |out: Stdio| command(&cluster, "fsck").stdout(out).status().unwrap().code();
    let unread = || std::io::pipe().unwrap().1.into();
    assert_eq!(status_into(unread()), Some(0));
    assert_eq!(status_into(std::fs::File::create("/dev/full").unwrap().into()), Some(1));
    kill_servers(&cluster, 3);
    assert_eq!(status_into(unread()), Some(1));
}

#[test]
fn fsck_finds_a_rotten_fragment_that_nobody_has_read() {
    const NEEDLE: &[u8] = b"these bytes are on one disk only";
    let cluster = launch(six_servers_and_no_spare());
    let mut dense: Vec<u8> = (0..1u32 << 20).map(|at| (at.wrapping_mul(2_654_435_761) >> 24) as u8).collect();
    dense[5000..][..NEEDLE.len()].copy_from_slice(NEEDLE);
    write_files(&cluster, &dense);

    let mut damaged = 0;
    for server in 0..6 {
        for entry in std::fs::read_dir(cluster.home(Node::Store(server)).join("records")).unwrap() {
            let path = entry.unwrap().path();
            let bytes = std::fs::read(&path).unwrap_or_default();
            if let Some(at) = bytes.windows(NEEDLE.len()).position(|window| window == NEEDLE) {
                let file = std::fs::File::options().write(true).open(path).unwrap();
                file.write_all_at(b"rot", at as u64).and_then(|()| file.sync_all()).unwrap();
                damaged += 1;
            }
        }
    }
    let report = json(&cluster, "fsck /run");
    assert_eq!((damaged, &report["weakened_records"], &report["problems"]), (1, &json!(1), &json!([])));
}

#[test]
fn fsck_raises_no_alarm_while_files_are_written_and_deleted() {
    let cluster = launch(Plan::servers(5));
    under_load(&cluster, || (0..20).for_each(|_| assert_eq!(json(&cluster, "fsck")["problems"], json!([]))));
}

#[test]
fn fsck_takes_a_path_in_a_mounted_file_system() {
    let cluster = launch(Plan::servers(4).mounts(1));
    write_files(&cluster, b"dense");
    let report = json(&cluster, &format!("fsck {}/run", cluster.home(Node::Mount(0)).display()));
    assert_eq!([&report["files"], &report["bytes"]], [2, 100_005]);
}
