//! Writers, and the fencing tokens that stop one whose job has been started again elsewhere.
//!
//! A node is paused past its lease, and a scheduler requeues its job. The successor opens the same checkpoint. When the
//! node wakes, its descriptors are still open, and writes ask nothing of the metadata service. So the storage servers must
//! refuse them.
//!
//! A *writer* is one client's write descriptors on one file, from the first open to the last close. The service knows it
//! as a hold. It gives a file a new [`FencingToken`] if one of its writers has lapsed, and a client then truncates it, or opens it to write with
//! no other client's writer live. That call waits until the token is complete in all the file's groups, whose members refuse
//! every write that carries a lower one.
//!
//! A writer that is silent may be about to lapse. So such a call first waits until each has been heard from, or has lapsed.
//! `namespace/openers.rs` in the `meta` crate has the exceptions, for appends and for the steps of a Slurm job.
//!
//! A token is a position in the service's history, and each renewal of a lease tells its client the present position. A client
//! may use any token up to the last position at which its lease stood. So the live ranks of a job go on without asking the
//! service. A client that takes a new lease first asks which of its writers were fenced in its absence.
//! `testing/model/fencing.cc` checks these rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Close, Hold, HoldId, LeaseId};
use crate::allocation::{Footprint, WriterReport};
use crate::size::Written;
use crate::{FencingToken, FileId};

/// Takes a second hold on a file as its writer, because the first is none: see [`super::Opened::token`]. The reply is the
/// file's token, attributes and limits, and comes once that token is complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginWriting {
    /// The file.
    pub file: FileId,
    /// The new hold.
    pub writer: Hold,
}

/// Says that a hold is no longer a writer, though its client still reads the file. Otherwise a writer ends with its hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndWriting {
    /// The file.
    pub file: FileId,
    /// The hold.
    pub writer: Hold,
    /// Covers all that it wrote. `None` if one of its writes has failed or may be under way, or a guest has written.
    pub written: Option<Written>,
}

/// An [`EndWriting`], with the rest of the writer's report. They are apart because logs of disk format 10 hold the first alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndAndReport(pub EndWriting, pub Option<Footprint>);

/// Likewise a [`Close`], with the footprints of the holds that are writers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseAndReport(pub Close, pub BTreeMap<HoldId, Footprint>);

impl CloseAndReport {
    /// Closes these holds of a lease.
    pub fn new(lease: LeaseId, holds: impl IntoIterator<Item = (HoldId, Option<WriterReport>)>) -> Self {
        let mut close = Close { lease, holds: Vec::new(), written: BTreeMap::new() };
        let mut footprints = BTreeMap::new();
        for (hold, report) in holds {
            close.holds.push(hold);
            if let Some(WriterReport { written, footprint }) = report {
                close.written.insert(hold, written);
                footprints.insert(hold, footprint);
            }
        }
        Self(close, footprints)
    }
}

/// Moves writers to their client's new lease. The reply lists those that have been fenced instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeWriting {
    /// The new lease.
    pub lease: LeaseId,
    /// The last position at which the client knows that its earlier lease stood.
    pub stood_at: FencingToken,
    /// Each writer under its earlier lease, with its file. It keeps its [`HoldId`].
    pub writers: Vec<(Hold, FileId)>,
}

/// What [`ResumeWriting`] returns.
pub type FencedWriters = Vec<HoldId>;

/// Waits until each of a file's writers has been heard or has lapsed, and fences the lapsed ones, ahead of a truncate.
/// The reply comes once the token is complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceWriters(pub FileId);

/// The first step of a change that [adds a set-id bit](super::Permissions::adds_set_id).
///
/// A write must clear such a bit, but asks nothing of the service. So the bit can be added only while nobody can write
/// without knowing of it. This is refused with [`super::Refusal::TextBusy`] if the file has another live writer. Otherwise
/// it gives the file a new token, which stops lapsed writers and every capability, and replies with that once it is
/// complete. The change names the token, and is refused if the file has got a writer since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcludeWriters {
    /// The file.
    pub file: FileId,
    /// The sender's own writer, which expects the bit.
    pub except: Option<Hold>,
}
