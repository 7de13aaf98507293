//! The definitions that carry the protocol: complete, witness set, absent.
//!
//! Each counts only answers given in one and the same epoch; the caller sees to that. `testing/model/` checks them.
//!
//! A code with [spare seats](Code::spares) counts them in its m, so each count below holds for 16+4+8 as it would for 16+12. One
//! thing does not carry over. Any 17 seats of 16+4 include six of the core's nine, but 17 of 28 may include none. So a
//! [quorum](is_quorum) must also have a majority of the core, and there are two kinds of [witness set](Tally::has_witness_set).

use std::collections::BTreeMap;

use layout::{Code, Seat};
use serde::{Deserialize, Serialize};

use crate::{FormerMember, Group, Header, Holding, Mark, Sabotage, Seats, Sighting, Version, sabotaged};

/// How far a member's word can be trusted, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    /// It is new in its seat, and what the seat held is not lost: a former has it. It is no witness.
    Waiting,
    /// It is known to have lost what it held, and has not caught up since.
    Blank,
    /// It has started, perhaps with an old disk, and has not caught up since.
    Joining,
    /// It has inherited what a witness set knew after it started.
    CaughtUp,
}

impl MemberState {
    /// Whether the member takes unmarked records. A blank one has forgotten its floors and compactions, so it
    /// takes none if the code would let blank members alone make a record complete.
    pub fn takes_records(self, code: Code) -> bool {
        self > Self::Blank || code.m() <= code.k()
    }
}

/// Members by their standing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    waiting: Seats,
    blank: Seats,
    joining: Seats,
    caught_up: Seats,
}

impl Tally {
    /// Counts one more, unless its seat has been counted.
    pub fn add(&mut self, seat: Seat, standing: MemberState) {
        match standing {
            _ if self.seats().contains(seat) => {}
            MemberState::Waiting => self.waiting.insert(seat),
            MemberState::Blank => self.blank.insert(seat),
            MemberState::Joining => self.joining.insert(seat),
            MemberState::CaughtUp => self.caught_up.insert(seat),
        }
    }

    /// The same, with a blank member in each of these seats that has none.
    pub fn with_blanks(mut self, seats: Seats) -> Self {
        seats.iter().for_each(|seat| self.add(seat, MemberState::Blank));
        self
    }

    /// Those of them that have a fragment of a record with this code.
    fn within(self, code: Code) -> Self {
        let [waiting, blank, joining, caught_up] =
            [self.waiting, self.blank, self.joining, self.caught_up].map(|seats| seats & Seats::all(code));
        Self { waiting, blank, joining, caught_up }
    }

    /// Those of them that hear of every record.
    fn in_core(self, code: Code) -> Self {
        self.within(if sabotaged(Sabotage::WitnessOutsideCore) { code } else { code.core() })
    }

    /// Those that were counted.
    pub fn seats(&self) -> Seats {
        self.waiting | self.blank | self.joining | self.caught_up
    }

    /// How many were counted.
    pub fn size(&self) -> usize {
        self.seats().len()
    }

    /// Whether they include a witness set. Every complete record is known to a member of every witness set.
    ///
    /// Any m + 1 members of the [core](Code::core) include two of its holders, and one loss spares one of those. A blank member knows nothing:
    /// it counts only because it is that one loss, so that no other disk is old.
    ///
    /// With spare seats, a wide record may have one holder fewer in the core than a narrow one. So it takes one more member of the
    /// core, or else enough of the whole group. At 16+4+8 that is five of the core that have caught up, or four and twelve in all.
    pub fn has_witness_set(&self, code: Code) -> bool {
        let (core, m) = (self.in_core(code), code.core().m());
        let knows_wide_records = core.has_witnesses(m + 1)
            || self.within(code).has_witnesses(code.m())
            || sabotaged(Sabotage::WitnessAsWithoutSpares);
        core.has_witnesses(m) && knows_wide_records
    }

