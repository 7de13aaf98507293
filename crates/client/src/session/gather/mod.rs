//! Lets small synchronous writes of neighbouring ranks share one record.
//!
//! A record costs a message to every member of its group, however short it is. So a write whose [`neighbours`] are
//! about to write next to it waits for them, and the call that completes the chain sends it as one ordinary write.
//!
//! - Each call returns only when that write has, so its bytes are on disk.
//! - The write begins after all of its calls have, so it lands above whatever had returned before any of them.
//! - It has the [`Liveness`] of all its callers together, so it stops for any one's death as that caller's own write would.
//!   The others then write their own bytes singly, with higher versions. So they do if the sending call is dropped.
//! - Only one user's writes share a record, and none that is made under a lock.

mod neighbours;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryFutureExt};
use layout::MAX_FILE_SIZE;
use neighbours::{Neighbours, WriterId};
use parking_lot::Mutex;
use protocol::FencingToken;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::handle::Watch;
use crate::{Error, File, Liveness, Result};
use data::Guard;

/// A larger write would gain less than the two extra copies cost.
const GATHERED_WRITE_MAX: usize = 512 << 10;
/// A chain of this length waits for no more.
const CHAIN_ENOUGH: u64 = 2 << 20;

/// One file's writes that wait for their neighbours.
#[derive(Default)]
pub(crate) struct Gatherer(Mutex<State>);

#[derive(Default)]
struct State {
    neighbours: Neighbours,
    /// By offset.
    waiting: BTreeMap<u64, Part>,
}

/// One call's share of a record.
struct Part {
    range: Range<u64>,
    bytes: Weak<Vec<u8>>,
    writer: WriterId,
    user: u32,
    guard: Weak<Watch>,
    liveness: Liveness,
    since: Instant,
    /// If it is dropped, the call must write its bytes by itself.
    outcome: oneshot::Sender<Result<()>>,
}

enum Step {
    Send(Vec<Part>),
    WaitUntil(Instant),
    /// Another call is sending this one's bytes.
    Follow,
}

/// A call under way. Dropping it withdraws its part, if that still waits.
struct Call {
    file: File,
    watch: Arc<Watch>,
    offset: u64,
    /// Only a call that has neighbours copies them.
    bytes: Arc<Vec<u8>>,
    /// Whether it has offered its part, and has no outcome yet.
    has_joined: bool,
}

impl Gatherer {
    pub(super) fn forget(&self, watch: &Watch) {
        self.0.lock().neighbours.forget(watch.descriptor.0);
    }
}

/// As [`File::write`], through the descriptor that `watch` guards.
pub(super) fn write(
    file: &File,
    watch: &Arc<Watch>,
    offset: u64,
    bytes: &[u8],
) -> BoxFuture<'static, Result<()>> {
    let range = offset..offset.saturating_add(bytes.len() as u64);
    if !(1..=GATHERED_WRITE_MAX).contains(&bytes.len())
        || range.end > MAX_FILE_SIZE
        || !matches!(watch.begin_change(), Ok(None))
    {
        return file.write(offset, bytes).boxed();
    }
    let has_neighbour = watch.buffer.gatherer.0.lock().neighbours.begin(watch.descriptor.0, range);
    let copy = if has_neighbour { bytes.to_vec() } else { Vec::new() };
    let call =
        Call { file: file.clone(), watch: watch.clone(), offset, bytes: copy.into(), has_joined: false };
    if has_neighbour {
        return call.write_with_neighbours().boxed();
    }
    let write = file.write(offset, bytes).boxed();
    async move { call.timed(write).await }.boxed()
}

impl Call {
    async fn write_with_neighbours(mut self) -> Result<()> {
        let mut outcome = self.join();
        self.has_joined = true;
        let shared = loop {
            match self.next_step() {
                Step::Send(chain) if chain.len() > 1 => self.send(chain).await,
                Step::Send(_) => break None,
                Step::Follow => break outcome.await.ok(),
                Step::WaitUntil(due) => match timeout_at(due, &mut outcome).await {
                    Ok(outcome) => break outcome.ok(),
                    Err(_is_due) => {}
                },
            }
        };
        self.has_joined = false;
        match shared {
            Some(outcome) => outcome,
            None => self.timed(self.file.write(self.offset, &self.bytes).boxed()).await,
        }
    }

