//! Keeps a voter whose disk may be old from counting before it has caught up.
//!
//! A voter cannot tell whether its disk has gone back in time, so after every restart it is *unproven*. It may have
//! forgotten entries that it acknowledged, and ballots that it granted. A set of voters is *sufficient* if every majority
//! has a member in it that has forgotten nothing.
//!
//! - An election needs the votes of a sufficient set ([`Election`]).
//! - An unproven voter takes nothing from a leader until that leader has polled a sufficient set and found no later
//!   ballot ([`vouch`]). It is proven once it has that leader's log, or has been elected itself.
//!
//! | of eight voters | sufficient | because |
//! |---|---|---|
//! | all answer | at once | nobody else could know more |
//! | five answer, and one is unproven | at once | a majority has two of these five, and one of those is proven |
//! | six answer, all unproven | after [`WAIT_FOR_ALL`] | a majority has three of these six, which outvotes two old disks |
//! | five answer, all unproven | once an operator gives one up | two old disks and three silent voters are a majority |
//! | five answer, all unproven, and a sixth is an old copy | after [`WAIT_FOR_ALL`] | at most one of the five is old |
//!
//! The waits only add slack for a third old disk. With two, safety needs no clock. `testing/model/voters.cc` checks the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, timeout};

use crate::messages::{Body, Clearance};
use crate::network::{Network, PATIENCE, Peer};
use crate::summary::Summary;
use crate::types::{LogId, Membership, Silence, Vote, VoterId};

/// How many old disks a sufficient set outvotes, when some voters are silent.
const OLD_DISKS: usize = 2;
/// How long restarted voters wait for all the others, before they assume that at most [`OLD_DISKS`] are old.
const WAIT_FOR_ALL: Duration = Duration::from_secs(3);
/// How long they wait for a voter with a better log to win instead. It may be unable to.
const WAIT_FOR_BETTER_LOG: Duration = Duration::from_secs(30);
/// How long one election or poll waits for its slowest replies, before it makes the same assumption.
const WAIT_FOR_REPLIES: Duration = Duration::from_millis(200);
/// How long an operator's word that a voter is lost holds. It is meant for one outage.
const GIVEN_UP_FOR: Duration = Duration::from_secs(60);
/// How long an election or poll that fell short is reported.
const REPORTED_FOR: Duration = Duration::from_secs(10);

/// What an unproven voter says of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Doubt {
    /// Names this run of the voter, so that a poll which began before it restarted cannot clear it.
    pub run: u64,
    /// How long ago it restarted.
    age: Duration,
}

/// Whether this run of a voter is proven, and whom it waits for.
#[derive(Default)]
pub(crate) struct Proof(Mutex<State>);

#[derive(Default)]
struct State {
    unproven: Option<Unproven>,
    given_up: BTreeMap<VoterId, Instant>,
    /// When a majority last answered this voter, and was not sufficient.
    fell_short: Option<Instant>,
}

struct Unproven {
    run: u64,
    began: Instant,
    /// From its [`Clearance`].
    target: Option<LogId>,
}

impl Proof {
    /// For a voter that has restarted. A new voter has nothing to forget, and takes the default.
    pub fn after_restart(run: u64) -> Self {
        let unproven = Some(Unproven { run, began: Instant::now(), target: None });
        Self(Mutex::new(State { unproven: unproven.filter(|_| !is_sabotaged()), ..State::default() }))
    }

    /// `None` if the voter is proven. `last` reads the end of its log.
    pub fn doubt(
        &self,
        last: impl FnOnce() -> Result<Option<LogId>, engine::Error>,
    ) -> Result<Option<Doubt>, engine::Error> {
        let target = self.0.lock().unproven.as_ref().and_then(|it| it.target);
        if target.is_some() && last()? >= target {
            self.prove();
        }
        Ok(self.0.lock().unproven.as_ref().map(|it| Doubt { run: it.run, age: it.began.elapsed() }))
    }

    pub fn prove(&self) {
        self.0.lock().unproven = None;
    }

    pub fn clear(&self, Clearance { run, last }: Clearance) {
        if let Some(unproven) = self.0.lock().unproven.as_mut().filter(|it| it.run == run) {
            unproven.target = unproven.target.max(Some(last));
        }
    }

    /// Whether the voter may act for the leader that won `vote`.
    pub fn may_follow(&self, vote: Vote) -> bool {
        let is_cleared = |it: &Unproven| it.target.is_some_and(|target| target.leader_id <= vote.leader_id);
        self.0.lock().unproven.as_ref().is_none_or(is_cleared)
    }

