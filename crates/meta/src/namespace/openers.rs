//! Who opened each node's writer of a file. By that, a later open or truncate knows which silent writers to wait for, and which lapsed
//! ones to fence.
//!
//! | The caller, beside a writer in the same run of its job | Waits for it | Fences it once it has lapsed |
//! |---|---|---|
//! | is in the same step, and its session [was there](Actor::had_session_at) at the writer's open | no | no |
//! | is in a later step | yes | yes, even beside live writers |
//! | began together with it, and one of the two is in no step | no | no |
//! | is any other | yes | yes, unless another node's writer is live |
//!
//! The third row is for `mpirun`, whose ranks on the first node are children of the batch script. Their variables are the same in every
//! launch, so only their age tells a second launch's rank 0 from the first one's. For writers outside the caller's run, the file's last
//! [sole writer](super::takeovers::is_owned_by_job) decides.
//!
//! An open that only appends undoes nobody's work, so it waits for nobody and fences nobody. Its writer then does not count as live in
//! the table above. Otherwise `echo restarting >> FILE` would keep the successor that follows it from fencing the old job.
//!
//! `testing/model/successors.cc` checks these rules.

use std::ops::RangeInclusive;

use engine::{Error, Table, Tables};
use protocol::namespace::LeaseId;
use protocol::{FileId, Timestamp};
use serde::{Deserialize, Serialize};

use super::actor::Actor;

/// By file, [class](Opener::class) and lease, for as long as that lease has a writer of the file, live or lapsed.
///
/// A lease has one row at most. The class comes first so that a rank can pass over the rows of its own step, of which there may be
/// thousands. A writer that was opened outside any job has no row.
const OPENERS: Table<(u64, u64, u64), Opener> = Table::new(219);

const APPENDING: u64 = 0;
const IN_NO_STEP: u64 = 1;

#[derive(Serialize, Deserialize)]
pub enum Opener {
    /// Every open so far can only append.
    Appending,
    /// The last job's process that has asked to write the file through this node, and when.
    InJob(Actor, Timestamp),
}

/// What a caller is to a writer.
#[derive(Clone, Copy, PartialEq)]
pub enum Relation {
    /// The table's first and third rows.
    SameLaunch,
    LaterStep,
    /// Its last row.
    SameRun,
    Unrelated,
}

impl Opener {
    fn class(&self) -> u64 {
        match self {
            Self::Appending => APPENDING,
            Self::InJob(actor, _) => class_of(actor),
        }
    }

    fn relation(&self, caller: &Actor) -> Relation {
        let Self::InJob(opener, time) = self else { return Relation::Unrelated };
        let Some((own, other)) = caller.job.zip(opener.job).filter(|(own, other)| own.is_same_run(other))
        else {
            return Relation::Unrelated;
        };
        match (own.step, other.step) {
            (Some(own), Some(other)) if own > other => Relation::LaterStep,
            (Some(own), Some(other)) if own == other && caller.had_session_at(*time) => Relation::SameLaunch,
            (None, _) | (_, None) if caller.is_sibling_of(opener, *time) => Relation::SameLaunch,
            _ => Relation::SameRun,
        }
    }
}

fn class_of(actor: &Actor) -> u64 {
    actor.job.and_then(|job| job.step).map_or(IN_NO_STEP, |step| step.saturating_add(IN_NO_STEP + 1))
}

/// What an [identified](super::runs::identify) caller is to each of the file's writers in any job, live or lapsed.
pub fn relations(
    tables: &Tables,
    file: FileId,
    caller: &Actor,
    skips_own_step: bool,
) -> Result<Vec<(LeaseId, Relation)>, Error> {
    let own = class_of(caller);
    let classes = if skips_own_step && own != IN_NO_STEP {
        [Some(IN_NO_STEP..=own - 1), own.checked_add(1).map(|next| next..=u64::MAX)]
    } else {
        [Some(IN_NO_STEP..=u64::MAX), None]
    };
    let openers = classes.into_iter().flatten().flat_map(|classes| rows(tables, file, classes));
    openers.map(|row| row.map(|(lease, opener)| (lease, opener.relation(caller)))).collect()
}

/// The same for one lease's writer.
pub fn relation(tables: &Tables, file: FileId, lease: LeaseId, caller: &Actor) -> Result<Relation, Error> {
    Ok(get(tables, file, lease)?.map_or(Relation::Unrelated, |opener| opener.relation(caller)))
}

pub fn only_appends(tables: &Tables, file: FileId, lease: LeaseId) -> Result<bool, Error> {
    Ok(tables.get(OPENERS, &(file.0, APPENDING, lease.0))?.is_some())
}

/// The caller has been let open the file, and can do more than append.
pub fn note(
    tables: &mut Tables,
    file: FileId,
    lease: LeaseId,
    caller: Actor,
    now: Timestamp,
) -> Result<(), Error> {
    if caller.job.is_some() {
        return replace(tables, file, lease, Opener::InJob(caller, now));
    }
    if only_appends(tables, file, lease)? {
        remove(tables, file, lease)?;
    }
    Ok(())
}

pub fn replace(tables: &mut Tables, file: FileId, lease: LeaseId, opener: Opener) -> Result<(), Error> {
    remove(tables, file, lease)?;
    tables.put(OPENERS, &(file.0, opener.class(), lease.0), &opener);
    Ok(())
}

pub fn remove(tables: &mut Tables, file: FileId, lease: LeaseId) -> Result<(), Error> {
    if let Some(opener) = get(tables, file, lease)? {
        tables.delete(OPENERS, &(file.0, opener.class(), lease.0));
    }
    Ok(())
}

/// It tries each class that the file has, which is one or two in a parallel job.
pub fn get(tables: &Tables, file: FileId, lease: LeaseId) -> Result<Option<Opener>, Error> {
    let mut next = Some(APPENDING);
    while let Some(from) = next
        && let Some((_, first)) = rows(tables, file, from..=u64::MAX).next().transpose()?
    {
        if let Some(opener) = tables.get(OPENERS, &(file.0, first.class(), lease.0))? {
            return Ok(Some(opener));
        }
        next = first.class().checked_add(1);
    }
    Ok(None)
}

fn rows<'a>(
    tables: &'a Tables,
    file: FileId,
    classes: RangeInclusive<u64>,
) -> impl Iterator<Item = Result<(LeaseId, Opener), Error>> + 'a {
    let rows = tables.range(OPENERS, (file.0, *classes.start(), 0)..=(file.0, *classes.end(), u64::MAX));
    rows.map(|row| row.map(|((.., lease), opener)| (LeaseId(lease), opener)))
}
