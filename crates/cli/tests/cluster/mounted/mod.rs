//! What programs see through FUSE mounts of a running cluster.

mod acls;
mod appends;
mod applications;
mod atimes;
mod blind;
mod buffers;
mod coherence;
mod confinement;
mod contended_renames;
mod crowds;
mod directory_locks;
mod endings;
mod explain;
mod file_leases;
mod gate;
mod growth;
mod handles;
mod health_check;
mod hoarders;
mod holes;
mod hostile_callers;
mod locks;
mod mapped_stores;
mod mappings;
mod migration;
mod odd_mounts;
mod old_kernel;
mod old_syncs;
mod own_mount;
mod permissions;
mod posix;
mod ranks;
mod read_ahead;
mod read_cache;
mod removed_directories;
mod rollbacks;
mod splices;
mod stalls;
mod suspects;
mod syscalls;
mod tools;
mod trash;
mod trouble;
mod unasked;
mod ungated;
mod unreachable;
mod usage;
mod walks;
mod watchdog;
mod write_behind;
mod write_behind_limits;
mod writers;

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use harness::{Cluster, Plan};
use rand::RngCore;

/// Shared by the tests that break nothing.
static HEALTHY: LazyLock<Cluster> = LazyLock::new(|| launch(&[]));

fn plan(mount_flags: &[&str]) -> Plan {
    let mount_flags = mount_flags.iter().map(|&flag| flag.into()).collect();
    Plan { mount_flags, ..Plan::servers(5).mounts(2) }
}

fn launch(mount_flags: &[&str]) -> Cluster {
    crate::fixture::launch(plan(mount_flags))
}

fn launch_in_memory(mount_flags: &[&str]) -> Cluster {
    Cluster::launch_in_memory(crate::fixture::BINARY, plan(mount_flags)).unwrap()
}

/// A cluster whose mounts any user can reach.
fn launch_for_users() -> Cluster {
    opened_to_users(launch(&[]))
}

fn opened_to_users(cluster: Cluster) -> Cluster {
    for directory in [cluster.dir(), cluster.mount_points()[0].parent().unwrap()] {
        fs::set_permissions(directory, PermissionsExt::from_mode(0o711)).unwrap();
    }
    cluster
}

/// One name on each of a cluster's two mounts.
fn on_both(cluster: &Cluster, name: &str) -> [PathBuf; 2] {
    [0, 1].map(|mount| cluster.mount_points()[mount].join(name))
}

/// A new directory of the healthy cluster, as each mount has it.
fn directories(name: &str) -> [PathBuf; 2] {
    let paths = on_both(&HEALTHY, name);
    fs::create_dir(&paths[0]).unwrap();
    paths
}

/// A new file of the healthy cluster, open on each mount.
fn files(name: &str) -> [File; 2] {
    on_both(&HEALTHY, name).map(|path| open(&path))
}

fn open(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

/// A shell script, with these paths as `$1` and on.
fn shell(script: &str, paths: &[&Path]) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-ec", script, "sh"]).args(paths);
    shell
}

/// Returns what the command printed.
#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [out, complaint] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{command:?} ended with {}:\n{out}{complaint}", output.status);
    out.into_owned()
}

fn errno<T>(outcome: std::io::Result<T>) -> Option<i32> {
    outcome.err()?.raw_os_error()
}

/// Builds one of this folder's programs in `workshop`.
#[cfg(target_arch = "x86_64")]
fn compile_32_bit(source: &str, workshop: &Path) -> PathBuf {
    let source = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mounted")).join(source);
    let (program, flags) = (workshop.join("program"), ["-m32", "-O", "-static", "-nostdlib", "-fno-pie"]);
    succeed(Command::new("cc").args(flags).arg(source).arg("-o").arg(&program));
    program
}
