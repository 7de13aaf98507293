//! How the last of a disk is shared out, so that a full disk can always be emptied.
//!
//! Deleting takes room before it gives any back: for the log, and for the pages that the index copies on write. So
//! each kind of growth stops at its own share of the *reserve* (`Options::reserve_bytes`):
//!
//! | what grows | stops when the free space is down to |
//! |---|---|
//! | blobs, and the rows of a write that has none | the reserve |
//! | rows that the owner may refuse | three quarters of it |
//! | such rows, into pages that deleted rows have left free | half of it |
//! | rows that the owner may put off, such as word of writes that others have stored | five eighths of it |
//! | urgent blobs, which finish a write that was begun | half of it |
//! | the ballast, unless it has been spent | half of it |
//! | a copy of another engine's tables | a quarter of it |
//! | rows that are kept only for a while | twice the largest ballast, or five eighths of the reserve if that is less |
//! | rows that the owner refuses last of all | five eighths of it, and then they have grown by what the provision and half of the ballast would hold |
//! | all other changes | nothing, and then the ballast is spent |

use std::sync::atomic::Ordering;

use crate::index::writer::SHRINKAGE;
use crate::state::{Shared, State};

/// About the most that a byte of rows takes: two in each file of the index if its pages are half full, and one in the log.
pub(crate) const ROW_FACTOR: u64 = 5;

/// Rows that an owner can do without while its disk is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    /// Whoever asks for them can be told that there is no room.
    Refusable,
    /// They record what has happened elsewhere, and can be fetched again later.
    Owed,
    /// Somebody waits for them, and they come in great numbers. They get a quarter of what [`Growth::Last`] gets.
    Awaited,
    /// Users are promised them even on a full disk, but they free nothing. Their growth is counted from when the
    /// disk was first found short, so the owner must keep asking.
    Last,
}

impl Growth {
    pub(crate) fn fits(self, shared: &Shared, state: &State) -> bool {
        // A burst of rows takes no room until it is committed and indexed, and by then it is too late to refuse.
        let room = Headroom::of(shared, state);
        let has_room_for_owed = room.above_owed() > room.pending;
        match self {
            Self::Refusable => has_room_for_owed && shared.usage(state).free > 0,
            Self::Owed => has_room_for_owed,
            // The few rows that are always on their way must not count against a small ballast.
            Self::Awaited => {
                has_room_for_owed
                    || room.overdraft > room.overdrawn * 3 + room.pending.saturating_sub(room.reserve / 16)
            }
            Self::Last => has_room_for_owed || room.unpaid <= shared.checkpoint_ballast(state) / 2,
        }
    }
}

/// The room for one kind of new rows, in bytes.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct RowRoom {
    /// How much of the disk they may take, whatever the next checkpoint takes.
    pub least: u64,
    /// The same, if the checkpoint takes nothing.
    pub most: u64,
    /// How far `most` can rise if other rows are deleted, though the disk gets nothing back.
    reusable: u64,
    /// The pages that deleted rows have left free so far.
    vacated: u64,
    /// How many more rows must go before the index surely gives some of the disk back.
    rows_to_shrink: u64,
    /// How much the disk must get back before that gives these rows any room.
    deficit: u64,
}

impl RowRoom {
    /// How much the disk must get back for rows that take `cost` of it.
    pub fn disk_to_free(&self, cost: u64) -> u64 {
        self.deficit.saturating_add(cost.saturating_sub(self.most))
    }

    /// Whether such rows could take the pages of deleted ones.
    pub fn can_reuse(&self, cost: u64) -> bool {
        self.reusable >= cost
    }

    /// How many bytes of other rows must be deleted for them.
    pub fn rows_to_delete(&self, cost: u64) -> u64 {
        match self.can_reuse(cost) {
            true => cost.saturating_sub(self.vacated),
            // The index has two copies of each row.
            false => self.rows_to_shrink.max(self.disk_to_free(cost).div_ceil(2)),
        }
    }
}

