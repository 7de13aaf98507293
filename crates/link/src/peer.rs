//! One storage server, as a client sees it: a link, a gauge, and what is still owed to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::FutureExt;
use futures::future::OptionFuture;
use host::Host;
use parking_lot::Mutex;
use protocol::position::Position;
use protocol::store::{
    Ack, Answer, Envelope, Learn, Marks, OfferCursor, ReadClock, Refusal, Request, SyncMarks, Write,
};
use protocol::users::ROOT;
use protocol::wire::{self, Call};
use protocol::{ClientId, FileId, MAX_MARKS, Mark, Seat, ServerId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};
use transport::{Link, Message, ReplySink, Ticket};

use crate::CapCache;
use crate::fragment_log::FragmentLog;
use crate::health::{Health, Reading, Wait};
use crate::target::Target;
use crate::turns::Turns;
use crate::window::Window;

/// Marks wait for a write to ride on, until their client has paused for this long...
const MARK_DELAY: Duration = Duration::from_millis(200);
/// ...and for this long at most. Members begin to count a record's holders by themselves after 2 s.
const MARK_DELAY_MAX: Duration = Duration::from_millis(1500);

/// When a client that completes no further write will count as having paused.
#[derive(Clone)]
pub struct Lull(Arc<Mutex<Instant>>);

impl Default for Lull {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }
}

impl Lull {
    /// Allows for a next write that takes twice as long as this one.
    pub fn note_write(&self, took: Duration) {
        *self.0.lock() = Instant::now() + MARK_DELAY.max(2 * took);
    }
}

tokio::task_local! {
    /// The uid that the present read or size query is for. A mount's users share its peers, so each request says.
    pub static READER: u32;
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
}

/// A reply and its bulk.
pub type Reply<C> = Result<(<C as Call>::Reply, Bytes), RpcError>;

/// One storage server.
pub struct Peer {
    server: ServerId,
    /// See [`Envelope::mount`].
    mount: Option<ClientId>,
    link: Link,
    /// For questions about a size while `link` is busy, where they would wait for seconds behind fragments. Also for
    /// the time, which a reader asks while its own read-ahead fills `link`, and the renewals of watches. And for the
    /// headers that a stream waits for while its own flushes fill `link`: see [`Self::link_for`].
    bypass: Link,
    /// A guest's.
    cap_cache: Option<Arc<CapCache>>,
    gauge: Mutex<Health>,
    fragment_log: Mutex<FragmentLog>,
    /// The large fragments that it has yet to answer, if this client writes behind.
    pub window: Window,
    /// Told when a gauged call ends.
    pub call_ended: Notify,
    /// Spaces out the probes of rounds that are stuck.
    pub probe_turns: Turns,
    /// When it was last asked for a promise that it answered with [`protocol::room::PromiseAnswer::Ample`].
    pub had_ample_room: Mutex<Option<Instant>>,
    /// Held by the deferred fragment that is next. The others queue for it, oldest first.
    turn: tokio::sync::Mutex<()>,
    /// Bytes of unacknowledged fragments whose writes have returned.
    trailing: AtomicUsize,
    cursor: Mutex<Option<(OfferCursor, Instant)>>,
    outbox: Mutex<Outbox>,
}

#[derive(Default)]
struct Outbox {
    marks: Vec<Mark>,
    /// When the oldest of them must be sent, if no write has taken it along.
    due: Option<Instant>,
    timer_runs: bool,
    /// Counts the calls of [`Peer::owe_sync`], and those that an `fsync` has dealt with.
    owed_syncs: u64,
    done_syncs: u64,
}

impl Peer {
    /// Makes two links with `link`, and connects neither yet.
    pub fn new(
        server: ServerId,
        mount: Option<ClientId>,
        link: impl Fn() -> Link,
        cap_cache: Option<Arc<CapCache>>,
    ) -> Self {
        Self {
            server,
            mount,
            link: link(),
            bypass: link(),
            cap_cache,
            gauge: Mutex::new(Health::new(Instant::now())),
            fragment_log: Mutex::default(),
            window: Window::default(),
            call_ended: Notify::new(),
            probe_turns: Turns::default(),
            had_ample_room: Mutex::default(),
            turn: Default::default(),
            trailing: AtomicUsize::new(0),
            cursor: Mutex::default(),
            outbox: Mutex::default(),
        }
    }

