//! Ballast for rows that the owner expects, and that users are promised even on a full disk.
//!
//! The *provision* is laid while the disk has ample room. Once the disk is short, it is released as the tables grow, and
//! that growth does not count against the allowance of [`crate::Growth::Last`].

use std::sync::atomic::Ordering::Relaxed;

use crate::disk::blocks::block_floor;
use crate::space::headroom::{Headroom, ROW_FACTOR};
use crate::state::{Provision, Shared, State};

/// It takes at most one part in so many of the disk.
const SHARE_MAX: u64 = 64;
/// It grows only while blobs have one part in so many free, which is more than a rebuild must leave.
const AMPLE_SHARE: u64 = 16;

impl Provision {
    pub(crate) fn expect(&self, shared: &Shared, row_bytes: u64) {
        self.wanted.store(whole_steps(shared, row_bytes.saturating_mul(ROW_FACTOR)), Relaxed);
    }

    /// Decides how much to hold now, given the `surplus` that the ballast has. Returns how much less that is than before.
    pub(crate) fn adjust(&self, shared: &Shared, state: &State, surplus: u64) -> u64 {
        if !self.has_begun.swap(true, Relaxed) {
            // What an earlier run has laid is kept until the owner says what it expects. A full disk could not lay it again.
            self.wanted.store(whole_steps(shared, surplus), Relaxed);
            self.held.store(whole_steps(shared, surplus), Relaxed);
        }
        let (before, wanted) = (self.held(), self.wanted.load(Relaxed));
        if before == 0 && wanted == 0 {
            return 0;
        }
        // Writes that found no room may have spent some of it already.
        let paid = block_floor(Headroom::of(shared, state).unpaid.min(before).min(surplus));
        self.paid.fetch_add(paid, Relaxed);
        let (usage, kept) = (shared.usage(state), (before - paid).min(wanted));
        let lacking = wanted.min(limit(shared, state)).saturating_sub(kept);
        let ample = usage.free.saturating_sub(usage.total / AMPLE_SHARE) / 2;
        // A checkpoint waits while it is laid.
        let held = kept + block_floor(lacking.min(ample).min(shared.options.ballast_bytes));
        self.held.store(held, Relaxed);
        before.saturating_sub(held)
    }
}

/// Many engines may share one disk, and each expects rows for every file. So beyond a small start, a provision grows only
/// with what its own engine stores.
fn limit(shared: &Shared, state: &State) -> u64 {
    let usage = shared.usage(state);
    let earned = usage.used / SHARE_MAX + state.index.summary.row_bytes * ROW_FACTOR;
    (2 * shared.options.ballast_bytes + earned).min(usage.total / SHARE_MAX)
}

/// Less than a step fits in the rest of the ballast.
fn whole_steps(shared: &Shared, bytes: u64) -> u64 {
    bytes - bytes % (shared.options.ballast_bytes / 4).max(1)
}
