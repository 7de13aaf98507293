//! The leader's view of the voters, and its means of changing them. Who should vote is decided elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EntryPayload, Instant, Precondition, RaftMetrics};
use protocol::meta::Voter;
use protocol::{Sabotage, sabotaged};

use crate::types::{Membership, Types, VoterId};
use crate::{Leadership, NotLeader};

/// A voter that has answered within this time has answered the last heartbeat.
const AWAKE: Duration = Duration::from_millis(500);
/// How long a successor may take to sync the end of the log.
const PROMPT_SYNC: Duration = Duration::from_millis(100);

/// Whether so many voters may be seated together. With an odd number, one old disk could lose a committed entry.
pub fn may_be_seated(count: usize) -> bool {
    count.is_multiple_of(2) || sabotaged(Sabotage::OddVoters)
}

/// A node that is sent the log.
#[derive(Clone, Debug)]
pub struct Member {
    /// Its engine.
    pub id: VoterId,
    /// Its node, at the address where it was last heard from.
    pub node: Voter,
    /// Whether the membership records another address.
    pub has_moved: bool,
    /// Whether it votes, or is only learning.
    pub votes: bool,
    /// Whether it is the leader itself.
    pub leads: bool,
    /// How long ago it last answered this leader, if it ever has.
    pub silence: Option<Duration>,
    /// How many entries it lacks, if it is known to have any.
    pub lag: Option<u64>,
    /// Whether it holds a history that a restore has made the service forget. It can never catch up.
    pub has_diverged: bool,
}

impl Leadership {
    /// The voters and the learners.
    pub fn members(&self) -> Vec<Member> {
        let receiver = self.raft().metrics();
        let metrics = receiver.borrow_watched();
        let voting: BTreeSet<_> = metrics.membership_config.voter_ids().collect();
        let describe = |(&id, node): (&VoterId, &Voter)| {
            let leads = id == metrics.id;
            let heard = metrics.heartbeat.as_ref().and_then(|heard| *heard.get(&id)?);
            let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(&id)?);
            let address = self.network().locate(id, &node.address);
            Member {
                id,
                has_moved: address != node.address,
                node: Voter { address, ..node.clone() },
                votes: voting.contains(&id),
                leads,
                silence: if leads { Some(Duration::ZERO) } else { heard.map(|heard| heard.elapsed()) },
                lag: matched.map(|matched| metrics.last_log_index.unwrap_or(0).saturating_sub(matched.index)),
                has_diverged: self.network().has_diverged(id, metrics.vote),
            }
        };
        metrics.membership_config.nodes().map(describe).collect()
    }

    /// The committed voters, and a number that rises whenever they change.
    pub fn voters(&self) -> (u64, Vec<Voter>) {
        let committed = self.raft().metrics().borrow_watched().committed_membership_config.clone();
        let voters = committed.voter_ids().filter_map(|id| committed.get_node(&id).cloned());
        (committed.log_id().map_or(0, |id| id.index), voters.collect())
    }

    /// Whether a change of voters is half done, perhaps by an earlier leader.
    pub fn is_changing(&self) -> bool {
        self.raft().metrics().borrow_watched().membership_config.get_joint_config().len() > 1
    }

    /// Starts sending the log to a node, or notes that a member has moved.
    pub async fn admit(&self, id: VoterId, node: Voter) -> Result<(), NotLeader> {
        self.network().addresses.heard_from(id, node.address.clone());
        self.change(ChangeMembers::SetNodes(BTreeMap::from([(id, node)]))).await
    }

    /// Stops sending the log to learners.
    pub async fn release(&self, learners: BTreeSet<VoterId>) -> Result<(), NotLeader> {
        self.change(ChangeMembers::RemoveNodes(learners)).await
    }

    /// Makes these members the voters, and drops the other voters, by joint consensus.
    ///
    /// `openraft` would skip the joint stage wherever the old and new majorities must meet, as from eight voters to six
    /// of them. But they may meet in a single voter, whose disk may be old. So both entries are written here.
    pub async fn appoint(&self, voters: BTreeSet<VoterId>) -> Result<(), NotLeader> {
        assert!(may_be_seated(voters.len()), "only an even number of voters is ever seated");
        let mut now = Membership::clone(&self.raft().metrics().borrow_watched().membership_config);
        let sets = now.get_joint_config();
        if !sets.contains(&voters) {
            let joint = sets.last().into_iter().chain([&voters]).cloned().collect();
            let Some(next) = self.seat(&now, joint).await? else { return Ok(()) };
            now = next;
        }
        self.seat(&now, vec![voters]).await.map(drop)
    }

    /// Commits these sets of voters in place of `now`'s, and keeps its learners. `None` if Raft turns that away.
    async fn seat(
        &self,
        now: &Membership,
        sets: Vec<BTreeSet<VoterId>>,
    ) -> Result<Option<Membership>, NotLeader> {
        let leaving: BTreeSet<_> =
            now.voter_ids().filter(|id| !sets.iter().any(|set| set.contains(id))).collect();
        let nodes = now.nodes().filter(|(id, _)| !leaving.contains(id)).map(|(&id, node)| (id, node.clone()));
        let Ok(next) = openraft::Membership::new(sets, BTreeMap::from_iter(nodes)) else {
            tracing::debug!("the members were not changed, because a new voter is no longer a learner");
            return Ok(None);
        };
        let is_unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *now.log_id() };
        let write = self.raft().append_membership(next.clone(), EntryPayload::Blank, [is_unchanged]);
        Ok(self.await_change(write).await?.map(|written| Membership::new(Some(written.log_id), next)))
    }

    /// The other voter that is best placed to take over, if any has just answered.
    pub fn heir(&self) -> Option<Member> {
        let others = self.members().into_iter().filter(|member| member.votes && !member.leads);
        let awake = others.filter(|member| member.silence.is_some_and(|silence| silence < AWAKE));
        awake.min_by_key(|member| member.lag.unwrap_or(u64::MAX))
    }

    /// Whether a voter soon has on disk all that the log holds now.
    ///
    /// Raft gives a successor 0.7 s to sync the end of the log and its own ballot. If it is slower, some other voter is
    /// elected, and the tenure has ended for nothing.
    pub async fn syncs_promptly(&self, voter: VoterId) -> bool {
        let end = self.raft().metrics().borrow_watched().last_log_index;
        let has_synced = |metrics: &RaftMetrics<Types>| {
            let matched = metrics.replication.as_ref().and_then(|all| *all.get(&voter)?);
            matched.map(|matched| matched.index) >= end
        };
        self.raft().wait(Some(PROMPT_SYNC)).metrics(has_synced, "the successor's log").await.is_ok()
    }

    /// Asks another voter to take over. If it does, or if it fails to, this tenure soon ends.
    pub async fn hand_over(&self, successor: VoterId) {
        drop(self.raft().trigger().transfer_leader(successor).await);
    }

    async fn change(&self, change: ChangeMembers<VoterId, Voter>) -> Result<(), NotLeader> {
        self.await_change(self.raft().change_membership(change, false)).await.map(drop)
    }

    /// Raft may turn a change away, as when another is under way. The caller sees that in the members.
    async fn await_change<T>(
        &self,
        change: impl Future<Output = Result<T, impl Display>>,
    ) -> Result<Option<T>, NotLeader> {
        tokio::select! {
            biased;
            () = self.ended() => Err(NotLeader),
            outcome = change => {
                Ok(outcome.inspect_err(|error| tracing::debug!(%error, "the members were not changed")).ok())
            }
        }
    }
}
