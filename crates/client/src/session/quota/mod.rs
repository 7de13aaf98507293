//! Admits writes under the limits on bytes, which the service cannot do because writes never reach it.
//!
//! A write is admitted before any of its bytes are buffered or sent, and nothing refuses it afterwards. It waits for the service
//! only if a [ledger](ledgers) has run out or is stale, and then not for long. While files under a limit are being written, a background
//! task has them measured, so that other nodes' figures fall too.

mod ledgers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::namespace::{FREEING_TIME, GetHeadroom, Headroom, Headrooms, QuotaRevision, Refusal};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use ledgers::{Inquiry, Ledgers};

use super::{Handle, Session, State};
use crate::Result;

/// The time from a write to the request that has it measured, unless that is urgent.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// How long a write waits for an exact figure.
const FIGURE_TIMEOUT: Duration = Duration::from_secs(3);
/// The first pause of a call that waits for the close of a deleted file.
const FREEING_PAUSE_MIN: Duration = Duration::from_millis(5);
/// The longest pause of a write that waits for others to land.
const LANDING_PAUSE_MAX: Duration = Duration::from_millis(100);
/// With less headroom than this, nothing is written behind. Other nodes' figures lack buffered bytes, so four nodes' streams stored
/// twice a limit of 100 MiB. If the file's chunks are tiny, as in the simulator, 64 of them are enough.
const BUFFERING_HEADROOM_MIN: u64 = 256 << 20;

#[derive(Default)]
pub(super) struct Quotas {
    /// False while no file here is under a limit, so that writes take no lock.
    are_in_use: AtomicBool,
    /// Taken after the session's state, never before.
    ledgers: Mutex<Ledgers>,
    due: Notify,
    urgent: Notify,
}

/// Room that a write has been given under its file's quotas. Keep it until the write has returned.
#[derive(Default)]
pub struct Admitted(Option<(Arc<Session>, FileId, u64)>);

impl Drop for Admitted {
    fn drop(&mut self) {
        if let Some((session, file, bytes)) = &self.0 {
            session.quotas.change(|ledgers| ledgers.land(*file, *bytes));
        }
    }
}

impl Quotas {
    fn change<T>(&self, change: impl FnOnce(&mut Ledgers) -> T) -> T {
        let ledgers = &mut *self.ledgers.lock();
        let outcome = change(ledgers);
        self.are_in_use.store(!ledgers.is_empty(), Relaxed);
        if !ledgers.is_empty() {
            self.due.notify_one();
        }
        outcome
    }

    /// The same for a change that may count a write. Where there are no limits it is not made, and the result is true.
    fn count(&self, file: FileId, count: impl FnOnce(&mut Ledgers) -> bool) -> bool {
        !self.are_in_use.load(Relaxed)
            || self.change(|ledgers| {
                let is_counted = count(ledgers);
                if ledgers.take_urgency(file) {
                    self.urgent.notify_one();
                }
                is_counted
            })
    }

    pub fn begin_writer(&self, file: FileId, reply: &Headrooms) {
        self.change(|ledgers| ledgers.open(file, reply));
    }

    pub fn end_writer(&self, file: FileId) {
        self.change(|ledgers| ledgers.close(file));
    }

    pub fn note_renewal(&self, state: &State, revision: QuotaRevision) {
        let written = state.files.iter().filter(|(_, open)| open.writer.is_some()).map(|(&id, _)| id);
        self.change(|ledgers| ledgers.renew(revision, written));
    }
}

impl Handle {
    /// Counts a write against the file's quotas, if it is known to fit. Otherwise it needs [`Self::admit`].
    pub fn try_admit(&self, bytes: u64) -> Option<Admitted> {
        self.admit_if(bytes, |ledgers| ledgers.try_count(self.id(), bytes))
    }

    fn admit_if(&self, bytes: u64, count: impl FnOnce(&mut Ledgers) -> bool) -> Option<Admitted> {
        let (session, file, mut is_followed) = (&self.0.watch.session, self.id(), false);
        let is_admitted = session.quotas.count(file, |ledgers| {
            let is_counted = count(ledgers);
            is_followed = is_counted && ledgers.launch(file, bytes);
            is_counted
        });
        is_admitted.then(|| Admitted(is_followed.then(|| (session.clone(), file, bytes))))
    }

    /// The same for a process that will write with a capability. That is revoked once a quota is used up.
    pub fn try_admit_guest(&self, bytes: u64) -> bool {
        self.0.watch.session.quotas.count(self.id(), |ledgers| ledgers.try_count_guest(self.id(), bytes))
    }

    /// Counts a write that cannot be refused.
    pub fn admit_anyway(&self, bytes: u64) -> Admitted {
        let count = |ledgers: &mut Ledgers| {
            ledgers.count(self.id(), bytes);
            true
        };
        self.admit_if(bytes, count).unwrap_or_default()
    }

    /// Counts a write against the file's quotas, or refuses it. With no offset it is an append. The methods that write check
    /// no quota by themselves.
    pub async fn admit(&self, offset: Option<u64>, bytes: u64) -> Result<Admitted> {
        match if bytes == 0 { Some(Admitted::default()) } else { self.try_admit(bytes) } {
            Some(admitted) => Ok(admitted),
            None => Box::pin(self.admit_growth(offset, bytes)).await,
        }
    }

