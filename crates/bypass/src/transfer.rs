//! One call's reads or writes. They are cut into *batches*, each one stretch of one chunk, and so one record.
//!
//! Each batch is a task, so some are encoded while others are on the wire. Extents that follow one another in
//! the file share a batch. Those that make the file longer land in order: see [`WriteOrder`].
//! Memory beyond what a short read returns is left as it was.

use std::sync::Arc;
use std::{io, slice};

use client::{File, Turn, WriteOrder};
use layout::{Layout, MAX_FILE_SIZE};
use protocol::guest::Right;
use protocol::mounts::Transfers;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::mount_liveness::Tether;
use crate::mount_session::Visit;
use crate::runtime::Errand;

/// About the most bytes in a batch. Each costs a message to every member of its group.
const BATCH: u64 = 4 << 20;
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
    visit: Arc<Visit>,
    tether: Arc<Tether>,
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
    pub(crate) fn new(
        visit: &Arc<Visit>,
        tether: &Arc<Tether>,
        right: Right,
        extents: &[Extent],
        size: u64,
    ) -> io::Result<Self> {
        if extents.iter().any(|extent| extent.end() > MAX_FILE_SIZE) {
            return Err(io::Error::from_raw_os_error(libc::EINVAL));
        }
        let batches = cut(visit.file.layout(), extents);
        Ok(Self { visit: visit.clone(), tether: tether.clone(), right, batches, size })
    }

    /// Stops at the first failure.
    ///
    /// The extents' memory must last for as long as the errand does.
    pub(crate) async fn carry_out(self, errand: Errand) -> io::Result<End> {
        let Self { visit, tether, right, batches, size } = self;
        let (mut flight, mut order, count) = (Flight::default(), WriteOrder::default(), batches.len());
        for (nth, batch) in batches.into_iter().enumerate() {
            while flight.bytes >= visit.window.size() {
                flight.land_one().await?;
            }
            if flight.end.is_some_and(|end| end <= batch.offset()) {
                continue;
            }
            if right == Right::Write {
                order.look(&visit.file, batch.offset(), count - nth).await;
            }
            let turn = order.next(batch.offset()..batch.end());
            let (visit, errand, cost) = (visit.clone(), errand.clone(), batch.len().max(LEAST_BATCH));
            let tether = tether.clone();
            flight.bytes += cost;
            flight.tasks.spawn(async move {
                let (_errand, began, range) = (errand, Instant::now(), batch.offset()..batch.end());
                let end = match right {
                    Right::Read => tether.hold(batch.read(&visit.file, size)).await?,
                    Right::Write => tether.hold(batch.write(&visit, turn)).await?.map(|()| None),
                };
                let end = end.map_err(|error| io::Error::from_raw_os_error(error.errno()))?;
                visit.window.note(cost, began.elapsed());
                visit.tally.add(Transfers::new(right, 0, end.unwrap_or(range.end) - range.start));
                Ok((cost, end))
            });
        }
        while !flight.tasks.is_empty() {
            flight.land_one().await?;
        }
        Ok(flight.end)
    }
}

/// The batches that are under way. Dropping it cancels them.
#[derive(Default)]
struct Flight {
    tasks: JoinSet<io::Result<(usize, End)>>,
    bytes: usize,
    /// The nearest that any batch has met.
    end: End,
}

impl Flight {
    async fn land_one(&mut self) -> io::Result<()> {
        let Some(Ok(done)) = self.tasks.join_next().await else {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        };
        let (cost, end) = done?;
        self.bytes -= cost;
        self.end = self.end.into_iter().chain(end).min();
        Ok(())
    }
}

/// Cuts only between rows of units, so that it pads no parity.
fn cut(layout: &Layout, extents: &[Extent]) -> Vec<Batch> {
    let row = u64::from(layout.unit) * layout.code.k() as u64;
    let limit = |start: u64| (start + BATCH).next_multiple_of(row).min(layout.chunk_at(start).end);
    let mut batches: Vec<Batch> = Vec::new();
    for extent in extents {
        let mut offset = extent.offset;
        while offset < extent.end() {
            let open = batches.pop_if(|last| last.end() == offset && offset < limit(last.offset()));
            let end = limit(open.as_ref().map_or(offset, Batch::offset)).min(extent.end());
            let base = extent.base.wrapping_add((offset - extent.offset) as usize);
            let mut batch = open.unwrap_or(Batch(Vec::new()));
            batch.0.push(Extent { offset, base, len: (end - offset) as usize });
            batches.push(batch);
            offset = end;
        }
    }
    batches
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

    async fn write(self, Visit { file, annex, .. }: &Visit, turn: Turn) -> client::Result<()> {
        // SAFETY: the task's errand keeps the caller, whose memory this is, waiting.
        let parts =
            Vec::from_iter(self.0.iter().map(|part| unsafe { slice::from_raw_parts(part.base, part.len) }));
        let allocate = |length| annex.pool.lend(length);
        let sent = match parts[..] {
            [only] => file.write_in(self.offset(), only, &allocate, turn),
            _ => file.write_in(self.offset(), &parts.concat(), &allocate, turn),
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
