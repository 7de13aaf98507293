//! One run of one voter, from the opening of its engine to its failure or its stop.

use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use engine::Engine;
use futures::TryFutureExt;
use host::Host;
use openraft::SnapshotPolicy;
use openraft::raft::{AppendEntriesRequest, AppendResult, StreamAppendResult, VoteRequest};
use parking_lot::Mutex;
use protocol::wire;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::addresses::AddressBook;
use crate::election_timer::{ElectionTimer, HEARTBEAT_PERIOD};
use crate::leadership::{self, Failure, Leadership};
use crate::log::Log;
use crate::machine::{Machine, Raft};
use crate::messages::{Body, RaftMessage};
use crate::network::{Attested, Network, PATIENCE, Reply};
use crate::proof::Proof;
use crate::read_index::Allegiance;
use crate::snapshot::{self, Image, Snapshot, Stage};
use crate::summary::Summary;
use crate::tables::{ID, VOTE};
use crate::types::{Silence, Types, Vote, VoterId};
use crate::validate::{check_own, is_credible};
use crate::{Config, LastStamp, ancestry, transfer};

/// Raft refuses writes unless a majority has answered something that was sent within this time. Just before a reply comes,
/// the latest such request is two round trips old.
const LEADER_LEASE: Duration = PATIENCE.saturating_mul(2);

pub(crate) struct Seat {
    pub id: VoterId,
    pub raft: Raft,
    engine: Engine,
    network: Network,
    /// Held from the check that a ballot is new until the vote for it is on disk.
    voting: tokio::sync::Mutex<()>,
    /// When a leader last called, or this run began.
    contact: Mutex<Instant>,
    election_timer: ElectionTimer,
    stage: Stage,
    last_stamp: LastStamp,
}

impl Seat {
    /// Starts the voter that an engine holds, if it holds one.
    pub async fn resume(
        host: &Host,
        config: &Config,
        addresses: &AddressBook,
        engine: &Engine,
    ) -> Result<Option<Self>, Failure> {
        snapshot::recover(engine).await?;
        let Some(id) = engine.lock().get(ID, &())? else { return Ok(None) };
        check_own(&engine.lock())?;
        Self::start(host, config, addresses, engine, id, Proof::after_restart(host.random())).await.map(Some)
    }

    /// Makes a voter in an engine that has none. Its id is on disk before anyone hears of it, because the first
    /// voters of a cluster are seated before they have an entry.
    pub async fn create(
        host: &Host,
        config: &Config,
        addresses: &AddressBook,
        engine: &Engine,
    ) -> Result<Self, Failure> {
        let id = VoterId(host.random());
        engine.lock().put(ID, &(), &id);
        let lsn = engine.lock().lsn();
        engine.durable(lsn).await?;
        Self::start(host, config, addresses, engine, id, Proof::default()).await
    }

    async fn start(
        host: &Host,
        config: &Config,
        addresses: &AddressBook,
        engine: &Engine,
        id: VoterId,
        proof: Proof,
    ) -> Result<Self, Failure> {
        let network = Network::new(host, config, addresses, id, engine, proof);
        let log =
            Log { host: host.clone(), engine: engine.clone(), message_bytes: config.tuning.message_bytes };
        let machine = Machine::new(engine.clone(), config.apply);
        let settings = Arc::new(settings(config.tuning.snapshot_every));
        let raft = Raft::new(id, settings, network.clone(), log, machine).await;
        let raft = raft.map_err(|error| Failure::Raft(error.to_string()))?;
        Ok(Self {
            id,
            election_timer: ElectionTimer::new(raft.clone(), network.clone()),
            raft,
            engine: engine.clone(),
            network,
            voting: tokio::sync::Mutex::default(),
            contact: Mutex::new(Instant::now()),
            stage: Stage::new(engine.clone()),
            last_stamp: config.last_stamp.clone(),
        })
    }

    pub fn last_contact(&self) -> Instant {
        *self.contact.lock()
    }

    pub fn proof(&self) -> &Proof {
        &self.network.proof
    }

    pub fn summary(&self) -> Result<Summary, engine::Error> {
        Summary::of(&self.engine.lock())
    }

    /// Publishes each tenure that this voter wins, until Raft fails.
    pub async fn run(&self, tenures: &watch::Sender<Option<Leadership>>) -> Failure {
        tokio::select! {
            biased;
            failure = leadership::lead(&self.raft, &self.network, &self.engine, tenures) => failure,
            // This ends only when Raft stops, and the other branch says why.
            Ok(never) = self.election_timer.run() => match never {},
        }
    }

    /// Stops Raft.
    pub async fn shut_down(&self) {
        if let Err(error) = self.raft.shutdown().await {
            tracing::debug!(?error, "Raft did not stop cleanly");
        }
    }

    /// Names a successor, if this voter led when it was shut down.
    pub async fn abdicate(&self) {
        transfer::abdicate(&self.raft, &self.network).await;
    }

