//! One run of one voter, from the opening of its vault to its failure or its stop.
//!
//! A voter that has just been made starts Raft at once: it has promised nothing. Any other first conducts an
//! [`Inquiry`].

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use host::Host;
use openraft::SnapshotPolicy;
use openraft::raft::{AppendEntriesRequest, StreamAppendError, StreamAppendResult};
use parking_lot::Mutex;
use protocol::{Sabotage, sabotaged, wire};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use vault::Vault;

use crate::inquiry::{Fence, Findings, Inquiry, Testimony};
use crate::log::Log;
use crate::machine::Machine;
use crate::network::{Body, Letter, Network, Reply, Silence};
use crate::scrutiny::{check_own, is_credible};
use crate::snapshot::{self, Image, Snapshot, Stage};
use crate::tables::{ID, VOTE};
use crate::tenure::{self, Tenure};
use crate::types::{LogId, Raft, Types, Vote, VoterId};
use crate::{Config, abdication};

/// A follower stands for election once it has heard nothing for the greater of these, and then for a random
/// time between them: about two seconds, or six heartbeats.
const ELECTION_MILLIS: (u64, u64) = (700, 1200);
const HEARTBEAT_MILLIS: u64 = 300;
/// How often a voter in doubt looks whether it has caught up.
const CATCH_UP_POLL: Duration = Duration::from_millis(250);

/// Why a run ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Vault(#[from] vault::Error),
    #[error("Raft stopped: {0}")]
    Raft(String),
}

pub(crate) struct Seat {
    pub id: VoterId,
    host: Host,
    config: Config,
    vault: Vault,
    network: Network,
    /// None if the voter was made in this run.
    inquiry: Option<Inquiry>,
    /// Set once the inquiry allows it.
    raft: OnceLock<Raft>,
    /// It votes for no log that ends before this.
    floor: Mutex<Option<LogId>>,
    /// When a leader last called, or this run began.
    contact: Mutex<Instant>,
    stage: Stage,
}

impl Seat {
    /// The voter that a vault holds. One that has never voted nor had an entry is as good as none.
    pub async fn resume(host: &Host, config: &Config, vault: &Vault) -> Result<Option<Self>, vault::Error> {
        snapshot::recover(vault).await?;
        let tables = vault.lock();
        let Some(id) = tables.get(ID, &())? else { return Ok(None) };
        check_own(&tables)?;
        let own = Testimony::of(&tables)?;
        if own.vote.is_none() && own.last.is_none() {
            return Ok(None);
        }
        let seat = Self::new(host, config, vault, id);
        let inquiry = Inquiry::new(id, seat.network.clone(), config.tuning.bare_majority_wait);
        Ok(Some(Self { inquiry: Some(inquiry), ..seat }))
    }

    /// Makes a voter in a vault that has none. Its id reaches the disk before anything that it acknowledges.
    pub fn create(host: &Host, config: &Config, vault: &Vault) -> Self {
        let id = VoterId(host.random());
        vault.lock().put(ID, &(), &id);
        Self::new(host, config, vault, id)
    }

    fn new(host: &Host, config: &Config, vault: &Vault, id: VoterId) -> Self {
        Self {
            id,
            host: host.clone(),
            config: config.clone(),
            vault: vault.clone(),
            network: Network::new(host, config, id),
            inquiry: None,
            raft: OnceLock::new(),
            floor: Mutex::default(),
            contact: Mutex::new(Instant::now()),
            stage: Stage::new(vault.clone()),
        }
    }

    pub fn raft(&self) -> Option<&Raft> {
        self.raft.get()
    }

    pub fn is_new(&self) -> bool {
        self.inquiry.is_none()
    }

    pub fn last_contact(&self) -> Instant {
        *self.contact.lock()
    }

    pub fn testimony(&self) -> Result<Testimony, vault::Error> {
        Testimony::of(&self.vault.lock())
    }

