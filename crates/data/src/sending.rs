//! What to send to which member next, for one version of one record. It is a plain state machine, with no I/O and no clock.
//!
//! ```text
//! Offer --- k + 2 take it ----------------------------------> complete
//!   |  \--- k + 1 take it, and no more are expected --> Store --> complete
//!   \------ too many decline                             ^
//!           (the writer draws a new version)  Stage -----/
//! ```
//!
//! A member has one request at a time. So one that is late for a round gets the next when it answers, and gets the bytes
//! again only if it has not kept them.

use cue::Cue;
use layout::{Code, MAX_SEATS};
use protocol::guest::Receipt;
use protocol::quorum::{
    MemberState, Tally, has_core_majority, is_complete_at_once, is_quorum, may_confirm, stops_writes,
};
use protocol::size::Reach;
use protocol::store::{Ack, Kept, PendingChange};
use protocol::{GroupId, Header, Mark, Seat, Seats, Timestamp, Version};

use crate::seating::Seating;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Offer,
    Stage,
    /// The second round of either. After a complete offer, it is only for the members that lack the record.
    Store,
}

/// How a phase has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Quorum,
    /// The write must be staged, under a new version.
    Declined,
    /// Too few members have room.
    Full,
}

/// What the members have said.
#[derive(Clone, Copy, Default)]
pub(crate) struct Heard {
    /// The highest versions that any acknowledgement of this phase named.
    pub(crate) highest: Version,
    pub(crate) floor: Version,
    /// The same over all phases, for a flush: it is complete whatever lies above it.
    pub(crate) highest_ever: Version,
    /// See [`Ack::pending`].
    pub(crate) pending: Option<PendingChange>,
    /// For a record that cannot rise to `highest`: see [`Version::highest_of`].
    pub(crate) highest_counter: u64,
    /// Whether any of them knows another record or intent in the range. Only staging asks that.
    pub(crate) overwrites: bool,
    /// The file's highest stamp, and how far it is known to reach.
    pub(crate) written: Timestamp,
    pub(crate) reach: Reach,
    /// See [`Ack::prefers_wide`] and [`Ack::needs_wide`].
    pub(crate) prefers_wide: bool,
    pub(crate) needs_wide: bool,
}

pub(crate) struct Sending {
    /// The record's code, and the group's.
    code: Code,
    group_code: Code,
    seating: Seating,
    version: Version,
    phase: Phase,
    /// Those that have a request now, and those whose latest request is of this phase.
    waiting: Seats,
    asked: Seats,
    /// Their fragments wait in the client, the slowest member's first: see [`crate::stragglers`].
    deferred: Vec<Seat>,
    /// They are down or far slower than the rest, so an offer is confirmed without waiting for them.
    outliers: Seats,
    /// Their acknowledgements count toward this phase's quorum.
    answered: Seats,
    declined: Seats,
    /// Their last word was that they have no room.
    full: Seats,
    /// They have their fragments, staged or held.
    keepers: Seats,
    holders: Seats,
    tentative: Seats,
    /// The write has returned, and they are sent nothing more.
    left: Seats,
    was_offered: bool,
    has_given_up: bool,
    slots: [Slot; MAX_SEATS],
    heard: Heard,
}

/// From a member's latest acknowledgement.
#[derive(Clone, Copy)]
struct Slot {
    standing: MemberState,
    receipt: Receipt,
    clock: Timestamp,
}

impl Sending {
    pub(crate) fn new(
        header: &Header,
        group_code: Code,
        phase: Phase,
        seating: Seating,
        deferred: Vec<Seat>,
        outliers: Seats,
    ) -> Self {
        let (nobody, receipt, clock) = Default::default();
        Self {
            code: header.stripe.code,
            group_code,
            seating,
            version: header.version,
            phase,
            waiting: nobody,
            asked: nobody,
            deferred,
            outliers,
            answered: nobody,
            declined: nobody,
            full: nobody,
            keepers: nobody,
            holders: nobody,
            tentative: nobody,
            left: nobody,
            was_offered: phase == Phase::Offer,
            has_given_up: false,
            slots: [Slot { standing: MemberState::Waiting, receipt, clock }; MAX_SEATS],
            heard: Heard::default(),
        }
    }

