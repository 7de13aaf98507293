//! Writing one record: choose its version, send every member its fragment, and wait for all but the slowest.
//!
//! A write must land above every write that has returned. And if its caller dies, it must not land above one that begins
//! later, though its messages may arrive at any time. No clock can see to that. There are two ways that do:
//!
//! - **An offer takes one round.** Each member stores it at once, if its range is vacant and the member knows nothing
//!   higher. If too few do, the write is staged, under a new version.
//! - **A staged write takes two:** its intent with the fragments, and then the record. So its version is on a quorum while
//!   its caller still lives, and later writers hear of it. If it hears of a higher version, it goes above that and stages again.
//!
//! See [`WriteMode`](protocol::store::WriteMode). [`crate::flight`] sends the rounds.
//!
//! A buffered write has returned, so it may outlive its caller. It is then staged, and goes on only if its intent found the
//! range vacant on a whole quorum. Every other writer's quorum meets that one, and so hears of it.

use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use layout::{Code, Stripe};
use parking_lot::Mutex;
use protocol::namespace::BAR_USE_TIMEOUT;
use protocol::quorum::{stages_compactions, takes_offers};
use protocol::size::Reach;
use protocol::users::ROOT;
use protocol::watch::OwnWrites;
use protocol::watch::SERVER_TERM;
use protocol::{
    At, Epoch, FileId, Generation, GroupId, Header, Sabotage, Timestamp, Version, WriterId, sabotaged,
};
use tokio::time::{Instant, timeout};

use crate::flight::{HeldBack, Sender};
use crate::round::{Attempts, Stop};
use crate::sending::{Heard, Outcome, Phase};
use crate::servers::GroupConns;
use crate::{Error, Liveness, Result, Servers, Turn, WriteOrder};

/// After offers have failed again and again, at most this many records are staged before the next is tried.
const STAGED_RUN_MAX: u32 = 64;

/// What a call that meets a bar gets on top of its deadline. The truncate may come at the last moment, and its cut may
/// then wait for a reader's lease.
pub const BAR_GRACE: Duration = BAR_USE_TIMEOUT.saturating_add(SERVER_TERM);

/// A member outwaits a silent reader's lease without telling the writer, and that must not fail the write.
const RECORD_DEADLINE_MIN: Duration = SERVER_TERM.saturating_add(Duration::from_millis(300));

/// A write that floors keep beating draws its version ahead of the clock by this many of its attempts, up to the maximum.
const LEAD_IN_ATTEMPTS: u32 = 4;
const LEAD_MAX: Duration = Duration::from_secs(12);

tokio::task_local! {
    static NO_OFFERS: ();
}

/// Runs `work` with all its writes staged, as if their offers had been declined. It is for tests that strike between the rounds.
pub fn without_offers<F: Future>(work: F) -> impl Future<Output = F::Output> {
    NO_OFFERS.scope((), work)
}

/// Draws the versions of one open file. In each group, they only rise.
pub(crate) struct Writer {
    file: FileId,
    last: Mutex<Version>,
    /// The highest stamp that it knows the file to have, and in which generation. Its own are higher.
    after: Mutex<(Generation, Timestamp)>,
    /// That of its last write under a claim.
    buffered: Mutex<(Generation, Timestamp)>,
    /// The file reaches at least this far, by the sizes that were seen and the records that were written.
    reach: Mutex<Reach>,
    pub(crate) runs: Mutex<crate::footprint::WrittenRuns>,
    /// See [`OwnWrites::abandoned`].
    abandoned: AtomicU64,
    /// See [`crate::File::take_overwritten`].
    pub(crate) overwritten: AtomicU64,
    offer_backoff: Mutex<OfferBackoff>,
    /// When a write last failed because its group stayed full.
    last_full: Mutex<Option<Instant>>,
}

/// An offer that fails costs a third round, and the bytes twice. Where a file is being overwritten, all would.
#[derive(Default)]
struct OfferBackoff {
    /// How many more records are to be staged, and how many after the next failure.
    left: u32,
    next: u32,
}

impl OfferBackoff {
    fn admit(&mut self) -> bool {
        let fewer = self.left.saturating_sub(1);
        mem::replace(&mut self.left, fewer) == 0
    }

