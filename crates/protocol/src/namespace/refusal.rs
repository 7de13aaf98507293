//! Why the namespace says no.

use serde::{Deserialize, Serialize};

/// The reply to a request that may be refused. A refused request has changed nothing.
pub type Answer<T> = Result<T, Refusal>;

/// A definite no: asking again will not help until something changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant means")]
pub enum Refusal {
    #[error("no such file or directory")]
    NotFound,
    #[error("the name is taken")]
    Exists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the name is too long")]
    NameTooLong,
    #[error("too many links")]
    TooManyLinks,
    #[error("a directory cannot be hard-linked")]
    LinkToDirectory,
    #[error("a directory cannot be moved into itself")]
    IntoItself,
    #[error("invalid argument")]
    Invalid,
    #[error("the file would be too large")]
    TooLarge,
    #[error("{0}")]
    BadStriping(String),
    #[error("no such extended attribute")]
    NoXattr,
    #[error("the extended attribute's name or value is too long")]
    XattrTooLong,
    #[error("the file has too many extended attributes")]
    TooManyXattrs,
    #[error("the metadata service has no room; delete files, or see `stripeline status`")]
    NoSpace,
    #[error("someone else holds a conflicting lock")]
    WouldBlock,
    #[error("this client has too many locks")]
    TooManyLocks,
    #[error("this client was silent for too long, and lost its lease and its locks")]
    Lapsed,
    #[error("permission denied")]
    Denied,
    #[error("only the owner or root may do that")]
    NotPermitted,
    #[error("directories cannot be nested more than {} deep", super::MAX_DEPTH)]
    TooDeep,
    #[error("another client may have buffered writes to the file")]
    Buffered(crate::FileId),
    #[error("this node has lost an exclusive lock; end the program that held it")]
    LockLost,
    #[error("it is open, or was opened or changed during the copy")]
    InUse,
    #[error("it has hard links elsewhere, or was renamed; give a path that includes all its names")]
    OtherNames,
    #[error("the truncate names no bar that still stands")]
    Unbarred(crate::FileId),
    #[error("the metadata was restored during the truncate, which may or may not have taken effect")]
    Forgotten,
    #[error("the storage servers are full, so a file can only be shortened; delete files or add servers")]
    ServersFull,
    #[error("the file's lapsed writers must be fenced before it is truncated")]
    Unfenced,
    #[error("a directory cannot be moved until this client has followed another's move")]
    Recalling,
    #[error("it does not fit in the free space that is not yet promised to other files; see `df`")]
    DoesNotFit,
    #[error("a file cannot be run, or get a set-id bit, and be written at once")]
    TextBusy,
    #[error("the change was overtaken while it waited for other clients; repeat it")]
    Raced,
    #[error("it is immutable, or its directory is; see `lsattr`")]
    Immutable,
    #[error("an ACL can name at most {} users and groups", super::MAX_ACL_NAMES)]
    AclTooLong,
    #[error("the mount is read-only")]
    ReadOnly,
    #[error("a quota is used up; see `stripeline quota`")]
    OverQuota { is_freeing: bool },
    #[error("only root may do that")]
    NotRoot,
    #[error("that applies to the whole file system, and this mount has only a subdirectory")]
    BeyondMount,
    #[error(
        "a silent mount may have it open; see `stripeline client list`, and `client evict` any that is dead"
    )]
    OpenOnSilentMount,
    #[error("a file's hard links cannot lie on both sides of a directory that has a quota")]
    LinkAcrossQuota,
    #[error("this client's lease has lapsed, and it must take a new one first")]
    UnknownGap,
    #[error(
        "this job was requeued, or another took the file over while this node was out of reach; change it from a new session, as with `setsid`"
    )]
    TakenOver,
    #[error("another node has moved the directory during the call")]
    Displaced,
    #[error("a node may have lost buffered writes to it; write it again, or accept it as it is with `touch`")]
    MayLackWrites,
    #[error("a node is writing its mapped pages back; try again")]
    Merging(crate::FileId),
    #[error(
        "another client may be writing the file behind, or one in the directory, so its claims must be closed first"
    )]
    Claimed(crate::FileId),
}

impl Refusal {
    /// What a system call reports.
    pub fn errno(&self) -> i32 {
        match self {
            Self::NotFound => libc::ENOENT,
            Self::Exists => libc::EEXIST,
            Self::NotDirectory => libc::ENOTDIR,
            Self::IsDirectory => libc::EISDIR,
            Self::NotEmpty => libc::ENOTEMPTY,
            Self::NameTooLong | Self::TooDeep => libc::ENAMETOOLONG,
            Self::TooManyLinks => libc::EMLINK,
            Self::LinkToDirectory | Self::NotRoot | Self::NotPermitted | Self::Immutable => libc::EPERM,
            Self::Denied => libc::EACCES,
            Self::IntoItself | Self::Invalid | Self::BadStriping(_) => libc::EINVAL,
            Self::TooLarge => libc::EFBIG,
            Self::AclTooLong => libc::E2BIG,
            Self::BeyondMount => libc::EPERM,
            Self::ReadOnly => libc::EROFS,
            Self::NoXattr => libc::ENODATA,
            Self::XattrTooLong => libc::ERANGE,
            Self::TooManyXattrs | Self::NoSpace | Self::ServersFull | Self::DoesNotFit => libc::ENOSPC,
            Self::WouldBlock
            | Self::Claimed(_)
            | Self::Buffered(_)
            | Self::Unbarred(_)
            | Self::Unfenced
            | Self::Raced => libc::EAGAIN,
            Self::InUse | Self::OtherNames | Self::OpenOnSilentMount => libc::EBUSY,
            Self::LinkAcrossQuota => libc::EXDEV,
            Self::OverQuota { .. } => libc::EDQUOT,
            Self::TextBusy | Self::Merging(_) => libc::ETXTBSY,
            Self::Recalling | Self::Displaced => libc::ESTALE,
            Self::MayLackWrites => libc::EIO,
            Self::TooManyLocks => libc::ENOLCK,
            Self::Lapsed | Self::LockLost | Self::Forgotten | Self::UnknownGap | Self::TakenOver => libc::EIO,
        }
    }
}
