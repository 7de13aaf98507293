//! Writable shared mappings beside the calls and faults that make the kernel zero, drop or clip their pages.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::thread;

use client::namespace::LEASE_TIME;
use harness::{Cluster, Node, wait_until};
use protocol::watch::SERVER_TERM;
use rustix::fs::{AtFlags, StatxFlags};
use rustix::process::{Resource, Rlimit, prlimit};

use super::mappings::{FAR, Mapper, kept_size, with_old_bytes};
use super::odd_mounts::OddMount;
use super::trouble::{freeze, thaw};
use super::watchdog::watchdog_after;
use super::{HEALTHY, launch, on_both, open, plan, succeed, syscalls};

/// It runs in the folder of this file's scripts.
pub(super) fn python() -> Command {
    let mut python = Command::new("python3");
    python.arg("-B").current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mounted"));
    python
}

fn scene(name: &str, paths: [PathBuf; 2], argument: Option<&str>) -> Command {
    let mut python = python();
    python.args(["mapped_stores.py", name]).args(paths).args(argument);
    python
}

fn play(name: &str, argument: Option<&str>) {
    let paths = on_both(&HEALTHY, &format!("{name}-{}", argument.unwrap_or_default()));
    succeed(&mut scene(name, paths, argument));
}

#[test]
fn a_stat_beside_a_mapping_zeroes_none_of_another_mounts_records() {
    play("beside_records", Some("stat"));
}

/// The race above is rare. This shows its cause, on a mount that does not watch the end and so leaves all growth to `stat`.
#[test]
fn as_root_a_stat_that_finds_growth_does_not_set_the_kernel_to_work_on_the_pages() {
    let cluster = launch(&[]);
    let blind = OddMount::blind(&cluster);
    let (writer, path) = (with_old_bytes(&cluster.mount_points()[0].join("file")), blind.join("file"));
    writer.set_len(FAR).unwrap();
    let (reader, mut mapper) = (File::open(&path).unwrap(), Mapper::start(&path, libc::MAP_SHARED));
    let keeps_its_page = |size| {
        assert_eq!(mapper.look(0), "old");
        writer.write_all_at(b"x", size - 1).unwrap();
        assert_eq!((reader.metadata().unwrap().len(), kept_size(&reader)), (size, size));
        mapper.has_pages_of(&path)
    };
    // A mount that is short of CPU loses the page in any case.
    assert!((FAR + 1..FAR + 50).any(keeps_its_page));
}

#[test]
fn a_touch_beside_a_mapping_zeroes_none_of_another_mounts_records() {
    play("beside_records", Some("utime"));
}

#[test]
fn a_link_beside_a_mapping_zeroes_none_of_another_mounts_records() {
    play("beside_records", Some("link"));
}

#[test]
fn a_read_into_a_mapping_keeps_its_bytes_whatever_evicts_the_page() {
    ["other-write", "write", "mmap"].into_iter().for_each(|evictor| play("read_into", Some(evictor)));
}

#[test]
#[should_panic(expected = "KE2: an unseen caller's read into a mapping was lost")]
fn known_bug_ke2_as_root_an_unseen_callers_read_into_a_mapping_keeps_its_bytes() {
    let cluster = launch(&[]);
    let blind = OddMount::blind(&cluster);
    for name in (0..20).map(|round| round.to_string()) {
        let paths = [blind.join(&name), cluster.mount_points()[0].join(&name)];
        let complaint = scene("read_into", paths, Some("mmap")).output().unwrap().stderr;
        let is_lost = String::from_utf8_lossy(&complaint).contains("Error: bytes that were read");
        assert!(!is_lost, "KE2: an unseen caller's read into a mapping was lost");
    }
}

#[test]
fn a_copy_into_a_page_keeps_the_stores_to_its_other_bytes() {
    play("copy_into", None);
}

#[test]
fn a_truncate_that_returns_late_takes_nothing_from_later_writes_and_stores() {
    ["truncate", "open"].into_iter().for_each(|call| play("beside_truncate", Some(call)));
}

#[test]
fn a_file_that_keeps_being_mapped_again_as_it_grows_shows_every_write() {
    play("mapped_again", None);
}

