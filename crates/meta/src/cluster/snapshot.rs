//! The cluster at one instant: the roster, and what each server last said. Decisions are made from this.
//!
//! A report vouches for a seat only if it comes from the run that registered last, and that run is up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use layout::Seat;
use protocol::cluster::SeatReport;
use protocol::quorum::{MemberState, Tally};
use protocol::status::Health;
use protocol::{Group, Seats, ServerId};
use tokio::time::Instant;

use super::Tuning;
use super::command::{GroupChange, UNKNOWN_ADDRESS};
use super::tables::{AdminState, STAND_INS_MAX, Server};
use crate::cluster::health::ServerHealth;
use crate::cluster::map::ClusterMap;

pub struct ClusterSnapshot {
    pub roster: Arc<ClusterMap>,
    pub pulses: BTreeMap<ServerId, ServerHealth>,
    /// Servers that count as down, though they were heard from lately, as they missed a roll call.
    pub absent: Vec<ServerId>,
    /// Likewise, as they [cannot be reached](super::reachability).
    pub unreachable: Vec<ServerId>,
    /// For how many seconds each server had been [silent](crate::silences) when this leader took over.
    pub earlier_silences: BTreeMap<ServerId, u64>,
    /// When each server last said that its disk hangs.
    pub hung: BTreeMap<ServerId, Instant>,
    pub starts: BTreeMap<ServerId, super::maintenance::Start>,
    /// Whether too few servers are up for a forced removal. It is worked out only for `status`.
    pub refuses_force: bool,
    pub tuning: Tuning,
    /// When this leader began to listen.
    pub started: Instant,
    pub now: Instant,
    /// The same by the file system's clock.
    pub time: protocol::Timestamp,
}

impl ClusterSnapshot {
    /// How long no leader has heard from a server. Earlier leaders' time counts once it has had a while to find this one.
    pub fn silence(&self, server: ServerId) -> Duration {
        if let Some(pulse) = self.pulses.get(&server) {
            return self.now - pulse.heard;
        }
        let tenure = self.now - self.started;
        let earlier = self.earlier_silences.get(&server).filter(|_| tenure > self.tuning.patience());
        tenure + Duration::from_secs(earlier.copied().unwrap_or(0))
    }

    /// A server's pulse, if it is up.
    pub fn live(&self, server: ServerId) -> Option<&ServerHealth> {
        let (known, pulse) = (self.roster.servers.get(&server)?, self.pulses.get(&server)?);
        let answers = self.silence(server) <= self.tuning.patience()
            && !self.absent.contains(&server)
            && !self.unreachable.contains(&server);
        let is_current =
            pulse.report.boot == known.boot && known.duty != AdminState::Gone && !known.is_displaced();
        (answers && is_current).then_some(pulse)
    }

    pub fn is_up(&self, server: ServerId) -> bool {
        self.live(server).is_some()
    }

    /// Whether a server is down, and is still running to say that its disk is the reason.
    pub fn is_hung(&self, server: ServerId) -> bool {
        let says_so =
            self.hung.get(&server).is_some_and(|&said| self.now - said <= self.tuning.patience() * 2);
        says_so && !self.is_up(server)
    }

    /// Whether a server has been up for this long without a break.
    pub fn is_steady(&self, server: ServerId, span: Duration) -> bool {
        self.live(server).is_some_and(|pulse| self.now - pulse.up_since >= span)
    }

    /// Whether a server has been silent for this long, and is down.
    pub fn is_overdue(&self, server: ServerId, grace: Duration) -> bool {
        self.silence(server) > grace.max(self.tuning.patience())
    }

    /// Whether an operator has removed a server.
    pub fn is_gone(&self, server: ServerId) -> bool {
        self.roster.servers.get(&server).is_none_or(|server| server.duty == AdminState::Gone)
    }

    pub fn is_draining(&self, server: ServerId) -> bool {
        self.roster.servers.get(&server).is_some_and(|server| server.duty == AdminState::Drain)
    }

    /// See [`Server::is_displaced`].
    pub fn is_displaced(&self, server: ServerId) -> bool {
        self.roster.servers.get(&server).is_some_and(Server::is_displaced)
    }

    /// See [`Server::is_stand_in`].
    pub fn is_stand_in(&self, server: ServerId) -> bool {
        self.roster.servers.get(&server).is_some_and(|it| it.is_stand_in(|other| self.is_displaced(other)))
    }

    /// The stand-ins that may take no seat in a group, because it has all that it may have.
    pub fn barred_stand_ins(&self, group: &Group) -> impl Iterator<Item = ServerId> {
        let seated = group.members.iter().filter(|member| self.is_stand_in(member.server)).count();
        self.roster.servers.keys().copied().filter(move |&id| seated >= STAND_INS_MAX && self.is_stand_in(id))
    }

    /// Whether a server shows signs of failing. When many do, the fault is not theirs.
    pub fn is_failing(&self, server: ServerId) -> bool {
        let suspects = || self.pulses.values().filter(|pulse| pulse.is_suspect()).count();
        self.pulses.get(&server).is_some_and(ServerHealth::is_suspect)
            && suspects() <= self.pulses.len().div_ceil(10)
    }

    /// The servers that are up and meant to hold their share.
    pub fn serving(&self) -> impl Iterator<Item = &Server> {
        self.roster
            .servers
            .values()
            .filter(|server| server.duty == AdminState::Serve && self.is_up(server.id))
    }

