//! Writing one record: send every member its fragment, and wait for all but the slowest.
//!
//! A write must land above every write that has returned. And if its caller dies, it must not land above one that begins
//! later, though its messages may arrive at any time. No clock can see to that, so the rule is this: **a record never
//! lands above another unless its version was on a quorum while its caller still lived.** Later writers then hear of it.
//!
//! So a write takes two rounds: its intent with the fragments, which members stage, and then the record. If it hears of a
//! higher version, it goes above that and stages again. See [`WriteMode`].
//!
//! A buffered write has returned, so it may outlive its caller. It then goes on only if its intent found the range vacant
//! on a whole quorum. Every other writer's quorum meets that one, and so hears of it.

use std::collections::BTreeMap;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt};
use layout::Stripe;
use parking_lot::Mutex;
use protocol::guest::Receipt;
use protocol::namespace::BAR_USE_TIMEOUT;
use protocol::quorum::{MemberState, Tally, stages_compactions};
use protocol::size::Reach;
use protocol::store::{Ack, Refusal, Write, WriteMode};
use protocol::users::{Limit, ROOT};
use protocol::watch::OwnWrites;
use protocol::watch::SERVER_TERM;
use protocol::{
    At, Epoch, FencingToken, FileId, Generation, GroupId, Header, Mark, Sabotage, Seat, Seats, Timestamp,
    Version, WriterId, sabotaged,
};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::rpc::health::{LEAST_COST, Threshold};
use crate::rpc::peer::{Reply, RpcError, Trailing};
use crate::rpc::round::{Attempts, Calls, Event, Round, Stop};
use crate::rpc::servers::GroupConns;
use crate::rpc::stragglers;
use crate::rpc::stragglers::Target;
use crate::{Error, Liveness, Result, Servers, Turn};

/// How long a write waits before it asks again those that failed.
const RETRY: Duration = Duration::from_millis(100);
/// Only an outlier may use more than one part in this many of its budget. The rest lets it recover unskipped.
const HEALTHY_SHARE: usize = 4;
/// The longest that a complete write waits for its stragglers.
const PATIENCE: Duration = Duration::from_millis(600);
/// How often a writer that waits for a straggler looks whether it has become an outlier.
const RECHECK: Duration = Duration::from_millis(50);
/// The same, for a mark that waits for the last acknowledgement.
const RECHECK_TAIL: Duration = Duration::from_secs(1);
/// An outlier's fragment is given up once it has been deferred for this long after its write returned. That is longer
/// than a healthy connection stalls on a full link.
const DEFERRAL_MAX: Duration = Duration::from_secs(5);

/// What a call that meets a bar gets on top of its deadline. The truncate may come at the last moment, and its cut may
/// then wait for a reader's lease.
pub(crate) const BAR_GRACE: Duration = BAR_USE_TIMEOUT.saturating_add(SERVER_TERM);

/// Draws the versions of one open file. In each group, they only rise.
pub(crate) struct Writer {
    file: FileId,
    last: Mutex<Version>,
    /// The highest stamp that it knows the file to have, and in which generation. Its own are higher.
    after: Mutex<(Generation, Timestamp)>,
    /// The file reaches at least this far, by the sizes that were seen and the records that were written.
    reach: Mutex<Reach>,
    /// See [`OwnWrites::abandoned`].
    abandoned: AtomicU64,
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
    pub(crate) held_back: HeldBack,
    pub(crate) pinned: Option<Arc<Pinned>>,
    pub(crate) turn: Turn,
}

/// What the records of one append share.
pub(crate) struct Pinned {
    /// The generation that they must stay in, because their offset is a size that was measured then.
    pub(crate) generation: Generation,
    /// Whether any has gone beyond being staged, and so may take effect.
    pub(crate) has_sent_record: AtomicBool,
}

/// Why members have refused a record for the time being.
#[derive(Default)]
pub(crate) struct HeldBack {
    limit: Mutex<Option<Limit>>,
    by_read_lease: AtomicBool,
    by_bar: AtomicBool,
    /// What the record's requests carry: see [`Write::token`]. A member that refuses it names a higher one, and the next
    /// attempt must be admitted with that.
    pub(crate) token: Mutex<Option<FencingToken>>,
    /// They carry this too: see [`Write::cut`].
    pub(crate) cut: Mutex<Option<protocol::Truncation>>,
}

