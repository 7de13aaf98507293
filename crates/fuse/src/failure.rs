//! The outcome of a request.

use std::fmt::Display;

use fuser::Errno;
use protocol::FileId;

/// Why a request failed. An application sees only the number, so the cause is logged on the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Failure(pub Errno);

pub(crate) type Result<T> = std::result::Result<T, Failure>;

/// Every warning about a call names its operation, file and user.
pub(crate) fn span(operation: &str, file: FileId, user: Option<u32>) -> tracing::Span {
    tracing::warn_span!("request", operation, %file, user)
}

impl Failure {
    /// An `EIO`.
    pub(crate) fn because(cause: impl Display) -> Self {
        tracing::warn!("a call failed, because {cause}");
        Self(Errno::EIO)
    }

    /// For a request that names an inode. If that has gone, its name may lead to another by now, and `ESTALE`
    /// makes the kernel look again.
    pub(crate) fn of_inode(error: client::Error) -> Self {
        match error.into() {
            Self(Errno::ENOENT) => Self(Errno::ESTALE),
            failure => failure,
        }
    }
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self(errno)
    }
}

impl From<client::Error> for Failure {
    fn from(error: client::Error) -> Self {
        let errno = Errno::from_i32(error.errno());
        if [Errno::EIO, Errno::ENOSPC, Errno::EINVAL].contains(&errno) {
            tracing::warn!("a call failed: {error}");
        }
        Self(errno)
    }
}
