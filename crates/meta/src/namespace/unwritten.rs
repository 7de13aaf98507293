//! Which changes grant or recall the lease on [`protocol::namespace::Subject::Unwritten`].

use bytes::Bytes;
use protocol::namespace::{Answer, HoldId, LeaseId, Opened, SetUnderLock};
use protocol::{FileId, wire};

use super::Change;
use super::inode_leases::InodeLeases;
use crate::NotLeader;

/// How a change bears on who shares a file.
pub enum Sharing {
    Open {
        client: LeaseId,
        writes: bool,
    },
    /// One by name. The holders have already heard of a client that truncates through a descriptor.
    Truncate(FileId, Option<LeaseId>),
    /// A client takes its holds again after a lapse. Its lease is None if the change begins that.
    Retake(Option<LeaseId>, Vec<FileId>),
}

impl Sharing {
    pub fn of(change: &Change) -> Option<Self> {
        let files = |holds: &[(HoldId, FileId)]| holds.iter().map(|&(_, file)| file).collect();
        Some(match change {
            Change::Open(call) => {
                Self::Open { client: call.hold.lease, writes: call.intent.is_writer || call.truncate }
            }
            Change::Create(call) => Self::Open { client: call.hold.lease, writes: call.intent.is_writer },
            Change::SetAttributes(call) | Change::SetUnderLock(SetUnderLock { change: call, .. })
                if change.truncates() && !call.open_for_writing =>
            {
                Self::Truncate(call.id, call.lease)
            }
            Change::BeginLease(call) => Self::Retake(None, files(&call.holds)),
            Change::Retake(call) => Self::Retake(Some(call.lease), files(&call.holds)),
            _ => return None,
        })
    }

    /// Call it once the change is committed. Returns the file and its writer, if the reply must wait for recalls.
    pub fn recall(
        self,
        leases: &InodeLeases,
        outcome: &Bytes,
    ) -> Result<Option<(FileId, Option<LeaseId>)>, NotLeader> {
        let (file, writer, is_told) = match self {
            Self::Open { client, writes } => {
                let Ok(Answer::<Opened>::Ok(opened)) = wire::decode(outcome) else { return Ok(None) };
                let file = opened.inode.attributes.id;
                if !opened.is_written_elsewhere {
                    leases.note_unwritten(file);
                }
                if !writes || !opened.existed {
                    return Ok(None);
                }
                (file, Some(client), opened.is_written_elsewhere)
            }
            Self::Truncate(file, client) => (file, client, true),
            Self::Retake(lease, files) => {
                let lease = lease.or_else(|| wire::decode::<Answer<LeaseId>>(outcome).ok()?.ok());
                return lease
                    .map_or(Ok(()), |lease| leases.recall_missed_writers(lease, &files))
                    .map(|()| None);
            }
        };
        leases.recall_unwritten(file, writer, is_told).map(|()| Some((file, writer)))
    }
}
