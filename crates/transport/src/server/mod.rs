//! A daemon's port: accepts connections, has them prove the key, and starts a session for each.
//!
//! Until it has authenticated, a connection holds one handshake's worth of memory for ten seconds at most.
//! When too many are at that stage the oldest gives way, so strangers who linger lock nobody out.

mod budget;
mod ledger;
mod session;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use host::{Host, Listener, Stream, Task};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::handshake::{self, Refusal};
use crate::key::user_of;
use crate::silence::{PATIENCE, TICK};
use crate::tls::Acceptor;
use crate::{ClusterKey, Message, Service};
use budget::Budget;
pub use budget::Reservation;
use session::Session;

const MAX_STRANGERS: usize = 1024;
const MAX_CONNECTIONS: usize = 16_384;
const REPLIES_PER_CONNECTION: usize = 4 << 20;
/// After a failure to accept, such as running out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);

/// Answers one service's requests.
pub trait Handler: Send + Sync + 'static {
    /// Called in the order of a connection's requests. The futures run concurrently on the connection's
    /// task, so they must not block, and are dropped if the connection goes.
    fn handle(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message>;

    /// Told each time a guest of `user` runs into one of the port's limits, so that the service can count it.
    fn over_limit(&self, _user: u32, _limit: Limit) {}
}

/// A limit that the port sets for each user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    /// A connection was refused, because the user has too many.
    Connections,
    /// A connection was dropped, because it sent a request or read its replies too slowly.
    SlowPeer,
}

/// Who is at the other end of a connection.
pub struct Caller {
    /// Its address.
    pub peer: String,
    /// A guest's claim, which a holder of the key has vouched for. `None` if it holds the key itself.
    pub claim: Option<Bytes>,
    own_replies: Budget,
    all_replies: Budget,
}

impl Caller {
    /// A guest's uid, as its mount wrote it into the credential. `None` if the caller holds the key.
    pub fn user(&self) -> Option<u32> {
        self.claim.as_deref().map(user_of)
    }

    /// Waits for room for a reply of `bytes`. A handler whose replies can be large does this once, before
    /// it builds one, so that callers who ask much and read little cannot fill the daemon's memory.
    pub async fn reserve(&self, bytes: usize) -> Reservation {
        Reservation {
            _of_connection: self.own_replies.clone().charge(bytes).await,
            _of_service: self.all_replies.clone().charge(bytes).await,
        }
    }
}

/// A service, and the budgets that all its connections share.
#[derive(Clone)]
pub(crate) struct Offer {
    service: Service,
    pub(crate) handler: Arc<dyn Handler>,
    pub(crate) requests: Budget,
    pub(crate) replies: Budget,
}

impl Offer {
    fn new((service, handler): (Service, Arc<dyn Handler>)) -> Self {
        let (requests, replies) = match service {
            Service::Store => (64 << 20, 32 << 20),
            Service::Meta | Service::Raft => (16 << 20, 8 << 20),
        };
        Self { service, handler, requests: Budget::new(requests), replies: Budget::new(replies) }
    }
}

/// Serves at `listen` until the task is dropped, which closes every connection.
pub async fn serve(
    host: &Host,
    listen: &str,
    key: ClusterKey,
    services: Vec<(Service, Arc<dyn Handler>)>,
) -> io::Result<Task> {
    let listener = host.listen(listen).await?;
    let tls = key.uses_tls().then(Acceptor::new).transpose()?;
    let port = Port { host: host.clone(), key, tls, offers: services.into_iter().map(Offer::new).collect() };
    Ok(host.spawn(Arc::new(port).accept(listener)))
}

struct Port {
    host: Host,
    key: ClusterKey,
    tls: Option<Acceptor>,
    offers: Vec<Offer>,
}

impl Port {
    async fn accept(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        let mut connections = FuturesUnordered::new();
        let mut strangers = VecDeque::new();
        loop {
            let accepted = tokio::select! {
                biased;
                Some(()) = connections.next() => continue,
                accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => accepted,
            };
            match accepted {
                Ok(stream) => {
                    let evicted = line_up(&mut strangers);
                    connections.push(self.host.spawn(self.clone().attend(stream, evicted)));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn attend(self: Arc<Self>, mut stream: Stream, evicted: oneshot::Receiver<()>) {
        let services = self.offers.iter().map(|offer| offer.service);
        let greeting = handshake::greet(&self.host, &mut stream, &self.key, self.tls.as_ref(), services);
        let greeted = tokio::select! {
            biased;
            greeted = timeout(TICK * PATIENCE, greeting) => greeted,
            _ = evicted => return,
        };
        match greeted {
            Ok(Ok((chosen, claim))) => converse(&self.host, stream, self.offers[chosen].clone(), claim).await,
            Ok(Err(Refusal::Io(_))) | Err(_) => {
                tracing::trace!(peer = stream.peer, "left before proving the key")
            }
            Ok(Err(refusal)) => tracing::warn!(peer = stream.peer, "refused a connection: {refusal}"),
        }
    }
}

/// Adds a stranger to the line. The result resolves if it is pushed out.
fn line_up(strangers: &mut VecDeque<oneshot::Sender<()>>) -> oneshot::Receiver<()> {
    strangers.retain(|place| !place.is_closed());
    if strangers.len() == MAX_STRANGERS {
        strangers.pop_front();
    }
    let (place, evicted) = oneshot::channel();
    strangers.push_back(place);
    evicted
}

async fn converse(host: &Host, stream: Stream, offer: Offer, claim: Option<Bytes>) {
    let peer = stream.peer.clone();
    let own_replies = Budget::new(REPLIES_PER_CONNECTION);
    let caller = Caller { peer: peer.clone(), claim, own_replies, all_replies: offer.replies.clone() };
    let error = Session::new(host, stream, offer, caller).run().await;
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::TimedOut => {
            tracing::warn!(peer, "dropped a connection: {error}")
        }
        _ => tracing::trace!(peer, "a connection ended: {error}"),
    }
}
