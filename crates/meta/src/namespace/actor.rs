//! The process that makes a change, and how it stands to others.

use std::time::Duration;

use protocol::Timestamp;
use protocol::namespace::{JobRun, Process};
use serde::{Deserialize, Serialize};

/// A process that began within this time of a gap's start was running already. An idle client hears from the service only so
/// often, and the ranks of a job do not all start at once.
pub const START_ALLOWANCE: Duration = Duration::from_secs(4);
/// One rank can open a file this long before another has begun.
const LAUNCH_SKEW: Duration = Duration::from_secs(2);
/// Slurm uses ids again. A job that begins this long after a restart or an ending is a new one, whatever its count.
const ID_REUSE_AGE: Duration = Duration::from_hours(24);

/// A process, by the service's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Actor {
    /// None in a takeover that has refused a sleeper, and so is known to matter.
    pub session: Option<u64>,
    pub session_began: Timestamp,
    pub began: Timestamp,
    /// Without its age, so that the ranks of a step have equal ones.
    pub job: Option<JobRun>,
    pub job_began: Timestamp,
}

impl Actor {
    pub fn new(process: Process, now: Timestamp) -> Self {
        let [session_began, began] = [process.session_age, process.age].map(|age| before(now, age));
        let job_began = process.job.map_or(Timestamp(0), |job| before(now, job.age));
        let job = process.job.map(|job| JobRun { age: Duration::ZERO, ..job });
        Self { session: Some(process.session), session_began, began, job, job_began }
    }

    pub fn is_in_job(&self) -> bool {
        self.job.is_some()
    }

    /// Whether it began together with `other`, as the ranks of one job do, and was running at that time.
    pub fn is_sibling_of(&self, other: &Self, time: Timestamp) -> bool {
        Duration::from_nanos(self.began.0.abs_diff(other.began.0)) <= START_ALLOWANCE
            && before(self.began, LAUNCH_SKEW) <= time
    }

    pub fn is_unseen(&self) -> bool {
        self.session_began == Timestamp(0)
    }

    /// Whether it is in another part of the same run as `sleeper`, and cannot be a step that was launched to replace that.
    pub fn works_with(&self, sleeper: &Self) -> bool {
        self.job.zip(sleeper.job).is_some_and(|(own, other)| {
            (own.id, own.restarts) == (other.id, other.restarts)
                && (own.step < other.step || own.step.is_some() && other.step.is_none())
        })
    }

    /// Whether it is in the same step as `other`, and its session was running at that time. A launcher that copies its own
    /// environment to the ranks gives a second launch the first one's step, but new sessions.
    pub fn is_in_step_with(&self, other: &Self, time: Timestamp) -> bool {
        self.job.is_some() && self.job == other.job && self.had_session_at(time)
    }

    pub fn had_session_at(&self, time: Timestamp) -> bool {
        before(self.session_began, START_ALLOWANCE) <= time
    }
}

/// Whether an id that was in use at one time may belong to another job at a `later` one.
pub fn may_be_reused(in_use: Timestamp, later: Timestamp) -> bool {
    Duration::from_nanos(later.0.saturating_sub(in_use.0)) >= ID_REUSE_AGE
}

pub fn before(time: Timestamp, by: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(by.as_nanos().try_into().unwrap_or(u64::MAX)))
}
