//! Which seats keep a marked record's fragments, in a group with [spare seats](Code::spares).
//!
//! A record needs [`Code::filled`] fragments, on any seats. Once it has them it is *placed*, and the other seats are *excused*: they
//! keep its mark, so that they free what it covers, but want no fragment. A seat is excused in one of two ways.
//!
//! - **It is told.** A peer's log names the holders, and enough of them have [not restarted](Group::unbroken_since) since the
//!   record was written. A server loses a disk only with a restart, so those still hold it. This is all that a healthy write costs the
//!   seats that it leaves out, even one that was down at the time.
//! - **It counts.** Any other mark makes the member want its fragment, as it would with no spare seats. It then polls the group,
//!   and [`duty`] says whether to heal, to wait for another seat, or to stop wanting.
//!
//! A seat that loses a fragment counts again. So whenever a record is short, some seat wants it, and a member that wants
//! nothing may still lack a record. `testing/model` checks that as S11.
//!
//! A holder that is down cannot count. After a grace the service declares it [absent](Absence), and excused seats count in its place.
//!
//! Compactions are the exception. One is complete only once every seat holds it, and the spare seats then free their fragments.
//! A count would include those, so the first seats always keep a compaction, and the spare seats never do.

use layout::{Code, Seat};

use serde::{Deserialize, Serialize};

use crate::{Epoch, Group, Header, Sabotage, Seats, sabotaged};

/// What a member should do about a marked record whose fragment it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// Have its own fragment decoded.
    Heal,
    /// Count again later, since earlier seats will make up the shortfall.
    Wait,
    /// Nothing, for good.
    Excused,
}

impl Header {
    /// Whether any of its seats may keep its fragments, as opposed to a fixed set.
    pub fn is_counted(&self) -> bool {
        self.stripe.code.spares() > 0 && !self.is_compaction()
    }

    /// Whether these holders excuse the other seats.
    pub fn is_placed_on(&self, holders: Seats) -> bool {
        self.is_counted() && has_enough(self.stripe.code, holders)
    }

    /// Whether this seat frees its fragment when it marks the record.
    pub fn is_freed_by(&self, seat: Seat) -> bool {
        self.is_compaction() && self.stripe.code.is_spare(seat)
    }

    /// Whether the member in `seat`, which knows of these holders, leaves it to another to tell the excused seats.
    ///
    /// If all twenty holders of 16+4+8 told all eight, each record would cost 160 log entries. So only the first holder does, which
    /// is nearly always the same one, and so has many records to tell of in one message. Members may know different holders, but the
    /// first of all those who mark the record has none before it.
    pub fn is_announced_for(&self, seat: Seat, holders: Seats) -> bool {
        self.is_placed_on(holders) && holders.iter().next() != Some(seat)
    }
}

impl Group {
    /// The seats whose servers are still in the run that they were in during this epoch.
    pub fn unbroken_since(&self, epoch: Epoch) -> Seats {
        let is_unbroken = |&seat: &Seat| {
            let member = self.member(seat);
            member.joined <= epoch && !member.forced || sabotaged(Sabotage::TrustRestartedHolder)
        };
        self.code.seats().filter(is_unbroken).collect()
    }
}

/// The members of a group that have been silent for long, but keep their seats. Free seats heal in their place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// Those that are past the short grace. They are made up for only in the records that can bear no further loss.
    pub down: Seats,
    /// Those of them that are past the usual grace, and are made up for in every record.
    pub overdue: Seats,
}

impl Absence {
    /// Whether [`Self::calls_up`] can hold for any record.
    pub fn may_leave_short(self, code: Code) -> bool {
        !self.overdue.is_empty() || self.down.len() >= code.losses()
    }

    /// Whether the member in `seat`, which was excused from a record because of these holders, should count them again.
    ///
    /// If all eight free seats counted, each would poll the group, and the same one would heal every record. So each record puts the
    /// free seats in an order of its own, and only as many count as it may lack fragments. This only spreads the work: should a record stay
    /// short, the absent member counts it when it returns, or else its successor does.
    pub fn calls_up(self, seat: Seat, header: &Header, holders: Seats, group: &Group) -> bool {
        let code = header.stripe.code;
        let is_at_risk = (holders - self.down).len() <= code.k();
        let missing = if is_at_risk { self.down } else { self.overdue };
        let lack = code.filled().saturating_sub((holders - missing).len());
        let free = Vec::from_iter((Seats::all(code) - holders - self.down).iter());
        let first = header.stripe.salt as usize % free.len().max(1);
        // The seat whose turn it is may hold the record already, because it has made up for this member's former.
        let owes_a_turn = !code.is_spare(seat) && group.member(seat).since > header.epoch;
        header.is_counted()
            && lack > 0
            && (owes_a_turn || free.iter().cycle().skip(first).take(lack).any(|&it| it == seat))
    }
}

fn has_enough(code: Code, holders: Seats) -> bool {
    holders.len() + usize::from(sabotaged(Sabotage::ExcuseEarly)) >= code.filled()
}

/// The duty of the member in `seat`, which has polled the group. `candidates` are the seats that lack the fragment, are not
/// excused and have room. The earliest of them heal, because readers look for fragments in the first seats.
pub fn duty(header: &Header, seat: Seat, holders: Seats, candidates: Seats) -> Duty {
    let earlier = candidates.iter().filter(|&other| other < seat).count();
    match header.is_counted() {
        true if header.is_placed_on(holders) => Duty::Excused,
        true if holders.len() + earlier >= header.stripe.code.filled() => Duty::Wait,
        _ => Duty::Heal,
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::samples::header;

    fn seats(range: Range<u8>) -> Seats {
        range.map(Seat).collect()
    }

    fn record(code: &str) -> Header {
        let mut header = header(0, 1, 0..100);
        header.stripe.code = code.parse().unwrap();
        header
    }

    #[test]
    fn as_many_seats_heal_as_the_record_is_short_of() {
        let record = record("16+4+8");
        let duties = |holders: Seats| {
            let lackers = seats(0..28) - holders;
            Vec::from_iter(lackers.iter().map(|seat| duty(&record, seat, holders, lackers)))
        };
        assert_eq!(duties(seats(4..24)), [Duty::Excused; 8]);
        assert_eq!(duties(seats(1..19)), [&[Duty::Heal; 2][..], &[Duty::Wait; 8]].concat());
    }

    #[test]
    fn no_count_excuses_a_seat_from_a_compaction() {
        let compaction = Header { kind: crate::RecordKind::Compaction, ..record("16+4+8") };
        assert_eq!(duty(&compaction, Seat(0), seats(1..28), seats(0..1)), Duty::Heal);
        assert_eq!([19, 20].map(|seat| compaction.is_freed_by(Seat(seat))), [false, true]);
    }
}
