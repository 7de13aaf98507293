//! A directory that is removed while a program is in it behaves as on a local file system.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use rustix::fs::{AtFlags, Mode, OFlags, mkdirat, openat, statat, unlinkat};
use rustix::io::Errno;

use super::syscalls::as_user_in;
use super::{directories, launch_for_users, on_both, shell, succeed};
use crate::fixture::Running;

#[track_caller]
fn assert_has_no_names(directory: &File) {
    let outcomes = [
        unlinkat(directory, "shard", AtFlags::empty()),
        statat(directory, "shard", AtFlags::empty()).map(drop),
        openat(directory, "shard", OFlags::RDONLY, Mode::empty()).map(drop),
        openat(directory, "new", OFlags::CREATE | OFlags::WRONLY, Mode::RWXU).map(drop),
        mkdirat(directory, "new", Mode::RWXU),
    ];
    assert_eq!(outcomes, [Err(Errno::NOENT); 5]);
}

fn make_checkpoint(path: &Path) {
    fs::create_dir_all(path).and_then(|()| fs::write(path.join("shard"), "x")).unwrap();
}

#[test]
fn an_open_directory_has_no_links_and_no_names_once_any_node_has_removed_it() {
    let [here, there] = directories("removed-open").map(|top| top.join("old"));
    for remover in [&here, &there] {
        make_checkpoint(&here);
        let directory = File::open(&here).unwrap();
        fs::remove_dir_all(remover).unwrap();
        // Its name now leads to another directory, which the descriptor must not reach.
        make_checkpoint(&there);
        assert_eq!(directory.metadata().unwrap().nlink(), 0);
        assert_has_no_names(&directory);
        assert_eq!(fs::read(here.join("shard")).unwrap(), b"x");
    }
}

#[test]
fn a_working_directory_that_has_been_removed_has_no_names() {
    let [here, there] = directories("removed-working").map(|top| top.join("old"));
    for remover in [&here, &there] {
        make_checkpoint(&here);
        let script = r#"cd "$1"; rm -r "$2"; rm -f shard; ! mkdir new 2>&1"#;
        let said = succeed(shell(script, &[&here, remover]).env("LC_ALL", "C"));
        assert!(said.contains("No such file"), "{said}");
    }
}

/// `rm` keeps only four directories open, and checks that `..` leads to the inode that it came from.
#[test]
fn a_program_can_climb_out_of_a_removed_tree() {
    let [here, there] = directories("removed-deep").map(|top| top.join("old"));
    make_checkpoint(&here.join("ocean"));
    let inode = File::open(&here).unwrap().metadata().unwrap().ino();
    let below = File::open(here.join("ocean")).unwrap();
    fs::remove_dir_all(there).unwrap();
    let above = File::from(openat(&below, "..", OFlags::DIRECTORY, Mode::empty()).unwrap());
    assert_eq!(above.metadata().unwrap().ino(), inode);
    assert_has_no_names(&above);
}

#[test]
fn as_root_a_user_whom_an_acl_let_into_a_removed_directory_finds_no_names() {
    let cluster = launch_for_users();
    let [here, there] = on_both(&cluster, "old");
    make_checkpoint(&here);
    fs::set_permissions(&here, PermissionsExt::from_mode(0o700)).unwrap();
    succeed(Command::new("setfacl").args(["-m", "u:1000:rwx"]).arg(&here));
    let directory = File::open(&here).unwrap();
    fs::remove_dir_all(there).unwrap();
    as_user_in(1000, &[], || assert_has_no_names(&directory));
}

#[test]
fn two_nodes_can_delete_one_tree_at_once() {
    let tops = directories("removed-twice");
    for _ in 0..20 {
        ["old", "old/ocean", "old/ocean/tile", "old/ice"]
            .iter()
            .for_each(|it| make_checkpoint(&tops[0].join(it)));
        let removers = tops
            .each_ref()
            .map(|top| Running::start(Command::new("rm").args(["-rf", "old"]).current_dir(top)));
        for ended in removers.map(Running::finish) {
            assert_eq!(ended.status, Some(0), "{ended:?}");
        }
        assert!(!tops[1].join("old").exists());
    }
}