    /// Whether every server that has a seat is up. One whose address another has taken is not, however lately it was
    /// heard: it has yet to say where it is now, and in which domain.
    pub fn all_members_up(&self) -> bool {
        let is_up = |it: &Server| self.is_up(it.id) && it.address != UNKNOWN_ADDRESS;
        self.roster.servers.values().all(|it| is_up(it) || !self.roster.is_seated(it.id))
    }

    /// Whether a serving server has yet to report. Until then its disk may not know that it has registered, and
    /// after a crash it would come back blank. In a new group, that would be as bad as a loss.
    pub fn awaits_a_first_report(&self) -> bool {
        self.serving().any(|server| self.pulses.get(&server.id).is_some_and(|pulse| pulse.starting))
    }

    /// A member's word on its seat, from any epoch since it joined.
    pub fn report(&self, group: &Group, seat: Seat) -> Option<&SeatReport> {
        let member = group.member(seat);
        self.live(member.server)?
            .seat(group.id)
            .filter(|report| report.at.epoch >= member.joined && !member.forced)
    }

    /// A member's standing, if it is up and may acknowledge writes.
    pub fn standing(&self, group: &Group, seat: Seat) -> Option<MemberState> {
        self.report(group, seat).filter(|report| !report.fenced).map(|report| report.standing)
    }

    /// Whether a member says, in the present epoch, that it has all that it should.
    pub fn is_healed(&self, group: &Group, seat: Seat) -> bool {
        self.report(group, seat).is_some_and(|report| report.at == group.at() && report.is_healed())
    }

    /// As [`Self::is_healed`], but whatever guests have withheld from the member is left out.
    pub fn is_ready_for_handoff(&self, group: &Group, seat: Seat) -> bool {
        self.report(group, seat)
            .is_some_and(|report| report.at == group.at() && report.is_ready_for_handoff())
    }

    /// Whether a seat is healed, and has no formers.
    pub fn is_whole(&self, group: &Group, seat: Seat) -> bool {
        self.is_healed(group, seat) && group.member(seat).formers.is_empty()
    }

    /// Whether a server that is not in a group may still hold something from when it was.
    pub fn has_leftovers(&self, server: ServerId, group: &Group) -> bool {
        self.pulses.get(&server).is_some_and(|pulse| {
            let left = pulse.report.former_seats.iter().any(|at| at.group == group.id);
            pulse.starting || left || pulse.seat(group.id).is_some()
        })
    }

    /// Whether no member has a cut that writes have followed. It may be on its way; if not, it is lost.
    pub fn lacks_cut(&self, group: &Group) -> bool {
        group.code.seats().all(|seat| self.report(group, seat).is_some_and(|report| report.lacks_cut))
    }

    pub fn health(&self, group: &Group) -> Health {
        let informed = |seat| self.report(group, seat).is_some_and(|report| report.uninformed.is_empty());
        // A member that is up and has yet to hear of its seat is a moment away from joining.
        let standing = |seat| match self.report(group, seat) {
            None if group.member(seat).forced => None,
            None => self.is_up(group.member(seat).server).then_some(MemberState::Joining),
            Some(report) => Some(report.standing),
        };
        if group.unconfirmed {
            Health::Unavailable
        } else if group.code.seats().all(|seat| self.is_whole(group, seat) && informed(seat))
            && !self.lacks_cut(group)
        {
            Health::Ok
        } else if group
            .code
            .seats()
            .filter_map(|seat| Some((seat, standing(seat)?)))
            .collect::<Tally>()
            .completes_write(group.code)
        {
            Health::Degraded
        } else {
            Health::Unavailable
        }
    }

    /// The fittest member that is not shunned. Equals take turns, so one bad choice is not made twice.
    pub fn settler(&self, group: &Group, shunned: Seats) -> Seat {
        let turn =
            |seat: Seat| (seat.index() + group.epoch.0 as usize + group.id.0 as usize) % group.code.n();
        let fitness = |&seat: &Seat| {
            let up = self.is_up(group.member(seat).server);
            (!shunned.contains(seat), self.standing(group, seat), up, turn(seat))
        };
        group.code.seats().max_by_key(fitness).unwrap_or(group.settler)
    }

    /// A group's next epoch, in which these seats change hands.
    pub fn amendment(&self, group: &Group, successors: Vec<(Seat, ServerId)>) -> GroupChange {
        let settler = self.settler(group, successors.iter().map(|&(seat, _)| seat).collect());
        // A drain may be cancelled, just as a server that is down may return.
        let may_return = |server| !self.is_up(server) || self.is_draining(server);
        let down =
            successors.iter().map(|it| it.0).filter(|&seat| may_return(group.member(seat).server)).collect();
        GroupChange { at: group.at(), settler, released: Seats::default(), successors, down: Some(down) }
    }

    /// Whether a server shares a domain with the member of another seat.
    pub fn clashes(&self, group: &Group, seat: Seat, server: &Server) -> bool {
        let others = group.code.seats().filter(|&other| other != seat);
        let mut others = others.filter_map(|other| self.roster.servers.get(&group.member(other).server));
        others.any(|other| other.shares_domain(server))
    }
}

/// The middle value, or zero if there are none.
pub fn median(mut values: Vec<u64>) -> u64 {
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}
