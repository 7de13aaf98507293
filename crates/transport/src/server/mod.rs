//! A daemon's port: accepts connections, has them prove the key, and starts a session for each.
//!
//! Until it has authenticated, a connection holds one handshake's worth of memory for ten seconds at most.
//! [`handshakes`] bounds how many are at that stage, and [`accounts`] what each user holds afterwards.

mod accounts;
mod handshakes;
mod ledger;
mod reservation;
mod responder;
mod session;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::{Budget, Charge, Host, Listener, Stream, Task};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::cipher::Ciphers;
use crate::handshake::{Hello, Refusal, Verdict};
use crate::key::user_of;
use crate::silence::{PATIENCE, TICK};
use crate::{ClusterKey, Message, Service, TunnelPermit, relay};
use accounts::{Account, Users};
use handshakes::Entry;
pub use handshakes::Handshakes;
pub use reservation::Reservation;
use responder::Mailbox;
pub use responder::Responder;
use session::{Session, TOO_SLOW};

const MAX_HANDSHAKES: usize = 1024;
/// Fewer, if the process may not open so many files.
const MAX_CONNECTIONS: usize = 65_536;
const REPLIES_PER_CONNECTION: usize = 4 << 20;
/// After a failure to accept, such as running out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);

/// Takes one service's requests.
pub trait Endpoint: Send + Sync + 'static {
    /// Called in the order of a connection's requests, on the connection's task, so it must not block.
    ///
    /// For [`Service::Store`] that task is on a lane, so this must reach the service's state through [`Host::serially_soon`].
    /// The futures that it gives to the responder never overlap with other tasks.
    fn receive(self: Arc<Self>, request: Message, responder: Responder);

    /// Told each time a guest of `user` runs into one of the port's limits, so that the service can count it.
    fn over_limit(&self, _user: u32, _limit: Limit) {}

    /// Asked before a caller is relayed to `target`. It must refuse any address that is not a node of the cluster.
    fn permit_tunnel(&self, _caller: &Caller, _target: &str) -> Option<Arc<dyn TunnelPermit>> {
        None
    }
}

impl<T: Handler> Endpoint for T {
    fn receive(self: Arc<Self>, request: Message, responder: Responder) {
        let reply = self.start(responder.caller(), request);
        responder.answer(reply);
    }
}

