//! The rule for a voter that restarts. Its disk may be old, so it may have forgotten votes that it gave and
//! entries that it acknowledged.
//!
//! Whatever it helped to decide, a majority took part in, and a majority plus one of the voters always
//! includes another member of that majority. So it asks that many what they know. Until they have answered it
//! takes no part in Raft at all: even to acknowledge an entry might give a deposed leader a majority. Then it
//! adopts the highest term that it saw, and until its own log is as good as the best that it saw, it neither
//! stands for election nor votes for a worse one.
//!
//! A leader that does not answer may still hold an acknowledgement which the voter has forgotten, and could count it
//! toward a majority later. So the witnesses are then asked again, and first promise to take no more entries from it.
//! A silent candidate may likewise hold a forgotten vote, so unless all answer, the voter first lets any such candidacy run out.
//!
//! If only a bare majority answers, it settles for that after a long wait. That is safe unless its disk did go
//! back and the silent voters alone knew better.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::OnceLock;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use vault::Tables;

use crate::log;
use crate::network::{Body, CANDIDACY, Network};
use crate::scrutiny::{NEVER, is_reachable};
use crate::tables::{APPLIED, FENCES, LOG, MEMBERSHIP, VOTE};
use crate::types::{LogId, Membership, Vote, VoterId};

/// How long the others have to answer in one round.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// The least and the greatest pause between rounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(500));
/// More than there are ever voters and learners.
const MAX_CALLERS: usize = 16;

/// What one voter's disk says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// The latest membership in its log, committed or not.
    pub membership: Membership,
}

impl Testimony {
    pub fn of(tables: &Tables) -> Result<Self, vault::Error> {
        let applied = tables.get(APPLIED, &())?;
        let mut membership = tables.get(MEMBERSHIP, &())?.unwrap_or_default();
        for row in tables.range(LOG, applied.map_or(0, |applied| applied.index + 1)..) {
            let (_, entry) = row?;
            if let EntryPayload::Membership(voters) = entry.payload {
                membership = Membership::new(Some(entry.log_id), voters);
            }
        }
        Ok(Self { vote: tables.get(VOTE, &())?, last: log::last_id(tables)?.max(applied), membership })
    }

    fn is_credible(&self) -> bool {
        self.vote.as_ref().is_none_or(is_reachable)
    }
}

/// A promise to acknowledge no more entries from these voters, as leaders of this term or an earlier one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Fence {
    silent: BTreeSet<VoterId>,
    term: u64,
}

impl Fence {
    pub fn is_credible(&self) -> bool {
        self.silent.len() <= MAX_CALLERS && self.term < NEVER
    }

    pub fn raise(&self, tables: &mut Tables) -> Result<(), vault::Error> {
        for voter in &self.silent {
            let term = tables.get(FENCES, &voter.0)?.unwrap_or_default().max(self.term);
            tables.put(FENCES, &voter.0, &term);
        }
        Ok(())
    }

    /// Whether any that has been raised shuts out the leader that won `vote`.
    pub fn bars(tables: &Tables, vote: &Vote) -> Result<bool, vault::Error> {
        Ok(tables.get(FENCES, &vote.leader_id.node_id.0)? >= Some(vote.leader_id.term))
    }
}

/// What one round of asking has brought in, the asker's own testimony included.
#[derive(Debug)]
pub(crate) struct Findings(BTreeMap<VoterId, Testimony>);

impl Findings {
    fn best(&self) -> Option<&Testimony> {
        self.0.values().max_by_key(|testimony| testimony.last)
    }

    /// The end of the best log among the voters. What only a learner has was never committed, and a learner
    /// cannot stand, so to wait for a log as good as its own could be to wait for ever.
    pub fn best_log(&self) -> Option<LogId> {
        self.best()?.membership.voter_ids().filter_map(|id| self.0.get(&id)?.last).max()
    }

    /// The highest vote, as a promise to that candidate rather than as news that it won.
    pub fn highest_vote(&self) -> Option<Vote> {
        let leader_id = self.0.values().filter_map(|testimony| Some(testimony.vote?.leader_id)).max()?;
        Some(Vote { leader_id, committed: false })
    }

