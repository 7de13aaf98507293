//! Write-behind at a quota, in an outage and beside slow servers. Each test counts records, to prove that its writes were buffered.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use harness::{Node, wait_until};

use super::trouble::{freeze, peak_memory, servers, thaw};
use super::write_behind::{launch_behind, records, write_in_calls};
use super::{errno, launch_in_memory, noise, on_both, open};
use crate::fixture::json;

const CALL: usize = 8192;

/// Writes calls of `bytes` until one fails. Returns how many have succeeded, and the error.
fn write_until_refused(file: &File, start: usize, bytes: &[u8]) -> (usize, i32) {
    let write = |nth| errno(file.write_all_at(bytes, (start + nth * bytes.len()) as u64));
    (0..).find_map(|nth| Some((nth, write(nth)?))).unwrap()
}

#[test]
fn a_quota_fails_the_first_call_that_does_not_fit_and_fsync_reports_that_until_it_is_repeated() {
    // Nothing is buffered in the last 256 MiB.
    const LIMIT: usize = 272 << 20;
    let (cluster, head, bytes) = (launch_behind(), noise(2 << 20), noise(500_000));
    let [here, there] = on_both(&cluster, "limited");
    fs::create_dir(&here).unwrap();
    let limit = |bytes| json(&cluster, &format!("quota set --dir {} --bytes {bytes}", here.display()));
    limit(LIMIT);
    let [small, large] = ["small", "large"].map(|name| open(&here.join(name)));
    write_in_calls(&small, 0, &head);
    let (calls, error) = write_until_refused(&large, 0, &bytes);
    assert_eq!((calls, error), ((LIMIT - head.len()) / bytes.len(), libc::EDQUOT));
    assert_eq!([&small, &large].map(|file| errno(file.sync_all())), [None, Some(libc::EDQUOT)]);

    limit(2 * LIMIT);
    let repeat = || large.write_all_at(&bytes, (calls * bytes.len()) as u64);
    wait_until("the new limit", || Ok(repeat().is_ok())).unwrap();
    large.sync_all().unwrap();
    assert!(fs::read(there.join("small")).unwrap() == head);
    assert!(fs::read(there.join("large")).unwrap() == bytes.repeat(calls + 1));
    assert!(records(&cluster, "/limited/small") < head.len() / CALL / 2, "it was not buffered");
}

#[test]
fn in_an_outage_a_streams_write_and_fsync_fail_and_what_it_has_buffered_lands_afterwards() {
    const EARLY_CALLS: usize = 128;
    let (cluster, bytes) = (launch_in_memory(&["--ignore-syncfs", "--deadline=5s"]), noise(CALL));
    let [here, there] = on_both(&cluster, "file");
    let file = open(&here);
    (0..EARLY_CALLS).for_each(|nth| file.write_all_at(&bytes, (nth * CALL) as u64).unwrap());
    cluster.kill_all(servers(&cluster)).unwrap();
    let (calls, error) = write_until_refused(&file, EARLY_CALLS * CALL, &bytes);
    assert_eq!((error, errno(file.sync_all())), (libc::EIO, Some(libc::EIO)));

    cluster.up().unwrap();
    let calls = EARLY_CALLS + calls;
    wait_until("a repeat", || Ok(file.write_all_at(&bytes, (calls * CALL) as u64).is_ok())).unwrap();
    wait_until("a sync", || Ok(file.sync_all().is_ok())).unwrap();
    wait_until("a read", || Ok(fs::read(&there).is_ok_and(|found| found == bytes.repeat(calls + 1))))
        .unwrap();
    assert!(records(&cluster, "/file") < EARLY_CALLS / 2, "it was not buffered");
}

#[test]
fn a_stream_that_outruns_its_servers_takes_a_bounded_part_of_the_mounts_memory() {
    const CALLS: usize = 1024;
    let (cluster, bytes) = (launch_behind(), noise(256 << 10));
    let (file, mount) = (open(&on_both(&cluster, "file")[0]), cluster.pid(Node::Mount(0)).unwrap());
    let before = peak_memory(mount);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..CALLS).for_each(|nth| file.write_all_at(&bytes, (nth * bytes.len()) as u64).unwrap());
            file.sync_all().unwrap();
        });
        // The pauses are too short to end a claim.
        while !writer.is_finished() {
            for step in [freeze, thaw] {
                step(&cluster);
                thread::sleep(Duration::from_millis(200));
            }
        }
    });
    // The manual's 70 MiB, in fragments of twice their size, and some room for the allocator.
    let growth = peak_memory(mount) - before;
    assert!(growth < 192 << 20, "the mount grew by {} MiB", growth >> 20);
    assert!(records(&cluster, "/file") < CALLS / 2, "it was not buffered");
}