    pub(crate) fn phase(&self) -> Phase {
        self.phase
    }

    /// The members that must be sent a request now. They count as waited for from here on.
    pub(crate) fn take_due(&mut self) -> Seats {
        let due = self.due();
        (self.waiting, self.asked) = (self.waiting | due, self.asked | due);
        if self.phase == Phase::Offer {
            self.seating.note_offered(due);
        }
        due
    }

    fn due(&self) -> Seats {
        let needless = if self.is_complete_at_once() { self.holders } else { Seats::default() };
        let due = self.seating.filled() - self.asked - self.waiting - self.deferred() - self.left - needless;
        if self.phase == Phase::Offer { self.seating.ration(due, self.holders) } else { due }
    }

    /// The members that may be sent a request, now or later.
    pub(crate) fn recipients(&self) -> Seats {
        self.seating.filled() - self.left
    }

    /// Whether a second round need not bring this member its bytes.
    pub(crate) fn has_fragment(&self, seat: Seat) -> bool {
        self.keepers.contains(seat)
    }

    pub(crate) fn note_ack(&mut self, seat: Seat, ack: &Ack) {
        self.waiting.remove(seat);
        self.full.remove(seat);
        let is_of_this_phase = self.asked.contains(seat);
        let is_of_first_round = self.phase != Phase::Store || !is_of_this_phase;
        let slot = &mut self.slots[seat.index()];
        (slot.standing, slot.clock) = (ack.standing, ack.clock);
        match ack.kept {
            Kept::Intent if is_of_first_round && !self.was_offered => self.keepers.insert(seat),
            Kept::Tentative if is_of_first_round && self.was_offered => {
                slot.receipt = ack.receipt;
                [&mut self.keepers, &mut self.holders, &mut self.tentative]
                    .into_iter()
                    .for_each(|set| set.insert(seat));
            }
            Kept::Nothing if is_of_first_round && self.was_offered => {
                self.declined.insert(seat);
                self.make_up_for_one();
            }
            Kept::Record if !is_of_first_round => {
                if self.version >= ack.floor {
                    slot.receipt = ack.receipt;
                    self.holders.insert(seat);
                    self.tentative.remove(seat);
                }
            }
            // No sound member says so, and the write would return without its record.
            _ => return,
        }
        if is_of_this_phase {
            self.answered.insert(seat);
            self.heard.add(ack);
        }
        self.confirm_unless_more_may_come();
    }

    /// The member has failed in a way that others need not, so a free seat takes its place. Call this before [`Self::note_miss`].
    pub(crate) fn replace(&mut self, seat: Seat) {
        if !self.holders.contains(seat) && !self.answered.contains(seat) {
            self.seating.replace(seat);
        }
    }

    /// If members are overdue or have refused, calls up as many free seats as would do without them. Returns whether there were any.
    pub(crate) fn hedge(&mut self, is_any_overdue: bool) -> bool {
        let hopeful = self.answered | self.deferred() | self.rationed();
        let wanted = self.code.k() + 1 + usize::from(self.phase == Phase::Offer);
        (is_any_overdue || self.waiting.is_empty())
            && self.outcome().is_none()
            && self.seating.hedge(hopeful, wanted)
    }

    /// The member has refused or failed. It is asked again at the next tick.
    pub(crate) fn note_miss(&mut self, seat: Seat, is_full: bool) {
        self.waiting.remove(seat);
        // A member that has acknowledged counts toward the quorum, whatever it says when it is asked again.
        if is_full && !self.answered.contains(seat) {
            self.full.insert(seat)
        } else {
            self.full.remove(seat)
        }
        self.make_up_for_one();
        self.confirm_unless_more_may_come();
    }

    /// The member no longer has the fragment that it had kept, and is sent it again at once.
    pub(crate) fn note_fragment_lost(&mut self, seat: Seat) {
        self.waiting.remove(seat);
        self.keepers.remove(seat);
        self.asked.remove(seat);
    }

    pub(crate) fn ask_again(&mut self, seats: Seats) {
        self.asked = self.asked - (seats - self.waiting);
    }

