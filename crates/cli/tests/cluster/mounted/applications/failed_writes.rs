//! A program learns that a write has failed, even if its runtime drops the error.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use harness::{Node, wait_until};

use super::super::{errno, launch_in_memory, noise, open, succeed};
use super::{Site, cue};
use crate::fixture::json;

/// A directory with a quota.
pub(super) struct Account<'a> {
    site: &'a Site,
    pub path: PathBuf,
    filler: File,
}

impl<'a> Account<'a> {
    pub fn new(site: &'a Site) -> Self {
        let path = site.mount(0).join("full");
        fs::create_dir(&path).unwrap();
        json(&site.cluster, &format!("quota set --dir {} --bytes 1GiB", path.display()));
        Self { site, filler: open(&path.join("filler")), path }
    }

    /// Returns once the mount refuses writes.
    pub fn fill(&self) {
        (&self.filler).write_all(&noise(4 << 20)).unwrap();
        self.limit("1MiB", Some(libc::EDQUOT));
    }

    /// A new file, open only for writing.
    fn create(&self, name: &str, appends: bool) -> File {
        File::options().write(true).append(appends).create_new(true).open(self.path.join(name)).unwrap()
    }

    fn make_room(&self) {
        self.limit("1GiB", None);
    }

    fn limit(&self, bytes: &str, outcome: Option<i32>) {
        json(&self.site.cluster, &format!("quota set --dir {} --bytes {bytes}", self.path.display()));
        wait_until("the mount to hear of the limit", || {
            Ok(errno((&self.filler).write(&[1; 8192])) == outcome)
        })
        .unwrap();
    }
}

/// The servers are down from the script's "ready" until its "failed". It can use `os`, and `fails` for a call that gives `EIO`.
fn run_through_an_outage(script: &str) -> Site {
    let prelude = r#"
import errno, os
def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        assert error.errno == errno.EIO
        return True
"#;
    let script = &[prelude, script].concat();
    let site = Site::on(launch_in_memory(&["--synchronous", "--deadline=5s"]));
    let kill = || site.cluster.kill_all((0..site.cluster.plan().servers).map(Node::Store)).unwrap();
    cue(site.run("python3").args(["-c", script]), kill, |next_line| {
        assert_eq!(next_line(), "failed");
        site.cluster.up().unwrap();
    });
    site
}

/// CN2.
#[test]
fn fsync_fails_until_a_failed_write_is_repeated_or_cut_off() {
    let site = Site::synchronous();
    let account = Account::new(&site);
    let [repeated, cut, emptied, copied] =
        ["repeated", "cut", "emptied", "copied"].map(|name| open(&account.path.join(name)));
    let mut log = account.create("log", true);
    account.fill();
    for file in [&repeated, &cut, &emptied] {
        assert_eq!(errno(file.write_at(&[1; 9000], 1000)), Some(libc::EDQUOT));
    }
    assert_eq!(errno(log.write(b"a line\n")), Some(libc::EDQUOT));
    assert!(rustix::fs::copy_file_range(&account.filler, Some(&mut 0), &copied, None, 9000).is_err());
    account.make_room();

    // None of these makes up for all that is missing.
    repeated.write_all_at(&[1; 9000], 1001).unwrap();
    cut.set_len(1001).unwrap();
    log.write_all(b"a ").unwrap();
    for file in [&repeated, &cut, &emptied, &copied, &log].repeat(2) {
        assert_eq!([errno(file.sync_all()), errno(file.sync_data())], [Some(libc::EDQUOT); 2]);
    }
    let other = open(&account.path.join("repeated"));
    other.sync_all().unwrap();

    other.write_all_at(&[1], 1000).unwrap();
    cut.set_len(1000).unwrap();
    File::create(account.path.join("emptied")).unwrap();
    rustix::fs::copy_file_range(&account.filler, Some(&mut 0), &copied, None, 9000).unwrap();
    log.write_all(b"line\n").unwrap();
    [repeated, cut, emptied, copied, log].iter().for_each(|file| file.sync_all().unwrap());
}

/// CN2.
#[test]
fn so_it_does_after_a_direct_write_has_failed() {
    let script = r#"
file, block = os.open("file", os.O_RDWR | os.O_CREAT), b"x" * 200000
os.write(file, block)
print("ready", flush=True), input()
assert fails(os.write, file, block) and fails(os.fsync, file)
print("failed", flush=True)
while fails(os.pwrite, file, block, 400000):
    pass
assert fails(os.fsync, file)
while fails(os.write, file, block):
    assert fails(os.fsync, file)
os.fsync(file)
"#;
    let site = run_through_an_outage(script);
    wait_until("a read", || {
        Ok(fs::read(site.mount(1).join("file")).is_ok_and(|bytes| bytes == [b'x'; 600_000]))
    })
    .unwrap();
}

/// DI1 and US2.
#[test]
fn a_log_may_abandon_a_failed_pwrite_by_writing_further_back() {
    let site = Site::synchronous();
    let account = Account::new(&site);
    let [log, with_header, mut stream] =
        ["log", "header", "stream"].map(|name| open(&account.path.join(name)));
    [&log, &with_header, &stream].into_iter().for_each(|mut file| file.write_all(&[1; 100]).unwrap());
    account.fill();
    let failures =
        [log.write_at(&[1; 9000], 100), with_header.write_at(&[1; 9000], 100), stream.write(&[1; 9000])];
    assert_eq!(failures.map(errno), [Some(libc::EDQUOT); 3]);
    account.make_room();
    let syncs_after = |file: &File, offset| {
        file.write_all_at(b"back", offset).unwrap();
        [(); 2].map(|()| file.sync_all().is_ok())
    };
    for (file, offset) in [(&log, 32), (&with_header, 0)] {
        assert_eq!(syncs_after(file, offset), [false, false], "no fsync had reported the failure");
        assert_eq!(syncs_after(file, offset), [true, true]);
    }
    // gfortran goes back to fill in a record's length.
    assert_eq!([(); 2].map(|()| syncs_after(&stream, 32)), [[false, false]; 2]);
}

