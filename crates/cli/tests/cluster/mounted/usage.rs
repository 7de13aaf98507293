//! `usage`, `path` and the check of their counters, as root and an ordinary user type them.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use fuse::control::Channel;
use protocol::namespace::{Account, AccountKind, GetUsage, ROOT};
use serde_json::{Value, json};

use super::syscalls::as_user_in;
use super::{launch_for_users, on_both, open, shell, succeed};
use crate::fixture::{self, BINARY, assert_refused};

const ANN: u32 = 61_001;
const TEAM: u32 = 61_100;

#[test]
fn usage_and_paths_need_no_key_and_survive_a_recount() {
    let cluster = launch_for_users();
    let [here, there] = on_both(&cluster, "lab");
    let make = r#"mkdir -m 755 "$1"; cd "$1"; mkdir -m 755 ann ann/run; mkdir -m 700 private
        printf 12345 >ann/run/out; ln ann/run/out "$(printf 'private/two\nlines')"; chown -R 61001:61100 ann"#;
    succeed(&mut shell(make, &[&here]));
    let keyless = |words: &str| {
        let mut command = Command::new(BINARY);
        command.env_clear().current_dir(&there).args(words.split(' '));
        command
    };
    let rows = |words| {
        let report: Value = serde_json::from_str(&succeed(keyless(words).arg("--json"))).unwrap();
        let name = |row: &Value| row.get("path").or(row.get("gid")).cloned();
        Value::from_iter(
            report["rows"].as_array().unwrap().iter().map(|it| json!([name(it), it["bytes"], it["files"]])),
        )
    };
    let shown = there.canonicalize().unwrap().display().to_string();
    let by_directory =
        json!([[shown, 5, 4], [format!("{shown}/ann"), 5, 2], [format!("{shown}/private"), 0, 0]]);
    harness::wait_until("the close to be counted", || Ok(rows("usage --by dir") == by_directory)).unwrap();
    let by_group = json!([[TEAM, 5, 3], [0, 0, 3]]);
    assert_eq!(rows("usage --by group ann/"), by_group);
    assert_eq!(fixture::json(&cluster, "usage")["rows"][1]["user"], "root");
    assert_eq!(fixture::json(&cluster, "usage --by dir /lab/ann")["rows"][1]["path"], "/lab/ann/run");

    let ask = |path: &str, kind| {
        let call = || Channel::open(&there.join(path))?.call(GetUsage { kind, directory: ROOT, from: 0 });
        as_user_in(ANN, &[TEAM], call).map(|page| page.rows)
    };
    assert!(ask(".", AccountKind::User).unwrap().iter().map(|row| row.account).eq([Account::User(ANN)]));
    assert!(ask(".", AccountKind::Group).unwrap().iter().any(|row| row.used.bytes == 5));
    assert!(ask(".", AccountKind::Directory).unwrap().iter().map(|row| &row.name[..]).eq([&b""[..], b"ann"]));
    assert!(ask("private", AccountKind::Directory).is_err());

    let inode = fs::metadata(here.join("ann/run/out")).unwrap().ino();
    let paths = format!("{shown}/ann/run/out\n{shown}/private/two\\x0alines\n");
    assert_eq!(succeed(&mut keyless(&format!("path {inode} ann"))), paths);
    assert_eq!(fixture::json(&cluster, &format!("path {inode}"))["paths"][0], "/lab/ann/run/out");
    assert_refused(&mut keyless("path 2"), 1, "inode 2 does not exist");
    assert_refused(&mut keyless("usage /proc"), 1, "inside a Stripeline mount");

    assert_eq!(cluster.run(&["fsck", "--recount"]).unwrap(), "The usage counters are right.\n");
    assert_eq!(rows("usage --by group"), by_group);

    let held = open(&here.join("held"));
    fs::remove_file(here.join("held")).unwrap();
    assert_refused(&mut keyless(&format!("path {}", held.metadata().unwrap().ino())), 1, "is deleted");
}
