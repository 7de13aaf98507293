//! One storage server, as a client sees it: a link, a gauge, and what is still owed to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use host::Host;
use parking_lot::Mutex;
use protocol::store::{Answer, Envelope, Marks, Refusal, Request};
use protocol::users::ROOT;
use protocol::wire::{self, Call};
use protocol::{FileId, MAX_MARKS, Mark, ServerId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};
use transport::{Link, Message};

use crate::CapCache;
use crate::rpc::health::{Health, Reading, Wait};
use crate::rpc::stragglers::Target;

/// How long marks wait for a write to ride on.
const MARK_DELAY: Duration = Duration::from_millis(200);

tokio::task_local! {
    /// The uid that the present read or size query is for. A mount's users share its peers, so each request says.
    pub(crate) static READER: u32;
}

/// Why a call to one server gave nothing.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RpcError {
    /// No answer came.
    #[error(transparent)]
    Down(#[from] transport::Error),
    /// The answer was no.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The answer made no sense.
    #[error(transparent)]
    Malformed(#[from] wire::Malformed),
    /// The write had returned, and gave up on this member before its fragment was sent.
    #[error("the server was skipped")]
    Skipped,
}

/// A reply and its bulk.
pub(crate) type Reply<C> = Result<(<C as Call>::Reply, Bytes), RpcError>;

pub(crate) struct Peer {
    server: ServerId,
    link: Link,
    /// For questions about a size while `link` is busy, where they would wait for seconds behind fragments. Also for
    /// the time, which a reader asks while its own read-ahead fills `link`, and the renewals of watches.
    bypass: Link,
    /// A guest's.
    cap_cache: Option<Arc<CapCache>>,
    gauge: Mutex<Health>,
    /// Told when a gauged call ends.
    call_ended: Notify,
    /// Held by the deferred fragment that is next. The others queue for it, oldest first.
    turn: tokio::sync::Mutex<()>,
    /// Bytes of unacknowledged fragments whose writes have returned.
    trailing: AtomicUsize,
    /// Told when `trailing` falls.
    pub(crate) relieved: Notify,
    outbox: Mutex<Outbox>,
}

#[derive(Default)]
struct Outbox {
    marks: Vec<Mark>,
    /// When the oldest of them must be sent, if no write has taken it along.
    due: Option<Instant>,
    timer_runs: bool,
}

impl Peer {
    pub(crate) fn new(server: ServerId, link: impl Fn() -> Link, cap_cache: Option<Arc<CapCache>>) -> Self {
        Self {
            server,
            link: link(),
            bypass: link(),
            cap_cache,
            gauge: Mutex::new(Health::new(Instant::now())),
            call_ended: Notify::new(),
            turn: Default::default(),
            trailing: AtomicUsize::new(0),
            relieved: Notify::new(),
            outbox: Mutex::default(),
        }
    }

    pub(crate) fn server(&self) -> ServerId {
        self.server
    }

    /// Sends a request now. Dropping the future withdraws it, if it has not left.
    pub(crate) fn call<C: Call<Request = Request>>(
        &self,
        call: C,
        bulk: Bytes,
    ) -> impl Future<Output = Reply<C>> + Send + use<C> {
        let bulk = if bulk.is_empty() { Vec::new() } else { vec![bulk] };
        let request = call.into();
        let link = self.link_for(&request);
        let (to, user) = (self.server, READER.try_with(|user| *user).unwrap_or(ROOT));
        let head = match &self.cap_cache {
            Some(cap_cache) => wire::encode(&Envelope { to, user, body: cap_cache.present(request) }),
            None => wire::encode(&Envelope { to, user, body: request }),
        };
        let pending = link.call(Message { head, bulk });
        let reply = async move {
            let message = pending.await?;
            let reply = wire::decode::<Answer<C::Reply>>(&message.head)??;
            Ok((reply, message.into_bulk()))
        };
        // Most callers just go on to another member, so this is where every failed call is logged.
        let server = self.server;
        futures::TryFutureExt::inspect_err(reply, move |miss: &RpcError| {
            tracing::debug!(%server, call = std::any::type_name::<C>(), %miss, "a call failed");
        })
    }

    fn link_for(&self, request: &Request) -> &Link {
        if matches!(request, Request::ReadClock(_) | Request::Renew(_) | Request::Vouch(_)) {
            return &self.bypass;
        }
        let is_about_size =
            matches!(request, Request::Measure(_) | Request::WatchedMeasure(_) | Request::Survey(_));
        if is_about_size && self.gauge.lock().is_awaited() {
            tracing::debug!(rare = "size asked past a busy link", server = %self.server);
            return &self.bypass;
        }
        &self.link
    }

    /// Like [`Self::call`], for a request whose time says something about the server's speed.
    pub(crate) fn gauged<C: Call<Request = Request>>(
        self: &Arc<Self>,
        call: C,
        bulk: Bytes,
    ) -> impl Future<Output = Reply<C>> + Send + use<C> {
        let (sent, began) = (bulk.len(), Instant::now());
        let reply = self.call(call, bulk);
        let waiting = Waiting::begin(self.clone(), Wait::Answer);
        async move {
            let reply = reply.await;
            let (mut gauge, now) = (waiting.peer.gauge.lock(), Instant::now());
            match &reply {
                Ok((_, received)) if received.is_empty() => {
                    gauge.deliver(sent, now);
                    gauge.note_write(now - began);
                }
                Ok((_, received)) => {
                    gauge.deliver(received.len(), now);
                    gauge.note_read(now - began, now);
                }
                Err(RpcError::Refused(refusal)) if *refusal != Refusal::Stranger => gauge.deliver(sent, now),
                Err(_) => gauge.fail(now),
            }
            drop(gauge);
            reply
        }
    }

    pub(crate) fn reading(&self, now: Instant) -> Reading {
        self.gauge.lock().read(now)
    }

    /// Waits until a deferred fragment may be sent. The next one waits until the guard is dropped.
    pub(crate) async fn await_turn(self: &Arc<Self>, target: Target) -> impl Send {
        let _waiting = Waiting::begin(self.clone(), Wait::Turn);
        let turn = self.turn.lock().await;
        loop {
            let call_ended = self.call_ended.notified();
            match target.delay(&self.reading(Instant::now())) {
                Duration::ZERO => return turn,
                delay => _ = timeout(delay, call_ended).await,
            }
        }
    }

    pub(crate) fn has_deferred(&self) -> bool {
        self.turn.try_lock().is_err()
    }

    pub(crate) fn trailing(&self) -> usize {
        self.trailing.load(Relaxed)
    }

    /// Counts a fragment as trailing for as long as the guard lives.
    pub(crate) fn trail(self: &Arc<Self>, bytes: usize) -> Trailing {
        self.trailing.fetch_add(bytes, Relaxed);
        Trailing { peer: self.clone(), bytes }
    }

    /// Queues a mark, to go with the next write or after a short while. If there is no room for it, members
    /// count holders themselves.
    pub(crate) fn mark(self: &Arc<Self>, host: &Host, mark: Mark) {
        let mut outbox = self.outbox.lock();
        if outbox.marks.len() < MAX_MARKS {
            outbox.marks.push(mark);
        }
        outbox.due.get_or_insert_with(|| Instant::now() + MARK_DELAY);
        if !std::mem::replace(&mut outbox.timer_runs, true) {
            host.detach(self.clone().post_marks());
        }
    }

    /// Whether a write of this client's to the file may have returned, and not been marked here yet.
    pub(crate) fn may_lack_marks(&self, file: FileId) -> bool {
        self.trailing() > 0 || self.outbox.lock().marks.iter().any(|mark| mark.header.file == file)
    }

    pub(crate) fn take_marks(&self) -> Vec<Mark> {
        let mut outbox = self.outbox.lock();
        outbox.due = None;
        std::mem::take(&mut outbox.marks)
    }

    /// Sends the queued marks now. They are only a short cut, so a failure is no matter.
    pub(crate) async fn flush_marks(&self) {
        let marks = self.take_marks();
        if !marks.is_empty() {
            let _ = self.call(Marks(marks), Bytes::new()).await;
        }
    }

    async fn post_marks(self: Arc<Self>) {
        while let Some(due) = self.marks_due() {
            if due <= Instant::now() { self.flush_marks().await } else { sleep_until(due).await }
        }
    }

    /// If no mark waits, this also notes that the timer has stopped.
    fn marks_due(&self) -> Option<Instant> {
        let mut outbox = self.outbox.lock();
        outbox.timer_runs = outbox.due.is_some();
        outbox.due
    }
}

/// A wait that the gauge counts, for as long as this lives.
struct Waiting {
    peer: Arc<Peer>,
    wait: Wait,
}

impl Waiting {
    fn begin(peer: Arc<Peer>, wait: Wait) -> Self {
        peer.gauge.lock().begin(wait, Instant::now());
        Self { peer, wait }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.peer.gauge.lock().end(self.wait, Instant::now());
        if matches!(self.wait, Wait::Answer) {
            self.peer.call_ended.notify_waiters();
        }
    }
}

/// A fragment that is still on its way after its write has returned.
pub(crate) struct Trailing {
    peer: Arc<Peer>,
    bytes: usize,
}

impl Drop for Trailing {
    fn drop(&mut self) {
        self.peer.trailing.fetch_sub(self.bytes, Relaxed);
        self.peer.relieved.notify_waiters();
    }
}