    fn note_failure(&mut self) {
        (self.left, self.next) = (self.next, (self.next * 2 + 1).min(STAGED_RUN_MAX));
    }

    fn note_success(&mut self) {
        self.next /= 2;
    }
}

/// Gets a slow writer past a chunk's compactions. Each floor lies just above the latest write, and so near the present time. If
/// they come more often than a write takes, only a version from the future is still above the floor when its record arrives.
#[derive(Default)]
struct Lead {
    was_beaten: bool,
    ahead: Duration,
}

impl Lead {
    /// One defeat is usual after any compaction.
    fn note_defeat(&mut self, attempt: Duration) {
        if mem::replace(&mut self.was_beaten, true) {
            self.ahead = LEAD_MAX.min(self.ahead.max(attempt * LEAD_IN_ATTEMPTS));
        }
    }
}

/// What became of the attempt to write a record in one round.
enum Offered {
    Complete(Header),
    /// It is to be staged, above this version.
    Beneath(Version),
}

/// Notes a write as abandoned, unless it is forgotten first. So that covers an error and a dropped future alike.
struct Unfinished<'a>(&'a Writer);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.abandoned.fetch_max(self.0.last.lock().counter, SeqCst);
    }
}

/// A record that has no version yet.
pub(crate) struct Draft {
    pub(crate) user: u32,
    pub(crate) group: GroupId,
    pub(crate) stripe: Stripe,
    pub(crate) fragments: Vec<Bytes>,
    pub(crate) held_back: Arc<Mutex<HeldBack>>,
    pub(crate) pinned: Option<Arc<Pinned>>,
    pub(crate) turn: Turn,
    /// See [`protocol::store::Ack::needs_wide`].
    pub(crate) needs_wide: AtomicBool,
}

/// What the records of one append share.
pub(crate) struct Pinned {
    /// The generation that they must stay in, because their offset is a size that was measured then.
    pub(crate) generation: Generation,
    /// How many have gone beyond being staged, and so may take effect.
    pub(crate) sent_records: AtomicUsize,
    /// When the append began, before any wait for its turn. On full servers it waits only for earlier deletes, so the
    /// appends in a queue wait side by side.
    pub(crate) began: Instant,
    /// The only version that a [merge](super::merge) may have.
    pub(crate) floor: Option<Version>,
}

impl Pinned {
    pub(crate) fn to(generation: Generation, began: Instant) -> Self {
        Self { generation, sent_records: 0.into(), began, floor: None }
    }
}

impl Draft {
    /// The same bytes as a record with another code.
    pub(crate) fn recoded(&self, code: Code) -> Self {
        let (narrow, mut bytes) = (&self.stripe, vec![0; self.stripe.range.len()]);
        for (seat, sealed) in narrow.code.seats().zip(&self.fragments) {
            narrow.scatter(
                seat,
                narrow.blocks(seat, narrow.range.clone()),
                sealed,
                narrow.range.clone(),
                &mut bytes,
            );
        }
        let stripe = Stripe { code, salt: narrow.salt.wrapping_add(1), ..narrow.clone() };
        Self {
            fragments: stripe.encode(&bytes),
            stripe,
            held_back: self.held_back.clone(),
            pinned: self.pinned.clone(),
            turn: WriteOrder::default().next(0..0),
            needs_wide: false.into(),
            ..*self
        }
    }

    /// Notes which code the members want.
    fn note_wishes(&self, roster: &GroupConns, heard: &Heard) {
        roster.prefers_wide.store(heard.prefers_wide, Relaxed);
        self.needs_wide.store(heard.needs_wide, Relaxed);
    }

    /// Whether a version comes after a truncate that this record must come before.
    fn precedes(&self, version: Version) -> bool {
        self.pinned.as_ref().is_some_and(|pinned| pinned.generation < version.generation)
    }

    /// The highest version that was heard of. An append cannot rise to a later generation, and goes above its counter instead.
    fn highest_within_reach(&self, own: Version, heard: &Heard) -> Version {
        match self.precedes(heard.highest) {
            true => Version { counter: heard.highest_counter.saturating_add(1), ..own },
            false => heard.highest,
        }
    }

