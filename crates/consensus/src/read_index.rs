//! The short way for a leader to show that it still leads: it asks the quickest majority for their votes.
//!
//! A voter stores a vote before it acts on it. So if a majority still hold this leader's, no other had been
//! elected when they were asked. Raft's read-index shows the same, but disturbs every voter, and passes through
//! the core task of each. It remains the judge whenever a muster falls short.
//!
//! Most voters are storage servers too. So the same messages can show that some [`Witnesses`] follow this history.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use engine::Engine;
use futures::TryFutureExt;
use futures::future::join_all;
use protocol::history::Stamp;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use crate::messages::Body;
use crate::network::Network;
use crate::summary::Summary;
use crate::types::{Vote, VoterId};

/// How long a voter has to answer. This is what one read loses to a voter that has just frozen.
const PATIENCE: Duration = Duration::from_millis(20);
/// After a muster has fallen short none is tried for this long, so a slow network is not waited for twice.
const REST: Duration = Duration::from_secs(1);

/// A voter's reply.
#[derive(Serialize, Deserialize)]
pub(crate) struct Allegiance {
    pub vote: Option<Vote>,
    pub stamp: Option<Stamp>,
}

/// The storage servers that a muster must also hear. It then asks only voters that are among them.
pub struct Witnesses<'a> {
    /// How many must agree.
    pub needed: usize,
    /// Whether the node at an address is one.
    pub includes: &'a (dyn Fn(&str) -> bool + Sync),
    /// Whether one that has this stamp agrees.
    pub agrees: &'a (dyn Fn(Option<Stamp>) -> bool + Sync),
}

impl Witnesses<'_> {
    pub(crate) const NONE: Self = Self { needed: 0, includes: &|_| true, agrees: &|_| true };
}

pub(crate) struct Muster {
    pub network: Network,
    engine: Engine,
    vote: Vote,
    begun: AtomicU64,
    /// The number of the last that succeeded. All who wait hear at once, and not as the turn passes down the line.
    proved: watch::Sender<u64>,
    /// Holding it is the turn to make the next.
    history: Mutex<History>,
}

struct History {
    resting_until: Instant,
    /// How long each voter took when it was last asked.
    delays: BTreeMap<VoterId, Duration>,
}

impl Muster {
    /// For the leader that won `vote`.
    pub fn new(network: Network, engine: Engine, vote: Vote) -> Self {
        let history = History { resting_until: Instant::now(), delays: BTreeMap::new() };
        Self {
            network,
            engine,
            vote,
            begun: AtomicU64::new(0),
            proved: watch::Sender::new(0),
            history: Mutex::new(history),
        }
    }

    /// Whether this node led when the call began. False only means that it has not been shown.
    ///
    /// Callers share a muster, but only one that began after they asked. So all must need the same witnesses.
    pub async fn proves_lead(&self, witnesses: &Witnesses<'_>) -> bool {
        let too_early = self.begun.load(SeqCst);
        let mut proved = self.proved.subscribe();
        let mut history = tokio::select! {
            biased;
            Ok(()) = proved.wait_for(|&number| number > too_early).map_ok(drop) => return true,
            history = self.history.lock() => history,
        };
        if history.resting_until <= Instant::now() {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            if self.call_majority(witnesses, &mut history.delays).await {
                self.proved.send_replace(number);
            } else {
                history.resting_until = Instant::now() + REST;
            }
        }
        *self.proved.borrow() > too_early
    }

    async fn call_majority(
        &self,
        witnesses: &Witnesses<'_>,
        delays: &mut BTreeMap<VoterId, Duration>,
    ) -> bool {
        let Ok(own) = Summary::of(&self.engine.lock()) else { return false };
        let (leader, members) = (self.vote.leader_id.node_id, &own.membership);
        let [voters] = members.get_joint_config().as_slice() else { return false };
        if !self.is_loyal(own.vote) || !voters.contains(&leader) {
            return false;
        }
        let mut others: Vec<_> =
            members.nodes().filter(|(id, _)| **id != leader && voters.contains(id)).collect();
        others.retain(|&(&id, node)| (witnesses.includes)(&self.network.locate(id, &node.address)));
        let needed = witnesses.needed.max(voters.len() / 2);
        if others.len() < needed {
            return false;
        }
        others.sort_by_key(|(id, _)| delays.get(id).copied());
        let calls =
            others.into_iter().take(needed).map(|(&id, node)| self.call(id, &node.address, witnesses));
        let answers = join_all(calls).await;
        delays.extend(answers.iter().map(|&(id, delay)| (id, delay.unwrap_or(PATIENCE))));
        answers.iter().all(|(_, delay)| delay.is_some())
    }

    /// How long a voter took to show that it holds this leader's vote, if it did.
    async fn call(
        &self,
        id: VoterId,
        address: &str,
        witnesses: &Witnesses<'_>,
    ) -> (VoterId, Option<Duration>) {
        let (peer, began) = (self.network.peer(id, address), Instant::now());
        let agrees = |it: &Allegiance| self.is_loyal(it.vote) && (witnesses.agrees)(it.stamp);
        let answer = peer.ask(Body::Muster, PATIENCE, agrees).await;
        (id, answer.ok().map(|_| began.elapsed()))
    }

    fn is_loyal(&self, vote: Option<Vote>) -> bool {
        vote.is_some_and(|vote| vote.leader_id == self.vote.leader_id)
    }
}
