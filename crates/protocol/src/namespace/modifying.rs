//! Which requests a read-only client may not send.

use super::{Access, Request};

impl Request {
    /// Whether it changes, or prepares to change, anything that users can see. Holds, leases and locks do not count.
    pub fn modifies(&self) -> bool {
        match self {
            Self::Open(call) => call.truncate || call.access.includes(Access::WRITE),
            Self::Allocate(_)
            | Self::BeginRecode(_)
            | Self::BeginWriting(_)
            | Self::Create(_)
            | Self::DiscardTrash(_)
            | Self::ExcludeWriters(_)
            | Self::FenceWriters(_)
            | Self::FinishRecode(_)
            | Self::Link(_)
            | Self::LinkOrphan(_)
            | Self::Make(_)
            | Self::MakeLeased(_)
            | Self::Move(_)
            | Self::NoteReads(_)
            | Self::RaiseBar(_)
            | Self::Recount(_)
            | Self::RemoveDirectory(_)
            | Self::RemoveXattr(_)
            | Self::RestoreTrash(_)
            | Self::SetAcl(_)
            | Self::SetAttributes(_)
            | Self::SetImmutable(_)
            | Self::SetStriping(_)
            | Self::SetTrash(_)
            | Self::SetUnderLock(_)
            | Self::SetXattr(_)
            | Self::ShrinkTrash(_)
            | Self::Unlink(_)
            | Self::UnlinkDeleted(_) => true,
            // It only wraps a request that has been judged already.
            Self::Cached(_) => false,
            Self::AwaitAcknowledgements(_)
            | Self::AwaitCut(_)
            | Self::AwaitDoubts(_)
            | Self::AwaitNotices(_)
            | Self::AwaitRecall(_)
            | Self::AwaitTurn(_)
            | Self::AwaitVerdict(_)
            | Self::BeginLease(_)
            | Self::CheckUsage(_)
            | Self::CloseAndReport(_)
            | Self::ConfirmLease(_)
            | Self::DateLoss(_)
            | Self::Declare(_)
            | Self::Describe(_)
            | Self::EndLease(_)
            | Self::EndAndReport(_)
            | Self::Exchange(_)
            | Self::Fence(_)
            | Self::Find(_)
            | Self::FindLeased(_)
            | Self::FindTrash(_)
            | Self::GetPaths(_)
            | Self::GetTrash(_)
            | Self::GetUsage(_)
            | Self::GetXattr(_)
            | Self::List(_)
            | Self::ListInodes(_)
            | Self::ListTrash(_)
            | Self::ListXattrs(_)
            | Self::OpenLockFile(_)
            | Self::PlanOrphan(_)
            | Self::ReadLink(_)
            | Self::RenewLease(_)
            | Self::ResumeWriting(_)
            | Self::Retake(_)
            | Self::Revoke(_)
            | Self::Run(_)
            | Self::StatFs(_) => false,
        }
    }
}