    /// Whether these members are enough to catch up from, unless [`awaits_acceptance`]. None may be in a vacant seat.
    ///
    /// A vacant seat counts as the blank member that would fill it. After a forced removal there may be no witness set
    /// any more, and then it is enough to have heard all that is left. Somebody must be left, though: with only blank
    /// members, every file would read as a hole.
    pub fn lets_catch_up(mut self, group: &Group) -> bool {
        self = self.with_blanks(group.vacant_seats());
        let is_all_that_is_left = self.size() >= group.code.n()
            && self.waiting.is_empty()
            && !(self.joining | self.caught_up).is_empty();
        self.has_witness_set(group.code) || group.has_forced_removal() && is_all_that_is_left
    }

    /// Whether they are every member that the group has left, and none has a former still to hear from. Once an operator has
    /// accepted the group's old disks, that is enough to catch up from: nobody else could know more.
    pub fn is_whole_group(&self, group: &Group) -> bool {
        self.size() + group.vacant_seats().len() >= group.code.n() && self.waiting.is_empty()
    }

    /// Whether one of them must know of a record that all but `m` - 1 members have held.
    fn has_witnesses(&self, m: usize) -> bool {
        self.caught_up.len() >= m || (self.caught_up | self.joining).len() + self.blank.len().min(1) > m
    }

    /// Whether their acknowledgements let a write return.
    pub fn completes_write(&self, code: Code) -> bool {
        self.completes_record(code, code)
    }

    /// The same for a record that may be narrow. Its writer must hear of wide records too, so the witnesses go by the group's code.
    pub fn completes_record(&self, code: Code, group_code: Code) -> bool {
        is_complete(code, self.size())
            && has_core_majority(code, self.seats())
            && self.has_witness_set(group_code)
    }

    /// Whether their answers are enough for a read.
    pub fn serves_read(&self, code: Code) -> bool {
        self.in_core(code).size() >= read_quorum(code.core()) && self.has_witness_set(code)
    }
}

impl FromIterator<(Seat, MemberState)> for Tally {
    fn from_iter<I: IntoIterator<Item = (Seat, MemberState)>>(standings: I) -> Self {
        let mut tally = Self::default();
        standings.into_iter().for_each(|(seat, standing)| tally.add(seat, standing));
        tally
    }
}

/// Whether these members, though they are all that is left, may have lost a write that no forced removal accounts for.
/// Nobody may then catch up from them until an operator has accepted their disks.
///
/// A write has k + 1 holders in the core, by the core's k, so it takes that many blank or vacant seats to hide one. A removal accounts for the seat that it
/// empties, until its successor restarts. A suspicion accounts for every disk that had registered by then.
pub fn awaits_acceptance(group: &Group, standings: &[(Seat, MemberState)]) -> bool {
    let is_accounted_for = |seat| {
        let member = group.member(seat);
        member.formers.last().is_some_and(FormerMember::is_lost) && member.joined == member.since
            || group.suspicion.as_ref().is_some_and(|suspicion| member.joined <= suspicion.since)
    };
    let tally = Tally::from_iter(standings.iter().copied()).with_blanks(group.vacant_seats());
    !tally.has_witness_set(group.code)
        && (tally.in_core(group.code).blank.len() > group.code.core().k()
            || tally.blank.len() > group.code.k())
        && standings.iter().any(|&(seat, standing)| standing == MemberState::Blank && !is_accounted_for(seat))
}

/// Whether these seats include a majority of the core. Any k seats of a code with no spare seats do, so that code asks for nothing.
pub fn has_core_majority(code: Code, seats: Seats) -> bool {
    let core = code.core();
    code.spares() == 0
        || core == code
        || (seats & Seats::all(core)).len() >= core.k()
        || sabotaged(Sabotage::QuorumWithoutCore)
}

/// Whether these seats are enough for a write. Any two such sets meet, even if one is for a narrow record, and so does every read.
pub fn is_quorum(code: Code, seats: Seats) -> bool {
    (seats & Seats::all(code)).len() > code.k() && has_core_majority(code, seats)
}

