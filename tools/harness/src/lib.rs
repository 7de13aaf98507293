//! Clusters of real processes on one machine: for `local`, `demo`, tests and benchmarks.
//!
//! The harness drives the `stripeline` binary as an administrator would, and knows nothing else of it.
//! A cluster is a directory:
//!
//! ```text
//! plan.json  key  stripeline.toml    what it is, and how to reach it
//! meta-0/  store-0/  store-1/ ..     each daemon's data
//! mnt/0  mnt/1 ..                    the mounts
//! logs/store-0.log  run/store-0      what each process said, and which process it is
//! ```

mod cluster;
mod directory;
mod janitor;
mod mountpoint;
mod plan;
mod process;
mod trust;

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

pub use cluster::Cluster;
pub use directory::{is_running, shut_down};
pub use plan::{Network, Node, Plan};
pub use trust::{check_guarded, check_owners, check_private, pin_directory};

/// How long anything may take before the harness gives up. Generous, for small and busy machines.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// What went wrong with a cluster.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or a process could not be made, read or removed.
    #[error("{path}: {cause}")]
    Io {
        /// The file, or the program.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A mount could not be cleared.
    #[error(transparent)]
    Unmount(#[from] fuse::Error),
    /// A node stopped when it should have run.
    #[error("{node} stopped: {last_words}")]
    Died {
        /// The node.
        node: Node,
        /// The end of its log.
        last_words: String,
    },
    /// A `stripeline` command failed.
    #[error("`stripeline {command}` failed: {complaint}")]
    Command {
        /// Its arguments.
        command: String,
        /// What it wrote to stderr.
        complaint: String,
    },
    /// Something did not happen within [`PATIENCE`].
    #[error("gave up waiting for {0}")]
    TimedOut(String),
    /// The directory is not what the call needs.
    #[error("{0} {1}")]
    Directory(PathBuf, &'static str),
}

/// The outcome of anything that the harness does.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Polls until `condition` holds, for at most [`PATIENCE`]. `what` completes "waiting for ...".
pub fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        if start.elapsed() > PATIENCE {
            return Err(Error::TimedOut(what.to_owned()));
        }
        std::thread::sleep((start.elapsed() / 8).clamp(Duration::from_millis(2), Duration::from_millis(250)));
    }
    Ok(())
}

/// Names the path in an I/O error.
fn at(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Error {
    |cause| Error::Io { path: path.into(), cause }
}