/// The file is closed while the mount is still trying to measure it, and its watch lapses before the next open.
#[test]
fn a_file_that_is_mapped_again_follows_its_growth_again() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, mut first) = (with_old_bytes(&here), Mapper::start(&there, libc::MAP_SHARED));
    assert_eq!(first.look(0), "old");
    for mapper in [Some(first), None] {
        freeze(&cluster);
        thread::sleep(SERVER_TERM);
        drop(mapper);
        thread::sleep(SERVER_TERM);
        thaw(&cluster);
        writer.write_all_at(b"old", 0).unwrap();
        thread::sleep(SERVER_TERM);
    }
    let mut second = Mapper::start(&there, libc::MAP_SHARED);
    assert_eq!(second.look(0), "old");
    writer.write_all_at(b"far", FAR).unwrap();
    assert_eq!(second.look(FAR), "far");
}

#[test]
fn as_root_random_calls_on_three_mounts_leave_each_byte_as_its_last_writer_did() {
    let cluster = crate::fixture::launch(plan(&[]).mounts(3));
    let mount = |nth: usize| {
        format!("{}:{}", cluster.mount_points()[nth].display(), cluster.pid(Node::Mount(nth)).unwrap())
    };
    let setting = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    let settings = [setting("FROM", "0"), setting("FOR_SECONDS", "40")];
    succeed(python().arg("mapping_oracle.py").args(settings).args([0, 1, 2].map(mount)));
}

#[test]
#[should_panic(expected = "PG8: the kernel keeps a wrong count of links")]
fn known_bug_pg8_a_linked_file_that_is_open_for_stores_has_its_true_links_in_the_kernel() {
    let [path, _] = on_both(&HEALTHY, "spare-links");
    let file = open(&path);
    fs::hard_link(&path, path.with_extension("link")).unwrap();
    let unasked = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let links = rustix::fs::statx(&file, "", unasked, StatxFlags::NLINK).unwrap().stx_nlink;
    assert!(links == 2, "PG8: the kernel keeps a wrong count of links");
}

/// PG8.
#[test]
fn as_root_a_watcher_hears_that_a_linked_file_which_is_open_for_stores_has_been_deleted() {
    let script = "
import ctypes, os, select, sys
libc, IN_DELETE_SELF = ctypes.CDLL(None), 0x400
path, link, other = (sys.argv[1] + suffix for suffix in ('', '-link', '-other'))
for remove in os.unlink, lambda path: (os.mknod(other), os.rename(other, path)):
    file, watch = os.open(path, os.O_CREAT | os.O_RDWR), libc.inotify_init()
    assert libc.inotify_add_watch(watch, path.encode(), IN_DELETE_SELF) > 0
    os.link(path, link), os.unlink(link)
    assert not select.select([watch], [], [], 0)[0]
    remove(path), os.close(file)
    assert select.select([watch], [], [], 30)[0]";
    succeed(python().args(["-c", script]).arg(&on_both(&HEALTHY, "watched-links")[0]));
}

/// After a seek to the end, a blind mount reaches the file by its alias, which the kernel then keeps.
#[test]
#[should_panic(expected = "PG8: a watcher heard of no deletion")]
fn known_bug_pg8_as_root_so_does_one_of_a_file_that_the_mount_has_reached_by_its_alias() {
    let script = "
import ctypes, os, select, sys, time
libc, IN_DELETE_SELF = ctypes.CDLL(None), 0x400
file, watch = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR), libc.inotify_init()
assert libc.inotify_add_watch(watch, sys.argv[1].encode(), IN_DELETE_SELF) > 0
os.write(file, b'abc'), os.lseek(file, 0, os.SEEK_END), time.sleep(1)
os.close(file), os.unlink(sys.argv[1])
assert select.select([watch], [], [], 5)[0], 'PG' + '8: a watcher heard of no deletion'";
    let blind = OddMount::blind_without_handles(&HEALTHY);
    succeed(python().args(["-c", script]).arg(blind.join("unseen-watched")));
}

/// KE14.
#[test]
fn a_file_that_is_open_for_stores_can_be_linked_beside_unlinks_of_its_other_names() {
    let [path, _] = on_both(&super::HEALTHY, "linked-beside-unlinks");
    let _open = super::open(&path);
    std::thread::scope(|scope| {
        for thread in 0..4 {
            let (path, name) = (&path, path.with_extension(thread.to_string()));
            let linker = scope.spawn(move || {
                for _ in 0..100 {
                    std::fs::hard_link(path, &name).and_then(|()| std::fs::remove_file(&name)).unwrap();
                }
            });
            scope.spawn(move || {
                while !linker.is_finished() {
                    assert!((1..=5).contains(&rustix::fs::stat(path).unwrap().st_nlink));
                }
            });
        }
    });
}