/// Whether no write can be completed without one of these seats.
pub fn stops_writes(code: Code, seats: Seats) -> bool {
    !is_quorum(code, Seats::all(code) - seats)
}

/// Whether an offer may go to one more seat outside the core. It has been `sent` to some seats, and `takers` have acknowledged it.
///
/// An offer that k members have taken may take effect, so those must include a majority of the core. Otherwise a dead writer's wide
/// offer could be filled in over a later narrow record, though no member had seen both. So at 16+4+8 it goes to a twelfth
/// outer seat only once five of the core have taken it.
pub fn may_offer_outside_core(code: Code, sent: Seats, takers: Seats) -> bool {
    let core = code.core();
    (sent - Seats::all(core)).len() < code.k() - core.k()
        || has_core_majority(code, takers)
        || sabotaged(Sabotage::OfferAroundCore)
}

/// Whether a code's writes may be [offered](crate::store::WriteMode::Offer). An offer that k members have taken may take
/// effect, and so may a later writer's. Only if k > m must one member have seen both.
pub fn takes_offers(code: Code) -> bool {
    (code.k() > code.m() || sabotaged(Sabotage::OfferAtAnyCode)) && code.m() > 1
}

/// Whether an offer that this many members hold, even tentatively, is complete.
///
/// One more than k would not do. If a holder then fell silent, and the others restarted, k - 1 holders could be all that there ever
/// were, or else the rest of a quorum with one old disk. That record could be neither decoded nor dropped.
pub fn is_complete_at_once(code: Code, holders: usize) -> bool {
    holders > code.k() + usize::from(!sabotaged(Sabotage::CompleteOfferEarly))
}

/// Whether every witness set includes three of these holders, so that two old disks cannot hide their record. With one
/// parity a witness set has only two members, and no write can do better than to reach all.
pub fn outlasts_two_old_disks(code: Code, holders: Seats) -> bool {
    let has_enough_in_core =
        code.spares() == 0 || (holders & Seats::all(code.core())).len() > code.core().k();
    holders.len() >= (code.k() + 2).min(code.n()) && has_enough_in_core
}

/// Whether members may be made firm holders of an offer, once so many have its fragments. Then it stays decodable after a loss.
pub fn may_confirm(code: Code, keepers: usize) -> bool {
    keepers > code.k() || sabotaged(Sabotage::ConfirmAtK) && keepers == code.k()
}

/// Whether a record that this many members hold firmly is complete.
pub fn is_complete(code: Code, holders: usize) -> bool {
    holders > code.k() || sabotaged(Sabotage::AckAtK) && holders == code.k()
}

impl Header {
    /// Whether this record's mark lets a member forget those bytes of a lower record.
    ///
    /// A narrow record covers no wide one, which is left to compaction. Otherwise a seat outside the core could catch up from
    /// members that have reclaimed the wide one, and then say that it lacks that, with no mark to show for it.
    pub fn may_cover(&self, lower: &Header) -> bool {
        self.stripe.code.n() >= lower.stripe.code.n() && !self.is_claim_or_release()
    }

    /// Whether the record may be marked once these members hold it, some of them only tentatively.
    pub fn is_complete_on(&self, holders: Seats, tentative: Seats) -> bool {
        let code = self.stripe.code;
        match self.is_compaction() {
            true => holders.len() == code.n(),
            false => {
                (is_complete(code, (holders - tentative).len()) || is_complete_at_once(code, holders.len()))
                    && has_core_majority(code, holders)
            }
        }
    }
}

impl Mark {
    /// Whether its holders make the record complete.
    pub fn has_enough_holders(&self) -> bool {
        self.header.is_complete_on(self.holders, self.tentative)
    }
}

/// Whether an undecided record can be neither decoded nor ruled out, when these members have answered.
///
/// It takes two losses, or a silent former beside members that have restarted. The write may have returned, so its
/// bytes are unreadable until a former supplies them or is known to be lost, or they are overwritten.
pub fn is_stranded(code: Code, heard: Seats, holders: usize) -> bool {
    (Seats::all(code) - heard).is_empty() && holders < code.k()
}