    /// Who it is.
    pub fn server(&self) -> ServerId {
        self.server
    }

    /// Opens both connections, with a question that costs nothing. A failure is left for the first real call to meet.
    pub async fn connect(&self) {
        let ask = |link: &Link| link.call(self.message(ReadClock.into(), Bytes::new()));
        if let Err(error) = futures::try_join!(ask(&self.link), ask(&self.bypass)) {
            log_miss::<ReadClock>(self.server, &error.into());
        }
    }

    /// Sends a request now. Dropping the future withdraws it, if it has not left.
    pub fn call<C: Call<Request = Request>>(
        &self,
        call: C,
        bulk: Bytes,
    ) -> impl Future<Output = Reply<C>> + Send + use<C> {
        tracing::trace!(server = %self.server, call = std::any::type_name::<C>(), "calling");
        let request = call.into();
        let pending = self.link_for(&request).call(self.message(request, bulk));
        let reply = async move {
            let message = pending.await?;
            let reply = wire::decode::<Answer<C::Reply>>(&message.head)??;
            Ok((reply, message.into_bulk()))
        };
        let server = self.server;
        futures::TryFutureExt::inspect_err(reply, move |miss| log_miss::<C>(server, miss))
    }

    /// Sends a write with no future: its reply goes to the sink, which passes it to [`SentWrite::conclude`]. The queued marks
    /// ride along.
    pub fn write(
        self: &Arc<Self>,
        mut write: Write,
        fragment: &Bytes,
        sink: Arc<dyn ReplySink>,
        seat: Seat,
    ) -> Result<SentWrite, RpcError> {
        // A header's time says nothing of how fast the server takes bytes.
        let gauged = write.mode.has_bulk().then(|| Waiting::begin(self.clone(), Wait::Answer));
        let bulk = if gauged.is_some() { fragment.clone() } else { Bytes::new() };
        let is_logged =
            gauged.as_ref().map(|waiting| self.fragment_log.lock().note_sent(waiting.began)).is_some();
        let mut sent = SentWrite { peer: self.clone(), ticket: None, gauged, bytes: bulk.len(), is_logged };
        let is_header = write.header.is_claim_or_release() || !write.mode.has_bulk();
        let link = if is_header && self.window.is_busy() {
            &self.bypass
        } else {
            // Marks keep to one connection, so that they arrive before this client's later reads.
            write.marks = self.take_marks();
            &self.link
        };
        match link.send(self.message(write.into(), bulk), sink, seat.0.into()) {
            Ok(ticket) => sent.ticket = Some(ticket),
            Err(error) => _ = sent.conclude(Err(error), Instant::now())?,
        }
        Ok(sent)
    }

    fn message(&self, request: Request, bulk: Bytes) -> Message {
        let (to, user) = (self.server, READER.try_with(|user| *user).unwrap_or(ROOT));
        let head = match &self.cap_cache {
            Some(cap_cache) => {
                wire::encode(&Envelope { to, user, mount: self.mount, body: cap_cache.present(request) })
            }
            None => wire::encode(&Envelope { to, user, mount: self.mount, body: request }),
        };
        Message { head, bulk: if bulk.is_empty() { Vec::new() } else { vec![bulk] } }
    }

    /// The latest cursor that has come from the server, and when it did.
    pub fn cursor(&self) -> Option<(OfferCursor, Instant)> {
        *self.cursor.lock()
    }

    /// A reply that has waited for the disk can bring an older cursor than one that overtook it.
    pub fn note_cursor(&self, cursor: OfferCursor, now: Instant) {
        let mut known = self.cursor.lock();
        let newer =
            known.map(|(known, _)| known).filter(|it| it.boot == cursor.boot && it.count > cursor.count);
        *known = Some((newer.unwrap_or(cursor), now));
    }

    /// Tells the server of an epoch, ahead of whatever is asked next on either connection.
    pub fn teach(&self, learn: Learn) -> impl Future<Output = Reply<Learn>> + Send + use<> {
        let message = || self.message(learn.clone().into(), Bytes::new());
        let ahead_of_headers = OptionFuture::from(self.window.is_busy().then(|| self.bypass.call(message())));
        futures::future::join(self.call(learn, Bytes::new()), ahead_of_headers).map(|(reply, _)| reply)
    }

