//! When a voter gives its leader up, and when it stands for election.
//!
//! `openraft` has one fixed lease for two purposes. A follower votes for nobody else within it, so it delays every failover.
//! And a leader refuses writes unless a majority has answered within it, so it must span two round trips of the slowest network.
//! We set it for the second purpose, and end a follower's lease early from here. Safety rests on neither lease.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::machine::Raft;
use crate::network::Network;
use crate::types::{Silence, Vote};

pub(crate) const HEARTBEAT_PERIOD: Duration = Duration::from_millis(300);
/// On a quick network, a follower refuses other candidates until its leader has been silent for this long.
const FOLLOWER_LEASE: Duration = Duration::from_millis(1200);
/// It then stands after a random time in this range, and again after each such time.
const CAMPAIGN_DELAY_MILLIS: std::ops::Range<u64> = 700..1200;
/// It waits this much longer if it has met a voter with a better log, so that that one can win.
const OUTRANKED_DELAY: Duration = Duration::from_millis(2400);
/// A pre-vote, a vote and a poll.
const ROUND_TRIPS_PER_ELECTION: u32 = 3;
const TICK: Duration = Duration::from_millis(250);

pub(crate) struct ElectionTimer {
    raft: Raft,
    network: Network,
    /// Which leader last called and when, or when this run began.
    heard: Mutex<(Option<Vote>, Instant)>,
}

impl ElectionTimer {
    pub fn new(raft: Raft, network: Network) -> Self {
        Self { raft, network, heard: Mutex::new((None, Instant::now())) }
    }

    /// Notes a call from the leader that won `vote`. It sends a heartbeat only once the last has been answered, so on a slow
    /// network they come a round trip apart.
    pub fn hear(&self, vote: Vote) {
        if vote.leader_id < self.vote().leader_id {
            return;
        }
        let (leader, at) = std::mem::replace(&mut *self.heard.lock(), (Some(vote), Instant::now()));
        if leader == Some(vote) {
            self.network
                .round_trips
                .record(vote.leader_id.node_id, at.elapsed().saturating_sub(HEARTBEAT_PERIOD));
        }
    }

    /// Frees Raft to vote for another, unless this voter's leader has called of late. Returns whether it did.
    pub async fn release_if_silent(&self) -> Result<bool, Silence> {
        let vote = self.vote();
        let Some(lease_end) = self.lease_end(vote) else { return Ok(true) };
        if Instant::now() < lease_end {
            return Ok(false);
        }
        // News of a hand-over to any other voter ends the lease, and does nothing else.
        let release = TransferLeaderRequest::new(vote, vote.leader_id.node_id, None);
        Ok(self.raft.handle_transfer_leader(release).await.map_err(Silence::failed)?.is_ok())
    }

    /// Stands for election whenever it is time to, until Raft stops.
    pub async fn run(&self) -> Result<Infallible, Silence> {
        loop {
            self.await_turn().await;
            if self.release_if_silent().await? {
                self.network.is_outranked.store(false, Relaxed);
                self.raft.trigger().elect(true).await.map_err(Silence::failed)?;
            }
        }
    }

    async fn await_turn(&self) {
        let (least, most) = (CAMPAIGN_DELAY_MILLIS.start, CAMPAIGN_DELAY_MILLIS.end);
        let delay = Duration::from_millis(least + self.network.host.random() % (most - least));
        let (mut vote, mut since) = (self.vote(), Instant::now());
        loop {
            let leads = self.raft.server_metrics().borrow_watched().state == ServerState::Leader;
            if std::mem::replace(&mut vote, self.vote()) != vote || leads {
                since = Instant::now();
            }
            let yielding = OUTRANKED_DELAY * u32::from(self.network.is_outranked.load(Relaxed));
            let election_end =
                since + yielding + self.network.round_trips.slowest() * ROUND_TRIPS_PER_ELECTION;
            let turn = self.lease_end(vote).map_or(election_end, |end| end.max(election_end)) + delay;
            match turn.saturating_duration_since(Instant::now()) {
                Duration::ZERO => return,
                left => sleep(left.min(TICK)).await,
            }
        }
    }

    /// None if this voter follows nobody.
    fn lease_end(&self, vote: Vote) -> Option<Instant> {
        let follows = vote.committed && vote.leader_id.node_id != self.network.id;
        follows.then(|| self.heard.lock().1 + FOLLOWER_LEASE + self.network.round_trips.slowest())
    }

    fn vote(&self) -> Vote {
        self.raft.server_metrics().borrow_watched().vote
    }
}
