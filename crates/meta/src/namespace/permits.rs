//! The committed half of permits to buffer writes: who has one, and who may get one.
//!
//! A hold is taken at once, even if it conflicts with permits. Its client then waits while the leader recalls them
//! (see [`super::recalls`]). No permit is granted on a file in conflict, so the recall always comes to an end.
//!
//! An exclusive permit is granted only to a file's sole client, and a second client's hold conflicts with it. So
//! whenever a file has an exclusive permit, all its permits belong to one lease. That lets each question here read
//! only a few rows, however many clients have the file open.

use engine::{Error, Tables};
use protocol::history::Era;
use protocol::namespace::{Exchange, Grant, Hold, HoldId, Intent, LeaseId, Permit, PermitId, Refusal, Usage};
use protocol::{FileId, Sabotage, sabotaged};

use super::schema::{ABANDONED, Detail, HOLDS, INODES, Node, PERMITS};
use super::{Edit, Stop, holds, require};
use crate::rollback::history;

/// A permit on some file.
pub struct Issued {
    pub hold: Hold,
    pub id: PermitId,
    permit: Permit,
}

/// What counts of an open's intent. A client that buffers nothing keeps every promise, so its holds end all permits.
pub fn usage_of(tables: &Tables, intent: Intent, file: &Node) -> Result<Usage, Error> {
    let Detail::File { buffered, disjoint, .. } = file.detail else { return Ok(Usage::default()) };
    let buffered = super::claims::is_buffered(tables, buffered, disjoint)?;
    Ok(intent.usage(buffered, buffered && disjoint).unwrap_or_default())
}

/// Answers a hold that has just been taken or redeclared.
pub fn grant(edit: &mut Edit, file: FileId, hold: Hold, wanted: Option<PermitId>) -> Result<Grant, Error> {
    let (tables, wanted) = (&mut *edit.tables, wanted.filter(|_| edit.may_permit));
    if is_in_conflict(tables, file)? {
        return Ok(Grant::AfterRecall);
    }
    let Some(id) = wanted else { return Ok(Grant::Nothing) };
    let Some(permit) = available(tables, file, hold.lease)? else { return Ok(Grant::Nothing) };
    tables.put(PERMITS, &key(file, hold), &(id, permit));
    Ok(Grant::Permit(permit))
}

pub fn exchange(edit: &mut Edit, Exchange { file, hold, usage }: Exchange) -> Result<Grant, Stop> {
    require(holds::exists(edit.tables, hold.lease)?, Refusal::Lapsed)?;
    require(edit.tables.get(HOLDS, &(hold.lease.0, hold.id.0))? == Some(Some(file)), Refusal::NotFound)?;
    end(edit.tables, file, hold)?;
    holds::redeclare(edit.tables, hold, file, usage.write_only)?;
    Ok(grant(edit, file, hold, usage.wanted)?)
}

/// Ends a hold's permit, if it has one.
pub fn end(tables: &mut Tables, file: FileId, hold: Hold) -> Result<(), Error> {
    if id_of(tables, file, hold)?.is_some() {
        tables.delete(PERMITS, &key(file, hold));
    }
    Ok(())
}

pub fn id_of(tables: &Tables, file: FileId, hold: Hold) -> Result<Option<PermitId>, Error> {
    Ok(tables.get(PERMITS, &key(file, hold))?.map(|(id, _)| id))
}

/// The permit that a client which has the file open would get.
pub fn available(tables: &Tables, file: FileId, lease: LeaseId) -> Result<Option<Permit>, Error> {
    if is_older_than_restore(tables, file)? {
        return Ok(None);
    }
    match tables.get(ABANDONED, &file.0)? {
        Some(true) => return Ok(None),
        None if !holds::is_held_by_another(tables, file, lease)? => return Ok(Some(Permit::Exclusive)),
        Some(false) | None => {}
    }
    let has_reader = holds::has_reader(tables, file)?;
    Ok((!has_reader && !is_in_conflict(tables, file)?).then_some(Permit::WriteOnly))
}

