//! Calls to the metadata service, wherever its leader is.
//!
//! A call keeps one request id through all its retries, so it takes effect once. It has no time-out of its
//! own short of the deadline: it waits for as long as the node that has it still leads, and moves as soon as
//! another does.

mod canvass;
mod death_notice;
mod format;
mod inspect;
mod neighbours;
mod search;
mod slots;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use host::Host;
use parking_lot::Mutex;
use protocol::history::Stamp;
use protocol::meta::{
    Answer, Ask, Directory, Edition, FormatError, Question, Request, ServiceRequest, Verdict,
};
use protocol::namespace::{self, Credentials, MAX_REQUESTS_PER_USER, Origin, Point};
use protocol::wire::{self, Call};
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use transport::{Credential, Link, Message, Relays};

pub use death_notice::DeathNotice;
pub use inspect::{GiveUpError, Inspection, Outage, RISK_OF_GIVING_UP, VoterState};
use neighbours::Neighbours;
use search::{Leader, Map};
use slots::Slots;

use crate::deadline::timeout_awake;
use crate::{Identity, PerUser};

/// How long a call keeps trying, unless it is told otherwise.
const DEADLINE: Duration = Duration::from_secs(60);
/// A leader that says nothing for this long, with a call waiting, is asked whether it still leads.
const SUSPICION: Duration = Duration::from_millis(800);
/// The pause before a call is sent for the third time, and the most that later pauses grow to.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));

/// Why the metadata service gave no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MetaError {
    /// No leader answered before the deadline. The request may have taken effect.
    #[error(
        "cannot reach the metadata service: {0}; check --meta, and run `stripeline status` to see which of its voters are missing"
    )]
    Unreachable(String),
    /// The nodes that answer have no file system.
    #[error("{0} has no file system yet; run `stripeline format`")]
    Unformatted(String),
    /// The key or the version is wrong. Trying again will not help.
    #[error("{0}")]
    Refused(String),
    /// The reply made no sense.
    #[error("the metadata service sent a {0}")]
    Malformed(#[from] wire::Malformed),
    /// A format was refused.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// Neither the service nor the storage servers will serve this client again.
    #[error(
        "this mount has been evicted with `stripeline client evict`, and all its calls fail; mount it again"
    )]
    Evicted,
}

/// A cheap handle on the metadata service.
#[derive(Clone)]
pub struct MetaLink {
    shared: Arc<Shared>,
    deadline: Option<Duration>,
    is_read_only: bool,
}

struct Shared {
    host: Host,
    credential: Credential,
    slots: Slots,
    identity: Identity,
    in_flight: PerUser,
    map: Mutex<Map>,
    /// The directory of the cluster that this link belongs to. It belongs to the first whose leader answers.
    directory: watch::Sender<Option<Directory>>,
    /// See [`MetaLink::stamp`].
    stamp: Mutex<Option<Stamp>>,
    /// See [`MetaLink::led_since`].
    led_since: watch::Sender<protocol::Timestamp>,
    /// See [`Ask::seen`].
    seen: Mutex<Option<Stamp>>,
    neighbours: Arc<Neighbours>,
    /// The leader's time in the last reply about names.
    time: Mutex<protocol::Timestamp>,
    /// Held by whoever is looking for the leader, so that one search serves every call.
    searching: tokio::sync::Mutex<()>,
}

impl MetaLink {
    /// A link that starts from the addresses of any nodes, and learns the rest.
    pub fn new(host: &Host, addresses: Vec<String>, credential: impl Into<Credential>) -> Self {
        let (id, directory) = (protocol::ClientId(host.random()), watch::Sender::new(None));
        let shared = Shared {
            host: host.clone(),
            credential: credential.into(),
            slots: Slots::new(id.0),
            identity: Identity::new(id),
            in_flight: PerUser::new(MAX_REQUESTS_PER_USER),
            map: Mutex::new(Map::new(addresses)),
            neighbours: Arc::new(Neighbours::new(directory.subscribe())),
            directory,
            stamp: Mutex::default(),
            led_since: watch::Sender::default(),
            seen: Mutex::default(),
            time: Mutex::default(),
            searching: tokio::sync::Mutex::new(()),
        };
        Self { shared: Arc::new(shared), deadline: Some(DEADLINE), is_read_only: false }
    }

    /// The client that its requests come from.
    pub fn identity(&self) -> &Identity {
        &self.shared.identity
    }

    /// How long its calls wait.
    pub fn deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// The same link, whose calls give up after `deadline`. With none, they also wait for a format.
    pub fn with_deadline(&self, deadline: Option<Duration>) -> Self {
        Self { deadline, ..self.clone() }
    }

