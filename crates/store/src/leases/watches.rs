//! The watches that this server keeps for mounts: see [`protocol::watch`]. They are in memory alone, across epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use protocol::quorum::MemberState;
use protocol::size::{Reach, Written};
use protocol::store::{self, Answer, Lookup, Refusal};
use protocol::watch::{CLAIM_SESSION_LINGER, HolderId, SERVER_TERM, TellWatchers, WrittenBack};
use protocol::watch::{Cause, Kind, Notice, OwnWrites, READER_TERM, Renew, Wanted, WatchId};
use protocol::{At, FileEvent, FileId, Header, RecordKind, Sabotage, Version, overlap, sabotaged};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::claim_watches::ClaimWatches;
use crate::server::Server;

/// How often sessions that have run out are looked for, while anyone asks.
const SWEEP: Duration = Duration::from_millis(100);

/// When every lease that a server has granted, or has taken over with a seat, will have ended. It lasts as long as the
/// process, so that a store which is opened again after a disk error need not wait unless it has done either lately.
#[derive(Clone)]
pub struct LeaseHorizon(Arc<Mutex<Instant>>);

impl LeaseHorizon {
    /// Call it once the process has the lock on its directory, so that no earlier process is still granting leases.
    pub fn after_start() -> Self {
        Self(Arc::new(Mutex::new(Instant::now() + SERVER_TERM)))
    }

    /// Resolves when no lease of an earlier run can be in use. Refusing writes until then would not be enough: an old
    /// disk may bring back a record that a leaseholder saw to be absent, and make it complete by reporting it.
    pub(crate) fn outlast(&self) -> impl Future<Output = ()> + use<> {
        sleep_until(if sabotaged(Sabotage::ForgetLeasesAtStart) { Instant::now() } else { *self.0.lock() })
    }

    /// Allows for a lease that begins now, and returns its end.
    pub(crate) fn extend(&self) -> Instant {
        let end = Instant::now() + SERVER_TERM;
        *self.0.lock() = end;
        end
    }
}

pub(crate) struct Watches {
    horizon: LeaseHorizon,
    sessions: BTreeMap<HolderId, Session>,
    /// Those of readers.
    watches: BTreeMap<(WatchId, HolderId), Watch>,
    claims: ClaimWatches,
    /// The bytes that are being recalled, or are about to be changed.
    changing: BTreeMap<(FileId, u64), Range<u64>>,
    changes: u64,
    next_sweep: Instant,
}

struct Watch {
    /// From the first byte that was looked up to the last.
    range: Option<Range<u64>>,
    /// How far the watcher knows the file to reach, if it watches the end.
    end: Option<Reach>,
    own: OwnWrites,
    kind: Kind,
    /// When the bytes that were read ahead under it will all be out of use.
    bytes_expire: Instant,
}

/// Dropping a sender lets its change be acknowledged.
struct Session {
    kind: Kind,
    ends: Instant,
    /// Whether a holder's renewal is being held back. It cannot send the next before that is answered, so its time does not run.
    is_held: bool,
    /// When a renewal last found all its epochs standing.
    renewed: Instant,
    /// Where its lookups were answered.
    epochs: BTreeSet<At>,
    unsent: Vec<(Notice, oneshot::Sender<()>)>,
    sent: Vec<oneshot::Sender<()>>,
    /// Who waits to hear of a claim. Only a question that has been sent is answered, so no answer is older than its question.
    unsent_questions: Vec<AwaitedAnswer>,
    sent_questions: Vec<AwaitedAnswer>,
    has_notice: Arc<Notify>,
}

impl Session {
    fn is_overdue(&self, now: Instant) -> bool {
        now >= self.ends && !self.is_held
    }

    fn has_lapsed(&self, now: Instant) -> bool {
        let is_awaited = !(self.unsent.is_empty() && self.sent.is_empty());
        self.is_overdue(now)
            && (self.kind != Kind::Claim || is_awaited || now >= self.ends + CLAIM_SESSION_LINGER)
    }

    /// The result resolves once the watcher has acted on the notice, or the session has ended.
    fn notify(&mut self, notice: Notice) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.unsent.push((notice, sender));
        self.has_notice.notify_one();
        receiver
    }
}

/// Ends [`Session::is_held`], also if the connection closes.
struct HeldRenewal<'a>(&'a Mutex<Watches>, HolderId);

impl Drop for HeldRenewal<'_> {
    fn drop(&mut self) {
        if let Some(session) = self.0.lock().sessions.get_mut(&self.1) {
            session.is_held = false;
        }
    }
}

/// See [`store::AskHolder`].
type AwaitedAnswer = (Version, oneshot::Sender<Written>);

