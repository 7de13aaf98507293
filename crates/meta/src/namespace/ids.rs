//! File ids and lease ids, which must not come twice even if the service goes back in time.
//!
//! A counter would go back with the service, and a clock can be wrong. So each leadership counts from a random place
//! of its own. A restored service always begins with a new leadership, so the same backup can be restored any number
//! of times, noticed or not. Ids are consecutive within a leadership, so tombstones still merge into few runs.
//!
//! The top four bits of a file id are the era, so after a restore no forgotten id comes again, whatever is drawn, until
//! sixteen more restores have passed. An id that the tables know, live or buried, is skipped. That leaves chance to cover a
//! restore which no storage server reveals. It forgets at most the last second's ids, and two runs must overlap in 2^48.

use protocol::history::Era;
use protocol::namespace::{LeaseId, ROOT, Refusal};
use protocol::{FileId, Sabotage, sabotaged};
use vault::{Error, Tables};
use xxhash_rust::xxh3::xxh3_64;

use super::Stop;
use super::schema::{self, COUNTS, Counts, INODES, LEASES};
use crate::{cluster, history};

/// A leadership's leases start in the lower half of its era's range, so that they never run out of it.
const LEASE_START_MASK: u64 = (1 << 39) - 1;

/// The bits of a file id below its era.
const RANDOM_BITS: u32 = FileId::BITS - 4;

/// Only false tombstones, which cover nearly every id, could defeat this many random draws.
const DRAWS_MAX: usize = 64;

/// The id that the next new inode will have.
pub fn next_file(tables: &Tables) -> Result<FileId, Stop> {
    let counts = counts(tables)?;
    if counts.live_inodes == 0 {
        return Ok(ROOT);
    }
    let (mut id, mut draw) = (counts.last_inode.saturating_add(1), counts.last_inode);
    for _ in 0..DRAWS_MAX {
        if id != 0 && id >> FileId::BITS == 0 && !is_known(tables, FileId(id))? {
            return Ok(FileId(id));
        }
        draw = xxh3_64(&(draw ^ counts.leadership).to_le_bytes());
        id = start(history::era(tables)?, draw);
    }
    tracing::error!("no file id is free");
    Err(Refusal::Invalid.into())
}

/// A random place in an era's range of file ids.
fn start(era: Era, draw: u64) -> u64 {
    (u64::from(era.0) << RANDOM_BITS | draw >> (u64::BITS - RANDOM_BITS)) % (1 << FileId::BITS)
}

/// Takes [`next_file`] for a new inode.
pub fn take_file(tables: &mut Tables) -> Result<FileId, Stop> {
    let (id, before) = (next_file(tables)?, counts(tables)?);
    let live_inodes = before.live_inodes.saturating_add(1);
    // The root's id is fixed, so it starts no run.
    let last_inode = if id == ROOT { before.last_inode.max(id.0) } else { id.0 };
    schema::count(tables, |counts| *counts = Counts { last_inode, live_inodes, ..before })?;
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

/// Whether an id has an inode or a tombstone.
pub fn is_known(tables: &Tables, id: FileId) -> Result<bool, Error> {
    Ok(tables.get(INODES, &id.0)?.is_some() || cluster::is_buried(tables, id)?)
}

/// The counts, moved to this leadership's random place if they are an earlier one's.
fn counts(tables: &Tables) -> Result<Counts, Error> {
    let (mut counts, stamp) = (tables.get(COUNTS, &())?.unwrap_or_default(), history::stamp(tables)?);
    if counts.leadership != stamp.leadership {
        counts.leadership = stamp.leadership;
        counts.last_lease = stamp.era.base() + (stamp.leadership & LEASE_START_MASK);
        if !sabotaged(Sabotage::CountFileIds) {
            counts.last_inode = start(stamp.era, stamp.leadership);
        }
    }
    Ok(counts)
}