    /// Whether the highest vote is for one that has answered.
    fn has_leader(&self) -> bool {
        self.highest_vote().is_none_or(|vote| self.0.contains_key(&vote.leader_id.node_id))
    }

    /// Whether no silent voter could get an entry past the witnesses: all hold one vote, and it is for one of them.
    fn is_conclusive(&self, asker: VoterId) -> bool {
        let highest = self.highest_vote().map(|vote| vote.leader_id);
        let mut witnesses = self.0.iter().filter(|(id, _)| **id != asker);
        self.has_leader() && witnesses.all(|(_, it)| it.vote.map(|vote| vote.leader_id) == highest)
    }

    fn has_everyone(&self) -> bool {
        self.has_majority_plus(1) && self.silent_voters().is_empty()
    }

    fn silent_voters(&self) -> BTreeSet<VoterId> {
        let named = self.0.values().flat_map(|testimony| testimony.membership.voter_ids());
        named.filter(|id| !self.0.contains_key(id)).take(MAX_CALLERS).collect()
    }

    /// Whether a majority and `extra` more have answered, or all if there are fewer, among the voters that
    /// the best log names. While those are changing, that must hold of both the old and the new.
    fn has_majority_plus(&self, extra: usize) -> bool {
        let Some(best) = self.best() else { return false };
        let sets = best.membership.membership().get_joint_config();
        !sets.is_empty()
            && sets.iter().all(|voters| {
                let answered = voters.iter().filter(|id| self.0.contains_key(id)).count();
                answered >= voters.len().min(voters.len() / 2 + 1 + extra)
            })
    }
}

/// A voter's doubt about its own disk.
pub(crate) struct Inquiry {
    id: VoterId,
    network: Network,
    began: Instant,
    /// From when a bare majority will do.
    lenient_from: Instant,
    /// The highest term that it first heard of. No leader of a later one has a forgotten acknowledgement.
    last_term: OnceLock<u64>,
    /// The last few to call this voter, for any purpose. They may be the only leads to voters that this disk has
    /// never heard of, and there may be no leader among them until this one votes.
    callers: Mutex<VecDeque<(VoterId, String)>>,
}

impl Inquiry {
    pub fn new(id: VoterId, network: Network, bare_majority_wait: Duration) -> Self {
        let began = Instant::now();
        let lenient_from = began + bare_majority_wait;
        Self { id, network, began, lenient_from, last_term: OnceLock::new(), callers: Mutex::default() }
    }

    pub fn called_by(&self, id: VoterId, address: String) {
        let mut callers = self.callers.lock();
        callers.retain(|(earlier, _)| *earlier != id);
        callers.push_front((id, address));
        callers.truncate(MAX_CALLERS);
    }

    /// Finds out what this voter may have helped to commit, or may yet be counted toward.
    pub async fn conduct(&self, own: Testimony) -> Findings {
        let mut findings = match timeout_at(self.began + CANDIDACY, self.ask_all(&own)).await {
            Ok(findings) => findings,
            Err(_) => self.ask_enough(&own, None).await,
        };
        let term = *self.last_term.get_or_init(|| findings.highest_vote().map_or(0, |it| it.leader_id.term));
        let fence = Fence { silent: findings.silent_voters(), term };
        if !findings.is_conclusive(self.id) && !fence.silent.is_empty() {
            tracing::debug!(rare = "silent voters fenced", voter = %self.id, term);
            findings.0.extend(self.ask_enough(&own, Some(&fence)).await.0);
        }
        findings
    }

    async fn ask_all(&self, own: &Testimony) -> Findings {
        loop {
            let findings = self.round(own.clone(), None, Findings::has_everyone).await;
            if findings.has_everyone() {
                return findings;
            }
            sleep(PAUSES.0).await;
        }
    }