impl Draft {
    /// Whether a version comes after a truncate that this record must come before.
    fn precedes(&self, version: Version) -> bool {
        self.pinned.as_ref().is_some_and(|pinned| pinned.generation < version.generation)
    }

    /// Runs the record's write until the deadline. Waiting for a reader's lease or a truncate is no fault, so a write
    /// that has met one gets that much longer. A write that ran out of time while it waited at a limit names
    /// the limit.
    pub(crate) async fn in_time(
        &self,
        servers: &Servers,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let mut write = pin!(write);
        let mut outcome = crate::rpc::deadline::timeout_awake(servers.options().deadline, &mut write).await;
        if outcome.is_err() && self.held_back.by_read_lease.load(Relaxed) {
            outcome = timeout(SERVER_TERM, &mut write).await;
        }
        if outcome.is_err() && self.held_back.by_bar.load(Relaxed) {
            outcome = timeout(BAR_GRACE, write).await;
        }
        outcome
            .unwrap_or_else(|_| Err(self.held_back.limit.lock().map_or(Error::Unavailable, Error::OverLimit)))
    }
}

impl Writer {
    pub(crate) fn new(file: FileId, id: WriterId, generation: Generation, after: Timestamp) -> Self {
        Self {
            file,
            last: Mutex::new(Version { generation, writer: id, ..Version::default() }),
            after: Mutex::new((generation, after)),
            reach: Mutex::default(),
            abandoned: AtomicU64::new(0),
        }
    }

