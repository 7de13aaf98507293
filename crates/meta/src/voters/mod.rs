//! Keeps the right nodes voting, and the right one leading.
//!
//! Once a second the leader compares the members with those that `choice` wants. A newcomer learns first, and
//! the voters change only when every newcomer has caught up and most of the new set answers.

mod choice;
mod fitness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use consensus::{Member, VoterId};
use cue::Cue;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::meta::{MIN_DOMAINS, Question, Verdict, Voter};
use protocol::wire;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{Leader, NotLeader, cluster};
use choice::Field;
pub use choice::{Candidate, MemberState};
pub(crate) use fitness::yield_when_unreachable;

/// How long a voter may be silent before its seat is offered to another. A restart takes less.
const GRACE: Duration = Duration::from_secs(10);
/// A member that has answered within this time is up now.
const FRESH: Duration = Duration::from_secs(1);
/// A member that lacks no more entries than this has caught up.
const NEAR: u64 = 512;
/// How long a node is passed over after no voter could be started on it.
const SHUN: Duration = Duration::from_secs(5);
/// The pause between rounds while the voters are right, and while they are changing.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(100));

/// The metadata nodes that have asked to vote, and when each last did.
#[derive(Default)]
pub(crate) struct Volunteers(Mutex<BTreeMap<String, Instant>>);

impl Volunteers {
    pub fn note(&self, address: String) {
        self.0.lock().insert(address, Instant::now());
    }

    fn current(&self) -> Vec<Voter> {
        let mut volunteers = self.0.lock();
        volunteers.retain(|_, asked| asked.elapsed() < GRACE / 2);
        volunteers.keys().map(|address| Voter { address: address.clone(), server: None }).collect()
    }
}

/// A node's reply to [`Question::Enlist`] and [`Question::Renew`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Recruit {
    pub node: Voter,
    pub id: VoterId,
    pub has_a_past: bool,
    pub has_seen_growth: bool,
}

/// The leader's care of the voters, for one tenure.
pub(crate) struct VoterReconciler {
    leader: Leader,
    volunteers: Arc<Volunteers>,
    /// When each member was first seen in this tenure.
    met: BTreeMap<VoterId, Instant>,
    /// When each address was last given up on.
    shunned: BTreeMap<String, Instant>,
    /// When this leader last asked another to take over, or took over itself.
    began: Instant,
}

impl VoterReconciler {
    pub fn new(leader: Leader, volunteers: Arc<Volunteers>) -> Self {
        Self { leader, volunteers, met: BTreeMap::new(), shunned: BTreeMap::new(), began: Instant::now() }
    }

    /// Takes one step toward the right voters, and says whether they were right already.
    pub async fn step(&mut self, candidates: Vec<Candidate>) -> Result<bool, NotLeader> {
        let members = self.leader.tenure.members();
        if let Some(moved) = members.iter().find(|member| member.has_moved && is_fresh(member)) {
            tracing::info!(voter = %moved.id, address = moved.node.address, "a voter has moved");
            self.leader.tenure.admit(moved.id, moved.node.clone()).await?;
            return Ok(false);
        }
        self.met.retain(|id, _| members.iter().any(|member| member.id == *id));
        for member in &members {
            self.met.entry(member.id).or_insert_with(Instant::now);
        }
        self.shunned.retain(|_, since| since.elapsed() < SHUN);
        let parity = self.leader.peek(cluster::most_parity)?;
        let field = Field { parity, ..self.field(&members, candidates) };
        let wanted = field.choose();
        let holders: Vec<_> = wanted.iter().filter_map(|node| self.holder(&members, node)).collect();
        let is_up = |node: &&Voter| field.is_up(node);
        let doubtful = wanted
            .iter()
            .filter(is_up)
            .filter(|node| !holders.iter().any(|it| it.node == **node && is_fresh(it)));
        if self.recruit(doubtful.collect(), &members).await? {
            return Ok(false);
        }
        let right = self.appoint(&holders, wanted.len(), &members).await?;
        self.release(&holders, &members).await?;
        if right {
            self.defer(&members, &field.volunteers).await;
        }
        Ok(right)
    }

    /// Waits until the next step is due.
    pub async fn rest(right: bool) {
        sleep(if right { PAUSES.0 } else { PAUSES.1 }).await;
    }

    fn answers(&self, member: &Member) -> bool {
        let since_met = || self.met.get(&member.id).map(Instant::elapsed).unwrap_or_default();
        member.silence.unwrap_or_else(since_met) < GRACE
    }

