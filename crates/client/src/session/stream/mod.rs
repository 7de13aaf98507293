//! Write-behind for sequential streams, under [claims](protocol::claim).
//!
//! A *stream* is one descriptor's writes to one file, each of which begins where the last one ended. Its *frontier* is where the
//! next must begin. A write there returns from memory if the stream's claims cover it. Any other write goes to the servers,
//! as does every read and `stat`. The servers order those against the claims, so nothing here lays bytes over a read.
//!
//! Once a descriptor has come back to what it wrote, its streams *keep* their latest bytes. Writes and reads of those
//! stay in memory too.
//!
//! A large write that begins no such run, like a rank's part of one variable, gets a stream of its own. That claims just the call's
//! bytes, so the call waits for two rounds of headers and not for its data.
//!
//! | File | Job |
//! |---|---|
//! | `mod.rs` | The calls of a [`Handle`] |
//! | `table.rs` | Finds the stream for a write, and decides when one should begin |
//! | `memory.rs` | Bounds what all streams hold |
//! | `backlog.rs` | Bounds how far one stream runs ahead of the servers |
//! | `rooms.rs` | Decides where each record ends |
//! | `state.rs` | Accepts a write into the records that are being filled |
//! | `habits.rs` | Decides whether a descriptor's streams keep their bytes |
//! | `kept.rs` | Holds those bytes, in any order and with gaps |
//! | `reads.rs` | Answers reads from them |
//! | `syncs.rs` | Stores a stream's writes for another descriptor's `fsync` |
//! | `task.rs` | Claims ahead, flushes, and ends the stream |
//! | `losses.rs` | Says who must hear of a claim that could not be closed |
//! | `others.rs` | Deals with other writers' claims, in a sync or a rerun |
//! | `rewritten.rs` | Remembers where a rerun's descriptor has written |
//!
//! Invariants:
//!
//! - Every byte that has taken a write is flushed exactly once, or is reported as lost. It is never released.
//! - Every other claimed byte is released when the stream ends.
//! - A flush outwaits any outage of the servers, and only a call that waits for it has a deadline. On full servers it has one too.
//! - A stream keeps its descriptor open, so no lock passes on and no size is reported before it has ended.
//!
//! Lock order: the session's state, [`table::Streams`], a stream's state.

mod backlog;
mod habits;
mod kept;
mod losses;
pub(super) mod memory;
mod others;
mod reads;
mod rewritten;
mod rooms;
mod state;
mod syncs;
pub(super) mod table;
mod task;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use protocol::{Sabotage, sabotaged};
use tokio::time::timeout;

use super::Handle;
use crate::{Buffering, Error, Result};
pub(super) use rewritten::Rewritten;
use rooms::Writer;
pub(super) use state::WaitingWrites;
use state::{Offer, Phase, State, Stream};

/// A larger write goes to the servers, where it is pipelined anyway.
const WRITE_MAX: usize = 16 << 20;
/// Nothing wakes a write when a late renewal is answered, so a write that waits looks again this often.
const RECHECK: Duration = Duration::from_millis(20);
/// The longest that [`Handle::await_stream_room`] waits. Its caller cannot be interrupted meanwhile.
const ROOM_WAIT_MAX: Duration = Duration::from_millis(500);

impl Handle {
    /// Whether this descriptor's sequential writes may be buffered under claims: see [`crate::Options::write_behind`].
    pub fn writes_behind(&self) -> bool {
        self.0.watch.session.stream_memory.is_some()
            && self.0.watch.buffer.streams.are_allowed()
            && self.buffering() == Buffering::None
    }

    /// Whether any descriptor of this client is writing the file behind just now.
    pub fn has_streams(&self) -> bool {
        !self.0.watch.buffer.streams.is_empty()
    }

    /// Gives its streams a way to find out whether a write on this descriptor has begun within these offsets, and is held up on its way
    /// here. Such a stream is not idle, so neither time nor another descriptor's `fsync` ends it. Only the first call counts.
    pub fn look_for_waiting_writes(
        &self,
        look: impl Fn(RangeInclusive<u64>) -> BoxFuture<'static, bool> + Send + Sync + 'static,
    ) {
        self.0.watch.waiting_writes.get_or_init(|| Arc::new(look));
    }

    /// Whether a write at this offset would go on with a stream, so that [`Self::stream`] is likely to take it.
    pub fn has_stream_at(&self, offset: u64) -> bool {
        self.0.watch.buffer.streams.at(self.0.watch.descriptor.0, offset, self.layout()).is_some()
    }

    /// Whether a write runs from stored bytes into kept ones. [`Self::stream`] then takes it, in two parts.
    pub fn has_seam_in(&self, offset: u64, length: usize) -> bool {
        self.seam_in(offset, length).is_some()
    }

    fn seam_in(&self, offset: u64, length: usize) -> Option<u64> {
        let watch = &self.0.watch;
        watch.buffer.streams.seam_in(watch.descriptor.0, &(offset..offset.saturating_add(length as u64)))
    }

    /// Buffers a write under a claim if that needs no waiting, and returns whether it did.
    pub fn try_stream(&self, offset: u64, bytes: &[u8]) -> Result<bool> {
        match self.find_stream(offset, bytes.len())? {
            Some(stream) => Ok(self.offer_to(&stream, offset, bytes) == Offer::Accepted),
            None => Ok(false),
        }
    }

