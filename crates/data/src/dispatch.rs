//! Flow control for flushes: when a record leaves the client, and for which seats.
//!
//! A synchronous writer has one record in flight, so it limits itself. A stream that is written behind has many, and nobody waits for
//! any one of them. What counts is that every server stays busy and no queue grows long. So a flush waits in the client until each
//! seat that it would fill has room in its server's [window](link::window), and it chooses those seats only then. A server that
//! answers twice as fast has room twice as often, and so the job goes at the sum of the servers' speeds.
//!
//! - A window has room while the fragments that are in it should be answered within [`TARGET`], and it is not
//!   [crowded](CROWDED_FACTOR).
//! - Until a server has answered, its window has room for one fragment. That bounds what a slow or dead server can be sent
//!   before it is found out.
//! - A record keeps to the first k + m seats, where it is cheapest to read, except for those that miss the target and are slower than
//!   most. A spare seat takes the place of one only if it is clearly quicker.
//! - Each record waits by itself, so one that is bound for a slow group holds up no other.
//!
//! `journal/flow-control.md` has the measurements.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use layout::{Code, Stripe};
use link::health::Reading;
use link::peer::Peer;
use link::window::{Booking, Load};
use parking_lot::Mutex;
use protocol::{Seat, Seats};
use tokio::time::{Instant, timeout};

use crate::seating::{Fitness, Seating, cramping, median};

/// How long a fragment may be expected to take. It is several commits of a busy disk, so that a server always has the next at hand.
const TARGET: Duration = Duration::from_millis(250);
/// A spare seat's time counts this many times, because its fragment costs the writer an encoding and each reader a decoding.
const SPARE_PENALTY: f64 = 1.5;
/// With a thousand clients, even one fragment from each is a long queue. So if a fragment should take this many times the target, even
/// an empty window has no room until that prediction has faded. A lower factor would idle a client whose own link is slow.
const CROWDED_FACTOR: u32 = 4;
/// The oldest waiting record's target grows by [`TARGET`] each time that it has been the oldest for this long. It needs room at twenty
/// servers at once, so younger records of other groups could otherwise starve it. If all of them aged, a client with a long backlog
/// would move that into the servers' queues.
const AGING: Duration = Duration::from_millis(250);
/// A record waits no longer for a server that has been silent for this long. Only a record in flight finds out that its group has
/// moved on to other members.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// A waiting record looks again when its slowest seat answers, or after this long, because a spare seat may have become quicker.
const RECHECK: Duration = Duration::from_millis(25);
/// A flush is hedged, or confirmed in a second round, only once it has taken this many times as long as expected.
const PATIENCE_FACTOR: u32 = 3;

/// The seats that a flush may be sent to now.
pub(crate) struct Placement {
    pub(crate) seating: Seating,
    pub(crate) bookings: Vec<(Seat, Booking)>,
    /// No member is overdue before this.
    pub(crate) patience: Duration,
}

/// What a record can expect of one seat.
#[derive(Clone, Copy, Default)]
struct Prospect {
    load: Load,
    /// How long its fragment should take, and how much of that is spent behind this client's others.
    time: Duration,
    behind_own: Duration,
    /// Its server is down or full.
    is_useless: bool,
    /// See [`cramping`].
    cramping: Duration,
}

impl Prospect {
    fn has_room(&self, target: Duration) -> bool {
        let Load { outstanding, seconds_per_byte, quiet } = self.load;
        let is_known_or_idle = seconds_per_byte.is_some() || outstanding == 0;
        is_known_or_idle && self.behind_own <= target && self.time <= CROWDED_FACTOR * target
            || self.is_useless
            || outstanding > 0 && quiet >= SILENCE_MAX
    }
}

/// Places one client's flushes.
#[derive(Default)]
pub(crate) struct Dispatcher {
    /// Held while a flush chooses its seats and books their windows, so that two do not take the same room.
    placing: Mutex<()>,
    /// The numbers of the flushes that wait, in the order of their coming.
    waiting: Mutex<BTreeSet<u64>>,
}

/// A flush's place in [`Dispatcher::waiting`].
struct Waiting<'a>(&'a Mutex<BTreeSet<u64>>, u64);