    /// A stream stops when its claims run out, so the steps of a claim overtake flushed fragments.
    fn link_for(&self, request: &Request) -> &Link {
        if matches!(request, Request::Reserve(_) | Request::PromiseRoom(_) | Request::Prime(_))
            && self.window.is_busy()
        {
            return &self.bypass;
        }
        if matches!(
            request,
            Request::ReadClock(_) | Request::Renew(_) | Request::AskHolder(_) | Request::Vouch(_)
        ) {
            return &self.bypass;
        }
        let is_about_size =
            matches!(request, Request::Measure(_) | Request::WatchedMeasure(_) | Request::Survey(_));
        if is_about_size && self.gauge.lock().is_awaited() {
            tracing::debug!(rare = Cue::SizeAskedPastABusyLink.text(), server = %self.server);
            return &self.bypass;
        }
        &self.link
    }

    /// Like [`Self::call`], for a request whose time says something about the server's speed.
    pub fn gauged<C: Call<Request = Request>>(
        self: &Arc<Self>,
        call: C,
        bulk: Bytes,
    ) -> impl Future<Output = Reply<C>> + Send + use<C> {
        let sent = bulk.len();
        let reply = self.call(call, bulk);
        let waiting = Waiting::begin(self.clone(), Wait::Answer);
        async move {
            let reply = reply.await;
            waiting.conclude(sent, reply.as_ref().map(|(_, received)| received.len()), Instant::now());
            reply
        }
    }

    /// What its fragments have taken so far.
    pub fn fragment_log(&self) -> FragmentLog {
        *self.fragment_log.lock().advance(Instant::now())
    }

    /// Its health as of now.
    pub fn reading(&self, now: Instant) -> Reading {
        self.gauge.lock().read(now)
    }

