//! How long a silent server keeps each of its seats.
//!
//! To give a seat away costs work for every record in its group, and so does giving it back. Without spare seats there is no
//! choice, because nothing else restores redundancy. With them there is: new records go around the server, and free seats
//! [make up for its old fragments](protocol::placing::Absence). So it keeps its seats for much longer, and if it returns within
//! that time it reads its peers' logs from where it stopped, as after any restart.
//!
//! Some records cannot move to a free seat, so the time also depends on what else their seats lack. At 16+4+8:
//!
//! | members that lag | at stake | grace |
//! |---|---|---|
//! | 4 of the core's 9, for a seat in the core | narrow records can bear no further loss | short |
//! | 12 of all 28 | writes wait | short |
//! | 3 of the core, for a seat in the core | narrow records can bear one | usual |
//! | 4 of the first 20, for one of those seats | compacted chunks can bear none, though other records are healed | usual |
//! | 9 of all 28 | no free seat is left | usual |
//! | any, if a member refuses overwrites | it needs a compaction, which needs every member | usual |
//! | fewer | | long |

use std::collections::BTreeMap;
use std::time::Duration;

use layout::{GroupId, Seat};
use protocol::placing::Absence;
use protocol::quorum::MemberState;
use protocol::{Group, Member, Seats};

use super::snapshot::ClusterSnapshot;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grace {
    Short,
    Usual,
    Long,
}

impl ClusterSnapshot {
    /// The grace of a seat's member, unless a reader is blocked.
    pub fn grace_of(&self, group: &Group, seat: Seat) -> Grace {
        let (code, core) = (group.code, group.code.core());
        let lagging: Seats =
            code.seats().filter(|&seat| self.standing(group, seat) != Some(MemberState::CaughtUp)).collect();
        let beside = |first: usize| {
            if seat.index() < first { lagging.iter().filter(|it| it.index() < first).count() } else { 0 }
        };
        // The seats that some records are bound to. A code that is its own core has no narrow records.
        let bound = beside(if code.spares() == 0 {
            code.n()
        } else if core == code {
            0
        } else {
            core.n()
        });
        if bound >= code.losses().max(2) || lagging.len() >= code.m().max(2) {
            return Grace::Short;
        }
        let can_wait = match code.spares() {
            // First chunks fare as the narrow records of the same files do.
            0 => self.roster.charter.is_some_and(|it| it.code.spares() > 0 && it.first_code == Some(code)),
            spares => lagging.len() <= spares && beside(code.filled()) < code.losses(),
        };
        let needs_compaction =
            |it: &Member| self.live(it.server).is_some_and(|it| it.report.needs_compaction);
        let can_wait = can_wait && !group.members.iter().any(needs_compaction);
        if can_wait && bound <= code.losses() / 2 { Grace::Long } else { Grace::Usual }
    }

    pub fn length_of(&self, grace: Grace) -> Duration {
        match grace {
            Grace::Short => self.tuning.short_grace(),
            Grace::Usual => self.tuning.grace,
            Grace::Long => self.tuning.long_grace(),
        }
    }

    /// How long a silent server keeps the last of its seats, as things are.
    pub fn longest_grace(&self, server: protocol::ServerId) -> Duration {
        let is_long = |group: &Group| {
            group.seat_of(server).is_some_and(|seat| self.grace_of(group, seat) == Grace::Long)
        };
        self.length_of(if self.roster.groups_of(server).any(is_long) { Grace::Long } else { Grace::Usual })
    }

    /// Whether a member has been silent for longer than this, and nobody has said that it will return. One that says it is
    /// starting is waited for, unless the grace is short.
    pub fn is_late(&self, group: &Group, seat: Seat, grace: Grace) -> bool {
        let server = group.member(seat).server;
        self.is_overdue(server, self.length_of(grace))
            && self.maintenance_left(server).is_none()
            && (grace == Grace::Short || !self.is_starting(server))
    }

    /// The members that free seats should make up for, in the groups that have spare seats and that pass the test.
    pub fn absences(&self, is_steady: impl Fn(&Group) -> bool) -> BTreeMap<GroupId, Absence> {
        let absence = |group: &Group| {
            let late = |grace| {
                group.code.seats().filter(|&seat| self.is_late(group, seat, grace)).collect::<Seats>()
            };
            let down = late(Grace::Short);
            (!down.is_empty() && is_steady(group))
                .then(|| (group.id, Absence { down, overdue: late(Grace::Usual) }))
        };
        self.roster.groups.iter().filter(|group| group.code.spares() > 0).filter_map(absence).collect()
    }
}
