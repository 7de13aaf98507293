//! A link's task: connects when a call waits, and backs off while that fails. If it has relays, it looks for a
//! [detour](super::detour) meanwhile, and likewise while a connection is silent.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::{DialPriority, Host, Stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::connection::Connection;
use super::detour::Route;
use super::{Queue, Relays, Served, fail};
use crate::cipher::Ciphers;
use crate::handshake::{self, Refusal};
use crate::silence::{PATIENCE, TICK, no_answer};
use crate::{Credential, Error, Service};

const LEAST_BACK_OFF: Duration = Duration::from_millis(20);
const MOST_BACK_OFF: Duration = Duration::from_millis(500);
/// Most nodes that cannot be reached are dead, and every rank of a job would go on asking relays for them.
const MOST_DETOUR_PAUSE: Duration = Duration::from_secs(12);
/// A route that drops only large packets passes every handshake, and stalls at the first fragment. So once two direct
/// connections have stalled within this time, the link stays on its relay for as long.
const RELAPSE: Duration = Duration::from_secs(60);

/// A handshake may last this many times the usual patience, while the dial budget allows no new one.
const HANDSHAKE_PATIENCES_MAX: u32 = 3;

/// An authenticated connection.
pub(super) type Channel = Box<(Stream, Ciphers)>;

pub(super) struct Dialer {
    pub host: Host,
    pub address: String,
    pub service: Service,
    pub credential: Credential,
    pub relays: Option<Relays>,
}

impl Dialer {
    pub(super) async fn run(self, served: Served) {
        let queue = &served.0;
        let (mut next, mut last_stall, mut hold) = (None, None, Duration::ZERO);
        loop {
            let route = match next.take() {
                Some(route) => route,
                None => {
                    poll_fn(|context| queue.lock().poll_wanted(context)).await;
                    Box::pin(self.find_route(queue)).await
                }
            };
            queue.lock().back_off = None;
            let is_relayed = matches!(route, Route::Relayed(_));
            queue.lock().is_relayed = is_relayed;
            let (Route::Direct(channel) | Route::Relayed(channel)) = route;
            let mut connection = Connection::new(&self.host, channel.0, channel.1, queue);
            let ended = match is_relayed {
                true => self.use_tunnel(&mut connection, std::mem::take(&mut hold)).await,
                false => self.use_direct(&mut connection, last_stall).await.inspect(|_| {
                    hold =
                        if is_recent(last_stall.replace(Instant::now())) { RELAPSE } else { Duration::ZERO };
                }),
            };
            match ended {
                Ok(route) => {
                    connection.close(&self.address, "another route is taken");
                    next = Some(route);
                }
                Err(reason) => fail_unsent(queue, &connection.close(&self.address, reason)),
            }
        }
    }

    /// Runs a direct connection until it fails, or stalls and is outdone by another.
    async fn use_direct(
        &self,
        connection: &mut Connection<'_>,
        last_stall: Option<Instant>,
    ) -> io::Result<Route> {
        loop {
            connection.run_until(Connection::is_stalled).await?;
            let detour = async {
                let mut is_first = true;
                loop {
                    let Some(round) = self.await_round(is_first).await else { continue };
                    is_first = false;
                    if let Some(route) = self.find_detour(round, !is_recent(last_stall), true).await {
                        return route;
                    }
                }
            };
            tokio::select! { biased;
                heard = connection.run_until(|it| !it.is_stalled()) => heard?,
                route = Box::pin(detour) => return Ok(route),
            }
        }
    }

    /// Runs a relayed connection until it fails or stalls, or `hold` has passed and the direct way is back.
    async fn use_tunnel(&self, connection: &mut Connection<'_>, hold: Duration) -> io::Result<Route> {
        let direct = async {
            sleep(hold).await;
            self.await_direct().await
        };
        tokio::select! { biased;
            stalled = connection.run_until(Connection::is_stalled) => stalled.and(Err(io::Error::other("no answer through a relay"))),
            direct = Box::pin(direct) => Ok(Route::Direct(direct)),
        }
    }

