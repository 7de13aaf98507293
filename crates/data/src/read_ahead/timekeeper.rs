//! Storage servers' clocks, by which a reader counts its leases as well as by its own.
//!
//! A virtual machine can be frozen with all its clocks stopped. When it wakes, nothing in it shows that its leases have run
//! out. So each read asks servers for the time, and compares that with a reading from before its bytes were fetched.
//!
//! Servers may be frozen with the reader. So it asks a read quorum of each group that the bytes are in, and one more in case a
//! copy of one runs. With so many stopped, that group can neither complete a write nor replace them.
//!
//! Asking whether a server still has the lease would not do. A reader may be frozen between its questions to two
//! members, so that one has the lease long after the others have let a write through.

use std::pin::pin;
use std::sync::Arc;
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
use link::peer::Peer;

/// A fetch is dated by a reading of up to this age. The reader loses that much of its lease.
const READING_AGE_MAX: Duration = Duration::from_millis(100);
/// After this long without an answer the run ends, and the next one picks other servers.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);

/// The time by each server's clock.
pub(super) type Reading = Arc<[Clock]>;

pub(super) struct Timekeeper {
    client: Servers,
    group: GroupId,
    seats: Vec<protocol::Seat>,
    ids: Vec<ServerId>,
    servers: Vec<Arc<Peer>>,
    /// The last reading, and when it was asked for.
    latest: Mutex<Option<(Reading, Instant)>>,
    /// How many readings have been asked for.
    begun: AtomicU64,
    /// Held while the servers are asked. It has the number of the last reading.
    turn: tokio::sync::Mutex<u64>,
}

impl Timekeeper {
    /// Picks members of a group at random, but no slow ones.
    pub(super) fn choose(servers: &Servers, group: GroupId) -> Option<Self> {
        let roster = servers.roster(group).ok()?;
        let (code, outliers) = (roster.group.code.core(), servers.outliers(group));
        let mut seats = Vec::from_iter(code.seats().filter(|&seat| !outliers.contains(seat)));
        let first = (servers.host().random() as usize).checked_rem(seats.len())?;
        seats.rotate_left(first);
        let seats =
            seats.get(..(read_quorum(code) + usize::from(copy_can_desert_a_read_quorum(code))).max(2))?;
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

    pub(super) fn group(&self) -> GroupId {
        self.group
    }

    /// Whether its servers are all members still, as far as this client knows. The group can go on without any other.
    pub(super) fn is_seated(&self, servers: &Servers) -> bool {
        servers.roster(self.group).is_ok_and(|it| self.ids.iter().all(|&id| it.group.seat_of(id).is_some()))
    }

    /// A reading that was taken during this call. Calls that wait together share one.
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
            return self.latest.lock().clone().map(|(reading, _)| reading);
        }
        let (number, asked) = (self.begun.fetch_add(1, SeqCst) + 1, Instant::now());
        let replies = try_join_all(self.servers.iter().map(|server| server.call(ReadClock, Bytes::new())));
        let replies = replies.await.ok()?;
        let reading = Reading::from_iter(replies.into_iter().map(|(clock, _)| clock));
        *self.latest.lock() = Some((reading.clone(), asked));
        *last = number;
        Some(reading)
    }

    /// A reading that was taken before this call returns.
    pub(super) async fn lately(&self) -> Option<Reading> {
        let latest = self.latest.lock().clone().filter(|(_, asked)| asked.elapsed() < READING_AGE_MAX);
        match latest {
            Some((reading, _)) => Some(reading),
            None => self.now(ready(())).await,
        }
    }
}

/// Whether a lease that was asked for after `began` still stood at `now`, by every clock.
pub(super) fn is_within_term(began: &Reading, now: &Reading) -> bool {
    began.iter().zip(now.iter()).all(|(began, now)| {
        began.boot == now.boot && Duration::from_micros(now.micros.saturating_sub(began.micros)) < READER_TERM
    })
}
