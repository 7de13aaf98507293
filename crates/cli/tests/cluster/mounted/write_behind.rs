//! What programs see of write-behind. A file with far fewer records than calls was buffered.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::mpsc;
use std::thread::Scope;

use harness::{Cluster, Node, wait_until};

use super::syscalls::{read_by_sendfile, this_thread, wait_until_in};
use super::{errno, launch, noise, on_both, open};

const CALL: usize = 8192;

/// A file's name, the flags of its open, and what its writer does last.
type Ending<'a> = (&'a str, i32, &'a dyn Fn(&File));

pub(super) fn write_in_calls(file: &File, start: usize, bytes: &[u8]) {
    for (nth, call) in bytes.chunks(CALL).enumerate() {
        file.write_all_at(call, (start + nth * CALL) as u64).unwrap();
    }
}

pub(super) fn launch_behind() -> Cluster {
    launch(&["--ignore-syncfs"])
}

pub(super) fn records(cluster: &Cluster, path: &str) -> usize {
    let report = cluster.run(&["fsck", "--json", path]).unwrap();
    serde_json::from_str::<serde_json::Value>(&report).unwrap()["records"].as_u64().unwrap() as usize
}

#[test]
fn slabs_that_two_nodes_write_in_small_calls_are_read_before_any_sync() {
    let (cluster, bytes) = (launch_behind(), noise((10 << 20) + 2 * 4099));
    let paths = on_both(&cluster, "checkpoint");
    let (files, slab) = (paths.each_ref().map(|path| open(path)), bytes.len() / 2);
    std::thread::scope(|ranks| {
        for (rank, file) in files.iter().enumerate() {
            let bytes = &bytes[rank * slab..][..slab];
            ranks.spawn(move || write_in_calls(file, rank * slab, bytes));
        }
    });
    for path in paths {
        assert_eq!(fs::metadata(&path).unwrap().len(), bytes.len() as u64);
        assert!(fs::read(path).unwrap() == bytes);
    }
    assert!(records(&cluster, "/checkpoint") < bytes.len() / CALL / 2);
}

#[test]
fn a_killed_mount_loses_only_what_was_not_synced_and_never_gives_zeros_for_it() {
    let (cluster, bytes) = (launch_behind(), noise(1 << 20));
    let path = |name: &str, mount: usize| on_both(&cluster, name)[mount].clone();
    let endings: [Ending; 6] = [
        ("dsync", libc::O_DSYNC, &|_| {}),
        ("direct", libc::O_DIRECT, &|_| {}),
        ("fsync", 0, &|file| file.sync_all().unwrap()),
        ("close", 0, &|file| drop(file.try_clone().unwrap())),
        ("unlock", 0, &|file| file.unlock().unwrap()),
        ("rename", 0, &|_| fs::rename(path("rename", 0), path("renamed", 0)).unwrap()),
    ];
    let mut files = Vec::new();
    for (name, flags, end) in endings {
        let file =
            File::options().read(true).write(true).create_new(true).custom_flags(flags).open(path(name, 0));
        let file = file.unwrap();
        file.lock().unwrap();
        write_in_calls(&file, 0, &bytes);
        end(&file);
        files.push(file);
    }
    let saved = ["dsync", "direct", "fsync", "close", "unlock", "renamed"].map(|name| path(name, 1));
    let (unsynced, elsewhere) = (open(&path("unsynced", 0)), open(&path("unsynced", 1)));
    unsynced.lock().unwrap();
    write_in_calls(&unsynced, 0, &bytes);
    cluster.kill(Node::Mount(0)).unwrap();

    for path in saved {
        assert!(fs::read(&path).unwrap() == bytes, "{path:?}");
    }
    assert!(records(&cluster, "/unlock") < bytes.len() / CALL / 2, "a lock's holder writes behind");
    // On a slow machine the stream may have been flushed as idle before the kill.
    let (mut last, size) = ([0], elsewhere.metadata().unwrap().len());
    assert!(size >= bytes.len() as u64);
    match errno(elsewhere.read_exact_at(&mut last, bytes.len() as u64 - 1)) {
        None => assert_eq!(last[0], bytes[bytes.len() - 1]),
        failure => assert_eq!(failure, Some(libc::EIO)),
    }
}