    /// Runs the record's write until the deadline. Waiting for a reader's lease or a truncate is no fault, so a write
    /// that has met one gets that much longer. A write that ran out of time while it waited at a limit names
    /// the limit.
    pub(crate) async fn in_time<T>(
        &self,
        servers: &Servers,
        write: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut write = pin!(write);
        let deadline = servers.options().deadline.max(RECORD_DEADLINE_MIN);
        let mut outcome = link::deadline::timeout_awake(deadline, &mut write).await;
        if outcome.is_err() && self.held_back.lock().by_read_lease {
            outcome = timeout(SERVER_TERM, &mut write).await;
        }
        if outcome.is_err() && self.held_back.lock().by_bar {
            outcome = timeout(BAR_GRACE, write).await;
        }
        outcome.unwrap_or_else(|_| match *self.held_back.lock() {
            HeldBack { awaits_room: true, .. } => Err(Error::Full),
            HeldBack { limit, .. } => Err(limit.map_or(Error::Unavailable, Error::OverLimit)),
        })
    }
}

impl Writer {
    pub(crate) fn new(file: FileId, id: WriterId, generation: Generation, after: Timestamp) -> Self {
        Self {
            file,
            last: Mutex::new(Version { generation, writer: id, ..Version::default() }),
            after: Mutex::new((generation, after)),
            reach: Mutex::default(),
            runs: Mutex::default(),
            buffered: Mutex::default(),
            abandoned: AtomicU64::new(0),
            overwritten: AtomicU64::new(0),
            offer_backoff: Mutex::default(),
            last_full: Mutex::default(),
        }
    }

    /// Takes note of a complete record.
    pub(crate) fn note_run(&self, generation: Generation, range: std::ops::Range<u64>) {
        self.runs.lock().note(generation, range);
    }

    pub(crate) fn id(&self) -> WriterId {
        self.last.lock().writer
    }

    /// For a call that is given up while another call's write, which goes on, carries its bytes.
    pub(crate) fn note_abandoned(&self) {
        drop(Unfinished(self));
    }

    pub(crate) fn own_writes(&self) -> OwnWrites {
        OwnWrites { writer: self.id(), abandoned: self.abandoned.load(SeqCst) }
    }

    pub(crate) fn learn(&self, generation: Generation, after: Timestamp) {
        let mut last = self.last.lock();
        last.generation = last.generation.max(generation);
        self.note_stamp(generation, after);
    }

    pub(crate) fn learnt(&self) -> (Generation, Timestamp) {
        let generation = self.last.lock().generation;
        (generation, self.stamp_in(generation))
    }

    pub(crate) fn note_stamp(&self, generation: Generation, stamp: Timestamp) {
        let mut known = self.after.lock();
        *known = (generation, stamp).max(*known);
    }

    /// A truncate ends the stamps of earlier generations.
    fn stamp_in(&self, generation: Generation) -> Timestamp {
        let (known_in, stamp) = *self.after.lock();
        if known_in >= generation { stamp } else { Timestamp::default() }
    }

    /// The stamp of a write that is made now.
    pub(crate) fn next_stamp(&self, servers: &Servers, generation: Generation) -> Timestamp {
        self.stamp_in(generation).next_stamp(servers.now())
    }

    /// The same for one that returns from memory, and so counts at once.
    pub(crate) fn stamp_buffered(&self, servers: &Servers, generation: Generation) -> Timestamp {
        let stamp = self.next_stamp(servers, generation);
        self.note_stamp(generation, stamp);
        let mut last = self.buffered.lock();
        *last = (generation, stamp).max(*last);
        stamp
    }

    /// The stamp of its last write under a claim, unless a truncate has ended that.
    pub(crate) fn last_buffered_in(&self, generation: Generation) -> Timestamp {
        let (made_in, stamp) = *self.buffered.lock();
        if made_in == generation { stamp } else { Timestamp::default() }
    }

    /// Learns from a first round what the time is, and what stamp the file has. Tells whether the record's own is wrong.
    fn is_misdated(
        &self,
        servers: &Servers,
        header: &Header,
        elapsed: Duration,
        sender: &Sender,
        heard: &Heard,
    ) -> bool {
        self.note_stamp(header.version.generation, heard.written);
        servers.correct_clock(header.time.shown(), elapsed, &mut sender.clocks())
            || header.time.must_rise_above(heard.written, elapsed)
    }

    pub(crate) fn reach(&self) -> Reach {
        *self.reach.lock()
    }

