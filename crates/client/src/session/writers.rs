//! This client's writers, and whether each may still change its file: see [`protocol::namespace::BeginWriting`].
//!
//! `State::stood_at` is the last position in the service's history at which the lease is known to have stood. A writer
//! that is not fenced may use any token up to there. So that position rises under a new lease only after every writer has
//! been resumed or fenced.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use cue::Cue;
use parking_lot::Mutex;
use protocol::allocation::WriterReport;
use protocol::history::Era;
use protocol::namespace::{
    Attributes, BeginWriting, Credentials, Describe, EndAndReport, EndWriting, Headrooms, Hold, HoldId,
    JobRun, LeaseId, Refusal, ResumeWriting,
};
use protocol::{FencingToken, FileId};
use tokio::time::timeout;

use super::keepalive::MAX_HOLDS;
use super::set_id::SetIdBits;
use super::shared_calls::TURNS_IN_DEADLINE;
use super::{Descriptor, Handle, Session, State};
use crate::{Error, MetaLink, Result};

/// How many ended writers are remembered, for a `stat` that comes before the service has heard of them.
const ENDED_WRITERS_MAX: usize = 256;

/// Who may share a new writer: the file, the job's user, id, restart count and step, and whether the open only appends.
pub(super) type WriterKey = (FileId, Option<(u32, u64, u64, Option<u64>)>, bool);

/// The write descriptors of one file, as the service knows them.
pub(super) struct Writer {
    pub hold: Hold,
    descriptors: BTreeSet<Descriptor>,
    pub standing: Arc<Standing>,
    pub runs: super::job_runs::Runs,
    /// Whether the service has admitted an open that can do more than append. Until then nobody has been fenced for this writer.
    may_overwrite: bool,
}

/// Whether a writer has been fenced. Its descriptors keep this after the file has got a new writer.
#[derive(Default)]
pub(super) struct Standing {
    is_fenced: AtomicBool,
    /// Whether its last descriptor has been closed, or its inode is gone.
    pub has_ended: AtomicBool,
    /// Whether it has begun any change.
    pub has_changed: AtomicBool,
    /// Whether a fence has kept out writes that it had buffered under a claim.
    pub has_lost_writes: AtomicBool,
    /// The parts of the service's history that a restore has forgotten since the writer's lease last stood. Only the
    /// storage servers know of a token from there.
    forgotten: Mutex<Vec<Range<FencingToken>>>,
    pub set_id: Mutex<SetIdBits>,
    /// Whether it was opened on a file that may lack writes, and has begun no change since.
    pub owes_rewrite_report: AtomicBool,
    /// Whether it has been synced in that state.
    pub has_synced_unchanged: AtomicBool,
    /// The file's token when the writer began. A truncate may raise the one that its writes carry.
    pub first_token: FencingToken,
    /// The streams that had open claims with a lower token.
    pub earlier_streams: tokio::sync::OnceCell<Vec<data::EarlierStream>>,
}

impl Writer {
    /// A clone of a descriptor's `File` may outlive it. No write may begin through that once the service is told of the end.
    pub fn end(&self) {
        self.standing.has_ended.store(true, SeqCst);
    }

    fn is_live(&self) -> bool {
        !self.standing.is_fenced.load(SeqCst)
    }
}

impl Standing {
    /// Fails if the writer has been fenced, or if this token of its file shows so.
    pub fn check(&self, token: FencingToken) -> Result<()> {
        if token > FencingToken::default() && self.forgotten.lock().iter().any(|part| part.contains(&token)) {
            self.is_fenced.store(true, SeqCst);
        }
        if self.is_fenced.load(SeqCst) { Err(Error::Fenced) } else { Ok(()) }
    }
}

impl State {
    /// The file's writer, unless it has none or that has been fenced.
    pub(super) fn live_writer(&mut self, file: FileId) -> Option<&mut Writer> {
        self.files.get_mut(&file)?.writer.as_mut().filter(|writer| writer.is_live())
    }
}

impl Session {
    /// Takes note that `lease` stood at a position in the service's history.
    pub(super) fn note_stood(&self, state: &mut State, lease: LeaseId, position: FencingToken) {
        if state.lease == Some(lease) && position > state.stood_at {
            state.stood_at = position;
            self.lease_news.notify_waiters();
        }
    }

    /// Waits until a lease of this client is known to have stood since `token` was given out, and since the last restore that
    /// the storage servers have shown. A restore can fence a writer too, by making its file immutable or set-id again.
    pub(super) async fn outlast_token(&self, token: FencingToken) {
        let token = token.max(FencingToken(self.servers.era().base()));
        self.until(|state| {
            if state.stood_at >= token {
                return Some(());
            }
            self.confirmation_due.notify_one();
            None
        })
        .await
    }

