//! Once a requeued Slurm job has begun its next run, its earlier runs are over. That rests on no lapse.
//!
//! - From the later run's first change on, the service refuses every change by an earlier run, to any inode.
//! - Writes through open descriptors do not pass the service. So a later run that opens or truncates a file which an earlier
//!   one may be writing gives the file a new fencing token. A job's descriptor [asks](CheckRun) before it takes a new token.
//!
//! `testing/model/successors.cc` checks both.

use std::cmp::Ordering;

use engine::{Error, Table, Tables};
use protocol::namespace::{CheckRun, EndRuns, JobRun, Process, Refusal, ResumeRuns, RunRank};
use protocol::{FencingToken, FileId, Timestamp};
use serde::{Deserialize, Serialize};

use super::actor::{Actor, may_be_reused};
use super::{Edit, Stop, ended_runs, require, writers};

/// By user and job, if it has been restarted.
const LATEST: Table<(u64, u64), Latest> = Table::new(213);
/// The same for the other jobs that have a start time. They are kept apart, so that a job array cannot push those out.
const FIRST: Table<(u64, u64), Latest> = Table::new(216);
/// By file, user and job, until the file has no writer left.
const WRITING: Table<(u64, u64, u64), Writing> = Table::new(214);

/// Beyond this many of a user's restarted jobs, the one that was restarted first is forgotten.
const JOBS_PER_USER_MAX: usize = 4096;
/// The same for [`FIRST`]. A job that is still running gets its row back with its next change.
const FIRST_RUNS_PER_USER_MAX: usize = 1024;
/// How many rows of [`WRITING`] are searched at a time.
const PAGE: usize = 1024;

#[derive(Serialize, Deserialize)]
struct Latest {
    rank: RunRank,
    /// When the script or task that made its first change began.
    began: Timestamp,
}

#[derive(Default, Serialize, Deserialize)]
struct Writing {
    /// No run that may have a descriptor which is not fenced has a lower count or start time.
    earliest: RunRank,
    /// The descriptors of the runs before this one may not take `token`.
    fenced_by: RunRank,
    token: FencingToken,
}

impl Latest {
    /// The restart count that puts a run before, in or after this one, as their start times do. `None` if one is missing.
    ///
    /// The run's own count can be missing, or be inherited from the job that submitted it.
    fn count_by_start(&self, job: JobRun) -> Option<u64> {
        let RunRank { restarts, started } = self.rank;
        Some(match job.started?.cmp(&started?) {
            Ordering::Less => job.restarts.min(restarts.saturating_sub(1)),
            Ordering::Equal if restarts == 0 => job.restarts,
            Ordering::Equal => restarts,
            Ordering::Greater => job.restarts.max(restarts.saturating_add(1)),
        })
    }

    fn has_had_its_id_reused_by(&self, actor: &Actor) -> bool {
        may_be_reused(self.began, actor.job_began)
    }
}

/// Corrects an actor's restart count by its start time. Where start times are missing, one with no count belongs to the latest run
/// if it joined the job after that began, as a login to its node does.
pub fn identify(tables: &Tables, actor: &mut Actor) -> Result<(), Error> {
    if let Some(job) = actor.job
        && let Some(latest) = latest(tables, job)?
    {
        let has_joined =
            job.restarts == 0 && latest.began <= actor.job_began && !latest.has_had_its_id_reused_by(actor);
        let restarts = latest.count_by_start(job).unwrap_or(if has_joined {
            latest.rank.restarts
        } else {
            job.restarts
        });
        actor.job = Some(JobRun { restarts, ..job });
    }
    Ok(())
}

/// Whether an [identified](identify) actor's run is over.
pub fn is_over(tables: &Tables, actor: &Actor) -> Result<bool, Error> {
    let Some(job) = actor.job else { return Ok(false) };
    Ok(latest(tables, job)?
        .is_some_and(|it| job.rank().precedes(it.rank) && !it.has_had_its_id_reused_by(actor)))
}

/// Whether a change by this actor would end an earlier run of its job.
pub fn would_end_any(tables: &Tables, mut actor: Actor) -> Result<bool, Error> {
    identify(tables, &mut actor)?;
    let Some(job @ JobRun { restarts: 1.., .. }) = actor.job else { return Ok(false) };
    Ok(latest(tables, job)?.is_none_or(|it| it.rank.restarts < job.restarts))
}

/// Takes note of an actor that makes a change, and fences its earlier runs on the file that it is `to_write`.
pub fn begin(tables: &mut Tables, actor: &Actor, to_write: Option<FileId>) -> Result<(), Error> {
    let Some(job) = actor.job.filter(|job| job.rank() != RunRank::default()) else { return Ok(()) };
    note_run(tables, job, actor)?;
    if let Some(file) = to_write
        && must_fence(tables, file, actor)?
    {
        let token = writers::renew_token(tables, file, false)?;
        tables.put(WRITING, &key(file, job), &Writing { earliest: job.rank(), fenced_by: job.rank(), token });
    }
    Ok(())
}

fn latest(tables: &Tables, job: JobRun) -> Result<Option<Latest>, Error> {
    let key = (job.user.into(), job.id);
    tables.get(LATEST, &key)?.map_or_else(|| tables.get(FIRST, &key), |latest| Ok(Some(latest)))
}

