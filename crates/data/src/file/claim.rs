//! The holder's side of a [claim](protocol::claim): reserve it, store it, flush under it, and release the rest.
//!
//! The holder may accept a write only while every rival must wait for it. A rival needs a write quorum, so that takes standing
//! watch sessions with a read quorum of the members that found the range vacant. The metadata service plays no part.
//!
//! A claim is a narrow record. While too much of the core is down or slow, it is a wide one, which goes around those by spare seats.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, join_all, ready, try_join};
use futures::{FutureExt, StreamExt};
use layout::{Piece, Stripe};
use link::MetaError;
use parking_lot::Mutex;
use protocol::claim::StreamId;
use protocol::quorum::{Tally, is_quorum, read_quorum, takes_offers};
use protocol::size::{Reach, Written};
use protocol::store::{Reserve, Vacancy};
use protocol::watch::{Kind, READER_TERM};
use protocol::{
    ClaimTerms, Epoch, Forecast, GroupId, Header, RecordKind, Sabotage, Timestamp, Version, sabotaged,
};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::File;
use super::filling::Filling;
use super::thaw::AcceptTimes;
use crate::flight::{HeldBack, RETRY, Sender};
use crate::promised_room::PromisedRoom;
use crate::round::{Attempts, Event, Round, Stop};
use crate::sending::{Heard, Outcome};
use crate::servers::GroupConns;
use crate::watches::SessionTerm;
use crate::write::Draft;
use crate::{Cache, Cause, Error, Result, Watch, WriteOrder};

/// The longest that each of a claim's two steps may take. The stream's writes then go to the servers one by one.
const CLAIM_STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// A holder that has writes prolongs a session once this much of its term has passed. The rest is for the round trip.
const PROLONG_AFTER: Duration = Duration::from_millis(600);
/// How often a holder looks whether a claim that it has not closed yet has lost sessions: see [`Claim::stay_in_sight`].
const IN_SIGHT_PERIOD: Duration = Duration::from_millis(500);
/// A flush that has found its servers full tries again after this long.
const FULL_PAUSE: Duration = Duration::from_secs(1);

/// A range of one chunk that this client has reserved. Once [`Self::store`] has been called, each of its bytes must be flushed
/// or released. Those that are not are lost when it is dropped.
pub struct Claim {
    file: File,
    roster: Arc<GroupConns>,
    header: Header,
    grant: Arc<Grant>,
    watch: Arc<Watch>,
    room: Arc<PromisedRoom>,
    /// The last number of its band that has been used.
    band: AtomicU32,
    /// How many of its bytes have been neither flushed nor released.
    open: AtomicU64,
}

/// Why bytes are claimed.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A stream may go on to them.
    Forecast(Forecast),
    /// A call that ends at this file offset is waiting to write them.
    Call(u64),
}

/// Whether a claim lets its holder accept a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// It never will again.
    Ended,
    /// It may soon: the claim is not complete yet, or its sessions must be [prolonged](Claim::keep_right) first.
    Pending,
    /// It does.
    Stands,
}

/// Who flushes or releases a claim's bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Closer {
    /// It works in the background, and has the only copy of writes that have returned. So it has no deadline.
    Holder,
    /// A rerun's `fsync` or `close`.
    Successor,
}

impl Closer {
    fn outwaits(self, error: &Error) -> bool {
        self == Self::Holder && matches!(error, Error::Unavailable | Error::Meta(MetaError::Unreachable(_)))
    }
}

/// What the members have granted, and what they have taken back.
struct Grant {
    is_complete: AtomicBool,
    /// No write may begin before this file offset, because a notice has named the byte before it.
    taken_until: AtomicU64,
    /// The claim's version, once that is drawn.
    version: OnceLock<Version>,
    /// Where the writes that have been accepted under it end. Zero if there are none.
    accepted_until: AtomicU64,
    /// The last one's stamp.
    accepted_at: AtomicU64,
    /// The sessions with the members that found the range vacant.
    sessions: Mutex<Vec<SessionTerm>>,
    news: Arc<Notify>,
}