/// The notices of one change. Each resolves when it no longer holds the change up.
#[derive(Default)]
pub(crate) struct Told(Vec<oneshot::Receiver<()>>);

impl Told {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Keeps bytes from being read ahead until it is dropped, which must be after the step that changes them.
pub(crate) struct Recall {
    watches: Arc<Mutex<Watches>>,
    key: (FileId, u64),
    /// The notices that have been sent, and when their bytes will be out of use anyway.
    awaited: Option<(Told, Instant)>,
}

impl Recall {
    pub(crate) fn is_finished(&self) -> bool {
        self.awaited.is_none()
    }
}

impl Drop for Recall {
    fn drop(&mut self) {
        self.watches.lock().changing.remove(&self.key);
    }
}

impl Watches {
    pub(crate) fn new(horizon: LeaseHorizon) -> Self {
        Self {
            horizon,
            sessions: BTreeMap::new(),
            watches: BTreeMap::new(),
            claims: ClaimWatches::default(),
            changing: BTreeMap::new(),
            changes: 0,
            next_sweep: Instant::now(),
        }
    }

    /// Call it in the step that reads the records.
    pub(crate) fn extend(&mut self, wanted: Wanted, lookup: &Lookup) -> Answer<()> {
        let range = lookup.chunk + u64::from(lookup.range.start)..lookup.chunk + u64::from(lookup.range.end);
        let mut changing = self.changing.range((lookup.file, 0)..=(lookup.file, u64::MAX));
        if wanted.kind == Kind::RecalledFirst
            && changing.any(|(_, changed)| changed.start < range.end && range.start < changed.end)
            && !sabotaged(Sabotage::LeaseDespiteWriter)
        {
            tracing::debug!(rare = Cue::ReadLeaseDenied.text(), file = %lookup.file);
            return Err(Refusal::NoLease);
        }
        let known = self.watch(wanted, lookup.at, lookup.file)?.range.get_or_insert(range.clone());
        *known = known.start.min(range.start)..known.end.max(range.end);
        Ok(())
    }

    /// Call it in the step that reads the file's extent.
    pub(crate) fn watch_end(&mut self, (wanted, known): (Wanted, Reach), at: At, file: FileId) -> Answer<()> {
        let mut changing = self.changing.range((file, 0)..=(file, u64::MAX));
        if wanted.kind == Kind::RecalledFirst && changing.any(|(_, changed)| changed.end > known.end) {
            return Err(Refusal::NoLease);
        }
        let end = &mut self.watch(wanted, at, file)?.end;
        *end = Some(known).max(*end);
        Ok(())
    }

    fn watch(&mut self, wanted: Wanted, at: At, file: FileId) -> Answer<&mut Watch> {
        let Wanted { session: id, serial, own, kind } = wanted;
        let ends = self.prolong(id, at)?;
        let bytes_expire =
            if sabotaged(Sabotage::NoLeaseMargin) { Instant::now() + READER_TERM } else { ends };
        let new = Watch { range: None, end: None, own, kind, bytes_expire };
        let watch = self.watches.entry((WatchId { file, serial }, id)).or_insert(new);
        // Lookups can overtake each other.
        if own.writer != watch.own.writer || own.abandoned > watch.own.abandoned {
            watch.own = own;
        }
        watch.bytes_expire = bytes_expire;
        Ok(watch)
    }

    /// For a session that is given a watch in this epoch. Returns its new end.
    fn prolong(&mut self, session: HolderId, at: At) -> Answer<Instant> {
        let session = self.sessions.get_mut(&session).ok_or(Refusal::NotReady)?;
        session.epochs.insert(at);
        session.ends = self.horizon.extend();
        Ok(session.ends)
    }

    /// See [`store::Release`].
    pub(crate) fn release(&mut self, id: HolderId) -> bool {
        let Some(session) = self.sessions.remove(&id) else { return false };
        self.watches.retain(|(_, other), _| *other != id);
        self.claims.remove_session(id);
        // A server that has taken over a seat since then waits for a term, and no longer.
        session.renewed.elapsed() < READER_TERM
    }

    /// Call it in the step that stores the record. `written` is its version, if it comes from its writer. A compaction
    /// changes no byte. Watchers heard of a flush with its claim, and may be waiting for it.
    pub(crate) fn tell_of_record(&mut self, header: &Header, written: Option<Version>) -> Told {
        if header.is_compaction() || header.is_under_claim() {
            return Told::default();
        }
        self.tell((header.file, Kind::ToldAfterwards), (header.in_file(), Cause::Write), written, |end| {
            Reach::from(header) > end
        })
    }

