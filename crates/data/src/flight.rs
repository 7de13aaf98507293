//! One version of one record on its way: the I/O around a [`Sending`].
//!
//! The connections' tasks put each reply straight into the [`Flight`], which sends whatever that calls for. The writer
//! sleeps under one timer, and is woken once, at the quorum. After the write has returned, the flight lives on as its
//! *tail* until the stragglers have answered, and then posts the marks.

use std::collections::VecDeque;
use std::future::{pending, poll_fn};
use std::mem;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use host::Task;
use parking_lot::Mutex;
use protocol::quorum::outlasts_two_old_disks;
use protocol::store::{Learn, OfferCursor, Refusal, Write, WriteMode};
use protocol::users::Limit;
use protocol::{FencingToken, Header, RecordKind, Sabotage, Seat, Seats, Timestamp, Truncation, sabotaged};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use transport::{Message, ReplySink};

use crate::dispatch::Placement;
use crate::exposure::OpenTail;
use crate::round::{Round, Stop};
use crate::sending::{Heard, Outcome, Phase, Sending};
use crate::servers::GroupConns;
use crate::stragglers::{self, Choice};
use crate::{Error, Servers};
use link::health::{LEAST_COST, Threshold};
use link::peer::{RpcError, SentWrite, Trailing};
use link::window::{Booking, FRAGMENT_BYTES_MIN};

/// How long a write waits before it asks again those that failed.
pub(crate) const RETRY: Duration = Duration::from_millis(100);
/// An offer waits this much longer for the member that would complete it, so that jitter alone does not have it confirmed.
const HEDGE_MIN: Duration = Duration::from_millis(3);
/// Only an outlier may use more than one part in this many of its budget. The rest lets it recover unskipped.
const HEALTHY_SHARE: usize = 4;
/// The longest that a complete write waits for its stragglers.
const STRAGGLER_WAIT_MAX: Duration = Duration::from_millis(600);
/// How often a writer that waits for a straggler looks whether it has become an outlier.
const RECHECK: Duration = Duration::from_millis(50);
/// The same, for a mark that waits for the last acknowledgement.
const RECHECK_TAIL: Duration = Duration::from_secs(1);
/// An outlier's fragment is given up once it has been deferred for this long after its write returned. That is longer
/// than a healthy connection stalls on a full link.
const DEFERRAL_MAX: Duration = Duration::from_secs(5);
/// After about 2 s the members count a record's holders themselves, and each fragment that is missing then is healed from k others.
/// So a flush gives its stragglers to free seats once it has been on its way for this long.
const REPLACEMENT_WAIT_MAX: Duration = Duration::from_millis(1500);
/// A record's fragments share one allocation, which a trailing fragment keeps in memory. So it is copied if this many
/// bytes trail to its server already.
const COPY_BEHIND: usize = 256 << 10;

/// Why members have refused a record for the time being.
#[derive(Clone, Copy, Default)]
pub(crate) struct HeldBack {
    pub(crate) limit: Option<Limit>,
    pub(crate) by_read_lease: bool,
    pub(crate) by_bar: bool,
    /// Whether it is waiting for full members to free space, or for a silent one to take their place in its quorum.
    pub(crate) awaits_room: bool,
    /// What the record's requests carry: see [`Write::token`]. A member that refuses it names a higher one, and the next
    /// attempt must be admitted with that.
    pub(crate) token: Option<FencingToken>,
    /// They carry this too: see [`Write::cut`].
    pub(crate) cut: Option<Truncation>,
    /// And this: see [`Write::is_write_back`].
    pub(crate) is_write_back: bool,
}

/// The writer's hold on a flight. If it is dropped before [`Self::leave_stragglers`], nothing more is sent.
pub(crate) struct Sender(Arc<Flight>);

struct Flight {
    servers: Servers,
    roster: Arc<GroupConns>,
    header: Header,
    token: Option<FencingToken>,
    cut: Option<Truncation>,
    is_write_back: bool,
    held_back: Arc<Mutex<HeldBack>>,
    /// How long the group's members usually take.
    usual_time: Duration,
    state: Mutex<State>,
}

