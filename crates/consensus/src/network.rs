//! What voters say to one another.
//!
//! Every message names the voter that it is for. Ids are random and never reused, so nothing reaches a voter
//! of another cluster, nor one that has taken a wiped voter's address.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use engine::Engine;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use host::Host;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use protocol::meta::Voter;
use protocol::wire;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use transport::{ClusterKey, Link, Message, Service};

use crate::addresses::AddressBook;
use crate::ancestry::{self, Anchor};
use crate::messages::{Body, RaftMessage};
use crate::proof::{self, Doubt, Election, Proof};
use crate::round_trips::RoundTrips;
use crate::snapshot::{Image, Page, Snapshot};
use crate::summary::Summary;
use crate::types::{Silence, Types, Vote, VoterId};
use crate::validate::{fit_to, is_reachable};

/// How long a voter has to answer. This bounds no failover, but one whose round trip is longer counts as cut off.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
/// How long it has to install a snapshot, and how much longer for each page.
const INSTALL_PATIENCE: Duration = Duration::from_secs(600);
const INSTALL_TIME_PER_PAGE: Duration = Duration::from_millis(250);
/// How long the news of a commit waits for an entry to travel with.
const COMMIT_NEWS_WAIT: Duration = Duration::from_millis(20);
/// When links to more addresses than this have been kept, most are to former voters.
const MAX_LINKS: usize = 32;

/// The reply to a ballot, an append or a poll, with what the caller needs to decide whether it counts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Attested<T> {
    pub doubt: Option<Doubt>,
    pub anchor: Option<Anchor>,
    pub reply: T,
}

/// The encoded reply, or why there is none.
pub(crate) type Reply = Result<Bytes, Silence>;

/// One voter's links to the others.
#[derive(Clone)]
pub(crate) struct Network {
    pub host: Host,
    key: ClusterKey,
    pub id: VoterId,
    address: String,
    pub addresses: AddressBook,
    message_bytes: usize,
    links: Arc<Mutex<BTreeMap<String, Link>>>,
    engine: Engine,
    pub proof: Arc<Proof>,
    /// Whether a voter with a better log has answered since this one last stood.
    pub is_outranked: Arc<AtomicBool>,
    /// Whether this leader keeps silent for now: see [`crate::make_way`].
    pub is_making_way: Arc<AtomicBool>,
    pub round_trips: Arc<RoundTrips>,
    /// This voter's latest.
    election: Arc<Mutex<Option<Arc<Election>>>>,
    /// The members that hold another history, each with the vote by which this voter led when it found that out.
    diverged: Arc<Mutex<BTreeMap<VoterId, Vote>>>,
}

impl Network {
    pub fn new(
        host: &Host,
        config: &crate::Config,
        addresses: &AddressBook,
        id: VoterId,
        engine: &Engine,
        proof: Proof,
    ) -> Self {
        Self {
            host: host.clone(),
            key: config.key.clone(),
            id,
            address: config.address.clone(),
            addresses: addresses.clone(),
            message_bytes: config.tuning.message_bytes,
            links: Arc::default(),
            engine: engine.clone(),
            proof: Arc::new(proof),
            is_outranked: Arc::default(),
            is_making_way: Arc::default(),
            round_trips: Arc::default(),
            election: Arc::default(),
            diverged: Arc::default(),
        }
    }

    pub fn summary(&self) -> Result<Summary, Silence> {
        Summary::of(&self.engine.lock()).map_err(Silence::failed)
    }

    /// `None` if this voter is proven.
    pub fn doubt(&self) -> Result<Option<Doubt>, Silence> {
        self.proof.doubt(|| Ok(Summary::of(&self.engine.lock())?.last)).map_err(Silence::failed)
    }

    /// Whether this voter's log holds all that the voter with this anchor has applied.
    pub fn holds(&self, anchor: Option<Anchor>) -> Result<bool, Silence> {
        anchor
            .map_or(Ok(true), |anchor| ancestry::holds(&self.engine.lock(), anchor))
            .map_err(Silence::failed)
    }

    /// Whether this voter has found, as the leader that won `vote`, that a member holds another history.
    pub fn has_diverged(&self, member: VoterId, vote: Vote) -> bool {
        self.diverged.lock().get(&member) == Some(&vote)
    }

