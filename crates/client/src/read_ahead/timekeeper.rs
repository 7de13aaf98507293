//! A storage server's clock, by which a reader counts its leases as well as by its own.
//!
//! A virtual machine can be frozen with all its clocks stopped. When it wakes, nothing in it shows that its leases have run
//! out. So each read asks one server for the time, and compares that with a reading from before its bytes were fetched.
//!
//! Asking whether that server still has the lease would not do. A reader may be frozen between its questions to two
//! members, so that one has the lease long after the others have let a write through.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::read_lease::READER_TERM;
use protocol::store::{Clock, ReadClock};
use tokio::time::{Instant, timeout};

use crate::File;
use crate::peer::Peer;

/// A fetch is dated by a reading of up to this age. The reader loses that much of its lease.
const READING_AGE_MAX: Duration = Duration::from_millis(100);
/// After this long without an answer the run ends, and the next one picks another server.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);

pub(super) struct Timekeeper {
    server: Arc<Peer>,
    /// The last reading, and when it was asked for.
    latest: Mutex<Option<(Clock, Instant)>>,
}

impl Timekeeper {
    /// Picks one of the file's servers at random, but no slow one.
    pub(super) fn choose(file: &File) -> Option<Self> {
        let (servers, groups) = (file.servers(), &file.layout().groups);
        let pick = |count: usize| (servers.host().random() as usize).checked_rem(count);
        let roster = servers.roster(groups[pick(groups.len())?]).ok()?;
        let outliers = servers.outliers(roster.group.id);
        let seats = Vec::from_iter(roster.group.code.seats().filter(|&seat| !outliers.contains(seat)));
        Some(Self { server: roster.peer(seats[pick(seats.len())?]).clone(), latest: Mutex::default() })
    }

    /// A reading that was taken during this call.
    pub(super) async fn now(&self) -> Option<Clock> {
        let asked = Instant::now();
        let (clock, _) =
            timeout(ANSWER_TIME_MAX, self.server.call(ReadClock, Bytes::new())).await.ok()?.ok()?;
        *self.latest.lock() = Some((clock, asked));
        Some(clock)
    }

    /// A reading that was taken before this call returns.
    pub(super) async fn lately(&self) -> Option<Clock> {
        let latest = self.latest.lock().filter(|(_, asked)| asked.elapsed() < READING_AGE_MAX);
        match latest {
            Some((clock, _)) => Some(clock),
            None => self.now().await,
        }
    }
}

/// Whether a lease that was asked for after `began` still stood at `now`.
pub(super) fn is_within_term(began: Clock, now: Clock) -> bool {
    began.boot == now.boot && Duration::from_micros(now.micros.saturating_sub(began.micros)) < READER_TERM
}
