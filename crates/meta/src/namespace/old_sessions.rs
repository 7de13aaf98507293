//! Limits the harm that a session can do which is older than a restore, because the tables may lack what it relies on.
//!
//! - **They may lack a rename or a link.** A job has run `mv ckpt kept`, and the restore undoes that. Its `mv new ckpt` would then
//!   free the file that it had kept. So an older file that such a session deletes goes to the trash, even where there is none.
//! - **They may lack a [takeover](super::takeovers).** Storage servers are not told of each, but they note when a lease last lapsed.
//!   A session whose lease may have lapsed in the forgotten time can change no older file. One that lost its lease only with the
//!   service goes on.

use std::ops::Range;
use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::file_notes::FileNote;
use protocol::history::Era;
use protocol::namespace::{Kind, LeaseId, Point, ROOT};
use protocol::{FencingToken, FileId};

pub use super::authored::Command;
use super::footprint::{Footprint, Item};
use super::schema::INODES;
use super::{Change, Outcome, authored, entries, ids, rules, trash, usage, writers};
use crate::rollback::history;
use crate::{Leader, NotLeader, cluster};

/// By era: the position at which one of its leases last lapsed.
const LAPSES: Table<u16, FencingToken> = Table::new(240);
/// By earlier era, if the tables knew of a lapse in it: the position up to which they have its history.
const KNOWN_UP_TO: Table<u16, FencingToken> = Table::new(241);

/// A lapse waits this long for the servers to note it. [`super::restored::spread_notes`] goes on trying.
const NOTE_TIMEOUT: Duration = Duration::from_secs(1);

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
        && is_file_from_before(tables, file, era)?
        && let Some(node) = tables.get(INODES, &file.0)?
        && node.attributes.links == 0
        && !node.attributes.is_trashed()
    {
        rules::adopt(tables);
        trash::take_in_unasked(tables, &place, node, now, user)?;
        usage::recharge(tables, file)?;
    }
    Ok(outcome)
}

/// Whether a change alters a file that may have been taken from its author in a time that the tables have forgotten.
pub(super) fn may_undo_takeover(
    tables: &Tables,
    change: &Change,
    gaps: &[Range<Point>],
) -> Result<bool, Error> {
    let Some(era) = last_era_with_forgotten_lapse(tables, gaps)? else { return Ok(false) };
    for item in Footprint::of(tables, change)?.alters {
        if let Item::Inode(file) = item
            && is_file_from_before(tables, file, era.next())?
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
fn is_file_from_before(tables: &Tables, id: FileId, era: Era) -> Result<bool, Error> {
    Ok(ids::era_of(id) < era
        && tables.get(INODES, &id.0)?.is_some_and(|node| node.attributes.kind == Kind::File)
        && !cluster::is_buried(tables, id)?)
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

/// The last lapse of each era, as the root's note.
pub fn note_of_lapses(tables: &Tables) -> Result<Option<(FileId, FileNote)>, Error> {
    let rows = tables.range(LAPSES, ..).map(|row| row.map(|(era, lapse)| (Era(era), lapse)));
    let note = FileNote { lapses: rows.collect::<Result<_, _>>()?, ..FileNote::default() };
    Ok((!note.lapses.is_empty()).then_some((ROOT, note)))
}

/// Call it once lapses are committed, and before their files pass on.
pub async fn reveal_lapses(leader: &Leader, cluster: &cluster::Service) -> Result<(), NotLeader> {
    let notes = Vec::from_iter(leader.peek(note_of_lapses)?);
    tokio::time::timeout(NOTE_TIMEOUT, cluster.store_notes(notes)).await.unwrap_or(Ok(()))
}

/// Whether a lapse that a server has noted is later than the tables' last of that era.
pub fn is_news(tables: &Tables, era: Era, lapse: FencingToken) -> Result<bool, Error> {
    Ok(tables.get(LAPSES, &era.0)? < Some(lapse))
}

pub fn learn_lapse(tables: &mut Tables, era: Era, lapse: FencingToken) {
    tables.put(LAPSES, &era.0, &lapse);
}