impl Cache for Grant {
    fn evict(self: Arc<Self>, range: Range<u64>, cause: Cause) -> BoxFuture<'static, ()> {
        // A session's term shows that it has lapsed, and the other sessions may be enough.
        if cause != Cause::Lapse {
            self.taken_until.fetch_max(range.end, SeqCst);
        }
        self.news.notify_one();
        ready(()).boxed()
    }

    fn accepted_under(&self, claim: Version) -> Option<Written> {
        (self.version.get() == Some(&claim)).then(|| Written {
            reach: Reach { generation: claim.generation, end: self.accepted_until.load(SeqCst) },
            stamp: Timestamp(self.accepted_at.load(SeqCst)),
        })
    }
}

impl File {
    /// Rings whenever a flush or a release has found its servers full, and will try again.
    pub fn no_room(&self) -> &Arc<Notify> {
        &self.shared.no_room
    }

    /// Reserves the vacant bytes from `start` up to the end of its chunk or its call. `None` if there are none, or the group cannot grant them
    /// just now. Nothing is stored yet. `news` rings when [`Claim::right`] may have ended.
    pub async fn reserve(
        &self,
        stream: StreamId,
        start: u64,
        purpose: Purpose,
        news: Arc<Notify>,
    ) -> Option<Claim> {
        let (forecast, limit) = match purpose {
            Purpose::Forecast(forecast) => (Some(forecast), layout::MAX_FILE_SIZE),
            Purpose::Call(end) => (None, end),
        };
        let reserving = async {
            let end = self.layout().chunk_at(start).end.min(limit);
            let piece = self.layout().pieces(start..end).next().ok_or(Error::TooLarge)?;
            if self.layout().width_for(end) > self.announced_width().0 {
                self.widen(end).await?;
            }
            self.servers().check_clock(piece.group).await?;
            let room = Arc::new(PromisedRoom::new(self.servers(), piece.group, self.id(), start));
            let reserving = async {
                let mut attempts = Attempts::default();
                loop {
                    let roster = self.servers().roster(piece.group)?;
                    match self
                        .reserve_in(&roster, &piece, (stream, forecast), (news.clone(), room.clone()))
                        .await
                    {
                        Ok(claim) => return Ok::<_, Error>(claim),
                        Err(stop) => attempts.after(stop, self.servers(), &roster).await?,
                    }
                }
            };
            let (claim, has_room) = try_join(reserving, room.secure(end - start)).await?;
            Ok(claim.filter(|_| has_room))
        };
        let outcome = timeout(CLAIM_STEP_TIMEOUT, reserving).await.unwrap_or(Err(Error::Unavailable));
        outcome.inspect_err(|error| tracing::debug!(%error, file = %self.id(), start, "no claim")).ok()?
    }

