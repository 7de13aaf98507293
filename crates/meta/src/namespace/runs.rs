//! Once a requeued Slurm job has begun its next run, its earlier runs are over. That rests on no lapse.
//!
//! - From the later run's first change on, the service refuses every change by an earlier run, to any inode.
//! - Writes through open descriptors do not pass the service. So a later run that opens or truncates a file which an earlier
//!   one may be writing gives the file a new fencing token. A job's descriptor [asks](CheckRun) before it takes a new token.
//!
//! `testing/model/successors.cc` checks both.

use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::namespace::{CheckRun, JobRun};
use protocol::{FencingToken, FileId, Timestamp};
use serde::{Deserialize, Serialize};

use super::takeovers::Actor;
use super::writers;

/// By user and job, if it has been restarted.
const LATEST: Table<(u64, u64), Latest> = Table::new(213);
/// By file, user and job, until the file has no writer left.
const WRITING: Table<(u64, u64, u64), Writing> = Table::new(214);

/// Beyond this many of a user's restarted jobs, the one that was restarted first is forgotten.
const JOBS_PER_USER_MAX: usize = 4096;
/// Slurm uses ids again. A job whose session begins this long after a restart takes that restart's row, whatever its count.
const ID_REUSE_AGE: Duration = Duration::from_hours(24);

#[derive(Serialize, Deserialize)]
struct Latest {
    restarts: u64,
    /// When the first of its processes to make a change began.
    began: Timestamp,
}

#[derive(Default, Serialize, Deserialize)]
struct Writing {
    /// The earliest run that may have a descriptor which is not fenced.
    earliest: u64,
    /// The descriptors of the runs before this one may not take `token`.
    fenced_by: u64,
    token: FencingToken,
}

/// Whether the actor's run is over. A session that began after the restart is no part of an earlier run, though it may lack
/// the count: think of a login to the job's node.
pub fn is_over(tables: &Tables, actor: &Actor) -> Result<bool, Error> {
    let Some(job) = actor.job else { return Ok(false) };
    let latest = tables.get(LATEST, &(job.user.into(), job.id))?;
    Ok(latest.is_some_and(|it| job.restarts < it.restarts && actor.session_began < it.began))
}

/// Takes note of an actor that makes a change, and fences its earlier runs on the file that it is `to_write`.
pub fn begin(tables: &mut Tables, actor: &Actor, to_write: Option<FileId>) -> Result<(), Error> {
    let Some(job @ JobRun { restarts: 1.., .. }) = actor.job else { return Ok(()) };
    note_restart(tables, job, actor)?;
    if let Some(file) = to_write
        && must_fence(tables, file, actor)?
    {
        let token = writers::renew_token(tables, file, false)?;
        tables.put(
            WRITING,
            &key(file, job),
            &Writing { earliest: job.restarts, fenced_by: job.restarts, token },
        );
    }
    Ok(())
}

fn note_restart(
    tables: &mut Tables,
    JobRun { user, id, restarts, .. }: JobRun,
    actor: &Actor,
) -> Result<(), Error> {
    let user = u64::from(user);
    if let Some(latest) = tables.get(LATEST, &(user, id))? {
        let age = Duration::from_nanos(actor.session_began.0.saturating_sub(latest.began.0));
        if restarts <= latest.restarts && age < ID_REUSE_AGE {
            return Ok(());
        }
    } else {
        let jobs: Vec<_> = tables.range(LATEST, (user, 0)..=(user, u64::MAX)).collect::<Result<_, _>>()?;
        if jobs.len() >= JOBS_PER_USER_MAX
            && let Some((oldest, _)) = jobs.iter().min_by_key(|(_, latest)| latest.began)
        {
            tables.delete(LATEST, oldest);
        }
    }
    tables.put(LATEST, &(user, id), &Latest { restarts, began: actor.began });
    Ok(())
}

/// Whether an earlier run of the actor's job may have the file open for writing.
pub fn must_fence(tables: &Tables, file: FileId, actor: &Actor) -> Result<bool, Error> {
    let Some(job) = actor.job else { return Ok(false) };
    Ok(tables.get(WRITING, &key(file, job))?.is_some_and(|it| it.earliest < job.restarts))
}

/// The actor has opened the file for writing.
pub fn note_writer(tables: &mut Tables, file: FileId, actor: &Actor) -> Result<(), Error> {
    let Some(job) = actor.job else { return Ok(()) };
    let known = tables.get(WRITING, &key(file, job))?;
    if known.as_ref().is_none_or(|it| job.restarts < it.earliest) {
        tables.put(
            WRITING,
            &key(file, job),
            &Writing { earliest: job.restarts, ..known.unwrap_or_default() },
        );
    }
    Ok(())
}

pub fn is_fenced(tables: &Tables, &CheckRun { file, job, token }: &CheckRun) -> Result<bool, Error> {
    Ok(tables
        .get(WRITING, &key(file, job))?
        .is_some_and(|it| job.restarts < it.fenced_by && token < it.token))
}

/// Call it when a writer has ended.
pub fn tidy(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if writers::has_any(tables, file)? { Ok(()) } else { forget(tables, file) }
}

/// Drops the rows of a file that has no writer.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    let rows = tables.range(WRITING, (file.0, 0, 0)..=(file.0, u64::MAX, u64::MAX));
    for (key, _) in rows.collect::<Result<Vec<_>, _>>()? {
        tables.delete(WRITING, &key);
    }
    Ok(())
}

fn key(file: FileId, job: JobRun) -> (u64, u64, u64) {
    (file.0, job.user.into(), job.id)
}
