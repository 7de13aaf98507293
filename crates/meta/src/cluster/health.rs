//! What a server's heartbeats say about it. This lives only in the leader's memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use layout::GroupId;
use protocol::cluster::{Heartbeat, SeatReport, Traffic};
use protocol::status::Rates;
use protocol::users::UserLoad;
use tokio::time::Instant;

use super::Tuning;

/// Rates are taken over at least this long.
pub const RATE_WINDOW: Duration = Duration::from_millis(1500);

/// A server whose debt of healing does not shrink for this many graces is failing.
const GRACES_OF_DEBT: u32 = 5;

/// So is one that finds this many damaged fragments in one run.
const MOST_ROTTEN: u64 = 1000;

/// So is one that starts this many times without once getting all that it lacks.
const MOST_FALSE_STARTS: u32 = 10;

/// A failing server is given no seats for this many graces.
const GRACES_OF_DISTRUST: u32 = 60;

type ByClient = BTreeMap<String, Traffic>;
type ByUser = BTreeMap<u32, UserLoad>;

/// Surveys copy these, so the bulky parts are shared.
#[derive(Clone)]
pub struct ServerHealth {
    /// The latest.
    pub report: Arc<Heartbeat>,
    /// Whether it has only registered so far, so that `report` says nothing of what it holds.
    pub starting: bool,
    pub heard: Instant,
    /// It has not been down since.
    pub up_since: Instant,
    pub rates: Rates,
    /// What it did for each of its busiest clients in the time over which `rates` were taken.
    pub clients: Arc<(Duration, ByClient)>,
    /// The same for each of its busiest users.
    pub users: Arc<(Duration, ByUser)>,
    /// The bytes that it has healed under this leader, across its restarts.
    pub healed_bytes: u64,
    /// The report from which the next rates will be taken.
    baseline: (Instant, Arc<Heartbeat>),
    clients_since_baseline: Arc<ByClient>,
    users_since_baseline: Arc<ByUser>,
    /// The fragments that it lacked when that last fell or was nothing.
    least_debt: (Instant, u64),
    false_starts: u32,
    distrusted_until: Option<Instant>,
}

impl ServerHealth {
    pub fn new(report: Arc<Heartbeat>, now: Instant) -> Self {
        Self {
            starting: false,
            heard: now,
            up_since: now,
            rates: Rates::default(),
            clients: Arc::default(),
            clients_since_baseline: Arc::default(),
            users: Arc::default(),
            users_since_baseline: Arc::default(),
            healed_bytes: 0,
            baseline: (now, report.clone()),
            least_debt: (now, 0),
            false_starts: 0,
            distrusted_until: None,
            report,
        }
    }

    /// Takes in the next heartbeat.
    pub fn update(&mut self, report: Arc<Heartbeat>, now: Instant, tuning: &Tuning) {
        if now - self.heard > tuning.patience() {
            self.up_since = now;
        }
        if report.boot != self.report.boot {
            (self.baseline, self.least_debt) = ((now, report.clone()), (now, 0));
            self.report = report.clone();
            self.false_starts += 1;
        } else if report.seats.iter().all(SeatReport::is_healed) {
            self.false_starts = 0;
        }
        let healed = report.traffic.healed_bytes.saturating_sub(self.report.traffic.healed_bytes);
        self.healed_bytes = self.healed_bytes.saturating_add(healed);
        (self.report, self.heard, self.starting) = (report, now, false);
        self.measure(now);
        self.judge(now, tuning.grace);
    }

    /// Its word on a group, in whichever epoch it is.
    pub fn seat(&self, group: GroupId) -> Option<&SeatReport> {
        self.report.seats.iter().find(|seat| seat.at.group == group)
    }

    /// The bytes of the fragments that it lacks.
    pub fn debt(&self) -> u64 {
        self.report.seats.iter().fold(0, |sum, seat| sum.saturating_add(seat.wanted_bytes))
    }

    /// How many of its fragments have a bad block, and await healing.
    pub fn damaged_fragments(&self) -> u64 {
        self.report.seats.iter().fold(0, |sum, seat| sum.saturating_add(seat.damaged))
    }

    /// Whether it has lately shown that it cannot keep what it is sent.
    pub fn is_suspect(&self) -> bool {
        self.distrusted_until.is_some_and(|until| self.heard < until)
    }

    fn measure(&mut self, now: Instant) {
        for (client, traffic) in &self.report.clients {
            *Arc::make_mut(&mut self.clients_since_baseline).entry(client.clone()).or_default() += *traffic;
        }
        for (user, load) in &self.report.users {
            Arc::make_mut(&mut self.users_since_baseline).entry(*user).or_default().add(load);
        }
        let (since, before) = &self.baseline;
        if now - *since >= RATE_WINDOW {
            self.rates = rates(&before.traffic, &self.report.traffic, now - *since);
            let clients = Arc::unwrap_or_clone(std::mem::take(&mut self.clients_since_baseline));
            self.clients = Arc::new((now - *since, clients));
            let users = Arc::unwrap_or_clone(std::mem::take(&mut self.users_since_baseline));
            self.users = Arc::new((now - *since, users));
            self.baseline = (now, self.report.clone());
        }
    }

    fn judge(&mut self, now: Instant, grace: Duration) {
        let (debt, (since, least)) = (self.debt(), self.least_debt);
        let overdue = now - since >= grace.max(Duration::from_secs(60)) * GRACES_OF_DEBT;
        // A first period in debt proves nothing: a replacement starts out owing all that its seat holds.
        let growing = overdue && least > 0 && debt > least;
        if growing || self.report.traffic.rotten >= MOST_ROTTEN || self.false_starts >= MOST_FALSE_STARTS {
            self.distrusted_until = now.checked_add(grace * GRACES_OF_DISTRUST);
        }
        if overdue || debt < least || debt == 0 {
            self.least_debt = (now, debt);
        }
    }
}

/// The rates between two readings of a server's counters.
pub fn rates(before: &Traffic, after: &Traffic, elapsed: Duration) -> Rates {
    let rise = |counter: fn(&Traffic) -> u64| counter(after).saturating_sub(counter(before));
    let each_second = |counter| (rise(counter) as f64 / elapsed.as_secs_f64()).ceil() as u64;
    Rates {
        write_bytes: each_second(|traffic| traffic.written_bytes),
        read_bytes: each_second(|traffic| traffic.read_bytes),
        heal_bytes: each_second(|traffic| traffic.healed_bytes),
        writes: each_second(|traffic| traffic.writes),
        reads: each_second(|traffic| traffic.reads),
        write_micros: rise(|traffic| traffic.write_micros) / rise(|traffic| traffic.writes).max(1),
        read_micros: rise(|traffic| traffic.read_micros) / rise(|traffic| traffic.reads).max(1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_that_leap_and_fall_back_overflow_nothing() {
        let report = |healed_bytes| {
            Arc::new(Heartbeat {
                traffic: Traffic { healed_bytes, ..Traffic::default() },
                ..Heartbeat::default()
            })
        };
        let mut pulse = ServerHealth::new(report(0), Instant::now());
        for healed_bytes in [u64::MAX, 0, u64::MAX] {
            pulse.update(report(healed_bytes), Instant::now(), &Tuning::default());
        }
        assert_eq!(pulse.healed_bytes, u64::MAX);
    }
}