    /// Call it in the step that stores the event. After a widening, the end must be watched in more groups.
    pub(crate) fn tell_of_event(&mut self, file: FileId, event: &FileEvent) -> Told {
        if let FileEvent::WriteBarrier(_) | FileEvent::Fenced(_) = event
            && !sabotaged(Sabotage::BarUnderClaim)
        {
            return self.take_from_holders(file, 0..u64::MAX, Cause::Truncation);
        }
        match event {
            FileEvent::Truncation(cut) => {
                let change = (cut.from..u64::MAX, Cause::Truncation);
                self.tell((file, Kind::ToldAfterwards), change, None, |end| Reach::from(cut) > end)
            }
            FileEvent::Widened(_) => {
                let tell = |kind| self.tell((file, kind), (0..0, Cause::Growth), None, |_| true).0;
                Told([Kind::ToldAfterwards, Kind::RecalledFirst].into_iter().flat_map(tell).collect())
            }
            _ => Told::default(),
        }
    }

    /// Call it in the step that finds the bytes vacant.
    pub(crate) fn watch_claim(
        &mut self,
        wanted: Wanted,
        at: At,
        file: FileId,
        range: Range<u64>,
    ) -> Answer<()> {
        self.prolong(wanted.session, at)?;
        self.claims.insert(wanted.session, WatchId { file, serial: wanted.serial }, range);
        Ok(())
    }

    /// Call it in the step that stages the record. Only a program's synchronous write takes bytes from a claim.
    pub(crate) fn tell_holders_of(&mut self, header: &Header) -> Told {
        if header.kind != RecordKind::Write || sabotaged(Sabotage::StageUnderClaim) {
            return Told::default();
        }
        self.take_from_holders(header.file, header.in_file(), Cause::Write)
    }

    fn take_from_holders(&mut self, file: FileId, taken: Range<u64>, cause: Cause) -> Told {
        let tell = |(session, watch, claimed): (HolderId, WatchId, Range<u64>)| {
            let notice = Notice { watch, range: overlap(&claimed, &taken)?, cause };
            Some(self.sessions.get_mut(&session)?.notify(notice))
        };
        Told(self.claims.overlapping(file, taken.clone()).filter_map(tell).collect())
    }

    /// See [`store::Recall`]. A holder is told to give up its whole claim.
    pub(crate) fn recall_claims(&mut self, store::Recall { file, range, is_probe }: store::Recall) -> bool {
        self.tell_holders(file, range, (!is_probe).then_some(Cause::Write), |_| {})
    }

    /// Other claims may lie in what this one has released, so several holders may be asked. Only its own answers.
    fn ask_holders(&mut self, call: store::AskHolder) -> FuturesUnordered<oneshot::Receiver<Written>> {
        let answers = FuturesUnordered::new();
        self.tell_holders(call.file, call.range, Some(Cause::Asked(call.claim)), |session| {
            let (sender, receiver) = oneshot::channel();
            session.unsent_questions.push((call.claim, sender));
            answers.push(receiver);
        });
        answers
    }

    /// Tells the holders of claims on these bytes, each only once until it has fetched that notice. Returns whether there are any.
    fn tell_holders(
        &mut self,
        file: FileId,
        range: Range<u64>,
        cause: Option<Cause>,
        mut each: impl FnMut(&mut Session),
    ) -> bool {
        self.sweep();
        let (mut has_holder, now) = (false, Instant::now());
        for (session, watch, range) in self.claims.overlapping(file, range) {
            let Some(session) = self.sessions.get_mut(&session) else { continue };
            let notice = cause.map(|cause| Notice { watch, range, cause });
            if let Some(notice) = notice.filter(|it| session.unsent.iter().all(|(unsent, _)| unsent != it)) {
                drop(session.notify(notice));
            }
            each(session);
            has_holder |= !session.is_overdue(now);
        }
        has_holder
    }

    /// Every file that is watched.
    pub(crate) fn files(&self) -> std::collections::BTreeSet<FileId> {
        self.watches.keys().map(|(watch, _)| watch.file).chain(self.claims.files()).collect()
    }

    /// Has watchers drop all the bytes of a file that has got its tombstone.
    pub(crate) fn tell_of_deletion(&mut self, file: FileId) -> [Told; 2] {
        [Kind::RecalledFirst, Kind::ToldAfterwards]
            .map(|kind| self.tell((file, kind), (0..u64::MAX, Cause::Write), None, |_| false))
    }

