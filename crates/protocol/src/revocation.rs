//! How a capability ends before it expires: with the last close of the descriptor that it was issued through.
//!
//! A mount numbers the descriptors that have issued any. When some of them are closed, it tells the metadata service which
//! numbers still stand, and the storage servers fetch that with their heartbeats. A mount's latest word replaces its
//! earlier ones, so neither keeps more than one row for each mount, however many files its users open.
//!
//! A mount that is killed or cut off reports nothing. So a grant names the mount's lease, and the service ends all of a
//! lease's grants when that lapses.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::namespace::LeaseId;
use crate::rights::LIFETIME;

/// The most descriptors of one mount that have capabilities at a time. Any others go through the kernel.
pub const MAX_GRANTS: usize = 4096;

/// Names the descriptor through which a capability was issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantId {
    /// The mount's lease at the time.
    pub mount: LeaseId,
    /// Counts up.
    pub number: u64,
}

/// Ends all of a mount's grants up to some number, but for those that it lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke {
    /// The last grant that it speaks of.
    pub last: GrantId,
    /// The numbers of those that still stand.
    pub open: BTreeSet<u64>,
    /// No capability that it ends lasts beyond this.
    pub expires: Timestamp,
}

impl Revoke {
    /// Ends every grant of a lease that has lapsed. A mount that is cut off goes on issuing capabilities for one lifetime,
    /// they last for another, and its clock may be ahead by a third.
    pub fn of_lapsed(mount: LeaseId, now: Timestamp) -> Self {
        let expires = Timestamp(now.0.saturating_add(3 * LIFETIME.as_nanos() as u64));
        Self { last: GrantId { mount, number: u64::MAX }, open: BTreeSet::new(), expires }
    }

    /// Whether it is that of a lapse, which nothing replaces.
    pub fn is_final(&self) -> bool {
        self.last.number == u64::MAX
    }

    /// Whether it ends this grant.
    pub fn covers(&self, grant: GrantId) -> bool {
        grant.mount == self.last.mount
            && grant.number <= self.last.number
            && !self.open.contains(&grant.number)
    }

    /// Whether its capabilities have expired on every server, whose clocks may be behind this one by a lifetime.
    pub fn is_spent(&self, now: Timestamp) -> bool {
        now.0.saturating_sub(self.expires.0) > LIFETIME.as_nanos() as u64
    }
}

/// The revocations that a server lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revocations {
    /// Oldest first.
    pub news: Vec<Revoke>,
    /// Where the next page starts.
    pub next: u64,
    /// Whether this page reaches the end.
    pub is_last: bool,
    /// Leases below this are from before a restore, and have ended with all their grants.
    pub first_lease: u64,
}
