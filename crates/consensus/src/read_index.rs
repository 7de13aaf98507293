//! The short way for a leader to show that it still leads: it asks the quickest majority for their votes.
//!
//! A voter stores a vote before it acts on it. So if a majority still hold this leader's, no other had been
//! elected when they were asked. Raft's read-index shows the same, but disturbs every voter, and passes through
//! the core task of each. It remains the judge whenever a muster falls short.
//!
//! Most voters are storage servers too. So the same messages can show that some [`Witnesses`] follow this history.

use std::collections::BTreeMap;
use std::time::Duration;

use engine::Engine;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use protocol::history::Stamp;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::messages::Body;
use crate::network::{Network, PATIENCE};
use crate::shared_rounds::SharedRounds;
use crate::summary::Summary;
use crate::types::{Vote, VoterId};

/// After this long the other voters are asked too. It is what one read loses to a voter that has just frozen.
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// After a muster has fallen short none is tried for this long, so silent voters are not waited for twice.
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
    rounds: SharedRounds,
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
        Self { network, engine, vote, rounds: SharedRounds::overlapping(), history: Mutex::new(history) }
    }

    /// Whether this node led when the call began. False only means that it has not been shown.
    ///
    /// Callers share a muster, but only one that began after they asked. So all must need the same witnesses.
    pub async fn proves_lead(&self, witnesses: &Witnesses<'_>) -> bool {
        let is_resting = || self.history.lock().resting_until > Instant::now();
        let muster = async {
            if is_resting() {
                return false;
            }
            let has_majority = Box::pin(self.call_majority(witnesses)).await;
            if !has_majority {
                self.history.lock().resting_until = Instant::now() + REST;
            }
            has_majority
        };
        !is_resting() && self.rounds.share(muster, |&passed| passed).await.unwrap_or(true)
    }

    async fn call_majority(&self, witnesses: &Witnesses<'_>) -> bool {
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
        {
            let delays = &self.history.lock().delays;
            others.sort_by_key(|(id, _)| delays.get(id).copied());
        }
        let call = |place: usize| self.call(*others[place].0, &others[place].1.address, witnesses);
        let (mut calls, mut loyal) = (FuturesUnordered::from_iter((0..needed).map(call)), 0);
        let hedge_at = Instant::now() + HEDGE_AFTER;
        while loyal < needed
            && let Ok(Some(true)) = timeout_at(hedge_at, calls.next()).await
        {
            loyal += 1;
        }
        if loyal < needed && witnesses.needed == 0 {
            calls.extend((needed..others.len()).map(call));
        }
        while loyal < needed
            && let Some(is_loyal) = calls.next().await
        {
            loyal += usize::from(is_loyal);
        }
        loyal == needed
    }

    /// Whether a voter shows that it holds this leader's vote.
    async fn call(&self, id: VoterId, address: &str, witnesses: &Witnesses<'_>) -> bool {
        let (peer, began) = (self.network.peer(id, address), Instant::now());
        // Nothing is quicker than a majority of all voters, so a slow one is waited for. Too few witnesses may be up, though,
        // and the caller can then ask storage servers that do not vote.
        let patience = if witnesses.needed == 0 { PATIENCE } else { HEDGE_AFTER };
        // This stands if the voter is silent, or the muster ends without it.
        self.history.lock().delays.insert(id, patience);
        let agrees = |it: &Allegiance| self.is_loyal(it.vote) && (witnesses.agrees)(it.stamp);
        let is_loyal = peer.ask(Body::Muster, patience, agrees).await.is_ok();
        if is_loyal {
            self.history.lock().delays.insert(id, began.elapsed());
        }
        is_loyal
    }

    fn is_loyal(&self, vote: Option<Vote>) -> bool {
        vote.is_some_and(|vote| vote.leader_id == self.vote.leader_id)
    }
}
