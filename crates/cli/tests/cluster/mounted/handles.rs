//! File handles, as an NFS server uses them.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::path::Path;

use harness::{Node, wait_until};

use super::confinement::confined;
use super::syscalls::Handle;
use super::{errno, launch, on_both};

fn read(mount: &Path, handle: &Handle) -> std::io::Result<String> {
    let mut text = String::new();
    handle.open(mount, libc::O_RDONLY)?.read_to_string(&mut text).map(|_| text)
}

fn path_of(file: &File) -> std::path::PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap()
}

#[test]
fn as_root_handles_outlive_a_restart_of_the_mount_and_a_rename_but_not_a_delete() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "");
    fs::create_dir_all(here.join("a/b/c")).unwrap();
    for name in ["a/b/c/kept", "a/deleted"] {
        fs::write(here.join(name), name).unwrap();
    }
    let [kept, deleted, directory] =
        ["a/b/c/kept", "a/deleted", "a/b/c"].map(|name| Handle::of(&here.join(name)).unwrap());
    cluster.stop(Node::Mount(0)).unwrap();
    fs::rename(there.join("a/b"), there.join("moved")).unwrap();
    fs::remove_file(there.join("a/deleted")).unwrap();
    cluster.start(Node::Mount(0)).unwrap();
    wait_until("the mount", || Ok(here.join("a").exists())).unwrap();

    assert_eq!(read(&here, &kept).unwrap(), "a/b/c/kept");
    assert_eq!(errno(read(&here, &deleted)), Some(libc::ESTALE));
    std::io::Write::write_all(&mut kept.open(&here, libc::O_WRONLY | libc::O_TRUNC).unwrap(), b"new")
        .unwrap();
    assert_eq!(fs::read(there.join("moved/c/kept")).unwrap(), b"new");

    // The root has a guard against `flock` while it is open.
    let _listing = fs::read_dir(&here).unwrap();
    let opened = directory.open(&here, libc::O_RDONLY).unwrap();
    assert_eq!(path_of(&opened), here.canonicalize().unwrap().join("moved/c"));
    // The mount has the leases on that path, so it hears of the next move.
    fs::rename(there.join("moved"), there.join("a/again")).unwrap();
    assert_eq!(path_of(&opened), here.canonicalize().unwrap().join("a/again/c"));
}

#[test]
fn as_root_a_handle_reaches_nothing_outside_a_mount_of_a_subdirectory() {
    let setup = "mkdir in in/deep leaves; for name in in/deep/file file leaves/file linked; do printf $name >$name; done";
    let (whole, mount) = confined("handles", setup, "");
    let (top, outside) = (mount.join(""), whole.with_file_name("handles outside"));
    fs::create_dir(&outside).unwrap();
    fs::write(outside.join("secret"), "secret").unwrap();
    fs::hard_link(whole.join("linked"), outside.join("linked")).unwrap();
    let is_stale = |handle: &Handle| errno(handle.open(&top, libc::O_RDONLY)) == Some(libc::ESTALE);

    // These handles come from another mount, so this one's kernel has none of the inodes.
    let of = |path: std::path::PathBuf| Handle::of(&path).unwrap();
    assert!(is_stale(&of(outside.join("secret"))) && is_stale(&of(outside.clone())));
    assert_eq!(read(&top, &of(outside.join("linked"))).unwrap(), "linked");
    assert_eq!(read(&top, &of(whole.join("in/deep/file"))).unwrap(), "in/deep/file");
    assert!(path_of(&of(whole.join("in/deep")).open(&top, libc::O_RDONLY).unwrap()).ends_with("in/deep"));

    // The kernel has these, and asks for no lookup.
    let leaving = ["file", "leaves", "leaves/file"].map(|name| of(top.join(name)));
    let mut still_open = File::open(top.join("file")).unwrap();
    for name in ["file", "leaves"] {
        fs::rename(whole.join(name), outside.join(name)).unwrap();
    }
    wait_until("the handles to go stale", || Ok(leaving.iter().all(is_stale))).unwrap();
    assert_eq!(still_open.read(&mut [0; 9]).unwrap(), 4);
}
