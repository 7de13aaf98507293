//! Choosing buffered writes from the command line, and which nodes then buffer.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use harness::wait_until;
use serde_json::Value;

use super::super::succeed;
use super::{Site, library};
use crate::fixture::BINARY;

pub(super) fn setstripe(path: &Path, flag: &str) {
    succeed(Command::new(BINARY).arg("setstripe").arg(path).arg(flag));
}

fn stripes(path: &Path) -> Value {
    serde_json::from_str(&succeed(Command::new(BINARY).args(["getstripe", "--json"]).arg(path))).unwrap()
}

#[test]
fn what_is_made_under_a_buffered_directory_inherits_that_and_keeps_its_layout() {
    let site = Site::new();
    let top = site.mount(0);
    setstripe(&top, "--unit=8KiB");
    setstripe(&top, "--buffered");
    fs::create_dir(top.join("sub")).unwrap();
    fs::write(top.join("sub/buffered"), "").unwrap();
    let file = stripes(&site.mount(1).join("sub/buffered"));
    assert_eq!((&file["buffered"], &file["unit"]), (&true.into(), &8192.into()));

    setstripe(&top.join("sub"), "--unit=16KiB");
    assert_eq!(stripes(&top.join("sub"))["buffered"], true);
    setstripe(&top.join("sub"), "--no-buffered");
    fs::write(top.join("sub/plain"), "").unwrap();
    assert_eq!(stripes(&top.join("sub/plain"))["buffered"], false);
    assert_eq!(stripes(&top.join("sub/buffered"))["buffered"], true);
}

/// Whether `first` buffers a write beside `second`, as shown by a `stat` on the other node that misses it.
fn buffers_beside(first: &Path, second: &Path) -> impl FnMut() -> bool + use<> {
    let open = |path| fs::File::options().write(true).create(true).truncate(false).open(path).unwrap();
    let (mut writer, other, mut size) = (open(first), open(second), 0);
    move || {
        writer.write_all(b"x").unwrap();
        size += 1;
        other.metadata().unwrap().len() < size
    }
}

#[test]
fn write_only_nodes_buffer_one_file_only_in_a_disjoint_directory_or_on_disjoint_mounts() {
    let site = Site::new();
    let writers = |site: &Site, name| buffers_beside(&site.mount(0).join(name), &site.mount(1).join(name));
    setstripe(&site.mount(0), "--disjoint");
    setstripe(&site.mount(0), "--unit=8KiB");
    let mut write_is_buffered = writers(&site, "promised");
    wait_until("a buffered write", || Ok(write_is_buffered())).unwrap();
    assert_eq!(stripes(&site.mount(1).join("promised"))["disjoint"], true);

    setstripe(&site.mount(0), "--buffered");
    let mut write_is_buffered = writers(&site, "coherent");
    assert!(!(0..50).any(|_| write_is_buffered()));

    let site = Site::with_mount_flags(&["--disjoint"]);
    let mut write_is_buffered = writers(&site, "any");
    wait_until("a buffered write", || Ok(write_is_buffered())).unwrap();
}

/// A program that has a file open to read and write, and adds a byte to it for each line of its input.
struct Writer(Child);

impl Writer {
    fn start(directory: &Path, flags: &[&str], name: &str) -> Self {
        let script = r#"open(F, "+<", $ARGV[0]) or die; $| = 1; print "\n"; while (<STDIN>) { syswrite(F, "x") or die; print "\n" }"#;
        let mut command = Command::new(BINARY);
        command.env("STRIPELINE_PRELOAD", library("libstripeline_preload.so")).current_dir(directory);
        command.arg("run").args(flags).args(["--", "perl", "-e", script, name]);
        let mut writer = Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        writer.await_line();
        writer
    }

    fn write(&mut self) {
        self.0.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        self.await_line();
    }

    fn await_line(&mut self) {
        assert_eq!(BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap(), 1);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

/// A write was buffered if another node's `stat` misses it.
#[test]
fn two_nodes_that_could_read_a_file_buffer_it_only_under_run_disjoint() {
    let site = Site::new();
    setstripe(&site.mount(0), "--buffered");
    for (name, flags) in [("coherent", &[][..]), ("disjoint", &["--disjoint"])] {
        let path = site.mount(1).join(name);
        fs::write(&path, "").unwrap();
        let [mut writer, _other] = [0, 1].map(|mount| Writer::start(&site.mount(mount), flags, name));
        let mut size = 0;
        let mut write_is_buffered = || {
            writer.write();
            size += 1;
            fs::metadata(&path).unwrap().len() < size
        };
        if flags.is_empty() {
            assert!(!(0..50).any(|_| write_is_buffered()));
        } else {
            wait_until("a buffered write", || Ok(write_is_buffered())).unwrap();
        }
        assert_eq!(fs::read(&path).unwrap().len() as u64, size, "a reader's open waits for the buffers");
    }
}