/// Whether compactions are staged. With one parity, a lost server could otherwise leave one on k - 1 members, with too
/// few others to rule it out.
pub fn stages_compactions(code: Code) -> bool {
    code.m() == 1 && code.k() > 1
}

/// Whether an undecided compaction is never filled in once there is a higher floor, which a write beneath it may have raised.
///
/// One of its holders may have dropped it, taken that write, and gone back to an old disk. If k > m, the other holders that
/// a fill needs leave too few members to have completed the write. But a staged compaction needs no other holder.
pub fn floor_stops_compactions(code: Code) -> bool {
    code.k() <= code.m() || stages_compactions(code)
}

/// How many members a read must hear: m + 1, but never all of them, so that one silent member stops no read. Readers go by the
/// [core's](Code::core) code.
pub fn read_quorum(code: Code) -> usize {
    (code.m() + 1).min(code.n() - 1)
}

/// How many members a read must hear if any of them is [unsure](crate::store::Found::is_unsure) that its epoch lasts.
///
/// A fence leaves m members in the old epoch, and one more for each that was forced out or has a running copy. At 8+2,
/// three such members are a read quorum. But k is the most that a read can ask for and still do without m members.
pub fn unsure_read_quorum(code: Code) -> usize {
    (read_quorum(code) + usize::from(needs_spare_reader(code))).max(code.k())
}

/// Whether a group can go on without a whole read quorum, given a copy of one of those members. The rest then lift a fence, and
/// are a witness set if they are more than m.
pub fn copy_can_desert_a_read_quorum(code: Code) -> bool {
    fence_quorum(code) > code.m() && !sabotaged(Sabotage::OverlookFrozenOriginal)
}

/// Whether k unsure members are too few for a read.
///
/// At 5+4, five members are frozen, and a copy of one goes on with the other four. The five wake with their leases intact. So a
/// read needs a sixth. If m members are down it cannot have one, and the five [prove their leases](crate::serving::ProveLease).
pub fn needs_spare_reader(code: Code) -> bool {
    code.k() <= read_quorum(code) && copy_can_desert_a_read_quorum(code)
}

/// Whether these answers, each with its member's seat and standing and whether that is unsure, are enough for a read.
pub fn serve_read(code: Code, answers: impl Iterator<Item = (Seat, MemberState, bool)> + Clone) -> bool {
    let tally: Tally = answers.clone().map(|(seat, standing, _)| (seat, standing)).collect();
    let is_any_unsure = answers.into_iter().any(|(.., is_unsure)| is_unsure);
    tally.serves_read(code) && (!is_any_unsure || tally.size() >= unsure_read_quorum(code))
}

/// How many members must have left an epoch before it can serve no read. A replacement acknowledges no
/// write until then.
pub fn fence_quorum(code: Code) -> usize {
    code.n() - read_quorum(code) + 1
}

/// Whether an epoch can serve no read, and complete no write, once these seats have left it.
pub fn lifts_fence(code: Code, seats: Seats) -> bool {
    seats.len() >= fence_quorum(code) && has_core_majority(code, seats)
}

/// Whether a file's records from earlier epochs are decided for good. `settled` has the members that take no more
/// writes of those epochs, and have marked every such record that they know.
///
/// Absent is not enough: a settler that misses one lacker's answer fills in a record that k members hold, though
/// readers have passed over it. But a record that m + 1 of its own seats lack has fewer than k fragments, and cannot be
/// decoded once they have freed what they staged. A seat with a former does not count, since the former may have a fragment. That does not matter if every
/// member has caught up and none knows the record, because then nobody can ask for it to be settled.
///
/// An old disk can bring a dropped fragment back. [`crate::FileEvent::Settled`] keeps that record from being filled in.
pub fn are_settled(group: &Group, settled: &[(Seat, MemberState)]) -> bool {
    let without_formers: Seats =
        settled.iter().map(|&(seat, _)| seat).filter(|&seat| group.member(seat).formers.is_empty()).collect();
    let leaves_too_few = |code: Code| (without_formers & Seats::all(code)).len() > code.m();
    let caught_up = settled.iter().filter(|(_, standing)| *standing == MemberState::CaughtUp);
    leaves_too_few(group.code.core()) && leaves_too_few(group.code) || caught_up.count() == group.code.n()
}

