//! The task that turns one file's runs into records. It exists while the buffer holds any.

use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::{BoxFuture, ready};
use layout::Layout;
use parking_lot::Mutex;
use protocol::{FencingToken, FileId};
use tokio::time::{Instant, sleep_until, timeout};

use super::runs::Waiting;
use super::{Buffer, Cache, Memory, State};
use crate::session::job_runs::RunStanding;
use crate::session::{Change, Session};
use crate::{Error, File, Liveness, Result};
use data::Guard;

/// How long a run may wait to grow. It leaves time to be on disk within a second.
const RUN_AGE_MAX: Duration = Duration::from_millis(500);

/// The most bytes of runs that share a record.
const JOINED_MAX: u64 = 8 << 20;

/// Why a run is sent now. The first reason goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    AwaitedOrOld,
    Complete,
    MemoryPressure,
}

enum Step {
    Send { offset: u64, runs: Vec<Bytes>, user: u32, change: Change },
    WaitUntil(Instant),
    End,
}

pub(super) struct Sender {
    pub session: Arc<Session>,
    pub buffer: Arc<Buffer>,
    pub file: File,
}

impl Sender {
    pub async fn run(self) {
        let Self { session, buffer, file } = &self;
        loop {
            let exhausted = session.buffer_memory.exhausted.notified();
            match self.next_step() {
                Step::Send { offset, runs, user, change } => self.send(offset, runs, user, change).await,
                Step::WaitUntil(time) => tokio::select! {
                    biased;
                    () = buffer.work.notified() => {}
                    () = exhausted => {}
                    () = sleep_until(time) => {}
                },
                Step::End => return session.close_if_unused(&mut session.state.lock(), file.id()),
            }
        }
    }

    fn next_step(&self) -> Step {
        // Declared before the guard, so that it is dropped after the lock is released.
        let _discarded;
        let mut state = self.buffer.state.lock();
        _discarded = mem::take(&mut state.discarded);
        let now = Instant::now();
        if state.runs.is_empty() {
            // The cache lasts only while the file is being written, so that idle files hold no memory.
            let idle_at = state.last_write.map_or(now, |time| time + RUN_AGE_MAX);
            if state.size.cache.is_in_use && now < idle_at {
                return Step::WaitUntil(idle_at);
            }
            (state.has_sender, state.size.cache) = (false, Cache::default());
            return Step::End;
        }
        let Some(offset) = state.most_urgent(&self.session.buffer_memory, now) else {
            // A run that is old already waits for a record in flight, whose end wakes this task.
            let due = state.runs.waiting.values().map(|run| run.stamp.time + RUN_AGE_MAX);
            return Step::WaitUntil(due.filter(|&due| due > now).min().unwrap_or(now + RUN_AGE_MAX));
        };
        let followers = state.followers(self.file.layout(), offset);
        let first = state.runs.waiting.get_mut(&offset).expect("it was just found");
        let (user, lease) = (first.charge.user, first.stamp.lease);
        let change =
            first.change.take().unwrap_or_else(|| Change::under_lease(&self.session, self.file.id(), lease));
        let runs = [offset].into_iter().chain(followers).map(|start| state.runs.launch(start)).collect();
        Step::Send { offset, runs, user, change }
    }

    /// Returns once the record has a task of its own, so that several are encoded at once.
    async fn send(&self, offset: u64, runs: Vec<Bytes>, user: u32, change: Change) {
        let (code, length) = (self.file.layout().code_at(offset), runs.iter().map(Bytes::len).sum::<usize>());
        let admission = self.session.buffer_memory.admit_record(user, length * code.filled() / code.k());
        // Without a deadline here, on a dead cluster a file would wait one for each batch of other files' records.
        let permits = timeout(self.session.deadline, admission).await;
        let (authors, change) = (self.buffer.state.lock().authors.clone(), Mutex::new(Some(change)));
        let guard = Begun { session: self.session.clone(), file: self.file.id(), authors, change };
        let file = self.file.guarded(Arc::new(guard)).for_user(user);
        let (session, buffer) = (self.session.clone(), self.buffer.clone());
        let liveness = Liveness::of_buffered(|| true);
        self.session.host.detach(async move {
            let outcome = match permits {
                Ok(_permits) => {
                    let write = match &runs[..] {
                        [only] => file.write(offset, only),
                        several => file.write(offset, &several.concat()),
                    };
                    liveness.scope(write).await
                }
                Err(_) => Err(Error::Unavailable),
            };
            if let Err(error) = &outcome {
                tracing::warn!(rare = Cue::BufferedWriteFailed.text(), %error, file = %file.id(), offset, "buffered writes were lost");
            }
            // A fenced file is its successor's now, so other nodes need not doubt it.
            let is_missed = !matches!(outcome, Err(Error::Fenced));
            let mut state = outcome.is_err().then(|| session.state.lock());
            buffer.state.lock().land(offset..offset + length as u64, outcome);
            if let Some(mut state) = state.take() {
                state.note_spoilt(file.id());
                state.report_later(is_missed.then_some(file.id()));
                session.lease_news.notify_waiters();
            }
            buffer.work.notify_one();
            buffer.progress.notify_waiters();
        });
    }
}

