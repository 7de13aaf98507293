//! Calls that the kernel answers by itself, and that the preload library takes up.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use super::super::trouble::freeze;
use super::super::{launch_in_memory, succeed};
use super::Site;

/// The call succeeds while writes can reach the disks, and fails once they cannot.
fn assert_waits_for_buffers(call: &str) {
    let site = Site::on(launch_in_memory(&[
        "--buffered",
        "--deadline",
        "3s",
        "--no-block-device",
        "--ignore-syncfs",
    ]));
    let mut program = site.run(site.build("cc -o program $1/syncs.c"));
    let mut program =
        program.args([call, "file"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    assert_eq!(BufReader::new(program.stdout.take().unwrap()).lines().next().unwrap().unwrap(), "ready");
    freeze(&site.cluster);
    writeln!(program.stdin.take().unwrap()).unwrap();
    assert!(program.wait().unwrap().success());
}

#[test]
fn syncfs_waits_for_buffered_writes_even_on_a_mount_that_the_kernel_does_not_tell() {
    assert_waits_for_buffers("syncfs");
}

#[test]
fn sync_file_range_waits_for_buffered_writes() {
    assert_waits_for_buffers("sync_file_range");
}

#[test]
fn a_preloaded_program_can_lock_a_directory() {
    succeed(Site::new().run("flock").args([".", "true"]));
}

#[test]
fn getcwd_follows_another_mounts_moves_and_fails_after_its_rmdir() {
    let site = Site::new();
    std::fs::create_dir_all(site.mount(0).join("old/job/step")).unwrap();
    let script = r#"use Cwd; ($other, $here) = @ARGV; chdir "$here/old/job/step" or die;
        rename "$other/old", "$other/new" or die; print getcwd(), "\n";
        rename "$other/new/job/step", "$other/step" or die; print getcwd(), "\n";
        rmdir "$other/step" or die; print getcwd() // $! + 0, "\n""#;
    let mut perl = site.run("perl");
    perl.args(["-e", script]).args([site.mount(1), site.mount(0)]);
    let top = site.mount(0).display().to_string();
    assert_eq!(succeed(&mut perl), format!("{top}/new/job/step\n{top}/step\n{}\n", libc::ENOENT));
}
