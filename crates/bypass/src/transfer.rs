//! One call's reads or writes. They are cut into *batches*, each one stretch of one chunk, and so one record.
//!
//! Each batch is a task, so some are encoded while others are on the wire. Extents that follow one another in
//! the file share a batch. Those that make the file longer land in order: see [`WriteOrder`].
//!
//! Memory beyond what a short read returns is left as it was. Another node may truncate the file at any time, so no size says
//! beforehand how much that is. A batch is therefore read into memory of ours, and copied once all before it have come back full.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::{io, slice};

use bytes::Bytes;
use client::{Turn, WriteOrder};
use layout::{Layout, MAX_FILE_SIZE};
use protocol::ServerId;
use protocol::guest::Right;
use protocol::mounts::Transfers;
use protocol::position::SignedPosition;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::mount_liveness::Tether;
use crate::mount_session::Visit;
use crate::runtime::Errand;

/// About the most bytes in a batch. Each costs a message to every member of its group.
const BATCH: u64 = 4 << 20;
/// The least that a batch counts for, which bounds their number.
const LEAST_BATCH: usize = 128 << 10;
/// How much a read keeps from its caller until it is over. One at the file position may yet lose a race, and not count.
pub(crate) const WITHHELD_MAX: usize = 64 << 20;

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
// SAFETY: likewise.
unsafe impl Sync for Extent {}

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
}

/// Extents that follow one another within one chunk. There is at least one, and none is empty.
struct Batch(Vec<Extent>);

/// Where the file ends, if a read met that.
type End = Option<u64>;

/// What a read has found, in the order of the file.
#[derive(Default)]
pub(crate) struct Found {
    pub(crate) end: End,
    /// For a write, what the mount must be told: see [`client::Servers::exposed_positions`].
    pub(crate) exposed: Vec<(ServerId, SignedPosition)>,
    withheld: VecDeque<(Batch, Bytes)>,
    withheld_bytes: usize,
}

impl Found {
    /// For a read whose bytes are with its caller already.
    pub(crate) fn until(end: End) -> Self {
        Self { end, ..Self::default() }
    }

    /// Copies the rest of the bytes to the caller.
    ///
    /// # Safety
    /// The extents' memory must still be there to be written.
    pub(crate) unsafe fn deliver(mut self) -> End {
        self.deliver_all_but(0);
        self.end
    }

    fn push(&mut self, batch: Batch, bytes: Bytes) {
        let end = self.end.unwrap_or(u64::MAX);
        // The ranges of a list may overlap, so a later batch can begin before the end too.
        let bytes = bytes.slice(..(bytes.len() as u64).min(end.saturating_sub(batch.offset())) as usize);
        if bytes.len() < batch.len() {
            self.end = Some(end.min(batch.offset() + bytes.len() as u64));
        }
        self.withheld_bytes += bytes.len();
        self.withheld.push_back((batch, bytes));
        self.deliver_all_but(WITHHELD_MAX);
    }

    fn deliver_all_but(&mut self, kept: usize) {
        while self.withheld_bytes > kept
            && let Some((batch, bytes)) = self.withheld.pop_front()
        {
            self.withheld_bytes -= bytes.len();
            batch.fill(&bytes);
        }
    }
}

impl Plan {
    /// `None` if the call goes beyond the greatest size of a file.
    pub(crate) fn new(
        visit: &Arc<Visit>,
        tether: &Arc<Tether>,
        right: Right,
        extents: &[Extent],
    ) -> Option<Self> {
        if extents.iter().any(|extent| extent.end() > MAX_FILE_SIZE) {
            return None;
        }
        let mut batches = cut(visit.file.layout(), extents);
        if right == Right::Read {
            batches.sort_by_key(Batch::offset);
        }
        Some(Self { visit: visit.clone(), tether: tether.clone(), right, batches })
    }

    /// Stops at the first failure.
    ///
    /// The extents' memory must last for as long as the errand does.
    pub(crate) async fn carry_out(self, errand: Errand) -> io::Result<Found> {
        let Self { visit, tether, right, batches } = self;
        let (mut flight, mut order, count) = (Flight::default(), WriteOrder::default(), batches.len());
        let exposed_before = visit.servers.exposed_writes();
        for (nth, batch) in batches.into_iter().enumerate() {
            while flight.bytes >= visit.window.size() {
                flight.land_one().await?;
            }
            if flight.found.end.is_some_and(|end| end <= batch.offset()) {
                continue;
            }
            if right == Right::Write {
                order.look(&visit.file, batch.offset(), count - nth).await;
            }
            let turn = order.next(batch.offset()..batch.end());
            let (visit, errand, tether) = (visit.clone(), errand.clone(), tether.clone());
            flight.bytes += batch.cost();
            flight.tasks.spawn(async move {
                let (_errand, began) = (errand, Instant::now());
                let read = match right {
                    Right::Read => tether.hold(visit.file.read(batch.offset(), batch.len())).await?.map(Some),
                    Right::Write => tether.hold(batch.write(&visit, turn)).await?.map(|()| None),
                };
                let read = read.map_err(|error| io::Error::from_raw_os_error(error.errno()))?;
                visit.window.note(batch.cost(), began.elapsed());
                visit.tally.add(Transfers::new(
                    right,
                    0,
                    read.as_ref().map_or(batch.len(), Bytes::len) as u64,
                ));
                Ok((nth, batch, read))
            });
        }
        while !flight.tasks.is_empty() {
            flight.land_one().await?;
        }
        if right == Right::Write {
            flight.found.exposed = visit.servers.exposed_positions(exposed_before).await;
        }
        Ok(flight.found)
    }
}

/// The batches that are under way. Dropping it cancels them.
#[derive(Default)]
struct Flight {
    tasks: JoinSet<io::Result<(usize, Batch, Option<Bytes>)>>,
    bytes: usize,
    /// Reads that have overtaken an earlier one, by their places in the call. They count as under way.
    early: BTreeMap<usize, (Batch, Bytes)>,
    /// The place of the read that `found` takes next.
    next: usize,
    found: Found,
}

impl Flight {
    async fn land_one(&mut self) -> io::Result<()> {
        let Some(Ok(done)) = self.tasks.join_next().await else {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        };
        match done? {
            (nth, batch, Some(bytes)) => drop(self.early.insert(nth, (batch, bytes))),
            (_, written, None) => self.bytes -= written.cost(),
        }
        while let Some((batch, bytes)) = self.early.remove(&self.next) {
            self.next += 1;
            self.bytes -= batch.cost();
            self.found.push(batch, bytes);
        }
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

    fn cost(&self) -> usize {
        self.len().max(LEAST_BATCH)
    }

    async fn write(&self, Visit { file, annex, .. }: &Visit, turn: Turn) -> client::Result<()> {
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

    /// Deals the bytes of a read out to the caller's memory.
    fn fill(&self, mut bytes: &[u8]) {
        for part in &self.0 {
            let (share, later) = bytes.split_at(part.len.min(bytes.len()));
            // SAFETY: an errand keeps the caller waiting, or else the caller of `Found::deliver` answers for the memory.
            unsafe { part.base.copy_from_nonoverlapping(share.as_ptr(), share.len()) };
            bytes = later;
        }
    }
}
