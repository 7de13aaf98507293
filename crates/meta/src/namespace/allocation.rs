//! Each file's allocated bytes: the number that its owner is charged, and the [`Bounds`] that `st_blocks` comes from.
//!
//! Writes tell the service nothing, so both follow from truncates and from the reports of writers that have ended. Where the
//! bounds meet, as for any file that one node has written from its start, that is all. Any other file is *in doubt* until
//! the [measurer](super::measurer) has seen to it. So is one that has a writer, though no row says so.
//!
//! Commands of disk format 10 lead here too. So nothing is stored until a newer command has called [`enable`].

use engine::{Error, Table, Tables};
use layout::{Layout, Width};
use protocol::allocation::{Bounds, HOLE_BLOCK, WriterReport};
use protocol::{FileId, Generation};
use serde::{Deserialize, Serialize};

use super::{Stop, sizes, writers};
use crate::cluster;

/// By file. One from before [`enable`] has no row until it is [adopted](adopt) or changed.
const ALLOCATIONS: Table<u64, Allocation> = Table::new(150);
/// By file: those that await measuring, for each kind of [`Doubt`].
const RECENT_DOUBTS: Table<u64, ()> = Table::new(151);
const OLD_DOUBTS: Table<u64, ()> = Table::new(153);
/// Its row exists once allocations are kept.
const SWEEP: Table<(), Sweep> = Table::new(152);

/// How many files one step of a [`Sweep`] visits.
const SWEEP_STEP: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Allocation {
    charged: u64,
    /// They count only while [`cluster::least_generation`] is `since`, as a [size](sizes) does.
    bounds: Bounds,
    since: Generation,
    /// Rises with each truncate and each writer's end, and so voids a measurement that is under way.
    serial: u64,
    doubt: Option<Doubt>,
}

/// Why a file awaits measuring. Each kind has its own queue, so that a change does not wait behind every file there is.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Doubt {
    /// It has been written or truncated.
    Recent,
    /// It is from before an upgrade, a restore or a suspicion.
    Old,
}

impl Doubt {
    fn queue(self) -> Table<u64, ()> {
        match self {
            Self::Recent => RECENT_DOUBTS,
            Self::Old => OLD_DOUBTS,
        }
    }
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

/// The same, in a frozen copy of the tables.
pub fn charged_in(tables: &engine::Frozen, file: FileId) -> Result<u64, Error> {
    Ok(tables.get(ALLOCATIONS, &file.0)?.map_or(0, |row| row.charged))
}

/// For a new, empty file.
pub fn begin(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    update(tables, file, |row| row.change_to(Bounds::EMPTY))
}

/// Has a regular file measured, if it has no row yet.
pub fn adopt(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if tables.get(ALLOCATIONS, &file.0)?.is_some() {
        return Ok(());
    }
    let (reported, has_writer) = (sizes::reported(tables, file)?, writers::has_any(tables, file)?);
    let tiny = reported.map(|written| written.reach.end).filter(|&size| size <= HOLE_BLOCK && !has_writer);
    update(tables, file, |row| match tiny {
        Some(size) => row.change_to(Bounds { solid: size, ceiling: Some(size) }),
        None => row.doubt = Some(Doubt::Old),
    })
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
    Ok(current(tables, file)?.bounds)
}

/// A page of the files that await measuring.
pub fn in_doubt(tables: &Tables, doubt: Doubt, from: FileId, limit: usize) -> Result<Vec<FileId>, Error> {
    tables.range(doubt.queue(), from.0..).take(limit).map(|row| Ok(FileId(row?.0))).collect()
}

/// Whether some file has not been measured since an upgrade, a restore or a suspicion.
pub fn has_old_doubts(tables: &Tables) -> Result<bool, Error> {
    Ok(!in_doubt(tables, Doubt::Old, FileId(0), 1)?.is_empty())
}

/// Whether a file's charge may lack writes.
pub fn is_unmeasured(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(writers::has_any(tables, file)?
        || tables.get(ALLOCATIONS, &file.0)?.is_some_and(|row| row.doubt.is_some()))
}

/// Whether some files have yet to be put in doubt for a restore or a suspicion.
pub fn is_sweep_due(tables: &Tables) -> Result<bool, Error> {
    let since = cluster::least_generation(tables)?;
    Ok(tables.get(SWEEP, &())?.is_some_and(|sweep| sweep.since != since || sweep.next.is_some()))
}

/// Puts the next of those in doubt.
pub fn sweep(tables: &mut Tables) -> Result<(), Stop> {
    let since = cluster::least_generation(tables)?;
    let from =
        tables.get(SWEEP, &())?.and_then(|sweep| if sweep.since == since { sweep.next } else { Some(0) });
    let Some(from) = from else { return Ok(()) };
    let rows: Vec<_> = tables.range(ALLOCATIONS, from..).take(SWEEP_STEP).collect::<Result<_, _>>()?;
    rows.iter().try_for_each(|&(file, _)| update(tables, FileId(file), |_| ()))?;
    tables.put(SWEEP, &(), &Sweep { since, next: rows.get(SWEEP_STEP - 1).map(|(last, _)| last + 1) });
    Ok(())
}

/// A file as it is just before it is measured.
pub struct Order {
    pub file: FileId,
    pub layout: Layout,
    /// Its first group may know a greater one.
    pub width: Width,
    pub is_at_rest: bool,
    /// Whether a count may end its doubt. Not at first if a writer has made no report, because a guest's capability outlives its
    /// close by a heartbeat.
    pub may_settle: bool,
    generation: Generation,
    row: Allocation,
}

/// What the measurer has found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    file: FileId,
    bytes: u64,
    /// It is void unless the file is still in this generation.
    generation: Generation,
    /// `None` for an estimate, which may be too low to be a ceiling.
    count: Option<Count>,
}