fn while_paused<T>(cluster: &Cluster, work: impl FnOnce() -> T) -> T {
    cluster.pause(Node::Mount(1)).unwrap();
    let outcome = work();
    cluster.resume(Node::Mount(1));
    outcome
}

#[test]
fn a_store_to_bytes_that_were_added_during_a_pause_is_written() {
    let cluster = launch(&[]);
    for round in 0..3 {
        let start = |nth| {
            let [here, there] = on_both(&cluster, &format!("{round}-{nth}"));
            let (writer, mut storer) = (with_old_bytes(&here), Mapper::storing(&there));
            assert_eq!(storer.look(0), "synced");
            // This keeps the watchdog from making the size far.
            let appender = (nth % 2 == 0).then(|| File::options().append(true).open(there).unwrap());
            (here, writer, storer, appender)
        };
        let mut scenes = Vec::from_iter((0..16).map(start));
        while_paused(&cluster, || {
            for (path, writer, storer, _) in &mut scenes {
                writer.write_all_at(b"new", 3).unwrap();
                let mapped = cluster.mount_points()[1].join(path.file_name().unwrap());
                wait_until("the page to be evicted", || Ok(!storer.has_pages_of(&mapped))).unwrap();
                storer.ask(4);
            }
        });
        for (path, _, storer, _) in &mut scenes {
            assert_eq!([storer.answer(), fs::read_to_string(path).unwrap()], ["synced", "sldnsw"]);
        }
    }
}

#[test]
fn a_touch_of_a_page_that_was_added_during_a_pause_waits_and_the_size_comes_back() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader) = (with_old_bytes(&here), File::open(&there).unwrap());
    let mut mapper = Mapper::start(&there, libc::MAP_SHARED);
    let await_size =
        |is_right: fn(u64) -> bool| wait_until("the kernel's size", || Ok(is_right(kept_size(&reader))));
    assert_eq!(mapper.look(0), "old");
    // This shows the mount that the mapper's seek has ended.
    reader.set_modified(std::time::UNIX_EPOCH).unwrap();
    while_paused(&cluster, || {
        writer.write_all_at(b"far", FAR).unwrap();
        let _the_touch_tells = await_size(|size| size > FAR);
        mapper.ask(FAR);
    });
    assert_eq!(mapper.answer(), "far");
    await_size(|size| size == FAR + 3).unwrap();
    freeze(&cluster);
    let has_risen = await_size(|size| size > 2 * FAR);
    thaw(&cluster);
    has_risen.unwrap();
    assert!(mapper.dies_at(FAR + 4096));
}

/// KE9.
#[test]
fn as_root_a_touch_during_a_pause_waits_beside_an_appender_whose_position_stays_right() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, mut appender) = (with_old_bytes(&here), &File::options().append(true).open(&there).unwrap());
    let mut mapper = Mapper::start(&there, libc::MAP_SHARED);
    assert_eq!(mapper.look(0), "old");
    // This shows the mount that the mapper's seek has ended.
    appender.set_modified(std::time::UNIX_EPOCH).unwrap();
    let (report, reported) = mpsc::channel();
    let position = thread::scope(|scope| {
        let append = while_paused(&cluster, || {
            writer.write_all_at(b"far", FAR).unwrap();
            let _the_touch_tells = wait_until("a far size", || Ok(kept_size(appender) > FAR));
            mapper.ask(FAR);
            mapper.await_fault();
            let append = scope.spawn(move || {
                report.send(syscalls::this_thread()).unwrap();
                appender.write_all(b"end").and_then(|()| appender.stream_position()).unwrap()
            });
            syscalls::wait_until_in(libc::SYS_write, reported.recv().unwrap());
            append
        });
        append.join().unwrap()
    });
    assert_eq!((mapper.answer(), position), ("far".into(), FAR + 6));
    assert_eq!(mapper.look(FAR + 3), "end");
    wait_until("the true size", || Ok(kept_size(appender) == FAR + 6)).unwrap();
}