    /// Moves the writers to a new lease, before it is put to any other use.
    pub(super) async fn resume_writers(&self, link: &MetaLink, lease: LeaseId) -> Result<()> {
        let (stood_at, writers) = {
            let state = self.state.lock();
            let writers = state.files.iter().filter_map(|(&id, open)| {
                Some((open.writer.as_ref().filter(|writer| writer.is_live())?.hold, id))
            });
            (state.stood_at, Vec::from_iter(writers))
        };
        let era_began = FencingToken(Era::of_counter(lease.0).base());
        for page in writers.chunks(MAX_HOLDS) {
            let fenced = link.call(ResumeWriting { lease, stood_at, writers: page.to_vec() }).await??;
            let (fenced, mut gone) = (BTreeSet::from_iter(fenced), BTreeSet::new());
            for &(_, file) in page.iter().filter(|(earlier, _)| fenced.contains(&earlier.id)) {
                gone.extend(
                    matches!(link.call(Describe(file)).await, Ok(Err(Refusal::NotFound))).then_some(file),
                );
            }
            let state = &mut *self.state.lock();
            for &(earlier, file) in page {
                let Some(writer) = state.files.get_mut(&file).and_then(|open| open.writer.as_mut()) else {
                    continue;
                };
                writer.hold.lease = lease;
                if earlier.lease.0 < era_began.0 {
                    writer.standing.forgotten.lock().push(FencingToken(stood_at.0 + 1)..era_began);
                }
                if gone.contains(&file) {
                    // Its changes then fail with ESTALE, which tells the program to look the name up again.
                    writer.end();
                }
                if fenced.contains(&earlier.id) {
                    tracing::warn!(rare = Cue::WriterFenced.text(), %file, "this file is gone, or another job has taken it over; the descriptors that were open here can no longer change it");
                    writer.standing.is_fenced.store(true, SeqCst);
                }
            }
        }
        if stood_at < era_began {
            Box::pin(self.resume_runs(link)).await?;
        }
        Ok(())
    }

    /// Takes a closed descriptor from its writer, and ends that if it was the last. Then it closes the file, if that is unused.
    pub(super) fn leave_writer(self: &Arc<Self>, state: &mut State, file: FileId, descriptor: Descriptor) {
        let Some(open) = state.files.get_mut(&file) else { return };
        let is_last = |it: &mut Writer| it.descriptors.remove(&descriptor) && it.descriptors.is_empty();
        let (writer, own) = (open.writer.take_if(is_last), open.hold);
        writer.iter().for_each(Writer::end);
        let written = open.buffer.is_empty().then(|| open.file.all_written()).flatten();
        self.close_if_unused(state, file);
        if let Some(writer) = writer {
            self.end_writer(state, file, own, writer.hold.id, written);
        }
    }

    /// At least the bytes that a writer has written, if it is this client's and has no write unfinished.
    pub(crate) fn bytes_written_by(&self, file: FileId, writer: Hold) -> Option<u64> {
        let state = &mut *self.state.lock();
        if state.lease != Some(writer.lease) {
            return None;
        }
        if state.live_writer(file).is_some_and(|live| live.hold == writer) {
            let open = state.files.get(&file).filter(|open| open.buffer.is_empty())?;
            return Some(open.file.all_written()?.footprint.bytes);
        }
        // A later writer may have begun since the service named this one.
        state.live_writer(file).is_none().then_some(())?;
        state.ended_writers.iter().find(|(id, _)| *id == writer.id).map(|&(_, bytes)| bytes)
    }

    /// A writer that is the file's `own` hold needs a request only if the file stays open.
    fn end_writer(
        self: &Arc<Self>,
        state: &mut State,
        file: FileId,
        own: HoldId,
        id: HoldId,
        written: Option<WriterReport>,
    ) {
        self.quotas.end_writer(file);
        self.name_cache.end_writer(file, id, written.as_ref());
        if let Some(report) = &written {
            state.ended_writers.push_front((id, report.footprint.bytes));
            state.ended_writers.truncate(ENDED_WRITERS_MAX);
        }
        if id != own {
            self.close_later(state, id, written);
        } else if state.files.contains_key(&file) {
            let session = self.clone();
            self.host.detach(async move {
                let lease = session.until(|state| state.lease).await;
                let (written, footprint) = written.map(|report| (report.written, report.footprint)).unzip();
let end = EndAndReport(EndWriting { file, writer: Hold { lease, id }, written }, footprint);
                if let Err(error) = session.patient.call(end).await {
                    tracing::warn!(%error, %file, "this node counts as a writer of the file until it is closed here");
                }
            });
        }
    }

    /// The service has made `hold` a writer of a file that is open here, and has no other that is live.
    pub(super) fn add_writer(
        self: &Arc<Self>,
        state: &mut State,
        file: FileId,
        hold: Hold,
        (token, attributes, headrooms): (FencingToken, Attributes, Headrooms),
    ) {
        self.note_stood(state, hold.lease, token);
        let Some(open) = state.files.get_mut(&file) else { return };
        open.file.note_opened_with(token);
        open.has_had_writer = true;
        let standing = Arc::new(Standing { first_token: token, ..Standing::default() });
        let (descriptors, runs) = Default::default();
        let writer =
            Writer { hold, descriptors, standing, runs, may_overwrite: !super::origin::only_appends() };
        writer.standing.set_id.lock().learn(attributes);
        if let (own, Some(fenced)) = (open.hold, open.writer.replace(writer)) {
            self.end_writer(state, file, own, fenced.hold.id, None);
        }
        self.quotas.begin_writer(file, &headrooms);
    }
}

