//! A survey in the terms of `placement`: who sits where, and how many more seats each server should have.

use layout::Code;
use protocol::cluster::Space;
use protocol::quorum::MemberState;
use protocol::{Group, Member, ServerId};

use super::placement::{Appetite, Seating, Site};
use super::tables::{AdminState, Server};
use crate::cluster::snapshot::{ClusterSnapshot, median};

/// A server this full, in percent, gives up seats, if the median server has room.
pub const NEARLY_FULL: u64 = 90;
const ROOMY: u64 = 65;
/// A server that one more seat would make this full takes none, if that is well above the median. So a seat
/// that was given up does not come back.
const FILLING: u64 = 80;
const WELL_ABOVE: u64 = 15;

/// The servers' disks, as medians in percent.
struct Typical {
    /// The mean bytes in a seat, if all were in the code that has the fewest seats. It errs on the high side.
    seat_bytes: u64,
    fullness: u64,
    fullness_with_seat: u64,
}

impl ClusterSnapshot {
    /// The servers that are up or seated, for placement.
    pub fn sites(&self) -> Vec<Site> {
        let typical = self.typical_disk();
        let site = |server: &Server| Site {
            id: server.id,
            domain: server.domain.clone(),
            capacity: server.capacity,
            stored: self.stored(server),
            appetite: self.appetite(server, &typical),
        };
        let present = |server: &&Server| self.is_up(server.id) || self.roster.is_seated(server.id);
        self.roster.servers.values().filter(present).map(site).collect()
    }

    /// The groups of one code, for placement, in the order of `ClusterMap::by_code`.
    ///
    /// Each code is placed by itself. A file uses the groups of one code, so those alone must load the servers evenly.
    pub fn seatings(&self, code: Code) -> Vec<Seating> {
        let seating = |group: &Group| Seating {
            members: group.members.iter().map(|member| member.server).collect(),
            formers: group
                .members
                .iter()
                .flat_map(|member| &member.formers)
                .map(|former| former.server)
                .chain(self.barred_stand_ins(group))
                .collect(),
            barred: Vec::new(),
            newest: self.roster.charter.is_some_and(|charter| group.id >= charter.newest),
        };
        self.roster.groups.iter().filter(|group| group.code == code).map(seating).collect()
    }

    /// About how much a seat of this group holds: the median over its members, of a member's mean.
    pub fn seat_bytes(&self, group: &Group) -> u64 {
        let mean = |member: &Member| {
            let pulse = self.live(member.server)?;
            let shards = pulse.report.seats.len() + pulse.report.former_seats.len();
            pulse.report.space.used.saturating_add(pulse.debt()).checked_div(shards as u64)
        };
        median(group.members.iter().filter_map(mean).collect())
    }

    /// Whether a server can take in so many bytes, on top of those that it has yet to heal.
    pub fn has_room_for(&self, server: ServerId, bytes: u64) -> bool {
        let bytes = bytes.saturating_add(self.bytes_to_heal(server));
        self.live(server).is_some_and(|pulse| pulse.report.space.has_room_to_rebuild(bytes))
    }

    /// About how much a server has yet to take in for the seats that it has.
    pub fn bytes_to_heal(&self, server: ServerId) -> u64 {
        // A successor knows what it lacks only once it has caught up.
        let is_uncounted = |group: &&Group| {
            group.seat_of(server).is_some_and(|seat| {
                let standing = self.standing(group, seat);
                !group.member(seat).formers.is_empty() && standing != Some(MemberState::CaughtUp)
            })
        };
        let uncounted = self.roster.groups_of(server).filter(is_uncounted).map(|it| self.seat_bytes(it));
        uncounted.fold(self.live(server).map_or(0, |pulse| pulse.debt()), u64::saturating_add)
    }

    /// What a server holds, in whole percents of its disk, so that the plan is not made again after each heartbeat.
    fn stored(&self, server: &Server) -> u64 {
        let used = self.pulses.get(&server.id).map_or(0, |pulse| pulse.report.space.used);
        used - used % (server.capacity / 100).max(1)
    }

    fn typical_disk(&self) -> Typical {
        let spaces = || self.serving().filter_map(|server| Some(self.live(server.id)?.report.space));
        let seats =
            self.roster.by_code.iter().map(|(code, groups)| code.n() * groups.len()).min().unwrap_or(0);
        let used = spaces().map(|space| space.used).fold(0, u64::saturating_add);
        let seat_bytes = used.checked_div(seats as u64).unwrap_or(0);
        let median_with = |more| median(spaces().map(|space| fullness_with(space, more)).collect());
        Typical { seat_bytes, fullness: median_with(0), fullness_with_seat: median_with(seat_bytes) }
    }

    fn appetite(&self, server: &Server, typical: &Typical) -> Appetite {
        let Some(pulse) = self.live(server.id).filter(|_| server.duty == AdminState::Serve) else {
            return Appetite::Nothing;
        };
        let (space, failing) = (pulse.report.space, self.is_failing(server.id));
        let crammed = space.percent_full() >= NEARLY_FULL && typical.fullness <= ROOMY;
        let filling =
            fullness_with(space, typical.seat_bytes) >= FILLING.max(typical.fullness_with_seat + WELL_ABOVE);
        if self.roster.groups.is_empty() {
            Appetite::Share
        } else if failing && self.roster.is_seated(server.id) {
            Appetite::Nothing
        } else if crammed && !self.is_unloading(server.id) {
            Appetite::Shedding
        } else if failing || crammed || filling || space.free == 0 {
            Appetite::Sated
        } else {
            Appetite::Share
        }
    }

    /// Whether a server is about to get back the space of a seat that it has left.
    fn is_unloading(&self, server: ServerId) -> bool {
        let frees = self.live(server).is_some_and(|pulse| !pulse.report.former_seats.is_empty());
        frees || self.roster.former_groups_of(server).len() > 0
    }
}

/// How full a disk would be with more on it.
fn fullness_with(space: Space, more: u64) -> u64 {
    Space { used: space.used.saturating_add(more), free: space.free.saturating_sub(more), ..space }
        .percent_full()
}
