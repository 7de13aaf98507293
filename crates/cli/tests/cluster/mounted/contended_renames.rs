//! Two nodes make the same rename at once (HI2).

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use super::odd_mounts::OddMount;
use super::{launch, on_both};

const TASKS: usize = 80;

/// Each node renames each task's `from` to its `to`. Returns how often that succeeded, for each task.
fn race(nodes: &[PathBuf; 2], flags: RenameFlags, may_refuse: bool) -> Vec<usize> {
    let barrier = Barrier::new(2);
    let work = |node: &Path| {
        let mut took = Duration::ZERO;
        Vec::from_iter((0..TASKS).map(|task| {
            let [from, to] = names(node, task);
            barrier.wait();
            // One node's lookups must sometimes lie on both sides of the other's rename.
            thread::sleep(took.min(Duration::from_millis(50)).mul_f64(rand::random()));
            let began = Instant::now();
            let mut tries = std::iter::repeat_with(|| renameat_with(CWD, &from, CWD, &to, flags)).take(20);
            let outcome = tries.find(|outcome| !may_refuse || *outcome != Err(Errno::STALE));
            outcome.unwrap_or(Err(Errno::STALE)).inspect(|()| took = began.elapsed())
        }))
    };
    let [one, other] = thread::scope(|scope| {
        nodes.each_ref().map(|node| scope.spawn(|| work(node))).map(|it| it.join().unwrap())
    });
    assert_eq!(one.iter().chain(&other).find(|outcome| !matches!(outcome, Ok(()) | Err(Errno::NOENT))), None);
    one.iter().zip(other).map(|(one, other)| usize::from(one.is_ok()) + usize::from(other.is_ok())).collect()
}

/// Every other task stays in its directory.
fn names(node: &Path, task: usize) -> [PathBuf; 2] {
    [format!("todo/{task}"), format!("{}/{task}.mine", ["todo", "taken"][task % 2])]
        .map(|name| node.join(name))
}

fn each_success_is_one_rename(mounts: [PathBuf; 2], is_traced: bool) {
    let prepare = |scene: &str, make: &dyn Fn([PathBuf; 2])| {
        let nodes = mounts.each_ref().map(|mount| mount.join(scene));
        ["todo", "taken"].into_iter().for_each(|name| fs::create_dir_all(nodes[0].join(name)).unwrap());
        (0..TASKS).for_each(|task| make(names(&nodes[0], task)));
        nodes
    };
    let nodes = prepare("files", &|[from, _]| fs::write(from, "").unwrap());
    assert_eq!(race(&nodes, RenameFlags::empty(), !is_traced), [1; TASKS]);
    let nodes = prepare("directories", &|[from, _]| fs::create_dir(from).unwrap());
    assert_eq!(race(&nodes, RenameFlags::empty(), true), [1; TASKS]);

    let nodes = prepare("swaps", &|[from, to]| fs::write(from, "first").and(fs::write(to, "")).unwrap());
    assert_eq!(race(&nodes, RenameFlags::EXCHANGE, !is_traced), [2; TASKS]);
    (0..TASKS).for_each(|task| assert_eq!(fs::read_to_string(&names(&nodes[0], task)[0]).unwrap(), "first"));

    // Two names that really are one file's stay as they are.
    let [name, link] = ["todo/0", "todo/link"].map(|name| nodes[1].join(name));
    fs::hard_link(nodes[0].join("todo/0"), nodes[0].join("todo/link")).unwrap();
    fs::rename(&name, &link).unwrap();
    assert!(name.exists() && link.exists());
}

#[test]
fn each_rename_that_succeeds_has_taken_place() {
    let cluster = launch(&[]);
    each_success_is_one_rename(on_both(&cluster, ""), true);
}

#[test]
fn as_root_so_it_has_for_callers_that_the_mount_may_not_trace() {
    let cluster = launch(&[]);
    let untraced = OddMount::start(&cluster, r#"exec setpriv --bounding-set -sys_ptrace "$2" mount "$1""#);
    each_success_is_one_rename([cluster.mount_points()[0].clone(), untraced.join("")], false);
}

#[test]
fn as_root_so_it_has_for_callers_that_the_kernel_does_not_name() {
    let cluster = launch(&[]);
    let blind = OddMount::blind(&cluster);
    each_success_is_one_rename([cluster.mount_points()[0].clone(), blind.join("")], false);
}

/// PG4.
#[test]
fn as_root_unseen_callers_on_two_mounts_link_and_unlink_one_file_while_it_is_being_opened() {
    let mounts = [(); 2].map(|()| OddMount::blind(&super::HEALTHY));
    fs::write(mounts[0].join("much-linked"), "").unwrap();
    thread::scope(|scope| {
        for (number, mount) in mounts.iter().enumerate() {
            let (file, own) = (mount.join("much-linked"), mount.join(&format!("much-linked-{number}")));
            let target = file.clone();
            let linker = scope.spawn(move || {
                (0..150)
                    .for_each(|_| fs::hard_link(&target, &own).and_then(|()| fs::remove_file(&own)).unwrap());
            });
            scope.spawn(move || {
                while !linker.is_finished() {
                    fs::File::open(&file).unwrap();
                }
            });
        }
    });
}