/// It stands if the file's row still has these `since` and `serial`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Count {
    since: Generation,
    serial: u64,
    is_final: bool,
}

impl Order {
    /// `None` if there is no such file any more, or allocations are not yet kept.
    pub fn new(tables: &Tables, file: FileId, knows_all_opens: bool) -> Result<Option<Self>, Error> {
        let (Some(layout), Some(_)) = (super::layout_of(tables, file)?, tables.get(SWEEP, &())?) else {
            return Ok(None);
        };
        Ok(Some(Self {
            file,
            width: sizes::least_width(tables, file, &layout)?,
            layout,
            is_at_rest: sizes::is_at_rest(tables, file, knows_all_opens)?,
            may_settle: sizes::reported(tables, file)?.is_some(),
            generation: cluster::generation(tables, file)?,
            row: current(tables, file)?,
        }))
    }

    /// Changes whenever the file has.
    pub fn serial(&self) -> u64 {
        self.row.serial
    }

    /// For a count by read quorums, of a file that was at rest. `None` if it is no news.
    pub fn counted(&self, bytes: u64, is_provisional: bool) -> Option<Finding> {
        let Allocation { since, serial, charged, bounds, doubt } = self.row;
        let is_final = self.may_settle && !is_provisional;
        let is_news = doubt.is_some() && (is_final || bytes != charged || bounds.ceiling != Some(bytes));
        is_news.then_some(Finding {
            file: self.file,
            bytes,
            generation: self.generation,
            count: Some(Count { since, serial, is_final }),
        })
    }

    /// Likewise, for the word of single members.
    pub fn estimated(&self, bytes: u64) -> Option<Finding> {
        let Bounds { solid, ceiling } = self.row.bounds;
        let bytes = bytes.max(solid).min(ceiling.filter(|_| self.is_at_rest).unwrap_or(u64::MAX));
        let is_news = bytes != self.row.charged || self.row.doubt == Some(Doubt::Old) && !self.is_at_rest;
        is_news.then_some(Finding { file: self.file, bytes, generation: self.generation, count: None })
    }
}

impl Finding {
    /// The file's row before and after, unless the finding is void.
    fn judge(&self, tables: &Tables) -> Result<Option<(Allocation, Allocation)>, Error> {
        let &Self { file, bytes, generation, count } = self;
        if super::layout_of(tables, file)?.is_none()
            || cluster::generation(tables, file)? != generation
            || cluster::truncate_under_way(tables, file)?.is_some()
        {
            return Ok(None);
        }
        let (old, has_writer) = (current(tables, file)?, writers::has_any(tables, file)?);
        let mut new = Allocation { charged: bytes.max(old.bounds.solid), ..old };
        if let Some(count) =
            count.filter(|it| !has_writer && (it.since, it.serial) == (old.since, old.serial))
        {
            let size = sizes::reported(tables, file)?.map_or(u64::MAX, |written| written.reach.end);
            new.charged = new.charged.min(size);
            let is_dense = count.is_final && new.charged == size;
            new.bounds = Bounds {
                solid: if is_dense { new.charged } else { old.bounds.solid },
                ceiling: Some(new.charged),
            };
            new.doubt = old.doubt.filter(|_| !count.is_final);
        } else if has_writer {
            new.doubt = old.doubt.and(Some(Doubt::Recent));
        } else if old.doubt.is_none() {
            return Ok(None);
        }
        Ok(Some((old, new)))
    }
}

/// Takes in the measurer's findings.
pub fn note_findings(tables: &mut Tables, findings: &[Finding]) -> Result<(), Stop> {
    for finding in findings {
        if let Some((_, new)) = finding.judge(tables)? {
            update(tables, finding.file, |row| *row = new)?;
        }
    }
    Ok(())
}

/// The files whose `st_blocks` these findings would change. A dense file is not among them, and stays in the mounts' caches.
pub fn visibly_changed(tables: &Tables, findings: &[Finding]) -> Result<Vec<FileId>, Error> {
    let mut files = Vec::new();
    for finding in findings {
        let size = sizes::reported(tables, finding.file)?.map_or(u64::MAX, |written| written.reach.end);
        let shown = |row: Allocation| row.bounds.ceiling.unwrap_or(size).min(size);
        if finding.judge(tables)?.is_some_and(|(old, new)| shown(old) != shown(new)) {
            files.push(finding.file);
        }
    }
    Ok(files)
}

fn current(tables: &Tables, file: FileId) -> Result<Allocation, Error> {
    Ok(tables.get(ALLOCATIONS, &file.0)?.unwrap_or_default().as_of(cluster::least_generation(tables)?))
}

impl Allocation {
    fn as_of(self, since: Generation) -> Self {
        if since == self.since {
            self
        } else {
            Self {
                bounds: Bounds::default(),
                since,
                serial: self.serial + 1,
                doubt: self.doubt.or(Some(Doubt::Old)),
                ..self
            }
        }
    }

    fn change_to(&mut self, bounds: Bounds) {
        self.charged = self.charged.max(bounds.solid);
        self.doubt = (!bounds.are_exact()).then_some(Doubt::Recent);
        (self.bounds, self.serial) = (bounds, self.serial + 1);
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
    if old.doubt != new.doubt {
        old.doubt.into_iter().for_each(|doubt| tables.delete(doubt.queue(), &file.0));
        new.doubt.into_iter().for_each(|doubt| tables.put(doubt.queue(), &file.0, &()));
    }
    if old.charged != new.charged {
        super::usage::recharge(tables, file)?;
    }
    Ok(())
}
