//! File ids and lease ids, which must not come twice even if the service goes back in time.
//!
//! The top bits of a file id are the era. Below that, each leadership counts through blocks of its own, and takes a block in
//! three steps: it commits a *reservation*, has most storage servers store a stamp that reveals it, and commits its use.
//! A restored service either has the reservation and avoids the block, or lacks it. Then its own first reservation meets
//! one of those stamps, and it begins an era. Ids are consecutive within a block, so tombstones merge into few runs.
//!
//! Blocks lie at random places. That is slack, for when every server that had the stamp has lost it or is left out.
//! Leases count from a random place in their era.

use engine::{Error, Tables};
use protocol::history::Era;
use protocol::namespace::{LeaseId, ROOT, Refusal};
use protocol::{FileId, Sabotage, sabotaged};
use xxhash_rust::xxh3::xxh3_64;

use super::schema::{self, COUNTS, Counts, INODES, LEASES, RESERVED};
use super::{Change, Command, Stop};
use crate::rollback::history;
use crate::{Leader, NotLeader, cluster};

/// A leadership's leases start in the lower half of its era's range, so that they never run out of it.
const LEASE_START_MASK: u64 = (1 << 39) - 1;

/// The bits of a file id below its era.
const RANDOM_BITS: u32 = FileId::BITS - Era::MAX.0.count_ones();

/// How many ids a block has.
pub const BLOCK: u64 = 1 << 20;

/// Only false tombstones, which cover nearly every id, could defeat this many attempts.
const ATTEMPTS_MAX: usize = 64;

/// Reserves a block in which the tables know of no id, and gives its first.
pub fn reserve(tables: &mut Tables, mut draw: u64) -> Result<u64, Stop> {
    let mut era = history::era(tables)?;
    if sabotaged(Sabotage::CountFileIds) {
        (era, draw) = Default::default();
    }
    for _ in 0..ATTEMPTS_MAX {
        let first = (u64::from(era.0) << RANDOM_BITS) + BLOCK + draw % ((1 << RANDOM_BITS) - 2 * BLOCK);
        let last = first + BLOCK - 1;
        if tables.range(RESERVED, first + 1 - BLOCK..=last).next().transpose()?.is_none()
            && tables.range(INODES, first..=last).next().transpose()?.is_none()
            && !cluster::has_tombstone(tables, FileId(first), FileId(last))?
        {
            tables.put(RESERVED, &first, &());
            return Ok(first);
        }
        draw = xxh3_64(&draw.to_le_bytes());
    }
    tracing::error!("no file id is free");
    Err(Refusal::Invalid.into())
}

/// Has this leadership's new inodes take their ids from a block that it has reserved.
pub fn use_block(tables: &mut Tables, first: u64) -> Result<(), Stop> {
    let after = Counts { next_inode: first, block_end: first.saturating_add(BLOCK), ..counts(tables)? };
    cluster::note_new_files(tables, after.next_inode..after.block_end)?;
    Ok(schema::count(tables, |counts| *counts = after).map(drop)?)
}

/// Sees to it that the block in the tables is this leadership's, or empty. An earlier one's may come from a backup, and have been
/// used further since.
pub async fn disown_old_ids(leader: &Leader) -> Result<(), NotLeader> {
    leader.propose(None, Command::new(leader, Change::DisownOldIds)).await.map(drop)
}

pub fn disown(tables: &mut Tables) -> Result<(), Stop> {
    let own = counts(tables)?;
    Ok(schema::count(tables, |counts| *counts = own).map(drop)?)
}

/// The id that the next new inode will have.
pub fn next_file(tables: &Tables) -> Result<FileId, Stop> {
    let counts = counts(tables)?;
    if counts.live_inodes == 0 {
        return Ok(ROOT);
    }
    for id in (counts.next_inode..counts.block_end).map(FileId).take(ATTEMPTS_MAX) {
        if !is_known(tables, id)? {
            return Ok(id);
        }
    }
    Err(Refusal::Invalid.into())
}

/// Takes [`next_file`] for a new inode.
pub fn take_file(tables: &mut Tables) -> Result<FileId, Stop> {
    let (id, before) = (next_file(tables)?, counts(tables)?);
    let live_inodes = before.live_inodes.saturating_add(1);
    // The root's id is fixed, and in no block.
    let next_inode = if id == ROOT { before.next_inode } else { id.0 + 1 };
    schema::count(tables, |counts| *counts = Counts { next_inode, live_inodes, ..before })?;
    Ok(id)
}

/// Takes an id for a new lease. Its top bits are the era.
pub fn take_lease(tables: &mut Tables) -> Result<LeaseId, Error> {
    let mut after = counts(tables)?;
    after.last_lease += 1;
    while tables.get(LEASES, &after.last_lease)?.is_some() {
        after.last_lease += 1;
    }
    schema::count(tables, |counts| *counts = after)?;
    Ok(LeaseId(after.last_lease))
}

/// The era in which an id was taken.
pub fn era_of(id: FileId) -> Era {
    Era((id.0 >> RANDOM_BITS) as u16)
}

/// Whether an id has an inode or a tombstone.
pub fn is_known(tables: &Tables, id: FileId) -> Result<bool, Error> {
    Ok(tables.get(INODES, &id.0)?.is_some() || cluster::is_buried(tables, id)?)
}

/// The counts, begun afresh if they are an earlier leadership's.
fn counts(tables: &Tables) -> Result<Counts, Error> {
    let (mut counts, stamp) = (tables.get(COUNTS, &())?.unwrap_or_default(), history::stamp(tables)?);
    if counts.leadership != stamp.leadership {
        counts.leadership = stamp.leadership;
        counts.last_lease = stamp.era.base() + (stamp.leadership & LEASE_START_MASK);
        (counts.next_inode, counts.block_end) = (0, 0);
    }
    Ok(counts)
}
