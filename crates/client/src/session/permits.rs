//! This client's permits to buffer writes: see [`protocol::namespace::Permit`].
//!
//! The service knows one hold for all of a file's descriptors here. When their use of the file changes, or the service
//! recalls or offers a permit, one task for that file drains the buffer and sends an [`Exchange`]. The task runs to its
//! end even if the caller gives up, so a file never has two exchanges under way.
//!
//! Unbuffered files take no part in any of this.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use cue::Cue;
use protocol::namespace::{
    Access, AwaitNotices, AwaitRecall, Body, Describe, Exchange, Grant, Hold, HoldId, Inode, Intent,
    LEASE_TIME, Notices, Permit, PermitId, Refusal, Usage,
};
use protocol::{FileId, Sabotage, sabotaged};
use tokio::time::{sleep, timeout};

use super::{Buffer, Buffering, Descriptor, Handle, OpenFile, Session, State};
use crate::session::keepalive::PAUSE;
use crate::{Error, Options, Result};

/// How many opens of one user wait at the leader at once. They may wait for a whole lease, and must not fill the connection
/// that carries other users' requests and the renewals.
pub(super) const RECALLS_PER_USER_MAX: usize = 256;

/// What the client knows about its permit on one buffered file.
#[derive(Default)]
pub(super) struct FilePermit {
    writers: BTreeSet<Descriptor>,
    held: Option<PermitId>,
    /// Whether the service has answered a request for a permit, and has made no offer since.
    has_asked: bool,
    /// Whether a process has been given a capability. Its reads and writes would go past the buffer. Also set by
    /// [`Handle::end_buffering`].
    has_guests: bool,
    is_exchanging: bool,
}

/// What the client knows about all its permits.
#[derive(Default)]
pub(super) struct Permits {
    /// Whether to listen for notices. A client that never opens a buffered file sends no such request.
    pub is_listening: bool,
    /// The recalls in the last notices. One of them may name a permit whose grant has yet to arrive.
    recalled: BTreeSet<PermitId>,
    /// The files on which a permit was denied, newest first.
    denied: Vec<FileId>,
}

/// What the service has answered to an open of a buffered file.
#[derive(Clone, Copy)]
pub(crate) struct Granted {
    pub usage: Usage,
    pub grant: Grant,
}

impl FilePermit {
    fn wants_permit(&self) -> bool {
        !self.writers.is_empty() && !self.has_guests
    }

    fn needs_exchange(&self, recalled: &BTreeSet<PermitId>) -> bool {
        match self.held {
            Some(id) => recalled.contains(&id) || self.has_guests,
            None => self.wants_permit() && !self.has_asked,
        }
    }

    /// Whether an open for writing may return.
    fn is_ready(&self) -> bool {
        self.has_asked || !self.wants_permit()
    }

    pub fn close(&mut self, descriptor: Descriptor) {
        self.writers.remove(&descriptor);
    }

    /// Whether a process may go straight to the servers. If so, the file is not buffered here until it has been closed.
    pub fn admit_guest(&mut self) -> bool {
        self.has_guests |= self.held.is_none() && !self.is_exchanging;
        self.has_guests
    }
}

impl State {
    fn permit_of(&mut self, file: FileId) -> Option<&mut FilePermit> {
        self.files.get_mut(&file)?.permit.as_mut()
    }

    /// `None` if the file has been closed since, even if it is open again.
    fn permit_under(&mut self, file: FileId, hold: HoldId) -> Option<&mut FilePermit> {
        self.files.get_mut(&file).filter(|open| open.hold == hold)?.permit.as_mut()
    }

    fn notice_request(&mut self) -> Option<AwaitNotices> {
        let lease = self.lease.filter(|_| self.permits.is_listening)?;
        let mut wanted = mem::take(&mut self.permits.denied);
        wanted.retain(|&file| {
            let Some(permit) = self.permit_of(file).filter(|permit| permit.held.is_none()) else {
                return false;
            };
            // The next writer asks again, because nobody will be listening for an offer.
            permit.has_asked &= permit.wants_permit();
            permit.wants_permit()
        });
        self.permits.denied.clone_from(&wanted);
        Some(AwaitNotices { lease, heard: self.permits.recalled.iter().copied().collect(), wanted })
    }
}

impl Session {
    /// What an open for `access` tells the service.
    pub fn intent(&self, access: Access, options: &Options) -> Intent {
        let wanted = access.includes(Access::WRITE).then(|| PermitId(self.state.lock().next()));
        Intent {
            wanted,
            buffered_mount: options.buffered,
            disjoint_mount: false,
            is_writer: wanted.is_some(),
        }
    }

