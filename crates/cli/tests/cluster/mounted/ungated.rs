//! Repeats tests on mounts with no read gate, for the gate hides the loss of what such mounts rely on.

#![allow(clippy::duplicate_mod, reason = "they get another cluster from this module")]

#[path = "growth.rs"]
mod growth;
#[path = "splices.rs"]
mod splices;

use std::fs::File;
use std::sync::LazyLock;

use harness::Cluster;

use super::{noise, on_both, open, syscalls};

static HEALTHY: LazyLock<Cluster> = LazyLock::new(|| launch(&[]));

fn launch(mount_flags: &[&str]) -> Cluster {
    super::launch(&[mount_flags, &["--no-read-gate"]].concat())
}

fn files(name: &str) -> [File; 2] {
    on_both(&HEALTHY, name).map(|path| open(&path))
}