    pub(crate) fn note_reach(&self, reach: Reach) {
        let mut known = self.reach.lock();
        *known = reach.max(*known);
    }

    /// Returns once the record is complete, and above every record that was complete when it began.
    ///
    /// `admit` is asked before each attempt, once the attempt has chosen its epoch.
    pub(crate) async fn write<Admission: Future<Output = Result<()>>>(
        &self,
        servers: &Servers,
        draft: &Draft,
        admit: impl Fn(Epoch) -> Admission,
    ) -> Result<()> {
        let (mut attempts, unfinished) = (Attempts::default(), Unfinished(self));
        let (mut lead, mut widened) = (Lead::default(), None);
        let mut room_as_of = draft.pinned.as_ref().map(|pinned| pinned.began);
        // An append that has sent a record and failed keeps its turn until the group is fenced, and fences are paced. So
        // those that queued behind such an append ask for room first, and fail with nothing sent.
        if let Some(asked) = room_as_of.filter(|&asked| Some(asked) < *self.last_full.lock()) {
            Box::pin(self.await_room(servers, draft, asked)).await?;
        }
        loop {
            let roster = servers.roster(draft.group)?;
            if !draft.stripe.fits(roster.group.code) {
                return Err(Error::UnknownGroup(draft.group));
            }
            if widened.is_none() && roster.calls_for_wide(draft.stripe.code) {
                tracing::debug!(rare = Cue::NarrowRecordMadeWide.text(), group = %draft.group);
                widened =
                    Some(Box::new(Draft { turn: draft.turn.clone(), ..draft.recoded(roster.group.code) }));
            }
            let draft = widened.as_deref().unwrap_or(draft);
            admit(roster.group.epoch).await?;
            let floor = draft.pinned.as_ref().and_then(|pinned| pinned.floor);
            let written = match (self.offer(servers, &roster, draft).await, floor) {
                (_, Some(floor)) => Ok(Box::pin(self.stage_at(servers, &roster, draft, floor)).await?),
                (Ok(Offered::Complete(header)), _) => Ok(header),
                (Ok(Offered::Beneath(above)), _) => {
                    Box::pin(self.stage(servers, &roster, draft, above, &mut lead)).await
                }
                (Err(stop), _) => Err(stop),
            };
            let written = match written {
                Ok(narrow) if draft.needs_wide.load(Relaxed) && Liveness::current().is_alive() => {
                    let wide = draft.recoded(roster.group.code);
                    Box::pin(self.stage(servers, &roster, &wide, narrow.version, &mut lead)).await
                }
                written => written,
            };
            match written {
                Ok(header) => {
                    self.note_reach(Reach::from(&header));
                    self.note_run(
                        header.version.generation,
                        header.end() - header.range().len() as u64..header.end(),
                    );
                    self.note_stamp(header.version.generation, header.time);
                    draft.turn.pass_on();
                    mem::forget(unfinished);
                    return Ok(());
                }
                Err(Stop::Failed(Error::Full)) if !roster.calls_for_wide(draft.stripe.code) => {
                    draft.held_back.lock().awaits_room = true;
                    let as_of = *room_as_of.get_or_insert_with(Instant::now);
                    Box::pin(self.await_room(servers, draft, as_of)).await?;
                    attempts.pause(servers).await;
                    draft.held_back.lock().awaits_room = false;
                }
                Err(Stop::Failed(Error::Full)) => {}
                Err(stop) => attempts.after(stop, servers, &roster).await?,
            }
        }
    }

    async fn await_room(&self, servers: &Servers, draft: &Draft, as_of: Instant) -> Result<()> {
        let bytes = |seat: protocol::Seat| draft.stripe.sealed_len(seat);
        let room = servers.await_room(draft.group, draft.stripe.code, as_of, bytes).await;
        if matches!(room, Err(Error::Full)) {
            *self.last_full.lock() = Some(Instant::now());
        }
        room
    }