/// What is known about a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// k + 1 members have held it firmly, or k + 2 in any way.
    Complete,
    /// It was not complete when the members were asked.
    Absent,
    /// These answers cannot tell.
    Undecided,
}

/// What the members that answered say about one record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// Those that have their fragment.
    pub holders: Seats,
    /// Those of them that have only taken its offer.
    pub tentative: Seats,
    /// The seats that have its fragment, and can show that they have never held it firmly.
    never_firm: Seats,
    inherited: Seats,
    inherited_blank: Seats,
    inherited_waiting: Seats,
    marked: bool,
}

impl Evidence {
    /// Adds the word of a member that knows the record.
    pub fn add(&mut self, seat: Seat, holding: Holding, marked: bool) {
        self.marked |= marked;
        if holding.was_never_firm() {
            self.never_firm.insert(seat);
        }
        match holding {
            Holding::Fragment => self.holders.insert(seat),
            Holding::Tentative | Holding::TentativeOnceBlank => {
                self.holders.insert(seat);
                self.tentative.insert(seat);
            }
            Holding::Inherited(MemberState::Waiting) | Holding::EntrustedTentative => {
                self.inherited_waiting.insert(seat)
            }
            Holding::Inherited(MemberState::Blank) => self.inherited_blank.insert(seat),
            Holding::Inherited(_) | Holding::Excused => self.inherited.insert(seat),
        }
    }

    /// Whether a seat has its fragment; or is waiting, and so may have a former's; or counts as blank, which is how
    /// a member reports a damaged fragment whose other blocks it still serves.
    pub fn may_supply(&self, seat: Seat) -> bool {
        [self.holders, self.inherited_waiting, self.inherited_blank].iter().any(|seats| seats.contains(seat))
    }

    /// Whether a seat knows the record, with or without its fragment.
    pub fn is_known_to(&self, seat: Seat) -> bool {
        self.may_supply(seat) || self.inherited.contains(seat)
    }

    /// Whether no member can have taken a record beneath this compacted one. So all must know it. One that is waiting
    /// keeps it from being absent, and so must be the only one that lacks it, unless m holders leave too few for such a record.
    ///
    /// If m is 1, a record beneath needs every seat, and a seat that takes it raises the floor. Only one seat can have lost that
    /// floor, or have the record from an old disk. So if nobody knows of a higher floor, two seats that know the compaction
    /// are enough. One that is waiting does not count, because it has not heard what its former took.
    pub fn may_fill_compaction(&self, code: Code) -> bool {
        if stages_compactions(code) {
            return self.holders.len() + self.inherited.len() + self.inherited_blank.len().min(1) > 1;
        }
        let lackers = self.inherited.len() + self.inherited_blank.len() + self.inherited_waiting.len();
        let is_known_to_all = self.holders.len() + lackers == code.n();
        let leaves_too_few = self.holders.len() >= code.m().max(code.k());
        is_known_to_all && (self.inherited_waiting.is_empty() || lackers == 1 || leaves_too_few)
    }

    /// The evidence for [`Self::may_fill_compaction`], given the members that are entrusted with the record, if nobody knows
    /// of a floor above it.
    ///
    /// One that no longer waits has read its formers' shards, so it would know of such a floor had its seat taken a record
    /// beneath. It refuses those from now on, and so counts as a holder.
    pub fn of_fragments(mut self, entrusted: Seats) -> Self {
        for seat in entrusted.iter() {
            if self.inherited_blank.contains(seat) {
                self.inherited_blank.remove(seat);
                self.holders.insert(seat);
            }
        }
        self
    }

    /// Whether a member lacks the record that a former of its seat may have held.
    pub fn hangs_on_a_former(&self) -> bool {
        !self.inherited_waiting.is_empty()
    }