    async fn reserve_in(
        &self,
        roster: &Arc<GroupConns>,
        piece: &Piece,
        (stream, forecast): (StreamId, Option<Forecast>),
        (news, room): (Arc<Notify>, Arc<PromisedRoom>),
    ) -> std::result::Result<Option<Claim>, Stop> {
        let (servers, code, start) = (self.servers(), roster.small_code(), piece.range.start);
        let stripe = Stripe { code, chunk: piece.chunk, range: start..start, salt: 0 };
        let terms = ClaimTerms { end: piece.range.end, token: self.token(), forecast };
        let wanted = self.claim_header(stream, roster.group.epoch, stripe.clone(), terms, Version::default());
        let (is_complete, taken_until, version, accepted_until, accepted_at, sessions) = Default::default();
        let grant = Arc::new(Grant {
            is_complete,
            taken_until,
            version,
            accepted_until,
            accepted_at,
            sessions,
            news,
        });
        let watch = Arc::new(servers.watcher().watch(self.id(), Kind::Claim, grant.clone()));

        let mut round = Round::<Reserve>::new(servers, roster, RETRY);
        // A session is counted only once its member's answer is known to cover the claim.
        let sessions = Arc::new(Mutex::new(vec![None; code.n()]));
        let ask = |round: &mut Round<Reserve>, seat: protocol::Seat| {
            let (group, header, sessions) = (roster.group.id, wanted.clone(), sessions.clone());
            // A narrow rival meets only the core, so no other member's session gives any right.
            let is_in_core = code.core().has_seat(seat);
            let reply = watch.for_read(self).reserve(servers, roster.peer(seat), group, header, false);
            round.expect(seat, async move {
                let (vacancy, term) = reply.await?;
                sessions.lock()[seat.index()] = is_in_core.then_some(term);
                Ok((vacancy, bytes::Bytes::new()))
            });
        };
        code.seats().for_each(|seat| ask(&mut round, seat));
        let (mut vacant, mut end, mut highest) = (Tally::default(), terms.end, Version::default());
        while !vacant.completes_record(code, roster.group.code) {
            if roster.calls_for_wide(code) {
                return Err(Stop::Again);
            }
            if !is_quorum(code, vacant.seats() | round.waiting()) || round.waiting().is_empty() {
                return Ok(None);
            }
            match round.next().await? {
                Event::Answer(seat, vacancy, _) if vacancy.end > start => {
                    vacant.add(seat, vacancy.standing);
                    (end, highest) = (end.min(vacancy.end), highest.upper_bound(vacancy.highest));
                    grant.sessions.lock().extend(sessions.lock()[seat.index()].take());
                }
                Event::Told(seat) => ask(&mut round, seat),
                Event::Answer(..) | Event::Missed | Event::Tick => {}
            }
        }
        let late = grant.clone();
        let stragglers = round.into_stragglers().for_each(move |(seat, reply)| {
            if matches!(reply, Ok((Vacancy { end: vacant_until, .. }, _)) if vacant_until >= end) {
                late.sessions.lock().extend(sessions.lock()[seat.index()].take());
            }
            ready(())
        });
        servers.host().detach(timeout(CLAIM_STEP_TIMEOUT, stragglers).map(drop));

        self.learn(highest.generation, Timestamp::default());
        let token = self.admit_token(None).await?;
        let header = self.claim_header(
            stream,
            roster.group.epoch,
            stripe,
            ClaimTerms { end, token, forecast },
            highest,
        );
        grant.version.get_or_init(|| header.version);
        let (file, roster, band, open) = (self.clone(), roster.clone(), 0.into(), 0.into());
        Ok(Some(Claim { file, roster, header, grant, watch, room, band, open }))
    }

    fn claim_header(
        &self,
        stream: StreamId,
        epoch: Epoch,
        stripe: Stripe,
        terms: ClaimTerms,
        above: Version,
    ) -> Header {
        let (host, generation) = (self.servers().host(), self.learnt().0);
        let drawn =
            self.versions().draw(generation, epoch, host.wall_nanos().max(above.counter.saturating_add(2)));
        let writer = stream.writer(host.random());
        let (version, kind) = (Version { writer, ..drawn }.claim(), RecordKind::Claim(terms));
        Header { file: self.id(), user: self.user, version, epoch, time: Timestamp::default(), stripe, kind }
    }

    /// Says that a claim has no write in `range`. Each attempt takes the number in the claim's band that `number` gives it.
    pub(super) async fn release(
        &self,
        group: GroupId,
        claim: &Header,
        range: Range<u32>,
        closer: Closer,
        number: impl Fn() -> u32 + Sync,
    ) -> Result<()> {
        let stripe = Stripe { range: range.start..range.start, ..claim.stripe.clone() };
        let draft = Draft {
            user: self.user,
            group,
            fragments: stripe.encode(&[]),
            stripe,
            held_back: Arc::default(),
            pinned: None,
            needs_wide: false.into(),
            turn: WriteOrder::default().next(0..0),
        };
        let kind = RecordKind::Release { end: range.end };
        self.store_under(claim, &draft, (kind, Timestamp::default()), closer, number).await.map(drop)
    }

