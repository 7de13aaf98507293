//! One unbroken spell of leadership.
//!
//! A tenure begins with an entry of its own, so by then the tables hold all that was ever committed, and no
//! command of an earlier tenure can take effect any more. It ends when another node leads or a majority falls
//! silent. Until then nothing fails: an operation that Raft turns away is tried again.
//!
//! A leader that has shown that no other was elected at some instant has a **read lease** from then, because a new leader
//! waits that out before it begins. `testing/model/leaders.cc` checks the rule.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use engine::{Engine, Tables};
use futures::future::{OptionFuture, join};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ReadPolicy, ServerState};
use parking_lot::Mutex;
use protocol::meta::RequestId;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;

use crate::batching::{self, Proposal};
use crate::machine::Raft;
use crate::make_way::make_way;
use crate::network::Network;
use crate::read_index::{Muster, Witnesses};
use crate::tables::{INSTALLING, TENURE};
use crate::types::{Answers, Step, Vote};

/// A leader that no majority has answered for this long, and for two round trips more, has probably been replaced.
const SILENCE: Duration = Duration::from_millis(2200);
/// How often that is checked.
const WATCH: Duration = Duration::from_millis(500);
/// The pause before an operation is tried again.
const RETRY: Duration = Duration::from_millis(25);

/// How long a read lease lasts, and how long a new leader waits for that. The clocks may differ in rate.
const READ_LEASE: Duration = Duration::from_millis(50);
const READ_LEASE_WAIT: Duration = Duration::from_millis(65);

/// This node no longer leads. A command that was under way may yet take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node no longer leads")]
pub struct NotLeader;

/// Why a run ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Engine(#[from] engine::Error),
    /// The engine's index failed while it was open. The next opening rebuilds the index, or says why it cannot.
    #[error(transparent)]
    Index(engine::Error),
    #[error("Raft stopped: {0}")]
    Raft(String),
}

/// A cheap handle on one spell of leadership.
#[derive(Clone)]
pub struct Leadership(Arc<Spell>);

struct Spell {
    raft: Raft,
    engine: Engine,
    muster: Muster,
    witnessed_muster: Muster,
    /// When the read lease ends, by the clock that counts suspends.
    lease_end: Mutex<Duration>,
    number: u64,
    proposals: mpsc::UnboundedSender<Proposal>,
    /// The sum of the revisions of `TENURE` and `INSTALLING` when they last showed that this is the latest tenure.
    latest_at: AtomicU64,
    over: watch::Sender<bool>,
}

impl Leadership {
    /// Greater than that of any tenure before it, on any node.
    pub fn number(&self) -> u64 {
        self.0.number
    }

    /// Whether it has ended.
    pub fn is_over(&self) -> bool {
        *self.0.over.borrow()
    }

    /// Ends it. If this node still leads in Raft, another begins here within a second.
    pub fn resign(&self) {
        self.end();
    }

    /// Resolves when it ends.
    pub async fn ended(&self) {
        drop(self.0.over.subscribe().wait_for(|over| *over).await);
    }

    /// Commits and applies a command, and gives its answer: the first answer, if `request` has had one.
    pub async fn propose(&self, request: Option<RequestId>, command: Bytes) -> Result<Bytes, NotLeader> {
        let _timer = timing::Stage::LeaderCommit.begin();
        let (answer, answered) = oneshot::channel();
        self.0.proposals.send(Proposal { request, command, answer }).map_err(|_| NotLeader)?;
        answered.await.map_err(|_| NotLeader)
    }

    async fn commit(&self, commands: Vec<(Option<RequestId>, Bytes)>) -> Answers {
        let step = Step::Batch { tenure: self.number(), commands };
        // Raft refuses a write either before logging it, or because this tenure is over. So none is doubled.
        let written = self.persist(|| async {
            self.0.engine.room().await;
            self.0.raft.client_write(step.clone()).await
        });
        written.await.map_or_else(|NotLeader| Answers::new(), |written| written.data)
    }