    fn election(&self, ballot: Vote) -> Result<Arc<Election>, Silence> {
        let mut latest = self.election.lock();
        match &*latest {
            Some(election) if election.ballot == ballot => Ok(election.clone()),
            Some(election) if election.ballot > ballot => Err(Silence::failed("a later ballot has begun")),
            _ => Ok(latest.insert(Arc::new(Election::new(self, ballot)?)).clone()),
        }
    }

    /// A voter whose address in the membership is `recorded`.
    pub fn peer(&self, id: VoterId, recorded: &str) -> Peer {
        Peer { network: self.clone(), id, recorded: recorded.into() }
    }

    /// Where a member is now, as far as this voter knows.
    pub fn locate(&self, id: VoterId, recorded: &str) -> String {
        if id == self.id { self.address.clone() } else { self.addresses.resolve(id, recorded) }
    }

    fn link(&self, address: &str) -> Link {
        let mut links = self.links.lock();
        if links.len() > MAX_LINKS {
            links.clear();
        }
        let connect = || Link::new(&self.host, address, Service::Raft, self.key.clone().into());
        links.entry(address.into()).or_insert_with(connect).clone()
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, id: VoterId, voter: &Voter) -> Peer {
        self.peer(id, &voter.address)
    }
}

/// Another voter.
pub(crate) struct Peer {
    network: Network,
    pub id: VoterId,
    recorded: String,
}