/// An endpoint that answers each request with a future.
pub trait Handler: Endpoint {
    /// Called in the order of a connection's requests. The futures run concurrently on the connection's
    /// task, so they must not block, and are dropped if the connection goes.
    fn handle(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message>;

    /// What the port calls. A service whose requests can wait for one another overrides it, to park those.
    fn start(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Progress> {
        self.handle(caller, request).map(Progress::Replied).boxed()
    }
}

/// How a request gives up its room in the port's budgets.
pub enum Progress {
    /// It has ended.
    Replied(Message),
    /// It holds only a little memory now, and may wait for a later request. If it kept its room, enough waiters
    /// for a lock would keep the unlock from being read.
    Parked(BoxFuture<'static, Message>),
    /// Likewise, and its caller is in no hurry to notice that this server has died. Signs of life then come less often.
    LongPoll(BoxFuture<'static, Message>),
}

impl Progress {
    /// Waits for the reply.
    pub async fn reply(self) -> Message {
        match self {
            Self::Replied(reply) => reply,
            Self::Parked(reply) | Self::LongPoll(reply) => reply.await,
        }
    }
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
    account: Arc<Account>,
    mailbox: Mailbox,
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
            _of_account: self.account.replies.clone().charge(bytes).await,
        }
    }
}

/// A service, and the account of all its callers that hold the key.
struct Offer {
    service: Service,
    handler: Arc<dyn Endpoint>,
    key_holders: Arc<Account>,
}

/// Serves at `listen` until the task is dropped, which closes every connection.
pub async fn serve(
    host: &Host,
    listen: &str,
    key: ClusterKey,
    services: Vec<(Service, Arc<dyn Endpoint>)>,
) -> io::Result<Task> {
    let listener = host.listen(listen).await?;
    let max_connections = listener.capacity().min(MAX_CONNECTIONS);
    let offer = |(service, handler)| Offer {
        service,
        handler,
        key_holders: Arc::new(Account::for_key_holders(service, max_connections)),
    };
    let port = Port {
        host: host.clone(),
        key,
        offers: services.into_iter().map(offer).collect(),
        max_connections,
        handshakes: Handshakes::new(MAX_HANDSHAKES.min(max_connections / 16)),
        users: Users::new(max_connections),
    };
    Ok(host.spawn(Arc::new(port).accept(listener)))
}

struct Port {
    host: Host,
    key: ClusterKey,
    offers: Vec<Offer>,
    max_connections: usize,
    handshakes: Arc<Handshakes>,
    users: Users,
}

/// A caller that has a place at a service.
struct Admitted {
    handler: Arc<dyn Endpoint>,
    caller: Caller,
    is_tunnel: bool,
    service: Service,
    _connection: Charge,
}

impl Port {
    async fn accept(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        let mut connections = FuturesUnordered::new();
        loop {
            let accepted = tokio::select! {
                biased;
                Some(()) = connections.next() => continue,
                accepted = listener.accept(), if connections.len() < self.max_connections => accepted,
            };
            match accepted {
                Ok(stream) => {
                    let (entry, evicted) = self.handshakes.add(&stream.peer);
                    connections.push(self.host.spawn(self.clone().attend(stream, entry, evicted)));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn attend(self: Arc<Self>, mut stream: Stream, entry: Entry, evicted: oneshot::Receiver<()>) {
        let greeted = tokio::select! {
            biased;
            greeted = timeout(TICK * PATIENCE, self.greet(&mut stream, entry)) => greeted,
            _ = evicted => return,
        };
        match greeted {
            Ok(Ok((admitted, ciphers))) if admitted.is_tunnel => {
                let Admitted { handler, caller, .. } = &admitted;
                let ended =
                    Box::pin(relay::serve(&self.host, stream, ciphers.receiving, &**handler, caller)).await;
                tracing::debug!(peer = caller.peer, ?ended, "a tunnel ended");
            }
            Ok(Ok((admitted, ciphers))) => converse(&self.host, stream, ciphers, admitted).await,
            Ok(Err(Refusal::Io(_))) | Err(_) => {
                tracing::trace!(peer = stream.peer, "left before proving the key")
            }
            // `admit` has logged this one, with the user.
            Ok(Err(Refusal::TooManyConnections)) => {}
            Ok(Err(refusal)) => tracing::warn!(peer = stream.peer, "refused a connection: {refusal}"),
        }
    }

    async fn greet(&self, stream: &mut Stream, mut entry: Entry) -> Result<(Admitted, Ciphers), Refusal> {
        let hello = Hello::read(&self.host, stream, &self.key).await?;
        if handshakes::has_caller_left(stream) {
            return Err(Refusal::Io(io::ErrorKind::ConnectionAborted.into()));
        }
        entry.identify(hello.claim.as_deref().map(user_of));
        match self.admit(&hello, &stream.peer) {
            Ok(admitted) => Ok((admitted, hello.accept(stream).await?)),
            Err(verdict) => Err(hello.refuse(stream, verdict).await),
        }
    }

    fn admit(&self, hello: &Hello, peer: &str) -> Result<Admitted, Verdict> {
        let user = hello.claim.as_deref().map(user_of);
        let is_tunnel = hello.service == Service::Relay as u8;
        let (service, descriptors) = if is_tunnel { (Service::Store as u8, 2) } else { (hello.service, 1) };
        let is_wanted = |offer: &&Offer| {
            offer.service as u8 == service && (user.is_none() || offer.service == Service::Store)
        };
        let offer = self.offers.iter().find(is_wanted).ok_or(Verdict::NoService)?;
        let account = user.map_or_else(|| offer.key_holders.clone(), |user| self.users.account(user));
        let Some(connection) = account.connections.try_charge(descriptors) else {
            tracing::warn!(
                peer,
                user,
                "refused a connection: the user, or all users together, have too many"
            );
            user.inspect(|&user| offer.handler.over_limit(user, Limit::Connections));
            return Err(Verdict::TooManyConnections);
        };
        let own_replies = Budget::new(REPLIES_PER_CONNECTION);
        let caller = Caller {
            peer: peer.to_owned(),
            claim: hello.claim.clone(),
            own_replies,
            account,
            mailbox: Mailbox::default(),
        };
        Ok(Admitted {
            handler: offer.handler.clone(),
            caller,
            is_tunnel,
            service: offer.service,
            _connection: connection,
        })
    }
}

async fn converse(host: &Host, stream: Stream, ciphers: Ciphers, admitted: Admitted) {
    let Admitted { handler, caller, service, _connection, .. } = admitted;
    let (peer, user) = (stream.peer.clone(), caller.user());
    let session = Session::new(host, stream, ciphers, handler.clone(), caller).run();
    let error = if service == Service::Store { host.spawn_on_lane(session).await } else { session.await };
    match error.kind() {
        TOO_SLOW => {
            tracing::warn!(peer, user, "dropped a connection: {error}");
            user.inspect(|&user| handler.over_limit(user, Limit::SlowPeer));
        }
        io::ErrorKind::InvalidData | io::ErrorKind::TimedOut => {
            tracing::warn!(peer, user, "dropped a connection: {error}")
        }
        _ => tracing::trace!(peer, "a connection ended: {error}"),
    }
}