/// A client whose open a restore has undone goes on using the file, for as long as it cannot reach the service.
fn is_older_than_restore(tables: &Tables, file: FileId) -> Result<bool, Error> {
    let era = history::era(tables)?;
    let is_older = |node: Node| matches!(node.detail, Detail::File { made_in, .. } if made_in < era);
    Ok(era > Era::default() && tables.get(INODES, &file.0)?.is_some_and(is_older))
}

/// Notes a hold whose lease has lapsed. Its client may be alive, and its reads and writes wait for no lease.
pub fn abandon(tables: &mut Tables, file: FileId, hold: Hold) -> Result<(), Error> {
    // The holder of an exclusive permit adds readers without telling the service.
    let was_exclusive = matches!(tables.get(PERMITS, &key(file, hold))?, Some((_, Permit::Exclusive)));
    let may_read = was_exclusive || !holds::is_write_only(tables, hold, file)?;
    let earlier_may_read = tables.get(ABANDONED, &file.0)? == Some(true);
    tables.put(ABANDONED, &file.0, &(may_read || earlier_may_read));
    Ok(())
}

/// Whether the file's holds no longer allow its permits. That is true of all of them or of none.
pub fn is_in_conflict(tables: &Tables, file: FileId) -> Result<bool, Error> {
    let mut permits = on(tables, file);
    let Some(first) = permits.next().transpose()? else { return Ok(false) };
    let lease = first.hold.lease;
    if !holds::is_held_by_another(tables, file, lease)? {
        return Ok(false);
    }
    for issued in [Ok(first)].into_iter().chain(permits) {
        match issued? {
            Issued { hold, .. } if hold.lease != lease => break,
            Issued { permit: Permit::Exclusive, .. } => return Ok(true),
            Issued { permit: Permit::WriteOnly, .. } => {}
        }
    }
    holds::has_reader(tables, file)
}

/// Whether the file's first permit is exclusive, so that every other client's hold is newer.
pub fn is_exclusive(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(matches!(on(tables, file).next().transpose()?, Some(Issued { permit: Permit::Exclusive, .. })))
}

/// Refuses a truncate while another client may have buffered writes, because they would land after the cut.
pub fn check_truncate(tables: &Tables, file: FileId, caller: Option<LeaseId>) -> Result<(), Stop> {
    if sabotaged(Sabotage::TruncateUnderBuffers) { Ok(()) } else { require_none_but(tables, file, caller) }
}

/// Has the caller recall the other clients' permits, if there are any.
pub fn require_none_but(tables: &Tables, file: FileId, caller: Option<LeaseId>) -> Result<(), Stop> {
    for issued in on(tables, file) {
        require(Some(issued?.hold.lease) == caller, Refusal::Buffered(file))?;
    }
    Ok(())
}

/// The permits on a file, by lease.
pub fn on<'a>(tables: &'a Tables, file: FileId) -> impl Iterator<Item = Result<Issued, Error>> + 'a {
    tables.range(PERMITS, (file.0, 0, 0)..=(file.0, u64::MAX, u64::MAX)).map(|row| {
        let ((_, lease, hold), (id, permit)) = row?;
        Ok(Issued { hold: Hold { lease: LeaseId(lease), id: HoldId(hold) }, id, permit })
    })
}

/// The file of each permit.
pub fn files(tables: &Tables) -> Result<Vec<FileId>, Error> {
    tables.range(PERMITS, ..).map(|row| Ok(FileId(row?.0.0))).collect()
}

/// The files on which a lease has a permit.
pub fn files_of(tables: &Tables, lease: LeaseId) -> Result<Vec<FileId>, Error> {
    let mut files = Vec::new();
    for row in tables
        .range(HOLDS, (lease.0, 0)..=(lease.0, u64::MAX))
        .filter(|_| !sabotaged(Sabotage::FenceNoBuffers))
    {
        if let ((_, id), Some(file)) = row?
            && id_of(tables, file, Hold { lease, id: HoldId(id) })?.is_some()
        {
            files.push(file);
        }
    }
    Ok(files)
}

fn key(file: FileId, hold: Hold) -> (u64, u64, u64) {
    (file.0, hold.lease.0, hold.id.0)
}
