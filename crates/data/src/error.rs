//! Why a call failed, and the errno that says so.

/// The result of a call.
pub type Result<T> = std::result::Result<T, Error>;

/// A failure that trying again at once would not mend. Whatever is worth retrying has been retried.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The deadline passed.
    #[error("too few storage servers answered before the deadline; see `stripeline status`")]
    Unavailable,
    /// An append was held up while the file was truncated and compacted, and can no longer be stored where it belongs.
    /// Or a truncate that was to keep the file's size has found another.
    #[error("the file's size was changed during the call")]
    Overtaken,
    /// The deadline passed while an append waited for its turn. It has written nothing.
    #[error(
        "an append did not get its turn before the deadline: other appends to the file, or the metadata service, took too long; see `stripeline status`"
    )]
    NoAppendTurn,
    /// The file has a tombstone.
    #[error("the file was deleted")]
    Stale,
    /// Too many members of a group have no room.
    #[error("the storage servers are full; delete files or add servers")]
    Full,
    /// The deadline passed while a write waited at one of its user's limits.
    #[error("the storage servers held the write back until the deadline: {0}; see `stripeline status`")]
    OverLimit(protocol::users::Limit),
    /// An offset is beyond the greatest size of a file.
    #[error("the file would be too large")]
    TooLarge,
    /// The credential does not allow it.
    #[error("the storage servers refused permission")]
    Denied,
    /// The layout names a group that was never learnt.
    #[error("group {0} is unknown")]
    UnknownGroup(protocol::GroupId),
    /// The namespace said no.
    #[error(transparent)]
    Refused(#[from] protocol::namespace::Refusal),
    /// The metadata service gave no reply.
    #[error(transparent)]
    Meta(#[from] link::MetaError),
    /// The calling process has died, so the rest of its change was not sent.
    #[error("the process that made the call has died")]
    CallerGone,
    /// The calling process could not be looked at, and it may be part of a batch job's run that is over.
    #[error("the mount could not find out which batch job the caller belongs to; see its log")]
    UnknownCaller,
    /// The descriptor was open while its node's lease lapsed, and the file has had a new writer or a truncate since.
    #[error("another job took over the file while this node was out of reach; open it again to change it")]
    Fenced,
    /// The call would have passed over buffered bytes that this client could not store.
    #[error("buffered writes to file {0} were lost on this node; write it again, or delete it")]
    Lost(protocol::FileId),
    /// The file was extended over a write to these bytes, which was then ruled out: see [`protocol::Unwritten`].
    #[error("a write to bytes {0:?} never finished; write them again, or truncate the file")]
    Unwritten(std::ops::Range<u64>),
    /// The node that had claimed this byte is silent, and may have buffered a write to it: see [`protocol::claim`].
    #[error(
        "a node that was writing at byte {0} went silent before it synced; write those bytes again, or truncate the file"
    )]
    ClaimLost(u64),
    /// Another node has changed this byte while this one may have been frozen, so a buffered write may lie beneath an earlier one.
    #[error(
        "another node changed byte {0} while this one was stopped, so a buffered write may not have replaced it"
    )]
    ClaimOvertaken(u64),
    /// The last write at this offset may have been lost in a forced removal: see [`protocol::suspicion`].
    #[error(
        "a write at byte {0} may have been lost with its servers; write the file again, or see `stripeline status`"
    )]
    Suspect(u64),
    /// Stores to a mapping were dropped by a cut that has no [witness](protocol::namespace::WitnessCut).
    #[error(
        "stores to a mapping were cut off by a truncate that was killed or had failed; open the file again, and rewrite them"
    )]
    StoresCutOff,
}

impl Error {
    /// What a system call reports.
    pub fn errno(&self) -> i32 {
        match self {
            Self::Meta(link::MetaError::Evicted) => libc::ESHUTDOWN,
            Self::Unavailable
            | Self::Overtaken
            | Self::NoAppendTurn
            | Self::StoresCutOff
            | Self::UnknownGroup(_)
            | Self::Meta(_)
            | Self::UnknownCaller
            | Self::CallerGone => libc::EIO,
            Self::Refused(refusal) => refusal.errno(),
            Self::ClaimOvertaken(_)
            | Self::ClaimLost(_)
            | Self::Fenced
            | Self::Lost(_)
            | Self::Unwritten(_)
            | Self::Suspect(_) => libc::EIO,
            Self::Stale => libc::ESTALE,
            Self::Full | Self::OverLimit(protocol::users::Limit::Overlaps) => libc::ENOSPC,
            Self::OverLimit(_) => libc::EDQUOT,
            Self::TooLarge => libc::EFBIG,
            Self::Denied => libc::EACCES,
        }
    }
}
