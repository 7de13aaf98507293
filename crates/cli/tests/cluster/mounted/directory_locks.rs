//! `flock` on a directory, of which the kernel tells the mount nothing.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::thread;

use harness::wait_until;

use super::{directories, shell, succeed};

/// As `opendir` does, so that the mount has no hint.
fn open_to_list(path: &Path) -> File {
    File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NONBLOCK).open(path).unwrap()
}

/// Both paths are of one directory.
pub fn assert_locks_exclude(here: &Path, there: &Path) {
    for open in [|path: &Path| File::open(path).unwrap(), open_to_list] {
        let (first, second) = (open(here), open(there));
        first.lock().unwrap();
        assert!(second.try_lock().is_err() && second.try_lock_shared().is_err(), "two nodes hold one lock");
        assert!(open(there).try_lock().is_err(), "two nodes hold one lock");
        fs::read_dir(there).unwrap().for_each(|entry| drop(entry.unwrap()));
        first.unlock().unwrap();
        second.lock().unwrap();
        assert!(first.try_lock().is_err(), "two nodes hold one lock");
    }
}

#[test]
fn flock_on_a_directory_holds_across_nodes_and_passes_on_at_an_unlock() {
    let [here, there] = directories("locked-directory");
    assert_locks_exclude(&here, &there);
}

#[test]
fn the_flock_command_gets_a_free_directory_without_waiting() {
    for path in directories("tried-directory") {
        wait_until("the last holder's close to be reported", || {
            Ok(shell(r#"flock -n "$1" true"#, &[&path]).status().unwrap().success())
        })
        .unwrap();
    }
}

#[test]
fn no_update_is_lost_under_a_directorys_lock() {
    let tops = directories("counted-directory");
    fs::write(tops[0].join("count"), "0").unwrap();
    let script =
        r#"for _ in 1 2 3 4; do flock . sh -c 'n=$(cat count); sleep 0.05; echo $((n + 1)) > count'; done"#;
    thread::scope(|scope| {
        tops.iter().for_each(|top| _ = scope.spawn(move || succeed(shell(script, &[]).current_dir(top))))
    });
    assert_eq!(fs::read_to_string(tops[1].join("count")).unwrap(), "8\n");
}
