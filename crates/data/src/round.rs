//! One exchange with the members of a group, all in one epoch.
//!
//! A round never gives up by itself. It ticks, so that its owner can ask others or ask again, and it ends
//! when it hears of a later epoch. While it is stuck it looks for one, by probing the group's core.
//!
//! Under overload many of a process's rounds are stuck, and a probe from each to each member would add to the load. So the
//! rounds take turns: a server has one probe at a time from this process, and then a rest. What one round learns, all see.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::quorum::{needs_spare_reader, read_quorum};
use protocol::serving::ProveLease;
use protocol::store::{Decide, Learn, Refusal, Request};
use protocol::wire::Call;
use protocol::{Header, Seat, Seats};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::servers::GroupConns;
use crate::{Error, Servers};
use link::peer::{Reply, RpcError};

const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// After this long with no member's first answer, a round asks at each tick whether the group has moved on.
const STUCK: Duration = Duration::from_secs(1);
/// How long a server is left alone after a probe that brought no news.
const PROBE_REST: Duration = Duration::from_millis(400);
/// After this long without a read quorum that is in its epoch, it asks the metadata service. A group that has moved on
/// has fenced off all but fewer than that, and those may never hear of it.
const DESERTED: Duration = Duration::from_secs(3);
/// After this many tries, a reader asks for the record that it waits on to be settled.
const TRIES_BEFORE_SETTLING: u32 = 6;

/// Why an attempt ended without a result.
pub(crate) enum Stop {
    /// Start over: the group has a later epoch, or the answers are out of date.
    Again,
    /// Start over in a while: this record is neither complete nor absent.
    Undecided(Header),
    /// Likewise, and it decides the file's size.
    SizeUndecided(Header),
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub(crate) enum Event<R> {
    Answer(Seat, R, Bytes),
    /// The member was behind, and has been told. Ask it again now.
    Told(Seat),
    Missed,
    /// A while has passed.
    Tick,
}

pub(crate) type Calls<C> = FuturesUnordered<BoxFuture<'static, (Seat, Reply<C>)>>;

pub(crate) struct Round<'a, C: Call> {
    servers: &'a Servers,
    roster: &'a Arc<GroupConns>,
    calls: Calls<C>,
    waiting: Seats,
    told: Seats,
    probes: Calls<Learn>,
    proofs: Calls<ProveLease>,
    proving: Seats,
    proven: Seats,
    began: Instant,
    /// The members whose first call has ended, and how far into the round the last of those did.
    ended: Seats,
    latest: Option<Duration>,
    pause: Duration,
    tick: Pin<Box<Sleep>>,
}

impl<'a, C: Call<Request = Request>> Round<'a, C> {
    /// A round whose first tick comes after `pause`.
    pub(crate) fn new(servers: &'a Servers, roster: &'a Arc<GroupConns>, pause: Duration) -> Self {
        Self::begun_at(Instant::now(), servers, roster, pause)
    }

    /// The same, for an exchange that has been going on without it.
    pub(crate) fn begun_at(
        began: Instant,
        servers: &'a Servers,
        roster: &'a Arc<GroupConns>,
        pause: Duration,
    ) -> Self {
        let (calls, probes, proofs) = Default::default();
        let (waiting, told, proving, proven) = Default::default();
        Self {
            servers,
            roster,
            calls,
            waiting,
            told,
            probes,
            proofs,
            proving,
            proven,
            began,
            ended: Seats::default(),
            latest: None,
            pause,
            tick: Box::pin(sleep_until(began + pause)),
        }
    }

    pub(crate) fn ask(&mut self, seat: Seat, call: C, bulk: Bytes) {
        self.expect(seat, self.roster.peer(seat).gauged(call, bulk));
    }

    /// Like [`Self::ask`], for a call that the caller makes in its own time.
    pub(crate) fn expect(&mut self, seat: Seat, reply: impl Future<Output = Reply<C>> + Send + 'static) {
        self.waiting.insert(seat);
        self.calls.push(reply.map(move |reply| (seat, reply)).boxed());
    }

    /// The members that have been asked, and have not answered.
    pub(crate) fn waiting(&self) -> Seats {
        self.waiting
    }

    /// Whether those that have not answered are late beside those that have. When all are slow the cluster
    /// is busy, and a hedge would make it busier.
    pub(crate) fn is_overdue(&self) -> bool {
        self.waiting.is_empty() || self.latest.is_some_and(|latest| self.began.elapsed() >= latest * 2)
    }