impl Handle {
    /// Makes this descriptor one of its file's writer, and registers that first if need be. With `must_ask` it asks the
    /// service even if there is a writer to join, so that the service can refuse this caller.
    ///
    /// It also asks for the first descriptor of a job's step, and for the first that can do more than append, unless the service
    /// has just `admitted` the caller with that token.
    pub(crate) async fn become_writer(
        &self,
        mut must_ask: bool,
        mut admitted: Option<FencingToken>,
    ) -> Result<()> {
        let (session, file) = (&self.0.watch.session, self.id());
        let job = Box::pin(super::origin::callers_job()).await?;
        if job
            .is_some_and(|job| session.end_earlier_runs(file, job) || self.0.watch.buffer.has_run_before(job))
        {
            // The fence would make those writes fail, and the new run's with them.
            self.0.watch.buffer.drain().await?;
        }
        // A new descriptor must not join a writer that has been fenced unawares.
        let earlier = session.state.lock().live_writer(file).map(|writer| writer.standing.clone());
        if let Some(earlier) = earlier {
            let _now_known = earlier.check(self.forgotten_token(&earlier).await?);
        }
        // An open makes no writer if the file's other writers are slow to answer. The node's ranks then all come here together, and
        // the first registers a writer for the rest. A rank never waits for another job's, which may have to outlast a silent node.
        let mut turn = None;
        if !must_ask && admitted.is_none() {
            let key = (
                file,
                job.map(|job| (job.user, job.id, job.restarts, job.step)),
                super::origin::only_appends(),
            );
            let first = timeout(session.deadline / TURNS_IN_DEADLINE, session.writer_turns.take_turn(key));
            turn = Box::pin(first).await.ok();
        }
        let mut may_have_fenced = false;
        while std::mem::take(&mut must_ask)
            || !self.join_writer(&mut session.state.lock(), job, admitted.take())
        {
            let mut reservation = session.reserve_hold().await?;
            let writer = reservation.hold;
            match session.call(&Credentials::ROOT, BeginWriting { file, writer }).await? {
                Ok(registered) => {
                    admitted = Some(registered.0);
                    may_have_fenced = registered.0 > FencingToken::default();
                    let state = &mut *session.state.lock();
                    // If another open came first, the reservation stays in doubt, and so is closed.
                    if state.lease == Some(writer.lease) && state.live_writer(file).is_none() {
                        reservation.in_doubt = false;
                        session.add_writer(state, file, writer, registered);
                    }
                }
                Err(refusal) => {
                    reservation.refused(&refusal);
                    if refusal != Refusal::Lapsed {
                        return Err(refusal.into());
                    }
                }
            }
        }
        drop(turn);
        // The open may have waited for the lapse that has lost the writes.
        if may_have_fenced && let Ok(inode) = Box::pin(session.meta.call(Describe(file))).await? {
            self.note_losses(&inode);
        }
        if session.state.lock().files.get(&file).is_some_and(|open| open.may_lack_writes) {
            self.0.watch.standing.get().inspect(|standing| standing.owes_rewrite_report.store(true, SeqCst));
        }
        Ok(())
    }

    fn join_writer(&self, state: &mut State, job: Option<JobRun>, admitted: Option<FencingToken>) -> bool {
        let Some(writer) = state.live_writer(self.id()) else { return false };
        if !writer.may_overwrite && !super::origin::only_appends() {
            if admitted.is_none() {
                return false;
            }
            writer.may_overwrite = true;
        }
        if let Some(job) = job {
            let admitted = admitted.map(|token| writer.runs.admit(job, token));
            let Some(run) = admitted.or_else(|| writer.runs.find(job)) else { return false };
            self.0.watch.run.get_or_init(|| run);
        }
        writer.descriptors.insert(self.0.watch.descriptor);
        self.0.watch.standing.get_or_init(|| writer.standing.clone());
        true
    }

    /// Fails if this descriptor has been fenced. The caller must have read the lease first, and send its request under that.
    pub(crate) async fn check_not_fenced(&self) -> Result<()> {
        let watch = &self.0.watch;
        watch.check_token(self.token())?;
        match watch.standing.get() {
            Some(standing) => watch.check_token(self.forgotten_token(standing).await?),
            None => Ok(()),
        }
    }

    /// The storage servers' token of the file, if a restore may have forgotten one that fences this writer.
    async fn forgotten_token(&self, standing: &Standing) -> Result<FencingToken> {
        if standing.forgotten.lock().is_empty() {
            return Ok(FencingToken::default());
        }
        Box::pin(self.servers().token(self.id(), self.layout().first_group())).await
    }
}