/// The room that is left for an engine's tables, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    /// The room on the file system that blobs may not take.
    pub reserve: u64,
    /// What the file system has free.
    free: u64,
    /// The most of that which the changes so far may yet take, on their way to the index.
    pending: u64,
    /// The rows in the index, and those that it once had room for and no longer has.
    rows: u64,
    deleted_rows: u64,
    /// What is left of the allowance of [`Growth::Last`], as far as the disk still has that beside the room for deletes.
    overdraft: u64,
    /// What it has taken so far.
    overdrawn: u64,
    /// The part of that for which no [provision](crate::space::provision) has been released.
    pub(crate) unpaid: u64,
    /// The free space at which rows that are kept only for a while stop.
    passing_floor: u64,
}

impl Headroom {
    pub(crate) fn of(shared: &Shared, state: &State) -> Self {
        let (space, summary) = (shared.directory.space(), &state.index.summary);
        let unindexed = state.live.bytes() + state.frozen.as_ref().map_or(0, |frozen| frozen.bytes());
        let reserve = shared.options.reserve_bytes.min(space.total / 8);
        let mut room = Self {
            reserve,
            free: space.free,
            pending: unindexed * ROW_FACTOR,
            rows: summary.row_bytes,
            deleted_rows: summary.peak_row_bytes.saturating_sub(summary.row_bytes),
            overdraft: 0,
            overdrawn: 0,
            unpaid: 0,
            passing_floor: (reserve / 8 * 5).min(2 * shared.options.ballast_bytes),
        };
        if room.above_owed() > room.pending {
            shared.rows_when_short.store(u64::MAX, Ordering::Relaxed);
            shared.provision.paid.store(0, Ordering::Relaxed);
        } else {
            shared.rows_when_short.fetch_min(room.rows, Ordering::Relaxed);
        }
        let grown = room.rows.saturating_sub(shared.rows_when_short.load(Ordering::Relaxed));
        let ballast = shared.checkpoint_ballast(state);
        let spare = shared
            .directory
            .room()
            .saturating_sub(ballast / 2 + shared.copy_ballast(state) + shared.provision.held());
        room.overdrawn = grown * ROW_FACTOR;
        room.unpaid = room.overdrawn.saturating_sub(shared.provision.paid.load(Ordering::Relaxed));
        room.overdraft = (ballast / 2).saturating_sub(room.overdrawn).min(spare);
        room
    }

    fn above_owed(&self) -> u64 {
        self.free.saturating_sub(self.reserve / 8 * 5)
    }

    /// Like [`Self::for_rows`], for rows that are kept only for a while, such as those of open files.
    pub fn for_passing_rows(&self) -> RowRoom {
        let most = self.free.saturating_sub(self.passing_floor) + self.overdraft / 4;
        self.row_room(most, 0, self.passing_floor)
    }

    fn row_room(&self, most: u64, reusable: u64, floor: u64) -> RowRoom {
        RowRoom {
            least: most.saturating_sub(self.pending),
            most,
            reusable,
            vacated: self.deleted_rows,
            rows_to_shrink: self.rows.saturating_sub((self.rows + self.deleted_rows) / SHRINKAGE),
            deficit: floor.saturating_sub(self.free),
        }
    }

    /// How much of the disk new rows may take.
    pub fn for_rows(&self) -> RowRoom {
        let above = |quarters: u64| self.free.saturating_sub(self.reserve / 4 * quarters);
        self.row_room(above(3).max(above(2).min(self.deleted_rows)), above(2), self.reserve / 4 * 3)
    }

    /// How much of the reserve is taken, as a rule by another program. The disk must get that back before any blob fits.
    pub fn deficit(&self) -> u64 {
        self.reserve.saturating_sub(self.free)
    }

    /// Whether `bytes` of rows can be staged, and then copied over the present tables.
    pub fn fits_copy(&self, bytes: u64) -> bool {
        let available =
            self.free.saturating_sub(self.reserve / 4 + self.pending) + self.rows + self.deleted_rows;
        bytes.saturating_mul(1 + ROW_FACTOR) <= available
    }

    /// Whether the tables live on the ballast, or soon may. Nothing should then keep the index from reusing its pages.
    pub fn is_spent(&self) -> bool {
        self.free < self.passing_floor
    }

    /// Whether the disk is so nearly full that the owner should keep no row that it can do without.
    pub fn is_tight(&self) -> bool {
        self.free < 2 * self.reserve + self.pending + ROW_FACTOR * self.rows
    }
}