    /// Ends the round, leaving the caller the calls that have not been answered.
    pub(crate) fn into_stragglers(self) -> Calls<C> {
        self.calls
    }

    pub(crate) async fn next(&mut self) -> Result<Event<C::Reply>, Stop> {
        loop {
            tokio::select! {
                biased;
                Some((seat, reply)) = self.calls.next() => return self.hear(seat, reply),
                Some((seat, reply)) = self.probes.next() => {
                    match reply {
                        Ok(_) => self.roster.note_affirmed(seat),
                        Err(miss) => self.servers.heed(&miss)?,
                    }
                }
                Some((seat, reply)) = self.proofs.next() => match reply {
                    Ok(_) => {
                        self.proven.insert(seat);
                        return Ok(Event::Missed);
                    }
                    Err(miss) => {
                        self.proving.remove(seat);
                        self.servers.heed(&miss)?
                    }
                },
                () = &mut self.tick => return self.tick(),
            }
        }
    }

    /// Acts on a refusal that came inside an answer, as it would on one that came instead of it.
    pub(crate) fn refused(&mut self, seat: Seat, miss: RpcError) -> Result<(), Stop> {
        self.hear(seat, Err(miss)).map(drop)
    }

    fn hear(&mut self, seat: Seat, reply: Reply<C>) -> Result<Event<C::Reply>, Stop> {
        self.waiting.remove(seat);
        if !self.ended.contains(seat) {
            self.ended.insert(seat);
            self.latest = Some(self.began.elapsed());
        }
        match reply {
            Ok((answer, bulk)) => Ok(Event::Answer(seat, answer, bulk)),
            Err(RpcError::Refused(Refusal::Behind)) if !self.told.contains(seat) => {
                // A connection keeps its order, so this arrives before whatever is asked next.
                self.told.insert(seat);
                self.probe(seat);
                Ok(Event::Told(seat))
            }
            Err(miss) => self.servers.heed(&miss).map(|()| Event::Missed),
        }
    }

    /// For an exchange that goes on beside it: a member gave its first answer at this time.
    pub(crate) fn note_progress(&mut self, at: Instant) {
        self.latest = Some(at.saturating_duration_since(self.began));
    }

    fn tick(&mut self) -> Result<Event<C::Reply>, Stop> {
        let (group, progress) = (&self.roster.group, self.began + self.latest.unwrap_or_default());
        if self.servers.roster(group.id)?.group.epoch > group.epoch {
            return Err(Stop::Again);
        }
        if progress.elapsed() >= self.servers.fit_to_deadline(STUCK) {
            group.code.core().seats().for_each(|seat| self.probe_in_turn(seat));
        }
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        let affirmed = self.roster.affirmed().map_or(progress, |at| at.max(progress));
        if affirmed.elapsed() >= self.servers.fit_to_deadline(DESERTED) {
            self.servers.consult_directory(group.id);
            // Only a tick notices the answer.
            self.pause = self.pause.min(self.servers.fit_to_deadline(LONGEST_PAUSE));
        }
        self.tick.as_mut().reset(Instant::now() + self.servers.host().jittered(self.pause));
        Ok(Event::Tick)
    }

    /// Has the members that have answered a read prove their leases, if that would make up for a [spare](needs_spare_reader).
    pub(crate) fn ask_for_proofs(&mut self, heard: Seats) {
        let group = &self.roster.group;
        if needs_spare_reader(group.code) && heard.len() == read_quorum(group.code) {
            for seat in (heard - self.proving).iter() {
                self.proving.insert(seat);
                let reply = self.roster.peer(seat).call(ProveLease(group.at()), Bytes::new());
                self.proofs.push(reply.map(move |reply| (seat, reply)).boxed());
            }
        }
    }

    /// The members whose answers in this round are sure, whatever they say.
    pub(crate) fn proven(&self) -> Seats {
        self.proven
    }

    /// Tells a member of our epoch. If it knows a later one, it says so.
    pub(crate) fn probe(&mut self, seat: Seat) {
        let reply = self.roster.peer(seat).teach(Learn(self.roster.group.clone()));
        self.probes.push(reply.map(move |reply| (seat, reply)).boxed());
    }