    /// Asks the others until enough have answered in one round.
    async fn ask_enough(&self, own: &Testimony, fence: Option<&Fence>) -> Findings {
        // A leader that is merely the last to answer must not be fenced.
        let is_enough = |it: &Findings| it.has_majority_plus(1) && (fence.is_some() || it.has_leader());
        let mut pause = PAUSES.0;
        loop {
            let findings = self.round(own.clone(), fence, is_enough).await;
            if findings.has_majority_plus(1) {
                return findings;
            }
            if Instant::now() >= self.lenient_from && findings.has_majority_plus(0) {
                tracing::debug!(rare = "bare majority", voter = %self.id);
                return findings;
            }
            sleep(pause).await;
            pause = PAUSES.1.min(pause * 3 / 2);
        }
    }

    async fn round(
        &self,
        own: Testimony,
        fence: Option<&Fence>,
        is_enough: impl Fn(&Findings) -> bool,
    ) -> Findings {
        let mut findings = Findings(BTreeMap::new());
        let mut leads: Vec<_> = self.callers.lock().iter().cloned().collect();
        let mut asked = vec![self.id];
        let mut calls = FuturesUnordered::new();
        let mut answer = Some((self.id, Ok(own)));
        while let Some((id, testimony)) = answer {
            if let Ok(testimony) = testimony {
                leads.extend(testimony.membership.nodes().map(|(id, voter)| (*id, voter.address.clone())));
                findings.0.insert(id, testimony);
            }
            if is_enough(&findings) {
                break;
            }
            for (id, address) in leads.drain(..) {
                if !asked.contains(&id) {
                    asked.push(id);
                    let peer = self.network.peer(id, &address);
                    let body = fence.cloned().map_or(Body::Inquire, Body::Fence);
                    calls.push(async move { (id, peer.ask(body, PATIENCE, Testimony::is_credible).await) });
                }
            }
            answer = calls.next().await;
        }
        findings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn testimony(term: u64, index: u64, sets: &[&[u64]]) -> Testimony {
        let vote = Vote::new_committed(term, VoterId(1));
        let last = Some(LogId::new(vote.leader_id, index));
        let sets = sets.iter().map(|set| set.iter().copied().map(VoterId).collect::<BTreeSet<_>>()).collect();
        let membership = Membership::new(last, openraft::Membership::new_with_defaults(sets, []));
        Testimony { vote: Some(vote), last, membership }
    }

    fn findings(ids: &[u64], testimony: &Testimony) -> Findings {
        Findings(ids.iter().map(|&id| (VoterId(id), testimony.clone())).collect())
    }

    #[test]
    fn four_of_five_are_enough_and_three_are_a_bare_majority() {
        let five = testimony(1, 1, &[&[1, 2, 3, 4, 5]]);
        assert!(findings(&[1, 2, 3, 4], &five).has_majority_plus(1));
        assert!(!findings(&[1, 2, 3, 9], &five).has_majority_plus(1));
        assert!(findings(&[1, 2, 3], &five).has_majority_plus(0));
        assert!(!findings(&[1, 2], &five).has_majority_plus(0));
    }

    #[test]
    fn a_learners_longer_log_holds_up_no_election() {
        let voters = testimony(1, 5, &[&[1, 2, 3]]);
        let mut found = findings(&[1, 2, 3], &voters);
        found.0.insert(VoterId(9), testimony(1, 6, &[&[1, 2, 3]]));
        assert_eq!(found.best_log(), voters.last);
    }

    #[test]
    fn both_sides_of_a_change_must_answer() {
        let joint = testimony(1, 1, &[&[1, 2, 3], &[1, 2, 4]]);
        assert!(!findings(&[1, 2, 3], &joint).has_majority_plus(1));
        assert!(findings(&[1, 2, 3, 4], &joint).has_majority_plus(1));
    }

    #[test]
    fn the_voters_that_count_are_those_of_the_best_log() {
        let mut found = findings(&[1, 2], &testimony(1, 9, &[&[1, 2, 3]]));
        let newer = testimony(2, 5, &[&[3, 4, 5]]);
        found.0.insert(VoterId(3), newer.clone());
        assert!(!found.has_majority_plus(0));
        assert_eq!(found.best_log(), newer.last);
        assert_eq!(found.highest_vote(), Some(Vote::new(2, VoterId(1))));
    }
}
