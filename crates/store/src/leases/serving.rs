//! This server's serving lease. [`protocol::serving`] has the rules.
//!
//! The lease is also the server's pause detector. It is counted by [`host::Host::uptime`], so a server that was stopped
//! or suspended for a term finds no lease when it wakes, and answers nobody until it has heard what it has missed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use data::Contact;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use protocol::serving::{LeaseReply, LeaseRequest, PeerList, PeerListId, ProveLease, Round, TERM, Vouch};
use protocol::store::{Answer, Refusal, Request};
use protocol::{ClientId, Sabotage, ServerId, sabotaged};
use tokio::time::{sleep, timeout};
use transport::Message;

use crate::server::Server;

/// With less than this left of the service's lease, a heartbeat asks the leader to hurry.
const URGENT_BELOW: Duration = Duration::from_millis(3500);
/// With less than this left of any lease, the server asks its peers.
const ASK_PEERS_BELOW: Duration = Duration::from_millis(2500);
/// How long the peers have to answer. A later answer would leave little of a term.
const VOUCH_TIMEOUT: Duration = Duration::from_secs(4);
/// The pause after too few peers have vouched.
const VOUCH_RETRY: Duration = Duration::from_millis(500);
/// How long a request waits for a lease before it is refused.
const REQUEST_WAIT: Duration = Duration::from_secs(2);

/// Times are readings of [`host::Host::uptime`].
#[derive(Default)]
pub(crate) struct ServingLease {
    /// Counts this run's registrations. A server that was forced out gets a lease again only after another one.
    registration: u64,
    from_service_until: Duration,
    /// When the lease ends, from either source.
    until: Duration,
    /// A [`ProveLease`] waits for a lease that lasts this long.
    wanted_until: Duration,
    /// The latest list that the service or a peer has sent.
    list: Option<Arc<PeerList>>,
    /// The last that the service has sent.
    told: Option<PeerListId>,
    round: Round,
    /// This leader's heartbeats that have yet to earn a lease: the round in which each arrived, and when it was sent.
    unbacked: VecDeque<(u64, Duration)>,
}

impl ServingLease {
    /// Gives up the lease and the list. The service no longer knows this run, so it may have been forced out.
    pub(crate) fn surrender(&mut self) {
        *self = Self { registration: self.registration + 1, ..Self::default() };
    }

    pub(crate) fn request(&self, now: Duration) -> LeaseRequest {
        let is_urgent = self.from_service_until < now + URGENT_BELOW || self.until < self.wanted_until;
        LeaseRequest { list: self.told, round: self.round, is_urgent }
    }

    /// Takes in the reply to a heartbeat that was sent at `asked`, once the server has entered the epochs in it.
    pub(crate) fn hear(&mut self, asked: Duration, reply: LeaseReply) {
        if let Some(list) = reply.list {
            self.told = Some(list.id);
            self.adopt(list);
        }
        if reply.round.leadership != self.round.leadership {
            self.unbacked.clear();
        }
        self.round = reply.round;
        self.unbacked.retain(|&(_, sent)| sent + TERM > asked);
        self.unbacked.push_back((reply.arrived_in, asked));
        while let Some((_, sent)) = self.unbacked.pop_front_if(|(round, _)| *round < reply.backed) {
            self.from_service_until = sent + TERM;
        }
        self.until = self.until.max(self.from_service_until);
    }

    /// Whether a server on its peer list has this address.
    pub(crate) fn lists(&self, address: &str) -> bool {
        self.list.iter().flat_map(|list| list.runs.values()).any(|(_, listed)| listed == address)
    }

    fn adopt(&mut self, list: PeerList) {
        if self.list.as_ref().is_none_or(|own| own.id <= list.id) {
            self.list = Some(Arc::new(list));
        }
    }

    pub(crate) fn vouch(&self, Vouch(theirs): Vouch) -> Answer<Option<PeerList>> {
        let own = self.list.as_deref().ok_or(Refusal::NotReady)?;
        Ok((own.id > theirs).then(|| own.clone()))
    }
}

/// Whether a client acts on the answer. The servers' own traffic goes on without a lease.
pub(crate) fn is_needed_for(request: &Request) -> bool {
    use Request::*;
    matches!(
        request,
        Write(_)
            | Lookup(_)
            | WatchedLookup(_)
            | WatchedMeasure(_)
            | Renew(_)
            | Reserve(_)
            | TellWatchers(_)
            | Measure(_)
            | FindFrontier(_)
            | ListData(_)
            | Announce(_)
            | CheckSettled(_)
            | ListMarks(_)
            | StoreMarks(_)
    )
}

impl Server {
    /// Runs `serve` only under the lease, and gives its reply only if the lease still stands. A write that a pause has held
    /// up must not be acknowledged to a group that has gone on without it.
    pub(crate) async fn under_lease(&self, serve: BoxFuture<'static, Message>) -> Answer<Message> {
        let registration = self.lease().await?;
        let reply = serve.await;
        self.check_lease(registration).map(|()| reply)
    }

    /// Waits a while for the lease. Returns the registration that it is under.
    pub(crate) async fn lease(&self) -> Answer<u64> {
        match self.leased_registration() {
            Some(registration) => Ok(registration),
            None => Box::pin(self.await_lease()).await,
        }
    }