    fn tell(
        &mut self,
        (file, kind): (FileId, Kind),
        (changed, cause): (Range<u64>, Cause),
        written: Option<Version>,
        may_pass: impl Fn(Reach) -> bool,
    ) -> Told {
        let mut told = Vec::new();
        for (&(id, session), watch) in self.watches.range(keys_of(file)).filter(|(_, it)| it.kind == kind) {
            let is_own = written.is_some_and(|version| watch.own.include(version));
            let Some(session) = self.sessions.get_mut(&session).filter(|_| !is_own) else { continue };
            let bytes =
                watch.range.as_ref().map(|it| (changed.start.max(it.start)..changed.end.min(it.end), cause));
            let growth = watch.end.is_some_and(&may_pass).then_some((0..0, Cause::Growth));
            for (range, cause) in bytes.filter(|(range, _)| !range.is_empty()).into_iter().chain(growth) {
                told.push(session.notify(Notice { watch: id, range, cause }));
            }
        }
        Told(told)
    }

    /// Returns what rings for the session's next notice, and the epochs that must still stand.
    fn renew(&mut self, renew: Renew) -> Answer<(Arc<Notify>, Vec<At>)> {
        let Renew { session: id, kind, is_first, has_dropped, ended, answers } = renew;
        self.sweep();
        let ends = Instant::now() + SERVER_TERM;
        if is_first {
            let (epochs, unsent, sent, has_notice, unsent_questions, sent_questions) = Default::default();
            self.sessions.entry(id).or_insert(Session {
                kind,
                ends,
                is_held: false,
                renewed: Instant::now(),
                epochs,
                unsent,
                sent,
                unsent_questions,
                sent_questions,
                has_notice,
            });
        }
        let session = self.sessions.get_mut(&id).ok_or(Refusal::NoLease)?;
        session.ends = ends;
        if has_dropped {
            for (claim, asker) in session.sent_questions.drain(..) {
                if let Some(&(_, accepted)) = answers.iter().find(|(answered, _)| *answered == claim) {
                    let _has_given_up = asker.send(accepted);
                }
            }
            session.sent.clear();
        }
        if !session.epochs.is_empty() {
            self.horizon.extend();
        }
        for watch in ended {
            self.watches.remove(&(watch, id));
            self.claims.remove(id, watch);
        }
        Ok((session.has_notice.clone(), session.epochs.iter().copied().collect()))
    }

    fn take_notices(&mut self, session: HolderId) -> Answer<Vec<Notice>> {
        let session = self.sessions.get_mut(&session).ok_or(Refusal::NoLease)?;
        if session.is_held {
            session.ends = Instant::now() + SERVER_TERM;
        }
        let (notices, senders): (_, Vec<_>) = session.unsent.drain(..).unzip();
        session.sent.extend(senders);
        session.sent_questions.append(&mut session.unsent_questions);
        Ok(notices)
    }

    fn sweep(&mut self) {
        let (now, before) = (Instant::now(), self.sessions.len());
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            for (ended, _) in self.sessions.extract_if(.., |_, session| session.has_lapsed(now)) {
                self.claims.remove_session(ended);
            }
        }
        if self.sessions.len() < before {
            self.watches.retain(|(_, session), _| self.sessions.contains_key(session));
        }
    }
}

fn keys_of(file: FileId) -> RangeInclusive<(WatchId, HolderId)> {
    let key = |bound| (WatchId { file, serial: bound }, HolderId(bound));
    key(0)..=key(u64::MAX)
}

impl Server {
    pub(crate) async fn renew(&self, renew: Renew) -> Answer<Vec<Notice>> {
        let Renew { session, kind, is_first, has_dropped, .. } = renew;
        let (arrived, (has_notice, epochs)) = (Instant::now(), self.watches.lock().renew(renew)?);
        epochs.iter().try_for_each(|&at| self.seats.lock().member_at(at).map(drop))?;
        self.watches.lock().sessions.entry(session).and_modify(|it| it.renewed = arrived);
        if is_first || !has_dropped {
            return Ok(Vec::new());
        }
        let _held = HeldRenewal(&self.watches, session);
        if let Some(session) = self.watches.lock().sessions.get_mut(&session) {
            session.is_held = kind == Kind::Claim;
        }
        let _ = timeout(kind.renewal_wait(), has_notice.notified()).await;
        self.watches.lock().take_notices(session)
    }

    pub(crate) async fn ask_holder(&self, call: store::AskHolder) -> Option<Written> {
        let mut answers = self.watches.lock().ask_holders(call).filter_map(|answer| ready(answer.ok()));
        timeout(SERVER_TERM, answers.next()).await.ok()?
    }

