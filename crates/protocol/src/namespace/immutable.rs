//! `chattr +i`: an inode that nobody may change, not even root.

use serde::{Deserialize, Serialize};

use super::{Answer, Attributes, InodeFlags, Refusal};
use crate::{FencingToken, FileId};

/// Sets or clears [`InodeFlags::IMMUTABLE`] on a regular file or a directory. Only root may.
///
/// A write asks nothing of the service, so a file can become immutable only while nobody is able to write it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetImmutable {
    /// The inode.
    pub id: FileId,
    /// What it is to be.
    pub is_immutable: bool,
    /// The reply to [`super::ExcludeWriters`]. A request that needs one and has none gets [`Refusal::Unfenced`].
    pub token: Option<FencingToken>,
}

impl Attributes {
    /// Whether it has [`InodeFlags::IMMUTABLE`].
    pub fn is_immutable(&self) -> bool {
        self.flags.contains(InodeFlags::IMMUTABLE)
    }

    /// Every check of a right to change the inode begins with this.
    pub fn require_mutable(&self) -> Answer<()> {
        if self.is_immutable() { Err(Refusal::Immutable) } else { Ok(()) }
    }
}
