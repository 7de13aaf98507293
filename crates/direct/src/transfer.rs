//! One call's reads or writes. They are cut into *batches*, each one stretch of one chunk, and so one record.
//!
//! Each batch is a task, so some are encoded while others are on the wire. Extents that follow one another in
//! the file share a batch. Memory beyond what a short read returns is left as it was.

use std::sync::Arc;
use std::{io, slice};

use client::File;
use layout::MAX_FILE_SIZE;
use protocol::guest::Right;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::annex::Errand;

/// The bytes of one call that are under way at a time.
const WINDOW: usize = 32 << 20;
/// The least that a batch counts for, which bounds their number.
const LEAST_BATCH: usize = 128 << 10;

/// A stretch of a file, and the memory that goes with it.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Extent {
    /// Where it starts in the file.
    pub offset: u64,
    /// Where it starts in memory.
    pub base: *mut u8,
    /// Its length.
    pub len: usize,
}

// SAFETY: an extent is only an address. Whoever follows it answers for the memory.
unsafe impl Send for Extent {}

impl Extent {
    /// Where it ends in the file.
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.len as u64)
    }

    /// How much of it lies before the end of the file, if a transfer met that.
    pub fn len_before(&self, end: Option<u64>) -> usize {
        end.map_or(self.len, |end| (end.clamp(self.offset, self.end()) - self.offset) as usize)
    }
}

/// A call, cut into batches.
pub(crate) struct Plan {
    file: File,
    right: Right,
    batches: Vec<Batch>,
    /// The file is believed to be at least this long.
    size: u64,
}

/// Extents that follow one another within one chunk. There is at least one, and none is empty.
struct Batch(Vec<Extent>);

/// Where the file ends, if a read met that.
type End = Option<u64>;

impl Plan {
    pub(crate) fn new(file: &File, right: Right, extents: &[Extent], size: u64) -> io::Result<Self> {
        if extents.iter().any(|extent| extent.end() > MAX_FILE_SIZE) {
            return Err(io::Error::from_raw_os_error(libc::EINVAL));
        }
        let mut batches: Vec<Batch> = Vec::new();
        for extent in extents {
            for piece in file.layout().pieces(extent.offset..extent.end()) {
                let offset = piece.in_file().start;
                let base = extent.base.wrapping_add((offset - extent.offset) as usize);
                let part = Extent { offset, base, len: piece.range.len() };
                match batches.last_mut().filter(|last| piece.range.start > 0 && last.end() == offset) {
                    Some(last) => last.0.push(part),
                    None => batches.push(Batch(vec![part])),
                }
            }
        }
        Ok(Self { file: file.clone(), right, batches, size })
    }

    /// Stops at the first failure.
    ///
    /// The extents' memory must last for as long as the errand does.
    pub(crate) async fn carry_out(self, errand: Errand) -> io::Result<End> {
        let Self { file, right, batches, size } = self;
        let window = Arc::new(Semaphore::new(WINDOW));
        let (mut tasks, mut end) = (JoinSet::new(), None);
        for batch in batches {
            let cost = batch.len().clamp(LEAST_BATCH, WINDOW) as u32;
            let room = window.clone().acquire_many_owned(cost).await;
            while let Some(done) = tasks.try_join_next() {
                end = nearer(end, done)?;
            }
            if end.is_some_and(|end| end <= batch.offset()) {
                continue;
            }
            let (file, errand) = (file.clone(), errand.clone());
            tasks.spawn(async move {
                let _held = (room, errand);
                match right {
                    Right::Read => batch.read(&file, size).await,
                    Right::Write => batch.write(&file).await.map(|()| None),
                }
            });
        }
        while let Some(done) = tasks.join_next().await {
            end = nearer(end, done)?;
        }
        Ok(end)
    }
}

/// The nearer of the ends that were met, or a task's failure.
fn nearer<E>(end: End, done: Result<client::Result<End>, E>) -> io::Result<End> {
    let other = done.map_err(|_| libc::EIO).and_then(|done| done.map_err(|error| error.errno()));
    Ok(end.into_iter().chain(other.map_err(io::Error::from_raw_os_error)?).min())
}

impl Batch {
    fn offset(&self) -> u64 {
        self.0[0].offset
    }

    fn end(&self) -> u64 {
        self.0[self.0.len() - 1].end()
    }

    fn len(&self) -> usize {
        (self.end() - self.offset()) as usize
    }

    async fn write(self, file: &File) -> client::Result<()> {
        // SAFETY: the task's errand keeps the caller, whose memory this is, waiting.
        let parts =
            Vec::from_iter(self.0.iter().map(|part| unsafe { slice::from_raw_parts(part.base, part.len) }));
        let sent = match parts[..] {
            [only] => file.write(self.offset(), only),
            _ => file.write(self.offset(), &parts.concat()),
        };
        sent.await
    }

    async fn read(self, file: &File, size: u64) -> client::Result<End> {
        let (offset, len) = (self.offset(), self.len());
        // SAFETY: as in `write`.
        let mut parts = Vec::from_iter(
            self.0.iter().map(|part| unsafe { slice::from_raw_parts_mut(part.base, part.len) }),
        );
        let read = match &mut parts[..] {
            [only] if self.end() <= size => file.read_into(offset, only).await?,
            parts => scatter(&file.read(offset, len).await?, parts),
        };
        Ok((read < len).then_some(offset + read as u64))
    }
}

/// Deals `bytes` out to `parts`, and returns how many there were.
fn scatter(bytes: &[u8], parts: &mut [&mut [u8]]) -> usize {
    let mut rest = bytes;
    for part in parts {
        let (share, later) = rest.split_at(part.len().min(rest.len()));
        part[..share.len()].copy_from_slice(share);
        rest = later;
    }
    bytes.len()
}
