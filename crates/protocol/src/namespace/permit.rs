//! Permits, which say when a client may buffer its writes to a file.
//!
//! A client may buffer only while no other client has the file open, because a buffered write gets its version when it is sent.
//! It would replace what another node had written and synced in the meantime.
//!
//! Up to disk format 12, a user could promise that the nodes' bytes were *disjoint*. Their holds were then *write-only*, and all
//! could buffer. [Claims](crate::claim) have replaced that. The types keep it only so that stored logs and tables mean what they did.
//!
//! A permit belongs to a [`Hold`]. It is committed like the hold, so it survives a change of leader, and ends with it.
//!
//! A client gives a permit back with [`Exchange`], and buffers nothing from before it sends that request until it has
//! the reply. So once a permit has left the service's tables, every write that was buffered under it has an outcome.

use serde::{Deserialize, Serialize};

use super::{Hold, LeaseId};
use crate::FileId;

/// Why a client may buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Permit {
    /// No client buffers under this any more.
    WriteOnly,
    /// No other client has the file open.
    Exclusive,
}

/// Names one permit among those of a lease. The client chooses it, so that it recognises a recall that overtakes the grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PermitId(pub u64);

/// How a client uses a file. The default asks for no permit, and ends every other client's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// No client sets this any more.
    pub write_only: bool,
    /// The name for the permit, if the client wants one.
    pub wanted: Option<PermitId>,
}

/// What an open says about writing and buffering.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Intent {
    /// The name for the permit, if the open is for writing.
    pub wanted: Option<PermitId>,
    /// Whether the client buffers all files.
    pub buffered_mount: bool,
    /// No client sets this any more.
    pub disjoint_mount: bool,
    /// Whether the hold is to be a writer: see [`super::BeginWriting`].
    #[serde(default)]
    pub is_writer: bool,
}

impl Intent {
    /// How the open uses a file with these settings. `None` if the client does not buffer that file.
    pub fn usage(self, buffered: bool, disjoint: bool) -> Option<Usage> {
        let write_only = self.wanted.is_some() && (disjoint || self.disjoint_mount);
        (buffered || self.buffered_mount).then_some(Usage { write_only, wanted: self.wanted })
    }
}

/// What an open or an [`Exchange`] has been given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// No permit.
    #[default]
    Nothing,
    /// This permit.
    Permit(Permit),
    /// No permit, and earlier permits must end before the file is used: see [`AwaitRecall`].
    AfterRecall,
}

/// Gives back a hold's permit, if it has one, and declares how the hold is used from now on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// The file.
    pub file: FileId,
    /// The client's hold on it.
    pub hold: Hold,
    /// The new usage.
    pub usage: Usage,
}

/// Recalls the permits on a file that its holds no longer allow, and waits until they have ended.
///
/// The reply is the new value of [`super::Contents::may_lack_writes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRecall(pub FileId);

/// Waits until the client has a permit to give back, or could have one that it was denied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitNotices {
    /// The client.
    pub lease: LeaseId,
    /// The recalls in the last reply, which are no reason to reply again.
    pub heard: Vec<PermitId>,
    /// Files on which it wants a permit. Those beyond [`Self::MAX_WANTED`] are ignored.
    pub wanted: Vec<FileId>,
}

impl AwaitNotices {
    /// The most files that the leader watches for one client.
    pub const MAX_WANTED: usize = 64;
}

/// The reply to [`AwaitNotices`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notices {
    /// Every permit that the client has been asked for and still has.
    pub recalls: Vec<(FileId, PermitId)>,
    /// The wanted files on which an [`Exchange`] would now get a permit.
    pub offers: Vec<FileId>,
}

/// Asks, for each group, for an epoch that it had not gone beyond when a lost buffered write was accepted, and has that
/// epoch ended. The client can then tell the records that came after the write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DateLoss {
    /// Those that the service does not know are left out of the reply.
    pub groups: Vec<crate::GroupId>,
    /// The lease under which the write was accepted.
    pub lease: LeaseId,
    /// How long ago that was, by the client's clock.
    pub age: std::time::Duration,
    /// Whether that clock is never frozen, so that the lease really stood.
    pub trusts_clock: bool,
}

/// Names all the files that lack writes which were buffered under a lease, so that no other node publishes one.
///
/// A client sends it before it gives up the permit on such a file, after a lapse, and when it has written one again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLosses {
    /// It may have lapsed.
    pub lease: LeaseId,
    /// These replace the files of any earlier report.
    pub files: std::collections::BTreeSet<FileId>,
}

/// What a client has done with a file that [may lack writes](super::Contents::may_lack_writes), after opening it for writing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportReuse(pub FileId, pub Reuse);

/// See [`ReportReuse`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reuse {
    /// It has synced the file and changed nothing. The program now takes it for whole, so the file may get no new name.
    Synced,
    /// It has begun a change. If the open came after the loss, the file is being written again, and may be published.
    Changed,
}
