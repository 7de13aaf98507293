//! Tombstones, kept as runs of dead file ids.
//!
//! Ids are never reused, and neighbouring graves merge, so there is at most one grave for each live
//! file and one for each leadership that made files. Servers pull them by cursor: nothing is kept for each server, however long it is away.

use protocol::FileId;
use protocol::cluster::{Grave, GraveCursor, Orders};
use vault::{Error, Tables};

use super::cuts;
use super::tables::{GRAVE_LOG, GRAVES};
use crate::history;

/// The most graves in one reply.
pub const PAGE: usize = 4096;

/// Gives a dead id its tombstone. Servers then free whatever they hold of it.
pub fn bury(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    cuts::forget(tables, file);
    bury_run(tables, Grave { first: file, last: file })
}

/// Adds a run of tombstones, merged with every run that it overlaps or touches.
pub fn bury_run(tables: &mut Tables, mut grave: Grave) -> Result<(), Error> {
    if grave.first > grave.last || covers(tables, grave)? {
        return Ok(());
    }
    let change = last_change(tables)? + 1;
    loop {
        let below = tables.range(GRAVES, ..=grave.last.0.saturating_add(1)).next_back().transpose()?;
        let touching = below.filter(|(_, (last, _))| last.saturating_add(1) >= grave.first.0);
        let Some((first, (last, changed))) = touching else { break };
        grave = Grave { first: grave.first.min(FileId(first)), last: grave.last.max(FileId(last)) };
        tables.delete(GRAVES, &first);
        tables.delete(GRAVE_LOG, &changed);
    }
    tables.put(GRAVES, &grave.first.0, &(grave.last.0, change));
    tables.put(GRAVE_LOG, &change, &grave);
    Ok(())
}

/// Whether an id has a tombstone. After a restore it may have an inode too, if it was deleted after the backup.
pub fn is_buried(tables: &Tables, file: FileId) -> Result<bool, Error> {
    covers(tables, Grave { first: file, last: file })
}

/// Whether any id of a run has a tombstone.
pub fn has_grave(tables: &Tables, first: FileId, last: FileId) -> Result<bool, Error> {
    let below = tables.range(GRAVES, ..=last.0).next_back().transpose()?;
    Ok(below.is_some_and(|(_, (end, _))| end >= first.0))
}

/// Those of these runs that have an id with no tombstone here.
pub fn unknown(tables: &Tables, graves: &[Grave]) -> Result<Vec<Grave>, Error> {
    let unless_covered =
        |&grave| covers(tables, grave).map(|covered| (!covered).then_some(grave)).transpose();
    graves.iter().filter_map(unless_covered).collect()
}

fn covers(tables: &Tables, grave: Grave) -> Result<bool, Error> {
    let below = tables.range(GRAVES, ..=grave.first.0).next_back().transpose()?;
    Ok(below.is_some_and(|(_, (last, _))| last >= grave.last.0))
}

fn last_change(tables: &Tables) -> Result<u64, Error> {
    Ok(tables.range(GRAVE_LOG, ..).next_back().transpose()?.map_or(0, |(change, _)| change))
}

/// The cursor of a server that has every grave.
pub fn latest(tables: &Tables) -> Result<GraveCursor, Error> {
    Ok(GraveCursor(history::era(tables)?.base_cursor().0 + last_change(tables)?))
}

/// Orders that bring the graves which changed after a cursor, and no groups. A cursor of an earlier era says nothing
/// about this one's changes, so it starts again from the first.
pub fn after(tables: &Tables, cursor: GraveCursor) -> Result<Orders, Error> {
    let stamp = history::stamp(tables)?;
    let base = stamp.era.base_cursor();
    let mut orders = Orders { cursor: cursor.max(base), stamp, ..Orders::default() };
    for row in tables.range(GRAVE_LOG, (orders.cursor.0 - base.0).saturating_add(1)..) {
        let (change, grave) = row?;
        if orders.graves.len() == PAGE {
            orders.more = true;
            break;
        }
        orders.graves.push(grave);
        orders.cursor = GraveCursor(base.0 + change);
    }
    Ok(orders)
}
