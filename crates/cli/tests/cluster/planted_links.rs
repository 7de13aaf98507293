//! A command that root runs trusts nothing in a directory that another user can write (S2).

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, lchown, symlink};
use std::path::Path;

use harness::{Node, Plan};

use crate::fixture::{Running, assert_refused, command, launch};

const OTHER_USER: Option<u32> = Some(61001);
const PRECIOUS: &str = "root's own";

#[test]
fn as_root_no_command_adopts_a_directory_that_another_user_controls() {
    let cluster = launch(Plan::servers(4));
    let place = |name: &str| cluster.dir().join(name);
    let make = |name: &str, owner: Option<u32>, mode: u32| {
        fs::create_dir(place(name)).unwrap();
        chown(place(name), owner, None).unwrap();
        fs::set_permissions(place(name), Permissions::from_mode(mode)).unwrap();
    };
    fs::write(place("precious"), PRECIOUS).unwrap();
    make("theirs", OTHER_USER, 0o755);
    make("theirs/ours", None, 0o755);
    make("ours", None, 0o755);
    make("open", None, 0o777);
    make("open/ours", None, 0o755);
    make("sticky", None, 0o1777);
    symlink(place("ours"), place("sticky/link")).unwrap();
    lchown(place("sticky/link"), OTHER_USER, None).unwrap();
    symlink("theirs/ours", place("our-link")).unwrap();
    for name in ["theirs", "theirs/ours", "ours", "open", "open/ours", "sticky"] {
        // Its addresses are taken, so no daemon is left behind if it is adopted.
        fs::copy(place("plan.json"), place(name).join("plan.json")).unwrap();
        symlink(place("precious"), place(name).join("stripeline.toml")).unwrap();
    }

    let foreign = ["theirs", "theirs/ours", "sticky/link", "our-link"].map(|name| (name, "another user"));
    let open = ["open", "open/ours", "sticky"].map(|name| (name, "by other users"));
    let refuses = |words: &str, dir: &Path, reason: &str| {
        assert_refused(command(&cluster, words).arg("--dir").arg(dir), 1, reason);
        assert_eq!(fs::read_to_string(place("precious")).unwrap(), PRECIOUS);
    };
    for (name, reason) in foreign.into_iter().chain(open) {
        refuses("local down", &place(name), reason);
        refuses("local up --servers 4", &place(name), reason);
    }
    for (name, reason) in foreign.into_iter().chain(open.into_iter().filter(|(name, _)| *name != "sticky")) {
        refuses("store --listen 127.0.0.1:1", &place(name), reason);
        refuses("recover --yes", &place(name), reason);
    }
    assert_refused(command(&cluster, "backup").arg(place("sticky/link/backup")), 1, "another user");
    assert!(!place("ours/backup").exists());
}

/// The top of a scratch disk is often sticky, and open to all.
#[tokio::test]
async fn as_root_a_node_opens_nothing_that_another_user_has_put_in_its_directory() {
    let scratch = tempfile::TempDir::new().unwrap();
    let place = |name: &str| scratch.path().join(name);
    for (prefix, owner) in [("our", None), ("their", OTHER_USER)] {
        let place = |kind: &str| place(&format!("{prefix}-{kind}"));
        fs::write(place("file"), PRECIOUS).unwrap();
        fs::create_dir(place("folder")).unwrap();
        symlink("our-file", place("file-link")).unwrap();
        symlink("our-folder", place("folder-link")).unwrap();
        for kind in ["file", "folder", "file-link", "folder-link"] {
            lchown(place(kind), owner, None).unwrap();
        }
    }
    let opens = |prefix: &str| {
        let disk = host::Host::real().open_disk(scratch.path()).unwrap();
        let files = ["file", "file-link"]
            .map(|kind| disk.open(&format!("{prefix}-{kind}"), host::Access::Cached).is_ok());
        [files, ["folder", "folder-link"].map(|kind| disk.folder(&format!("{prefix}-{kind}")).is_ok())]
    };
    assert_eq!(["our", "their"].map(opens), [[[true; 2]; 2], [[false; 2]; 2]]);
}