    async fn offer(
        &self,
        servers: &Servers,
        roster: &Arc<GroupConns>,
        draft: &Draft,
    ) -> std::result::Result<Offered, Stop> {
        let may_offer = NO_OFFERS.try_with(|()| ()).is_err()
            && takes_offers(roster.group.code)
            && draft.pinned.is_none()
            && !draft.stripe.range.is_empty()
            && !self.overwrites_own_bytes(&draft.stripe)
            && self.offer_backoff.lock().admit();
        if !may_offer || !servers.prime(roster, draft.stripe.code).await? {
            return Ok(Offered::Beneath(Version::default()));
        }
        let (drawn, header) = (Instant::now(), self.header(servers, roster, draft, Version::default()));
        draft.turn.wait(header.version.generation, self.reach()).await;
        let sender =
            Sender::new(servers, roster, header.clone(), &draft.fragments, &draft.held_back, Phase::Offer);
        // If it takes two rounds anyway, staging is better: readers wait for a tentative record, and never for a staged one.
        if !sender.expects_one_round() {
            return Ok(Offered::Beneath(Version::default()));
        }
        // The cursors are fixed before this look, so whatever begins after the caller's death arrives after them.
        let caller = Liveness::current();
        if !caller.is_alive() && !sabotaged(Sabotage::WriteForDeadCaller) {
            return Ok(Offered::Beneath(Version::default()));
        }
        tracing::debug!(rare = Cue::RecordOffered.text(), ?header);
        let (outcome, heard) =
            sender.send().await.inspect_err(|_| self.offer_backoff.lock().note_failure())?;
        // A compaction's floor can come between an offer and its second round.
        if outcome == Outcome::Declined || heard.floor > header.version {
            tracing::debug!(rare = Cue::OfferDeclined.text(), ?header);
            self.offer_backoff.lock().note_failure();
            // To go above a truncate takes a caller that lives, which a buffered write may not have for long.
            return Ok(Offered::Beneath(if caller.has_returned() {
                Version::default()
            } else {
                heard.highest.max(heard.floor)
            }));
        }
        self.offer_backoff.lock().note_success();
        self.note_others_reach(&header, &heard);
        draft.note_wishes(roster, &heard);
        let is_misdated = self.is_misdated(servers, &header, drawn.elapsed(), &sender, &heard);
        sender.leave_stragglers().await;
        if is_misdated && caller.is_alive() {
            tracing::debug!(rare = Cue::WriteStampedAgain.text(), ?header);
            return Ok(Offered::Beneath(header.version));
        }
        Ok(Offered::Complete(header))
    }

    /// The members would decline such an offer.
    fn overwrites_own_bytes(&self, Stripe { chunk, range, .. }: &Stripe) -> bool {
        let generation = self.last.lock().generation;
        let [start, end] = [range.start, range.end].map(|offset| chunk.start + u64::from(offset));
        self.runs.lock().overlaps(generation, start..end)
    }

    /// Other ranks have usually made the file longer, so that this one's records need not wait for one another.
    fn note_others_reach(&self, header: &Header, heard: &Heard) {
        if heard.reach.generation == header.version.generation {
            self.note_reach(heard.reach);
        }
    }