    /// The same, but it waits for a claim or for room. If it returns false, the write must go to the servers.
    pub async fn stream(&self, offset: u64, bytes: &[u8]) -> Result<bool> {
        if !self.writes_behind() {
            return Ok(false);
        }
        if self.stream_whole(offset, bytes).await? {
            return Ok(true);
        }
        // At the servers, the whole write would take the kept bytes from their claim, and so end the stream.
        let Some(seam) = self.seam_in(offset, bytes.len()).filter(|_| bytes.len() <= WRITE_MAX) else {
            return Ok(false);
        };
        let (stored, kept) = bytes.split_at((seam - offset) as usize);
        self.write_through(offset, stored).await?;
        if !self.stream_whole(seam, kept).await? {
            self.write_through(seam, kept).await?;
        }
        Ok(true)
    }

    async fn stream_whole(&self, offset: u64, bytes: &[u8]) -> Result<bool> {
        let offers = async {
            while let Some(stream) = self.find_stream(offset, bytes.len())? {
                let progress = stream.progress.notified();
                match self.offer_to(&stream, offset, bytes) {
                    Offer::Accepted => return Ok(true),
                    Offer::Refused => {}
                    Offer::Wait => drop(timeout(RECHECK, progress).await),
                }
            }
            Ok(false)
        };
        // Like a sync, a write that waits for a stream learns at once that its servers are full.
        tokio::select! {
            biased;
            outcome = Box::pin(self.servers().in_time(offers)) => outcome,
            () = self.file().no_room().notified() => Err(Error::Full),
        }
    }

    /// A wait until the stream that has come to this offset has room for another write. `None` if it has that now.
    ///
    /// It is for a caller that must copy a write in order to keep it waiting, as a mount must. If such a caller delays its answer
    /// to the write before, the bytes wait in the program's own memory instead.
    pub fn await_stream_room(&self, offset: u64) -> Option<impl Future<Output = ()> + use<>> {
        let stream = self.0.watch.buffer.streams.at(self.0.watch.descriptor.0, offset, self.layout())?;
        let has_room = |state: &State| state.phase > Phase::Accepting || state.has_room();
        let must_wait = !has_room(&stream.state.lock());
        must_wait.then_some(async move { drop(timeout(ROOM_WAIT_MAX, stream.until(has_room)).await) })
    }

    /// The stream that a write goes on with, or begins.
    fn find_stream(&self, offset: u64, length: usize) -> Result<Option<Arc<Stream>>> {
        let watch = &self.0.watch;
        watch.buffer.check(watch.opened)?;
        let fits = (1..=WRITE_MAX).contains(&length) && offset <= layout::MAX_FILE_SIZE - length as u64;
        if !fits
            || !self.writes_behind()
            || self.is_near_quota()
            || watch.buffer.is_spoilt()
            || self.has_suspect_end()
        {
            return Ok(None);
        }
        // The claim orders the flush before whatever the lock's next holder does, so the change ends with the call.
        if let Some(change) = watch.begin_change()? {
            let lease = change.lease();
            change.conclude();
            if watch.session.standing_lease() != Some(lease) || self.may_be_sieving() {
                return Ok(None);
            }
        }
        if let Some(stream) = watch.buffer.streams.at(watch.descriptor.0, offset, self.layout()) {
            return Ok(Some(stream));
        }
        if self.has_seam_in(offset, length) {
            return Ok(None);
        }
        let state = watch.session.state.lock();
        if state.is_ending || state.files.get(&watch.id).is_none_or(|open| open.permit.is_some()) {
            return Ok(None);
        }
        let stream = watch.buffer.streams.begin_if_due(
            watch.descriptor.0,
            offset..offset + length as u64,
            self.file(),
        );
        if let Some((stream, look)) = stream.as_ref().zip(watch.waiting_writes.get()) {
            stream.waiting_writes.get_or_init(|| look.clone());
        }
        Ok(stream.inspect(|stream| watch.session.host.detach(stream.clone().run(self.clone()))))
    }

    /// MPI-IO's *data sieving* write-locks a range, reads it, changes parts, and writes all of it back. Its rerun could not read
    /// lost bytes, so writes under such a lock claim none. Buffering would gain little, because the unlock waits for the flush.
    fn may_be_sieving(&self) -> bool {
        let (watch, state) = (&self.0.watch, self.0.watch.session.state.lock());
        let open = state.files.get(&watch.id).filter(|_| !sabotaged(Sabotage::ClaimUnderRangeLock));
        open.is_some_and(|open| open.holdings.has_write_lock_on_a_range(watch.descriptor))
    }

    fn offer_to(&self, stream: &Arc<Stream>, offset: u64, bytes: &[u8]) -> Offer {
        self.note_write(offset, bytes.len());
        let (session, user) = (&self.0.watch.session, self.0.watch.user);
        let memory = session.stream_memory.as_ref().expect("only a client with that memory begins a stream");
        let writer = Writer { layout: self.layout(), memory, user, host: &session.host };
        let flush = |state: &mut State, record| stream.flush(state, self, record);
        stream.offer(&writer, offset, bytes, flush, |state, block| stream.evict(state, self, block))
    }
}
