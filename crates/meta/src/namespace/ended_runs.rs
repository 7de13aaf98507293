//! The runs that their scheduler has declared over: see [`EndRuns`].
//!
//! One commit makes the service refuse their changes. Their open descriptors do not pass the service, so the leader then gives each
//! file that the job may be writing a new token, just as a later run's open [would](super::runs).
//!
//! A process is judged by its own variables alone. [`super::runs::identify`] lets one with neither a restart count nor a start time
//! into the latest run, because it may be a login. Here it counts as the first run's.

use engine::{Error, Table, Tables};
use protocol::namespace::{EndRuns, RunRank};
use protocol::{FencingToken, Timestamp};
use serde::{Deserialize, Serialize};

use super::actor::{Actor, may_be_reused};

/// By user and job.
const ENDED: Table<(u64, u64), Ending> = Table::new(220);

/// Beyond this many of a user's jobs, the one that was ended first is forgotten.
const JOBS_PER_USER_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// See [`EndRuns::before`].
    pub before: RunRank,
    /// No process of those runs has opened a file since this position.
    pub position: FencingToken,
    time: Timestamp,
}

/// Returns the ending that is now in force. A late repetition of an earlier call revives no run.
pub fn add(
    tables: &mut Tables,
    call: EndRuns,
    position: FencingToken,
    time: Timestamp,
) -> Result<Ending, Error> {
    let key @ (user, _) = (u64::from(call.user), call.id);
    match tables.get(ENDED, &key)?.filter(|known| !may_be_reused(known.time, time)) {
        Some(known) if known.before.covers(call.before) => return Ok(known),
        Some(_) => {}
        None => {
            let jobs: Vec<_> = tables.range(ENDED, (user, 0)..=(user, u64::MAX)).collect::<Result<_, _>>()?;
            if jobs.len() >= JOBS_PER_USER_MAX
                && let Some((oldest, _)) = jobs.iter().min_by_key(|(_, ending)| ending.position)
            {
                tables.delete(ENDED, oldest);
            }
        }
    }
    let ending = Ending { before: call.before, position, time };
    tables.put(ENDED, &key, &ending);
    Ok(ending)
}

/// For an actor that has not been [identified](super::runs::identify) yet.
pub fn contains(tables: &Tables, actor: &Actor) -> Result<bool, Error> {
    let Some(job) = actor.job else { return Ok(false) };
    Ok(tables.get(ENDED, &(job.user.into(), job.id))?.is_some_and(|ending| {
        job.rank().precedes(ending.before) && !may_be_reused(ending.time, actor.job_began)
    }))
}