    /// Writes a record in two rounds. Returns the header that stands for the write.
    async fn stage(
        &self,
        servers: &Servers,
        roster: &Arc<GroupConns>,
        draft: &Draft,
        mut above: Version,
        lead: &mut Lead,
    ) -> std::result::Result<Header, Stop> {
        // The version is fixed before each look, so it owes nothing to what began after the caller's death.
        let check_caller = |is_harmless: bool| match is_harmless || sabotaged(Sabotage::WriteForDeadCaller) {
            true => Ok(()),
            false => Liveness::check(),
        };
        // Whatever higher version a later round hears of is concurrent with this write, so any order will do.
        let mut is_first = !sabotaged(Sabotage::SkipSecondRound);
        let mut to_beat = |own: Version, heard: &Heard| match mem::take(&mut is_first) {
            _ if draft.precedes(heard.floor) => Err(Error::Overtaken),
            // A later generation's record may be another write-back's, with zeros that nobody has stored.
            true if draft.precedes(heard.highest) && draft.held_back.lock().is_write_back => {
                Err(Error::Overtaken)
            }
            true => Ok(draft.highest_within_reach(own, heard).max(heard.floor)),
            false => Ok(heard.floor),
        };
        let mut has_returned = Liveness::current().has_returned();
        let (drawn, mut may_redate) = (Instant::now(), true);
        let (mut was_vacant, mut redated, mut is_counted) = (false, None, false);
        loop {
            let (began, mut floor) = (Instant::now(), Version::default());
            if !lead.ahead.is_zero() {
                above.counter = above.counter.max(servers.host().wall_nanos() + lead.ahead.as_nanos() as u64);
            }
            let header =
                redated.take().unwrap_or_else(|| self.header(servers, roster, draft, mem::take(&mut above)));
            draft.turn.wait(header.version.generation, self.reach()).await;
            let sender = Sender::new(
                servers,
                roster,
                header.clone(),
                &draft.fragments,
                &draft.held_back,
                Phase::Stage,
            );
            let mut is_harmless = false;
            // A record with no bytes is staged too, because a settler counts fragments, even empty ones.
            if !sabotaged(Sabotage::SkipIntent) {
                check_caller(has_returned)?;
                tracing::debug!(rare = Cue::FragmentsSentToBeStaged.text(), ?header);
                let (_, heard) = sender.send().await?;
                self.note_others_reach(&header, &heard);
                draft.note_wishes(roster, &heard);
                // A write that must go higher gets a new stamp anyway.
                if mem::take(&mut may_redate)
                    && self.is_misdated(servers, &header, drawn.elapsed(), &sender, &heard)
                    && heard.highest.max(heard.floor) <= header.version
                {
                    tracing::debug!(rare = Cue::WriteStampedAgain.text(), ?header);
                    was_vacant = has_returned && !heard.overwrites;
                    if was_vacant {
                        // A higher version would need the caller. Later writers go above the first intent, and so above this.
                        to_beat(header.version, &heard)?;
                        let version = Version { counter: header.version.counter - 1, ..header.version };
                        redated = Some(Header {
                            version,
                            time: self.next_stamp(servers, version.generation),
                            ..header
                        });
                    }
                    continue;
                }
                if heard.overwrites && !mem::replace(&mut is_counted, true) {
                    self.overwritten.fetch_add(header.stripe.range.len() as u64, SeqCst);
                }
                floor = heard.floor;
                (above, is_harmless) =
                    (to_beat(header.version, &heard)?, has_returned && (was_vacant || !heard.overwrites));
            }
            if above <= header.version {
                check_caller(is_harmless)?;
                tracing::debug!(rare = Cue::RecordSentAfterItsIntent.text(), ?header);
                draft.pinned.iter().for_each(|pinned| _ = pinned.sent_records.fetch_add(1, SeqCst));
                let heard = sender.store().await?;
                if let Some(pinned) = draft.pinned.as_ref().filter(|_| draft.precedes(heard.floor)) {
                    if sender.await_refusals().await {
                        pinned.sent_records.fetch_sub(1, SeqCst);
                    }
                    return Err(Error::Overtaken.into());
                }
                (above, floor) = (to_beat(header.version, &heard)?, heard.floor);
                sender.leave_stragglers().await;
                if above <= header.version {
                    return Ok(header);
                }
            }
            tracing::debug!(rare = Cue::SecondRound.text(), ?header, ?above);
            if floor > header.version {
                lead.note_defeat(began.elapsed());
            }
            if above.epoch > roster.group.epoch {
                return Err(Stop::Again);
            }
            // What it goes above may be a truncate, which leaves the range vacant. So from here on it needs its caller.
            has_returned = false;
        }
    }

    /// Every version that it has drawn has this counter or less, and every later one has at least this.
    pub(crate) fn counter(&self, servers: &Servers) -> u64 {
        servers.host().wall_nanos().max(self.last.lock().counter)
    }

    /// Makes one attempt to write a record at this version. It fails with [`Error::Overtaken`] if it needs another.
    async fn stage_at(
        &self,
        servers: &Servers,
        roster: &Arc<GroupConns>,
        draft: &Draft,
        version: Version,
    ) -> Result<Header> {
        if roster.group.epoch != version.epoch {
            return Err(Error::Overtaken);
        }
        let (drawn, header) = (Instant::now(), self.header_at(servers, draft, version));
        let sender =
            Sender::new(servers, roster, header.clone(), &draft.fragments, &draft.held_back, Phase::Stage);
        let (_, heard) = sender.send().await.map_err(|stop| match stop {
            Stop::Failed(error) => error,
            _ => Error::Overtaken,
        })?;
        draft.note_wishes(roster, &heard);
        if heard.needs_wide {
            return Err(Error::Unavailable);
        }
        let above = heard.highest.max(heard.floor);
        if self.is_misdated(servers, &header, drawn.elapsed(), &sender, &heard) || above > version {
            self.draw(version.generation, version.epoch, above.counter);
            return Err(Error::Overtaken);
        }
        Liveness::check()?;
        tracing::debug!(?header, "merge sent at its floor");
        match store(sender).await {
            Ok(heard) if heard.floor <= version => Ok(header),
            _ => Err(Error::Overtaken),
        }
    }