struct State {
    sending: Sending,
    /// By seat.
    slots: Vec<Slot>,
    stage: Stage,
    /// When this round began, and when a member last gave its first answer in it.
    began: Instant,
    latest: Option<Instant>,
    heard_from: Seats,
    /// See [`Placement::patience`].
    patience: Duration,
    /// What ends the attempt, whatever the other members say.
    stop: Option<Stop>,
    /// The members that have yet to be told of the epoch, and those that have been.
    behind: Seats,
    told: Seats,
    /// Whether the writer wants to know as soon as an offer could be confirmed.
    is_late: bool,
    /// Whether a second round has ended with no acknowledgement at some member, which may still have stored the record.
    may_have_landed: bool,
    /// Whether a free seat may still take a member's place. That needs all the fragments, so a tail keeps them, unless it has copied
    /// one in order to let the others' memory go.
    may_replace: bool,
    waker: Option<Waker>,
}

enum Stage {
    /// The writer waits for it.
    Awaited,
    /// The write has returned. [`Servers::drain`] waits for `unmarked` to be dropped.
    Tail {
        returned: Instant,
        unmarked: Option<(watch::Receiver<()>, Option<OpenTail>)>,
    },
    Over,
}

struct Slot {
    /// That of a spare seat is empty until it is first sent.
    fragment: Bytes,
    cursor: Option<OfferCursor>,
    sent: Option<SentWrite>,
    /// Its place in the member's window, until that answers.
    booking: Option<Booking>,
    /// Waits for a deferred fragment's turn.
    deferral: Option<Task>,
    trailing: Option<Trailing>,
}

/// Why the writer is woken.
enum News {
    Ended(Result<Outcome, Stop>),
    Behind(Seats),
    MayConfirm,
}

impl Sender {
    /// Sends nothing yet. An offer will carry the cursors that the client has now.
    pub(crate) fn new(
        servers: &Servers,
        roster: &Arc<GroupConns>,
        header: Header,
        fragments: &[Bytes],
        held_back: &Arc<Mutex<HeldBack>>,
        phase: Phase,
    ) -> Self {
        Self::placed(servers, roster, header, fragments, held_back, phase, None)
    }

    /// The same for a claim, a flush or a release. It is an offer if it `may_offer`, and that should take one round. A flush first
    /// [waits for room](crate::dispatch).
    pub(crate) async fn for_stream(
        servers: &Servers,
        roster: &Arc<GroupConns>,
        header: &Header,
        fragments: &[Bytes],
        held_back: &Arc<Mutex<HeldBack>>,
        may_offer: bool,
    ) -> Self {
        let placement = match header.kind {
            RecordKind::Flush => Some(servers.place(roster, &header.stripe).await),
            _ => None,
        };
        let begin = |phase| {
            Self::placed(servers, roster, header.clone(), fragments, held_back, phase, placement.as_ref())
        };
        let offer = may_offer.then(|| begin(Phase::Offer)).filter(Self::expects_one_round);
        let sender = offer.unwrap_or_else(|| begin(Phase::Stage));
        let mut state = sender.0.state.lock();
        for (seat, booking) in placement.into_iter().flat_map(|it| it.bookings) {
            state.slots[seat.index()].booking = (!state.sending.deferred().contains(seat)).then_some(booking);
        }
        drop(state);
        sender
    }

    fn placed(
        servers: &Servers,
        roster: &Arc<GroupConns>,
        header: Header,
        fragments: &[Bytes],
        held_back: &Arc<Mutex<HeldBack>>,
        phase: Phase,
        placement: Option<&Placement>,
    ) -> Self {
        let Choice { seating, deferred, outliers, usual_time } =
            stragglers::choose(roster, &header, phase == Phase::Offer, placement.map(|it| &it.seating));
        let slot = |seat: Seat| Slot {
            fragment: fragments.get(seat.index()).cloned().unwrap_or_default(),
            cursor: roster.peer(seat).cursor().map(|(cursor, _)| cursor),
            sent: None,
            booking: None,
            deferral: None,
            trailing: None,
        };
        let state = State {
            sending: Sending::new(
                &header,
                roster.group.code,
                phase,
                seating,
                deferred.iter().map(|&(seat, _)| seat).collect(),
                outliers,
            ),
            slots: header.stripe.code.seats().map(slot).collect(),
            stage: Stage::Over,
            began: Instant::now(),
            latest: None,
            patience: placement.map_or(Duration::ZERO, |it| it.patience),
            heard_from: Seats::default(),
            stop: None,
            behind: Seats::default(),
            told: Seats::default(),
            is_late: false,
            may_have_landed: false,
            may_replace: header.stripe.code.spares() > 0,
            waker: None,
        };
        let (HeldBack { token, cut, is_write_back, .. }, held_back) = (*held_back.lock(), held_back.clone());
        let (servers, roster, state) = (servers.clone(), roster.clone(), Mutex::new(state));
        let flight = Arc::new(Flight {
            servers,
            roster,
            header,
            token,
            cut,
            is_write_back,
            held_back,
            usual_time,
            state,
        });
        for (seat, target) in deferred {
            tracing::debug!(rare = Cue::DeferredAFragment.text(), %seat);
            let waiting = flight.clone();
            flight.state.lock().slots[seat.index()].deferral =
                Some(flight.servers.host().spawn(async move {
                    let _turn = waiting.roster.peer(seat).await_turn(target).await;
                    waiting.step(|state| state.sending.release(Seats::from_iter([seat])));
                }));
        }
        Self(flight)
    }

