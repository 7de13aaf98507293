//! The session's work in the background: renewing the lease, and telling the service what was let go.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use futures::future::join_all;
use protocol::history::Era;
use protocol::namespace::{
    BeginLease, CloseAndReport, Declare, EndLease, LeaseError, LeaseId, RenewLease, Retake, Term,
};
use protocol::{FencingToken, FileId};
use tokio::time::{sleep, timeout};

use super::{Moment, Session, State};
use crate::{MetaLink, Result};

/// Closes are gathered for this long, so that a stream of small files shares a commit.
pub(super) const CLOSE_DELAY: Duration = Duration::from_millis(100);
/// A report of usage waits this long for this client's closes, and then goes without them.
const CLOSE_REPORT_WAIT_MAX: Duration = Duration::from_millis(500);
/// The most holds that one request takes or closes.
pub(super) const MAX_HOLDS: usize = 4096;
/// The pause after an error that the link does not retry by itself, such as a wrong key.
pub(super) const PAUSE: Duration = Duration::from_secs(1);
/// How long a client that is ending tries to give its lease back. It covers an election.
pub(super) const FAREWELL: Duration = Duration::from_secs(5);

/// Which claim a leader has answered.
#[derive(Clone, Copy)]
pub(super) struct Declared {
    lease: LeaseId,
    term: Term,
    serial: u64,
}

impl Session {
    /// Runs for the life of the client, or until it is evicted.
    pub async fn keep(self: &Arc<Self>) {
        tokio::select! {
            biased;
            _ = self.meta.identity().evicted() => {}
            () = self.work() => {}
        }
        self.submit_to_eviction().await;
    }

    async fn work(self: &Arc<Self>) {
        futures::join!(
            self.keep_lease(),
            self.keep_name_cache(),
            self.expire_spares(),
            self.send_confirmations(),
            self.send_closes(),
            self.send_claims(),
            self.follow_quotas(),
            self.send_reads(),
            self.send_revocations(),
            self.answer_doubts(),
            self.date_losses(),
            self.follow_notices()
        );
    }

    /// Gives the lease back, so that nobody has to wait for it to lapse. [`Session::keep`] must have stopped.
    ///
    /// If a change under a lock has no outcome, the lease is left to lapse instead, because only a lapse fences.
    pub async fn end(&self) -> Result<()> {
        self.name_cache.follow(None).await;
        let lease = {
            let state = &mut *self.state.lock();
            state.files.values().flat_map(|open| &open.writer).for_each(|writer| writer.end());
            let is_in_doubt = state.files.values().any(|open| open.holdings.must_wait());
            self.lose_lease(state).filter(|_| !is_in_doubt)
        };
        let link = self.meta.with_deadline(Some(FAREWELL));
        self.end_all_grants(&link).await?;
        let Some(lease) = lease else { return Ok(()) };
        link.in_time(self.report_losses(&link)).await??;
        // The end of the lease would close them too, but their sizes would be lost.
        let closed = mem::take(&mut self.state.lock().closed);
        for holds in closed.chunks(MAX_HOLDS) {
            link.call(CloseAndReport::new(lease, holds.iter().cloned())).await??;
        }
        link.call(EndLease(lease)).await??;
        self.note_farewell();
        Ok(())
    }

    /// Takes a new lease, with a hold on each file that is open here.
    pub(super) async fn take_lease(&self, link: &MetaLink) -> Result<()> {
        self.fence_merges(link).await?;
        if self.stream_memory.is_some() {
            link.call(protocol::namespace::AnnounceWriteBehind).await??;
        }
        let holds: Vec<_> = {
            let mut state = self.state.lock();
            state.closed.clear();
            state.files.iter().map(|(&id, open)| (open.hold, id)).collect()
        };
        let (sent, mut pages) = (Moment::now(&self.servers), holds.chunks(MAX_HOLDS).map(<[_]>::to_vec));
        let lease = link.call(BeginLease { holds: pages.next().unwrap_or_default() }).await??;
        for holds in pages {
            link.call(Retake { lease, holds }).await??;
        }
        self.resume_writers(link, lease).await?;
        self.introduce(link, lease).await?;
        self.report_losses(link).await?;
        let regained = self.regain_locks(link, lease).await?;
        let state = &mut *self.state.lock();
        self.note_regained(state, regained);
        self.end_gap(state);
        state.lease = Some(lease);
        self.note_stood(state, lease, FencingToken(Era::of_counter(lease.0).base()));
        self.note_vouched(state, lease, sent);
        Ok(())
    }