    fn field(&self, members: &[Member], mut candidates: Vec<Candidate>) -> Field {
        // A server that has moved answers as a voter before it registers. It must not lose its seat meanwhile.
        for candidate in &mut candidates {
            let on_server = members.iter().filter(|member| member.node.server == Some(candidate.server));
            if let Some(member) = on_server.min_by_key(|member| member.silence.unwrap_or(Duration::MAX))
                && (is_fresh(member) || candidate.standing != MemberState::Up)
            {
                candidate.address.clone_from(&member.node.address);
            }
        }
        let nodes = |votes, answers| {
            let those = members.iter().filter(move |it| it.votes == votes && self.answers(it) == answers);
            those.map(|member| member.node.clone())
        };
        Field {
            answering: nodes(true, true).chain(nodes(false, true)).collect(),
            silent: nodes(true, false).collect(),
            volunteers: self.volunteers.current(),
            candidates,
            shunned: self.shunned.keys().cloned().collect(),
            ..Field::default()
        }
    }

    /// The member that stands for a node. A node that was wiped has two for a while, one of them dead.
    fn holder<'a>(&self, members: &'a [Member], node: &Voter) -> Option<&'a Member> {
        let on_node =
            members.iter().filter(|member| member.node == *node && (member.votes || self.answers(member)));
        on_node.min_by_key(|member| (member.silence.unwrap_or(Duration::MAX), member.votes))
    }

    /// Has each node start a voter, or name the one it has, and admits those that are new or have moved.
    /// Returns whether any was.
    async fn recruit(&mut self, nodes: Vec<&Voter>, members: &[Member]) -> Result<bool, NotLeader> {
        if nodes.is_empty() {
            return Ok(false);
        }
        let question =
            if self.has_quorum_without(&nodes).await? { Question::EnlistAnew } else { Question::Enlist };
        let recruits = join_all(nodes.iter().map(|node| self.ask_for_voter(node, question.clone()))).await;
        // A group never shrinks to one voter. So a lone leader that does not know such a voter is the one that is out of date.
        let is_later = |it: &Recruit| {
            it.has_seen_growth && !members.iter().any(|member| member.id == it.id && !member.has_diverged)
        };
        if self.leader.is_alone() && recruits.iter().flatten().any(is_later) {
            return Err(self.leader.stand_down());
        }
        let ids = join_all(recruits.into_iter().map(async |recruit| self.enlist(recruit?).await)).await;
        let mut admitted = false;
        for (node, id) in nodes.into_iter().zip(ids) {
            match id {
                Some(id) if members.iter().any(|it| it.id == id && it.node == *node) => {}
                Some(id) => {
                    if members.iter().any(|it| it.id == id) {
                        tracing::info!(voter = %id, address = node.address, "a voter has moved");
                    } else {
                        tracing::info!(rare = Cue::NewVoter.text(), voter = %id, address = node.address, "sending the log to a new voter");
                    }
                    self.leader.tenure.admit(id, node.clone()).await?;
                    admitted = true;
                }
                None => drop(self.shunned.insert(node.address.clone(), Instant::now())),
            }
        }
        Ok(admitted)
    }

    /// Whether the voters on other nodes than these are a majority now. If not, a new voter could never be seated, and the only
    /// way back to a quorum is for a voter that looks damaged to recover.
    async fn has_quorum_without(&self, nodes: &[&Voter]) -> Result<bool, NotLeader> {
        let Ok(confirmed) = timeout(FRESH, self.leader.tenure.confirm()).await else { return Ok(false) };
        confirmed?;
        let voters = Vec::from_iter(self.leader.tenure.members().into_iter().filter(|it| it.votes));
        let others = voters.iter().filter(|it| is_fresh(it) && !nodes.contains(&&it.node));
        Ok(others.count() * 2 > voters.len())
    }

    /// A voter that has left the members never returns. Its vote might outrank this leader's, and its log might be from
    /// before a restore. So its node makes a new one, as it does for a member whose log has diverged.
    async fn enlist(&self, Recruit { node, id, has_a_past, .. }: Recruit) -> Option<VoterId> {
        let has_diverged =
            || self.leader.tenure.members().iter().find(|it| it.id == id).map(|it| it.has_diverged);
        if !has_a_past || has_diverged() == Some(false) {
            return Some(id);
        }
        // A leader that has been replaced would take its successor's voters for strangers.
        self.leader.confirm().await.ok()?;
        let has_diverged = match has_diverged() {
            Some(false) => return Some(id),
            member => member.is_some(),
        };
        tracing::info!(rare = Cue::VoterRenewed.text(), voter = %id, address = node.address, has_diverged, "replacing an outdated voter");
        let new = self.ask_for_voter(&node, Question::Renew { voter: id.0, has_diverged }).await?;
        (!new.has_a_past).then_some(new.id)
    }

    async fn ask_for_voter(&self, node: &Voter, question: Question) -> Option<Recruit> {
        let answer = self.leader.ask(&node.address, question).await?;
        let recruit: Recruit = wire::decode(&answer.reply).ok()?;
        (answer.verdict == Verdict::Answered && recruit.node == *node).then_some(recruit)
    }

    /// Makes `holders` the voters if that is safe, and says whether they were already.
    async fn appoint(
        &self,
        holders: &[&Member],
        seats: usize,
        members: &[Member],
    ) -> Result<bool, NotLeader> {
        let ids: BTreeSet<_> = holders.iter().map(|member| member.id).collect();
        let sitting: BTreeSet<_> =
            members.iter().filter(|member| member.votes).map(|member| member.id).collect();
        let complete = holders.len() == seats && seats >= MIN_DOMAINS && consensus::may_be_seated(seats);
        if ids == sitting && !self.leader.tenure.is_changing() {
            return Ok(complete);
        }
        let ready = holders.iter().all(|member| member.votes || has_caught_up(member));
        if complete && ready && holders.iter().filter(|member| is_fresh(member)).count() * 2 > seats {
            let addresses: Vec<_> = holders.iter().map(|member| &member.node.address).collect();
            tracing::info!(rare = Cue::VotersChanged.text(), ?addresses, "changing the voters");
            self.leader.tenure.appoint(ids).await?;
        }
        Ok(false)
    }

    /// Lets go of learners that are not wanted or do not answer.
    async fn release(&mut self, holders: &[&Member], members: &[Member]) -> Result<(), NotLeader> {
        let idle = members.iter().filter(|it| !it.votes && !holders.iter().any(|holder| holder.id == it.id));
        let mut ids = BTreeSet::new();
        for learner in idle {
            if !self.answers(learner) {
                self.shunned.insert(learner.node.address.clone(), Instant::now());
            }
            ids.insert(learner.id);
        }
        if ids.is_empty() { Ok(()) } else { self.leader.tenure.release(ids).await }
    }

    /// A storage server leads only while no metadata node can. Each hand-over stalls the service for a moment,
    /// so they are kept a few seconds apart.
    async fn defer(&mut self, members: &[Member], volunteers: &[Voter]) {
        if let Some(successor) = successor(members, volunteers).filter(|_| self.began.elapsed() >= GRACE / 5)
            && fitness::can_be_called(&self.leader, &successor.node.address).await
            && self.leader.tenure.syncs_promptly(successor.id).await
        {
            tracing::info!(
                rare = Cue::LeadHandedToAMetadataNode.text(),
                address = successor.node.address,
                "handing the lead to a metadata node"
            );
            self.began = Instant::now();
            self.leader.tenure.hand_over(successor.id).await;
        }
    }
}

