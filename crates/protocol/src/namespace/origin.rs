//! Where a change comes from. The service needs that to refuse two kinds of change that are out of date.
//!
//! - **A late one.** A request can be held up until after its caller has died, or has been told that the call failed. It must
//!   not then land over what others have done since. So it says what its client [knew](Origin::known) while the caller lived.
//! - **One from a job that has been replaced.** A node is cut off, its job is started again elsewhere, and the node comes back.
//!   The old job must not undo its successor's work. So a change lists the [gaps](Author::gaps) that its caller slept through.
//!
//! `namespace/order.rs` and `namespace/takeovers.rs` in the `meta` crate have the two rules.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LeaseId, Place};
use crate::{FencingToken, FileId, Timestamp};

/// Travels with each attempt at a request that [modifies](super::Request::modifies) the namespace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// A position in the service's history. The client heard of it, and then saw that the caller still waited.
    pub known: FencingToken,
    /// The client's number for the call, which is the same in all attempts.
    pub call: u64,
    /// How many earlier attempts were refused.
    pub attempt: u32,
    /// The part that goes into the log.
    pub author: Author,
}

/// Who makes a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Author {
    /// The client's lease. If it has lapsed, the client has a gap that it does not know of yet.
    pub lease: LeaseId,
    /// The caller.
    pub process: Process,
    /// The times without a lease that ended after the caller's session began.
    pub gaps: Vec<Range<Point>>,
    /// The directory that the caller's kernel will take for deleted, if the change succeeds, and where it believes that to be.
    pub doomed: Option<(Place, FileId)>,
    /// Whether the change is an open through which the caller can only append. That undoes nobody's work, and so takes nothing over.
    pub appends: bool,
}

/// A moment in the service's history.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Point {
    /// Its position, which orders it exactly among changes.
    pub position: FencingToken,
    /// The leader's time, which relates it roughly to the starts of processes.
    pub time: Timestamp,
}

/// A calling process. The default has just begun, and so has slept through nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Process {
    /// Names its session, in the sense of `setsid`. A job script's `mv` is a new process in the job's old session.
    pub session: u64,
    /// How long ago that session began.
    pub session_age: Duration,
    /// How long ago the process itself began.
    pub age: Duration,
    /// What its environment says of its batch job.
    pub job: Option<JobRun>,
}

impl Process {
    /// One that the mount cannot see. It may be any node's successor, and may have slept through any gap.
    pub const UNSEEN: Self = Self { session: 0, session_age: Duration::MAX, age: Duration::ZERO, job: None };
}

/// One run of a Slurm job, or a run that has been [given a name](Self::NAME_VARIABLE).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRun {
    /// The caller's uid. Anybody can set these variables, so one user's job says nothing of another's.
    pub user: u32,
    /// `SLURM_JOB_ID`, which a requeue keeps. Its upper half stands for `SLURM_CLUSTER_NAME`.
    pub id: u64,
    /// `SLURM_RESTART_COUNT`, which a requeue raises. The first run lacks it, but so does a login to the job's node.
    pub restarts: u64,
    /// `SLURM_JOB_START_TIME`, which tells the runs apart where the count is missing. Slurm has set it since 23.02.
    pub started: Option<u64>,
    /// `SLURM_STEP_ID`. The batch script has none.
    pub step: Option<u64>,
    /// How long ago the caller's oldest ancestor in the job began: the batch script, a step's task or a login.
    pub age: Duration,
}

impl JobRun {
    /// The environment variable that names a run outside Slurm, so that [`EndRuns`] can end it.
    pub const NAME_VARIABLE: &str = "STRIPELINE_RUN";

    /// The [`id`](Self::id) of a Slurm job. Two clusters can share the file system, and each counts its own jobs.
    pub fn slurm_id(number: u64, cluster: Option<&[u8]>) -> u64 {
        number ^ cluster.filter(|name| !name.is_empty()).map_or(0, layout::fingerprint) << 32
    }

    /// The [`id`](Self::id) of a named run.
    pub fn named_id(name: &[u8]) -> u64 {
        layout::fingerprint(name)
    }

    /// Whether both belong to one job, and neither is known to be of an earlier run.
    pub fn is_same_run(&self, other: &Self) -> bool {
        (self.user, self.id) == (other.user, other.id)
            && !self.rank().precedes(other.rank())
            && !other.rank().precedes(self.rank())
    }

    /// Its place among its job's runs.
    pub fn rank(&self) -> RunRank {
        RunRank { restarts: self.restarts, started: self.started }
    }
}

/// What orders the runs of one job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRank {
    /// See [`JobRun::restarts`].
    pub restarts: u64,
    /// See [`JobRun::started`].
    pub started: Option<u64>,
}

impl RunRank {
    /// Start times decide if both have one, because a count can be missing or inherited.
    pub fn precedes(self, other: Self) -> bool {
        self.started.zip(other.started).map_or(self.restarts < other.restarts, |(own, other)| own < other)
    }

    /// Whether the runs before this one include those before `other`.
    pub fn covers(self, other: Self) -> bool {
        other == self || other.precedes(self)
    }
}

/// Asks whether a later run of a job has fenced this run's descriptors on a file. They ask once for each new fencing token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckRun {
    /// The file.
    pub file: FileId,
    /// The run that opened it.
    pub job: JobRun,
    /// The last token that the descriptors were allowed.
    pub token: FencingToken,
}

/// Tells a restored service which runs have these files open for writing, after their writers have been resumed. The reply says
/// of each whether it is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeRuns(pub Vec<(FileId, JobRun)>);

/// The scheduler's word that some runs of a job are over. Only the job's user and root may send it.
///
/// The service refuses those runs' changes from then on, and fences their descriptors. The reply comes once none of their writes
/// can land, and says how many files it has fenced. It is idempotent, and a repetition finishes what a lost request has begun.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndRuns {
    /// See [`JobRun::user`].
    pub user: u32,
    /// See [`JobRun::id`].
    pub id: u64,
    /// The runs that [precede](RunRank::precedes) this are over.
    pub before: RunRank,
}
