//! Read-ahead: once a descriptor's reads follow a pattern, the bytes ahead of them are fetched in blocks.
//!
//! Each block is fetched under a [watch](protocol::watch), which its storage servers recall before they store any change
//! to it. This client drops what it writes by itself. So a read from a block is never stale. A block is used for one
//! [`READER_TERM`] at most, so a writer never waits longer for a reader that is silent.
//!
//! `runs` finds the patterns, `bands` joins those of neighbouring ranks, and `blocks` holds the bytes. `memory` bounds the
//! blocks of all files together, and `buffers` recycles the large ones. A `timekeeper` counts the term for a machine whose
//! own clocks may stop. With spare seats, `scouts` learn where the records are before a block asks for them.
//!
//! When a node's ranks all read one *hot* file, they wait for the same blocks, and so move in step. If a block fails them,
//! they share one of the `joint_reads` instead. See `journal/hot-files.md`.

mod bands;
mod blocks;
mod buffers;
mod joint_reads;
mod memory;
mod runs;
mod scouts;
mod timekeeper;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use host::{Task, expendable};
use parking_lot::Mutex;
use protocol::watch::{Kind, READER_TERM};
use protocol::{Sabotage, sabotaged};
use tokio::time::sleep;

use self::bands::Neighbours;
use self::blocks::{Blocks, Miss, Part};
use self::joint_reads::JointReads;
pub(crate) use self::memory::Memory;
use self::runs::{Run, Runs};
use crate::senders::DETOUR_BYTES;
use crate::{Cache, Cause, File, Result};

/// A larger call is spread over many servers as it is, and is read ahead for only if its window has room for a whole one.
const CALL_MAX: u64 = 4 << 20;
/// The length of a stream's records: see [`block_end`].
const ROUND_OFFSET: u64 = 4 << 20;
/// A reader of small calls moves its window on at least once in this many bytes.
const FETCH_STEP: u64 = 256 << 10;
/// Ranks that have waited this long for a block would reach the next one too late in its lease, if it were fetched ahead.
const SLOW_WAIT: Duration = READER_TERM.checked_div(4).expect("the divisor is not zero");
/// How often the blocks and windows that are out of use are given back.
const TIDY_INTERVAL: Duration = Duration::from_millis(400);

/// The read-ahead of one open file.
#[derive(Default)]
pub struct ReadAhead(Mutex<State>);

#[derive(Default)]
struct State {
    /// By descriptor.
    runs: BTreeMap<u64, Runs>,
    blocks: Blocks,
    /// This client's writes that are under way. No server recalls anything for those, so their bytes are not fetched.
    writes: BTreeMap<u64, Range<u64>>,
    /// The source of ids for descriptors and writes. It also orders reads and joint reads.
    counter: u64,
    descriptors: usize,
    /// Where the last read ended, if several descriptors had to wait long for it. They will all want the bytes there next.
    slow_front: Option<u64>,
    joint_reads: JointReads,
    /// It runs while there are windows or blocks.
    tidying: Option<Task>,
}

/// One descriptor's part in the read-ahead.
pub(crate) struct Reader {
    read_ahead: Arc<ReadAhead>,
    id: u64,
}

/// Keeps a write's bytes from being fetched until it is dropped.
pub(crate) struct WriteGuard<'a>(&'a ReadAhead, u64);

/// Takes the servers' recalls. The blocks own their watch, which owns this.
struct Recalls(Weak<ReadAhead>);

impl Cache for Recalls {
    fn evict(self: Arc<Self>, range: Range<u64>, _: Cause) -> BoxFuture<'static, ()> {
        self.0.upgrade().inspect(|it| it.0.lock().blocks.evict(&range));
        ready(()).boxed()
    }
}

impl ReadAhead {
    /// The usual [`crate::Options::read_ahead_memory`], and the least that a mount has.
    pub const MEMORY_MIN: usize = 64 << 20;

    /// Whether each of so many descriptors would have room for large blocks, on any node.
    pub fn has_room_for(descriptors: usize) -> bool {
        descriptors as u64 * 2 * CALL_MAX <= Self::MEMORY_MIN as u64
    }

