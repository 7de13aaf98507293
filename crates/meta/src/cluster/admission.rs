//! Lets the metadata grow only while the voters have room for it. A voter with a full disk could not record a delete.
//!
//! The leader asks the voters for their room once a second, and spends it as a budget. A change that finds the budget
//! spent has them asked again, so it is refused only on fresh word, and no burst can outrun the reports.
//!
//! A voter that does not answer is left out, and so is one storage server whose vote is about to go to a server with
//! room. Otherwise one disk that a neighbour had filled would stop every create in the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use cue::Cue;
use engine::RowRoom;
use parking_lot::Mutex;
use protocol::ServerId;
use protocol::meta::MIN_DOMAINS;
use protocol::meta::Voter;
use tokio::time::{Instant, sleep};

use super::Service;
use super::tables::Server;
use crate::NotLeader;
use crate::cluster::snapshot::ClusterSnapshot;

const POLL_PERIOD: Duration = Duration::from_secs(1);
/// If it is only earlier changes, not yet in the voters' indexes, that may leave no room for a change, then it asks
/// again at this interval and for this long. A checkpoint comes within two seconds.
const RETRY: Duration = Duration::from_millis(50);
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);

/// A command's bytes take at most about this many times their size: they are in Raft's log and in a table, and the
/// engine writes each of those to several files.
const COPIES: u64 = 12;
/// What a new name or inode takes besides.
const OVERHEAD_BYTES: u64 = 2 << 10;
/// A voter with less room than this cannot take the largest extended attribute, and is *short* of room.
const SHORT_BYTES: u64 = COPIES * (65 << 10);
/// A server that is less full than this, in percent, is fit to take a vote from one that is full.
const ROOMY_PERCENT: u64 = 80;

/// How badly a change is needed on a full disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// It makes a name or an attribute.
    Refusable,
    /// It opens a file, beside many others.
    Passing,
}

#[derive(Default)]
pub struct Admission {
    budget: Mutex<Budget>,
    /// Held while the voters are asked.
    polling: tokio::sync::Mutex<()>,
}

/// The sums are running totals of cost, in bytes.
#[derive(Default)]
struct Budget {
    admitted: u64,
    /// The part of `admitted` whose commands have been applied, or given up.
    finished: u64,
    /// How far `admitted` may go, for each [`Need`].
    limit: [u64; 2],
    /// The room of the voters that count, likewise.
    rooms: Vec<(Voter, [RowRoom; 2])>,
    polls_begun: u64,
    polls_ended: u64,
    short: Vec<Voter>,
}

/// Room for one change. It must be kept until the change has been applied.
pub struct Grant<'a> {
    admission: &'a Admission,
    cost: u64,
}

impl Drop for Grant<'_> {
    fn drop(&mut self) {
        self.admission.budget.lock().finished += self.cost;
    }
}

impl Admission {
    fn try_admit(&self, cost: u64, need: Need) -> Option<Grant<'_>> {
        let mut budget = self.budget.lock();
        (budget.admitted + cost <= budget.limit[need as usize]).then(|| {
            budget.admitted += cost;
            Grant { admission: self, cost }
        })
    }

    /// The voters that have no room for a change, even once the earlier ones are in their indexes.
    pub(super) fn voters_without_room(&self, cost: u64, need: Need) -> Vec<(Option<ServerId>, RowRoom)> {
        let budget = self.budget.lock();
        let rooms = budget.rooms.iter().map(|(voter, rooms)| (voter.server, rooms[need as usize]));
        rooms.filter(|(_, room)| room.most < cost).collect()
    }

    /// The voters that were short of room when they were last asked.
    pub fn short_voters(&self) -> Vec<Voter> {
        self.budget.lock().short.clone()
    }
}

/// The most of a voter's disk that a command of so many bytes takes.
pub(super) fn cost_of(bytes: usize) -> u64 {
    bytes as u64 * COPIES + OVERHEAD_BYTES
}

