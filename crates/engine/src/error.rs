//! What can go wrong. Only damage to stored bytes is ever called corruption.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

/// Why an engine could not do something.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Someone else has the directory open.
    #[error("{} is in use by another process", .0.display())]
    InUse(PathBuf),
    /// The directory has another version of the format, and is left untouched.
    #[error(
        "the data is in format {found}, and this build reads only formats {} to {}; nothing was changed, so run \
         the build that wrote it",
        crate::PREVIOUS_DISK_VERSION,
        crate::DISK_VERSION
    )]
    OtherFormat {
        /// The directory's format.
        found: u32,
    },
    /// The migration from the previous format would not fit.
    #[error(
        "the migration needs {needed} bytes of room, and the disk has {room}; free some, and start it again"
    )]
    NoRoomToMigrate {
        /// What it may take at most.
        needed: u64,
        /// What is free, with the ballast.
        room: u64,
    },
    /// An intact row is not what the previous format says it should be.
    #[error(
        "a row of table {table} cannot be migrated ({cause}); run the build that wrote it, and report this"
    )]
    Unconvertible {
        /// Its table.
        table: u8,
        /// What is wrong with it.
        cause: Unconvertible,
    },
    /// The directory has gone back in time, and is left untouched.
    #[error(transparent)]
    OldCopy(#[from] crate::OldCopy),
    /// A file is damaged, missing or out of place.
    #[error("the stored data is corrupt: {0}")]
    Corrupt(String),
    /// Bad sectors hide what may be durable changes. They may be readable again later.
    #[error("disk error: {0}")]
    Unreadable(String),
    /// An intact row is not of the types that its table was declared with.
    #[error("a row of table {0} is not of the expected type")]
    WrongType(u8),
    /// There is no room.
    #[error("the disk is full")]
    Full,
    /// The blob was freed.
    #[error("the blob was freed")]
    Gone,
    /// The engine was closed.
    #[error("the vault is closed")]
    Closed,
    /// The disk refused a call.
    #[error("disk error: {0}")]
    Io(Arc<io::Error>),
    /// A file could not be opened, as when the process has no descriptor left. Its bytes were never reached.
    #[error("cannot open `{name}`: {cause}")]
    Open {
        /// The file.
        name: String,
        /// Why not.
        cause: Arc<io::Error>,
    },
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.downcast::<Self>() {
            Ok(ours) => ours,
            Err(error) if is_full(&error) => Self::Full,
            Err(error) => Self::Io(Arc::new(error)),
        }
    }
}

impl Error {
    /// Only a failure of the medium, such as a bad sector in the file's inode, counts against the file.
    pub(crate) fn failed_open(name: &str, cause: io::Error) -> Self {
        match cause.raw_os_error() {
            _ if is_full(&cause) => Self::Full,
            Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN) => {
                Self::Io(Arc::new(io::Error::new(cause.kind(), format!("cannot open `{name}`: {cause}"))))
            }
            _ => Self::Open { name: name.into(), cause: Arc::new(cause) },
        }
    }

    /// A failed sync is never [`Error::Full`], whatever its cause, lest it be tried again.
    pub(crate) fn failed_sync(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Why a value is not what its format says it should be.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unconvertible(pub String);

impl From<protocol::wire::Malformed> for Unconvertible {
    fn from(error: protocol::wire::Malformed) -> Self {
        Self(error.to_string())
    }
}