    /// Sends the first round, and waits for its quorum. An offer is confirmed if it must be.
    pub(crate) async fn send(&self) -> Result<(Outcome, Heard), Stop> {
        self.round(|state| state.stage = Stage::Awaited).await
    }

    /// The second round of a write that has been staged.
    pub(crate) async fn store(&self) -> Result<Heard, Stop> {
        let begin = |state: &mut State| {
            state.stage = Stage::Awaited;
            state.sending.store();
        };
        Ok(self.round(begin).await?.1)
    }

    /// Ends a staged write whose second round has met a floor. Returns whether it is certain that no member has ever stored
    /// the record: each request was the first to reach its member, and found the floor there.
    pub(crate) async fn await_refusals(self) -> bool {
        let deadline = Instant::now() + STRAGGLER_WAIT_MAX;
        while !self.0.state.lock().sending.waiting().is_empty() && Instant::now() < deadline {
            sleep(RECHECK).await;
        }
        let state = &mut *self.0.state.lock();
        state.stage = Stage::Over;
        !state.may_have_landed && (state.sending.waiting() | state.sending.holders()).is_empty()
    }

    pub(crate) fn expects_one_round(&self) -> bool {
        self.0.state.lock().sending.expects_one_round()
    }

    pub(crate) fn is_offer(&self) -> bool {
        self.0.state.lock().sending.phase() == Phase::Offer
    }

    pub(crate) fn clocks(&self) -> Vec<Timestamp> {
        self.0.state.lock().sending.clocks()
    }

    async fn round(&self, begin: impl FnOnce(&mut State)) -> Result<(Outcome, Heard), Stop> {
        let (flight, began) = (&self.0, Instant::now());
        let is_offer = flight.step(|state| {
            (state.began, state.latest, state.heard_from) = (began, None, Seats::default());
            begin(state);
            state.sending.phase() == Phase::Offer
        });
        let usual_wait = if is_offer { (flight.usual_time * 2).clamp(HEDGE_MIN, RETRY) } else { RETRY };
        let outcome = match timeout_at(began + usual_wait, self.news()).await {
            Ok(News::Ended(outcome)) => outcome,
            news => Box::pin(self.persist(began, news.ok())).await,
        };
        match outcome? {
            Outcome::Full => Err(Error::Full.into()),
            outcome => Ok((outcome, flight.state.lock().sending.heard())),
        }
    }