    /// The search for a detour runs beside the dialling, so that calls to a dead node still fail at once.
    async fn find_route(&self, queue: &Mutex<Queue>) -> Route {
        let is_wanted = Notify::new();
        let detour = async {
            let (mut pause, mut is_first) = (TICK, true);
            loop {
                if queue.lock().calls.is_empty() {
                    is_wanted.notified().await;
                }
                sleep(pause).await;
                let Some(round) = self.await_round(is_first).await else { continue };
                (pause, is_first) = (MOST_DETOUR_PAUSE.min(pause * 3 / 2), false);
                if let Some(route) = self.find_detour(round, true, false).await {
                    return route;
                }
            }
        };
        tokio::select! { biased;
            direct = self.dial_for_each_call(queue, &is_wanted) => Route::Direct(direct),
            route = detour => route,
        }
    }

    async fn dial_for_each_call(&self, queue: &Mutex<Queue>, is_wanted: &Notify) -> Channel {
        let mut back_off = LEAST_BACK_OFF;
        loop {
            is_wanted.notify_one();
            let error = match self.dial_patiently(queue).await {
                Ok(direct) => return direct,
                Err(refusal) => refusal.into_error(&self.address, self.service),
            };
            queue.lock().back_off = Some((Instant::now() + self.host.jittered(back_off), error.clone()));
            back_off = MOST_BACK_OFF.min(back_off * 2);
            fail_unsent(queue, &error);
            poll_fn(|context| queue.lock().poll_wanted(context)).await;
        }
    }

    /// Dials, and keeps a slow handshake going if the dial budget is spent. Many nodes are then silent, probably from overload,
    /// and a new handshake would only join the end of the same queue. The calls that wait still fail after the usual time.
    async fn dial_patiently(&self, queue: &Mutex<Queue>) -> Result<Channel, Refusal> {
        let mut channel = pin!(self.shake_hands(self.connect().await?));
        for _ in 0..HANDSHAKE_PATIENCES_MAX {
            match timeout(TICK * PATIENCE, &mut channel).await {
                Ok(outcome) => return outcome,
                Err(_) if self.host.dial_budget().try_spend(1, DialPriority::First) => break,
                Err(_) => {
                    fail_unsent(queue, &Refusal::Io(no_answer()).into_error(&self.address, self.service))
                }
            }
        }
        Err(no_answer().into())
    }

    pub(super) async fn dial(&self) -> Result<Channel, Refusal> {
        self.introduce(self.connect().await?).await
    }

    pub(super) async fn introduce(&self, stream: Stream) -> Result<Channel, Refusal> {
        timeout(TICK * PATIENCE, self.shake_hands(stream)).await.map_err(|_| no_answer())?
    }

    async fn shake_hands(&self, mut stream: Stream) -> Result<Channel, Refusal> {
        let ciphers = handshake::introduce(&self.host, &mut stream, self.service, &self.credential).await?;
        Ok(Box::new((stream, ciphers)))
    }

    /// Starts a new attempt every tick, and keeps the earlier ones. The kernel's own retries back off, which
    /// would be slow to notice a healed partition, and a short time-out would never cross a congested link.
    async fn connect(&self) -> io::Result<Stream> {
        let mut attempts = FuturesUnordered::new();
        for _ in 0..PATIENCE {
            attempts.push(self.host.connect(&self.address));
            tokio::select! {
                biased;
                Some(outcome) = attempts.next() => return outcome,
                () = sleep(TICK) => {}
            }
        }
        Err(no_answer())
    }
}

fn is_recent(stall: Option<Instant>) -> bool {
    stall.is_some_and(|at| at.elapsed() < RELAPSE)
}

fn fail_unsent(queue: &Mutex<Queue>, error: &Error) {
    tracing::trace!(%error);
    let unsent = std::mem::take(&mut queue.lock().calls);
    fail(unsent.into_values().map(|(_, answer)| answer), error);
}
