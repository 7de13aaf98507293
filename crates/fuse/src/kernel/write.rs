//! A write, as the kernel has sent it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use client::Buffering;
use fuser::{Errno, OpenFlags, WriteFlags};
use protocol::timelines::{Activity, Synchronous};
use tokio::sync::OnceCell;

use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failed_writes::Target;
use crate::failure::Result;
use crate::kernel::open_files::{OpenFile, Pieces, has};
use crate::kernel::size::state::Offset;
use crate::timelines::Timed;

/// Where a write's bytes go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Placement {
    AtOffset,
    /// At the end, and they are all that the call has.
    AtEnd,
    /// It takes a longer look to tell.
    Undecided,
}

/// A write, without its bytes.
#[derive(Clone)]
pub(crate) struct Write {
    pub caller: Caller,
    pub file: Arc<OpenFile>,
    pub offset: u64,
    pub length: usize,
    pub write_flags: WriteFlags,
    pub open_flags: OpenFlags,
    /// Whether its caller has asked for `O_DSYNC`. The mount adds that to `open_flags` if it must not buffer.
    pub syncs: bool,
    pub offset_is: Offset,
    pub placement: Placement,
    /// Its room under its file's quotas, once it has that.
    pub admitted: Option<Arc<client::Admitted>>,
    /// See [`Self::call`].
    pub seen: Option<Arc<OnceCell<Option<Call>>>>,
    /// Whether a buffer has taken it.
    pub is_buffered: Arc<AtomicBool>,
}

/// A write's place in its file's timeline.
pub(crate) struct TimedWrite {
    timed: Timed,
    length: u64,
    /// Why it is synchronous, unless it turns out to be buffered.
    reason: Option<Synchronous>,
    is_buffered: Arc<AtomicBool>,
}

impl TimedWrite {
    pub(crate) fn end(self, file: &OpenFile) {
        let reason = self.reason.filter(|_| !self.is_buffered.load(Relaxed));
        let overwritten = reason.map_or(0, |_| file.handle.file().take_overwritten());
        self.timed.end_writes(&file.account, (1, self.length), reason, overwritten);
    }
}

impl Write {
    /// `None` for mapped pages, whose failures the kernel itself keeps for `fsync`.
    pub(crate) fn target(&self) -> Option<Target> {
        let length = self.length as u64;
        let appends = has(self.open_flags, libc::O_APPEND) || self.offset_is == Offset::Far;
        let target =
            if appends { Target::End(length) } else { Target::Range(self.offset..self.offset + length) };
        (!self.is_of_mapped_pages()).then_some(target)
    }

    /// Begins to time it for `stripeline explain`.
    pub(crate) fn time(&self, placement: Placement) -> Option<TimedWrite> {
        let timed = self.file.recording.clone()?.begin(Activity::Write);
        let last_end = self.file.last_end.swap(self.offset.saturating_add(self.length as u64), Relaxed);
        let reason = match () {
            () if self.may_buffer() => None,
            () if self.is_of_mapped_pages() => Some(Synchronous::Mapped),
            () if self.syncs => Some(Synchronous::SyncFlag),
            () if has(self.open_flags, libc::O_DIRECT) => Some(Synchronous::DirectFlag),
            () if placement == Placement::AtEnd || has(self.open_flags, libc::O_APPEND) => {
                Some(Synchronous::Append)
            }
            () if !self.may_stream() => Some(Synchronous::Setting),
            () if [0, self.offset].contains(&last_end) => Some(Synchronous::StreamStart),
            () => Some(Synchronous::Scattered),
        };
        Some(TimedWrite { timed, length: self.length as u64, reason, is_buffered: self.is_buffered.clone() })
    }

    pub(crate) fn note_buffered(&self) {
        self.is_buffered.store(true, Relaxed);
    }

    /// The memory that it will hold until it is answered.
    pub(crate) fn cost(&self) -> usize {
        let is_copied = self.placement != Placement::AtOffset || self.may_buffer() || self.may_stream();
        usize::from(is_copied) * self.length + encoded_size(&self.file, self.offset, self.length)
    }

    /// Counts it against its file's quotas, if that needs no waiting. Mapped pages are never refused, because that would lose them.
    pub(crate) fn try_admit(&mut self) {
        let (handle, length) = (&self.file.handle, self.length as u64);
        let admitted = if self.is_of_mapped_pages() {
            Some(handle.admit_anyway(length))
        } else {
            handle.try_admit(length)
        };
        self.admitted = admitted.map(Arc::new);
    }

    /// The kernel gives each write the descriptor's flags as they are now, with those of `pwritev2`. What it writes
    /// back from a mapping has waited in its own cache already, and `msync` expects it to be on disk.
    fn may_return_early(&self) -> bool {
        !has(self.open_flags, libc::O_SYNC | libc::O_DSYNC | libc::O_DIRECT) && !self.is_of_mapped_pages()
    }

    /// Whether it may be buffered under a permit.
    pub(crate) fn may_buffer(&self) -> bool {
        self.may_return_early() && self.file.handle.buffering() != Buffering::None
    }

    /// Whether it may be buffered under a claim, if it is no append.
    pub(crate) fn may_stream(&self) -> bool {
        self.may_return_early() && self.file.handle.writes_behind()
    }

    /// What its answer should wait for once it is buffered: see [`client::Handle::await_stream_room`].
    pub(crate) fn await_stream_room(&self) -> Option<impl Future<Output = ()> + use<>> {
        self.may_stream().then(|| self.file.handle.await_stream_room(self.offset + self.length as u64))?
    }

    /// Such pages are the file's, and hold the stores of every process that has mapped them. The kernel does not send
    /// them again, so the write must not depend on whichever thread has set it off.
    pub(crate) fn is_of_mapped_pages(&self) -> bool {
        self.write_flags.contains(WriteFlags::FUSE_WRITE_CACHE)
    }

    /// The system call behind the write. An undecided write is looked at once, because it may then be answered early.
    pub(crate) async fn call(&self) -> Result<Option<Call>> {
        self.seen.clone().unwrap_or_default().get_or_try_init(|| Call::of(&self.caller)).await.copied()
    }

    /// Some if this write seems to be the next piece of an append that is already in the file.
    pub(crate) fn take_remainder(&self) -> Option<Pieces> {
        let pieces = self.file.remainder.0.lock().take_if(|_| !self.is_of_mapped_pages())?;
        let is_next = (pieces.thread, pieces.offsets.start) == (self.caller.thread, self.offset);
        (is_next && self.offset + self.length as u64 <= pieces.offsets.end).then_some(pieces)
    }

    /// Fails if the write is of another call after all, because the kernel has cut the append's own short.
    pub(crate) async fn acknowledge(self, pieces: Pieces) -> Result<()> {
        if Call::of(&self.caller).await? != Some(pieces.call) {
            tracing::warn!(
                "refused a write after an append that the kernel has reported as shorter than it was"
            );
            return Err(Errno::EIO.into());
        }
        self.expect_pieces(pieces.call, pieces.offsets.end);
        Ok(())
    }

    /// Takes note that the call's bytes up to `end` are in the file.
    pub(crate) fn expect_pieces(&self, call: Call, end: u64) {
        let (thread, offsets) = (self.caller.thread, self.offset + self.length as u64..end);
        *self.file.remainder.0.lock() = (!offsets.is_empty()).then_some(Pieces { thread, call, offsets });
    }
}

pub(crate) fn encoded_size(file: &OpenFile, offset: u64, length: usize) -> usize {
    let code = file.handle.layout().code_at(offset);
    length * code.filled() / code.k()
}