    /// The same link, which refuses the requests that [modify](namespace::Request::modifies) the namespace.
    pub fn read_only_if(self, is_read_only: bool) -> Self {
        Self { is_read_only, ..self }
    }

    /// The reply to a request that this link does not send.
    pub fn refusal_of(&self, request: &namespace::Request) -> Option<Bytes> {
        let refusal = || wire::encode(&namespace::Answer::<()>::Err(namespace::Refusal::ReadOnly));
        (self.is_read_only && request.modifies()).then(refusal)
    }

    /// Has the leader serve a request, once.
    pub async fn call<C: Call<Request: Into<Request>>>(&self, call: C) -> Result<C::Reply, MetaError> {
        self.request(call.into().into()).await
    }

    /// The same on behalf of a user. Only a few of that user's requests are sent at once, so that they cannot fill
    /// the connection that all users share.
    pub async fn call_as<C: Call<Request = namespace::Request>>(
        &self,
        caller: &Credentials,
        call: C,
    ) -> Result<C::Reply, MetaError> {
        self.request(Request::Namespace(caller.clone(), call.into(), None)).await
    }

    async fn request<T: DeserializeOwned>(&self, request: Request) -> Result<T, MetaError> {
        Ok(wire::decode(&self.send(request).await?)?)
    }

    /// Like [`Self::call_as`], but gives the reply as it was encoded.
    pub async fn send_as(
        &self,
        caller: &Credentials,
        request: namespace::Request,
        origin: Option<Origin>,
    ) -> Result<Bytes, MetaError> {
        self.send(Request::Namespace(caller.clone(), request, origin)).await
    }

    async fn send(&self, request: Request) -> Result<Bytes, MetaError> {
        if let Request::Namespace(_, request, _) = &request
            && let Some(refusal) = self.refusal_of(request)
        {
            return Ok(refusal);
        }
        if !matches!(request, Request::Service(ServiceRequest::AcknowledgeEviction(_))) {
            self.identity().check()?;
        }
        let delivery = async {
            let _permit = match &request {
                Request::Namespace(caller, ..) if !caller.is_root() => {
                    Some(self.shared.in_flight.acquire(caller.uid).await)
                }
                _ => None,
            };
            let slot = self.shared.slots.take();
            self.deliver(Question::Call(slot.id(), request)).await
        };
        // Every call that might ask the service would otherwise hold copies of this large future, and move them.
        self.in_time(Box::pin(delivery)).await?
    }

    /// Gives up on something that waits for the service, at this link's deadline.
    pub async fn in_time<T>(&self, wait: impl Future<Output = T>) -> Result<T, MetaError> {
        match self.deadline {
            Some(deadline) => timeout_awake(deadline, wait).await.map_err(|_| self.unreachable()),
            None => Ok(wait.await),
        }
    }

    /// Follows the directory of this link's cluster. There is none until a leader has answered.
    pub fn directory(&self) -> watch::Receiver<Option<Directory>> {
        self.shared.directory.subscribe()
    }

    /// Takes a directory as this link's own, unless it has a later one, or another cluster's.
    pub fn adopt(&self, directory: Directory) {
        self.shared.adopt(directory);
    }

    /// Notes a directory from a node that does not lead, as a place to look.
    pub fn hear_of(&self, directory: Directory) {
        self.shared.hear_of(directory);
    }

    /// The last stamp that this node's storage server was given. The node shows it to a new leader.
    pub fn stamp(&self) -> Option<Stamp> {
        *self.shared.stamp.lock()
    }

    /// The latest moment of the service's history that this link has heard of.
    pub fn last_heard(&self) -> Point {
        let position =
            self.shared.seen.lock().map_or(0, |stamp| stamp.era.base().saturating_add(stamp.position));
        Point { position: protocol::FencingToken(position), time: *self.shared.time.lock() }
    }

    /// Sets [`Self::stamp`].
    pub fn set_stamp(&self, stamp: Option<Stamp>) {
        let before = std::mem::replace(&mut *self.shared.stamp.lock(), stamp);
        if before.zip(stamp).is_some_and(|(before, new)| !before.has_leader_of(&new)) {
            self.led_since().send_replace(protocol::Timestamp(self.shared.host.wall_nanos()));
        }
    }

    /// See [`protocol::meta::NodeReport::led_since`]. The node keeps it on disk.
    pub fn led_since(&self) -> &watch::Sender<protocol::Timestamp> {
        &self.shared.led_since
    }

    /// Names a way to list the storage servers, which are asked for the leader when no other known node answers.
    /// They also relay to a voter that this node has no route to.
    pub fn fall_back_on(&self, servers: Relays) {
        *self.shared.neighbours.connected.lock() = servers;
    }