    /// Judges the record. `heard` has every member that answered, whether or not it knows the record.
    ///
    /// A member that has reclaimed the record is no evidence of absence. It reports the marks that cover
    /// it instead, so callers must go by those first.
    pub fn verdict(&self, header: &Header, heard: &[(Seat, MemberState)]) -> Verdict {
        let (code, holders) = (header.stripe.code, self.holders.len());
        if self.marked
            || header.is_complete_on(self.holders, self.tentative)
            || sabotaged(Sabotage::TrustAnyRecord)
        {
            return Verdict::Complete;
        }
        let mut lacking: Tally = self.lackers(code, heard);
        let is_absent = if !header.is_compaction() {
            lacking.has_witnesses(code.m())
        } else if heard.len() == code.n() && lacking.waiting.is_empty() {
            // Had all n ever held it, k would hold it still.
            holders < code.k() || lacking.has_witnesses(1)
        } else {
            // A successor that has copied it counts as blank with no loss, so no seat that may have a mark is left unheard.
            lacking.blank = Seats::default();
            lacking.has_witnesses(1)
        };
        if is_absent { Verdict::Absent } else { Verdict::Undecided }
    }

    /// Whether an offer of an earlier epoch was never complete, because those that lack it are a witness set with one more.
    ///
    /// Any m + 1 members include two of k + 1 firm holders, and one loss spares one of those. They include three of k + 2
    /// holders, so only one tentative holder may count. A member that is blank may have lost the second round, and is that loss.
    ///
    /// But k + 2 holders include one of any m - 1 members, which would know the record if it has caught up. So if that many
    /// lack it, only a second round can have completed it, and every tentative holder is evidence against that. For example,
    /// at 8+3 seven hold an offer, two have declined it, and two are silent. It cannot be decoded, and need not wait for them.
    pub fn is_outvoted(&self, code: Code, heard: &[(Seat, MemberState)]) -> bool {
        let mut against: Tally = self.lackers(code, heard);
        let is_sound = |standing| standing > MemberState::Blank || sabotaged(Sabotage::OutvoteOnceBlank);
        let never_firm =
            heard.iter().filter(|&&(seat, standing)| self.never_firm.contains(seat) && is_sound(standing));
        let rules_out_one_round = code.m() > 2 && against.caught_up.len() >= code.m() - 1;
        let counted = if rules_out_one_round || sabotaged(Sabotage::OutvoteWithAll) {
            code.n()
        } else {
            usize::from(!sabotaged(Sabotage::NeverOutvote))
        };
        never_firm.take(counted).for_each(|&(seat, _)| against.joining.insert(seat));
        !self.marked && against.has_witnesses(code.m())
    }

    /// Whether an unmarked record to which a [`crate::FileEvent::Settled`] applies was never complete.
    ///
    /// Before that fact was announced, m + 1 members had the mark of each complete record. Any k + 1 members include two of
    /// those, and one loss spares one. But an old disk may have let a settler fill the record in while the fact was on its way.
    /// So the members that are silent must be too few to make it complete with its holders.
    pub fn was_never_marked(&self, code: Code, heard: &[(Seat, MemberState)]) -> bool {
        let word = |&(seat, standing): &_| (seat, self.lacks(seat, standing).unwrap_or(MemberState::Joining));
        let unmarked = Tally::from_iter(heard.iter().map(word)).within(code);
        let unheard = code.n() - unmarked.size() + unmarked.waiting.len();
        let may_be_complete = unheard > 0 && self.holders.len() + unheard > code.k();
        !self.marked && !may_be_complete && unmarked.has_witnesses(code.k())
    }

    /// The evidence for [`Self::was_never_marked`], given the members that are entrusted with the record.
    ///
    /// Each has a fragment that a former had left unmarked for good. So it vouches as that holder would have.
    pub fn of_marks(mut self, entrusted: Seats) -> Self {
        entrusted.iter().for_each(|seat| self.holders.insert(seat));
        self
    }