    /// Answers another voter.
    pub async fn answer(&self, letter: RaftMessage) -> Reply {
        if letter.to != self.id {
            return Err(Silence::Stranger);
        }
        // Heartbeats need no disk. If it answered them, the leader would never replace this voter.
        if self.engine.is_hung() {
            return Err(Silence::failed("its disk hangs"));
        }
        if !is_credible(&letter, &self.engine.lock()).map_err(Silence::failed)? {
            tracing::warn!(from = %letter.from, "refused a message that breaks Raft's rules");
            return Err(Silence::Contradicts);
        }
        match letter.body {
            Body::Summary => {
                // Entries that arrived first may still be in Raft's queue, so this request waits behind them.
                self.raft.with_raft_state(|_| ()).await.map_err(Silence::failed)?;
                reply(self.summary())
            }
            Body::Muster => {
                let vote = self.stored_vote()?.filter(|vote| self.proof().may_follow(*vote));
                Ok(wire::encode(&Allegiance { vote, stamp: (self.last_stamp)() }))
            }
            Body::Poll => self.attest(async { self.stored_vote() }).await,
            Body::Clear(clearance) => {
                self.proof().clear(clearance);
                Ok(wire::encode(&()))
            }
            Body::Append(request) => self.append(request).await,
            Body::PreVote(request) => match self.election_timer.release_if_silent().await? {
                true => self.attest(self.raft.pre_vote(request)).await,
                false => Err(Silence::failed("it follows a leader")),
            },
            Body::Vote(request) => self.vote(request).await,
            Body::TakeOver(request) => reply(self.raft.handle_transfer_leader(request).await),
            Body::Headroom => Ok(wire::encode(&crate::space::room(&self.engine))),
            Body::Page(page) => reply(self.stage.receive(page).await),
            Body::Install { transfer, pages, vote, meta } => {
                self.check_leader(vote)?;
                let snapshot = Image::Staged(self.stage.claim(transfer, pages).await?);
                reply(self.raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await)
            }
        }
    }

    /// Raft lets a candidate ask again. We do not, because the candidate's disk may have gone back since it first
    /// asked: it would win the same ballot twice, and write other entries under the same term and index.
    async fn vote(&self, request: VoteRequest<Types>) -> Reply {
        let _turn = self.voting.lock().await;
        if self.stored_vote()?.is_some_and(|stored| stored.leader_id == request.vote.leader_id) {
            tracing::debug!(rare = Cue::BallotRefusedAgain.text(), voter = %self.id, ballot = %request.vote);
            return Err(Silence::AlreadyGranted);
        }
        self.election_timer.release_if_silent().await?;
        self.attest(self.raft.vote(request)).await
    }

    async fn append(&self, mut request: AppendEntriesRequest<Types>) -> Reply {
        *self.contact.lock() = Instant::now();
        self.check_leader(request.vote)?;
        self.election_timer.hear(request.vote);
        // Only so much is shown to be in this log. `openraft` would remember the rest on trust.
        request.leader_commit = request.leader_commit.min(request.last_log_id());
        let narrow =
            |result: AppendResult<Types>| -> StreamAppendResult<Types> { result.map_err(Into::into) };
        self.attest(self.raft.append_entries(request).map_ok(narrow)).await
    }

    fn stored_vote(&self) -> Result<Option<Vote>, Silence> {
        self.engine.lock().get(VOTE, &()).map_err(Silence::failed)
    }

    fn check_leader(&self, vote: Vote) -> Result<(), Silence> {
        if self.proof().may_follow(vote) { Ok(()) } else { Err(Silence::Unproven) }
    }

    /// Adds to a reply what this voter was before it made it.
    async fn attest<T: Serialize>(&self, answer: impl Future<Output = Result<T, impl ToString>>) -> Reply {
        let doubt = self.network.doubt()?;
        let anchor = ancestry::anchor(&self.engine.lock()).map_err(Silence::failed)?;
        reply(answer.await.map(|reply| Attested { doubt, anchor, reply }))
    }
}

fn reply(result: Result<impl Serialize, impl ToString>) -> Reply {
    result.map(|reply| wire::encode(&reply)).map_err(Silence::failed)
}

fn settings(snapshot_every: u64) -> openraft::Config {
    openraft::Config {
        heartbeat_interval: HEARTBEAT_PERIOD.as_millis() as u64,
        election_timeout_min: PATIENCE.as_millis() as u64,
        election_timeout_max: LEADER_LEASE.as_millis() as u64,
        enable_pre_vote: Some(true),
        // A leader whose disk has gone back does not know what it wrote in its term.
        enable_leader_restore: Some(false),
        // A follower's log goes back when its disk does. The even number of voters makes that safe.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every.div_ceil(8)),
        max_in_snapshot_log_to_keep: snapshot_every,
        max_payload_entries: 1024,
        api_channel_size: Some(4096),
        backoff: Some("50ms 100ms ...500ms".into()),
        ..openraft::Config::default()
    }
}

#[cfg(test)]
mod tests {
    use transport::ClusterKey;

    use super::*;
    use crate::Tuning;

    #[test]
    fn no_ballot_is_granted_twice_even_to_requests_that_arrive_together() {
        let run = simhost::run(0, simhost::Tracing::Off, async |world| {
            let host = world.node("voter").boot();
            let config = Config {
                dir: "/voter".into(),
                address: "voter:1".into(),
                server: None,
                key: ClusterKey::from_bytes([1; 32]),
                apply: |_, _| Ok(bytes::Bytes::new()),
                last_stamp: Arc::new(|| None),
                tuning: Tuning::default(),
            };
            let grants = host.clone().spawn(async move {
                let engine = Engine::open(&host, &config.dir, engine::Options::tiny()).await.unwrap();
                let seat = Seat::create(&host, &config, &AddressBook::default(), &engine).await.unwrap();
                let ask =
                    async |term| seat.vote(VoteRequest::new(Vote::new(term, VoterId(7)), None)).await.is_ok();
                (tokio::join!(biased; ask(1), ask(1)), ask(1).await, ask(2).await)
            });
            grants.await
        });
        assert_eq!(run.outcome.unwrap(), ((true, false), false, true));
    }
}