    pub(crate) fn new_reader(self: &Arc<Self>) -> Reader {
        let mut state = self.0.lock();
        state.counter += 1;
        state.descriptors += 1;
        Reader { read_ahead: self.clone(), id: state.counter }
    }

    /// Call it before a record is sent.
    pub(crate) fn begin_write(&self, range: Range<u64>) -> WriteGuard<'_> {
        let state = &mut *self.0.lock();
        if !sabotaged(Sabotage::KeepOverOwnWrite) {
            state.blocks.evict(&range);
        }
        state.counter += 1;
        state.writes.insert(state.counter, range);
        WriteGuard(self, state.counter)
    }

    /// Blocks stay below the size that is known, so this first measures the file if it `needs_size`.
    fn start_tidying(self: &Arc<Self>, file: &File, needs_size: bool) -> Task {
        let (read_ahead, host, file) = (self.clone(), file.servers().host(), file.without_descriptor());
        host.spawn(async move {
            if needs_size && let Ok(Err(error)) = tokio::time::timeout(READER_TERM, file.measure()).await {
                tracing::debug!(%error, file = %file.id(), "cannot measure a file to read ahead in it");
            }
            loop {
                sleep(TIDY_INTERVAL).await;
                let (now, state) = (file.servers().host().uptime(), &mut *read_ahead.0.lock());
                state.runs.values_mut().for_each(|runs| runs.retain(|run| now < run.last_time + READER_TERM));
                state.blocks.tidy(now, file.servers().read_ahead_memory().spare());
                if state.blocks.is_empty() && state.all_runs().all(|run| run.window.is_none()) {
                    state.tidying = None;
                    return;
                }
            }
        })
    }
}

impl State {
    fn all_runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.values().flat_map(Runs::iter)
    }

    /// Whether other descriptors will probably want the bytes that this one reads. Ranks that read the same bytes are followed by
    /// more, and ranks that have opened a file together all begin at its start. A small read there is not worth a lease, and
    /// no block can answer one that passes the end of the file.
    fn is_likely_hot(&self, read: &Range<u64>, size: u64, descriptor: u64, now: Duration) -> bool {
        let (offset, is_large) = (read.start, read.end - read.start >= FETCH_STEP && read.end <= size);
        let mut others =
            self.runs.iter().filter(|(id, _)| **id != descriptor).flat_map(|(_, runs)| runs.iter());
        self.descriptors > 1 && (offset == 0 && is_large || self.slow_front == Some(offset))
            || others.any(|run| run.has_read(offset) && now < run.last_time + READER_TERM)
    }

    fn is_being_written(&self, range: &Range<u64>) -> bool {
        self.writes.values().any(|write| write.start < range.end && range.start < write.end)
    }
}

impl Reader {
    /// Answers a small read that lies inside a block, with no future. It declines now and then, so that [`Self::read`] can
    /// fetch further.
    pub(crate) fn read_at_once(&self, file: &File, read: &Range<u64>) -> Option<Bytes> {
        if read.end - read.start >= FETCH_STEP {
            return None;
        }
        let mut state = self.read_ahead.0.lock();
        let now = file.servers().host().uptime();
        let part = state.blocks.holding(read, now)?;
        let bytes = part.at_once(read)?;
        if part.is_band() {
            // Each of its records must be counted as read.
            drop(state);
            self.advance(file, read);
        } else if read.end < part.end() && read.start / FETCH_STEP == read.end / FETCH_STEP {
            state.runs.get_mut(&self.id)?.advance(read, now);
        } else {
            return None;
        }
        Some(bytes)
    }