#[test]
#[should_panic(expected = "KE9: a touch of a written page gave SIGBUS")]
fn known_bug_ke9_as_root_a_touch_during_a_pause_waits_beside_an_unseen_appender() {
    let cluster = launch(&[]);
    let blind = OddMount::blind(&cluster);
    let (writer, there) = (with_old_bytes(&cluster.mount_points()[0].join("file")), blind.join("file"));
    let _appender = File::options().append(true).open(&there).unwrap();
    let mut mapper = Mapper::start(&there, libc::MAP_SHARED);
    assert_eq!(mapper.look(0), "old");
    blind.while_blind_is_paused(|| {
        writer.write_all_at(b"far", FAR).unwrap();
        mapper.ask(FAR);
        mapper.await_fault();
    });
    assert!(!mapper.dies(), "KE9: a touch of a written page gave SIGBUS");
}

fn fence(cluster: &Cluster, old_file: &File, elsewhere: &Path) {
    let is_fenced = || {
        while_paused(cluster, || {
            thread::sleep(LEASE_TIME * 3 / 2);
            fs::write(elsewhere, "new").unwrap();
        });
        Ok(old_file.write_at(b"n", 0).is_err())
    };
    wait_until("the old job to be fenced", is_fenced).unwrap();
}

/// For when all earlier users have closed the file.
fn assert_only_new_stores_land([here, there]: &[PathBuf; 2]) {
    let is_synced = || Ok(!Mapper::storing(there).dies_at(2) && fs::read(here).unwrap()[2] == b's');
    wait_until("the old job's files to be closed", is_synced).unwrap();
    assert_eq!(std::io::read_to_string(open(here)).unwrap(), "nes");
}

#[test]
fn a_fenced_jobs_stores_do_not_land_through_its_successors_mapping_nor_vanish_from_it_in_silence() {
    let cluster = launch(&[]);
    let paths @ [here, there] = &on_both(&cluster, "file");
    let old_file = with_old_bytes(there);
    fence(&cluster, &old_file, here);
    let mut old = Mapper::storing_through(old_file);
    old.await_mapping_of(there);
    let new = Mapper::storing(there);
    new.await_mapping_of(there);
    assert_eq!(old.look(0), "failed");
    // An open empties the page cache, so the eviction is then surely over.
    assert_eq!(fs::read_to_string(there).unwrap(), "new");
    assert!(new.dies_at(2), "a page went back to older bytes under a healthy mapping");
    drop(old);
    assert_only_new_stores_land(paths);
}

#[test]
fn a_mapped_file_cannot_be_opened_for_stores_that_would_be_refused() {
    let cluster = launch(&[]);
    let paths @ [here, there] = &on_both(&cluster, "file");
    let (old_file, mut old) = (with_old_bytes(there), Mapper::storing(there));
    assert_eq!(old.look(0), "synced");
    fence(&cluster, &old_file, here);
    let opened = File::options().read(true).write(true).open(there);
    assert_eq!(opened.unwrap_err().raw_os_error(), Some(libc::EIO));
    assert_eq!(old.look(0), "failed");
    drop((old, old_file));
    assert_only_new_stores_land(paths);
}

/// It is few, because many would use up the machine's threads.
const DIRTY_PAGES: usize = 32;

/// The most threads that a watchdog has in a few pauses of its mount, with this `ulimit -u`.
fn watchdog_threads(limit: Option<u64>) -> usize {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    fs::write(here, [0; DIRTY_PAGES * 4096]).unwrap();
    let watchdog = watchdog_after(&cluster, None);
    if limit.is_some() {
        prlimit(Some(watchdog), Resource::Nproc, Rlimit { current: limit, maximum: limit }).unwrap();
    }
    let (mut storer, mut most) = (Mapper::dirtying(&there), 0);
    // The pages may happen to be written back before a pause.
    for _ in 0..5 {
        assert_eq!(storer.look(0), "stored");
        while_paused(&cluster, || {
            thread::sleep(2 * SERVER_TERM);
            most =
                most.max(fs::read_dir(format!("/proc/{}/task", watchdog.as_raw_nonzero())).unwrap().count());
        });
        if most >= DIRTY_PAGES {
            break;
        }
    }
    most
}

#[test]
#[should_panic(expected = "PG2: the watchdog took a thread for each dirty page")]
fn known_bug_pg2_the_watchdog_evicts_dirty_pages_with_few_threads() {
    assert!(watchdog_threads(None) < DIRTY_PAGES, "PG2: the watchdog took a thread for each dirty page");
}

/// The kernel does not hold root to that limit, so only the watchdog's own restraint shows.
#[test]
fn as_root_the_watchdog_leaves_its_user_some_threads() {
    assert!(watchdog_threads(Some(DIRTY_PAGES as u64)) < DIRTY_PAGES);
}