    /// Stores a flush or a release, and returns what the members knew of its bytes. Each attempt needs a
    /// version of its own, because a settler may drop an earlier one.
    async fn store_under(
        &self,
        claim: &Header,
        draft: &Draft,
        (kind, time): (RecordKind, Timestamp),
        closer: Closer,
        number: impl Fn() -> u32 + Sync,
    ) -> Result<Heard> {
        let (servers, writer, generation) = (self.servers(), self.versions(), claim.version.generation);
        let attempt = async |roster: &Arc<GroupConns>, may_offer: bool| {
            self.shared.layout_check.admit(self.id(), self.layout(), roster.group.epoch).await?;
            // A release is true whoever says it, so no fence stops one.
            if kind == RecordKind::Flush {
                let named = draft.held_back.lock().token;
                let token = self.admit_token(named).await?;
                draft.held_back.lock().token = Some(token);
            }
            let (version, epoch) = (claim.version.in_band(number()), roster.group.epoch);
            let is_raised = kind == RecordKind::Flush && sabotaged(Sabotage::FlushOverLaterWrites);
            let version =
                if is_raised { Version { counter: version.counter + (1 << 40), ..version } } else { version };
            let (stripe, kind) = (draft.stripe.clone(), kind.clone());
            let header = Header { file: self.id(), user: self.user, version, epoch, time, stripe, kind };
            let heard =
                self.send_once(roster, &header, &draft.fragments, &draft.held_back, may_offer).await?;
            Ok::<_, Stop>(heard.map(|heard| (header, heard)))
        };
        let attempts = async {
            let (mut attempts, mut may_offer, began) = (Attempts::default(), true, Instant::now());
            loop {
                let roster = servers.roster(draft.group)?;
                match attempt(&roster, may_offer).await {
                    Ok(Some((header, heard))) if header.is_release() => return Ok(heard),
                    Ok(Some((header, heard))) => {
                        writer.note_reach(Reach::from(&header));
                        writer.note_run(generation, header.in_file());
                        return Ok(heard);
                    }
                    Ok(None) => may_offer = false,
                    Err(Stop::Failed(Error::Full)) => {
                        let bytes = |seat: protocol::Seat| draft.stripe.sealed_len(seat);
                        servers.await_room(draft.group, draft.stripe.code, began, bytes).await?;
                        attempts.pause(servers).await;
                    }
                    Err(Stop::Failed(error)) if closer.outwaits(&error) => attempts.pause(servers).await,
                    Err(stop) => attempts.after(stop, servers, &roster).await?,
                }
            }
        };
        let (_timer, mut attempts) = (timing::Stage::RecordQuorum.begin(), attempts.boxed());
        loop {
            match draft.in_time(servers, attempts.as_mut().map(Ok)).await {
                Err(error) if closer.outwaits(&error) => {
                    tracing::warn!(%error, file = %self.id(), "buffered writes are kept until their servers answer");
                }
                outcome => return outcome?.inspect(|_| self.note_change_returned()),
            }
        }
    }

    /// Sends one version of a record, in one round if the group allows that. `None` if it is declined, or is a claim that has
    /// met a rival. Otherwise it returns what the members said.
    async fn send_once(
        &self,
        roster: &Arc<GroupConns>,
        header: &Header,
        fragments: &[bytes::Bytes],
        held_back: &Arc<Mutex<HeldBack>>,
        may_offer: bool,
    ) -> std::result::Result<Option<Heard>, Stop> {
        let servers = self.servers();
        let may_offer =
            may_offer && takes_offers(roster.group.code) && servers.prime(roster, header.stripe.code).await?;
        let sender = Sender::for_stream(servers, roster, header, fragments, held_back, may_offer).await;
        let is_offer = sender.is_offer();
        let (outcome, mut heard) = sender.send().await?;
        self.versions().note_stamp(header.version.generation, heard.written);
        let has_rival = heard.overwrites || heard.highest.max(heard.floor) > header.version;
        if outcome == Outcome::Declined || !is_offer && has_rival && !header.is_under_claim() {
            return Ok(None);
        }
        if !is_offer {
            heard = sender.store().await?;
        }
        sender.leave_stragglers().await;
        Ok((heard.floor <= header.version).then_some(heard))
    }
}

impl Claim {
    /// Its file offsets.
    pub fn range(&self) -> Range<u64> {
        self.header.in_file()
    }

    pub(super) fn version(&self) -> Version {
        self.header.version
    }

    /// Asks the servers whether it is still open on all these bytes, with no write or cut above it. That needs no clock.
    pub async fn is_on_top(&self, range: Range<u64>) -> Result<bool> {
        let claimed = self.file.look_for_claims(range.clone()).await?.claimed;
        let own = claimed.iter().filter(|source| source.header.version == self.header.version);
        Ok(own.flat_map(|source| &source.spans).map(|span| span.len() as u64).sum::<u64>()
            == range.end - range.start)
    }