fn note_run(tables: &mut Tables, job: JobRun, actor: &Actor) -> Result<(), Error> {
    let key @ (user, _) = (u64::from(job.user), job.id);
    if let Some(latest) = latest(tables, job)? {
        if job.restarts <= latest.rank.restarts && !latest.has_had_its_id_reused_by(actor) {
            return Ok(());
        }
        tables.delete(if latest.rank.restarts == 0 { FIRST } else { LATEST }, &key);
    }
    let (table, limit) =
        if job.restarts == 0 { (FIRST, FIRST_RUNS_PER_USER_MAX) } else { (LATEST, JOBS_PER_USER_MAX) };
    let jobs: Vec<_> = tables.range(table, (user, 0)..=(user, u64::MAX)).collect::<Result<_, _>>()?;
    if jobs.len() >= limit
        && let Some((oldest, _)) = jobs.iter().min_by_key(|(_, latest)| latest.began)
    {
        tables.delete(table, oldest);
    }
    tables.put(table, &key, &Latest { rank: job.rank(), began: actor.job_began });
    if job.restarts == 0 { Ok(()) } else { super::old_sessions::note_restart(tables, job, actor.job_began) }
}

/// Whether an earlier run of the actor's job may have the file open for writing.
pub fn must_fence(tables: &Tables, file: FileId, actor: &Actor) -> Result<bool, Error> {
    let Some(job) = actor.job else { return Ok(false) };
    Ok(tables.get(WRITING, &key(file, job))?.is_some_and(|it| it.earliest.precedes(job.rank())))
}

/// The actor has opened the file for writing.
pub fn note_writer(tables: &mut Tables, file: FileId, actor: &Actor) -> Result<(), Error> {
    let Some(job) = actor.job else { return Ok(()) };
    let known = tables.get(WRITING, &key(file, job))?;
    let earliest = known.as_ref().map_or(job.rank(), |it| RunRank {
        restarts: it.earliest.restarts.min(job.restarts),
        started: it.earliest.started.min(job.started),
    });
    if known.as_ref().is_none_or(|it| it.earliest != earliest) {
        tables.put(WRITING, &key(file, job), &Writing { earliest, ..known.unwrap_or_default() });
    }
    Ok(())
}

/// Applies the scheduler's word, if that comes from the job's user or from root.
pub fn end(edit: &mut Edit, call: EndRuns) -> Result<ended_runs::Ending, Stop> {
    require(edit.caller.is_root() || edit.caller.uid == call.user, Refusal::NotPermitted)?;
    let position = writers::position(edit.tables)?;
    Ok(ended_runs::add(edit.tables, call, position, edit.now)?)
}

/// A place among all the files that jobs are writing.
pub type Cursor = (u64, u64, u64);

/// Searches one page for the files that a job may have open for writing, and adds each with the last token that fenced these runs.
/// Returns where the next page begins.
pub fn list_files(
    tables: &Tables,
    job: EndRuns,
    from: Cursor,
    files: &mut Vec<(FileId, FencingToken)>,
) -> Result<Option<Cursor>, Error> {
    let mut rows = tables.range(WRITING, from..);
    for row in rows.by_ref().take(PAGE) {
        let ((file, user, id), writing) = row?;
        if (user, id) == (job.user.into(), job.id) {
            let token = if writing.fenced_by.covers(job.before) { writing.token } else { Default::default() };
            files.push((FileId(file), token));
        }
    }
    Ok(rows.next().transpose()?.map(|(key, _)| key))
}

/// Fences the descriptors of the runs that have been [ended](ended_runs).
pub fn fence_ended(
    tables: &mut Tables,
    file: FileId,
    EndRuns { user, id, before }: EndRuns,
) -> Result<(), Error> {
    let key = (file.0, user.into(), id);
    let Some(writing) = tables.get(WRITING, &key)? else { return Ok(()) };
    let fenced_by = if writing.fenced_by.covers(before) { writing.fenced_by } else { before };
    let token = writers::renew_token(tables, file, false)?;
    tables.put(WRITING, &key, &Writing { fenced_by, token, ..writing });
    Ok(())
}

/// Makes up for the rows that a restore may have forgotten. Returns whether each run is over.
pub fn resume(tables: &mut Tables, ResumeRuns(runs): ResumeRuns, now: Timestamp) -> Result<Vec<bool>, Error> {
    let resume = |(file, job)| {
        let mut actor = Actor::new(Process { job: Some(job), ..Process::default() }, now);
        let is_ended = ended_runs::contains(tables, &actor)?;
        identify(tables, &mut actor)?;
        let is_over = is_ended || is_over(tables, &actor)?;
        if !is_over && writers::has_live_writer(tables, file)? {
            begin(tables, &actor, None)?;
            note_writer(tables, file, &actor)?;
        }
        Ok(is_over)
    };
    runs.into_iter().map(resume).collect()
}

pub fn is_fenced(tables: &Tables, &CheckRun { file, job, token }: &CheckRun) -> Result<bool, Error> {
    let restarts = latest(tables, job)?.and_then(|it| it.count_by_start(job)).unwrap_or(job.restarts);
    let rank = RunRank { restarts, ..job.rank() };
    let writing = tables.get(WRITING, &key(file, job))?;
    Ok(writing.is_some_and(|it| rank.precedes(it.fenced_by) && token < it.token))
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
