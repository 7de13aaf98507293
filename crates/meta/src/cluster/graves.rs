//! Tombstones, kept as runs of dead file ids.
//!
//! Ids are never reused, and neighbouring graves merge, so there is at most one more grave than there are
//! live files. Servers pull them by cursor: nothing is kept for each server, however long it is away.

use protocol::FileId;
use protocol::cluster::{Grave, GraveCursor, Orders};
use vault::{Error, Tables};

use super::cuts;
use super::tables::{GRAVE_LOG, GRAVES};

/// The most graves in one reply.
pub const PAGE: usize = 4096;

/// Gives a dead id its tombstone. Servers then free whatever they hold of it.
pub fn bury(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    let mut grave = Grave { first: file, last: file };
    let change = latest(tables)?.0 + 1;

    let below = tables.range(GRAVES, ..=file.0).next_back().transpose()?;
    match below {
        Some((_, (last, _))) if last >= file.0 => return Ok(()),
        Some((first, (last, changed))) if last + 1 == file.0 => {
            grave.first = FileId(first);
            tables.delete(GRAVE_LOG, &changed);
        }
        _ => {}
    }
    if let Some(above) = file.0.checked_add(1)
        && let Some((last, changed)) = tables.get(GRAVES, &above)?
    {
        grave.last = FileId(last);
        tables.delete(GRAVE_LOG, &changed);
        tables.delete(GRAVES, &above);
    }
    tables.put(GRAVES, &grave.first.0, &(grave.last.0, change));
    tables.put(GRAVE_LOG, &change, &grave);
    cuts::forget(tables, file);
    Ok(())
}

/// The cursor of a server that has every grave.
pub fn latest(tables: &Tables) -> Result<GraveCursor, Error> {
    Ok(GraveCursor(tables.range(GRAVE_LOG, ..).next_back().transpose()?.map_or(0, |(change, _)| change)))
}

/// Orders that bring the graves which changed after a cursor, and no groups.
pub fn after(tables: &Tables, cursor: GraveCursor) -> Result<Orders, Error> {
    let mut orders = Orders { cursor, ..Orders::default() };
    for row in tables.range(GRAVE_LOG, cursor.0.saturating_add(1)..) {
        let (change, grave) = row?;
        if orders.graves.len() == PAGE {
            orders.more = true;
            break;
        }
        orders.graves.push(grave);
        orders.cursor = GraveCursor(change);
    }
    Ok(orders)
}
