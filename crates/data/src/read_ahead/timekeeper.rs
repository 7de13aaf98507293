//! Storage servers' clocks, by which a reader counts its leases as well as by its own.
//!
//! A virtual machine can be frozen with all its clocks stopped. When it wakes, nothing in it shows that its leases have run
//! out. So each read asks servers for the time, and compares that with a reading from before its bytes were fetched.
//!
//! Servers may be frozen with the reader. So it asks a read quorum of each group that the bytes are in, and one more in case a
//! copy of one runs. With so many stopped, that group can neither complete a write nor replace them.
//!
//! Any such set of members will do, and each call waits for the slowest of the set. So it picks those that have lately been
//! quickest to answer. To ask more, and go by the first answers, costs more than it saves: see `journal/restart-round-trips.md`.
//!
//! Asking whether a server still has the lease would not do. A reader may be frozen between its questions to two
//! members, so that one has the lease long after the others have let a write through.

use std::pin::pin;
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, maybe_done, ready, try_join_all};
use parking_lot::Mutex;
use protocol::quorum::{copy_can_desert_a_read_quorum, read_quorum};
use protocol::store::{Clock, ReadClock};
use protocol::watch::READER_TERM;
use protocol::{GroupId, ServerId};
use tokio::time::{Instant, sleep};

use crate::Servers;
use link::peer::{Peer, RpcError};

/// A fetch is dated by a reading of up to this age. The reader loses that much of its lease.
const READING_AGE_MAX: Duration = Duration::from_millis(100);
/// After this long without an answer the run ends, and the next one picks other servers.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);

/// The time by the clock of each of a timekeeper's servers.
#[derive(Clone)]
pub(super) struct Reading {
    asked: Instant,
    clocks: Arc<[Clock]>,
}

impl Reading {
    /// Whether a lease that was asked for after `began` still stood at this reading, by every clock.
    pub(super) fn is_within_term(&self, began: &Self) -> bool {
        std::iter::zip(&*began.clocks, &*self.clocks).all(|(began, now)| {
            began.boot == now.boot
                && Duration::from_micros(now.micros.saturating_sub(began.micros)) < READER_TERM
        })
    }
}

/// A question to one server. When it is answered or given up, the server's gauge learns how long ago the first answer came.
struct Question<'a> {
    server: &'a Peer,
    first_answer: &'a OnceLock<Instant>,
}

impl Question<'_> {
    async fn ask(self) -> Result<Clock, RpcError> {
        let (clock, _) = self.server.call(ReadClock, Bytes::new()).await?;
        self.first_answer.get_or_init(Instant::now);
        Ok(clock)
    }
}

impl Drop for Question<'_> {
    fn drop(&mut self) {
        self.first_answer.get().inspect(|first| self.server.note_clock_lag(first.elapsed()));
    }
}

pub(super) struct Timekeeper {
    client: Servers,
    group: GroupId,
    seats: Vec<protocol::Seat>,
    ids: Vec<ServerId>,
    servers: Vec<Arc<Peer>>,
    latest: Mutex<Option<Reading>>,
    /// How many readings have been asked for.
    begun: AtomicU64,
    /// Held while the servers are asked. It has the number of the last reading.
    turn: tokio::sync::Mutex<u64>,
}

impl Timekeeper {
    /// Picks the members of a group that have been quickest to tell the time, and no outlier. Equals are taken at random.
    pub(super) fn choose(servers: &Servers, group: GroupId) -> Option<Self> {
        let roster = servers.roster(group).ok()?;
        let (code, outliers, now) = (roster.group.code.core(), servers.outliers(group), Instant::now());
        let mut seats = Vec::from_iter(code.seats().filter(|&seat| !outliers.contains(seat)));
        let first = (servers.host().random() as usize).checked_rem(seats.len())?;
        seats.rotate_left(first);
        seats.sort_by_cached_key(|&seat| roster.peer(seat).reading(now).clock_lag);
        let needed = (read_quorum(code) + usize::from(copy_can_desert_a_read_quorum(code))).max(2);
        let seats = seats.get(..needed)?;
        Some(Self {
            client: servers.clone(),
            group,
            seats: seats.to_vec(),
            ids: seats.iter().map(|&seat| roster.group.member(seat).server).collect(),
            servers: seats.iter().map(|&seat| roster.peer(seat).clone()).collect(),
            latest: Mutex::default(),
            begun: AtomicU64::new(0),
            turn: Default::default(),
        })
    }

    /// Whether its servers are all members still, as far as this client knows. The group can go on without any other.
    pub(super) fn is_seated(&self, servers: &Servers) -> bool {
        servers.roster(self.group).is_ok_and(|it| self.ids.iter().all(|&id| it.group.seat_of(id).is_some()))
    }

    /// A reading that was asked for during this call. Calls that wait together share one.
    ///
    /// A read at the servers goes around a silent member, so this must wait no longer for one. But to wait until `fetched`
    /// costs the caller nothing, and on a congested link the time is as slow as the bytes.
    pub(super) async fn now(&self, fetched: impl Future) -> Option<Reading> {
        let has_outlier = self.client.outliers(self.group).iter().any(|seat| self.seats.contains(&seat));
        let mut fetched = pin!(maybe_done(fetched));
        if has_outlier && fetched.as_mut().now_or_never().is_some() {
            return None;
        }
        let patience = if has_outlier { Duration::ZERO } else { self.client.hedge().min(ANSWER_TIME_MAX) };
        tokio::select! {
            biased;
            reading = self.after(self.begun.load(SeqCst)) => reading,
            _ = join(fetched, sleep(patience)) => None,
        }
    }

    async fn after(&self, too_early: u64) -> Option<Reading> {
        let mut last = self.turn.lock().await;
        if *last > too_early {
            return self.latest.lock().clone();
        }
        let (number, asked, first_answer) =
            (self.begun.fetch_add(1, SeqCst) + 1, Instant::now(), &OnceLock::new());
        let answers = self.servers.iter().map(|server| Question { server, first_answer }.ask());
        let reading = Reading { asked, clocks: try_join_all(answers).await.ok()?.into() };
        *self.latest.lock() = Some(reading.clone());
        *last = number;
        Some(reading)
    }

    /// A reading that was taken before this call returns.
    pub(super) async fn lately(&self) -> Option<Reading> {
        let latest = self.latest.lock().clone().filter(|it| it.asked.elapsed() < READING_AGE_MAX);
        if latest.is_some() { latest } else { self.now(ready(())).await }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_clock_that_is_late_or_has_started_again_is_a_veto() {
        let reading = |clocks: [(u64, u64); 2]| {
            let clock = |(boot, seconds): (u64, u64)| Clock {
                boot: protocol::Boot(boot),
                micros: seconds * 1_000_000,
                wall: Default::default(),
            };
            Reading { asked: Instant::now(), clocks: clocks.map(clock).into() }
        };
        let verdict = |second| reading([(1, 11), second]).is_within_term(&reading([(1, 10); 2]));
        assert_eq!([(1, 11), (1, 12), (2, 11)].map(verdict), [true, false, false]);
    }
}
