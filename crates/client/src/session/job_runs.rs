//! Stops the descriptors of a Slurm job's run once a later run has taken their file over: see [`CheckRun`].
//!
//! The service knows one writer for all of a node's descriptors on a file, and those may belong to several jobs. So each run is
//! judged by itself, and the others go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use protocol::namespace::{CheckRun, JobRun, ResumeRuns};
use protocol::{FencingToken, FileId};
use tokio::time::Instant;

use super::Session;
use super::keepalive::MAX_HOLDS;
use crate::{Error, MetaLink, Result};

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
    /// Whether buffered writes of theirs were dropped, because the run was over.
    has_lost_writes: AtomicBool,
    /// Held while the service is asked, so that a node's ranks share one question.
    asking: tokio::sync::Mutex<()>,
}

impl Runs {
    /// The service has accepted an open by this run, while the file had this token.
    pub fn admit(&mut self, job: JobRun, token: FencingToken) -> Arc<RunStanding> {
        self.0.retain(|run| Arc::strong_count(run) > 1);
        let (admitted, allowed) = (Instant::now(), token.0.into());
        let (is_over, has_lost_writes, asking) = Default::default();
        let run = Arc::new(RunStanding { job, admitted, allowed, is_over, has_lost_writes, asking });
        self.0.push(run.clone());
        run
    }

    /// Each step is admitted by itself, because the service judges a silent writer by its step.
    pub fn find(&self, job: JobRun) -> Option<Arc<RunStanding>> {
        self.0.iter().rfind(|run| run.is_run(job) && run.job.step == job.step && run.check().is_ok()).cloned()
    }
}

impl RunStanding {
    /// Fails if the run is known to have been fenced.
    pub fn check(&self) -> Result<()> {
        if self.is_over.load(SeqCst) { Err(Error::Fenced) } else { Ok(()) }
    }

    /// Fails if the run's descriptors cannot vouch for the writes that have returned through them.
    pub fn check_writes(&self) -> Result<()> {
        if self.has_lost_writes.load(SeqCst) { Err(Error::Fenced) } else { Ok(()) }
    }

    pub fn lose_writes(&self) {
        self.has_lost_writes.store(true, SeqCst);
    }

    pub fn is_same_run(&self, other: &Self) -> bool {
        self.is_run(other.job)
    }

    /// Whether it is an earlier run of that job. Without start times, one with no restart count must also have begun earlier.
    pub fn precedes(&self, job: JobRun) -> bool {
        let is_older = self.job.age.saturating_add(self.admitted.elapsed()) > job.age;
        let is_sure = self.job.started.and(job.started).is_some() || self.job.restarts > 0 || is_older;
        self.is_of(job) && self.job.rank().precedes(job.rank()) && is_sure
    }

    fn is_run(&self, job: JobRun) -> bool {
        self.is_of(job) && self.job.rank() == job.rank()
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
            self.review(session, file).await?;
            self.check()?;
            self.allowed.fetch_max(token.0, SeqCst);
        }
        self.check()
    }

    /// Asks the service whether the run has been fenced.
    async fn review(&self, session: &Session, file: FileId) -> Result<()> {
        let call = CheckRun { file, job: self.job, token: FencingToken(self.allowed.load(SeqCst)) };
        if Box::pin(session.patient.call(call)).await? {
            self.end(file);
        }
        Ok(())
    }

    fn end(&self, file: FileId) {
        if !self.is_over.swap(true, SeqCst) {
            tracing::warn!(%file, "a run of a job is over, or a later run has taken this file over; its descriptors can no longer change the file");
        }
    }
}

impl Session {
    /// After a restore, and before the new lease lets any of them write: tells the service of the open runs, and ends those
    /// that are over.
    pub(super) async fn resume_runs(&self, link: &MetaLink) -> Result<()> {
        let mut runs = Vec::new();
        for (&file, open) in &self.state.lock().files {
            let all = open.writer.iter().flat_map(|writer| &writer.runs.0);
            runs.extend(all.filter(|run| run.check().is_ok()).map(|run| (file, run.clone())));
        }
        for page in runs.chunks(MAX_HOLDS) {
            let jobs = page.iter().map(|(file, run)| {
                (*file, JobRun { age: run.job.age.saturating_add(run.admitted.elapsed()), ..run.job })
            });
            let call = ResumeRuns(jobs.collect());
            let are_over = link.call(call).await??;
            page.iter()
                .zip(are_over)
                .filter(|&(_, is_over)| is_over)
                .for_each(|((file, run), _)| run.end(*file));
        }
        Ok(())
    }

    /// Ends the runs that have been fenced unawares. Call it before an exclusive permit is used, because reads would then see
    /// their buffered writes, which can never be stored.
    pub(super) async fn review_runs(&self, file: FileId) -> Result<()> {
        let runs = self.state.lock().live_writer(file).map(|writer| writer.runs.0.clone());
        for run in runs.unwrap_or_default() {
            run.review(self, file).await?;
        }
        Ok(())
    }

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
            && matches!(super::origin::callers_job().await, Ok(Some(job)) if self.end_earlier_runs(file, job))
    }
}