    /// A while has passed with no outcome. It asks those that failed, and those whose standing may have risen since they
    /// answered. If some are overdue, one deferred fragment goes as a hedge.
    pub(crate) fn tick(&mut self, is_any_overdue: bool) {
        let has_enough_answers = is_quorum(self.code, self.answered);
        if is_any_overdue || self.waiting.is_empty() {
            self.make_up_for_one();
            // With those that have declined, staging would have its quorum.
            let could_stage = has_enough_answers
                || !self.declined.is_empty() && is_quorum(self.code, self.answered | self.rationed());
            self.has_given_up |= self.phase == Phase::Offer && could_stage && !self.may_confirm();
        }
        let may_rise =
            |seat: &Seat| has_enough_answers && self.slots[seat.index()].standing < MemberState::CaughtUp;
        let rising = (self.answered - self.declined).iter().filter(may_rise).collect();
        self.ask_again((Seats::all(self.code) - self.answered) | rising);
    }

    /// The seats whose offers wait until more of the core have taken theirs.
    fn rationed(&self) -> Seats {
        if self.phase == Phase::Offer {
            self.seating.unoffered() - self.deferred() - self.due()
        } else {
            Seats::default()
        }
    }

    /// Whether it is an offer that a second round could complete.
    pub(crate) fn may_confirm(&self) -> bool {
        self.phase == Phase::Offer && may_confirm(self.code, self.holders.len())
    }

    /// Whether k + 2 members are neither down nor far slower than the rest.
    pub(crate) fn expects_one_round(&self) -> bool {
        let expected = self.seating.filled() - self.outliers;
        is_complete_at_once(self.code, expected.len()) && has_core_majority(self.code, expected)
    }

    /// Begins the second round.
    pub(crate) fn store(&mut self) {
        (self.phase, self.asked, self.answered, self.full) =
            (Phase::Store, Seats::default(), Seats::default(), Seats::default());
        self.heard = self.heard.without_rivals();
    }

    fn confirm_unless_more_may_come(&mut self) {
        if self.may_confirm()
            && (self.is_complete_at_once() || ((self.waiting | self.due()) - self.outliers).is_empty())
        {
            if !self.is_complete_at_once() {
                tracing::debug!(rare = Cue::OfferConfirmedAtOnce.text(), version = ?self.version);
            }
            self.store();
        }
    }

    fn is_complete_at_once(&self) -> bool {
        self.was_offered
            && is_complete_at_once(self.code, self.holders.len())
            && has_core_majority(self.code, self.holders)
    }

    pub(crate) fn outcome(&self) -> Option<Outcome> {
        let tally =
            || Tally::from_iter(self.answered.iter().map(|seat| (seat, self.slots[seat.index()].standing)));
        match self.phase {
            _ if self.is_complete_at_once() => Some(Outcome::Quorum),
            Phase::Stage | Phase::Store if tally().completes_record(self.code, self.group_code) => {
                Some(Outcome::Quorum)
            }
            _ if stops_writes(self.code, self.full) => Some(Outcome::Full),
            Phase::Offer if self.has_given_up || self.declined.len() >= self.code.losses() => {
                Some(Outcome::Declined)
            }
            _ => None,
        }
    }

    /// Whether the members that have no room would make up the quorum.
    pub(crate) fn lacks_only_room(&self) -> bool {
        !self.full.is_empty() && is_quorum(self.code, self.answered | self.full)
    }

    pub(crate) fn heard(&self) -> Heard {
        match self.is_complete_at_once() {
            // Its holders knew nothing higher, and had no floor.
            true => self.heard.without_rivals(),
            false => self.heard,
        }
    }

    /// The clocks of the members that have their fragments.
    pub(crate) fn clocks(&self) -> Vec<Timestamp> {
        self.keepers.iter().map(|seat| self.slots[seat.index()].clock).collect()
    }

    pub(crate) fn deferred(&self) -> Seats {
        self.deferred.iter().copied().collect()
    }

    /// The members that may yet come to hold the record.
    pub(crate) fn stragglers(&self) -> Seats {
        ((self.waiting | self.deferred()) & self.seating.filled()) - self.holders
    }

