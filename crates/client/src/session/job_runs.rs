//! Stops the descriptors of a Slurm job's run once a later run has taken their file over: see [`CheckRun`].
//!
//! The service knows one writer for all of a node's descriptors on a file, and those may belong to several jobs. So each run is
//! judged by itself, and the others go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use protocol::namespace::{CheckRun, JobRun};
use protocol::{FencingToken, FileId};
use tokio::time::Instant;

use super::Session;
use crate::{Error, Result};

/// The runs that the service has let into one writer.
#[derive(Default)]
pub(super) struct Runs(Vec<Arc<RunStanding>>);

/// Whether one run's descriptors on a file may write.
pub(super) struct RunStanding {
    job: JobRun,
    /// When the job had that age.
    admitted: Instant,
    /// The highest token that they may use.
    allowed: AtomicU64,
    is_over: AtomicBool,
    /// Held while the service is asked, so that a node's ranks share one question.
    asking: tokio::sync::Mutex<()>,
}

impl Runs {
    /// The service has accepted an open by this run, while the file had this token.
    pub fn admit(&mut self, job: JobRun, token: FencingToken) -> Arc<RunStanding> {
        self.0.retain(|run| Arc::strong_count(run) > 1);
        let (allowed, is_over, asking) = (token.0.into(), false.into(), Default::default());
        let run = Arc::new(RunStanding { job, admitted: Instant::now(), allowed, is_over, asking });
        self.0.push(run.clone());
        run
    }

    pub fn find(&self, job: JobRun) -> Option<Arc<RunStanding>> {
        self.0
            .iter()
            .rfind(|run| run.is_of(job) && run.job.restarts == job.restarts && run.check().is_ok())
            .cloned()
    }
}

impl RunStanding {
    /// Fails if the run is known to have been fenced.
    pub fn check(&self) -> Result<()> {
        if self.is_over.load(SeqCst) { Err(Error::Fenced) } else { Ok(()) }
    }

    /// Whether it is an earlier run of that job. One with no restart count must also have begun earlier.
    pub fn precedes(&self, job: JobRun) -> bool {
        let is_older = self.job.age.saturating_add(self.admitted.elapsed()) > job.age;
        self.is_of(job) && self.job.restarts < job.restarts && (self.job.restarts > 0 || is_older)
    }

    fn is_of(&self, job: JobRun) -> bool {
        (self.job.user, self.job.id) == (job.user, job.id)
    }

    pub fn is_allowed(&self, token: FencingToken) -> bool {
        token.0 <= self.allowed.load(SeqCst)
    }

    /// Fails unless the run may write with this token of its file. Only a new token costs a request.
    pub async fn admit_token(&self, session: &Session, file: FileId, token: FencingToken) -> Result<()> {
        if self.is_allowed(token) {
            return Ok(());
        }
        let _turn = self.asking.lock().await;
        if self.check().is_ok() && !self.is_allowed(token) {
            let call = CheckRun { file, job: self.job, token: FencingToken(self.allowed.load(SeqCst)) };
            if Box::pin(session.patient.call(call)).await? {
                self.end(file);
            } else {
                self.allowed.fetch_max(token.0, SeqCst);
            }
        }
        self.check()
    }

    fn end(&self, file: FileId) {
        if !self.is_over.swap(true, SeqCst) {
            tracing::warn!(%file, "a later run of a job has taken this file over; the earlier run's descriptors can no longer change it");
        }
    }
}

impl Session {
    /// Lets no more writes begin through this node's descriptors of the job's earlier runs, because they share a buffer with
    /// the later one. Returns whether there are any.
    pub(super) fn end_earlier_runs(&self, file: FileId, job: JobRun) -> bool {
        let state = &mut *self.state.lock();
        let runs = state.live_writer(file).into_iter().flat_map(|writer| &writer.runs.0);
        runs.filter(|run| run.precedes(job)).inspect(|run| run.end(file)).count() > 0
    }

    /// The same for the current caller's job.
    pub(crate) async fn end_callers_earlier_runs(&self, file: FileId) -> bool {
        self.written_file(file).is_some()
            && super::origin::callers_job().await.is_some_and(|job| self.end_earlier_runs(file, job))
    }
}
