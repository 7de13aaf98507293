//! Stand-ins for the late members of a read that asks k of them for bytes.
//!
//! Any k fragments will do. So for each member that fails or is overdue, the read asks one more, and goes on with the
//! first k that answer. To give up the late answers instead would cost far more bytes just when the network is full: each of
//! j missing fragments would be fetched again, or decoded from j others of its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use layout::Code;
use protocol::{Seat, Seats};
use tokio::time::Instant;

/// After this many hedges the read goes on with fewer than k answers. They may be enough, as they are for a hole.
const HEDGES_MAX: u32 = 4;

pub(crate) struct Spares {
    k: usize,
    /// The seats whose bytes the read wants.
    owners: Seats,
    /// The members that have not been asked, the best last.
    unasked: Vec<Seat>,
    overdue: Seats,
    deadline: Instant,
}

impl Spares {
    /// `None` unless the first wave is of exactly k members, which are all asked for columns.
    pub(crate) fn beside(
        code: Code,
        asked: &BTreeMap<Seat, Seats>,
        avoided: Seats,
        hedge: Duration,
    ) -> Option<Self> {
        if asked.len() != code.k() || asked.values().any(|columns| columns.is_empty()) {
            return None;
        }
        let mut unasked = Vec::from_iter(code.seats().filter(|seat| !asked.contains_key(seat)));
        unasked.sort_by_key(|&seat| Reverse((avoided.contains(seat), code.is_spare(seat).then_some(seat))));
        let owners = asked.values().fold(Seats::default(), |all, &columns| all | columns);
        Some(Self {
            k: code.k(),
            owners,
            unasked,
            overdue: Seats::default(),
            deadline: Instant::now() + hedge * HEDGES_MAX,
        })
    }

    /// Whom to ask now, and for which columns, so that k answers can be expected.
    pub(crate) fn call_up(
        &mut self,
        heard: Seats,
        waiting: Seats,
        is_overdue: bool,
    ) -> impl Iterator<Item = (Seat, Seats)> {
        if is_overdue {
            self.overdue = waiting;
        }
        let (missing, columns) =
            (self.k.saturating_sub((heard | (waiting - self.overdue)).len()), self.owners - heard);
        self.unasked.drain(self.unasked.len().saturating_sub(missing)..).map(move |seat| (seat, columns))
    }

    /// Whether the answers that are still to come would make up k.
    pub(crate) fn is_worth_waiting(&self, heard: Seats, waiting: Seats) -> bool {
        heard.len() < self.k
            && (heard | waiting).len() >= self.k
            && (self.overdue.is_empty() || Instant::now() < self.deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_spare_is_asked_for_each_member_that_fails_or_is_overdue() {
        let (seats, hedge) =
            (|range: std::ops::Range<u8>| Seats::from_iter(range.map(Seat)), Duration::from_secs(1));
        let asked = (0..8).map(|seat| (Seat(seat), seats(seat..seat + 1))).collect();
        let mut spares = Spares::beside("8+4".parse().unwrap(), &asked, seats(11..12), hedge).unwrap();
        let mut call_up =
            |heard, waiting, is_overdue| Vec::from_iter(spares.call_up(heard, waiting, is_overdue));
        assert_eq!(call_up(seats(0..5), seats(5..8), false), []);
        assert_eq!(call_up(seats(0..5), seats(5..7), false), [(Seat(10), seats(5..8))]);
        assert_eq!(call_up(seats(0..6) | seats(10..11), seats(6..7), true), [(Seat(9), seats(6..8))]);

        let (heard, waiting) = (seats(0..6) | seats(10..11), seats(6..7) | seats(9..10));
        assert!(spares.is_worth_waiting(heard, waiting));
        assert!(!spares.is_worth_waiting(heard | seats(6..7), seats(9..10)));
        tokio::time::sleep(hedge * HEDGES_MAX).await;
        assert!(!spares.is_worth_waiting(heard, waiting));
    }
}