    pub(crate) fn id(&self) -> WriterId {
        self.last.lock().writer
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

    /// Learns from a first round what the time is, and what stamp the file has. Tells whether the record's own is wrong.
    fn is_misdated(&self, servers: &Servers, header: &Header, elapsed: Duration, heard: &mut Heard) -> bool {
        self.note_stamp(header.version.generation, heard.written);
        let (given, wall) = (header.time.shown(), servers.host().wall_nanos());
        servers.clock().correct(given, elapsed, &mut heard.clocks, wall)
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
        loop {
            let roster = servers.roster(draft.group)?;
            if roster.group.code != draft.stripe.code {
                return Err(Error::UnknownGroup(draft.group));
            }
            admit(roster.group.epoch).await?;
            match self.write_in_epoch(servers, &roster, draft).await {
                Ok(header) => {
                    self.note_reach(Reach::from(&header));
                    self.note_stamp(header.version.generation, header.time);
                    draft.turn.pass_on();
                    mem::forget(unfinished);
                    return Ok(());
                }
                Err(stop) => attempts.after(stop, servers, &roster).await?,
            }
        }
    }

    /// Returns the header of the record that stands for the write.
    async fn write_in_epoch(
        &self,
        servers: &Servers,
        roster: &Arc<GroupConns>,
        draft: &Draft,
    ) -> std::result::Result<Header, Stop> {
        let attempt = async |header: &Header, mode, stagers, is_harmless: bool| {
            draft.turn.wait(header.version.generation, self.reach()).await;
            // The version is fixed before this look, so it owes nothing to what began after the caller's death.
            if !is_harmless && !sabotaged(Sabotage::WriteForDeadCaller) {
                Liveness::check()?;
            }
            if mode == WriteMode::Stage {
                tracing::debug!(rare = "fragments sent to be staged", ?header);
            } else if let Some(pinned) = &draft.pinned {
                pinned.has_sent_record.store(true, Relaxed);
            }
            let mut heard =
                send(servers, roster, header, &draft.fragments, &draft.held_back, mode, stagers).await?;
            if draft.precedes(heard.floor) {
                return Err(Error::Overtaken.into());
            }
            if draft.precedes(heard.highest) {
                let counter = heard.highest_counter.saturating_add(1);
                heard.highest = Version { counter, ..header.version };
            }
            Ok::<_, Stop>(heard)
        };
        let mut has_returned = Liveness::current().has_returned();
        let (drawn, mut may_redate) = (Instant::now(), true);
        let mut header = self.header(servers, roster, draft, Version::default());
        // Whatever higher version a later round hears of is concurrent with this write, so any order will do.
        let mut is_first = !sabotaged(Sabotage::SkipSecondRound);
        let mut to_beat = |heard: &Heard| {
            if mem::take(&mut is_first) { heard.highest.max(heard.floor) } else { heard.floor }
        };
        // A record with no bytes is staged too, because a settler counts fragments, even empty ones.
        let is_staged = !sabotaged(Sabotage::SkipIntent);
        let mut was_vacant = false;
        loop {
            let (mut above, mut stagers, mut is_harmless) = Default::default();
            if is_staged {
                let mut heard = attempt(&header, WriteMode::Stage, Stagers::default(), has_returned).await?;
                // A write that must go higher gets a new stamp anyway.
                if mem::take(&mut may_redate)
                    && self.is_misdated(servers, &header, drawn.elapsed(), &mut heard)
                    && heard.highest.max(heard.floor) <= header.version
                {
                    tracing::debug!(rare = "write stamped again", ?header);
                    was_vacant = has_returned && !heard.overwrites;
                    if was_vacant {
                        // A higher version would need the caller. Later writers go above the first intent, and so above this.
                        to_beat(&heard);
                        header.version.counter -= 1;
                        header.time = self.next_stamp(servers, header.version.generation);
                    } else {
                        header = self.header(servers, roster, draft, Version::default());
                    }
                    continue;
                }
                (above, stagers, is_harmless) =
                    (to_beat(&heard), heard.stagers, has_returned && (was_vacant || !heard.overwrites));
            }
            if above <= header.version {
                if is_staged {
                    tracing::debug!(rare = "record sent after its intent", ?header);
                }
                above = to_beat(&attempt(&header, WriteMode::Unconditional, stagers, is_harmless).await?);
                if above <= header.version {
                    return Ok(header);
                }
            }
            tracing::debug!(rare = "second round", ?header, ?above);
            if above.epoch > roster.group.epoch {
                return Err(Stop::Again);
            }
            // What it goes above may be a truncate, which leaves the range vacant. So from here on it needs its caller.
            has_returned = false;
            header = self.header(servers, roster, draft, above);
        }
    }

    fn header(&self, servers: &Servers, roster: &GroupConns, draft: &Draft, above: Version) -> Header {
        let now = servers.host().wall_nanos();
        let mut last = self.last.lock();
        if !sabotaged(Sabotage::IgnoreGeneration) {
            last.generation = last.generation.max(above.generation);
        }
        // The counter beneath it stays free, for a buffered write that has to be stamped again.
        last.counter = now.max(last.counter.max(above.counter).saturating_add(2));
        let time = self.next_stamp(servers, last.generation);
        let mut header = Header {
            file: self.file,
            user: draft.user,
            version: Version {
                generation: draft.pinned.as_ref().map_or(last.generation, |pinned| pinned.generation),
                epoch: roster.group.epoch,
                ..*last
            },
            epoch: roster.group.epoch,
            time,
            stripe: draft.stripe.clone(),
            compacted: false,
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
            let (held_back, nobody) = (HeldBack::default(), Stagers::default());
            let staging = send(self, &roster, &header, &fragments, &held_back, WriteMode::Stage, nobody);
            if staging.await.is_err() {
                break;
            }
            match send_harmless(self, &roster, &header, &fragments).await {
                Ok(heard) if heard.floor <= header.version => return true,
                Ok(heard) => above = heard.floor,
                Err(_) => break,
            }
        }
        false
    }
}

type Acks = BTreeMap<Seat, Ack>;

/// What a quorum has said in one round.
struct Heard {
    /// The highest versions that any acknowledgement named.
    highest: Version,
    floor: Version,
    /// For a record that cannot rise to `highest`: see [`Version::highest_of`].
    highest_counter: u64,
    /// Whether any of them knows another record or intent in the range. Only [`WriteMode::Stage`] asks that.
    overwrites: bool,
    /// Likewise their clocks, and the file's highest stamp.
    clocks: Vec<Timestamp>,
    written: Timestamp,
    stagers: Stagers,
}

/// The members to which a first round has sent their fragments.
#[derive(Default)]
struct Stagers {
    answered: Seats,
    /// The calls that were still under way at the quorum. Nearly every write has one.
    late: BTreeMap<Seat, Shared<BoxFuture<'static, Reply<Write>>>>,
}

/// One round, for a record that changes no byte, and so needs no intent.
async fn send_harmless(
    servers: &Servers,
    roster: &Arc<GroupConns>,
    header: &Header,
    fragments: &[Bytes],
) -> std::result::Result<Heard, Stop> {
    send(
        servers,
        roster,
        header,
        fragments,
        &HeldBack::default(),
        WriteMode::Unconditional,
        Stagers::default(),
    )
    .await
}

/// Sends a compaction's record, once every member has staged it if the code calls for that.
pub(crate) async fn send_compaction(
    servers: &Servers,
    roster: &Arc<GroupConns>,
    header: &Header,
    fragments: &[Bytes],
) -> std::result::Result<(), Stop> {
    let (held_back, mut stagers) = (HeldBack::default(), Stagers::default());
    if stages_compactions(roster.group.code) {
        let heard = send(servers, roster, header, fragments, &held_back, WriteMode::Stage, stagers).await?;
        if heard.floor > header.version {
            return Err(Stop::Again);
        }
        stagers = heard.stagers;
    }
    tracing::debug!(rare = "compaction sent", ?header);
    send(servers, roster, header, fragments, &held_back, WriteMode::Unconditional, stagers).await.map(drop)
}

/// One round: returns when a quorum has the record or its intent, and the stragglers may be left behind. The `stagers`
/// need not be sent their bytes again.
async fn send(
    servers: &Servers,
    roster: &Arc<GroupConns>,
    header: &Header,
    fragments: &[Bytes],
    held_back: &HeldBack,
    mode: WriteMode,
    stagers: Stagers,
) -> std::result::Result<Heard, Stop> {
    let (round, acks, deferred) = (Round::new(servers, roster, RETRY), Acks::new(), Deferred::default());
    let (token, cut) = (*held_back.token.lock(), *held_back.cut.lock());
    let mut sending =
        Sending { servers, roster, header, fragments, mode, token, cut, round, acks, stagers, deferred };
    sending.reach_quorum(held_back).await?;
    let acks = || sending.acks.values();
    let mut heard = Heard {
        highest: acks().map(|ack| ack.highest).max().unwrap_or_default(),
        floor: acks().map(|ack| ack.floor).max().unwrap_or_default(),
        highest_counter: acks().map(|ack| ack.highest.counter).max().unwrap_or_default(),
        overwrites: acks().any(|ack| ack.overwrites),
        clocks: acks().filter(|ack| ack.is_intent).map(|ack| ack.clock).collect(),
        written: acks().map(|ack| ack.written).max().unwrap_or_default(),
        stagers: Stagers::default(),
    };
    match mode {
        WriteMode::Stage => heard.stagers = sending.into_stagers(),
        _ => sending.leave_stragglers().await,
    }
    Ok(heard)
}

struct Sending<'a> {
    servers: &'a Servers,
    roster: &'a Arc<GroupConns>,
    header: &'a Header,
    fragments: &'a [Bytes],
    mode: WriteMode,
    token: Option<FencingToken>,
    cut: Option<protocol::Truncation>,
    round: Round<'a, Write>,
    acks: Acks,
    stagers: Stagers,
    deferred: Deferred,
}