    /// Those that lack a record with this code. A seat that it does not have is no evidence.
    fn lackers(&self, code: Code, heard: &[(Seat, MemberState)]) -> Tally {
        let lackers = heard.iter().filter_map(|&(seat, standing)| Some((seat, self.lacks(seat, standing)?)));
        Tally::from_iter(lackers).within(code)
    }

    /// What a member counts as, if it lacks the record. One that inherited it counts as what it was then.
    fn lacks(&self, seat: Seat, standing: MemberState) -> Option<MemberState> {
        if self.holders.contains(seat) {
            None
        } else if self.inherited_waiting.contains(seat) {
            Some(MemberState::Waiting)
        } else if self.inherited_blank.contains(seat) {
            Some(MemberState::Blank)
        } else if self.inherited.contains(seat) {
            Some(MemberState::Joining)
        } else {
            Some(standing)
        }
    }
}

/// Gathers the evidence on each record of one file that any member reports, by version.
pub(crate) fn weigh<'a>(
    sightings: impl Iterator<Item = (Seat, &'a Sighting)>,
) -> BTreeMap<Version, (&'a Header, Evidence)> {
    let mut records = BTreeMap::new();
    for (seat, Sighting { header, holding, marked }) in sightings {
        let (_, evidence) = records.entry(header.version).or_insert((header, Evidence::default()));
        evidence.add(seat, *holding, *marked);
    }
    records
}

/// Why a set of answers is not enough.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// More members must be heard.
    TooFew,
    /// This record matters, and is neither complete nor absent.
    Undecided(Header),
}

#[cfg(test)]
mod tests {
    use super::MemberState::{Blank, CaughtUp, Joining, Waiting};
    use super::*;

    fn code() -> Code {
        Code::new(4, 2).unwrap()
    }

    fn header(compacted: bool) -> Header {
        let chunk = layout::Chunk { start: 0, unit: 1, rotation: 0 };
        let stripe = layout::Stripe { code: code(), chunk, range: 0..4, salt: 0 };
        let (file, version, epoch, time) = Default::default();
        let kind = if compacted { crate::RecordKind::Compaction } else { crate::RecordKind::Write };
        Header { file, user: 0, version, epoch, time, stripe, kind }
    }

    #[test]
    fn a_compacted_record_is_complete_only_on_every_member_and_absent_on_fewer_than_k() {
        let heard: Vec<_> = code().seats().map(|seat| (seat, Blank)).collect();
        let verdict = |holders| {
            let mut evidence = Evidence::default();
            (0..holders).for_each(|seat| evidence.add(Seat(seat), Holding::Fragment, false));
            evidence.verdict(&header(true), &heard)
        };
        assert_eq!([3, 5, 6].map(verdict), [Verdict::Absent, Verdict::Undecided, Verdict::Complete]);
    }

    #[test]
    fn one_member_that_has_lost_nothing_shows_that_a_compacted_record_is_absent() {
        let verdict = |lackers: &[MemberState]| {
            Evidence::default().verdict(&header(true), &Vec::from_iter(code().seats().zip(lackers.to_vec())))
        };
        assert_eq!([verdict(&[CaughtUp]), verdict(&[Joining, Joining])], [Verdict::Absent; 2]);
        assert_eq!(
            [&[Joining][..], &[Joining, Blank], &[Blank, Blank]].map(verdict),
            [Verdict::Undecided; 3]
        );
    }

    #[test]
    fn a_blank_member_counts_against_a_compacted_record_only_once_every_seat_has_had_its_say() {
        let verdict = |last: Option<Holding>| {
            let mut evidence = Evidence::default();
            (2..5).for_each(|seat| evidence.add(Seat(seat), Holding::Fragment, false));
            last.inspect(|&last| evidence.add(Seat(5), last, false));
            let standings =
                [Joining, Blank, CaughtUp, CaughtUp, CaughtUp].into_iter().chain(last.map(|_| CaughtUp));
            evidence.verdict(&header(true), &Vec::from_iter(code().seats().zip(standings)))
        };
        assert_eq!(verdict(Some(Holding::Fragment)), Verdict::Absent);
        assert_eq!([None, Some(Holding::Inherited(Waiting))].map(verdict), [Verdict::Undecided; 2]);
    }