    /// If another write waits at the same offset, this one's part is dropped at once.
    fn join(&self) -> oneshot::Receiver<Result<()>> {
        let (outcome, receiver) = oneshot::channel();
        let part = Part {
            range: self.offset..self.offset + self.bytes.len() as u64,
            bytes: Arc::downgrade(&self.bytes),
            writer: self.watch.descriptor.0,
            user: self.file.user(),
            guard: Arc::downgrade(&self.watch),
            liveness: Liveness::current(),
            since: Instant::now(),
            outcome,
        };
        self.watch.buffer.gatherer.0.lock().waiting.entry(self.offset).or_insert(part);
        receiver
    }

    fn own_part<'a>(&self, state: &'a State) -> Option<&'a Part> {
        state.waiting.get(&self.offset).filter(|part| part.bytes.as_ptr() == Arc::as_ptr(&self.bytes))
    }

    fn next_step(&self) -> Step {
        let state = &mut *self.watch.buffer.gatherer.0.lock();
        let Some(own) = self.own_part(state) else { return Step::Follow };
        let (first, last) = state.chain_around(own);
        let (range, ends) = (first.range.start..last.range.end, [first.writer, last.writer]);
        match state.neighbours.wait_until(range.clone(), ends, own.since, Instant::now()) {
            Some(due) if range.end - range.start < CHAIN_ENOUGH => Step::WaitUntil(due),
            _ => {
                let starts = range.start..=last.range.start;
                Step::Send(state.waiting.extract_if(starts, |_, _| true).map(|(_, part)| part).collect())
            }
        }
    }

    async fn send(&self, chain: Vec<Part>) {
        let present = chain.iter().map(|part| part.bytes.upgrade().zip(part.guard.upgrade()));
        let Some((parts, guards)) = present.collect::<Option<(Vec<_>, Vec<_>)>>() else { return };
        let file = self.file.guarded(Arc::new(AllOf(guards)));
        let joined = Vec::from_iter(parts.iter().map(|part| part.as_slice())).concat();
        let write = file.write(chain[0].range.start, &joined).boxed();
        drop((parts, joined));

        let chain = Arc::new(Mutex::new(chain));
        let callers = chain.clone();
        let are_all_waiting =
            move || callers.lock().iter().all(|part| !part.outcome.is_closed() && part.liveness.is_alive());
        let began = Instant::now();
        let outcome = self.timed(Liveness::new(are_all_waiting).scope(write)).await;
        // Any other error may be one caller's alone. These come at the deadline, which nobody should wait for twice.
        let is_common = matches!(outcome, Ok(()) | Err(Error::Unavailable | Error::OverLimit(_)))
            || matches!(outcome, Err(Error::Full)) && began.elapsed() >= file.servers().options().deadline;
        for part in chain.lock().drain(..).filter(|_| is_common) {
            let _caller_is_gone = part.outcome.send(outcome.clone());
        }
    }

    async fn timed(&self, write: impl Future<Output = Result<()>>) -> Result<()> {
        let (began, outcome) = (Instant::now(), write.await);
        self.watch.buffer.gatherer.0.lock().neighbours.note_write_time(began.elapsed());
        outcome
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let state = &mut *self.watch.buffer.gatherer.0.lock();
        state.neighbours.end(self.watch.descriptor.0, Instant::now());
        if self.own_part(state).is_some() {
            state.waiting.remove(&self.offset);
        } else if self.has_joined {
            self.file.note_abandoned();
        }
    }
}

impl State {
    /// The first and the last of the waiting parts that follow one another without a gap, and include this one.
    fn chain_around<'a>(&'a self, own: &'a Part) -> (&'a Part, &'a Part) {
        let abut = |left: &Part, right: &Part| left.range.end == right.range.start && left.user == right.user;
        let (mut first, mut last) = (own, own);
        let (mut before, mut after) =
            (self.waiting.range(..own.range.start), self.waiting.range(own.range.start + 1..));
        while let Some((_, part)) = before.next_back().filter(|(_, part)| abut(part, first)) {
            first = part;
        }
        while let Some((_, part)) = after.next().filter(|(_, part)| abut(last, part)) {
            last = part;
        }
        (first, last)
    }
}

/// The guard of a shared record. Each of its calls has found, when it began, that it is under no lock.
struct AllOf(Vec<Arc<Watch>>);

impl Guard for AllOf {
    fn begin_change(&self) -> Result<Option<data::Change>> {
        Ok(None)
    }

    fn admit_token(&self, token: FencingToken) -> BoxFuture<'_, Result<()>> {
        try_join_all(self.0.iter().map(|watch| watch.admit_token(token))).map_ok(drop).boxed()
    }

    fn admit_read(&self) -> BoxFuture<'_, Result<()>> {
        try_join_all(self.0.iter().map(|watch| watch.admit_read())).map_ok(drop).boxed()
    }
}
