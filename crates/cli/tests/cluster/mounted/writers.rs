//! A file has one inode in the kernel however many write it, and they still write side by side.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::thread;

use harness::{Node, wait_until};

use super::{HEALTHY, launch, on_both, open, shell, succeed};

#[test]
fn an_open_file_keeps_its_path_when_another_process_writes_it() {
    let [here, _] = on_both(&HEALTHY, "two-writers");
    let file = open(&here);
    succeed(&mut shell(r#"echo x 1<> "$1"; cat "$1""#, &[&here]));
    assert_eq!(fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap(), here);
}

#[test]
fn as_root_a_file_stays_covered_in_a_container_while_two_processes_write_it_outside() {
    let ([here, there], cover) = (on_both(&HEALTHY, "covered"), tempfile::NamedTempFile::new().unwrap());
    fs::write(&here, "real").unwrap();
    let outside = r#"nsenter -t $PPID -m sh -c 'exec 3<> "$0"; (: 4<> "$0")' "$1""#;
    let inside = format!(r#"mount --bind "$2" "$1"; {outside}; echo mine > "$1""#);
    succeed(
        std::process::Command::new("unshare")
            .args(["-m", "sh", "-ec", &inside, "sh"])
            .args([&here, cover.path()]),
    );
    assert_eq!([&there, cover.path()].map(|path| fs::read_to_string(path).unwrap()), ["real", "mine\n"]);
}

/// Writers that took turns would wait for the inode's lock, and only one would be in a request.
#[test]
fn writers_that_grow_one_file_are_all_in_the_mount_at_once() {
    const WRITERS: u64 = 16;
    let cluster = launch(&[]);
    let file = open(&on_both(&cluster, "file")[0]);
    file.write_all_at(b"header", 0).unwrap();
    let in_request = |thread: &fs::DirEntry| {
        let shown = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        shown("comm") == "grower\n" && shown("wchan") == "request_wait_answer"
    };
    let count = || fs::read_dir("/proc/self/task").unwrap().flatten().filter(in_request).count() as u64;
    cluster.pause(Node::Mount(0)).unwrap();
    thread::scope(|scope| {
        for rank in 1..=WRITERS {
            let write = {
                let file = &file;
                move || file.write_all_at(b"slab", rank << 20).unwrap()
            };
            thread::Builder::new().name("grower".into()).spawn_scoped(scope, write).unwrap();
        }
        let outcome = wait_until("every writer to send its request", || Ok(count() == WRITERS));
        cluster.resume(Node::Mount(0));
        outcome.unwrap();
    });
    assert_eq!(file.metadata().unwrap().len(), (WRITERS << 20) + 4);
}