    pub(crate) async fn tell_watchers(&self, call: TellWatchers) -> Vec<Answer<MemberState>> {
        let WrittenBack { file, range, reach, writer } = call.written;
        let admit = |at| self.in_epoch(at, |member, _| Ok(member.admit_record().map(|()| member.word())));
        let steps = Vec::from_iter(call.groups.into_iter().map(admit));
        let own = Some(Version { writer, counter: u64::MAX, ..Version::default() });
        let told =
            self.watches
                .lock()
                .tell((file, Kind::ToldAfterwards), (range, Cause::Write), own, |end| reach > end);
        self.await_watchers(told).await;
        join_all(steps.into_iter().map(|step| self.answer(step))).await
    }

    /// The result must be finished before the step that stores the record. `written` is as for [`Watches::tell_of_record`].
    pub(crate) fn recall_record(&self, header: &Header, written: Option<Version>) -> Option<Recall> {
        (!header.is_compaction() && !header.is_under_claim() && !sabotaged(Sabotage::WriteUnderLease))
            .then(|| self.recall(header.file, (header.in_file(), Cause::Write), written))
    }

    /// The same for an event, even one that a peer has passed on: an answer would let it return.
    pub(crate) fn recall_event(&self, file: FileId, event: &FileEvent) -> Option<Recall> {
        let FileEvent::Truncation(cut) = event else { return None };
        (!sabotaged(Sabotage::TruncateUnderLease))
            .then(|| self.recall(file, (cut.from..u64::MAX, Cause::Truncation), None))
    }

    fn recall(&self, file: FileId, change: (Range<u64>, Cause), written: Option<Version>) -> Recall {
        let watches = &mut *self.watches.lock();
        watches.changes += 1;
        let key = (file, watches.changes);
        watches.changing.insert(key, change.0.clone());
        let expiry = watches.watches.range(keys_of(file)).map(|(_, watch)| watch.bytes_expire).max();
        let reach = change.0.end;
        let told = watches.tell((file, Kind::RecalledFirst), change, written, |known| reach > known.end);
        Recall {
            watches: self.watches.clone(),
            key,
            awaited: Some(told).filter(|it| !it.is_empty()).zip(expiry),
        }
    }

    pub(crate) async fn finish_recall(&self, recall: Option<Recall>) -> Option<Recall> {
        let mut recall = recall?;
        if let Some((told, expiry)) = recall.awaited.take() {
            tracing::debug!(rare = Cue::ReadLeaseRecalled.text(), file = %recall.key.0);
            let _has_run_out = timeout_at(expiry, self.await_watchers(told)).await;
        }
        Some(recall)
    }

    /// Returns once each watcher has dropped the bytes, or has had a term in which to do so.
    pub(crate) async fn await_watchers(&self, Told(notices): Told) {
        if notices.is_empty() {
            return;
        }
        let mut dropped = pin!(join_all(notices));
        while timeout(SWEEP, &mut dropped).await.is_err() {
            self.watches.lock().sweep();
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Epoch, GroupId, Seats, WriterId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_store_that_opens_again_waits_only_for_the_leases_that_it_granted() {
        let horizon = LeaseHorizon::after_start();
        let wait = async || {
            let began = Instant::now();
            horizon.outlast().await;
            began.elapsed()
        };
        assert_eq!((wait().await, wait().await), (SERVER_TERM, Duration::ZERO));
        horizon.extend();
        assert_eq!(wait().await, SERVER_TERM);
    }

    #[test]
    fn a_watcher_is_told_of_its_own_write_only_if_it_had_given_that_up() {
        let (mut watches, session, file) =
            (Watches::new(LeaseHorizon::after_start()), HolderId(1), FileId(7));
        watches
            .renew(Renew {
                session,
                kind: Kind::ToldAfterwards,
                is_first: true,
                has_dropped: true,
                ended: Vec::new(),
                answers: Vec::new(),
            })
            .unwrap();
        let (at, columns) = (At { group: GroupId(0), epoch: Epoch::FIRST }, Seats::default());
        let lookup = Lookup { at, file, chunk: 0, range: 0..10, columns, floor: None };
        let own = OwnWrites { writer: WriterId(1), abandoned: 5 };
        watches.extend(Wanted { session, serial: 1, own, kind: Kind::ToldAfterwards }, &lookup).unwrap();
        let mut notices = |writer, counter| {
            let version = Version { writer: WriterId(writer), counter, ..Version::default() };
            watches.tell((file, Kind::ToldAfterwards), (0..1, Cause::Write), Some(version), |_| false).0.len()
        };
        assert_eq!([notices(1, 5), notices(1, 6), notices(2, 6)], [1, 0, 1]);
    }
}