    /// The same, unless another round is probing that server or has just done so.
    fn probe_in_turn(&mut self, seat: Seat) {
        let rest = self.servers.fit_to_deadline(PROBE_REST);
        let Some(turn) = self.roster.peer(seat).probe_turns.try_take(rest) else { return };
        tracing::debug!(rare = Cue::StuckRoundProbesAServer.text(), group = %self.roster.group.id, ?seat);
        let end_turn = move |reply: Reply<Learn>| {
            // A refusal is news, such as a later epoch, and other groups' rounds probably have some coming too.
            if matches!(reply, Err(RpcError::Refused(_))) {
                turn.end_without_rest();
            }
            (seat, reply)
        };
        let reply = self.roster.peer(seat).call(Learn(self.roster.group.clone()), Bytes::new());
        self.probes.push(reply.map(end_turn).boxed());
    }
}

impl Servers {
    /// Acts on the refusals that concern the whole attempt, not only one member.
    pub(crate) fn heed(&self, miss: &RpcError) -> Result<(), Stop> {
        match miss {
            RpcError::Refused(Refusal::Ahead(group)) => {
                self.learn((**group).clone());
                Err(Stop::Again)
            }
            RpcError::Refused(Refusal::Overtaken) => Err(Stop::Again),
            RpcError::Refused(Refusal::Evicted) => {
                self.identity().inspect(|identity| identity.note_evicted());
                Err(Error::from(link::MetaError::Evicted).into())
            }
            RpcError::Refused(Refusal::Deleted) => Err(Error::Stale.into()),
            // A guest renews its capability every second, so another try would find it expired too, as when clocks differ.
            RpcError::Refused(Refusal::Denied | Refusal::NoLease | Refusal::Expired) => {
                Err(Error::Denied.into())
            }
            _ => Ok(()),
        }
    }

    /// Lets calls that nobody waits for run to their end, so that their servers' gauges see how long they take.
    pub(crate) fn abandon<T: 'static>(&self, calls: FuturesUnordered<BoxFuture<'static, T>>) {
        if !calls.is_empty() {
            self.host().detach(calls.for_each(|_| async {}));
        }
    }
}

/// Spaces out the attempts of one call. The call's deadline ends them.
#[derive(Default)]
pub(crate) struct Attempts(u32);

impl Attempts {
    /// Waits until it is worth trying again.
    pub(crate) async fn after(
        &mut self,
        stop: Stop,
        servers: &Servers,
        roster: &GroupConns,
    ) -> Result<(), Error> {
        match stop {
            Stop::Failed(error) => return Err(error),
            Stop::Undecided(header) if self.0 >= TRIES_BEFORE_SETTLING => {
                demand_decision(servers, roster, header, false)
            }
            Stop::SizeUndecided(header) if self.0 >= TRIES_BEFORE_SETTLING => {
                demand_decision(servers, roster, header, true)
            }
            Stop::Undecided(_) | Stop::SizeUndecided(_) | Stop::Again => {}
        }
        self.pause(servers).await;
        Ok(())
    }

    /// How many times to wait for a slow member, where starting over might do instead. At first that is never.
    /// Then it grows, for the member may be needed after all.
    pub(crate) fn patience(&self) -> u32 {
        self.0.saturating_sub(TRIES_BEFORE_SETTLING)
    }

    /// Whether more have failed than a race or a new epoch explains.
    pub(crate) fn keep_failing(&self) -> bool {
        self.0 >= TRIES_BEFORE_SETTLING
    }

    /// Returns at once the first time, and then ever later.
    pub(crate) async fn pause(&mut self, servers: &Servers) {
        if self.0 > 0 {
            sleep(servers.host().jittered(Duration::from_millis(4 << self.0.min(8)).min(LONGEST_PAUSE)))
                .await;
        }
        self.0 += 1;
    }
}

/// The record's writer has had time to finish, so it may be dead. Any member can see to the record.
fn demand_decision(servers: &Servers, roster: &GroupConns, header: Header, is_for_size: bool) {
    tracing::debug!(rare = Cue::ReaderWaitsForASettler.text(), group = %roster.group.id, ?header);
    let decide = Decide { group: roster.group.id, header, is_for_size };
    let calls: Vec<_> =
        roster.group.code.seats().map(|seat| roster.peer(seat).call(decide.clone(), Bytes::new())).collect();
    servers.host().detach(tokio::time::timeout(STUCK, futures::future::join_all(calls)).map(drop));
}