#[test]
#[should_panic(expected = "CT12: the next commit failed")]
fn known_bug_ct12_a_log_that_abandons_a_failed_pwrite_has_one_more_commit_fail() {
    let site = Site::synchronous();
    let account = Account::new(&site);
    let log = open(&account.path.join("log"));
    log.write_all_at(&[1; 100], 0).unwrap();
    account.fill();
    assert_eq!(errno(log.write_at(&[1; 9000], 100)), Some(libc::EDQUOT));
    account.make_room();
    log.write_all_at(b"back", 32).unwrap();
    assert_eq!([(); 2].map(|()| log.sync_all().is_ok()), [true, true], "CT12: the next commit failed");
}

/// CT8.
#[test]
fn a_truncate_hides_no_other_bytes_that_it_leaves_in_the_place_of_a_failed_write() {
    let site = Site::synchronous();
    let account = Account::new(&site);
    // Whether it appends, how much it writes before the truncate, the new size, and how much it writes afterwards.
    let cases = [
        (false, 4000, 4000, 0),
        (false, 0, 4000, 4000),
        (false, 4000, 0, 0),
        (true, 4000, 4000, 0),
        (true, 9000, 9000, 0),
        (true, 4000, 0, 0),
        (true, 0, 4000, 0),
    ];
    let files = cases.map(|case| account.create(&format!("{case:?}"), case.0));
    account.fill();
    files.iter().for_each(|mut file| assert_eq!(errno(file.write(&[1; 9000])), Some(libc::EDQUOT)));
    account.make_room();
    for (mut file, case @ (_, before, size, after)) in files.into_iter().zip(cases) {
        file.write_all(&vec![2; before]).unwrap();
        file.set_len(size).unwrap();
        file.write_all(&vec![2; after]).unwrap();
        let has_other_bytes = size > 0 && before + after > 0;
        assert_eq!(errno(file.sync_all()), has_other_bytes.then_some(libc::EDQUOT), "{case:?}");
        file.sync_all().unwrap();
    }
}

/// CT14.
#[test]
fn sync_file_range_leaves_a_failure_for_fsync_to_report() {
    let script = r#"
import ctypes, os
libc, file = ctypes.CDLL(None), os.open("full/file", os.O_WRONLY)
assert libc.write(file, b"a" * 9000, 9000) == -1
print("ready", flush=True), input()
os.write(file, b"b" * 9000)
libc.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 7)
assert libc.fsync(file) == -1
os.fsync(file)
"#;
    let site = Site::synchronous();
    let account = Account::new(&site);
    drop(open(&account.path.join("file")));
    account.fill();
    cue(site.run("python3").args(["-c", script]), || account.make_room(), |_| {});
}

/// DI2 and DI7.
#[test]
fn one_fsync_fails_whatever_has_taken_the_place_of_a_failed_write() {
    let site = Site::synchronous();
    let account = Account::new(&site);
    let cases = [(false, 1), (false, 2), (true, 1), (true, 2)];
    let files = cases.map(|case| account.create(&format!("{case:?}"), case.0));
    account.fill();
    files.iter().for_each(|mut file| assert_eq!(errno(file.write(&[1; 9000])), Some(libc::EDQUOT)));
    account.make_room();
    for (mut file, case @ (_, next)) in files.into_iter().zip(cases) {
        file.write_all(&[next; 9000]).unwrap();
        assert_eq!(errno(file.sync_all()), Some(libc::EDQUOT), "{case:?}");
        file.sync_all().unwrap();
    }
}

#[test]
fn a_pwrite_that_is_repeated_fails_no_fsync() {
    let site = Site::synchronous();
    let account = Account::new(&site);
    let file = account.create("file", false);
    account.fill();
    assert_eq!(errno(file.write_at(&[1; 9000], 0)), Some(libc::EDQUOT));
    account.make_room();
    file.write_all_at(&[1; 9000], 0).unwrap();
    file.sync_all().unwrap();
}

/// DI2 and DI7.
#[test]
fn one_fsync_fails_whatever_has_taken_the_place_of_a_direct_write() {
    let script = r#"
file, block = os.open("file", os.O_RDWR | os.O_CREAT), bytes(200000)
os.write(file, block)
print("ready", flush=True), input()
assert fails(os.write, file, block)
print("failed", flush=True)
while fails(os.write, file, block):
    pass
assert fails(os.fsync, file)
os.fsync(file)
"#;
    run_through_an_outage(script);
}

/// CN1.
#[test]
fn fwrite_reports_a_full_quota_under_run() {
    let site = Site::synchronous();
    let account = Account::new(&site);
    drop(open(&account.path.join("state")));
    account.fill();
    succeed(&mut site.run(site.build("cc -o program $1/buffers.c")));
}

/// CN4.
#[test]
fn fortran_reads_no_further_ahead_under_run() {
    let site = Site::synchronous();
    fs::write(site.mount(0).join("records"), [b'o'; 800_000]).unwrap();
    succeed(&mut site.run(site.build("gfortran -o program $1/buffers.f90")));
}
