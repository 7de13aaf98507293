//! Keeps the leader on the file system's clock: see [`protocol::file_time`]. It dates every change to an inode, and a
//! `ctime` in the future would hide those of later writes.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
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
        let (began, given) = (Instant::now(), self.leader.now());
        let ask = |seat| self.servers.ask(group, seat, ReadClock, Bytes::new());
        let answers = FuturesUnordered::from_iter(group.code.seats().map(ask));
        let clocks = answers.filter_map(|answer| ready(answer.ok().map(|(clock, _)| clock.wall)));
        let mut readings: Vec<Timestamp> = clocks.take(READINGS).collect().await;
        if self.leader.clock().correct(given, began.elapsed(), &mut readings, self.leader.host().wall_nanos())
        {
            tracing::warn!(
                "this node's clock differs from the storage servers', so it dates files by theirs"
            );
        }
        readings.len() == READINGS
    }
}
