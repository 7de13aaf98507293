//! How a client's session restrains the data path, which knows nothing of locks or leases.

use futures::future::BoxFuture;
use protocol::namespace::LeaseId;
use protocol::{FencingToken, GroupId};

use crate::Result;

/// Decides whether one descriptor may still read and write.
pub trait Guard: Send + Sync {
    /// Asked at the start of a call that changes the file. `None` if the call is under no lock.
    fn begin_change(&self) -> Result<Option<Change>>;

    /// Asked before each attempt to write a file that has been fenced, and so has this token, or any file after a restore.
    fn admit_token(&self, token: FencingToken) -> BoxFuture<'_, Result<()>>;

    /// Asked at the end of a read.
    fn admit_read(&self) -> BoxFuture<'_, Result<()>>;
}

/// One call that changes a file under a lease. Dropping it without [`UnderLease::conclude`] leaves in doubt whatever it has sent.
pub type Change = Box<dyn UnderLease>;

/// See [`Change`].
pub trait UnderLease: Send + Sync {
    /// The lease that the call must not outlast.
    fn lease(&self) -> LeaseId;

    /// Allows one attempt to write a record, once the attempt has chosen its epoch.
    fn admit(&self, group: GroupId) -> BoxFuture<'_, Result<()>>;

    /// The call has done all that it will ever do.
    fn conclude(self: Box<Self>);
}