impl Service {
    /// Whether no voter was short of room when they were last asked.
    pub fn have_voters_room(&self) -> bool {
        self.admission.short_voters().is_empty()
    }

    /// Sets room aside for a command of this many bytes, if the voters have it.
    pub async fn admit(&self, bytes: usize, need: Need) -> Result<Option<Grant<'_>>, NotLeader> {
        let (admission, cost) = (&self.admission, cost_of(bytes));
        if let Some(grant) = admission.try_admit(cost, need) {
            return Ok(Some(grant));
        }
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            self.poll_voters().await?;
            let grant = admission.try_admit(cost, need);
            if grant.is_some()
                || !admission.voters_without_room(cost, need).is_empty()
                || Instant::now() >= deadline
            {
                return Ok(grant);
            }
            sleep(RETRY).await;
        }
    }

    pub(super) async fn watch_voters_room(&self) -> Result<(), NotLeader> {
        loop {
            self.poll_voters().await?;
            sleep(POLL_PERIOD).await;
        }
    }

    /// Sets the budget from what the voters say after this call begins. Callers that wait together share one poll.
    async fn poll_voters(&self) -> Result<(), NotLeader> {
        let too_early = self.admission.budget.lock().polls_begun;
        let _turn = self.admission.polling.lock().await;
        let (number, finished) = {
            let mut budget = self.admission.budget.lock();
            if budget.polls_ended > too_early {
                return Ok(());
            }
            budget.polls_begun += 1;
            (budget.polls_begun, budget.finished)
        };
        let mut rooms = self.leader.tenure.headroom().await;
        rooms.sort_by_key(|(_, [room, _])| room.most);
        let short: Vec<_> =
            rooms.iter().filter(|(_, [room, _])| room.most < SHORT_BYTES).map(|it| it.0.clone()).collect();
        let is_excused = match short.first().and_then(|voter| voter.server) {
            Some(server) => self.can_move_vote(&self.survey()?, server),
            None => false,
        };
        rooms.drain(..usize::from(is_excused));
        let room =
            [0, 1].map(|need| rooms.iter().map(|(_, room)| room[need].least).min().unwrap_or(u64::MAX));

        let mut budget = self.admission.budget.lock();
        for voter in short.iter().filter(|voter| !budget.short.contains(voter)) {
            tracing::warn!(
                rare = Cue::VoterShortOfRoom.text(),
                address = voter.address,
                "a voter has no room for more metadata"
            );
        }
        (budget.limit, budget.rooms) = (room.map(|room| finished.saturating_add(room)), rooms);
        (budget.short, budget.polls_ended) = (short, number);
        Ok(())
    }

    /// Whether a server should not vote, because its disk is full and enough other servers have room.
    pub(super) fn is_too_full_to_vote(&self, survey: &ClusterSnapshot, server: ServerId) -> bool {
        let is_full = survey.live(server).is_some_and(|pulse| pulse.report.space.free == 0)
            || self.admission.budget.lock().short.iter().any(|voter| voter.server == Some(server));
        is_full && self.can_move_vote(survey, server)
    }

    fn can_move_vote(&self, survey: &ClusterSnapshot, from: ServerId) -> bool {
        let has_room = |server: &&Server| {
            let space = survey.live(server.id).map(|pulse| pulse.report.space);
            server.id != from
                && space.is_some_and(|space| space.free > 0 && space.percent_full() < ROOMY_PERCENT)
        };
        let domains: BTreeSet<_> = survey.serving().filter(has_room).map(|server| &server.domain).collect();
        // The voters beyond the least number can be done without.
        let voters = self.leader.voters();
        let metadata_nodes = voters.iter().filter(|voter| voter.server.is_none()).count();
        domains.len() >= (voters.len() - metadata_nodes).min(metadata_nodes.max(1) + MIN_DOMAINS)
    }
}
