//! A whole metadata node or storage server, on a real or a simulated machine.
//!
//! A node owns one directory and one port:
//!
//! ```text
//!  identity, identity.spare   who it is, and where the voters were last seen
//!  voter/                     its share of the metadata service, if it votes
//!  backups/                   the latest backup of the metadata, on a few storage servers
//!  records/                   a storage server's fragments
//! ```
//!
//! Each folder names its owner, and a node uses no other node's (`folders`).
//!
//! Dropping a [`Daemon`] is like killing its process. `stop` is the clean way.

mod anchors;
mod daemon;
mod faults;
mod folders;
mod identity;
mod own_runtime;
pub mod recovery;
mod supervisor;
mod upgrade;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use protocol::cluster::{Space, Traffic};
use transport::ClusterKey;

pub use daemon::Daemon;
pub use engine::DISK_VERSION;
pub use identity::Role;

const VOTER: &str = "voter";
const BACKUPS: &str = "backups";
const RECORDS: &str = "records";

/// What any node needs.
#[derive(Clone)]
pub struct Config {
    /// Its directory, which is made if need be.
    pub dir: PathBuf,
    /// Where it notes how far that directory has come. It should be on another disk, and other nodes may share it.
    pub anchors: PathBuf,
    /// Where it listens.
    pub listen: String,
    /// Where others reach it.
    pub advertise: String,
    /// The addresses of any other nodes, from which it finds the rest.
    pub meta: Vec<String>,
    /// The cluster key.
    pub key: ClusterKey,
    /// Which build it is, for `status`.
    pub build: String,
    /// Sizes and times.
    pub tuning: Tuning,
}

/// Sizes and times. The defaults suit a real cluster.
#[derive(Clone, Debug, Default)]
pub struct Tuning {
    /// A storage server's.
    pub store: store::Tuning,
    /// A voter's.
    pub voter: consensus::Tuning,
    /// The leader's. Any node may come to lead.
    pub cluster: meta::Tuning,
}

/// Why a node cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Another process has the directory.
    #[error("{} is in use by another process; stop that one, or choose another --dir", .0.display())]
    InUse(PathBuf),
    /// The directory is the other kind of node's.
    #[error("{} belongs to a {found}; start it as one, or choose another --dir", dir.display())]
    WrongRole {
        /// The directory.
        dir: PathBuf,
        /// Whose it is.
        found: Role,
    },
    /// The directory has another version of the format, and is left untouched.
    #[error(
        "{} is in format {found}, and this build reads only formats {} to {}; nothing was changed, so run the \
         build that wrote it",
        dir.display(),
        engine::PREVIOUS_DISK_VERSION,
        engine::DISK_VERSION
    )]
    OtherFormat {
        /// The directory.
        dir: PathBuf,
        /// Its format.
        found: u32,
    },
    /// A folder has the last release's format, and cannot be migrated.
    #[error("cannot migrate {}, which is left in format {}: {error}", dir.display(), engine::PREVIOUS_DISK_VERSION)]
    Migration {
        /// The folder.
        dir: PathBuf,
        /// Why not.
        error: engine::Error,
    },
    /// Both copies of the identity are damaged, or are gone and have left records behind.
    #[error(
        "the identity files in {} are damaged or missing; put them back, or keep it and give another, empty --dir to join as a new node",
        .0.display()
    )]
    Nameless(PathBuf),
    /// The directory has a recovery that was never used, and is too old to be trusted.
    #[error(
        "`stripeline recover` was run on {} some time ago, and would undo whatever the metadata service has done since; start \
         the other nodes first, and if they elect no leader, run it again",
        .0.display()
    )]
    StaleRecovery(PathBuf),
    /// The directory has been refused as a copy, and has this file to show it.
    #[error(
        "this directory was refused because the same node ran elsewhere, so it may be out of date; give a new node an empty \
         directory, or delete {} if the other one is gone for good",
        .0.display()
    )]
    RefusedCopy(PathBuf),
    /// The directory is another cluster's.
    #[error(transparent)]
    WrongCluster(#[from] meta::WrongCluster),
    /// Another process has this node's address, or a copy of its directory.
    #[error(transparent)]
    Address(#[from] protocol::meta::AddressError),
    /// The directory cannot be read or written.
    #[error("cannot use {}: {error}", dir.display())]
    Disk {
        /// The directory.
        dir: PathBuf,
        /// What went wrong.
        error: io::Error,
    },
    /// The port cannot be had.
    #[error("cannot listen on {address}: {error}")]
    Listen {
        /// The address.
        address: String,
        /// What went wrong.
        error: io::Error,
    },
    /// The records cannot be opened.
    #[error("cannot open the records: {0}")]
    Store(store::Error),
    /// The directory is one of the folders that belong inside a node's directory.
    #[error("{} is {owner}, and not a node's directory; nothing was changed, so correct --dir or the mount", dir.display())]
    Folder {
        /// The directory.
        dir: PathBuf,
        /// What it is, and whose.
        owner: String,
    },
    /// The path of the directory, or of a folder in it, has come to lead to other files.
    #[error(
        "another directory has been mounted or moved to {} since this node opened it; nothing in that one was changed, so \
         start the node again to use it, and keep the one that it hides until health is ok",
        .0.display()
    )]
    Displaced(PathBuf),
}

/// What a node has done, for its metrics.
pub struct Counters {
    /// The metadata requests that it has served as leader, by kind.
    pub requests: BTreeMap<String, u64>,
    /// A storage server's traffic and disk, while its records are open.
    pub store: Option<(Traffic, Space)>,
}