impl<'a> Waiting<'a> {
    fn begin(line: &'a Mutex<BTreeSet<u64>>) -> Self {
        let waiting = &mut *line.lock();
        let number = waiting.last().map_or(0, |last| last + 1);
        waiting.insert(number);
        Self(line, number)
    }

    fn is_oldest(&self) -> bool {
        self.0.lock().first() == Some(&self.1)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Dispatcher {
    /// Waits until a flush may be sent to a group's `members`, which are by seat. `outliers` gives those that are far slower than the rest.
    pub(crate) async fn place(
        &self,
        members: &[Arc<Peer>],
        stripe: &Stripe,
        outliers: impl Fn() -> Seats,
    ) -> Placement {
        let (waiting, _timer) = (Waiting::begin(&self.waiting), timing::Stage::RecordWindow.begin());
        let mut oldest_since = None;
        loop {
            let age = waiting.is_oldest().then(|| oldest_since.get_or_insert_with(Instant::now).elapsed());
            let target = TARGET.mul_f64(1.0 + age.unwrap_or_default().div_duration_f64(AGING));
            match self.try_place(members, stripe, target, &outliers) {
                Ok(placement) => return placement,
                Err(slowest) => _ = timeout(RECHECK, members[slowest.index()].call_ended.notified()).await,
            }
        }
    }

    /// Fails with the slowest seat that has no room.
    fn try_place(
        &self,
        members: &[Arc<Peer>],
        stripe: &Stripe,
        target: Duration,
        outliers: impl Fn() -> Seats,
    ) -> Result<Placement, Seat> {
        let _alone = self.placing.lock();
        let (code, now) = (stripe.code, Instant::now());
        let prospects = prospects(members, stripe, now);
        let (seating, of) = (choose(code, &prospects), |seat: Seat| prospects[seat.index()]);
        let roomy: Seats = seating.filled().iter().filter(|&seat| of(seat).has_room(target)).collect();
        let mut crowded = seating.filled() - roomy;
        // With no spare seats, a record goes without its few far slower members: see `stragglers`.
        if code.spares() == 0 && (1..code.losses()).contains(&crowded.len()) {
            crowded = crowded - outliers();
        }
        if let Some(slowest) = crowded.iter().max_by_key(|&seat| of(seat).time) {
            return Err(slowest);
        }
        let book = |seat: Seat| (seat, members[seat.index()].window.book(stripe.sealed_len(seat), now));
        let usual = median(roomy.iter().map(|seat| of(seat).time)).unwrap_or_default();
        let patience = PATIENCE_FACTOR * usual.max(TARGET);
        Ok(Placement { seating, bookings: roomy.iter().map(book).collect(), patience })
    }
}

/// By seat.
fn prospects(members: &[Arc<Peer>], stripe: &Stripe, now: Instant) -> Vec<Prospect> {
    let loads = Vec::from_iter(stripe.code.seats().map(|seat| members[seat.index()].window.load(now)));
    let usual = median(loads.iter().filter_map(|load| load.seconds_per_byte)).unwrap_or_default();
    let bytes = stripe.range.len().div_ceil(stripe.code.k());
    let readings = Vec::from_iter(stripe.code.seats().map(|seat| members[seat.index()].reading(now)));
    let cramping = cramping(&readings);
    let prospect = |(reading, load): (&Reading, Load)| Prospect {
        load,
        time: load.time_for(bytes, usual),
        behind_own: load.time_to_drain(usual),
        is_useless: reading.down || reading.is_full,
        cramping: cramping(reading),
    };
    readings.iter().zip(loads).map(prospect).collect()
}

fn choose(code: Code, prospects: &[Prospect]) -> Seating {
    // If most seats miss the target, the client's own link or the whole cluster is the limit, and other seats would be no better.
    let usual = median(prospects[..code.filled()].iter().map(|it| it.time)).unwrap_or_default();
    Seating::choose(code, |seat| {
        let Prospect { time, is_useless, cramping, .. } = prospects[seat.index()];
        match cramping + if code.is_spare(seat) { time.mul_f64(SPARE_PENALTY) } else { time } {
            _ if is_useless => Fitness::Useless,
            // Among spare seats the quickest is taken, since readers have no preference.
            time if time > usual.max(TARGET) || code.is_spare(seat) => Fitness::Slow(time),
            _ => Fitness::Fit,
        }
    })
}