    pub fn give_up(&self, voters: impl IntoIterator<Item = VoterId>) {
        self.0.lock().given_up.extend(voters.into_iter().map(|voter| (voter, Instant::now())));
    }

    /// A voter that answers was not lost after all, and may know more than the others.
    pub fn hear_from(&self, voter: VoterId) {
        self.0.lock().given_up.remove(&voter);
    }

    /// Whether a majority answers, but the service must wait for more.
    pub fn awaits_voters(&self) -> bool {
        self.0.lock().fell_short.is_some_and(|at| at.elapsed() < REPORTED_FOR)
    }

    fn given_up(&self) -> BTreeSet<VoterId> {
        let mut state = self.0.lock();
        state.given_up.retain(|_, at| at.elapsed() < GIVEN_UP_FOR);
        state.given_up.keys().copied().collect()
    }
}

fn is_sabotaged() -> bool {
    use protocol::{Sabotage, sabotaged};
    sabotaged(Sabotage::TrustRestartedVoters) || sabotaged(Sabotage::OddVoters)
}

/// The replies to one ballot or poll.
#[derive(Clone)]
struct Tally {
    began: Instant,
    /// Those who agree, this voter included.
    ayes: BTreeMap<VoterId, Option<Doubt>>,
    /// How many other calls have ended.
    others: usize,
    /// Whether a voter refused because it knows more.
    is_contested: bool,
    /// Whether a node refused because its anchor shows that its disk is old.
    has_met_old_copy: bool,
}

impl Tally {
    fn new(network: &Network) -> Result<Self, Silence> {
        let ayes = BTreeMap::from([(network.id, network.doubt()?)]);
        Ok(Self { began: Instant::now(), ayes, others: 0, is_contested: false, has_met_old_copy: false })
    }

    fn miss(&mut self, silence: Option<&Silence>) {
        self.others += 1;
        self.has_met_old_copy |= matches!(silence, Some(Silence::OldCopy));
    }

    /// How many of the ayes may have old disks. A known old copy never votes, so it is one of the [`OLD_DISKS`] that
    /// cannot be among them. Otherwise one old copy and a power cut would stop four voters until an operator came.
    fn unnoticed_old_disks(&self) -> usize {
        OLD_DISKS - usize::from(self.has_met_old_copy)
    }

    fn is_complete(&self, members: &Membership) -> bool {
        self.ayes.len() + self.others >= members.voter_ids().count()
    }

    /// Whether in each set of voters the ayes are a majority, and would be sufficient if `suspects` of them had forgotten.
    fn outvotes(
        &self,
        members: &Membership,
        given_up: &BTreeSet<VoterId>,
        suspects: impl Fn(usize) -> usize,
    ) -> bool {
        members.get_joint_config().iter().all(|voters| {
            let ayes: Vec<_> = voters.iter().filter_map(|id| self.ayes.get(id)).collect();
            let unproven = ayes.iter().filter(|doubt| doubt.is_some()).count();
            let silent =
                voters.iter().filter(|id| !self.ayes.contains_key(id) && !given_up.contains(id)).count();
            ayes.len() > voters.len() / 2 && (silent == 0 || silent + suspects(unproven) <= voters.len() / 2)
        })
    }

    fn is_sufficient(&self, members: &Membership, proof: &Proof) -> bool {
        let given_up = proof.given_up();
        let outvotes = |most: usize| self.outvotes(members, &given_up, |unproven| unproven.min(most));
        let waited = self.ayes.values().flatten().map(|doubt| doubt.age).max().unwrap_or_default();
        let has_heard_enough = self.is_complete(members) || self.began.elapsed() >= WAIT_FOR_REPLIES;
        let has_waited = waited >= if self.is_contested { WAIT_FOR_BETTER_LOG } else { WAIT_FOR_ALL };
        let outvotes_old_disks = outvotes(self.unnoticed_old_disks());
        let is_sufficient = outvotes(usize::MAX) || outvotes_old_disks && has_heard_enough && has_waited;
        if is_sufficient {
            proof.0.lock().fell_short = None;
        } else if has_heard_enough && outvotes(0) && !outvotes_old_disks {
            proof.0.lock().fell_short = Some(Instant::now());
        }
        is_sufficient
    }
}

/// One ballot of this voter's. `openraft` would be content with any majority, so it is shown no vote until this is won.
pub(crate) struct Election {
    pub ballot: Vote,
    tally: watch::Sender<Tally>,
    is_won: OnceCell<bool>,
}

