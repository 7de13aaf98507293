//! Choosing buffered writes from the command line, and which nodes then buffer.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use super::super::succeed;
use super::Site;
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
fn two_nodes_that_share_a_buffered_file_do_not_buffer_it() {
    let site = Site::new();
    setstripe(&site.mount(0), "--buffered");
    let mut write_is_buffered = buffers_beside(&site.mount(0).join("shared"), &site.mount(1).join("shared"));
    assert!(!(0..50).any(|_| write_is_buffered()));
}

#[test]
fn getstripe_says_what_this_mount_does_with_the_writes_to_a_directory_and_its_files() {
    for (mount_flags, usual) in
        [(&[][..], "behind"), (&["--disjoint"], "behind"), (&["--synchronous"], "synchronous")]
    {
        let site = Site::with_mount_flags(mount_flags);
        let top = site.mount(0);
        let settings = [
            ("--no-buffered", "synchronous"),
            ("--write-behind", usual),
            ("--buffered", "buffered"),
            ("--disjoint", usual),
        ];
        for (flag, expected) in settings {
            setstripe(&top, flag);
            setstripe(&top, "--unit=8KiB");
            let below = top.join(&flag[2..]);
            fs::create_dir(&below).unwrap();
            fs::write(below.join("file"), "").unwrap();
            for path in [&top, &below, &below.join("file")] {
                assert_eq!(stripes(path)["writes"], expected, "{mount_flags:?} {flag} {path:?}");
            }
        }
    }
}
