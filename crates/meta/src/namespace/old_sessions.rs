//! Limits the harm that a session can do which is older than a restore, because the tables may lack what it relies on.
//!
//! - **They may lack a rename or a link.** A job has run `mv ckpt kept`, and the restore undoes that. Its `mv new ckpt` would then
//!   free the file that it had kept. So an older file that such a session deletes stays in the trash for a week at least.
//! - **They may lack a [takeover](super::takeovers).** Storage servers are not told of each, but they note when a lease last lapsed.
//!   A session whose lease may have lapsed in the forgotten time can change no older inode. One that lost its lease only with the
//!   service goes on.
//! - **They may lack a [requeue](super::runs).** The servers note the latest ones, so those jobs' earlier runs stay over.

use std::ops::Range;
use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::file_notes::{FileNote, RESTARTS_MAX, Restarts};
use protocol::history::Era;
use protocol::namespace::{JobRun, Kind, LeaseId, Point, Process, ROOT};
use protocol::{FencingToken, FileId, Timestamp};

pub use super::authored::{Command, SignedCommand};
use super::footprint::{Footprint, Item};
use super::schema::INODES;
use super::takeovers::Actor;
use super::{Change, Outcome, authored, entries, ids, rules, runs, trash, usage, writers};
use crate::rollback::history;
use crate::{Leader, NotLeader, cluster};

/// By era: the position at which one of its leases last lapsed.
const LAPSES: Table<u16, FencingToken> = Table::new(240);
/// By earlier era, if the tables knew of a lapse in it: the position up to which they have its history.
const KNOWN_UP_TO: Table<u16, FencingToken> = Table::new(241);
/// By the copy of a migrated file: the era in which the file was made, if that is earlier than the copy's.
const MADE_IN: Table<u64, Era> = Table::new(233);
/// [`Restarts`], as the servers are to note them.
const RESTARTS: Table<(u64, u64, u64), JobRun> = Table::new(234);

/// A lapse or a restart waits this long for the servers to note it. [`super::restored::spread_notes`] goes on trying.
const NOTE_TIMEOUT: Duration = Duration::from_secs(1);

/// Applies a committed command.
pub fn apply_signed(tables: &mut Tables, command: SignedCommand) -> Result<Outcome, Error> {
    apply(tables, command.into())
}

/// Applies a committed change that has an author, and keeps the older file whose last name it takes.
pub fn apply(tables: &mut Tables, command: Command) -> Result<Outcome, Error> {
    let place = match &command.inner.change {
        Change::Unlink(call) => Some(&call.0),
        Change::Move(call, _) => Some(&call.to),
        _ => None,
    };
    let restores = command.signature.gaps.iter().filter(|gap| era_of(gap.start) < era_of(gap.end));
    let Some((place, era)) = place.cloned().zip(restores.map(|gap| era_of(gap.end)).max()) else {
        return authored::apply(tables, command);
    };
    let (target, now, user) = (entries::id_at(tables, &place)?, command.inner.now, command.inner.caller.uid);
    let outcome = authored::apply(tables, command)?;
    if let Some(file) = target
        && is_from_before(tables, file, era)?
        && let Some(node) = tables.get(INODES, &file.0)?
        && node.attributes.links == 0
        && node.attributes.kind == Kind::File
    {
        rules::adopt(tables);
        trash::take_in_unasked(tables, &place, node, now, user)?;
        usage::recharge(tables, file)?;
    }
    Ok(outcome)
}