impl Peer {
    /// A reply that fails the test counts as none.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        body: Body,
        patience: Duration,
        is_credible: impl FnOnce(&T) -> bool,
    ) -> Result<T, Silence> {
        let sent = matches!(body, Body::Append(_) | Body::PreVote(_) | Body::Vote(_)).then(Instant::now);
        let letter =
            RaftMessage { to: self.id, from: self.network.id, address: self.network.address.clone(), body };
        let link = self.network.link(&self.network.locate(self.id, &self.recorded));
        let call = link.call(Message::new(wire::encode(&letter)));
        let message = timeout(patience, call).await.map_err(Silence::failed)?.map_err(Silence::failed)?;
        sent.inspect(|sent| self.network.round_trips.record(self.id, sent.elapsed()));
        let reply = wire::decode::<Reply>(&message.head).map_err(Silence::failed)??;
        let reply = wire::decode(&reply).map_err(Silence::failed)?;
        self.network.proof.hear_from(self.id);
        if is_credible(&reply) { Ok(reply) } else { Err(Silence::failed("its reply breaks Raft's rules")) }
    }

    async fn call<T: DeserializeOwned>(
        &self,
        body: Body,
        is_credible: impl FnOnce(&T) -> bool,
    ) -> Result<T, RPCError<Types>> {
        self.ask(body, PATIENCE, is_credible).await.map_err(unreachable)
    }

    /// A peer may know a vote in this voter's own name, above the one `sent`, from before its disk went back.
    /// `openraft` would adopt it and go on as it was, so it is put in the peer's name, and ends the term like any other.
    fn disown(&self, vote: Vote, sent: Vote) -> Vote {
        if vote.leader_id.node_id == self.network.id && vote.leader_id > sent.leader_id {
            return Vote::new(vote.leader_id.term + 1, self.id);
        }
        vote
    }

    async fn canvass(&self, body: Body, sent: Vote) -> Result<Attested<VoteResponse<Types>>, Silence> {
        let is_credible = |it: &Attested<VoteResponse<Types>>| is_reachable(&it.reply.vote);
        let mut answer = self.ask(body, PATIENCE, is_credible).await?;
        answer.reply.vote = self.disown(answer.reply.vote, sent);
        self.network.is_outranked.fetch_or(answer.reply.last_log_id > self.network.summary()?.last, Relaxed);
        if answer.reply.vote_granted && !self.network.holds(answer.anchor)? {
            return Err(Silence::Contradicts);
        }
        Ok(answer)
    }

    /// Asks for a vote. One that is granted is held back until the election is won.
    async fn solicit(&self, request: VoteRequest<Types>) -> Result<VoteResponse<Types>, Silence> {
        let (own_log, election) = (request.last_log_id, self.network.election(request.vote)?);
        match self.canvass(Body::Vote(request), election.ballot).await {
            Ok(Attested { doubt, reply, .. }) if reply.vote_granted => {
                let is_won = election.count(&self.network, self.id, doubt).await;
                is_won
                    .then_some(reply)
                    .ok_or_else(|| Silence::failed("too few voters that have caught up voted"))
            }
            refusal => {
                let has_better_log = refusal.as_ref().is_ok_and(|it| it.reply.last_log_id > own_log);
                election.miss(has_better_log, refusal.as_ref().err());
                refusal.map(|it| it.reply)
            }
        }
    }

    pub async fn poll(&self) -> Result<Attested<Option<Vote>>, Silence> {
        self.ask(Body::Poll, PATIENCE, |it: &Attested<Option<Vote>>| it.reply.iter().all(is_reachable)).await
    }

    /// Sends entries, after vouching for the voter if it needs that. One that holds another history is only polled.
    async fn append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<StreamAppendResult<Types>, Silence> {
        let (network, sent) = (&self.network, request.vote);
        if network.is_making_way.load(Relaxed) {
            return Err(Silence::failed("this leader has no majority, and makes way for another"));
        }
        if !network.has_diverged(self.id, sent) {
            match self.offer(request.clone()).await {
                Err(Silence::Unproven | Silence::Contradicts) => {}
                result => return result,
            }
        }
        let Attested { doubt, anchor, reply: vote } = self.poll().await?;
        if let Some(higher) = vote.filter(|vote| vote.leader_id > sent.leader_id) {
            return Ok(Err(StreamAppendError::HigherVote(higher)));
        }
        if !network.holds(anchor)? {
            network.diverged.lock().insert(self.id, sent);
            return Err(Silence::Contradicts);
        }
        network.diverged.lock().remove(&self.id);
        if let Some(doubt) = doubt {
            proof::vouch(network, self, sent, doubt).await?;
        }
        self.offer(request).await
    }

    async fn offer(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<StreamAppendResult<Types>, Silence> {
        let fits = fit_to(&request);
        let answer = self.ask(Body::Append(request), PATIENCE, |it: &Attested<_>| fits(&it.reply)).await?;
        if self.network.holds(answer.anchor)? { Ok(answer.reply) } else { Err(Silence::Contradicts) }
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<SnapshotResponse<Types>, Silence> {
        let Image::Frozen(mut source) = snapshot.snapshot else {
            return Err(Silence::failed("only a frozen snapshot can be sent"));
        };
        let (transfer, mut pages) = (self.network.host.random(), 0);
        while let Some(rows) = source.next(self.network.message_bytes).map_err(Silence::failed)? {
            self.ask(
                Body::Page(Page { transfer, number: pages, total_bytes: source.total_bytes, rows }),
                PATIENCE * 4,
                |()| true,
            )
            .await?;
            pages += 1;
        }
        tracing::debug!(rare = Cue::SnapshotSent.text(), to = %self.id, pages);
        let patience = INSTALL_PATIENCE + INSTALL_TIME_PER_PAGE.mul_f64(pages as f64);
        let install = Body::Install { transfer, pages, vote, meta: snapshot.meta };
        let is_credible = |reply: &SnapshotResponse<Types>| is_reachable(&reply.vote);
        Ok(SnapshotResponse::new(self.disown(self.ask(install, patience, is_credible).await?.vote, vote)))
    }
}

fn unreachable(silence: Silence) -> RPCError<Types> {
    Unreachable::new(&silence).into()
}

/// Drops each request that only tells of a commit, if another soon follows and tells of it too.
///
/// No caller waits for a follower to apply an entry. But that request doubles the messages of a lone caller's change, and the
/// next change would queue behind it. A heartbeat is a stream of its own, which ends at once, so it does not wait.
fn without_bare_commits(
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
) -> BoxStream<'static, AppendEntriesRequest<Types>> {
    let merged = futures::stream::unfold(requests.fuse(), |mut requests| async move {
        let mut request = requests.next().await?;
        if request.entries.is_empty()
            && let Ok(Some(next)) = timeout(COMMIT_NEWS_WAIT, requests.next()).await
        {
            request = next;
        }
        Some((request, requests))
    });
    merged.boxed()
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let sent = request.vote;
        let mut result = self.append(request).await.map_err(unreachable)?;
        if let Err(StreamAppendError::HigherVote(higher)) = &mut result {
            *higher = self.disown(*higher, sent);
        }
        Ok(result.map_err(Into::into))
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        stream_append_sequential(self, without_bare_commits(requests), option)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // It asks about the term after its own.
        let own = Vote::new(request.vote.leader_id.term.saturating_sub(1), self.network.id);
        self.canvass(Body::PreVote(request), own).await.map(|it| it.reply).map_err(unreachable)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.solicit(request).await.map_err(unreachable)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        self.call(Body::TakeOver(request), |_| true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot) => sent.map_err(|silence| Unreachable::new(&silence).into()),
        }
    }
}