    /// Returns once a majority has shown, after the call began, that this node leads. No clock is trusted.
    /// The tables then hold every command that has been answered, for a command is applied before that.
    pub async fn confirm(&self) -> Result<(), NotLeader> {
        let (asked, _timer) = (self.network().host.uptime(), timing::Stage::LeaderConfirm.begin());
        let is_proved = tokio::select! {
            biased;
            is_proved = self.0.muster.proves_lead(&Witnesses::NONE) => is_proved,
            () = self.ended() => return Err(NotLeader),
        };
        if !is_proved {
            Box::pin(self.persist(|| self.0.raft.ensure_linearizable(ReadPolicy::ReadIndex))).await?;
        }
        *self.0.lease_end.lock() = asked + READ_LEASE;
        // Raft may have lost the lead and won it back, unnoticed as yet.
        self.is_current().then_some(()).ok_or(NotLeader)
    }

    /// Like [`Self::confirm`], but sends nothing under a read lease. So it is only for a node whose clock cannot be frozen.
    pub async fn confirm_by_clock(&self) -> Result<(), NotLeader> {
        let has_lease = self.network().host.uptime() < *self.0.lease_end.lock();
        if has_lease && self.is_current() { Ok(()) } else { self.confirm().await }
    }

    /// Whether one round has shown both that this node leads, and that the witnesses agree. False shows nothing.
    pub async fn is_confirmed_by(&self, witnesses: &Witnesses<'_>) -> bool {
        self.0.witnessed_muster.proves_lead(witnesses).await && self.is_current()
    }

    /// Reads the tables as they are here. They hold only what is committed, but perhaps not all of it.
    pub fn peek<T>(&self, read: impl FnOnce(&Tables) -> Result<T, engine::Error>) -> Result<T, NotLeader> {
        let tables = self.0.engine.lock();
        if self.is_over() {
            return Err(NotLeader);
        }
        if !self.is_latest(&tables) {
            self.end();
            return Err(NotLeader);
        }
        read(&tables).map_err(|error| {
            tracing::error!(%error, "the leader cannot read its tables");
            self.end();
            NotLeader
        })
    }

    fn is_current(&self) -> bool {
        self.peek(|_| Ok(())).is_ok()
    }

    /// False once another tenure has begun, or a snapshot has begun to replace the tables.
    fn is_latest(&self, tables: &Tables) -> bool {
        let revisions = tables.revision(TENURE) + tables.revision(INSTALLING);
        let is_latest = self.0.latest_at.load(Relaxed) == revisions
            || matches!(tables.get(INSTALLING, &()), Ok(None))
                && tables.get(TENURE, &()).is_ok_and(|latest| latest == Some(self.number()));
        if is_latest {
            self.0.latest_at.store(revisions, Relaxed);
        }
        is_latest
    }

    fn end(&self) {
        self.0.over.send_replace(true);
    }

    pub(crate) fn raft(&self) -> &Raft {
        &self.0.raft
    }

    pub(crate) fn engine(&self) -> &Engine {
        &self.0.engine
    }

    pub(crate) fn network(&self) -> &Network {
        &self.0.muster.network
    }

    /// Tries until it succeeds or the tenure ends.
    async fn persist<T, E, F>(&self, attempt: impl Fn() -> F) -> Result<T, NotLeader>
    where
        F: Future<Output = Result<T, E>>,
    {
        let attempts = async {
            loop {
                if let Ok(value) = attempt().await {
                    return value;
                }
                sleep(RETRY).await;
            }
        };
        tokio::select! {
            biased;
            () = self.ended() => Err(NotLeader),
            value = attempts => Ok(value),
        }
    }
}

/// Ends a tenure, and withdraws it, however its holder stops.
struct Holder<'a> {
    tenure: Leadership,
    published: &'a watch::Sender<Option<Leadership>>,
}