    #[test]
    fn a_compacted_record_is_not_filled_in_while_a_waiting_member_and_k_others_lack_it() {
        let may_fill = |code: &str, holders| {
            let (code, mut evidence): (Code, _) = (code.parse().unwrap(), Evidence::default());
            evidence.add(Seat(0), Holding::Inherited(Waiting), false);
            for seat in code.seats().skip(1) {
                let holding =
                    if seat.index() <= holders { Holding::Fragment } else { Holding::Inherited(Joining) };
                evidence.add(seat, holding, false);
            }
            evidence.may_fill_compaction(code)
        };
        assert_eq!([may_fill("1+2", 2), may_fill("2+3", 3), may_fill("4+2", 4)], [true; 3]);
        assert_eq!([may_fill("1+2", 1), may_fill("2+3", 2), may_fill("4+2", 3)], [false; 3]);
    }

    #[test]
    fn with_one_parity_a_compacted_record_is_filled_in_only_once_two_that_do_not_wait_know_it() {
        let (code, mut evidence) = (Code::new(2, 1).unwrap(), Evidence::default());
        evidence.add(Seat(0), Holding::Inherited(Waiting), false);
        evidence.add(Seat(2), Holding::Fragment, false);
        assert!(!evidence.may_fill_compaction(code));
        evidence.add(Seat(1), Holding::Inherited(Joining), false);
        assert!(evidence.may_fill_compaction(code));
    }

    #[test]
    fn a_witness_set_is_m_caught_up_or_one_more_with_one_blank_at_most() {
        let witness = |members: &[MemberState]| {
            Tally::from_iter(code().seats().zip(members.to_vec())).has_witness_set(code())
        };
        assert!(witness(&[CaughtUp, CaughtUp]));
        assert!(witness(&[Joining, Joining, Blank]));
        assert!(!witness(&[CaughtUp, Joining]));
        assert!(!witness(&[CaughtUp, Joining, Waiting]));
        assert!(!witness(&[CaughtUp, Blank, Blank, Blank]));
    }

    #[test]
    fn only_the_core_witnesses_every_record_and_only_its_word_rules_out_a_narrow_one() {
        let code: Code = "16+4".parse().unwrap();
        let heard = |seats: std::ops::Range<u8>| Vec::from_iter(seats.map(|seat| (Seat(seat), CaughtUp)));
        assert!(Tally::from_iter(heard(4..9)).serves_read(code));
        assert!(!Tally::from_iter(heard(5..20)).serves_read(code));
        assert!(!Tally::from_iter(heard(6..20)).has_witness_set(code));
        let verdict = |code, lackers| {
            let stripe = layout::Stripe { code, ..header(false).stripe };
            Evidence::default().verdict(&Header { stripe, ..header(false) }, &heard(lackers))
        };
        assert_eq!([verdict(code, 16..20), verdict(code.core(), 5..9)], [Verdict::Absent; 2]);
        assert_eq!(verdict(code.core(), 6..20), Verdict::Undecided);
    }

    #[test]
    fn a_member_that_inherited_a_header_counts_as_it_was_then() {
        let heard: Vec<_> = code().seats().map(|seat| (seat, CaughtUp)).collect();
        let mut evidence = Evidence::default();
        (0..4).for_each(|seat| evidence.add(Seat(seat), Holding::Fragment, false));
        assert_eq!(evidence.verdict(&header(false), &heard), Verdict::Absent);
        evidence.add(Seat(4), Holding::Inherited(Joining), false);
        assert_eq!(evidence.verdict(&header(false), &heard), Verdict::Undecided);
        evidence.add(Seat(5), Holding::Fragment, false);
        assert_eq!(evidence.verdict(&header(false), &heard), Verdict::Complete);
    }
}
