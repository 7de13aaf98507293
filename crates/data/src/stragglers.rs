//! Keeps the queues of slow servers short, by making their fragments wait in the client.
//!
//! A write needs k + 1 members, so it can do without m - 1. But a large cluster always has some slow servers, and a
//! few groups have more than that. A write to such a group waits behind all that every client has sent to a slow
//! server, and every rank passes through every group. So a fragment that its write can do without is *deferred* while
//! its server misses a latency [`Target`]. It is sent when its turn comes, usually after the write has
//! returned, or at once if the write turns out to need it.
//!
//! Deferring a fragment loses nothing, so it needs no proof that the server is slow, and it works from a mount's
//! first writes. Giving a fragment up is a separate decision, which `flight.rs` makes on much more evidence.
//!
//! A group with spare seats first [leaves its slowest members out](crate::seating), and defers only if more are slow than that.

use std::cmp::Reverse;
use std::time::Duration;

use protocol::{Header, Seat, Seats};

use crate::seating::{Fitness, Seating, cramping, median};
use crate::servers::GroupConns;
use link::health::{Reading, Threshold};
use link::target::Target;

/// How one record treats a group's slow members.
pub(crate) struct Choice {
    pub(crate) seating: Seating,
    /// The members whose fragments it defers, the slowest first.
    pub(crate) deferred: Vec<(Seat, Target)>,
    pub(crate) outliers: Seats,
    /// The group's median write time.
    pub(crate) usual_time: Duration,
}

/// An offer needs k + 2 members to spare itself a second round, so it defers one fewer. A flush has been
/// [`placed`](crate::dispatch) already.
pub(crate) fn choose(
    roster: &GroupConns,
    header: &Header,
    is_offer: bool,
    placed: Option<&Seating>,
) -> Choice {
    let (code, now) = (header.stripe.code, tokio::time::Instant::now());
    let readings = Vec::from_iter(code.seats().map(|seat| roster.peer(seat).reading(now)));
    let usual_time = median(readings[..code.filled()].iter().map(Reading::write_time)).unwrap_or_default();
    let usual_rate = Reading::median(&readings);
    let outliers: Seats = code
        .seats()
        .filter(|seat| readings[seat.index()].is_outlier(usual_rate, Threshold::TO_AVOID))
        .collect();
    let undeferred = |seating, outliers| Choice { seating, deferred: Vec::new(), outliers, usual_time };
    // A compaction needs every member. One that skipped a slow member would block the next until a new epoch had settled it.
    if header.is_compaction() {
        return undeferred(Seating::whole(code), Seats::default());
    }
    // Its seats all have room in their windows, so it waits for any that is not down.
    if let Some(seating) = placed.filter(|_| code.spares() > 0) {
        return undeferred(seating.clone(), outliers.iter().filter(|it| readings[it.index()].down).collect());
    }
    let cramping = cramping(&readings);
    let fitness = |reading| Fitness::of(reading, usual_time, cramping(reading));
    let seating = Seating::choose(code, |seat| fitness(&readings[seat.index()]));
    // These have no bytes to hold back.
    if header.is_claim_or_release() {
        return undeferred(seating, outliers);
    }
    // A quorum may need every seat of the core that is filled. A spare seat's fragment needs the others, which a write need not keep.
    let may_wait = match code.spares() {
        0 => Seats::all(code),
        _ => seating.filled().iter().filter(|&it| !code.core().has_seat(it) && !code.is_spare(it)).collect(),
    };
    let straggler = |(seat, reading): (Seat, &Reading)| {
        may_wait.contains(seat).then_some(())?;
        let target = Target::new(usual_time, outliers.contains(seat));
        (roster.peer(seat).has_deferred() || !target.delay(reading).is_zero()).then_some((seat, target))
    };
    let mut deferred: Vec<_> = code.seats().zip(&readings).filter_map(straggler).collect();
    deferred.sort_by_key(|(seat, _)| {
        let reading = readings[seat.index()];
        Reverse((reading.down, reading.write_time()))
    });
    deferred.truncate(code.losses() - 1 - usize::from(is_offer));
    Choice { seating, deferred, outliers, usual_time }
}
