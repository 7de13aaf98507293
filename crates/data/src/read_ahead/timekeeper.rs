//! Storage servers' clocks, by which a reader counts its leases as well as by its own.
//!
//! A virtual machine can be frozen with all its clocks stopped. When it wakes, nothing in it shows that its leases have run
//! out. So each read asks servers for the time, and compares that with a reading from before its bytes were fetched.
//!
//! Servers may be frozen with the reader. So it asks a read quorum of each group that the bytes are in, and one more in case a
//! copy of one runs. With so many stopped, that group can neither complete a write nor replace them.
//!
//! Any such set of members will do. A large call therefore asks a few more, and goes by the first that answer, because it would
//! otherwise wait for the slowest of them every time. A member counts only if it has answered both before the fetch and now.
//!
//! Asking whether a server still has the lease would not do. A reader may be frozen between its questions to two
//! members, so that one has the lease long after the others have let a write through.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, join, join_all, maybe_done, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use protocol::quorum::{copy_can_desert_a_read_quorum, read_quorum};
use protocol::store::{Clock, ReadClock};
use protocol::watch::READER_TERM;
use protocol::{GroupId, ServerId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Servers;
use link::peer::Peer;

/// A fetch is dated by a reading of up to this age. The reader loses that much of its lease.
const READING_AGE_MAX: Duration = Duration::from_millis(100);
/// After this long without an answer the run ends, and the next one picks other servers.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
/// How many more members than it needs a timekeeper asks for large calls. A small call would spend more on the messages than
/// it saves in waiting.
const SPARE_MEMBERS: usize = 3;
/// A fetch waits until this long after the question for those members too, so that later reads have a choice.
const SPARE_ANSWER_TIME_MAX: Duration = Duration::from_millis(50);

/// The time by each server's clock, if it had answered.
pub(super) type Reading = Arc<[Option<Clock>]>;

/// One question to all of a timekeeper's servers. Some answers may be yet to come.
#[derive(Clone)]
pub(super) struct Inquiry {
    asked: Instant,
    answers: Arc<[Shared<BoxFuture<'static, Option<Clock>>>]>,
}

impl Inquiry {
    /// Waits for answers until `needed` of them count, as `judge` decides by a server's place and time. It may also reject the
    /// whole inquiry, with `None`.
    async fn gather(&self, needed: usize, judge: impl Fn(usize, Clock) -> Option<bool>) -> Option<()> {
        let answer = |(nth, it): (usize, &Shared<_>)| it.clone().map(move |clock| (nth, clock));
        let mut answers = FuturesUnordered::from_iter(self.answers.iter().enumerate().map(answer));
        let mut counted = 0;
        while counted < needed {
            if counted + answers.len() < needed {
                return None;
            }
            if let (nth, Some(clock)) = answers.next().await? {
                counted += usize::from(judge(nth, clock)?);
            }
        }
        Some(())
    }

    /// Whether a lease that was asked for after `began` still stood at this inquiry, by `needed` clocks.
    async fn is_within_term(&self, began: &Reading, needed: usize) -> bool {
        let judge = |nth: usize, now: Clock| {
            let Some(began) = began[nth] else { return Some(false) };
            let elapsed = Duration::from_micros(now.micros.saturating_sub(began.micros));
            (began.boot == now.boot && elapsed < READER_TERM).then_some(true)
        };
        self.gather(needed, judge).await.is_some()
    }
}

pub(super) struct Timekeeper {
    client: Servers,
    group: GroupId,
    seats: Vec<protocol::Seat>,
    ids: Vec<ServerId>,
    servers: Vec<Arc<Peer>>,
    /// How many of them must agree.
    needed: usize,
    /// The last inquiry that so many have answered.
    latest: Mutex<Option<Inquiry>>,
    /// How many readings have been asked for.
    begun: AtomicU64,
    /// Held while the servers are asked. It has the number of the last reading.
    turn: tokio::sync::Mutex<u64>,
}

impl Timekeeper {
    /// Picks members of a group at random, but no slow ones.
    pub(super) fn choose(servers: &Servers, group: GroupId, has_large_calls: bool) -> Option<Self> {
        let roster = servers.roster(group).ok()?;
        let (code, outliers) = (roster.group.code.core(), servers.outliers(group));
        let mut seats = Vec::from_iter(code.seats().filter(|&seat| !outliers.contains(seat)));
        let first = (servers.host().random() as usize).checked_rem(seats.len())?;
        seats.rotate_left(first);
        let needed = (read_quorum(code) + usize::from(copy_can_desert_a_read_quorum(code))).max(2);
        let asked = needed + if has_large_calls { SPARE_MEMBERS } else { 0 };
        let seats = seats.get(..asked.min(seats.len()).max(needed))?;
        Some(Self {
            client: servers.clone(),
            group,
            seats: seats.to_vec(),
            ids: seats.iter().map(|&seat| roster.group.member(seat).server).collect(),
            servers: seats.iter().map(|&seat| roster.peer(seat).clone()).collect(),
            needed,
            latest: Mutex::default(),
            begun: AtomicU64::new(0),
            turn: Default::default(),
        })
    }

    pub(super) fn group(&self) -> GroupId {
        self.group
    }

    /// Whether its servers are all members still, as far as this client knows. The group can go on without any other.
    pub(super) fn is_seated(&self, servers: &Servers) -> bool {
        servers.roster(self.group).is_ok_and(|it| self.ids.iter().all(|&id| it.group.seat_of(id).is_some()))
    }

    /// An inquiry that was made during this call, once enough have answered it. Calls that wait together share one.
    ///
    /// A read at the servers goes around a silent member, so this must wait no longer for one. But to wait until `fetched`
    /// costs the caller nothing, and on a congested link the time is as slow as the bytes.
    pub(super) async fn now(&self, fetched: impl Future) -> Option<Inquiry> {
        let outliers =
            self.client.outliers(self.group).iter().filter(|seat| self.seats.contains(seat)).count();
        let has_outlier = self.seats.len() - outliers < self.needed;
        let mut fetched = pin!(maybe_done(fetched));
        if has_outlier && fetched.as_mut().now_or_never().is_some() {
            return None;
        }
        let patience = if has_outlier { Duration::ZERO } else { self.patience() };
        tokio::select! {
            biased;
            reading = self.after(self.begun.load(SeqCst)) => reading,
            _ = join(fetched, sleep(patience)) => None,
        }
    }

    fn patience(&self) -> Duration {
        self.client.hedge().min(ANSWER_TIME_MAX)
    }

    async fn after(&self, too_early: u64) -> Option<Inquiry> {
        let mut last = self.turn.lock().await;
        if *last > too_early {
            return self.latest.lock().clone();
        }
        let (number, asked) = (self.begun.fetch_add(1, SeqCst) + 1, Instant::now());
        let ask = |server: &Arc<Peer>| {
            server.call(ReadClock, Bytes::new()).map(|it| Some(it.ok()?.0)).boxed().shared()
        };
        let inquiry = Inquiry { asked, answers: self.servers.iter().map(ask).collect() };
        inquiry.gather(self.needed, |_, _| Some(true)).await?;
        *self.latest.lock() = Some(inquiry.clone());
        *last = number;
        Some(inquiry)
    }

    /// A reading that was taken before this call returns. An answer that comes later is left out, because it may be from after
    /// the lease was granted.
    pub(super) async fn lately(&self) -> Option<Reading> {
        let latest = self.latest.lock().clone().filter(|it| it.asked.elapsed() < READING_AGE_MAX);
        let Inquiry { asked, answers } = match latest {
            Some(inquiry) => inquiry,
            None => self.now(ready(())).await?,
        };
        let _some_may_be_late =
            timeout_at(asked + SPARE_ANSWER_TIME_MAX, join_all(answers.iter().cloned())).await;
        Some(answers.iter().map(|it| it.peek().copied().flatten()).collect())
    }

    /// Whether a lease that was asked for after `began` still stood `now`. This waits only if some of the first to answer now had
    /// been late then.
    pub(super) async fn confirms(&self, began: &Reading, now: &Inquiry) -> bool {
        timeout(self.patience(), now.is_within_term(began, self.needed)).await.unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::pending;

    use super::*;

    /// The verdict of two clocks among four, whose times are in seconds. `None` if it must wait for a member that is silent.
    fn verdict(began: [Option<u64>; 4], now: [Option<u64>; 4]) -> Option<bool> {
        let clock =
            |it: u64| Clock { boot: protocol::Boot(1), micros: it * 1_000_000, wall: Default::default() };
        let answer =
            |it: Option<u64>| it.map_or_else(|| pending().boxed(), |it| ready(Some(clock(it))).boxed());
        let now = Inquiry { asked: Instant::now(), answers: now.map(|it| answer(it).shared()).into() };
        now.is_within_term(&began.map(|it| it.map(clock)).into(), 2).now_or_never()
    }

    #[test]
    fn only_members_that_have_answered_twice_count_and_one_late_clock_is_a_veto() {
        let (early, within, beyond) = (Some(10), Some(11), Some(12));
        assert_eq!(verdict([early; 4], [None, within, None, within]), Some(true));
        assert_eq!(verdict([early, early, early, None], [None, within, None, within]), None);
        assert_eq!(verdict([early, None, None, None], [within; 4]), Some(false));
        assert_eq!(verdict([early; 4], [within, beyond, within, within]), Some(false));
    }
}