    /// Waits until the permits that this client's hold conflicts with have ended. Returns whether the file may then lack writes.
    pub async fn await_recall(&self, file: FileId, user: u32) -> Result<bool> {
        let recall = async {
            let _slot = self.recall_slots.acquire(user).await;
            self.patient.call(AwaitRecall(file)).await
        };
        Ok(!sabotaged(Sabotage::OpenWithoutRecall) && self.despite_a_lapse(recall).await??)
    }

    /// Bounds a wait for a recall. It outlasts the lease of a holder that has died, however short the deadline is,
    /// because one dead node must not make the calls of others fail. Beyond that, it takes two deadlines at most.
    pub async fn despite_a_lapse<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let lapse = LEASE_TIME * 2;
        let limit = self.deadline.saturating_add(self.deadline.min(lapse)).max(lapse);
        timeout(link::deadline::shortened(limit), wait).await.map_err(|_| {
            tracing::warn!("gave up waiting for other nodes to answer a recall");
            Error::Unavailable
        })
    }

    /// Acts on the answer to the open that has just added `file` to the state.
    pub(super) fn begin_permit(self: &Arc<Self>, state: &mut State, file: FileId, granted: Granted) {
        let Granted { usage, grant } = granted;
        let Some(open) = state.files.get_mut(&file) else { return };
        open.permit = Some(FilePermit::default());
        // An open that had to wait has been given nothing, so it asks again at once.
        if grant != Grant::AfterRecall {
            self.accept(state, file, usage, grant);
        }
        self.review_permit(state, file);
    }

    /// Starts the file's exchanges, if one is due. Call it after anything that could make one due.
    pub(super) fn review_permit(self: &Arc<Self>, state: &mut State, file: FileId) {
        let Some(OpenFile { permit: Some(permit), hold, buffer, .. }) = state.files.get_mut(&file) else {
            return;
        };
        if permit.needs_exchange(&state.permits.recalled) && !mem::replace(&mut permit.is_exchanging, true) {
            self.host.detach(self.clone().run_exchanges(file, *hold, buffer.clone()));
        }
    }

    /// The lease is gone, and its permits with it. The next lease takes each hold as a reader's.
    pub(super) fn lose_permits(state: &mut State) {
        state.permits.recalled.clear();
        for permit in state.files.values_mut().filter_map(|open| open.permit.as_mut()) {
            (permit.held, permit.has_asked) = (None, false);
        }
    }

    /// Listens for recalls and offers, for the life of the client.
    pub(super) async fn follow_notices(self: &Arc<Self>) {
        let mut last_lease = None;
        loop {
            let outdated = self.notices_due.notified();
            let request = self.until(State::notice_request).await;
            let lease = request.lease;
            if last_lease.replace(lease) != Some(lease) {
                let state = &mut *self.state.lock();
                for file in Vec::from_iter(state.files.keys().copied()) {
                    self.review_permit(state, file);
                }
            }
            let notices = tokio::select! {
                biased;
                () = self.until(|state| (state.lease != Some(lease)).then_some(())) => continue,
                notices = self.patient.call(request) => notices,
                () = outdated => continue,
            };
            match notices {
                Ok(notices) => self.act_on(notices),
                Err(error) => {
                    tracing::warn!(%error, "cannot listen for recalls of permits to buffer");
                    sleep(PAUSE).await;
                }
            }
        }
    }

    fn act_on(self: &Arc<Self>, Notices { recalls, offers }: Notices) {
        let state = &mut *self.state.lock();
        state.permits.recalled = recalls.iter().map(|&(_, id)| id).collect();
        for (file, _) in recalls {
            self.review_permit(state, file);
        }
        if !state.permits.recalled.is_empty() && !state.closed.is_empty() {
            // The permit may belong to a hold whose close is being held back.
            self.closes_urgent.notify_one();
        }
        state.permits.denied.retain(|file| !offers.contains(file));
        for file in offers {
            tracing::debug!(rare = Cue::PermitOfferedAfterADenial.text(), %file);
            // An offer may have crossed a grant.
            state.permit_of(file).into_iter().for_each(|permit| permit.has_asked &= permit.held.is_some());
            self.review_permit(state, file);
        }
    }

    /// Takes note of a grant or a denial.
    fn accept(self: &Arc<Self>, state: &mut State, file: FileId, usage: Usage, grant: Grant) {
        let Some(id) = usage.wanted else { return };
        let Some(OpenFile { permit: Some(permit), buffer, .. }) = state.files.get_mut(&file) else {
            return;
        };
        permit.has_asked = true;
        if let Grant::Permit(granted) = grant {
            permit.held = Some(id);
            buffer.set_buffering(match granted {
                Permit::WriteOnly => Buffering::None,
                Permit::Exclusive => Buffering::Exclusive,
            });
        } else {
            state.permits.denied.retain(|&other| other != file);
            state.permits.denied.insert(0, file);
            state.permits.denied.truncate(AwaitNotices::MAX_WANTED);
            self.notices_due.notify_waiters();
        }
        if !mem::replace(&mut state.permits.is_listening, true) {
            self.lease_news.notify_waiters();
        }
    }

    async fn run_exchanges(self: Arc<Self>, file: FileId, hold: HoldId, buffer: Arc<Buffer>) {
        loop {
            {
                let state = &mut *self.state.lock();
                let open = state.files.get_mut(&file).filter(|open| open.hold == hold);
                let Some(permit) = open.and_then(|open| open.permit.as_mut()) else { return };
                permit.is_exchanging = permit.needs_exchange(&state.permits.recalled);
                if !permit.is_exchanging {
                    return;
                }
            }
            buffer.set_buffering(Buffering::None);
            if let Err(error) = buffer.drain().await {
                tracing::debug!(%error, %file, "a permit is exchanged beside a stream, which its claims protect");
            }
            // The service has the permit until an exchange succeeds or the lease ends.
            while let Err(error) = self.exchange(file, hold).await {
                tracing::warn!(%error, %file, "cannot exchange a permit to buffer");
                sleep(PAUSE).await;
            }
            self.lease_news.notify_waiters();
        }
    }

    async fn exchange(self: &Arc<Self>, file: FileId, hold: HoldId) -> Result<()> {
        self.report_losses(&self.patient).await?;
        let lease = self.until(|state| state.lease).await;
        let usage = {
            let state = &mut *self.state.lock();
            let id = PermitId(state.next());
            let Some(permit) = state.permit_under(file, hold) else { return Ok(()) };
            let usage = Usage { write_only: false, wanted: permit.wants_permit().then_some(id) };
            permit.held = None;
            permit.has_asked &= usage.wanted.is_some();
            usage
        };
        let grant = match self.patient.call(Exchange { file, hold: Hold { lease, id: hold }, usage }).await? {
            Ok(grant) => grant,
            Err(Refusal::Lapsed) => {
                self.note_lapse(lease);
                return Ok(());
            }
            // The file has been closed here, or was deleted while this client had no lease.
            Err(_) => Grant::Nothing,
        };
        if grant == Grant::Permit(Permit::Exclusive) {
            self.review_runs(file).await?;
        }
        // Others may have truncated the file since it was opened. If writes are lost, that must not seem to have come after.
        if matches!(grant, Grant::Permit(_))
            && let Ok(Inode { body: Body::File(contents), .. }) = self.patient.call(Describe(file)).await?
        {
            self.file(file).inspect(|file| file.learn(contents.generation, contents.mtime_order));
        }
        let state = &mut *self.state.lock();
        if state.lease == Some(lease) && state.permit_under(file, hold).is_some() {
            self.accept(state, file, usage, grant);
        }
        Ok(())
    }
}

impl Handle {
    /// Gives the file's permit back now, so that no node doubts the file if this one dies before its close is reported.
    pub async fn end_buffering(&self) {
        let (session, file) = (&self.0.watch.session, self.id());
        {
            let state = &mut *session.state.lock();
            let Some(permit) = state.permit_of(file) else { return };
            permit.has_guests = true;
            session.review_permit(state, file);
        }
        let is_over = |permit: &mut FilePermit| permit.held.is_none() && !permit.is_exchanging;
        session.until(|state| state.permit_of(file).is_none_or(is_over).then_some(())).await;
    }

    /// For a new descriptor. If it is for writing, this waits until the service has been asked for a permit.
    pub(crate) async fn declare_access(&self, access: Access) -> Result<()> {
        self.review_losses().await;
        let (session, file) = (&self.0.watch.session, self.id());
        {
            let state = &mut *session.state.lock();
            let Some(permit) = state.permit_of(file).filter(|_| access.includes(Access::WRITE)) else {
                return Ok(());
            };
            permit.writers.insert(self.0.watch.descriptor);
            session.review_permit(state, file);
        }
        session.despite_a_lapse(session.until(|state| state.permit_of(file)?.is_ready().then_some(()))).await
    }
}