impl Drop for Holder<'_> {
    fn drop(&mut self) {
        tracing::info!(tenure = self.tenure.number(), "no longer leads the metadata service");
        self.tenure.end();
        self.published.send_replace(None);
    }
}

/// Holds a tenure whenever Raft lets it, until Raft stops.
pub(crate) async fn lead(
    raft: &Raft,
    network: &Network,
    engine: &Engine,
    published: &watch::Sender<Option<Leadership>>,
) -> Failure {
    let (mut won, mut trimming) = (None, std::pin::pin!(crate::space::trim_log(raft, engine)));
    loop {
        if won.is_some() {
            network.proof.prove();
        }
        let held: OptionFuture<_> = won.map(|vote| hold(raft, network, engine, vote, published)).into();
        tokio::select! {
            biased;
            change = next_change(raft, won) => match change {
                Ok(now) => won = now,
                Err(failure) => return failure,
            },
            Some(()) = held => sleep(RETRY).await,
            never = &mut trimming => match never {},
        }
    }
}

/// Waits until the vote by which this node leads, if it does, is other than `won`.
async fn next_change(raft: &Raft, won: Option<Vote>) -> Result<Option<Vote>, Failure> {
    let mut metrics = raft.server_metrics();
    loop {
        let now =
            Some(metrics.borrow_watched()).filter(|now| now.state == ServerState::Leader).map(|now| now.vote);
        if now != won {
            return Ok(now);
        }
        if metrics.changed().await.is_err() {
            let state = raft.metrics().borrow_watched().running_state.clone();
            return Err(Failure::Raft(state.err().map(|fatal| fatal.to_string()).unwrap_or_default()));
        }
    }
}

async fn hold(
    raft: &Raft,
    network: &Network,
    engine: &Engine,
    vote: Vote,
    published: &watch::Sender<Option<Leadership>>,
) {
    let (number, ()) = tokio::select! {
        biased;
        begun = join(begin(raft, network.host.random()), sleep(READ_LEASE_WAIT)) => begun,
        never = make_way(raft, network, || silence(network)) => match never {},
    };
    let muster = || Muster::new(network.clone(), engine.clone(), vote);
    let (proposals, proposed) = mpsc::unbounded_channel();
    let spell = Spell {
        raft: raft.clone(),
        engine: engine.clone(),
        muster: muster(),
        witnessed_muster: muster(),
        lease_end: Mutex::default(),
        number,
        proposals,
        latest_at: AtomicU64::new(u64::MAX),
        over: watch::Sender::new(false),
    };
    let holder = Holder { tenure: Leadership(Arc::new(spell)), published };
    tracing::info!(tenure = number, "leads the metadata service");
    published.send_replace(Some(holder.tenure.clone()));
    // It has a task of its own, which is woken for every command.
    let tenure = holder.tenure.clone();
    let _batcher = network.host.spawn(async move { batching::run(proposed, |it| tenure.commit(it)).await });
    while !holder.tenure.is_over() && has_majority(raft, network) {
        sleep(WATCH).await;
    }
}

/// Raft refuses writes until a majority has answered: for a moment after an election, or for long when cut off.
async fn begin(raft: &Raft, salt: u64) -> u64 {
    let mut pause = Duration::from_millis(2);
    loop {
        if let Ok(begun) = raft.client_write(Step::Begin { salt }).await {
            return begun.log_id.index;
        }
        sleep(pause).await;
        pause = (pause * 2).min(WATCH / 2);
    }
}

/// A founder is its own majority. It has nobody to hear from, so Raft's record of that only ages.
fn has_majority(raft: &Raft, network: &Network) -> bool {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    metrics.membership_config.voter_ids().eq([metrics.id])
        || metrics.last_quorum_acked.is_none_or(|acked| acked.elapsed() < silence(network))
}

fn silence(network: &Network) -> Duration {
    SILENCE + 2 * network.round_trips.slowest()
}