    /// Starts Raft, with elections off.
    pub async fn start(&self) -> Result<&Raft, Failure> {
        if let Some(raft) = self.raft() {
            return Ok(raft);
        }
        if let Some(inquiry) = &self.inquiry
            && !sabotaged(Sabotage::TrustOldVoter)
        {
            self.adopt(&inquiry.conduct(self.testimony()?).await).await?;
        }
        let tuning = &self.config.tuning;
        let log =
            Log { host: self.host.clone(), vault: self.vault.clone(), message_bytes: tuning.message_bytes };
        let machine = Machine::new(self.vault.clone(), self.config.apply);
        let settings = Arc::new(settings(tuning.snapshot_every));
        let raft = Raft::new(self.id, settings, self.network.clone(), log, machine).await;
        let raft = raft.map_err(|error| Failure::Raft(error.to_string()))?;
        Ok(self.raft.get_or_init(|| raft))
    }

    /// Takes part in Raft until something fails, and publishes each tenure that it wins.
    pub async fn run(&self, tenures: &watch::Sender<Option<Tenure>>) -> Result<(), Failure> {
        let raft = self.start().await?;
        let lead = async { Err::<(), _>(tenure::lead(raft, &self.network, &self.vault, tenures).await) };
        let stand = async {
            self.catch_up().await?;
            tracing::debug!(voter = %self.id, "trusts its log");
            raft.runtime_config().elect(true);
            Ok(())
        };
        futures::future::try_join(lead, stand).await.map(drop)
    }

    /// Stops Raft, if it has started.
    pub async fn shut_down(&self) {
        if let Some(raft) = self.raft() {
            drop(raft.shutdown().await);
        }
    }

    /// Names a successor, if this voter led when it was shut down.
    pub async fn abdicate(&self) {
        if let Some(raft) = self.raft() {
            abdication::abdicate(raft, &self.network).await;
        }
    }

    async fn adopt(&self, findings: &Findings) -> Result<(), vault::Error> {
        *self.floor.lock() = findings.best_log();
        let lsn = {
            let mut tables = self.vault.lock();
            let own = tables.get(VOTE, &())?.map(|vote| vote.leader_id);
            if let Some(highest) = findings.highest_vote().filter(|vote| Some(vote.leader_id) > own) {
                tracing::debug!(rare = "term adopted", voter = %self.id, %highest);
                tables.put(VOTE, &(), &highest);
            }
            tables.lsn()
        };
        self.vault.durable(lsn).await
    }

    /// Waits until this log is as good as the floor. The best log may end in entries that were never committed,
    /// and be lost with its voter, so while no leader calls, the floor is taken afresh.
    async fn catch_up(&self) -> Result<(), vault::Error> {
        let Some(inquiry) = &self.inquiry else { return Ok(()) };
        while self.testimony()?.last < *self.floor.lock() {
            sleep(CATCH_UP_POLL).await;
            if self.last_contact().elapsed() > Duration::from_millis(ELECTION_MILLIS.1) {
                let own = self.testimony()?;
                tokio::select! {
                    biased;
                    findings = inquiry.conduct(own) => *self.floor.lock() = findings.best_log(),
                    // An inquiry that raises a fence may wait out the silent voters twice.
                    () = sleep(crate::inquiry::PATIENCE * 4) => {}
                }
            }
        }
        *self.floor.lock() = None;
        Ok(())
    }