/// A write's deferred fragments, the slowest member's first. A signal sends one at once, and dropping its sender gives
/// it up. Neither has any effect on a fragment whose turn has come.
#[derive(Default)]
struct Deferred(Vec<(Seat, oneshot::Sender<()>)>);

impl Deferred {
    /// Sends the fragment that is likely to be acknowledged first.
    fn send_one(&mut self) {
        while let Some((_, signal)) = self.0.pop() {
            if signal.send(()).is_ok() {
                return tracing::debug!(rare = "deferred fragment needed");
            }
        }
    }

    fn send_all_but(&mut self, kept: Seats) {
        for (_, signal) in self.0.extract_if(.., |(seat, _)| !kept.contains(*seat)) {
            // An error means that its turn has come already.
            _ = signal.send(());
        }
    }

    /// Gives up all that have not been sent, and returns their seats.
    fn give_up_unsent(self) -> Seats {
        self.0.into_iter().filter(|(_, signal)| !signal.is_closed()).map(|(seat, _)| seat).collect()
    }

    fn give_up(&mut self, seat: Seat) {
        self.0.retain(|&(other, _)| other != seat);
    }
}

impl Sending<'_> {
    async fn reach_quorum(&mut self, held_back: &HeldBack) -> std::result::Result<(), Stop> {
        let code = self.roster.group.code;
        for (seat, target) in stragglers::choose(self.roster) {
            // A header alone is too small to burden a slow member.
            if self.mode_for(seat).has_bulk() && !self.stagers.late.contains_key(&seat) {
                self.defer(seat, target);
            }
        }
        let deferred = self.round.waiting();
        let prompt = code.seats().filter(|&seat| !deferred.contains(seat));
        prompt.for_each(|seat| self.offer(seat));
        // The members whose last word was that they have no room.
        let mut full = Seats::default();
        while !self.acks.values().map(|ack| ack.standing).collect::<Tally>().completes_write(code) {
            match self.round.next().await? {
                // No sound member says so, and the write would return without its record.
                Event::Answer(_, ack, _) if ack.is_intent && self.mode == WriteMode::Unconditional => {}
                Event::Answer(seat, ack, _) => {
                    full.remove(seat);
                    self.acks.insert(seat, ack);
                }
                Event::Told(seat) => self.offer(seat),
                Event::Missed(seat, RpcError::Refused(Refusal::Missing))
                    if self.stagers.answered.contains(seat) =>
                {
                    self.stagers.answered.remove(seat);
                    self.offer(seat);
                }
                Event::Missed(_, RpcError::Refused(Refusal::Fenced(token))) => {
                    *held_back.token.lock() = Some(token);
                    return Err(Stop::Again);
                }
                Event::Missed(seat, miss) => {
                    // The record is offered again at each tick, so a limit is back-pressure and no error.
                    if let RpcError::Refused(Refusal::OverLimit(limit)) = miss {
                        *held_back.limit.lock() = Some(limit);
                        self.servers.note_held_back(self.header.user);
                    }
                    held_back
                        .by_read_lease
                        .fetch_or(matches!(miss, RpcError::Refused(Refusal::Leased)), Relaxed);
                    held_back.by_bar.fetch_or(matches!(miss, RpcError::Refused(Refusal::Barred)), Relaxed);
                    // A member that has acknowledged counts toward the quorum, whatever it says to a second offer.
                    match miss {
                        RpcError::Refused(Refusal::Full) if !self.acks.contains_key(&seat) => {
                            full.insert(seat)
                        }
                        _ => full.remove(seat),
                    }
                    if full.len() >= code.m() {
                        return Err(Error::Full.into());
                    }
                    self.deferred.send_one();
                }
                Event::Tick => self.offer_again(),
            }
        }
        Ok(())
    }

    fn mode_for(&self, seat: Seat) -> WriteMode {
        if self.stagers.answered.contains(seat) { WriteMode::Staged } else { self.mode }
    }

    fn request(&self, seat: Seat) -> Write {
        let (group, priority) = (self.roster.group.id, self.servers.options().priority);
        let (header, mode, token) = (self.header.clone(), self.mode_for(seat), self.token);
        Write { group, header, priority, marks: Vec::new(), mode, token, cut: self.cut }
    }

    fn offer(&mut self, seat: Seat) {
        let (peer, mut write) = (self.roster.peer(seat), self.request(seat));
        if write.mode == WriteMode::Stage {
            // An intent takes no marks, because nobody waits for a late one.
            return self.expect(seat, peer.gauged(write, self.fragments[seat.index()].clone()));
        }
        if let Some(staging) = self.stagers.late.remove(&seat) {
            return self.offer_after(seat, staging);
        }
        write.marks = peer.take_marks();
        match write.mode.has_bulk() {
            true => self.round.ask(seat, write, self.fragments[seat.index()].clone()),
            // Its time says nothing of how fast the server takes bytes.
            false => self.round.expect(seat, peer.call(write, Bytes::new())),
        }
    }

    /// Waits for a call that carries a fragment. If that is to be staged, the second round may have to wait for it too.
    fn expect(&mut self, seat: Seat, call: impl Future<Output = Reply<Write>> + Send + 'static) {
        if self.mode != WriteMode::Stage {
            return self.round.expect(seat, call);
        }
        let call = call.boxed().shared();
        self.stagers.late.insert(seat, call.clone());
        self.round.expect(seat, call);
    }

    /// Sends the record once the member has answered the first round, and the bytes again only if it has not kept them.
    fn offer_after(&mut self, seat: Seat, staging: impl Future<Output = Reply<Write>> + Send + 'static) {
        // A copy, as in `defer`.
        let fragment = Bytes::copy_from_slice(&self.fragments[seat.index()]);
        let (peer, write) = (self.roster.peer(seat).clone(), self.request(seat));
        self.round.expect(seat, async move {
            if staging.await.is_ok() {
                let reply = peer.call(Write { mode: WriteMode::Staged, ..write.clone() }, Bytes::new()).await;
                if !matches!(reply, Err(RpcError::Refused(Refusal::Missing))) {
                    return reply;
                }
            }
            peer.gauged(write, fragment).await
        });
    }

    /// Ends a first round. Deferred fragments that have not been sent are given up, and the other calls run on.
    fn into_stagers(self) -> Stagers {
        let Self { servers, round, acks, mut stagers, deferred, .. } = self;
        stagers.answered = acks.into_keys().collect();
        let (waiting, unsent) = (round.waiting(), deferred.give_up_unsent());
        stagers.late.retain(|&seat, _| {
            waiting.contains(seat) && !unsent.contains(seat) && !stagers.answered.contains(seat)
        });
        servers.abandon(round.into_stragglers());
        stagers
    }

    fn defer(&mut self, seat: Seat, target: Target) {
        // A record's fragments share one allocation. Without a copy, this one would keep them all in memory.
        let fragment = Bytes::copy_from_slice(&self.fragments[seat.index()]);
        let peer = self.roster.peer(seat).clone();
        let (write, (signal, needed)) = (self.request(seat), oneshot::channel());
        tracing::debug!(rare = "deferred a fragment", %seat);
        self.deferred.0.push((seat, signal));
        self.expect(seat, async move {
            let turn = tokio::select! {
                biased;
                needed = needed => needed.map(|()| None).map_err(|_| RpcError::Skipped)?,
                turn = peer.await_turn(target) => Some(turn),
            };
            let reply = peer.gauged(write, fragment);
            drop(turn);
            reply.await
        });
    }

    /// Offers the record to those that failed, and to those whose standing may have risen since they answered. If a
    /// member is late, one deferred fragment goes as a hedge.
    fn offer_again(&mut self) {
        let waiting = self.round.waiting();
        if self.round.is_overdue() {
            self.deferred.send_one();
        }
        for seat in self.roster.group.code.seats() {
            let worth_it = self.acks.get(&seat).is_none_or(|ack| {
                ack.standing < MemberState::CaughtUp && self.acks.len() > self.roster.group.code.k()
            });
            if worth_it && !waiting.contains(seat) {
                self.offer(seat);
            }
        }
    }

    /// The record is complete, and its other fragments trail behind the write.
    async fn leave_stragglers(self) {
        let Self { servers, roster, header, fragments, round, mut acks, deferred, .. } = self;
        acks.retain(|_, ack| ack.holds(header));
        let waiting = round.waiting();
        let receipts = acks.values().fold(Receipt::default(), |all, ack| all ^ ack.receipt);
        let holders = acks.into_keys().collect();
        let mark = Mark { group: roster.group.id, header: header.clone(), holders, receipts };
        let (servers, roster, calls) = (servers.clone(), roster.clone(), round.into_stragglers());
        let mut tail = Tail { servers, roster, mark, calls, waiting, deferred, trailing: Vec::new() };
        let deadline = Instant::now() + PATIENCE;
        for seat in waiting.iter() {
            tail.await_room(seat, fragments[seat.index()].len().max(LEAST_COST), deadline).await;
        }
        if tail.waiting.is_empty() {
            tail.post_marks();
            tail.count_skipped();
        } else {
            let servers = tail.servers.clone();
            servers.host().detach(tail.finish(servers.unfinished()));
        }
    }
}

