//! Which seats a record fills, in a group with [spare seats](Code::spares).
//!
//! A record goes to the first k + m seats, where readers look for it. But a seat whose server is down, slow or short of room is left *free*,
//! and the first spare seat that is none of those takes its place. The free seats are also the write's reserve: one is called up
//! for each member that fails, and as many as the quorum lacks when members are overdue.
//!
//! With no spare seats, no seat is ever free, and nothing here has any effect.

use std::time::Duration;

use cue::Cue;
use layout::Code;
use link::health::Reading;
use protocol::quorum::{has_core_majority, is_quorum, may_offer_outside_core};
use protocol::{Seat, Seats};

/// A server is slow if a write should take this many times the group's median, and this much longer still. Less is ordinary
/// jitter, and going around that would cost the writer an encoding, and readers a decoding and a round trip.
const SLOW_FACTOR: f64 = 2.0;
const SLOW_MARGIN: Duration = Duration::from_millis(10);
/// A server counts as this much slower if it has less than half the usual share of its disk free. Fast servers would otherwise
/// fill first, and leave a group too few seats with room. It is still preferred to a server that is silent.
const CRAMPED_PENALTY: Duration = Duration::from_secs(1);
/// With more than this free, a disk is not avoided merely because a few others are empty, as they are after growth.
const FILLING_FREE_PERCENT: u8 = 40;

/// How much slower each of a group's servers counts for its lack of room. With the usual disk half full, that begins at 75%.
///
/// If only a few servers are slow, the usual disk is a fast one, and all of those fill together. So once a disk is
/// [filling](FILLING_FREE_PERCENT), it is also compared with the roomiest eighth of the group.
pub(crate) fn cramping(group: &[Reading]) -> impl Fn(&Reading) -> Duration + use<> {
    let usual = median(group.iter().filter_map(|it| it.free_percent)).unwrap_or_default();
    let mut rooms = Vec::from_iter(group.iter().filter_map(|it| it.free_percent));
    rooms.sort_unstable();
    let roomy = rooms.iter().rev().nth(rooms.len() / 8).copied().unwrap_or_default();
    let least = (usual / 2).max(FILLING_FREE_PERCENT.min(roomy / 2));
    move |reading| match reading.free_percent {
        Some(free) if free < least => CRAMPED_PENALTY,
        _ => Duration::ZERO,
    }
}

pub(crate) fn median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, |a, b| a.partial_cmp(b).expect("they are numbers")).1)
}

/// How much a writer would like to avoid a server, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fitness {
    Fit,
    /// A write should take this long.
    Slow(Duration),
    /// It is down or full.
    Useless,
}

impl Fitness {
    /// Judges a server in a group whose writes usually take this long. See [`cramping`].
    pub(crate) fn of(reading: &Reading, usual_time: Duration, cramping: Duration) -> Self {
        match reading.faded_write_time() + cramping {
            _ if reading.down || reading.is_full => Self::Useless,
            time if time > usual_time.mul_f64(SLOW_FACTOR) + SLOW_MARGIN => Self::Slow(time),
            _ => Self::Fit,
        }
    }
}

/// The seats of one record on its way.
#[derive(Clone)]
pub(crate) struct Seating {
    code: Code,
    /// They are sent nothing unless they are called up. The best is first.
    free: Vec<Seat>,
    /// They have failed this write, so only a hedge calls them up again.
    failed: Seats,
    /// Those that have been sent the record's offer.
    offered: Seats,
}

impl Seating {
    /// Fills every seat.
    pub(crate) fn whole(code: Code) -> Self {
        Self { code, free: Vec::new(), failed: Seats::default(), offered: Seats::default() }
    }

    /// Fills the fittest seats, and among equals the first. A majority of the core is always among them.
    pub(crate) fn choose(code: Code, fitness: impl Fn(Seat) -> Fitness) -> Self {
        let mut seating = Self::whole(code);
        if code.spares() > 0 {
            seating.free.extend(code.seats());
            seating.free.sort_by_cached_key(|&seat| fitness(seat));
            for _ in 0..code.filled() {
                seating.call_up(seating.filled(), Seats::default());
            }
        }
        seating
    }

    /// The seats that are to have the record.
    pub(crate) fn filled(&self) -> Seats {
        Seats::all(self.code) - self.free.iter().copied().collect()
    }