    /// Refuses an evicted mount. The list may be out of date unless the lease stands.
    pub(crate) fn check_mount(&self, mount: Option<ClientId>) -> Answer<()> {
        let is_evicted =
            |mount| self.serving.lock().list.as_ref().is_some_and(|list| list.evicted.contains(&mount));
        if mount.is_some_and(is_evicted) { Err(Refusal::Evicted) } else { Ok(()) }
    }

    pub(crate) fn check_lease(&self, registration: u64) -> Answer<()> {
        if self.leased_registration() == Some(registration) { Ok(()) } else { Err(Refusal::NotReady) }
    }

    /// Concurrent requests share one renewal.
    pub(crate) async fn prove_lease(&self, ProveLease(at): ProveLease) -> Answer<()> {
        self.seats.lock().member_at(at)?;
        let (wanted, mut renewals) = (self.host.uptime() + TERM, self.lease_renewed.subscribe());
        let registration = {
            let mut lease = self.serving.lock();
            lease.wanted_until = wanted;
            lease.registration
        };
        tracing::debug!(rare = Cue::ReaderAsksForProofOfAServingLease.text());
        self.lease_wanted.notify_one();
        let renewal = async {
            while self.serving.lock().until < wanted {
                _ = renewals.changed().await;
            }
        };
        timeout(TERM, renewal).await.map_err(|_| Refusal::NotReady)?;
        self.check_lease(registration)
    }

    /// See [`protocol::store::Found::is_unsure`].
    pub(crate) fn is_unsure(&self) -> bool {
        let is_sure =
            self.config.tuning.trusts_clock && self.host.uptime() < self.serving.lock().from_service_until;
        !is_sure && !sabotaged(Sabotage::TrustFrozenClock)
    }

    pub(crate) fn leased_registration(&self) -> Option<u64> {
        let lease = self.serving.lock();
        (self.host.uptime() < lease.until || sabotaged(Sabotage::ServeWithoutLease))
            .then_some(lease.registration)
    }

    async fn await_lease(&self) -> Answer<u64> {
        // A server that is starting is refused at once, so that its callers turn to other members.
        if !self.seats.lock().is_registered() {
            return Err(Refusal::NotReady);
        }
        tracing::debug!(rare = Cue::RequestWaitsForAServingLease.text());
        let mut renewals = self.lease_renewed.subscribe();
        // The timers stood still if the machine was suspended, so the worker may not know that the lease has ended.
        self.lease_wanted.notify_one();
        let renewal = async {
            loop {
                match self.leased_registration() {
                    Some(registration) => return registration,
                    None => _ = renewals.changed().await,
                }
            }
        };
        timeout(REQUEST_WAIT, renewal).await.map_err(|_| Refusal::NotReady)
    }
}

/// Renews the lease from the peers whenever the service has let it run low, or a reader wants it proved.
pub(crate) async fn run(server: Arc<Server>) {
    // These keep their connections open from one renewal to the next.
    let mut contacts = BTreeMap::new();
    loop {
        let (until, wanted_until, list) = {
            let lease = server.serving.lock();
            (lease.until, lease.wanted_until, lease.list.clone())
        };
        let rest = until.saturating_sub(server.host.uptime() + ASK_PEERS_BELOW);
        if !rest.is_zero() && until >= wanted_until {
            _ = timeout(rest, server.lease_wanted.notified()).await;
            if !server.serving.lock().request(server.host.uptime()).is_urgent {
                contacts.clear();
            }
            continue;
        }
        // A new run gives the leader's urgent round a moment first, or a cluster's start would cost a call for each pair.
        if until.is_zero() {
            sleep(VOUCH_RETRY * 2).await;
        }
        let is_due = server.serving.lock().until == until;
        let list = list.filter(|list| list.includes(server.config.server, server.boot));
        let has_news = match list {
            _ if !is_due => true,
            Some(list) => timeout(VOUCH_TIMEOUT, ask_peers(&server, &list, &mut contacts)).await == Ok(true),
            None => false,
        };
        if !has_news {
            sleep(VOUCH_RETRY).await;
        }
    }
}

/// Returns whether the lease was renewed, or a later list was learnt.
async fn ask_peers(server: &Server, list: &PeerList, contacts: &mut BTreeMap<ServerId, Contact>) -> bool {
    let (asked, registration) = (server.host.uptime(), server.serving.lock().registration);
    let peers = list.runs.iter().filter(|&(&id, _)| id != server.config.server);
    *contacts = peers.map(|(&id, (_, address))| (id, server.peers.contact(id, address))).collect();
    let ask = async |peer: &Contact| loop {
        match peer.ask(Vouch(list.id)).await {
            Ok(answer) => return answer,
            Err(_) => sleep(VOUCH_RETRY).await,
        }
    };
    let mut answers: FuturesUnordered<_> = contacts.values().map(ask).collect();
    // With this server's own word, these are more than half.
    let mut later = None;
    for _ in 0..list.runs.len() / 2 {
        later = answers.next().await.flatten();
        if later.is_some() {
            break;
        }
    }
    let mut lease = server.serving.lock();
    match later {
        _ if lease.registration != registration => return false,
        Some(later) => lease.adopt(later),
        None => {
            tracing::debug!(rare = Cue::ServingLeaseFromPeers.text());
            lease.until = lease.until.max(asked + TERM);
            server.lease_renewed.send_replace(());
        }
    }
    true
}