    /// Answers another voter.
    pub async fn answer(&self, letter: Letter) -> Reply {
        if letter.to != self.id {
            return Err(Silence::Stranger);
        }
        // Heartbeats need no disk. If it answered them, the leader would never replace this voter.
        if self.vault.is_hung() {
            return Err(Silence::failed("its disk hangs"));
        }
        if !is_credible(&letter, &self.vault.lock()).map_err(Silence::failed)? {
            tracing::warn!(from = %letter.from, "refused a message that breaks Raft's rules");
            return Err(Silence::failed("that breaks Raft's rules"));
        }
        if let Body::Append(_) = letter.body {
            *self.contact.lock() = Instant::now();
        }
        if let Some(inquiry) = &self.inquiry {
            inquiry.called_by(letter.from, letter.address);
        }
        let raft = self.raft().ok_or(Silence::InDoubt);
        match letter.body {
            Body::Inquire => reply(self.testimony()),
            // An old disk may have forgotten a later vote, so a voter in doubt does not answer.
            Body::Muster => raft.and_then(|_| reply(self.vault.lock().get(VOTE, &()))),
            Body::Fence(fence) => reply(self.raise(&fence).await),
            Body::Append(request) => self.append(raft?, request).await,
            Body::PreVote(request) => reply(self.backer_of(request.last_log_id)?.pre_vote(request).await),
            Body::Vote(request) => reply(self.backer_of(request.last_log_id)?.vote(request).await),
            Body::TakeOver(request) => {
                reply(self.backer_of(request.last_log_id().copied())?.handle_transfer_leader(request).await)
            }
            Body::Page(page) => reply(self.stage.receive(page).await),
            Body::Install { transfer, pages, vote, meta } => {
                let snapshot = Image::Staged(self.stage.claim(transfer, pages).await?);
                reply(raft?.install_full_snapshot(vote, Snapshot { meta, snapshot }).await)
            }
        }
    }

    async fn raise(&self, fence: &Fence) -> Result<Testimony, vault::Error> {
        let lsn = {
            let mut tables = self.vault.lock();
            fence.raise(&mut tables)?;
            tables.lsn()
        };
        self.vault.durable(lsn).await?;
        self.testimony()
    }

    async fn append(&self, raft: &Raft, mut request: AppendEntriesRequest<Types>) -> Reply {
        let vote = request.vote;
        let is_barred = || Fence::bars(&self.vault.lock(), &vote).map_err(Silence::failed);
        // Only so much is shown to be in this log. `openraft` would remember the rest on trust.
        request.leader_commit = request.leader_commit.min(request.last_log_id());
        if !is_barred()? {
            let result = raft.append_entries(request).await;
            // A fence may have risen meanwhile, with testimony that lacked these entries.
            if !is_barred()? {
                return reply(
                    result.map(|result| -> StreamAppendResult<Types> { result.map_err(Into::into) }),
                );
            }
        }
        // This ends its term, so that it does not lead on without those who have fenced it.
        let higher = StreamAppendError::HigherVote(Vote::new(vote.leader_id.term + 1, self.id));
        Ok(wire::encode(&StreamAppendResult::<Types>::Err(higher)))
    }

    /// Raft, if this voter may help a candidate whose log ends at `last`. The candidate may be itself.
    fn backer_of(&self, last: Option<LogId>) -> Result<&Raft, Silence> {
        let raft = self.raft().ok_or(Silence::InDoubt)?;
        if last < *self.floor.lock() {
            tracing::debug!(rare = "vote withheld", voter = %self.id);
            return Err(Silence::InDoubt);
        }
        Ok(raft)
    }
}

fn reply(result: Result<impl Serialize, impl ToString>) -> Reply {
    result.map(|reply| wire::encode(&reply)).map_err(Silence::failed)
}

fn settings(snapshot_every: u64) -> openraft::Config {
    openraft::Config {
        heartbeat_interval: HEARTBEAT_MILLIS,
        election_timeout_min: ELECTION_MILLIS.0,
        election_timeout_max: ELECTION_MILLIS.1,
        enable_pre_vote: Some(true),
        // Both wait for the inquiry.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // A follower's log does go back when its disk does. The inquiry is what makes that safe.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every.div_ceil(8)),
        max_in_snapshot_log_to_keep: snapshot_every,
        max_payload_entries: 1024,
        api_channel_size: Some(4096),
        backoff: Some("50ms 100ms ...500ms".into()),
        ..openraft::Config::default()
    }
}