/// Whether a change alters an inode that may have been taken from its author in a time that the tables have forgotten.
pub(super) fn may_undo_takeover(
    tables: &Tables,
    change: &Change,
    gaps: &[Range<Point>],
) -> Result<bool, Error> {
    // A restore from the trash alters its directory only by a new name.
    if matches!(change, Change::Trash(trash::Change::Restore(_))) {
        return Ok(false);
    }
    let Some(era) = last_era_with_forgotten_lapse(tables, gaps)? else { return Ok(false) };
    for item in Footprint::of(tables, change)?.alters {
        if let Item::Inode(file) = item
            && is_from_before(tables, file, era.next())?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn last_era_with_forgotten_lapse(tables: &Tables, gaps: &[Range<Point>]) -> Result<Option<Era>, Error> {
    if gaps.is_empty() {
        return Ok(None);
    }
    for row in tables.range(LAPSES, ..history::era(tables)?.0).rev() {
        let (era, lapse) = row?;
        let known = tables.get(KNOWN_UP_TO, &era)?.unwrap_or(FencingToken(Era(era).base()));
        if gaps.iter().any(|gap| gap.start.position < lapse && known < gap.end.position) {
            return Ok(Some(Era(era)));
        }
    }
    Ok(None)
}

/// A file that was deleted before the restore has nothing left to lose.
fn is_from_before(tables: &Tables, id: FileId, era: Era) -> Result<bool, Error> {
    Ok(made_in(tables, id)? < era && tables.get(INODES, &id.0)?.is_some() && !cluster::is_buried(tables, id)?)
}

fn made_in(tables: &Tables, id: FileId) -> Result<Era, Error> {
    Ok(tables.get(MADE_IN, &id.0)?.unwrap_or(ids::era_of(id)))
}

/// Has a migration's copy count as being as old as its original.
pub fn pass_age_on(tables: &mut Tables, original: FileId, copy: FileId) -> Result<(), Error> {
    let era = made_in(tables, original)?;
    if era < ids::era_of(copy) {
        tables.put(MADE_IN, &copy.0, &era);
    }
    Ok(())
}

/// Drops the row of a file that is being buried.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if tables.get(MADE_IN, &file.0)?.is_some() {
        tables.delete(MADE_IN, &file.0);
    }
    Ok(())
}

fn era_of(point: Point) -> Era {
    Era::of_counter(point.position.0)
}

/// The leases of earlier eras do not count, because a restore ends even those of live clients.
pub fn note_lapse(tables: &mut Tables, lease: LeaseId) -> Result<(), Error> {
    let (era, position) = (history::era(tables)?, writers::position(tables)?);
    if era.contains(lease.0) {
        tables.put(LAPSES, &era.0, &position);
    }
    Ok(())
}

/// Call it as the tables are found to have gone back, before the next era begins.
pub fn end_era(tables: &mut Tables) -> Result<(), Error> {
    let (era, position) = (history::era(tables)?, writers::position(tables)?);
    if tables.get(LAPSES, &era.0)?.is_some() {
        tables.put(KNOWN_UP_TO, &era.0, &position);
    }
    Ok(())
}

/// For a run that has ended its job's earlier ones.
pub fn note_restart(tables: &mut Tables, job: JobRun, began: Timestamp) -> Result<(), Error> {
    tables.put(RESTARTS, &(began.0, job.user.into(), job.id), &job);
    let surplus = tables.range(RESTARTS, ..).rev().nth(RESTARTS_MAX).transpose()?;
    surplus.inspect(|(key, _)| tables.delete(RESTARTS, key));
    Ok(())
}

pub fn restarts(tables: &Tables) -> Result<Restarts, Error> {
    let entry = |((began, ..), job): ((u64, u64, u64), JobRun)| ((Timestamp(began), job.user, job.id), job);
    tables.range(RESTARTS, ..).map(|row| row.map(entry)).collect()
}

/// Takes a run that a server has noted for one that has just made a change.
pub fn learn_restart(tables: &mut Tables, job: JobRun, began: Timestamp) -> Result<(), Error> {
    runs::begin(tables, &Actor::new(Process { job: Some(job), ..Process::default() }, began), None)
}

/// The last lapse of each era, and the latest restarts of jobs.
pub fn roots_note(tables: &Tables) -> Result<Option<(FileId, FileNote)>, Error> {
    let rows = tables.range(LAPSES, ..).map(|row| row.map(|(era, lapse)| (Era(era), lapse)));
    let (lapses, restarts) = (rows.collect::<Result<_, _>>()?, restarts(tables)?);
    let note = FileNote { lapses, restarts, ..FileNote::default() };
    Ok((note != FileNote::default()).then_some((ROOT, note)))
}

/// Call it once lapses or a restart are committed, and before their files pass on.
pub async fn reveal(leader: &Leader, cluster: &cluster::Service) -> Result<(), NotLeader> {
    let notes = Vec::from_iter(leader.peek(roots_note)?);
    tokio::time::timeout(NOTE_TIMEOUT, cluster.store_notes(notes)).await.unwrap_or(Ok(()))
}

/// Whether a lapse that a server has noted is later than the tables' last of that era.
pub fn is_news(tables: &Tables, era: Era, lapse: FencingToken) -> Result<bool, Error> {
    Ok(tables.get(LAPSES, &era.0)? < Some(lapse))
}

pub fn learn_lapse(tables: &mut Tables, era: Era, lapse: FencingToken) {
    tables.put(LAPSES, &era.0, &lapse);
}
