//! Storage servers' clocks, by which a reader counts its leases as well as by its own.
//!
//! A virtual machine can be frozen with all its clocks stopped. When it wakes, nothing in it shows that its leases have run
//! out. So each read asks servers for the time, and compares that with a reading from before its bytes were fetched.
//!
//! A server may be on the reader's machine, or be frozen with it. So it asks as many members of a group as the code has
//! parities, and two at least. They are in different failure domains, and with so many stopped no write is promised to go on.
//!
//! Asking whether a server still has the lease would not do. A reader may be frozen between its questions to two
//! members, so that one has the lease long after the others have let a write through.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use protocol::read_lease::READER_TERM;
use protocol::store::{Clock, ReadClock};
use tokio::time::{Instant, timeout};

use crate::File;
use crate::peer::Peer;

/// A fetch is dated by a reading of up to this age. The reader loses that much of its lease.
const READING_AGE_MAX: Duration = Duration::from_millis(100);
/// After this long without an answer the run ends, and the next one picks other servers.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);

/// The time by each server's clock.
pub(super) type Reading = Arc<[Clock]>;

pub(super) struct Timekeeper {
    servers: Vec<Arc<Peer>>,
    /// The last reading, and when it was asked for.
    latest: Mutex<Option<(Reading, Instant)>>,
}

impl Timekeeper {
    /// Picks members of one of the file's groups at random, but no slow ones.
    pub(super) fn choose(file: &File) -> Option<Self> {
        let (servers, groups) = (file.servers(), &file.layout().groups);
        let pick = |count: usize| (servers.host().random() as usize).checked_rem(count);
        let roster = servers.roster(groups[pick(groups.len())?]).ok()?;
        let (code, outliers) = (roster.group.code, servers.outliers(roster.group.id));
        let mut seats = Vec::from_iter(code.seats().filter(|&seat| !outliers.contains(seat)));
        let first = pick(seats.len())?;
        seats.rotate_left(first);
        let servers = seats.get(..code.m().max(2))?.iter().map(|&seat| roster.peer(seat).clone()).collect();
        Some(Self { servers, latest: Mutex::default() })
    }

    /// A reading that was taken during this call.
    pub(super) async fn now(&self) -> Option<Reading> {
        let asked = Instant::now();
        let replies = try_join_all(self.servers.iter().map(|server| server.call(ReadClock, Bytes::new())));
        let replies = timeout(ANSWER_TIME_MAX, replies).await.ok()?.ok()?;
        let reading = Reading::from_iter(replies.into_iter().map(|(clock, _)| clock));
        *self.latest.lock() = Some((reading.clone(), asked));
        Some(reading)
    }

    /// A reading that was taken before this call returns.
    pub(super) async fn lately(&self) -> Option<Reading> {
        let latest = self.latest.lock().clone().filter(|(_, asked)| asked.elapsed() < READING_AGE_MAX);
        match latest {
            Some((reading, _)) => Some(reading),
            None => self.now().await,
        }
    }
}

/// Whether a lease that was asked for after `began` still stood at `now`, by every clock.
pub(super) fn is_within_term(began: &Reading, now: &Reading) -> bool {
    began.iter().zip(now.iter()).all(|(began, now)| {
        began.boot == now.boot && Duration::from_micros(now.micros.saturating_sub(began.micros)) < READER_TERM
    })
}