impl Election {
    pub fn new(network: &Network, ballot: Vote) -> Result<Self, Silence> {
        Ok(Self { ballot, tally: watch::Sender::new(Tally::new(network)?), is_won: OnceCell::new() })
    }

    /// Counts a voter that refused or was silent.
    pub fn miss(&self, has_better_log: bool, silence: Option<&Silence>) {
        self.tally.send_modify(|tally| {
            tally.miss(silence);
            tally.is_contested |= has_better_log;
        });
    }

    /// Counts a vote, and waits to say whether the election is won.
    pub async fn count(&self, network: &Network, voter: VoterId, doubt: Option<Doubt>) -> bool {
        self.tally.send_modify(|tally| _ = tally.ayes.insert(voter, doubt));
        let decide = async || timeout(PATIENCE, self.decide(network)).await.is_ok_and(|it| it.is_ok());
        *self.is_won.get_or_init(decide).await
    }

    async fn decide(&self, network: &Network) -> Result<(), Silence> {
        let (members, proof) = (network.summary()?.membership, &network.proof);
        let mut tallies = self.tally.subscribe();
        loop {
            let tally = tallies.borrow_and_update().clone();
            if tally.is_sufficient(&members, proof) {
                // Two voters may have granted this ballot, forgotten it, and gone on to follow an earlier leader, all before
                // the others voted. A third in common with that leader's majority would stop it. Failing that, ask again.
                if tally.outvotes(&members, &proof.given_up(), |_| OLD_DISKS) || is_sabotaged() {
                    return Ok(());
                }
                let still_holds = |id, vote: Option<Vote>| {
                    tally.ayes.contains_key(&id)
                        && vote.is_some_and(|it| it.leader_id == self.ballot.leader_id)
                };
                let more_votes =
                    tallies.wait_for(|now| now.outvotes(&members, &BTreeSet::new(), |_| OLD_DISKS));
                let outcome = tokio::select! {
                    biased;
                    _ = more_votes => continue,
                    outcome = poll(network, &members, still_holds) => outcome,
                };
                // A leader that is stopping votes for its heir and then goes, so it may miss the poll. Later votes make up for it.
                let has_more = |now: &Tally| now.ayes.len() > tally.ayes.len();
                let is_decided = |now: &Tally| has_more(now) || now.is_complete(&members);
                if outcome.is_err() && tallies.wait_for(is_decided).await.is_ok_and(|now| has_more(&now)) {
                    continue;
                }
                return outcome;
            }
            drop(timeout(WAIT_FOR_REPLIES / 4, tallies.changed()).await);
        }
    }
}

/// Asks every voter for its vote, and succeeds as soon as those that pass the test are sufficient.
async fn poll(
    network: &Network,
    members: &Membership,
    agrees: impl Fn(VoterId, Option<Vote>) -> bool,
) -> Result<(), Silence> {
    let mut tally = Tally::new(network)?;
    let others = members.voter_ids().filter(|id| *id != network.id);
    let peers: Vec<_> =
        others.filter_map(|id| Some(network.peer(id, &members.get_node(&id)?.address))).collect();
    let mut replies: FuturesUnordered<_> =
        peers.iter().map(|peer| async { (peer.id, peer.poll().await) }).collect();
    while !tally.is_sufficient(members, &network.proof) {
        match timeout(WAIT_FOR_REPLIES / 4, replies.next()).await {
            Ok(None) => return Err(Silence::failed("too few voters that have caught up answer")),
            Ok(Some((id, Ok(it)))) if agrees(id, it.reply) && network.holds(it.anchor)? => {
                tally.ayes.insert(id, it.doubt);
            }
            Ok(Some((_, answer))) => tally.miss(answer.as_ref().err()),
            Err(_) => {}
        }
    }
    Ok(())
}

/// As the leader that won `vote`, lets one run of an unproven voter follow, if no later leader can have been elected.
pub(crate) async fn vouch(network: &Network, voter: &Peer, vote: Vote, doubt: Doubt) -> Result<(), Silence> {
    let Summary { last, membership, vote: own } = network.summary()?;
    let last = last.filter(|last| last.leader_id == vote.leader_id && own == Some(vote));
    let last = last.ok_or_else(|| Silence::failed("this voter does not lead"))?;
    poll(network, &membership, |_, theirs| theirs.is_none_or(|it| it.leader_id <= vote.leader_id)).await?;
    voter.ask(Body::Clear(Clearance { run: doubt.run, last }), PATIENCE, |()| true).await
}
