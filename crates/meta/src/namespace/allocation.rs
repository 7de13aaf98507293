//! Each file's allocated bytes: the number that its owner is charged, and the [`Bounds`] that `st_blocks` comes from.
//!
//! Writes tell the service nothing, so both follow from truncates and from the reports of writers that have ended. Where the
//! bounds meet, as for any file that one node has written from its start, that is all. Any other file is *in doubt* until
//! the leader has measured it on the storage servers. So is one that has a writer, though no row says so.
//!
//! Commands of disk format 10 lead here too. So nothing is stored until a newer command has called [`enable`].

use engine::{Error, Table, Tables};
use protocol::allocation::{Bounds, WriterReport};
use protocol::{FileId, Generation};
use serde::{Deserialize, Serialize};

use super::{sizes, writers};
use crate::cluster;

/// By file. One from before [`enable`] has no row until it is [adopted](adopt) or changed.
const ALLOCATIONS: Table<u64, Allocation> = Table::new(150);
/// By file: those that await measuring.
const IN_DOUBT: Table<u64, ()> = Table::new(151);
/// Its row exists once allocations are kept.
const SWEEP: Table<(), Sweep> = Table::new(152);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Allocation {
    charged: u64,
    /// They count only while [`cluster::least_generation`] is `since`, as a [size](sizes) does.
    bounds: Bounds,
    since: Generation,
    /// Rises with each truncate and each writer's end, and so voids a measurement that is under way.
    serial: u64,
    /// Whether it has a row in [`IN_DOUBT`].
    is_in_doubt: bool,
}

/// How far the files have been put in doubt since the last restore or suspicion.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sweep {
    since: Generation,
    next: Option<u64>,
}

/// Begins to keep allocations, unless that has been done.
pub fn enable(tables: &mut Tables) -> Result<(), Error> {
    if tables.get(SWEEP, &())?.is_none() {
        let sweep = Sweep { since: cluster::least_generation(tables)?, next: None };
        tables.put(SWEEP, &(), &sweep);
    }
    Ok(())
}

/// The bytes that a file counts for in usage and quotas.
pub fn charged(tables: &Tables, file: FileId) -> Result<u64, Error> {
    Ok(tables.get(ALLOCATIONS, &file.0)?.map_or(0, |row| row.charged))
}

/// For a new, empty file.
pub fn begin(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    update(tables, file, |row| row.bounds = Bounds::EMPTY)
}

/// Has a regular file measured, if it has no row yet.
pub fn adopt(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if tables.get(ALLOCATIONS, &file.0)?.is_some() {
        return Ok(());
    }
    update(tables, file, |row| row.is_in_doubt = true)
}

/// Takes in a truncate. Unless the service `knows_writers`, one that it has forgotten may go on, and never report.
pub fn note_cut(tables: &mut Tables, file: FileId, size: u64, knows_writers: bool) -> Result<(), Error> {
    update(tables, file, |row| {
        row.charged = row.charged.min(size);
        row.change_to(if knows_writers { row.bounds.after_cut(size) } else { Bounds::default() });
    })
}

/// Takes in the report of a writer that has ended, or its lack of one, after [`sizes::note_end`] has.
pub fn note_end(tables: &mut Tables, file: FileId, report: Option<WriterReport>) -> Result<(), Error> {
    let size = sizes::reported(tables, file)?.map(|written| written.reach);
    update(tables, file, |row| match report {
        Some(report) if report.footprint.bytes == 0 => {}
        Some(report) => row.change_to(row.bounds.after_report(&report, size)),
        None => row.change_to(Bounds { ceiling: None, ..row.bounds }),
    })
}

/// Drops the rows of an inode that is being erased.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    match tables.get(ALLOCATIONS, &file.0)? {
        Some(old) => save(tables, file, old, None),
        None => Ok(()),
    }
}

/// What a file's truncates and ended writers have left.
pub fn bounds(tables: &Tables, file: FileId) -> Result<Bounds, Error> {
    let row = tables.get(ALLOCATIONS, &file.0)?.unwrap_or_default();
    Ok(row.as_of(cluster::least_generation(tables)?).bounds)
}

impl Allocation {
    fn as_of(self, since: Generation) -> Self {
        if since == self.since {
            self
        } else {
            Self { bounds: Bounds::default(), since, serial: self.serial + 1, is_in_doubt: true, ..self }
        }
    }

    fn change_to(&mut self, bounds: Bounds) {
        self.charged = self.charged.max(bounds.solid);
        (self.bounds, self.serial, self.is_in_doubt) = (bounds, self.serial + 1, !bounds.are_exact());
    }
}

fn update(tables: &mut Tables, file: FileId, change: impl FnOnce(&mut Allocation)) -> Result<(), Error> {
    let old = match tables.get(ALLOCATIONS, &file.0)? {
        None if tables.get(SWEEP, &())?.is_none() => return Ok(()),
        row => row.unwrap_or_default(),
    };
    let mut new = old.as_of(cluster::least_generation(tables)?);
    change(&mut new);
    // What the writers that remain have written is charged, but is not yet under the ceiling.
    if let Some(ceiling) = new.bounds.ceiling.filter(|&ceiling| ceiling < new.charged)
        && !writers::has_any(tables, file)?
    {
        new.charged = ceiling;
    }
    if new == old { Ok(()) } else { save(tables, file, old, Some(new)) }
}

/// The one place where a row, and so a charge, changes.
fn save(tables: &mut Tables, file: FileId, old: Allocation, new: Option<Allocation>) -> Result<(), Error> {
    match new {
        Some(new) => tables.put(ALLOCATIONS, &file.0, &new),
        None => tables.delete(ALLOCATIONS, &file.0),
    }
    let new = new.unwrap_or_default();
    match (old.is_in_doubt, new.is_in_doubt) {
        (false, true) => tables.put(IN_DOUBT, &file.0, &()),
        (true, false) => tables.delete(IN_DOUBT, &file.0),
        _ => {}
    }
    if old.charged != new.charged {
        super::usage::recharge(tables, file)?;
    }
    Ok(())
}