    /// Sees to it that an open file has its hold. One that a restore had forgotten got none with the new lease.
    pub(crate) async fn retake_hold(&self, file: FileId) -> Result<()> {
        loop {
            let lease = self.in_time(self.until(|state| state.lease)).await?;
            let holds = Vec::from_iter(self.state.lock().files.get(&file).map(|open| (open.hold, file)));
            match self.meta.call(Retake { lease, holds }).await? {
                Err(protocol::namespace::Refusal::Lapsed) => self.note_lapse(lease),
                answer => return Ok(answer?),
            }
        }
    }

    /// Takes note of a leader. From here on, grants by earlier ones are ignored.
    pub(super) fn enter(&self, term: Term) {
        let mut state = self.state.lock();
        state.term = state.term.max(term);
    }

    /// Any call may be the first to hear of it, for the renewal can be stuck on a connection that has died.
    pub fn note_lapse(&self, lease: LeaseId) {
        let mut state = self.state.lock();
        if state.lease == Some(lease) {
            tracing::warn!(rare = Cue::ClientOutlivedItsLease.text(), "the lease lapsed; its locks are lost");
            self.lose_lease(&mut state);
        }
    }

    async fn keep_lease(&self) {
        let mut reclaimed = None;
        loop {
            let lease = self.state.lock().lease;
            let step = match lease {
                Some(lease) => tokio::select! {
                    biased;
                    () = self.until(|state| state.lease.is_none().then_some(())) => Ok(()),
                    renewed = self.renew(lease, &mut reclaimed) => renewed,
                },
                None => self.take_lease(&self.patient).await,
            };
            if let Err(error) = step {
                tracing::warn!(%error, "cannot renew the lease");
                sleep(PAUSE).await;
            }
        }
    }

    /// `reclaimed` is the term whose leader is known to have all this client's claims.
    async fn renew(&self, lease: LeaseId, reclaimed: &mut Option<Term>) -> Result<()> {
        let renewal = self.state.lock().renewal(lease, *reclaimed);
        let (term, sent) = (renewal.term, Moment::now(&self.servers));
        self.name_cache.follow(Some((lease, term))).await;
        let (report, mount) = (self.inode_leases.report(lease, term), self.mount_report(term));
        let last_timeline = mount.as_ref().and_then(|it| Some(it.timelines.last()?.serial));
        let reply = tokio::select! {
            biased;
            reply = self.patient.call(RenewLease { report: report.clone(), mount, ..renewal }) => reply?,
            () = self.inode_leases.outgrow(&report) => return Ok(()),
        };
        match reply {
            Ok((position, recalls, revision)) => {
                self.inode_leases.note_reply(&self.host, &report, recalls);
                last_timeline
                    .into_iter()
                    .for_each(|serial| self.timelines.lock().note_delivered(term, serial));
                *reclaimed = Some(term);
                let state = &mut *self.state.lock();
                self.note_stood(state, lease, position);
                self.quotas.note_renewal(state, revision);
                self.note_vouched(state, lease, sent);
            }
            Err(LeaseError::NewTerm(term)) => self.enter(term),
            Err(LeaseError::Lapsed | LeaseError::NotOpen) => self.note_lapse(lease),
        }
        Ok(())
    }

    pub(super) fn lose_lease(&self, state: &mut State) -> Option<LeaseId> {
        // An evicted mount refuses every change anyway, whoever closes what.
        if self.meta.identity().check().is_ok() {
            state.evict_holders();
        }
        state.files.values_mut().for_each(|open| open.holdings.lose());
        let spoilt = state.files.iter().filter(|(_, open)| open.buffer.lose_lease());
        let spoilt = Vec::from_iter(spoilt.map(|(&id, _)| id));
        spoilt.iter().for_each(|&id| state.note_spoilt(id));
        if state.permits.is_listening {
            // The service doubts every file that had a permit, until a report leaves it out.
            let unsent = state.files.iter().filter(|(_, open)| !open.buffer.is_empty()).map(|(id, _)| id);
            state.report_later(Vec::from_iter(unsent.chain(&spoilt).copied()));
        }
        Self::lose_permits(state);
        self.lease_news.notify_waiters();
        state.lapsed = state.lease;
        state.lease.take()
    }

