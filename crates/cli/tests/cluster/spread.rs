//! No file funnels through one server, and a user can see and choose how a file is spread.

use std::collections::BTreeSet;

use client::namespace::OpenOptions;
use harness::{Node, Plan, wait_until};
use host::Host;
use serde_json::Value;

use crate::fixture::{assert_refused, bench, command, connect, json, launch};

/// A server that stalls is rightly passed over, and heals what it missed. That none is passed over without cause is judged
/// on a simulated clock, in `node/tests/service/spread.rs`.
#[test]
fn each_server_gets_within_a_tenth_of_an_even_share() {
    for servers in [12, 17] {
        let cluster = launch(Plan::servers(servers));
        let report = bench(&cluster, "--ranks 16 --read-ranks 0 --slab 32MiB+13");
        let shares = report["checkpoint"]["servers"].as_array().unwrap();
        assert_eq!(shares.len(), servers);
        let even = report["bytes"].as_f64().unwrap() * 1.25 / servers as f64;
        let part = |bytes: &Value| bytes.as_f64().unwrap() / even;
        assert!(shares.iter().all(|share| part(&share["bytes"]) <= 1.1), "{shares:#?}");
        let filled = wait_until("each server to have its share", || {
            let status = cluster.status()?;
            Ok(shares.iter().all(|share| {
                let mut rows = status["servers"].as_array().unwrap().iter();
                let row = rows.find(|row| row["address"] == share["address"]).unwrap();
                part(&row["traffic"]["written_bytes"]) + part(&row["traffic"]["healed_bytes"]) >= 0.9
            }))
        });
        assert!(filled.is_ok(), "{filled:?}: {shares:#?}");
    }
}

/// Slabs of a whole run are the worst case: round robin would have all the ranks on one group.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn equal_slabs_do_not_move_over_the_groups_in_lockstep() {
    let cluster = launch(Plan::servers(12));
    let client = connect(&cluster, &Host::real()).await;
    let file = client.create_path("file", OpenOptions::default()).await.unwrap();
    let layout = file.layout();
    let (groups, chunk) = (layout.groups.len() as u64, u64::from(layout.largest_chunk()));
    assert!(groups >= 6);
    for step in 0..groups {
        let busy: BTreeSet<_> =
            (0..512).map(|rank| layout.piece_at((rank * groups + step) * chunk).group).collect();
        assert_eq!(busy.len() as u64, groups, "at step {step}, some group has no rank");
    }
}

#[test]
fn a_mounted_file_takes_its_layout_from_setstripe_or_from_its_directory() {
    let cluster = launch(Plan { code: Some("2+2".into()), ..Plan::servers(9).mounts(1) });
    let root = cluster.home(Node::Mount(0)).display().to_string();
    let shape = |name: &str| {
        let stripes = json(&cluster, &format!("getstripe {root}/{name}"));
        assert_eq!(stripes["code"], "2+2");
        (stripes["unit"].as_u64().unwrap(), stripes["servers"].as_array().unwrap().len())
    };

    std::fs::write(format!("{root}/plain"), "bytes").unwrap();
    assert_eq!(shape("plain"), (layout::DEFAULT_UNIT.into(), 9));
    json(&cluster, &format!("setstripe {root}/narrow --unit 64KiB --count 4"));
    assert_eq!(shape("narrow"), (65_536, 4));
    std::fs::create_dir(format!("{root}/dir")).unwrap();
    json(&cluster, &format!("setstripe {root}/dir --unit 16KiB"));
    std::fs::write(format!("{root}/dir/heir"), "bytes").unwrap();
    assert_eq!(shape("dir/heir"), (16_384, 9));

    for flags in ["--unit 0", "--unit 1", "--unit 1GiB"] {
        assert_refused(
            &mut command(&cluster, &format!("setstripe {root}/impossible {flags}")),
            1,
            "no layout",
        );
        assert!(!std::fs::exists(format!("{root}/impossible")).unwrap());
    }
    assert_refused(
        &mut command(&cluster, &format!("setstripe {root}/plain --count 4")),
        1,
        "exists, so give a new name",
    );
    assert_eq!(std::fs::read(format!("{root}/plain")).unwrap(), b"bytes");
    assert_refused(command(&cluster, "getstripe").arg(cluster.dir()), 1, "inside a Stripeline mount");
}

#[test]
fn a_mounted_directory_chooses_among_the_clusters_codes_and_old_files_keep_theirs() {
    let cluster = launch(Plan { code: Some("2+2".into()), ..Plan::servers(9).mounts(1) });
    let root = cluster.home(Node::Mount(0)).display().to_string();
    let contents: Vec<u8> = (0..9 << 20).map(|at: u32| (at % 251) as u8).collect();
    let write = |name: &str| std::fs::write(format!("{root}/{name}"), &contents).unwrap();
    let room = || json(&cluster, "df")["free_for_files_bytes"].as_f64().unwrap();
    let free = || json(&cluster, "df")["free_bytes"].as_f64().unwrap();
    write("old");
    assert_eq!(cluster.status().unwrap()["suggested_code"], "4+2");
    assert_refused(&mut command(&cluster, "code set 8+2"), 1, "10 failure domains, and there are 9");
    assert_refused(&mut command(&cluster, &format!("setstripe {root} --code 3+2")), 1, "no layout");

    json(&cluster, "code set 6+2 --first-chunk 3+2");
    assert!(cluster.status().unwrap()["suggested_code"].is_null());
    assert!((0.7..0.8).contains(&(room() / free())));
    write("new");
    std::fs::create_dir(format!("{root}/dir")).unwrap();
    assert_eq!(json(&cluster, &format!("setstripe {root}/dir --code 3+2"))["code"], "3+2");
    write("dir/narrow");

    for (name, code, first) in
        [("old", "2+2", None), ("new", "6+2", Some("3+2")), ("dir/narrow", "3+2", None)]
    {
        let stripes = json(&cluster, &format!("getstripe {root}/{name}"));
        assert_eq!((stripes["code"].as_str(), stripes["first_code"].as_str()), (Some(code), first));
        assert!(std::fs::read(format!("{root}/{name}")).unwrap() == contents, "{name}");
    }
    json(&cluster, "fsck");
}
