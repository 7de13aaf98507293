//! Access times, which an open for reading sets by the rule of `relatime`.
//!
//! An open may be answered from a cache, and must not wait for a commit. So clients report their reads afterwards, in batches.
//! A new atime recalls no lease: it reaches the caches in [`super::CacheUpdate::atimes`], and they may show the old one until then.

use serde::{Deserialize, Serialize};

use super::{Attributes, InodeFlags, Time};
use crate::FileId;

/// An atime that is this old is renewed even if the file has not changed.
const STALE_SECONDS: i64 = 24 * 3600;

/// Reports reads that the client has allowed. It changes no ctime, and passes over files that are gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteReads(pub Vec<(FileId, Read)>);

impl NoteReads {
    /// The most reads in one request or command.
    pub const MAX: usize = 512;
}

/// An open that has found its file's atime [due](Attributes::is_atime_due).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The atime that it found.
    pub found: Time,
    /// When it was made.
    pub at: Time,
}

impl Read {
    /// Whether it still sets the atime, now that the file is like this. It does not if another reader has come first, or if
    /// `utimens` has chosen another time since.
    pub fn applies_to(&self, file: &Attributes) -> bool {
        self.at.is_valid() && (file.atime == self.found || file.ctime < self.at && file.is_atime_due(self.at))
    }
}

impl Attributes {
    /// Whether a read at `now` sets the atime. An mtime in the future does not count, because every read would then be a change.
    pub fn is_atime_due(&self, now: Time) -> bool {
        let is_outdated = self.atime <= self.ctime
            || (self.atime..=now).contains(&self.mtime)
            || now.seconds.saturating_sub(self.atime.seconds) >= STALE_SECONDS;
        is_outdated && !self.flags.contains(InodeFlags::IMMUTABLE)
    }
}