    /// Makes one attempt to store the claim's record, and tells whether that is complete. If not, it may still land.
    pub fn store(self: &Arc<Self>) -> impl Future<Output = bool> + Send + use<> {
        self.open.store(self.header.range().len() as u64, SeqCst);
        self.file.shared.unfinished.fetch_add(1, SeqCst);
        self.file.servers().host().detach(Self::stay_in_sight(Arc::downgrade(self)));
        let claim = self.clone();
        async move {
            let Self { file, roster, header, grant, .. } = &*claim;
            let (token, cut) = (header.claim_terms().map(|terms| terms.token), file.announced_width().1);
            let held_back = Arc::new(Mutex::new(HeldBack { token, cut, ..HeldBack::default() }));
            let storing = async {
                file.shared.layout_check.admit(file.id(), file.layout(), header.epoch).await?;
                file.send_once(roster, header, &header.stripe.encode(&[]), &held_back, true).await
            };
            let is_complete = matches!(timeout(CLAIM_STEP_TIMEOUT, storing).await, Ok(Ok(Some(_))));
            grant.is_complete.store(is_complete, SeqCst);
            is_complete
        }
    }

    /// Has the members watch the claim again whenever its sessions have ended, for as long as it has open bytes.
    ///
    /// A restart, a reset or a new epoch ends a live holder's sessions, and its flush may then take long, or wait for a write quorum
    /// while reads already work. Readers would take the holder for dead meanwhile, and give `EIO` and sizes that are too large.
    async fn stay_in_sight(claim: Weak<Self>) {
        loop {
            let reminders = match claim.upgrade().filter(|claim| claim.open.load(SeqCst) > 0) {
                Some(claim) => claim.remind_members(),
                None => return,
            };
            futures::join!(timeout(IN_SIGHT_PERIOD, join_all(reminders)).map(drop), sleep(IN_SIGHT_PERIOD));
        }
    }

    /// A reminder that fails is sent again in the next period.
    fn remind_members(&self) -> Vec<impl Future<Output = ()> + use<>> {
        let (servers, group) = (self.file.servers(), self.roster.group.id);
        let has_lost_a_session = self.grant.sessions.lock().iter().any(|term| term.renewed().is_over);
        let Some(Ok(roster)) = has_lost_a_session.then(|| servers.roster(group)) else { return Vec::new() };
        let header = Header { epoch: roster.group.epoch, ..self.header.clone() };
        let peers = roster.group.code.core().seats().map(|seat| roster.peer(seat));
        let remind =
            |peer| self.watch.for_read(&self.file).reserve(servers, peer, group, header.clone(), true);
        peers.filter(|peer| !self.watch.stands_at(peer.server())).map(|peer| remind(peer).map(drop)).collect()
    }

    /// Whether a write may be accepted at this file offset, or anywhere after it in the claim.
    pub fn right(&self, offset: u64) -> Right {
        let (quorum, now) = (read_quorum(self.roster.group.code.core()), self.file.servers().host().uptime());
        let (mut open, mut standing) = (0, 0);
        for renewed in self.grant.sessions.lock().iter().map(SessionTerm::renewed).filter(|it| !it.is_over) {
            let stands = now < renewed.at + READER_TERM || sabotaged(Sabotage::BufferAfterTerm);
            (open, standing) = (open + 1, standing + usize::from(stands));
        }
        if open < quorum || self.grant.taken_until.load(SeqCst) > offset.max(self.range().start) {
            Right::Ended
        } else if standing < quorum || !self.grant.is_complete.load(SeqCst) {
            Right::Pending
        } else {
            Right::Stands
        }
    }

    /// Call it now and then while writes come. Otherwise [`Self::right`] soon gives [`Right::Pending`].
    pub fn keep_right(&self) {
        let since = self.file.servers().host().uptime().saturating_sub(PROLONG_AFTER);
        self.grant.sessions.lock().iter().for_each(|term| term.prolong_unless_since(since));
    }

    /// Call it every [`protocol::room::PROMISE_RENEWAL`]. If it returns false, the claim must take no more writes.
    pub async fn renew_room(&self) -> bool {
        let renewal = timeout(CLAIM_STEP_TIMEOUT, self.room.secure(self.open.load(SeqCst)));
        matches!(renewal.await, Ok(Ok(true)))
    }

    /// Call it now and then for writes that stay in memory, so that a later [freeze](super::thaw) does not cast doubt on them.
    pub fn confirm(&self, accepted: &AcceptTimes) {
        if !self.file.servers().options().trusts_clocks {
            accepted.ask_to_confirm(&self.grant.sessions.lock());
        }
    }

