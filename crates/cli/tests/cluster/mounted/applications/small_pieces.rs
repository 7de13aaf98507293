//! Writes that the C library or the kernel would cut into small pieces: the scenes of `programs/small_pieces.c`.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use super::super::{shell, succeed};
use super::Site;

const BUILD: &str = "cc -O2 -o program $1/small_pieces.c";

#[test]
fn on_request_stdio_writes_a_mib_at_a_time_and_flushes_where_the_program_says() {
    let site = Site::new();
    succeed(site.run_with(&["--large-buffers"], site.build(BUILD)).arg("streams").arg(site.mount(1)));
}

#[test]
fn sendfile_to_a_mount_goes_around_the_kernel_with_the_same_results() {
    let site = Site::synchronous();
    let mut scene = site.run(site.build(BUILD));
    let passed = site.through_mounts(|| drop(succeed(scene.arg("copies").arg(site.mount(1)))));
    // The source, of 20 MiB, is read through the kernel.
    assert!(passed < 21 << 20, "{passed} bytes went through the mounts");
}

#[test]
fn a_call_that_the_kernel_cuts_at_256_pages_writes_exactly_its_count() {
    let site = Site::with_mount_flags(&["--keep-page-limit"]);
    succeed(Command::new(site.build(BUILD)).current_dir(site.mount(0)).arg("split_calls").arg(site.mount(1)));
}

#[test]
fn a_core_is_whole_on_another_mount_when_its_process_has_gone() {
    if !fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap().starts_with("core") {
        return eprintln!("skipped, because this machine dumps no core in a process's directory");
    }
    let site = Site::new();
    let mut crash = shell(r#"ulimit -c unlimited; exec "$1" crash ."#, &[&site.build(BUILD)]);
    assert!(crash.current_dir(site.mount(0)).status().unwrap().core_dumped());
    site.cluster.kill(harness::Node::Mount(0)).unwrap();
    let core = fs::read(fs::read_dir(site.mount(1)).unwrap().next().unwrap().unwrap().path()).unwrap();
    let memory = Vec::from_iter((0..20 << 20).map(|place| (place % 251) as u8));
    assert!((0..core.len()).step_by(4096).any(|start| core[start..].starts_with(&memory)));
}