    /// Fills the best free seat that is not `shunned`. It is one of the core, if the `hopeful` seats lack a majority of that.
    fn call_up(&mut self, hopeful: Seats, shunned: Seats) -> Option<Seat> {
        let within = if has_core_majority(self.code, hopeful) { self.code } else { self.code.core() };
        let place = self.free.iter().position(|&seat| within.has_seat(seat) && !shunned.contains(seat))?;
        Some(self.free.remove(place))
    }

    /// Frees the seat of a member that has failed, if another can take its place, or a hedge has done so already.
    pub(crate) fn replace(&mut self, seat: Seat) {
        self.failed.insert(seat);
        let others = self.filled() - self.failed;
        let are_enough = others.len() >= self.code.filled() && has_core_majority(self.code, others);
        if self.filled().contains(seat) && (are_enough || self.call_up(others, self.failed).is_some()) {
            tracing::debug!(rare = Cue::SpareSeatInPlaceOfAFailedOne.text(), %seat);
            self.free.push(seat);
        }
    }

    /// Calls up as many seats as make `wanted` with the `hopeful` ones, unless even all would be no quorum. That is so when every
    /// member holds the write back, and more of them would only make more fragments. Returns whether it has called any.
    pub(crate) fn hedge(&mut self, mut hopeful: Seats, wanted: usize) -> bool {
        let before = self.free.len();
        if is_quorum(self.code, hopeful | (Seats::all(self.code) - self.filled())) {
            while (hopeful.len() < wanted || !has_core_majority(self.code, hopeful))
                && let Some(seat) = self.call_up(hopeful, Seats::default())
            {
                tracing::debug!(rare = Cue::HedgedToASpareSeat.text(), %seat);
                hopeful.insert(seat);
            }
        }
        self.free.len() < before
    }

    /// Those of the `due` seats that may be offered the record, now that the `takers` have taken it.
    pub(crate) fn ration(&self, due: Seats, takers: Seats) -> Seats {
        let (code, mut sent) = (self.code, self.offered);
        if code.spares() == 0 {
            return due;
        }
        for seat in due.iter() {
            if code.core().has_seat(seat) || may_offer_outside_core(code, sent, takers) {
                sent.insert(seat);
            }
        }
        due & sent
    }

    pub(crate) fn note_offered(&mut self, seats: Seats) {
        self.offered = self.offered | seats;
    }

    /// The seats that are filled, but have yet to be offered the record.
    pub(crate) fn unoffered(&self) -> Seats {
        self.filled() - self.offered
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn seats(range: Range<u8>) -> Seats {
        range.map(Seat).collect()
    }

    /// The later a slow seat, the slower it is.
    fn beside(slow: Seats) -> Seating {
        let time = |seat: Seat| Fitness::Slow(Duration::from_secs(seat.0.into()));
        Seating::choose(
            "16+4+8".parse().unwrap(),
            |it| if slow.contains(it) { time(it) } else { Fitness::Fit },
        )
    }

    #[test]
    fn the_first_fit_spare_seats_stand_in_for_slow_ones_but_a_majority_of_the_core_stays() {
        assert_eq!(beside(seats(0..0)).filled(), seats(0..20));
        assert_eq!(beside(seats(18..21)).filled(), seats(0..18) | seats(21..23));
        assert_eq!(beside(seats(3..9)).filled(), seats(0..5) | seats(9..24));
    }

    #[test]
    fn an_offer_reaches_a_twelfth_outer_seat_only_once_five_of_the_core_have_taken_it() {
        let seating = beside(seats(0..3));
        assert_eq!(seating.ration(seating.filled(), seats(3..7) | seats(9..20)), seats(3..20));
        assert_eq!(seating.ration(seating.filled(), seats(3..8)), seats(3..23));
    }

    #[test]
    fn a_hedge_calls_up_what_the_quorum_lacks_and_nobody_if_that_is_in_vain() {
        let mut seating = beside(seats(0..0));
        assert!(!seating.hedge(seats(0..3), 18) && !seating.hedge(seats(5..20), 18));
        assert!(seating.hedge(seats(0..15), 18));
        assert_eq!(seating.filled(), seats(0..23));
    }

    #[test]
    fn a_failed_seat_is_not_called_up_in_place_of_the_next() {
        let mut seating = beside(seats(0..0));
        (10..28).for_each(|seat| seating.replace(Seat(seat)));
        assert_eq!(seating.filled(), seats(0..10) | seats(18..28));
    }
}
