//! Mounts that are started in unusual surroundings.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use harness::{Cluster, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::shell;
use crate::fixture::{BINARY, Running};

/// A command's prefix, under which one system call returns this error at once. With 0, it succeeds and does nothing.
pub fn without_call(number: i64, errno: i32) -> String {
    // A seccomp filter: load the call's number, compare it, and either fail the call or allow it.
    format!(
        r#"python3 -c '
import ctypes, os, struct, sys
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, {number}), (6, 0, 0, 0x50000 + {errno}), (6, 0, 0, 0x7fff0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execvp(sys.argv[1], sys.argv[1:])'"#
    )
}

/// One more mount of a cluster, until it is dropped.
pub struct OddMount {
    process: Running,
    directory: TempDir,
}

impl OddMount {
    /// In a process namespace of its own, so that the kernel names none of its callers. That takes root.
    pub fn blind(cluster: &Cluster) -> OddMount {
        OddMount::start(cluster, r#"exec unshare --pid --fork --kill-child "$2" mount "$1""#)
    }

    /// Like [`Self::blind`], and like a user's own mount it may open no file by its handle.
    pub fn blind_without_handles(cluster: &Cluster) -> OddMount {
        let script = r#"exec unshare --pid --fork --kill-child setpriv --bounding-set -dac_read_search "$2" mount "$1""#;
        OddMount::start(cluster, script)
    }

    /// By a script that has the mount point as `$1`, and the binary as `$2`.
    pub fn start(cluster: &Cluster, script: &str) -> OddMount {
        let (directory, settings) = (TempDir::new().unwrap(), cluster.command());
        let point = directory.path().join("mount");
        std::fs::create_dir(&point).unwrap();
        let mut command = shell(script, &[&point, Path::new(BINARY)]);
        command.envs(settings.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let process = Running::logging_to(command.stdout(Stdio::null()), &directory.path().join("log"));
        let is_mounted =
            || Ok(rustix::fs::statfs(&point).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC));
        wait_until("a mount to be made", is_mounted).unwrap();
        OddMount { process, directory }
    }

    /// Moves the directory above the mount point for the length of `work`, so that the mount point leads nowhere.
    pub fn while_moved<T>(&self, work: impl FnOnce() -> T) -> T {
        let (home, away) = (self.directory.path(), self.directory.path().with_extension("moved"));
        std::fs::rename(home, &away).unwrap();
        let outcome = work();
        std::fs::rename(away, home).unwrap();
        outcome
    }

    /// Stops the daemon for the length of `work`.
    pub fn while_paused<T>(&self, work: impl FnOnce() -> T) -> T {
        while_paused(self.process.id(), work)
    }

    /// The same for a [blind](Self::blind) mount.
    pub fn while_blind_is_paused<T>(&self, work: impl FnOnce() -> T) -> T {
        while_paused(self.blind_daemon(), work)
    }

    /// The daemon of a [blind](Self::blind) mount.
    pub fn blind_daemon(&self) -> u32 {
        let children = format!("/proc/{0}/task/{0}/children", self.process.id());
        std::fs::read_to_string(children).unwrap().trim().parse().unwrap()
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    pub fn join(&self, name: &str) -> PathBuf {
        self.directory.path().join("mount").join(name)
    }
}

fn while_paused<T>(daemon: u32, work: impl FnOnce() -> T) -> T {
    // A child process would wait for the mount as it closed this one's files.
    let signal = |signal| kill_process(Pid::from_raw(daemon.cast_signed()).unwrap(), signal).unwrap();
    signal(Signal::STOP);
    let outcome = work();
    signal(Signal::CONT);
    outcome
}

impl Drop for OddMount {
    fn drop(&mut self) {
        fuse::unmount(&self.join("")).unwrap();
    }
}
