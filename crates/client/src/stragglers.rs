//! Which members of a group a write does not wait for, and which it does not even send to.
//!
//! A large cluster always has some slow servers, so some groups have more than the code can spare. Their writes
//! must sit out a slow server's whole queue, and every rank passes through them. So a server that has once
//! fallen far behind is sent what it could be spared only while it answers promptly.

use std::cmp::Reverse;
use std::time::Duration;

use protocol::{Seat, Seats};
use tokio::time::Instant;

use crate::gauge::{Proof, Reading};
use crate::peer::Urgency;
use crate::servers::Roster;

/// An answer is prompt if it takes no more than so many times the group's median, or than this.
const PROMPT: (u32, Duration) = (4, Duration::from_millis(50));

/// A group's members as their gauges show them, at one moment.
pub(crate) struct Stragglers<'a> {
    roster: &'a Roster,
    readings: Vec<Reading>,
    /// The outliers and the laggards, the worst first.
    seats: Vec<Seat>,
}

impl<'a> Stragglers<'a> {
    /// Each outlier is noted as one, which in time makes it a laggard.
    pub(crate) fn judge(roster: &'a Roster) -> Self {
        let readings = roster.readings();
        let median = Reading::median(&readings);
        let straggles = |&seat: &Seat| {
            let reading = readings[seat.index()];
            let is_outlier = reading.down || reading.is_outlier(median, Proof::TO_LEAVE);
            if is_outlier {
                roster.peer(seat).note_outlier(Instant::now());
            }
            is_outlier || reading.lags
        };
        let mut seats: Vec<_> = roster.group.code.seats().filter(straggles).collect();
        seats.sort_by_key(|seat| Reverse(readings[seat.index()].badness()));
        Self { roster, readings, seats }
    }

    pub(crate) fn contains(&self, seat: Seat) -> bool {
        self.seats.contains(&seat)
    }

    /// A write that cannot skip anyone else goes ahead of those that can, and of trailing fragments.
    pub(crate) fn urgency(&self) -> Urgency {
        if self.seats.is_empty() || self.seats.len() < self.spare() {
            return Urgency::Ordinary;
        }
        tracing::debug!(rare = "urgent write");
        Urgency::Urgent
    }

    /// Of those that the code can spare, the ones that have used up their budget, or lag and are late again.
    pub(crate) fn choose_skipped(&self, budget: usize) -> Seats {
        let is_laden = |&seat: &Seat| {
            let (peer, reading) = (self.roster.peer(seat), self.readings[seat.index()]);
            let is_late = reading.lags && reading.write_time > self.prompt();
            if is_late {
                peer.note_lag(Instant::now());
            }
            is_late || peer.trailing() >= budget
        };
        self.seats.iter().copied().take(self.spare()).filter(is_laden).collect()
    }

    /// Whether a straggler that a write waits for has turned out worse than one that it skipped.
    pub(crate) fn chose_badly(&self, skipped: Seats, awaited: Seats) -> bool {
        let badness = |seat: Seat| self.readings[seat.index()].badness();
        let worst_awaited = awaited.iter().filter(|&seat| self.contains(seat)).map(badness).max();
        worst_awaited >= skipped.iter().map(badness).min()
    }

    fn spare(&self) -> usize {
        self.roster.group.code.m() - 1
    }

    fn prompt(&self) -> Duration {
        let mut times: Vec<_> = self.readings.iter().map(|reading| reading.write_time).collect();
        times.sort();
        (times[(times.len() - 1) / 2] * PROMPT.0).max(PROMPT.1)
    }
}