    /// A version above all that this writer has drawn, whose counter is at least `least`.
    pub(crate) fn draw(&self, generation: Generation, epoch: Epoch, least: u64) -> Version {
        let mut last = self.last.lock();
        // The counter beneath it stays free, for a buffered write that has to be stamped again.
        last.counter = least.max(last.counter.saturating_add(2));
        Version { generation, epoch, ..*last }
    }

    fn header(&self, servers: &Servers, roster: &GroupConns, draft: &Draft, above: Version) -> Header {
        let generation = {
            let mut last = self.last.lock();
            if !sabotaged(Sabotage::IgnoreGeneration) {
                last.generation = last.generation.max(above.generation);
            }
            draft.pinned.as_ref().map_or(last.generation, |pinned| pinned.generation)
        };
        let least = servers.host().wall_nanos().max(above.counter.saturating_add(2));
        self.header_at(servers, draft, self.draw(generation, roster.group.epoch, least))
    }

    fn header_at(&self, servers: &Servers, draft: &Draft, version: Version) -> Header {
        let generation = self.last.lock().generation;
        let mut header = Header {
            file: self.file,
            user: draft.user,
            version,
            epoch: version.epoch,
            time: self.next_stamp(servers, generation),
            stripe: draft.stripe.clone(),
            kind: protocol::RecordKind::Write,
        };
        if servers.cap_cache().is_some() {
            header.version.writer = header.guest_writer();
        }
        header
    }
}

impl Servers {
    /// Makes one attempt to make a file reach as far as `record`, with a record of no bytes. Tells whether it succeeded.
    ///
    /// Unlike a write, it never moves on to a later generation or epoch. So a truncate that cuts `record` off undoes it
    /// too, and a new epoch fences it.
    pub async fn extend_over(&self, at: At, record: &Header) -> bool {
        let Some(roster) = self.roster(at.group).ok().filter(|it| it.group.at() == at) else { return false };
        let end = record.range().end;
        let stripe = Stripe { range: end..end, ..record.stripe.clone() };
        let (fragments, writer) = (stripe.encode(&[]), WriterId(self.host().random().into()));
        let mut header = Header { user: ROOT, epoch: roster.group.epoch, stripe, ..record.clone() };
        // The second round is for a floor, which a compaction may have laid above `record`.
        let mut above = record.version;
        for _ in 0..2 {
            let counter = above.counter.saturating_add(1);
            header.version = Version { epoch: header.epoch, counter, writer, ..record.version };
            let sender =
                Sender::new(self, &roster, header.clone(), &fragments, &Arc::default(), Phase::Stage);
            if sender.send().await.is_err() {
                break;
            }
            match store(sender).await {
                Ok(heard) if heard.floor <= header.version => return true,
                Ok(heard) => above = heard.floor,
                Err(_) => break,
            }
        }
        false
    }
}

/// The last round of a record that changes no byte, and so has no caller to look for.
async fn store(sender: Sender) -> std::result::Result<Heard, Stop> {
    let heard = sender.store().await?;
    sender.leave_stragglers().await;
    Ok(heard)
}

/// Sends a compaction's record, once every member has staged it if the code calls for that.
pub(crate) async fn send_compaction(
    servers: &Servers,
    roster: &Arc<GroupConns>,
    header: &Header,
    fragments: &[Bytes],
) -> std::result::Result<(), Stop> {
    let sender = Sender::new(servers, roster, header.clone(), fragments, &Arc::default(), Phase::Stage);
    if stages_compactions(roster.group.code) && sender.send().await?.1.floor > header.version {
        return Err(Stop::Again);
    }
    tracing::debug!(rare = Cue::CompactionSent.text(), ?header);
    store(sender).await.map(drop)
}