    /// The servers that this node's storage server has shared a group with. They lead `stripeline recover` to the rest.
    pub fn peers(&self) -> Vec<String> {
        self.shared.neighbours.peers.lock().iter().cloned().collect()
    }

    /// Adds a group's members to [`Self::peers`].
    pub fn note_peers(&self, group: &protocol::Group) {
        self.shared.neighbours.peers.lock().extend(group.members.iter().map(|member| member.address.clone()));
    }

    /// The address of the node that has answered as the leader in the last few seconds.
    pub fn leader(&self) -> Option<String> {
        let leader = self.shared.map.lock().leader.clone()?;
        (leader.heard.elapsed() < SUSPICION * 4).then(|| leader.address.to_string())
    }

    /// This link's own connection to a voter or to one of the addresses that it was given, for other questions to the same node.
    pub fn link_to(&self, address: &str) -> Link {
        self.shared.kept_link(address)
    }

    /// The error for one who has waited for the service in vain.
    pub fn unreachable(&self) -> MetaError {
        MetaError::Unreachable(self.shared.map.lock().trouble.clone())
    }

    async fn deliver(&self, question: Question) -> Result<Bytes, MetaError> {
        let mut pause = Duration::ZERO;
        loop {
            let known = self.shared.map.lock().leader.clone();
            let leader = match known {
                Some(leader) => leader,
                None => self.shared.search(self.deadline.is_none()).await?,
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.shared.ask(&leader.link, question.clone()) => outcome,
                () = self.superseded(&leader) => continue,
            };
            match outcome {
                Ok((Verdict::Leading, reply)) => {
                    self.shared.map.lock().heard_from(&leader);
                    return Ok(reply);
                }
                Ok((Verdict::Rejected(reason), _)) => return Err(MetaError::Refused(reason)),
                Ok((Verdict::Evicted, _)) => {
                    self.identity().note_evicted();
                    return Err(MetaError::Evicted);
                }
                other => {
                    let outcome = other.map(|(verdict, _)| verdict);
                    tracing::debug!(address = %leader.address, ?outcome, "looking for the leader again");
                    self.shared.map.lock().forget(&leader);
                }
            }
            if !pause.is_zero() {
                sleep(self.shared.host.jittered(pause)).await;
            }
            pause = (pause * 3 / 2).clamp(RETRY_PAUSES.0, RETRY_PAUSES.1);
        }
    }

    /// Resolves once another node is found to lead. A leader that is frozen or cut off says nothing.
    async fn superseded(&self, leader: &Leader) {
        loop {
            let since = Instant::now();
            sleep(SUSPICION).await;
            let heard = self.shared.map.lock().heard_since(since);
            let current = match heard {
                Some(current) => Ok(current),
                None => self.shared.search(true).await,
            };
            if current.is_ok_and(|current| current.address != leader.address) {
                return;
            }
        }
    }
}

impl Shared {
    fn edition(&self) -> Option<Edition> {
        self.directory.borrow().as_ref().map(Directory::edition)
    }

    fn adopt(&self, directory: Directory) {
        self.directory.send_if_modified(|own| {
            let later = |own: &Directory| own.edition().is_before(directory.edition());
            let news = own.as_ref().is_none_or(later);
            if news {
                *own = Some(directory);
            }
            news
        });
    }

    fn hear_of(&self, directory: Directory) {
        if self.edition().is_some() {
            self.adopt(directory);
        } else {
            self.map.lock().hear_of(directory);
        }
    }

    /// Asks one node, and learns from its answer where the voters are.
    async fn ask(&self, link: &Link, question: Question) -> Result<(Verdict, Bytes), transport::Error> {
        let seen = *self.seen.lock();
        let head = wire::encode(&Ask { knows: self.edition(), seen, question });
        let message = link.call(Message::new(head)).await?;
        let Answer { directory, stamp, time, verdict, reply } = match wire::decode(&message.head) {
            Ok(answer) => answer,
            Err(error) => return Ok((Verdict::Rejected(error.to_string()), Bytes::new())),
        };
        if let Some(new) = stamp {
            *self.time.lock() = time;
            // Another leader's stamp takes the place of one that it has been shown, and of no other.
            let mut own = self.seen.lock();
            if own.is_none_or(
                |it| if it.has_leader_of(&new) { it.position < new.position } else { *own == seen },
            ) {
                *own = stamp;
            }
        }
        match directory {
            Some(directory) if verdict == Verdict::Leading => self.adopt(directory),
            Some(directory) => self.hear_of(directory),
            None => {}
        }
        Ok((verdict, reply))
    }
}