/// Runs `call` on a thread of its own, once `prepare` has run there and `before` here. Returns when it sleeps in this system call.
fn start_asleep_in<'scope>(
    scope: &'scope Scope<'scope, '_>,
    number: libc::c_long,
    (prepare, before): (impl FnOnce() + Send + 'scope, impl FnOnce()),
    call: impl FnOnce() + Send + 'scope,
) {
    let ((is_ready, ready), (go, may_go)) = (mpsc::channel(), mpsc::channel());
    scope.spawn(move || {
        prepare();
        is_ready.send(this_thread()).unwrap();
        may_go.recv().unwrap();
        call();
    });
    let shown = format!("/proc/self/task/{}/syscall", ready.recv().unwrap());
    before();
    go.send(()).unwrap();
    // A call that has ended after all takes its thread with it.
    let is_asleep = || fs::read_to_string(&shown).ok().is_none_or(|it| it.starts_with(&format!("{number} ")));
    wait_until("a call to begin", || Ok(is_asleep())).unwrap();
}

#[test]
fn as_root_a_rank_whose_write_waits_behind_another_ranks_fsync_keeps_its_stream() {
    // A run's first eight calls are synchronous, and again after a stream that has not paid off.
    const WARM_UP: usize = 8;
    let (cluster, bytes) = (launch_behind(), noise(32 * CALL));
    let (early, late) = bytes.split_at((WARM_UP + 1) * CALL);
    let servers = || (0..5).map(Node::Store);
    let records_of_try = |nth: usize| {
        let [path, elsewhere] = on_both(&cluster, &format!("try{nth}"));
        let (finished, busy) = (open(&path), open(&path));
        finished.write_all_at(b"end", 16 << 20).unwrap();
        std::thread::scope(|scope| {
            let hold_up_a_sync = || {
                servers().for_each(|server| cluster.pause(server).unwrap());
                start_asleep_in(scope, libc::SYS_fsync, (|| {}, || {}), || finished.sync_all().unwrap());
            };
            let steps = (|| write_in_calls(&busy, 0, early), hold_up_a_sync);
            start_asleep_in(scope, libc::SYS_pwrite64, steps, || write_in_calls(&busy, early.len(), late));
            servers().for_each(|server| cluster.resume(server));
        });
        busy.sync_all().unwrap();
        assert!(fs::read(elsewhere).unwrap().starts_with(&bytes));
        records(&cluster, &format!("/try{nth}"))
    };
    // On a busy machine, the stream can be idle for too long before its next write begins.
    assert!((0..8).map(records_of_try).any(|records| records < 2 * WARM_UP));
}

/// The read gate fails a call that it has held for a few seconds. A stream may stall for longer, as on a mount that wakes fenced.
#[test]
fn as_root_a_sendfile_passes_the_read_gate_while_a_stream_on_its_node_is_stalled() {
    let (cluster, bytes) = (launch_behind(), noise(1 << 20));
    let [path, _] = on_both(&cluster, "checkpoint");
    let (writer, reader, servers) = (open(&path), File::open(&path).unwrap(), || (0..5).map(Node::Store));
    write_in_calls(&writer, 0, &bytes);
    servers().for_each(|server| cluster.pause(server).unwrap());
    let (began, thread) = mpsc::channel();
    let sending = std::thread::spawn(move || {
        began.send(this_thread()).unwrap();
        read_by_sendfile(&reader)
    });
    wait_until_in(libc::SYS_sendfile, thread.recv().unwrap());
    servers().for_each(|server| cluster.resume(server));
    assert!(sending.join().unwrap().is_ok_and(|sent| !sent.is_empty() && bytes.starts_with(&sent)));
}

#[test]
fn a_buffered_write_moves_the_mtime_on_both_mounts_and_the_close_does_not() {
    let (cluster, bytes) = (launch_behind(), noise(32 * CALL));
    let paths = on_both(&cluster, "log");
    let (file, mtimes) =
        (open(&paths[0]), || paths.each_ref().map(|it| it.metadata().unwrap().modified().unwrap()));
    write_in_calls(&file, 0, &bytes);
    let [before, _] = mtimes();
    write_in_calls(&file, bytes.len(), &bytes[..CALL]);
    let after = mtimes();
    assert!(after[0] > before && after[1] == after[0], "{before:?}, then {after:?}");
    drop(file);
    assert_eq!(mtimes(), after);
}