#[test]
fn as_root_recover_uses_nothing_that_another_user_can_plant() {
    let cluster = launch(Plan::servers(4));
    let dir = cluster.dir().join("node");
    fs::create_dir(&dir).unwrap();
    let refuses = |reason| assert_refused(command(&cluster, "recover --yes --dir").arg(&dir), 1, reason);
    for name in ["backup.fetched", "backups", "voter", "voter.new", "records"] {
        symlink("elsewhere", dir.join(name)).unwrap();
        lchown(dir.join(name), OTHER_USER, None).unwrap();
        refuses("another user");
        fs::remove_file(dir.join(name)).unwrap();
    }
    fs::set_permissions(&dir, Permissions::from_mode(0o1777)).unwrap();
    refuses("by other users");
}

#[test]
fn as_root_no_load_is_written_through_another_users_link() {
    let cluster = launch(Plan::servers(4));
    let place = |name: &str| cluster.dir().join(name);
    fs::create_dir(place("private")).unwrap();
    for (link, target) in [("file", "private/file"), ("folder", "private")] {
        symlink(target, place(link)).unwrap();
        lchown(place(link), OTHER_USER, None).unwrap();
    }
    let bench = "bench checkpoint --ranks 1 --slab 4096 --keep --path /file --mounts";
    assert_refused(command(&cluster, bench).arg(cluster.dir()), 1, "symbolic links");
    assert_refused(command(&cluster, bench).arg(place("folder")), 1, "another user");
    let mut soak = command(&cluster, "soak record --for 1s --journals");
    assert_refused(soak.arg(place("folder")).arg(cluster.dir()), 1, "another user");
    assert!(fs::read_dir(place("private")).unwrap().next().is_none());
}

#[test]
fn a_node_makes_nothing_that_others_may_change_whatever_its_umask() {
    let cluster = launch(Plan::servers(4));
    cluster.kill(Node::Store(0)).unwrap();
    let top = cluster.dir().join("new");
    let mut store = std::process::Command::new("sh");
    store.args(["-c", r#"umask 0; exec "$0" store --dir "$1/node" --config "$2" --listen "$3""#]);
    store.arg(crate::fixture::BINARY).args([&top, &cluster.config_file()]);
    let _store = Running::start(store.arg(cluster.address(Node::Store(0))));
    let records = top.join("node/records");
    let has_files = || Ok(fs::read_dir(&records).is_ok_and(|mut entries| entries.next().is_some()));
    harness::wait_until("the node to make its folder", has_files).unwrap();
    let files = fs::read_dir(&records).unwrap().map(|entry| entry.unwrap().path());
    for path in files.chain([top.clone(), top.join("node"), records.clone()]) {
        let mode = path.metadata().map_or(0, |found| found.permissions().mode());
        assert_eq!(mode & 0o022, 0, "{} has mode {mode:o}", path.display());
    }
}

#[test]
fn a_backup_follows_no_link_beside_it_or_in_its_place() {
    let cluster = launch(Plan::servers(4));
    let (precious, backup) = (cluster.dir().join("precious"), cluster.dir().join("backup"));
    fs::write(&precious, PRECIOUS).unwrap();
    symlink(&precious, &backup).unwrap();
    // The shell becomes the command, so it knows the pid after which a draft could be named.
    let mut plant = std::process::Command::new("sh");
    plant.args(["-c", r#"ln -s "$1" "$2.$$.partial" && exec "$0" backup "$2" --config "$3""#]);
    plant.arg(crate::fixture::BINARY).args([&precious, &backup, &cluster.config_file()]);
    let ended = Running::start(&mut plant).finish();
    assert_eq!(ended.status, Some(0), "{ended:#?}");
    assert!(fs::read(&precious).unwrap() == PRECIOUS.as_bytes() && !backup.is_symlink());
}