    /// Takes note of a read, and answers it if its bytes were fetched ahead. Otherwise the caller must read them.
    pub(crate) async fn read(&self, file: &File, offset: u64, len: usize) -> Option<Result<Vec<Bytes>>> {
        let read = offset..offset.checked_add(len as u64)?;
        let Some(parts) = self.advance(file, &read) else {
            return if self.is_worth_sharing(file, &read) {
                self.read_jointly(file, read, None).await
            } else {
                None
            };
        };
        let (began, counter_then) = (file.servers().host().uptime(), self.read_ahead.0.lock().counter);
        parts.iter().for_each(|part| part.note_waiter(self.id));
        let bytes = blocks::bytes(&parts, &read).await;
        let is_hot = parts.iter().any(Part::is_hot);
        if is_hot {
            let is_slow = file.servers().host().uptime() >= began + SLOW_WAIT;
            self.read_ahead.0.lock().slow_front = is_slow.then_some(read.end);
        }
        match bytes {
            Ok(bytes) => {
                tracing::debug!(rare = Cue::ReadFromReadAhead.text());
                return Some(Ok(bytes));
            }
            // One lost packet can cause this, so the run goes on, and keeps the blocks that others keep the time for.
            Err(Miss::Untimed) => self.read_ahead.0.lock().blocks.dismiss_timekeepers_of(&parts),
            Err(Miss::Unfetched) => {
                let State { runs, blocks, .. } = &mut *self.read_ahead.0.lock();
                blocks.evict(&read);
                runs.remove(&self.id).iter().flat_map(Runs::iter).for_each(|run| blocks.evict(&run.ahead()));
                blocks.dismiss_timekeepers_of(&parts);
            }
        }
        drop(parts);
        if is_hot { self.read_jointly(file, read, Some(counter_then)).await } else { None }
    }

    /// For a read that has got no block, as when too few servers are quick enough to keep the time.
    fn is_worth_sharing(&self, file: &File, read: &Range<u64>) -> bool {
        let (servers, size) = (file.servers(), file.known_size());
        servers.options().read_ahead_after.is_some()
            && (1..=CALL_MAX).contains(&(read.end - read.start))
            && read.end <= size
            && self.read_ahead.0.lock().is_likely_hot(read, size, self.id, servers.host().uptime())
    }

    /// `counter_then` is the counter's value as the read began, unless that is now.
    async fn read_jointly(
        &self,
        file: &File,
        read: Range<u64>,
        counter_then: Option<u64>,
    ) -> Option<Result<Vec<Bytes>>> {
        let joint_read = {
            let State { joint_reads, counter, .. } = &mut *self.read_ahead.0.lock();
            joint_reads.join(file, read.clone(), counter_then.unwrap_or(*counter), counter)
        };
        // If the file has been cut short meanwhile, the caller deals with its end.
        joint_read
            .await
            .map(|bytes| (bytes.len() as u64 == read.end - read.start).then(|| vec![bytes]))
            .transpose()
    }

    /// Adds a read to its run, and fetches ahead of that. Returns the blocks of the read.
    fn advance(&self, file: &File, read: &Range<u64>) -> Option<Vec<Part>> {
        expendable::call(|| self.follow_run(file, read)).unwrap_or_else(|| {
            let state = &mut *self.read_ahead.0.lock();
            (state.runs, state.blocks) = Default::default();
            None
        })
    }

    fn follow_run(&self, file: &File, read: &Range<u64>) -> Option<Vec<Part>> {
        let (threshold, memory) =
            (file.servers().options().read_ahead_after?, file.servers().read_ahead_memory());
        if read.is_empty() {
            return None;
        }
        let (size, state) = (file.known_size(), &mut *self.read_ahead.0.lock());
        let now = file.servers().host().uptime();
        let is_shared = state.runs.keys().any(|&other| other != self.id);
        let mut parts = state.blocks.take(read, now);
        let is_repeated = parts.is_none() && state.is_likely_hot(read, size, self.id, now);
        if parts.as_ref().is_none_or(|parts| parts.iter().any(Part::is_consumed)) {
            state.blocks.tidy(now, if is_shared { memory.spare() } else { 0 });
        }
        // Taken out for now, so that one of them can change while the other descriptors' runs are looked at.
        let mut own_runs = state.runs.remove(&self.id).unwrap_or_default();
        let run = own_runs.advance(read, now);
        let has_room = || read.end - read.start <= CALL_MAX.max(memory.room_for_new_window());
        if run.window.is_none() && (is_repeated || run.is_established(threshold)) && has_room() {
            run.window = Some(memory.add_window(file.user()));
            let needs_size = read.end.saturating_add(runs::AHEAD_MAX) > size;
            state.tidying.get_or_insert_with(|| self.read_ahead.start_tidying(file, needs_size));
        }
        if parts.is_none() {
            run.fetched_to = read.start;
        }
        self.fetch_ahead(file, size, run, state);
        state.runs.insert(self.id, own_runs);
        if parts.is_none() {
            parts = state.blocks.take(read, now);
        }
        parts
    }

