//! Keeps the leader on the file system's clock: see [`protocol::file_time`]. It dates every change to an inode, and a
//! `ctime` in the future would hide those of later writes.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Host;
use parking_lot::Mutex;
use protocol::file_time::Clock;
use protocol::store::ReadClock;
use protocol::{Group, Timestamp};
use tokio::time::{Instant, sleep, timeout};

use super::Service;
use crate::NotLeader;

/// The pause after a comparison, and after an attempt that too few servers answered.
const CHECK_PERIOD: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(250);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The fewest that outvote one wrong clock.
const READINGS: usize = 3;
/// A wall clock that has moved this much further than the uptime has been set.
const STEP_MIN: Duration = Duration::from_secs(1);

/// The file system's clock on a node that may lead.
///
/// It ignores a step of the node's wall clock until the servers' clocks have been read again. Otherwise one wrong step would at
/// once end every maintenance, quota grace and stay in the trash.
#[derive(Default)]
pub struct LeaderClock {
    corrected: Clock,
    /// The time at the last comparison, and the uptime then.
    compared: Mutex<Option<(Timestamp, Duration)>>,
}

impl LeaderClock {
    pub fn now(&self, host: &Host) -> Timestamp {
        let by_wall = self.corrected.now(host.wall_nanos());
        let Some((then, uptime)) = *self.compared.lock() else { return by_wall };
        let by_uptime = Timestamp(then.0.saturating_add((host.uptime() - uptime).as_nanos() as u64));
        if Duration::from_nanos(by_wall.0.abs_diff(by_uptime.0)) < STEP_MIN { by_wall } else { by_uptime }
    }

    /// Takes in the servers' `readings`, all of which were made in the last `elapsed`. Returns whether they contradict it.
    fn compare(&self, host: &Host, elapsed: Duration, readings: &mut [Timestamp]) -> bool {
        let (wall, uptime) = (host.wall_nanos(), host.uptime());
        let given = self.corrected.now(wall.saturating_sub(elapsed.as_nanos() as u64));
        let is_wrong = self.corrected.correct(given, elapsed, readings, wall);
        if is_wrong || readings.len() == READINGS {
            *self.compared.lock() = Some((self.corrected.now(wall), uptime));
        }
        is_wrong
    }
}

impl Service {
    /// Compares clocks with the members of one group after another.
    pub(super) async fn keep_clock(&self) -> Result<(), NotLeader> {
        for round in 0.. {
            let roster = self.roster()?;
            let has_compared = match roster.groups.get(round % roster.groups.len().max(1)) {
                Some(group) => timeout(ANSWER_TIMEOUT, self.compare_clocks(group)).await == Ok(true),
                None => false,
            };
            sleep(if has_compared { CHECK_PERIOD } else { RETRY }).await;
        }
        Ok(())
    }

    async fn compare_clocks(&self, group: &Group) -> bool {
        self.servers.learn(group.clone());
        let began = Instant::now();
        let ask = |seat| self.servers.ask(group, seat, ReadClock, Bytes::new());
        let answers = FuturesUnordered::from_iter(group.code.seats().map(ask));
        let clocks = answers.filter_map(|answer| ready(answer.ok().map(|(clock, _)| clock.wall)));
        let mut readings: Vec<Timestamp> = clocks.take(READINGS).collect().await;
        if self.leader.context.clock.compare(self.leader.host(), began.elapsed(), &mut readings) {
            tracing::warn!(
                "this node's clock differs from the storage servers', so it dates files by theirs"
            );
        }
        readings.len() == READINGS
    }
}
