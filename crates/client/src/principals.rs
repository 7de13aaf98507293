//! The other users for whom a caller may be working.
//!
//! In `flock LOCKFILE sudo -u bob command`, the command runs as Bob, but under the lock of the user who started it. So a
//! change is guarded by the locks of its own user and of its *principals*.

use std::collections::BTreeSet;

use protocol::users::ROOT;

/// More than any honest chain of `sudo` and `su` has.
const USERS_MAX: usize = 16;

/// A set of users. The default is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Principals {
    /// Never root, whose locks guard every change in any case.
    known: BTreeSet<u32>,
    is_incomplete: bool,
}

impl Principals {
    /// Adds a user.
    pub fn add(&mut self, user: u32) {
        if self.known.len() < USERS_MAX {
            self.known.extend((user != ROOT).then_some(user));
        } else {
            self.is_incomplete |= !self.known.contains(&user);
        }
    }

    /// Notes that there may be others, who could be anyone.
    pub fn add_unknown(&mut self) {
        self.is_incomplete = true;
    }

    /// Whether the caller is known to work for this user, or may do so for all that is known.
    pub fn may_include(&self, user: u32) -> bool {
        self.is_incomplete || self.known.contains(&user)
    }

    pub(crate) fn known(&self) -> impl Iterator<Item = u32> {
        self.known.iter().copied()
    }

    pub(crate) fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }
}