/// What is left of a write once its record is complete.
struct Tail {
    servers: Servers,
    roster: Arc<GroupConns>,
    mark: Mark,
    calls: Calls<Write>,
    waiting: Seats,
    deferred: Deferred,
    trailing: Vec<(Seat, Trailing)>,
}

impl Tail {
    /// Adds a member's fragment to its server's backlog. This is the backpressure that a quorum would otherwise remove:
    /// the write waits while a healthy server's backlog is full. It never waits for an outlier, whose deferred
    /// fragment is given up instead if its whole budget is used.
    async fn await_room(&mut self, seat: Seat, cost: usize, deadline: Instant) {
        let (peer, budget) = (self.roster.peer(seat).clone(), self.servers.options().trailing_budget);
        while self.waiting.contains(seat) {
            let relieved = peer.relieved.notified();
            let has_room = peer.trailing() < budget / HEALTHY_SHARE;
            let is_outlier = !has_room && self.outliers().contains(seat);
            if is_outlier && peer.trailing() >= budget || peer.reading(Instant::now()).down {
                self.deferred.give_up(seat);
            }
            if has_room || is_outlier || Instant::now() >= deadline {
                return self.trailing.push((seat, peer.trail(cost)));
            }
            tokio::select! {
                biased;
                () = self.hear_one() => {}
                () = relieved => {}
                () = sleep(RECHECK) => {}
            }
        }
    }

