//! Copies of the metadata: backups, and the copies that voters hold.
//!
//! A backup is the rows of the replicated tables, read page by page from a view that the leader has frozen. A storage
//! server that keeps one then follows the Raft log, so that its backup stays about a second old at any size.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::history::{Era, RecoveryId};
use crate::nodes::{ClusterId, Voter};

/// How recent a copy of the metadata is. The greater of two copies is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// The run of `stripeline recover` that founded its Raft group.
    pub recovery: RecoveryId,
    /// Its era.
    pub era: Era,
    /// The term of its last entry of the Raft log.
    pub term: u64,
    /// The index of that entry.
    pub index: u64,
}

/// Describes a copy of the metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyInfo {
    /// Its file system.
    pub cluster: ClusterId,
    /// How recent it is.
    pub progress: Progress,
    /// When it was read, by the clock of the node that had it. It never decides which copy is better.
    pub taken: Timestamp,
    /// How many files and directories it has.
    pub files: u64,
    /// The voters that it lists, by the ids of their engines.
    pub voters: Vec<(u64, Voter)>,
    /// The addresses of the storage servers that it lists.
    pub servers: Vec<String>,
}

/// One row of the replicated tables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    /// Its table's number.
    pub table: u8,
    /// Its encoded key.
    pub key: Bytes,
    /// Its encoded value.
    pub value: Bytes,
}

/// Has the leader freeze a view of everything that is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginBackup;

/// A view that the leader has frozen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupView {
    /// Names it, at random.
    pub id: u64,
    /// What it holds.
    pub info: CopyInfo,
    /// Where its log goes on.
    pub end: LogPlace,
}

/// [`BeginBackup`], from a server that keeps a backup unasked. A leader whose disk is full gives no view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewBackup;

/// An entry of the Raft log, in one history. After a restore, the same index may hold another entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPlace {
    /// The entry.
    pub progress: Progress,
    /// A digest of the history up to it.
    pub digest: u64,
}

/// Asks for the committed entries after a place. The reply is `None` if the leader's log does not lead on from there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLog(pub LogPlace);

/// The reply to [`ReadLog`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage {
    /// The next entries, as rows of the log's table.
    pub entries: Vec<Row>,
    /// The last of them.
    pub end: LogPlace,
    /// Describes a copy that has come so far. Only its progress is exact, unless the page is the last.
    pub info: CopyInfo,
    /// If it is the last, the position of the service's [stamp](crate::history::Stamp).
    pub position: Option<u64>,
}

/// Asks for the next rows of a view. The reply has none at the end, and is `None` if the view is gone, as it is when
/// the leader has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBackup {
    /// The view.
    pub view: u64,
    /// The table and key of the last row that was read.
    pub after: Option<(u8, Bytes)>,
}

/// A storage server has tried to bring its backup up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupKept {
    /// The server's address.
    pub address: String,
    /// The [`LogPage::position`] that is on its disk, or `None` if it has failed.
    pub position: Option<u64>,
}

/// The latest backup that the service has made by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupStatus {
    /// How long ago it was taken.
    pub age_seconds: u64,
    /// Whether nothing has changed since.
    pub is_current: bool,
    /// The addresses of the storage servers that have it.
    pub holders: Vec<String>,
}