    pub(crate) fn awaits_an_outlier(&self) -> bool {
        !(self.stragglers() & self.outliers).is_empty()
    }

    /// Their fragments wait no longer.
    pub(crate) fn release(&mut self, seats: Seats) {
        self.deferred.retain(|&seat| !seats.contains(seat));
    }

    /// Those of their fragments that still wait are left to healing.
    pub(crate) fn give_up(&mut self, seats: Seats) {
        self.left = self.left | (self.deferred() & seats);
        self.release(seats);
    }

    /// From now on, only the stragglers are sent anything, and any free seats that take their places.
    pub(crate) fn leave_all_but_stragglers(&mut self) {
        self.left = self.seating.filled() - self.stragglers();
    }

    /// Sends the deferred fragment that is likely to be acknowledged first, if the write may need it.
    fn make_up_for_one(&mut self) {
        if self.outcome().is_none() && self.deferred.pop().is_some() {
            tracing::debug!(rare = Cue::DeferredFragmentNeeded.text());
        }
    }

    pub(crate) fn mark(&self, group: GroupId, header: &Header) -> Mark {
        let receipts =
            self.holders.iter().fold(Receipt::default(), |all, seat| all ^ self.slots[seat.index()].receipt);
        Mark { group, header: header.clone(), holders: self.holders, tentative: self.tentative, receipts }
    }

    pub(crate) fn waiting(&self) -> Seats {
        self.waiting
    }

    pub(crate) fn holders(&self) -> Seats {
        self.holders
    }
}

impl Heard {
    fn without_rivals(self) -> Self {
        let (highest, floor, highest_counter, overwrites) = Default::default();
        Self { highest, floor, highest_counter, overwrites, ..self }
    }

