//! An administrator finds the busy job, and shuts its mount out.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use harness::{Node, wait_until};
use serde_json::Value;

use super::Site;
use crate::fixture::{Running, assert_refused, command, json};
use crate::mounted::{errno, open};

/// Writes and reads one file until a call fails, and exits with the error's number.
const WORK: &str = "
import os, sys, time
fd = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
try:
    while True:
        os.pwrite(fd, bytes(1 << 20), 0)
        os.pread(fd, 1 << 20, 0)
        time.sleep(0.2)
except OSError as error:
    os._exit(error.errno)";

fn start_job(site: &Site, mut python: Command, mount: usize, id: &str, file: &str) -> Running {
    Running::start(
        python.current_dir("/").env("SLURM_JOB_ID", id).args(["-c", WORK]).arg(site.mount(mount).join(file)),
    )
}

fn rows(site: &Site, words: &str, key: &str) -> Vec<Value> {
    json(&site.cluster, words)[key].as_array().unwrap().clone()
}

#[test]
fn top_has_a_row_for_each_job_however_it_is_spread_and_with_or_without_the_preload_library() {
    let site = Site::new();
    let python = || Command::new("python3");
    let jobs = [
        start_job(&site, python(), 0, "wide", "a"),
        start_job(&site, python(), 1, "wide", "b"),
        start_job(&site, site.run("python3"), 0, "direct", "c"),
        start_job(&site, python(), 0, "\x1b[2J\n", "d"),
    ];
    let busy = || {
        let jobs = rows(&site, "top --by job", "jobs").into_iter();
        let jobs = jobs.filter(|job| job["rates"]["write_bytes"] != 0 && job["rates"]["read_bytes"] != 0);
        BTreeSet::from_iter(
            jobs.map(|job| format!("{} {}", job["id"].as_str().unwrap_or("-"), job["mounts"])),
        )
    };
    wait_until("three jobs", || Ok(busy().iter().eq([r"\x1b[2J\x0a 1", "direct 1", "wide 2"]))).unwrap();
    assert!(!site.cluster.run(&["top"]).unwrap().contains('\x1b'));
    drop(jobs);
    wait_until("the jobs to go", || Ok(busy().is_empty())).unwrap();
}

#[test]
fn an_evicted_mount_fails_its_calls_and_its_guests_and_gives_up_its_locks_until_it_is_mounted_again() {
    let site = Site::new();
    let [held, wanted] = [0, 1].map(|mount| open(&site.mount(mount).join("locked")));
    held.lock().unwrap();
    held.write_all_at(b"saved", 0).unwrap();
    let clients = rows(&site, "client list", "clients");
    let mount_point = site.mount(0).display().to_string();
    let client = clients.iter().find(|client| client["mount_point"] == mount_point).unwrap();
    assert_eq!((clients.len(), &client["locks"]), (2, &1.into()));
    assert_refused(
        command(&site.cluster, "client evict").arg(client["host"].as_str().unwrap()),
        1,
        "give one id",
    );
    assert_refused(&mut command(&site.cluster, "client evict 0123456789abcdef"), 1, "no mount has the id");
    let guest = start_job(&site, site.run("python3"), 0, "1", "direct");
    wait_until("the guest to write", || {
        Ok(site.mount(1).join("direct").metadata().is_ok_and(|it| it.len() > 0))
    })
    .unwrap();

    site.cluster.run(&["client", "evict", client["id"].as_str().unwrap()]).unwrap();
    wanted.try_lock().unwrap();
    assert_eq!(errno(held.write_all_at(b"later", 0)), Some(libc::ESHUTDOWN));
    assert_eq!(errno(File::open(site.mount(0).join("locked"))), Some(libc::ESHUTDOWN));
    assert!(held.read_at(&mut [0], 0).is_err());
    assert_ne!(guest.finish().status, Some(0));

    drop(held);
    site.cluster.stop(Node::Mount(0)).unwrap();
    site.cluster.start(Node::Mount(0)).unwrap();
    wait_until("the new mount", || Ok(fs::read(site.mount(0).join("locked")).is_ok_and(|it| it == b"saved")))
        .unwrap();
}

/// The job reads exactly as much as it writes, so the two rates can differ only by what one round moves.
#[test]
fn top_counts_the_reads_that_read_ahead_answers() {
    const COPY: &str = "
import os, sys
source, target = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
while True:
    for offset in range(0, 16 << 20, 4096):
        os.pread(source, 4096, offset)
        if offset % (1 << 18) == 0:
            os.pwrite(target, bytes(1 << 18), 0)";
    let cluster = crate::mounted::launch(&["--trust-clocks"]);
    let files = ["source", "target"].map(|name| cluster.mount_points()[0].join(name));
    fs::write(&files[0], vec![1; 16 << 20]).unwrap();
    let _job =
        Running::start(Command::new("python3").env("SLURM_JOB_ID", "copy").args(["-c", COPY]).args(files));
    let mut samples = BTreeSet::new();
    wait_until("three samples in which the reads keep up with the writes", || {
        let top = json(&cluster, "top --by job");
        let jobs = top["jobs"].as_array().unwrap().iter().filter(|job| job["id"] == "copy");
        let rates =
            jobs.map(|job| ["read_bytes", "write_bytes"].map(|rate| job["rates"][rate].as_u64().unwrap()));
        samples.extend(rates.filter(|&[read, written]| written > 0 && 10 * read >= 9 * written));
        Ok(samples.len() >= 3)
    })
    .unwrap();
}