/// The metadata node that should lead instead. A leader that has left the voters names nobody, for Raft is then
/// handing over already, and two candidates would depose one another.
fn successor<'a>(members: &'a [Member], volunteers: &[Voter]) -> Option<&'a Member> {
    members.iter().find(|it| it.leads && it.votes && it.node.server.is_some())?;
    let mut metadata_nodes = members.iter().filter(|it| it.votes && it.node.server.is_none());
    metadata_nodes.find(|it| has_caught_up(it) && volunteers.contains(&it.node))
}

fn is_fresh(member: &Member) -> bool {
    member.silence.is_some_and(|silence| silence < FRESH)
}

pub(crate) fn has_caught_up(member: &Member) -> bool {
    is_fresh(member) && member.lag.is_some_and(|lag| lag <= NEAR)
}

#[cfg(test)]
mod tests {
    use protocol::ServerId;

    use super::*;

    #[test]
    fn a_leader_that_has_left_the_voters_starts_no_second_hand_over() {
        let member = |id, server, leads| Member {
            id: VoterId(id),
            node: Voter { address: id.to_string(), server },
            has_moved: false,
            votes: true,
            leads,
            silence: Some(Duration::ZERO),
            lag: Some(0),
            has_diverged: false,
        };
        let (leader, heir) = (member(1, Some(ServerId(1)), true), member(2, None, false));
        let volunteers = [heir.node.clone()];
        let named = |members: &[Member]| successor(members, &volunteers).map(|it| it.id);
        assert_eq!(named(&[leader.clone(), heir.clone()]), Some(heir.id));
        assert_eq!(named(&[Member { votes: false, ..leader }, heir.clone()]), None);
        assert_eq!(named(&[heir]), None);
    }
}