    fn add(&mut self, ack: &Ack) {
        self.highest = self.highest.max(ack.highest);
        self.floor = self.floor.max(ack.floor);
        self.highest_ever = self.highest_ever.max(ack.highest);
        self.pending = self.pending.max(ack.pending);
        self.highest_counter = self.highest_counter.max(ack.highest.counter);
        self.overwrites |= ack.overwrites;
        self.prefers_wide |= ack.prefers_wide;
        self.needs_wide |= ack.needs_wide;
        self.written = self.written.max(ack.written);
        self.reach = self.reach.max(ack.reach);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use layout::{Chunk, Stripe};

    use super::*;

    fn seats(range: Range<u8>) -> Seats {
        range.map(Seat).collect()
    }

    fn sent(code: &str, phase: Phase, deferred: Seats, outliers: Seats) -> Sending {
        let chunk = Chunk { start: 0, unit: 16, rotation: 0 };
        let stripe = Stripe { code: code.parse().unwrap(), chunk, range: 0..16, salt: 0 };
        let (file, version, epoch, time) = Default::default();
        let header =
            Header { file, user: 0, version, epoch, time, stripe, kind: protocol::RecordKind::Write };
        let code = header.stripe.code;
        let seating = Seating::choose(code, |_| crate::seating::Fitness::Fit);
        let mut sending = Sending::new(&header, code, phase, seating, deferred.iter().collect(), outliers);
        assert_eq!(sending.take_due(), seats(0..code.filled() as u8) - deferred);
        sending
    }

    fn offered(code: &str) -> Sending {
        sent(code, Phase::Offer, Seats::default(), Seats::default())
    }

    /// The members answer. Returns the outcome, and whom it sends to next.
    fn hear(sending: &mut Sending, from: Range<u8>, kept: Kept) -> (Option<Outcome>, Seats) {
        let ack = Ack::new(kept, MemberState::CaughtUp, Default::default());
        from.for_each(|seat| sending.note_ack(Seat(seat), &ack));
        (sending.outcome(), sending.take_due())
    }

    #[test]
    fn an_offer_is_complete_on_two_more_than_k_with_no_second_request() {
        let mut sending = offered("16+4");
        assert_eq!(hear(&mut sending, 0..17, Kept::Tentative), (None, seats(0..0)));
        assert_eq!(hear(&mut sending, 17..18, Kept::Tentative), (Some(Outcome::Quorum), seats(0..0)));
        assert_eq!(hear(&mut sending, 18..19, Kept::Tentative).1, seats(0..0));
        assert_eq!(hear(&mut sending, 19..20, Kept::Nothing).1, seats(19..20), "it is spared the healing");
        assert!(!sending.has_fragment(Seat(19)));
    }

    #[test]
    fn an_offer_is_confirmed_at_once_if_only_an_outlier_is_missing() {
        let mut sending = sent("4+2", Phase::Offer, seats(0..0), seats(5..6));
        assert_eq!(hear(&mut sending, 0..4, Kept::Tentative), (None, seats(0..0)));
        assert_eq!(hear(&mut sending, 4..5, Kept::Tentative), (None, seats(0..5)));
        assert_eq!(hear(&mut sending, 0..4, Kept::Record).0, None);
        assert_eq!(hear(&mut sending, 4..5, Kept::Record).0, Some(Outcome::Quorum));
    }

    #[test]
    fn a_late_member_completes_an_offer_whose_second_round_has_begun() {
        let mut sending = offered("4+2");
        hear(&mut sending, 0..5, Kept::Tentative);
        sending.store();
        assert_eq!(sending.take_due(), seats(0..5));
        assert_eq!(hear(&mut sending, 5..6, Kept::Tentative), (Some(Outcome::Quorum), seats(0..0)));
    }

    #[test]
    fn an_offer_is_given_up_if_m_decline_or_fewer_beside_a_silent_member() {
        assert_eq!(hear(&mut offered("4+2"), 0..2, Kept::Nothing).0, Some(Outcome::Declined));
        let mut sending = offered("4+2");
        hear(&mut sending, 0..1, Kept::Nothing);
        hear(&mut sending, 1..5, Kept::Tentative);
        sending.tick(false);
        assert_eq!(sending.outcome(), None);
        sending.tick(true);
        assert_eq!(sending.outcome(), Some(Outcome::Declined));
    }

    #[test]
    fn a_member_that_stages_late_gets_only_the_header_and_its_intent_counts_for_no_record() {
        let mut sending = sent("2+2", Phase::Stage, seats(0..0), seats(0..0));
        assert_eq!(hear(&mut sending, 0..3, Kept::Intent).0, Some(Outcome::Quorum));
        sending.store();
        assert_eq!(sending.take_due(), seats(0..3));
        hear(&mut sending, 0..2, Kept::Record);
        assert_eq!(hear(&mut sending, 2..4, Kept::Intent), (None, seats(3..4)));
        assert!(sending.has_fragment(Seat(3)));
    }

    #[test]
    fn a_spare_seat_takes_the_place_of_a_member_of_the_core_once_most_of_that_has_taken_the_offer() {
        let mut sending = offered("16+4+8");
        for seat in (0..4).map(Seat) {
            sending.replace(seat);
            sending.note_miss(seat, false);
        }
        assert_eq!(hear(&mut sending, 5..20, Kept::Tentative), (None, seats(0..0)));
        assert_eq!(hear(&mut sending, 4..5, Kept::Tentative), (None, seats(20..24)));
        assert_eq!(hear(&mut sending, 20..22, Kept::Tentative), (Some(Outcome::Quorum), seats(0..0)));
    }

    #[test]
    fn an_offer_is_given_up_if_it_waits_for_a_majority_of_the_core_that_has_declined() {
        let mut sending = offered("16+4+8");
        for seat in (0..4).map(Seat) {
            sending.replace(seat);
            sending.note_miss(seat, false);
        }
        hear(&mut sending, 4..5, Kept::Nothing);
        hear(&mut sending, 5..20, Kept::Tentative);
        sending.tick(false);
        assert_eq!(sending.outcome(), Some(Outcome::Declined));
    }

    #[test]
    fn a_deferred_fragment_makes_up_for_a_member_that_fails() {
        let mut sending = sent("16+4", Phase::Offer, seats(18..20), seats(0..0));
        sending.note_miss(Seat(0), false);
        assert_eq!(sending.take_due(), seats(19..20));
    }
}