    /// Waits a short while for the service to hear of every close that has returned.
    pub async fn report_closes(&self) {
        let reported = async {
            if let Some(await_releases) = self.releases.get() {
                await_releases().await;
            }
            let (waiter, sent) = tokio::sync::oneshot::channel();
            {
                let waiters = &mut self.state.lock().close_waiters;
                waiters.retain(|earlier| !earlier.is_closed());
                waiters.push(waiter);
            }
            self.closes_due.notify_one();
            self.closes_urgent.notify_one();
            let _is_dropped = sent.await;
        };
        let _is_late = timeout(CLOSE_REPORT_WAIT_MAX, reported).await;
    }

    async fn send_closes(&self) {
        loop {
            self.closes_due.notified().await;
            let _delay_is_over = timeout(CLOSE_DELAY, self.closes_urgent.notified()).await;
            let (lease, closed, _waiters) = self
                .until(|state| {
                    Some((state.lease?, mem::take(&mut state.closed), mem::take(&mut state.close_waiters)))
                })
                .await;
            if let Err(error) = self.report_losses(&self.patient).await {
                tracing::warn!(%error, "cannot tell other nodes of lost writes");
            }
            for holds in closed.chunks(MAX_HOLDS) {
                // A lease that has lapsed has no holds left to close.
                if let Err(error) = self.patient.call(CloseAndReport::new(lease, holds.iter().cloned())).await
                {
                    tracing::warn!(%error, "cannot close files; they stay open until the lease ends");
                }
            }
        }
    }

    async fn send_claims(&self) {
        loop {
            self.claims_due.notified().await;
            let files = mem::take(&mut self.state.lock().undeclared);
            for declared in join_all(files.into_iter().map(|file| self.declare(&self.patient, file))).await {
                if let Err(error) = declared {
                    tracing::warn!(%error, "cannot release locks; they stay until the file is closed");
                }
            }
        }
    }

    /// Tells the leader this client's claim on a file. With no lease or no hold, there is nothing to tell.
    ///
    /// One claim is on its way at a time, and it serves all who called before it was made. A claim lists every wish, so
    /// if each of n waiters sent its own, n² wishes would queue ahead of the lease's renewal.
    pub(super) async fn declare(&self, link: &MetaLink, file: FileId) -> Result<()> {
        let (called, declared) = {
            let state = self.state.lock();
            // After the last close the claim is empty, and the service must hear that too.
            (state.counter, state.files.get(&file).map(|open| open.declared.clone()).unwrap_or_default())
        };
        let declare = async {
            let mut declared = declared.lock().await;
            loop {
                let (declaration, sent) = {
                    let mut state = self.state.lock();
                    let is_told = |last: Declared| {
                        (Some(last.lease), last.term) == (state.lease, state.term) && last.serial > called
                    };
                    if declared.is_some_and(is_told) {
                        return Ok(());
                    }
                    let Some(declaration) = state.declaration(file) else { return Ok(()) };
                    let (lease, term, serial) =
                        (declaration.lease, declaration.term, declaration.claim.serial);
                    (declaration, Declared { lease, term, serial })
                };
                match self.patient.call(declaration).await? {
                    Err(LeaseError::NewTerm(term)) => self.enter(term),
                    Ok(_) | Err(LeaseError::Lapsed | LeaseError::NotOpen) => {
                        *declared = Some(sent);
                        return Ok(());
                    }
                }
            }
        };
        link.in_time(declare).await?
    }
}

impl State {
    pub(super) fn declaration(&mut self, file: FileId) -> Option<Declare> {
        Some(Declare { lease: self.lease?, term: self.term, claim: self.claim(file), awaited: None })
    }

    fn renewal(&mut self, lease: LeaseId, reclaimed: Option<Term>) -> RenewLease {
        let reclaim = (reclaimed != Some(self.term)).then(|| {
            let locked = self.files.iter().filter(|(_, open)| open.holdings.len() > 0);
            let locked: Vec<FileId> = locked.map(|(&id, _)| id).collect();
            locked.into_iter().map(|file| self.claim(file)).collect()
        });
        RenewLease {
            lease,
            term: self.term,
            stood_at: self.stood_at,
            reclaim,
            report: Default::default(),
            mount: None,
        }
    }
}
