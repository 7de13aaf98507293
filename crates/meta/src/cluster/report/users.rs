//! Names the users behind the servers' load, and those that run into limits, for `status` and `top`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use protocol::cluster::Traffic;
use protocol::status::UserStatus;
use protocol::users::{LimitHit, UserLoad};
use tokio::time::Instant;

use crate::cluster::health;
use crate::cluster::snapshot::ClusterSnapshot;

/// A limit is remembered for the time from one checkpoint to the next, so that a slow one can be explained.
const LIMIT_MEMORY: Duration = Duration::from_secs(20 * 60);
const MOST_LISTED: usize = 100;
const MOST_FINDINGS: usize = 8;
/// A user who takes this much of a server's time, while another user is active too, is named in a finding.
const HEAVY_PERCENT: u64 = 40;

/// What the leader remembers about users.
#[derive(Default)]
pub struct UserHistory {
    /// The last limit that each user ran into, and when.
    hits: BTreeMap<u32, (Instant, LimitHit)>,
    /// Each user's requests to the metadata service in all, and when they were last counted.
    request_totals: Option<(Instant, BTreeMap<u32, u64>)>,
    /// The same in each second, lately.
    request_rates: BTreeMap<u32, u64>,
}

impl UserHistory {
    /// Called once a second, which is more often than a server's figures change.
    pub fn sample(&mut self, survey: &ClusterSnapshot) {
        self.hits.retain(|_, (when, _)| survey.now - *when < LIMIT_MEMORY);
        for (uid, (load, _)) in loads(survey).0 {
            self.hits.extend(load.hit.map(|hit| (uid, (survey.now, hit))));
        }
    }

    /// Takes the metadata requests' rates from their `totals`, if that is due.
    pub fn count_requests(&mut self, now: Instant, totals: impl FnOnce() -> BTreeMap<u32, u64>) {
        if self.request_totals.as_ref().is_some_and(|(when, _)| now - *when < health::RATE_WINDOW) {
            return;
        }
        let totals = totals();
        if let Some((when, before)) = &self.request_totals {
            let rate = |(uid, total): (&u32, &u64)| {
                let rise = total.saturating_sub(before.get(uid).copied().unwrap_or(0));
                (*uid, (rise as f64 / (now - *when).as_secs_f64()).ceil() as u64)
            };
            self.request_rates = totals.iter().map(rate).filter(|&(_, rate)| rate > 0).collect();
        }
        self.request_totals = Some((now, totals));
    }

    /// The users that are being refused, and then the busiest.
    pub fn list(&self, survey: &ClusterSnapshot) -> Vec<UserStatus> {
        let (mut loads, window) = loads(survey);
        for &uid in self.hits.keys().chain(self.request_rates.keys()) {
            loads.entry(uid).or_default();
        }
        let row = |(uid, (load, busy_percent)): (u32, (UserLoad, u64))| UserStatus {
            uid,
            rates: health::rates(&Traffic::default(), &load.traffic, window),
            busy_percent,
            metadata_requests: self.request_rates.get(&uid).copied().unwrap_or(0),
            refusals: (load.refusals as f64 / window.as_secs_f64()).ceil() as u64,
            file: load.file.map(|(file, _)| file),
            hit: self.hits.get(&uid).map(|&(_, hit)| hit),
        };
        let mut users: Vec<UserStatus> = loads.into_iter().map(row).collect();
        users.sort_by_key(|user| {
            let bytes = user.rates.write_bytes.saturating_add(user.rates.read_bytes);
            Reverse((user.refusals > 0, user.busy_percent, user.metadata_requests, bytes))
        });
        users.truncate(MOST_LISTED);
        users
    }

    /// A sentence for each of `users` who has run into a limit, or who crowds the others.
    pub fn findings(&self, users: &[UserStatus], now: Instant) -> Vec<String> {
        let active = users.iter().filter(|user| user.rates.writes > 0 || user.rates.reads > 0).count();
        let finding = |user: &UserStatus| {
            let UserStatus { uid, busy_percent, .. } = user;
            let (text, file) = match self.hits.get(uid) {
                Some((when, LimitHit { limit, file })) => {
                    (format!("user {uid} ran into a limit {} s ago: {limit}", (now - *when).as_secs()), *file)
                }
                None if active > 1 && *busy_percent >= HEAVY_PERCENT => {
                    (format!("user {uid} takes {busy_percent}% of a storage server's time"), user.file)
                }
                None => return None,
            };
            let place =
                file.map(|file| format!(", in file {file} (`find MOUNT -inum {file}` gives its path)"));
            Some(text + &place.unwrap_or_default())
        };
        users.iter().filter_map(finding).take(MOST_FINDINGS).collect()
    }
}

/// Each user's load over all servers and greatest share of any one, and the servers' mean measuring window.
fn loads(survey: &ClusterSnapshot) -> (BTreeMap<u32, (UserLoad, u64)>, Duration) {
    let (mut totals, mut windows) = (BTreeMap::<u32, (UserLoad, u64)>::new(), Vec::new());
    let reports = survey.pulses.keys().filter_map(|&id| survey.live(id)).map(|pulse| &*pulse.users);
    for (window, users) in reports.filter(|(_, users)| !users.is_empty()) {
        windows.push(*window);
        for (uid, load) in users {
            let (total, percent) = totals.entry(*uid).or_default();
            total.add(load);
            let share = u128::from(load.busy_micros) * 100 / window.as_micros().max(1);
            *percent = (*percent).max(share.min(100) as u64);
        }
    }
    let mean = windows.iter().sum::<Duration>().checked_div(windows.len() as u32);
    (totals, mean.unwrap_or(Duration::from_secs(1)))
}
