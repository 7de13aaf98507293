//! Programs in C and Fortran on mounts, through the kernel and around it.

mod capi;
mod clients;
mod failed_writes;
mod guests;
mod interrupted;
mod lock_files;
mod mpi;
mod package;
mod permits;
mod preload;
mod quotas;
mod random_programs;
mod small_pieces;
mod surroundings;
mod unasked;
mod wiretap;
mod write_behind;

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use harness::{Cluster, Node};
use tempfile::TempDir;

use super::{launch, shell, succeed};
use crate::fixture::BINARY;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mounted/applications/programs");

/// A cluster with two mounts, and a local directory that anyone may read, in which programs are built.
struct Site {
    cluster: Cluster,
    workshop: TempDir,
}

impl Site {
    fn new() -> Site {
        Site::with_mount_flags(&[])
    }

    /// Where `stripeline run` writes around the mounts. It leaves plain writes to a mount that writes behind.
    fn synchronous() -> Site {
        Site::with_mount_flags(&["--synchronous"])
    }

    fn with_mount_flags(flags: &[&str]) -> Site {
        Site::on(launch(flags))
    }

    fn on(cluster: Cluster) -> Site {
        let workshop = TempDir::new().unwrap();
        fs::set_permissions(&workshop, Permissions::from_mode(0o755)).unwrap();
        Site { cluster, workshop }
    }

    fn mount(&self, index: usize) -> PathBuf {
        self.cluster.mount_points()[index].clone()
    }

    /// Runs a script in the workshop that makes `program`. `$1` has the tests' sources, and `$2` is the repository.
    fn build(&self, script: &str) -> PathBuf {
        succeed(shell(script, &[PROGRAMS.as_ref(), REPOSITORY.as_ref()]).current_dir(&self.workshop));
        self.workshop.path().join("program")
    }

    /// `stripeline run -- program`, in the first mount. Its short reads take the direct path too, so that small files can test that.
    fn run(&self, program: impl AsRef<Path>) -> Command {
        let mut command = self.run_with(&[], program);
        command.env("STRIPELINE_DIRECT_READS", "1");
        command
    }

    fn run_with(&self, flags: &[&str], program: impl AsRef<Path>) -> Command {
        let mut command = Command::new(BINARY);
        command.env("STRIPELINE_PRELOAD", library("libstripeline_preload.so")).current_dir(self.mount(0));
        command.arg("run").args(flags).arg("--").arg(program.as_ref());
        command
    }

    /// How often a client has told the metadata service how far disks have got.
    fn floors_raised(&self) -> u64 {
        self.cluster.status().unwrap()["requests"]["RaiseFloors"].as_u64().unwrap_or(0)
    }

    /// How many bytes pass between the kernel and the mounts while `work` runs.
    fn through_mounts(&self, work: impl FnOnce()) -> u64 {
        self.growth_of(kernel_traffic, work)
    }

    /// The same, but only from the kernel to the mounts, as writes go.
    fn sent_to_mounts(&self, work: impl FnOnce()) -> u64 {
        self.growth_of(kernel_requests, work)
    }

    fn growth_of(&self, counter: fn(u32) -> u64, work: impl FnOnce()) -> u64 {
        let pids = [0, 1].map(|mount| self.cluster.pid(Node::Mount(mount)).unwrap());
        let count = || pids.into_iter().map(counter).sum::<u64>();
        let before = count();
        work();
        count() - before
    }
}

/// Runs a program that says "ready" and waits for a line. It is given that after `before`, and `after` runs while it goes on.
fn cue(program: &mut Command, before: impl FnOnce(), after: impl FnOnce(&mut dyn FnMut() -> String)) {
    let mut program = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(program.stdout.take().unwrap()).lines();
    let mut next_line = || lines.next().unwrap().unwrap();
    assert_eq!(next_line(), "ready");
    before();
    writeln!(program.stdin.take().unwrap()).unwrap();
    after(&mut next_line);
    let status = program.wait().unwrap();
    assert!(status.success(), "it ended with {status}");
}

/// All that a mount has written, and the kernel's requests.
pub(super) fn kernel_traffic(mount: u32) -> u64 {
    kernel_requests(mount) + io_counter(format!("/proc/{mount}").as_ref(), "wchar: ")
}

/// What a mount has read on the threads that take the kernel's requests.
///
/// Its other threads read tables of the whole machine, such as `/proc/locks`, whose length depends on the other tests.
fn kernel_requests(mount: u32) -> u64 {
    let threads = fs::read_dir(format!("/proc/{mount}/task")).unwrap().flatten().map(|thread| thread.path());
    let readers = threads.filter(|thread| {
        fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.starts_with("fuser-"))
    });
    readers.map(|thread| io_counter(&thread, "rchar: ")).sum()
}

fn io_counter(task: &Path, name: &str) -> u64 {
    let counters = fs::read_to_string(task.join("io")).unwrap();
    counters.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
}

/// A library that was built for these tests.
pub(super) fn library(name: &str) -> PathBuf {
    std::env::current_exe().unwrap().with_file_name(name)
}