    /// Call it before a write returns, for its bytes in one flush. It stamps them, so that no `stat` waits for the flush to show a
    /// new mtime, and the flush shows no other.
    pub fn note_accepted(&self, bytes: Range<u64>, uptime: Duration, flush: &mut AcceptTimes) {
        let stamp = self.file.versions().stamp_buffered(self.file.servers(), self.header.version.generation);
        flush.note(bytes.start, uptime, stamp);
        self.grant.accepted_at.fetch_max(stamp.0, SeqCst);
        if !sabotaged(Sabotage::HideAcceptedWrites) {
            self.grant.accepted_until.fetch_max(bytes.end, SeqCst);
        }
    }

    /// Begins a flush, with room for these file offsets.
    pub fn begin_flush(&self, room: Range<u64>) -> Filling {
        self.file.begin_filling(room)
    }

    /// Stores bytes that were accepted under the claim. No byte may be given twice. It waits for absent servers
    /// without limit, as [`Self::release_from`] does. On full servers it tries until the deadline.
    pub async fn flush(&self, bytes: Filling, accepted: AcceptTimes) -> Result<()> {
        let range = bytes.range();
        assert!(
            self.range().start <= range.start && range.end <= self.range().end,
            "a flush lies in its claim"
        );
        let draft = self.file.finish_filling(bytes);
        draft.held_back.lock().cut = self.file.announced_width().1;
        let (number, flush) = (|| self.next_number(), || (RecordKind::Flush, accepted.last_stamp));
        let store = || self.file.store_under(&self.header, &draft, flush(), Closer::Holder, number);
        let Heard { highest_ever, pending, .. } = self.outwait_full_servers(store).await?;
        let has_met_rival = highest_ever.claim() > self.header.version || pending.is_some();
        if has_met_rival && !self.file.servers().options().trusts_clocks {
            let sessions = self.grant.sessions.lock().clone();
            let quorum = read_quorum(self.roster.group.code.core());
            let doubted = accepted.first_unconfirmed(&sessions, quorum).await;
            if let Some(doubted) = doubted.filter(|&doubted| doubted < range.end) {
                let check = || self.file.check_not_overtaken(&self.header, range.clone(), doubted, pending);
                while let Err(error) = check().await {
                    Closer::Holder.outwaits(&error).then_some(()).ok_or(error)?;
                }
            }
        }
        self.close(range);
        Ok(())
    }

    /// Gives back its bytes from this file offset on, none of which may have been accepted.
    pub async fn release_from(&self, offset: u64) -> Result<()> {
        self.release(offset.max(self.range().start)..self.range().end).await
    }

    /// The same for any of its bytes.
    pub async fn release(&self, range: Range<u64>) -> Result<()> {
        let chunk = self.header.chunk();
        if range.is_empty() {
            return Ok(());
        }
        let in_chunk = (range.start - chunk) as u32..(range.end - chunk) as u32;
        let (group, number) = (self.roster.group.id, || self.next_number());
        let release = || self.file.release(group, &self.header, in_chunk.clone(), Closer::Holder, number);
        self.outwait_full_servers(release).await?;
        self.close(range);
        Ok(())
    }

    /// This has a limit, because a stream keeps its file open, and deleting that may be the only way to make room.
    async fn outwait_full_servers<T, F: Future<Output = Result<T>>>(
        &self,
        store: impl Fn() -> F,
    ) -> Result<T> {
        let (mut since, deadline) = (None, self.file.servers().options().deadline);
        loop {
            match store().await {
                Err(Error::Full) if since.get_or_insert_with(Instant::now).elapsed() < deadline => {
                    self.file.no_room().notify_waiters()
                }
                outcome => return outcome,
            }
            sleep(FULL_PAUSE).await;
        }
    }

    fn next_number(&self) -> u32 {
        self.band.fetch_add(1, SeqCst) + 1
    }

    /// While any byte is open, the file has an unfinished change, so this client reports no size for it.
    fn close(&self, range: Range<u64>) {
        let length = range.end - range.start;
        let open = self.open.fetch_sub(length, SeqCst);
        assert!(open >= length, "each byte of a stored claim is flushed or released once");
        if open == length {
            self.file.conclude(None);
        }
    }
}