    /// Counts at least the bytes that a write adds to its accounts, if those have room for them.
    async fn admit_growth(&self, offset: Option<u64>, bytes: u64) -> Result<Admitted> {
        let began = Instant::now();
        let (session, mut refused_since) = (&self.0.watch.session, None);
        let figure = || session.quotas.ledgers.lock().figure(self.id());
        // So a program that rewrites its files in a full account does not ask the service each time.
        if figure().bytes < bytes && self.holes_in(offset, bytes).await? == 0 {
            return Ok(self.admit_anyway(0));
        }
        loop {
            let is_answered = session.fetch_exact_figures(self.id()).await;
            let Headroom { bytes: left, is_freeing } = figure();
            if let Some(admitted) = self.try_admit(bytes) {
                return Ok(admitted);
            }
            let growth = self.holes_in(offset, bytes).await?;
            if growth <= left {
                if let Some(admitted) = self.try_admit(growth) {
                    return Ok(admitted);
                } else if growth == 0 || began.elapsed() >= FIGURE_TIMEOUT {
                    return Ok(self.admit_anyway(growth));
                }
                // Writes in flight have taken the room. They may be overwrites, or in the figure already, so this one waits.
                sleep(began.elapsed().clamp(FREEING_PAUSE_MIN, LANDING_PAUSE_MAX)).await;
            } else if !(is_answered && session.await_freeing(&mut refused_since, is_freeing).await) {
                return Err(Refusal::OverQuota { is_freeing }.into());
            }
        }
    }

    /// Whether one of the file's accounts has too little room left for its writes to be written behind.
    pub(super) fn is_near_quota(&self) -> bool {
        let quotas = &self.0.watch.session.quotas;
        let least = || BUFFERING_HEADROOM_MIN.min(64 * self.layout().chunk_at(0).end);
        quotas.are_in_use.load(Relaxed) && quotas.ledgers.lock().figure(self.id()).bytes < least()
    }

    /// How many bytes of a write would land in holes, or beyond the end.
    pub async fn holes_in(&self, offset: Option<u64>, bytes: u64) -> Result<u64> {
        let Some(offset) = offset else { return Ok(bytes) };
        self.0.watch.buffer.drain().await?;
        Ok(bytes.saturating_sub(self.file().written_in(offset..offset.saturating_add(bytes)).await?))
    }
}

impl Session {
    /// For a call that does not fit: lets the closes of deleted files reach the service, and returns whether to try again.
    /// The first time it sends this client's own, because a scratch file may have been deleted long before its close.
    pub(super) async fn await_freeing(&self, refused_since: &mut Option<Instant>, is_freeing: bool) -> bool {
        let Some(began) = *refused_since else {
            *refused_since = Some(Instant::now());
            Box::pin(self.report_closes()).await;
            return true;
        };
        let Some(left) = FREEING_TIME.checked_sub(began.elapsed()).filter(|_| is_freeing) else {
            return false;
        };
        self.closes_urgent.notify_one();
        sleep(began.elapsed().min(left).max(FREEING_PAUSE_MIN)).await;
        true
    }

    /// Runs for the life of the client.
    pub(super) async fn follow_quotas(&self) {
        let Quotas { ledgers, due, urgent, .. } = &self.quotas;
        let report = async |is_urgent| {
            let inquiry = ledgers.lock().inquire();
            // What is still in a buffer will need measuring again.
            for file in self.files_with_buffered_writes() {
                ledgers.lock().count(file, 0);
            }
            if let Err(error) = self.fetch_figures(&inquiry, is_urgent).await {
                tracing::warn!(%error, "cannot learn what is left of a quota");
            }
        };
        loop {
            while !ledgers.lock().is_any_due() {
                due.notified().await;
            }
            tokio::select! {
                biased;
                () = urgent.notified() => report(true).await,
                () = async { sleep(REPORT_DELAY).await; report(false).await } => {}
            }
        }
    }

    /// If the service does not answer in time, the last figures stand, and the result is false.
    async fn fetch_exact_figures(&self, file: FileId) -> bool {
        let buffered = self.files_with_buffered_writes();
        let inquiry = self.quotas.ledgers.lock().inquire_exactly(file, |file| buffered.contains(&file));
        if let Err(error) = try_join_all(inquiry.files.iter().map(|&file| self.drain(file))).await {
            tracing::debug!(%error, %file, "a quota's figure may lack buffered writes");
        }
        let fetched =
            timeout(FIGURE_TIMEOUT.min(self.deadline / 2), self.fetch_figures(&inquiry, true)).await;
        let is_answered = matches!(fetched, Ok(Ok(())));
        if !is_answered {
            tracing::warn!(%file, "the metadata service gives no figure for a quota, so writes go by its last one");
            self.quotas.change(|ledgers| ledgers.note_silence(file));
        }
        is_answered
    }

    async fn fetch_figures(&self, inquiry: &Inquiry, is_urgent: bool) -> Result<()> {
        let pages = inquiry.files.chunks(GetHeadroom::MAX_FILES);
        let replies =
            try_join_all(pages.map(|it| self.patient.call(GetHeadroom { files: it.to_vec(), is_urgent })));
        let Some(reply) = replies.await?.into_iter().reduce(Headrooms::merge) else { return Ok(()) };
        let state = &mut *self.state.lock();
        for file in self.quotas.change(|ledgers| ledgers.conclude(inquiry, &reply)) {
            let descriptors = state.files.get(&file).map(|open| open.descriptors.clone());
            descriptors.into_iter().flatten().for_each(|descriptor| self.end_grant(state, descriptor));
        }
        Ok(())
    }
}