    /// Waits until a deferred fragment may be sent. The next one waits until the guard is dropped.
    pub async fn await_turn(self: &Arc<Self>, target: Target) -> impl Send {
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

    /// Whether a deferred fragment waits for its turn.
    pub fn has_deferred(&self) -> bool {
        self.turn.try_lock().is_err()
    }

    /// The bytes that are still on their way to it after their writes have returned.
    pub fn trailing(&self) -> usize {
        self.trailing.load(Relaxed)
    }

    /// Counts a fragment as trailing for as long as the guard lives.
    pub fn trail(self: &Arc<Self>, bytes: usize) -> Trailing {
        self.trailing.fetch_add(bytes, Relaxed);
        Trailing { peer: self.clone(), bytes }
    }

    /// Queues a mark, to go with the next write or after a short while. If there is no room for it, members
    /// count holders themselves.
    pub fn mark(self: &Arc<Self>, host: &Host, lull: &Lull, mark: Mark) {
        let mut outbox = self.outbox.lock();
        if outbox.marks.len() < MAX_MARKS {
            outbox.marks.push(mark);
        }
        outbox.due.get_or_insert_with(|| Instant::now() + MARK_DELAY_MAX);
        if !std::mem::replace(&mut outbox.timer_runs, true) {
            host.detach(self.clone().post_marks(lull.clone()));
        }
    }

    /// Whether a write of this client's to the file may have returned, and not been marked here yet.
    pub fn may_lack_marks(&self, file: FileId) -> bool {
        self.trailing() > 0 || self.outbox.lock().marks.iter().any(|mark| mark.header.file == file)
    }

    /// Takes the queued marks, to send them with another request.
    pub fn take_marks(&self) -> Vec<Mark> {
        let mut outbox = self.outbox.lock();
        outbox.due = None;
        std::mem::take(&mut outbox.marks)
    }

    /// Sends the queued marks now. They are only a short cut, so a failure is no matter.
    pub async fn flush_marks(&self) {
        let marks = self.take_marks();
        if !marks.is_empty() {
            let _ = self.call(Marks(marks), Bytes::new()).await;
        }
    }

    /// The next `fsync` must hear from this server that it has stored what it was sent.
    pub fn owe_sync(&self) {
        self.outbox.lock().owed_syncs += 1;
    }

    /// What to pass to [`Self::note_synced`], if anything is owed.
    pub fn owed_sync(&self) -> Option<u64> {
        let outbox = self.outbox.lock();
        (outbox.done_syncs < outbox.owed_syncs).then_some(outbox.owed_syncs)
    }

    /// Records that the server has stored all that was owed when [`Self::owed_sync`] gave this number.
    pub fn note_synced(&self, owed: u64) {
        let mut outbox = self.outbox.lock();
        outbox.done_syncs = outbox.done_syncs.max(owed);
    }

    /// Sends the queued marks, and gives a position of the server's disk that includes them.
    pub async fn sync_marks(&self) -> Result<Position, RpcError> {
        Ok(self.call(SyncMarks(self.take_marks()), Bytes::new()).await?.0)
    }

    async fn post_marks(self: Arc<Self>, lull: Lull) {
        while let Some(due) = self.marks_due().map(|due| due.min(*lull.0.lock())) {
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

/// Most callers just go on to another member, so this is where every failed call is logged.
fn log_miss<C>(server: ServerId, miss: &RpcError) {
    tracing::debug!(%server, call = std::any::type_name::<C>(), %miss, "a call failed");
}

/// A write that has not been answered.
pub struct SentWrite {
    peer: Arc<Peer>,
    ticket: Option<Ticket>,
    gauged: Option<Waiting>,
    bytes: usize,
    /// Whether the peer's [`FragmentLog`] has it as under way.
    is_logged: bool,
}

impl SentWrite {
    /// Takes the request back, unless it has begun to be sent. Returns whether it did.
    pub fn withdraw(&mut self) -> bool {
        self.ticket.take().is_some_and(|mut ticket| ticket.withdraw())
    }

    /// Decodes the reply, and counts it toward the server's health.
    pub fn conclude(
        &mut self,
        reply: Result<Message, transport::Error>,
        now: Instant,
    ) -> Result<Ack, RpcError> {
        self.ticket.take().into_iter().for_each(Ticket::forget);
        let decode = || Ok(wire::decode::<Answer<Ack>>(&reply?.head)??);
        let ack = decode().inspect_err(|miss| log_miss::<Write>(self.peer.server, miss));
        self.gauged.iter().for_each(|waiting| waiting.conclude(self.bytes, ack.as_ref().map(|_| 0), now));
        self.gauged.iter().for_each(|waiting| timing::Stage::FragmentWrite.record(now - waiting.began));
        self.end_in_log(|| now, ack.as_ref().ok());
        if let Ok(Ack { cursor, full_percent, .. }) = ack {
            cursor.into_iter().for_each(|cursor| self.peer.note_cursor(cursor, now));
            self.peer.gauge.lock().note_room(full_percent, now);
        }
        ack
    }

    fn end_in_log(&mut self, now: impl FnOnce() -> Instant, ack: Option<&Ack>) {
        if std::mem::take(&mut self.is_logged) {
            self.peer.fragment_log.lock().note_ended(now(), ack);
        }
    }
}

impl Drop for SentWrite {
    fn drop(&mut self) {
        self.end_in_log(Instant::now, None);
    }
}

/// A wait that the gauge counts, for as long as this lives.
struct Waiting {
    peer: Arc<Peer>,
    wait: Wait,
    began: Instant,
}

impl Waiting {
    fn begin(peer: Arc<Peer>, wait: Wait) -> Self {
        let began = Instant::now();
        peer.gauge.lock().begin(wait, began);
        Self { peer, wait, began }
    }

    /// Tells the gauge how many bytes the call has sent and received.
    fn conclude(&self, sent: usize, received: Result<usize, &RpcError>, now: Instant) {
        let mut gauge = self.peer.gauge.lock();
        if let Err(RpcError::Refused(Refusal::Full)) = received {
            gauge.note_full(now);
        }
        match received {
            Ok(0) => {
                gauge.deliver(sent, now);
                gauge.note_write(now - self.began);
            }
            Ok(received) => {
                gauge.deliver(received, now);
                gauge.note_read(now - self.began, now);
            }
            Err(RpcError::Refused(refusal)) if *refusal != Refusal::Stranger => gauge.deliver(sent, now),
            Err(_) => gauge.fail(now),
        }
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
pub struct Trailing {
    peer: Arc<Peer>,
    bytes: usize,
}

impl Drop for Trailing {
    fn drop(&mut self) {
        self.peer.trailing.fetch_sub(self.bytes, Relaxed);
    }
}
