//! Bounds what streams hold, on the node and for each user.

use crate::PerUser;

/// The memory that all of a client's streams share. One user gets half of it at most.
pub(in crate::session) struct Memory {
    users: PerUser,
    each: usize,
    /// Bytes that are [kept](super::kept) count against this too, so that they leave room for the records in flight.
    kept: host::Budget,
}

impl Memory {
    pub fn new(total: usize) -> Self {
        Self {
            users: PerUser::sharing(host::Budget::new(total), total / 2),
            each: total / 2,
            kept: host::Budget::new(total / 4),
        }
    }

    pub(super) fn try_keep(&self, bytes: usize) -> Option<host::Charge> {
        self.kept.try_charge(bytes)
    }

    /// A budget by itself would let one charge exceed it.
    pub(super) fn try_charge(&self, user: u32, bytes: usize) -> Option<host::Charge> {
        (bytes <= self.each).then(|| self.users.of(user).0.try_charge(bytes))?
    }
}