    async fn finish(mut self, unfinished: impl Send) {
        let deferral_ends = Instant::now() + DEFERRAL_MAX;
        // A mark without a healthy member would have it heal a fragment that is on its way.
        self.hear_all_but_outliers(Instant::now() + RECHECK_TAIL).await;
        self.post_marks();
        drop(unfinished);
        self.hear_all_but_outliers(deferral_ends).await;
        self.deferred = Deferred::default();
        self.hear_all().await;
        self.count_skipped();
    }

    /// Until the deadline, outliers are waited for too. After it, only their fragments stay deferred.
    async fn hear_all_but_outliers(&mut self, mut deadline: Instant) {
        while !self.waiting.is_empty() && timeout_at(deadline, self.hear_all()).await.is_err() {
            let outliers = self.outliers();
            if self.waiting.iter().all(|seat| outliers.contains(seat)) {
                return;
            }
            self.deferred.send_all_but(outliers);
            deadline = Instant::now() + RECHECK_TAIL;
        }
    }

    fn outliers(&self) -> Seats {
        self.roster.outliers(Threshold::TO_LEAVE)
    }

    async fn hear_all(&mut self) {
        while !self.waiting.is_empty() {
            self.hear_one().await;
        }
    }

    async fn hear_one(&mut self) {
        if let Some((seat, reply)) = self.calls.next().await {
            self.waiting.remove(seat);
            self.trailing.retain(|&(other, _)| other != seat);
            if let Ok((ack, _)) = reply
                && ack.holds(&self.mark.header)
                && !self.mark.holders.contains(seat)
            {
                self.mark.holders.insert(seat);
                self.mark.receipts = self.mark.receipts ^ ack.receipt;
            }
        }
    }

    /// The others hear of the record from the holders' logs.
    fn post_marks(&self) {
        if !self.mark.header.is_complete_on(self.mark.holders.len()) {
            return;
        }
        for seat in self.mark.holders.iter() {
            self.roster.peer(seat).mark(self.servers.host(), self.mark.clone());
        }
    }

    fn count_skipped(&self) {
        let skipped = self.roster.group.code.n() - self.mark.holders.len();
        if skipped > 0 {
            tracing::debug!(rare = "skipped a member", mark = ?self.mark);
            self.servers.note_skipped(skipped);
        }
    }
}