    /// The rest of a round that is late, or has met a member that is behind.
    async fn persist(&self, began: Instant, mut news: Option<News>) -> Result<Outcome, Stop> {
        let (flight, mut confirm_at) = (&self.0, None);
        let mut round = Round::<Learn>::begun_at(began, &flight.servers, &flight.roster, RETRY);
        flight.state.lock().is_late = true;
        loop {
            match news.take() {
                Some(News::Ended(outcome)) => return outcome,
                Some(News::Behind(seats)) => {
                    // A connection keeps its order, so this arrives before whatever is asked next.
                    seats.iter().for_each(|seat| round.probe(seat));
                    flight.step(|state| state.sending.ask_again(seats));
                }
                Some(News::MayConfirm) => {
                    confirm_at = flight.state.lock().overdue_at().map(|at| at + HEDGE_MIN)
                }
                None => {}
            }
            flight.state.lock().latest.into_iter().for_each(|at| round.note_progress(at));
            let hedge = async {
                match confirm_at {
                    Some(time) => sleep_until(time).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                fresh = self.news() => news = Some(fresh),
                () = hedge => {
                    confirm_at = None;
                    flight.step(|state| if state.sending.may_confirm() {
                        tracing::debug!(rare = Cue::OfferConfirmedAsAHedge.text(), header = ?flight.header);
                        state.sending.store();
                    });
                }
                tick = round.next() => {
                    tick?;
                    let lacks_only_room = flight.state.lock().sending.lacks_only_room();
                    flight.held_back.lock().awaits_room = lacks_only_room;
                    flight.step(|state| state.tick(Instant::now()));
                    // A claim has one attempt, and a release its claim's code, so neither could start over as a wide record.
                    if !flight.header.is_claim_or_release() && flight.roster.calls_for_wide(flight.header.stripe.code) {
                        return Err(Stop::Again);
                    }
                }
            }
        }
    }

    fn news(&self) -> impl Future<Output = News> {
        poll_fn(|context| {
            let state = &mut *self.0.state.lock();
            if !state.has_news() {
                state.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(match state.sending.outcome().map(Ok).or_else(|| state.stop.take().map(Err)) {
                Some(outcome) => News::Ended(outcome),
                None if !state.behind.is_empty() => News::Behind(mem::take(&mut state.behind)),
                None => {
                    state.is_late = false;
                    News::MayConfirm
                }
            })
        })
    }

    /// The record is complete, and its other fragments trail behind the write.
    pub(crate) async fn leave_stragglers(self) {
        let flight = &self.0;
        let (stragglers, deadline) =
            (flight.state.lock().sending.stragglers(), Instant::now() + STRAGGLER_WAIT_MAX);
        for seat in stragglers.iter() {
            while let call_ended = flight.roster.peer(seat).call_ended.notified()
                && !flight.trail(seat, deadline)
            {
                _ = timeout(RECHECK, call_ended).await;
            }
        }
        let (returned, unmarked) = (Instant::now(), Some((flight.servers.unfinished(), flight.open_tail())));
        let has_stragglers = flight.step(|state| {
            state.stage = Stage::Tail { returned, unmarked };
            !state.sending.stragglers().is_empty()
        });
        if has_stragglers {
            Tails::add(flight);
        }
        if has_stragglers && flight.is_windowed() {
            let due = flight.state.lock().replacement_due(returned);
            flight.servers.host().detach(Flight::replace_overdue(Arc::downgrade(flight), due));
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        if matches!(state.stage, Stage::Tail { .. }) {
            return;
        }
        state.stage = Stage::Over;
        for slot in &mut state.slots {
            // A request that has left is still answered, so that its server's gauge sees how long it took.
            slot.sent.take_if(SentWrite::withdraw);
            slot.booking.take_if(|_| slot.sent.is_none());
            (slot.fragment, slot.deferral, slot.trailing) = Default::default();
        }
    }
}

impl State {
    fn has_news(&self) -> bool {
        self.sending.outcome().is_some()
            || self.stop.is_some()
            || !self.behind.is_empty()
            || self.is_late && self.sending.may_confirm()
    }

    fn tick(&mut self, now: Instant) {
        let is_any_overdue = self.overdue_at().is_some_and(|at| at <= now);
        // The seats that a hedge calls up get as long as the write has taken so far, before there is another.
        if self.sending.hedge(is_any_overdue) {
            self.latest = Some(now);
        }
        self.sending.tick(is_any_overdue);
    }

    /// When a flush's stragglers are given to free seats. If the quorum itself was very late, all the servers may be, so the
    /// stragglers always get a little longer.
    fn replacement_due(&self, returned: Instant) -> Instant {
        let latest = (self.began + REPLACEMENT_WAIT_MAX).max(returned + self.patience / 3);
        self.overdue_at().map_or(latest, |overdue| overdue.min(latest))
    }

    /// When those that have not answered are late beside those that have. When all are slow the cluster is busy, and a
    /// hedge would make it busier.
    fn overdue_at(&self) -> Option<Instant> {
        self.latest.map(|latest| (latest + (latest - self.began)).max(self.began + self.patience))
    }
}

impl ReplySink for Flight {
    fn reply(self: Arc<Self>, tag: u32, reply: Result<Message, transport::Error>) {
        let (seat, now) = (Seat(tag as u8), Instant::now());
        self.step(|state| {
            let Some(mut sent) = state.slots[seat.index()].sent.take() else { return };
            let booking = state.slots[seat.index()].booking.take();
            if !state.heard_from.contains(seat) {
                state.heard_from.insert(seat);
                state.latest = Some(now);
            }
            match sent.conclude(reply, now) {
                Ok(ack) => {
                    booking.into_iter().for_each(|booking| booking.note_answered(now));
                    self.roster.note_entered(seat);
                    self.servers.exposure().note_position(self.roster.peer(seat).server(), ack.position);
                    state.sending.note_ack(seat, &ack);
                }
                Err(miss) => self.note_miss(state, seat, miss),
            }
        });
    }
}

impl Flight {
    /// Changes the state, and does all that follows from that.
    fn step<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        while !matches!(state.stage, Stage::Over) && state.stop.is_none() {
            let due = state.sending.take_due();
            if due.is_empty() {
                break;
            }
            self.encode_spares(&mut state);
            due.iter().for_each(|seat| self.send(&mut state, seat));
        }
        match state.stage {
            Stage::Awaited if state.waker.is_some() && state.has_news() => {
                let waker = state.waker.take();
                drop(state);
                waker.into_iter().for_each(Waker::wake);
            }
            Stage::Tail { .. } => self.shorten_tail(&mut state),
            Stage::Awaited | Stage::Over => {}
        }
        result
    }

    /// Gives the spare seats that are to be sent anything their fragments, in one pass over the record.
    fn encode_spares(&self, state: &mut State) {
        let stripe = &self.header.stripe;
        let lacks =
            |seat: &Seat| stripe.code.is_spare(*seat) && state.slots[seat.index()].fragment.is_empty();
        let spares = Vec::from_iter(state.sending.recipients().iter().filter(lacks));
        let fragments = stripe.encode_spares(&spares, |seat| state.slots[seat.index()].fragment.clone());
        for (seat, fragment) in spares.into_iter().zip(fragments) {
            state.slots[seat.index()].fragment = fragment;
        }
    }

    fn send(self: &Arc<Self>, state: &mut State, seat: Seat) {
        let (peer, slot) = (self.roster.peer(seat), &mut state.slots[seat.index()]);
        if sabotaged(Sabotage::OfferWithLateCursor) {
            slot.cursor = peer.cursor().map(|(cursor, _)| cursor);
        }
        let mode = match state.sending.phase() {
            Phase::Offer => WriteMode::Offer(slot.cursor),
            Phase::Stage => WriteMode::Stage,
            Phase::Store if state.sending.has_fragment(seat) => WriteMode::Staged,
            Phase::Store => WriteMode::Unconditional,
        };
        let (group, priority) = (self.roster.group.id, self.servers.options().priority);
        let write = Write {
            group,
            header: self.header.clone(),
            priority,
            marks: Vec::new(),
            mode,
            cut: self.cut,
            is_write_back: self.is_write_back,
            token: self.token,
        };
        slot.deferral = None;
        if write.mode.has_bulk() && self.is_booked(&slot.fragment) {
            let now = Instant::now();
            slot.booking.get_or_insert_with(|| peer.window.book(slot.fragment.len(), now)).note_sent(now);
        }
        match peer.write(write, &slot.fragment, self.clone(), seat) {
            Ok(sent) => slot.sent = Some(sent),
            Err(miss) => {
                slot.booking = None;
                self.note_miss(state, seat, miss)
            }
        }
    }

    fn note_miss(&self, state: &mut State, seat: Seat, miss: RpcError) {
        let refusal = if let RpcError::Refused(refusal) = &miss { Some(refusal) } else { None };
        if refusal == Some(&Refusal::Missing) && state.sending.has_fragment(seat) {
            return state.sending.note_fragment_lost(seat);
        }
        state.may_have_landed |= state.sending.phase() == Phase::Store && refusal != Some(&Refusal::Barred);
        self.roster.note_failed(seat);
        let stop = self.servers.heed(&miss).err();
        if matches!(state.stage, Stage::Awaited) {
            let mut held_back = self.held_back.lock();
            state.stop = state.stop.take().or(stop);
            match refusal {
                Some(Refusal::Behind) if !state.told.contains(seat) => {
                    state.told.insert(seat);
                    state.behind.insert(seat);
                }
                Some(&Refusal::Fenced(token)) => {
                    held_back.token = held_back.token.max(Some(token));
                    state.stop.get_or_insert(Stop::Again);
                }
                // The record is sent again at each tick, so a limit is back-pressure and no error.
                Some(&Refusal::OverLimit(limit)) => {
                    held_back.limit = Some(limit);
                    self.servers.note_held_back(self.header.user);
                }
                Some(Refusal::Leased) => held_back.by_read_lease = true,
                Some(Refusal::Barred) => held_back.by_bar = true,
                _ => {}
            }
        }
        if state.may_replace
            && matches!(refusal, None | Some(Refusal::Full | Refusal::NotReady | Refusal::Stranger))
        {
            state.sending.replace(seat);
        }
        state.sending.note_miss(seat, refusal == Some(&Refusal::Full));
    }

    /// Whether it is a flush that has found room in the window of every seat that it fills.
    fn is_windowed(&self) -> bool {
        self.header.kind == RecordKind::Flush && self.header.stripe.code.spares() > 0
    }

    /// Whether its fragments count in their servers' windows. A stream begins with a synchronous write, which so gives the
    /// first samples.
    fn is_booked(&self, fragment: &Bytes) -> bool {
        self.header.kind == RecordKind::Flush
            || self.servers.options().write_behind.is_some() && fragment.len() >= FRAGMENT_BYTES_MIN
    }

    /// Gives a flush's overdue fragments to free seats.
    async fn replace_overdue(tail: Weak<Self>, due: Instant) {
        sleep_until(due).await;
        let Some(flight) = tail.upgrade() else { return };
        flight.step(|state| {
            if state.may_replace {
                state.sending.stragglers().iter().for_each(|seat| state.sending.replace(seat));
            }
        });
    }

    /// Adds a straggler's fragment to its server's backlog, or else says that the write must wait. This is the backpressure
    /// that a quorum would otherwise remove: the write waits while a healthy server's backlog is full. It never waits for an
    /// outlier, whose deferred fragment is given up instead if its whole budget is used.
    fn trail(&self, seat: Seat, deadline: Instant) -> bool {
        let State { sending, slots, may_replace, .. } = &mut *self.state.lock();
        let (peer, slot, now) = (self.roster.peer(seat), &mut slots[seat.index()], Instant::now());
        // A stream's claims have no bytes, and the windows bound its flushes.
        let backlog =
            if self.header.is_claim_or_release() || self.is_windowed() { 0 } else { peer.trailing() };
        let budget = self.servers.options().trailing_budget;
        let (has_room, is_deferred) = (backlog < budget / HEALTHY_SHARE, sending.deferred().contains(seat));
        let is_outlier = !has_room && self.outliers().contains(seat);
        if is_deferred && (is_outlier && backlog >= budget || peer.reading(now).down) {
            sending.give_up(Seats::from_iter([seat]));
        }
        if !sending.stragglers().contains(seat) {
            return true;
        }
        if !has_room && !is_outlier && now < deadline {
            return false;
        }
        if is_deferred || backlog >= COPY_BEHIND {
            (slot.fragment, *may_replace) = (Bytes::copy_from_slice(&slot.fragment), false);
        }
        slot.trailing = Some(peer.trail(slot.fragment.len().max(LEAST_COST)));
        true
    }

    /// What an `fsync` must wait for, if anything. It never waits for an outlier, and a guest waits only for holders.
    fn open_tail(&self) -> Option<OpenTail> {
        let (State { sending, .. }, exposure) = (&*self.state.lock(), self.servers.exposure());
        exposure.note_usual_time(self.usual_time);
        let has_enough = outlasts_two_old_disks(self.header.stripe.code, sending.holders());
        if sending.stragglers().is_empty() || has_enough && self.servers.cap_cache().is_some() {
            return None;
        }
        if sending.awaits_an_outlier() {
            exposure.note_exposed();
            return None;
        }
        Some(self.servers.open_tail())
    }

    fn shorten_tail(&self, state: &mut State) {
        let stragglers = state.sending.stragglers();
        state.may_replace &= !stragglers.is_empty();
        for seat in (Seats::all(self.header.stripe.code) - stragglers).iter() {
            let slot = &mut state.slots[seat.index()];
            (slot.deferral, slot.trailing) = Default::default();
            slot.booking.take_if(|_| slot.sent.is_none());
            if !state.may_replace {
                slot.fragment = Bytes::new();
            }
        }
        state.sending.leave_all_but_stragglers();
        if !stragglers.is_empty() {
            return;
        }
        self.post_marks(state);
        state.stage = Stage::Over;
        let skipped = self.header.stripe.code.filled().saturating_sub(state.sending.holders().len());
        if skipped > 0 {
            tracing::debug!(rare = Cue::SkippedAMember.text(), header = ?self.header, holders = ?state.sending.holders());
            self.servers.note_skipped(skipped);
        }
    }

    /// Called now and then while a tail lasts. Returns whether to call it again.
    fn review_tail(self: &Arc<Self>) -> bool {
        self.step(|state| {
            let Stage::Tail { returned, .. } = state.stage else { return false };
            let outliers = self.outliers();
            // One more fragment costs far less than healing, which fetches k.
            if state.may_replace && !(state.sending.stragglers() & outliers).is_empty() {
                (state.sending.stragglers() & outliers).iter().for_each(|seat| state.sending.replace(seat));
                if (state.sending.stragglers() & outliers).is_empty() {
                    return true;
                }
            }
            let healthy = state.sending.stragglers() - outliers;
            state.sending.release(healthy);
            // A mark without a healthy member would have it heal a fragment that is on its way.
            if healthy.is_empty() {
                self.post_marks(state);
            }
            if returned.elapsed() >= DEFERRAL_MAX {
                state.sending.give_up(outliers);
            }
            true
        })
    }

    /// The others hear of the record from the holders' logs.
    fn post_marks(&self, state: &mut State) {
        let Stage::Tail { unmarked, .. } = &mut state.stage else { return };
        let Some(_unmarked) = unmarked.take() else { return };
        let mark = state.sending.mark(self.roster.group.id, &self.header);
        self.servers.lull().note_write(self.usual_time);
        for seat in mark.holders.iter().filter(|_| mark.has_enough_holders()) {
            self.roster.peer(seat).mark(self.servers.host(), self.servers.lull(), mark.clone());
        }
        match outlasts_two_old_disks(self.header.stripe.code, mark.holders) {
            true => mark.tentative.iter().for_each(|seat| self.roster.peer(seat).owe_sync()),
            false => self.servers.exposure().note_exposed(),
        }
    }

    /// The members that the record may be marked without.
    fn outliers(&self) -> Seats {
        if self.header.is_compaction() { Seats::default() } else { self.roster.outliers(Threshold::TO_LEAVE) }
    }
}

/// The tails of one client, each with the time of its next review. Nearly all end long before that, so they share one timer.
#[derive(Default)]
pub(crate) struct Tails(Mutex<VecDeque<(Instant, Weak<Flight>)>>);

impl Tails {
    fn add(flight: &Arc<Flight>) {
        let mut tails = flight.servers.tails().0.lock();
        while tails.len() > 1 && tails.back().is_some_and(|(_, tail)| tail.strong_count() == 0) {
            tails.pop_back();
        }
        tails.push_back((Instant::now() + RECHECK_TAIL, Arc::downgrade(flight)));
        if tails.len() == 1 {
            flight.servers.host().detach(Self::review(flight.servers.clone()));
        }
    }

    /// Runs while there are any. The first stays in the queue during its review, so that no second task is started.
    async fn review(servers: Servers) {
        let mut next = servers.tails().0.lock().front().cloned();
        while let Some((due, tail)) = next {
            if tail.strong_count() > 0 || servers.tails().0.lock().len() == 1 {
                sleep_until(due).await;
            }
            let goes_on = tail.upgrade().is_some_and(|flight| flight.review_tail());
            let mut tails = servers.tails().0.lock();
            tails.pop_front();
            tails.extend(goes_on.then(|| (Instant::now() + RECHECK_TAIL, tail)));
            next = tails.front().cloned();
        }
    }
}