impl State {
    /// The offset of the run to send next, if any should be sent now.
    fn most_urgent(&self, memory: &Memory, now: Instant) -> Option<u64> {
        let mut pressure = None;
        let mut is_under_pressure = |user| match pressure {
            Some((known, answer)) if known == user => answer,
            _ => pressure.insert((user, memory.is_under_pressure(user))).1,
        };
        let due = self.runs.waiting.iter().filter_map(|(&offset, run)| {
            let reason = if run.stamp.number < self.awaited || run.stamp.time + RUN_AGE_MAX <= now {
                Reason::AwaitedOrOld
            } else if run.is_complete {
                Reason::Complete
            } else {
                is_under_pressure(run.charge.user).then_some(Reason::MemoryPressure)?
            };
            let must_wait = self.runs.overlaps_flight(offset..offset + run.bytes.len() as u64)
                || offset > self.size.at_least && self.runs.has_older_ending_at(offset, run.stamp.number);
            (!must_wait).then_some((reason, run.stamp.number, offset))
        });
        due.min().map(|(.., offset)| offset)
    }

    /// The complete runs behind the one at `offset` that can share its record. Runs that make the file longer land in order,
    /// so by itself each would wait for the disks in turn.
    fn followers(&self, layout: &Layout, offset: u64) -> Vec<u64> {
        let (first, limit) =
            (&self.runs.waiting[&offset], layout.chunk_at(offset).end.min(offset + JOINED_MAX));
        let (mut end, mut number) = (offset + first.bytes.len() as u64, first.stamp.number);
        let is_in_order = end > self.size.at_least && first.change.is_none();
        let follow = |(&start, run): (&u64, &Waiting)| {
            let is_next = mem::replace(&mut end, start + run.bytes.len() as u64) == start
                && mem::replace(&mut number, run.stamp.number) <= run.stamp.number;
            let is_alike = (run.charge.user, run.stamp.lease) == (first.charge.user, first.stamp.lease)
                && run.change.is_none();
            let is_ready = run.is_complete && end <= limit && !self.runs.overlaps_flight(start..end);
            (is_in_order && is_next && is_alike && is_ready).then_some(start)
        };
        self.runs.waiting.range(offset + 1..).map_while(follow).collect()
    }

    fn land(&mut self, range: Range<u64>, outcome: Result<()>) {
        self.runs.in_flight.retain(|start, _| !range.contains(start));
        self.last_progress = Some(Instant::now());
        match outcome {
            Ok(()) => self.size.at_least = self.size.at_least.max(range.end),
            Err(Error::Fenced) => {
                self.authors.iter().for_each(|run| run.lose_writes());
                self.fail(None, Some(range));
            }
            Err(error) => self.fail(Some(error), Some(range)),
        }
    }
}

/// The guard of one record, whose change began when its bytes were accepted.
struct Begun {
    session: Arc<Session>,
    file: FileId,
    authors: Vec<Arc<RunStanding>>,
    change: Mutex<Option<Change>>,
}

impl Guard for Begun {
    fn begin_change(&self) -> Result<Option<data::Change>> {
        Ok(Some(self.change.lock().take().expect("a record is written once").into()))
    }

    /// The change then fails unless that was the lease under which the bytes were accepted.
    fn admit_token(&self, token: FencingToken) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.session.outlast_token(token).await;
            for run in &self.authors {
                run.admit_token(&self.session, self.file, token).await?;
            }
            Ok(())
        })
    }

    fn admit_read(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(ready(Ok(())))
    }
}

#[test]
fn complete_runs_share_a_record_up_to_the_end_of_their_chunk_and_land_together() {
    use super::runs::{Origin, Stamp, window};
    const MIB: u64 = 1 << 20;
    let (code, groups) = (layout::Code::new(8, 2).unwrap(), vec![layout::GroupId(0)]);
    let layout =
        Layout { code, first_code: None, unit: 4096, chunk: 4 << 20, large_chunk: None, groups, seed: 0 };
    let (mut state, memory) = (State::default(), Arc::default());
    for (number, user) in (0..).zip([0, 0, 0, 0, 0, 1, 1]) {
        let stamp = Stamp { number, time: Instant::now(), lease: protocol::namespace::LeaseId(1) };
        let (offset, bytes) = (number * MIB, vec![1; if number < 6 { MIB as usize } else { 1 }]);
        let origin = Origin { stamp, user, memory: &memory };
        state.runs.insert(&window(&layout, offset), (offset, &bytes), false, &origin, &mut Vec::new());
    }
    assert_eq!(state.followers(&layout, MIB), [2 * MIB, 3 * MIB]);
    // The next is another user's, and the last is still growing.
    assert!(state.followers(&layout, 4 * MIB).is_empty() && state.followers(&layout, 5 * MIB).is_empty());
    (0..5).for_each(|nth| drop(state.runs.launch(nth * MIB)));
    state.land(0..4 * MIB, Ok(()));
    assert_eq!((state.runs.in_flight.len(), state.size.at_least), (1, 4 * MIB));
}