    /// Fetches what is missing of a run's last read and of the bytes ahead of it. `None` if it had to stop short.
    fn fetch_ahead(&self, file: &File, size: u64, run: &mut Run, state: &mut State) -> Option<()> {
        let (window, sizes, read) =
            (run.window.as_ref()?, run.sizes(file.has_small_records()), run.last.clone());
        // The other half of its share is for the block that is being read.
        let (room, call) = (window.window_share() as u64 / 2, read.end - read.start);
        let ahead = sizes.ahead.min(room);
        // A power of two divides the usual chunk, which then leaves no short block at its end.
        let length = (1 << sizes.block.min(room).max(1).ilog2()).max(call.min(buffers::BLOCK_MAX));
        let (stride, is_strided) = (call.saturating_add(run.gap), run.gap > 0);
        // Half a block lies beyond the limit, on average.
        let lead = sizes
            .ahead
            .saturating_sub(length / 2)
            .max(sizes.ahead / 2)
            .min(room.saturating_sub(call))
            .max(call.min(ahead));
        let limit = match is_strided {
            _ if run.is_new() || state.slow_front == Some(read.start) => read.end,
            true => read.end.saturating_add((ahead / call).saturating_mul(stride)),
            false => read.end.saturating_add(lead),
        };
        // Strides are fetched in bursts, so that their requests share packets and wake-ups.
        if is_strided && run.fetched_to > read.end.midpoint(limit) {
            return Some(());
        }
        let neighbours = Neighbours::of(run, state.all_runs(), room);
        loop {
            let mut start = run.fetched_to.max(read.start);
            if is_strided && (start - read.start) % stride >= call {
                start = read.start.checked_add((start - read.start).checked_next_multiple_of(stride)?)?;
            }
            if start >= limit.min(size) {
                return Some(());
            }
            let gap = state.blocks.next_gap(start);
            if gap.start > start {
                run.fetched_to = gap.start;
                continue;
            }
            let (wanted, is_band) = if is_strided {
                let record_start = start - (start - read.start) % stride;
                let record = record_start..record_start + call;
                neighbours.band(&record).map_or((record, false), |band| (band, true))
            } else {
                (start..block_end(start, length), false)
            };
            // A band may begin before `start`.
            let chunk = file.layout().chunk_at(start);
            let start = wanted.start.max(chunk.start).max(state.blocks.end_before(start));
            let end = wanted.end.min(chunk.end).min(gap.end).min(size);
            let range = Some(start..end).filter(|range| !state.is_being_written(range))?;
            let watch = state.blocks.watch().unwrap_or_else(|| {
                let recalls = Arc::new(Recalls(Arc::downgrade(&self.read_ahead)));
                Arc::new(file.servers().watcher().watch(file.id(), Kind::RecalledFirst, recalls))
            });
            if !is_strided && length >= DETOUR_BYTES as u64 && file.has_displaced_records() {
                let soon = end.saturating_add(length).min(size - 1);
                for from in [start, end.min(soon), soon] {
                    let likely = from..from.saturating_add(sizes.likely).min(size);
                    let learn = |chunks| file.without_descriptor().learn_holders(chunks);
                    state.blocks.scouts.send_to(file.servers().host(), file.layout(), likely, learn);
                }
            }
            state.blocks.fetch(file, watch, window, range.clone(), is_band, call >= FETCH_STEP)?;
            run.fetched_to = range.end;
        }
    }
}

/// Where a sequential block of at most this length ends. Chunks, and the records of a stream, begin at round offsets, so a long
/// block that ends at one leaves the next with whole records. A part of a record costs each server a disk request all the same.
fn block_end(start: u64, length: u64) -> u64 {
    let is_long = length.is_power_of_two() && length >= ROUND_OFFSET / 2;
    let round = if is_long { length.min(ROUND_OFFSET) } else { 1 };
    (start + length) / round * round
}

impl Drop for Reader {
    fn drop(&mut self) {
        let state = &mut *self.read_ahead.0.lock();
        state.runs.remove(&self.id);
        state.descriptors -= 1;
        if state.runs.is_empty() {
            (state.blocks, state.tidying) = Default::default();
        }
    }
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().writes.remove(&self.1);
    }
}
