//! Reading the log from the last checkpoint on, and deciding why it ends where it does. Nothing here writes.
//!
//! Nothing but its parity and stamps is written after a batch until that batch is durable. So a later header, or an end marker, shows that
//! a batch was once whole. For the last batch, the `stamps` or the `receipts` show if it was not:
//!
//! | the batch | something follows it | nothing does, but it may have been synced | it was not |
//! |---|---|---|---|
//! | either copy of its header and changes is sound, and so are its blobs | replayed | replayed | replayed |
//! | either copy is sound, but one block of its blobs is not | replayed: the blob's owner finds the damage | repaired from parity | repaired from parity |
//! | either copy is sound, but several such blocks are not | the same | replayed, with the damage | torn |
//! | neither copy is sound | lost | rotten: lost, if the owner can go on from a loss | torn |
//!
//! Only the last batch's blobs are checked, or even read.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use cue::Cue;
use host::BLOCK;
use protocol::{Sabotage, sabotaged};

use crate::disk::blocks::{block_ceiling, block_floor, read_or_zeros};
use crate::error::{Error, Result};
use crate::index::memtable::Memtable;
use crate::wal::batch::{HEADER_BYTES, Header, Outline};
use crate::wal::ids::{Boundary, Identity, Lsn, checksum};
use crate::wal::parity::Parity;
use crate::wal::receipts::Receipt;
use crate::wal::segments::{Position, SegmentId, Segments};
use crate::wal::stamps;

/// How much is read at once when looking for a header.
const SEARCH_BYTES: u64 = 1 << 20;

pub(crate) struct Replayed {
    pub changes: Memtable,
    /// The boundary after the last batch that was replayed.
    pub end: Boundary,
    /// Whether the batch after that was once whole.
    pub is_next_lost: bool,
    /// Whether it may have been, because nothing shows it torn.
    pub is_next_rotten: bool,
    /// Blob bytes of the last batch that are wrong on disk, and must be written there before anything relies on them.
    pub repair: Option<Repair>,
}

pub(crate) struct Repair {
    pub at: Position,
    /// They lie within one block.
    pub bytes: Vec<u8>,
}

pub(crate) fn replay(
    segments: &Segments,
    identity: Identity,
    start: Boundary,
    receipt: Receipt,
) -> Result<Replayed> {
    let mut log = Log { segments, identity, receipt, last_begun: start.next, unreadable: RefCell::default() };
    if segments.length(start.next.segment)? < block_floor(start.next.offset) {
        return Err(start.next.segment.corrupt("is cut short"));
    }
    let last_header = log.find_last(start.next)?;
    let (mut changes, mut end, mut repair) = (Memtable::default(), start, None);
    while let Some((Header { outline, .. }, bytes, repaired)) = log.batch_after(end)? {
        if !changes.apply_all(&bytes) {
            return Err(outline.segment().corrupt("has a malformed batch"));
        }
        (end, repair) = (outline.end(), repaired.or(repair));
    }
    let is_next_lost = log.last_begun > end.next;
    // A batch overwrites the end marker before it, and reaches into the next block. No damage undoes the first.
    let has_marker =
        last_header.as_ref().is_some_and(|it| it.is_end_marker() && it.outline.start.next == end.next);
    if is_next_lost || !has_marker && !log.shows_earlier_stamp(end)? {
        log.check_readable_from(end.next)?;
    }
    if is_next_lost && last_header.as_ref().is_some_and(|header| header.indexed > end.lsn) {
        let problem = "the files `index` and `rows` are older than the log, and the changes between are gone";
        return Err(Error::Corrupt(problem.into()));
    }
    if is_next_lost && segments.length(end.next.segment)? <= block_ceiling(end.next.offset) {
        return Err(end.next.segment.corrupt("is cut short"));
    }
    let is_next_rotten = !is_next_lost && !has_marker && !log.is_torn(end)?;
    Ok(Replayed { changes, end, is_next_lost, is_next_rotten, repair })
}

struct Log<'a> {
    segments: &'a Segments,
    identity: Identity,
    receipt: Receipt,
    /// The latest place at which a batch or an end marker is known to have been begun.
    last_begun: Position,
    /// The blocks that have been read as zeros.
    unreadable: RefCell<BTreeSet<Position>>,
}

impl Log<'_> {
    fn read(&self, segment: SegmentId, range: Range<u64>) -> Result<Bytes> {
        let (bytes, unreadable) = read_or_zeros(&*self.segments.reader(segment)?, &segment.name(), range)?;
        self.unreadable.borrow_mut().extend(unreadable.into_iter().map(|offset| segment.at(offset)));
        Ok(bytes)
    }

    /// One unreadable block cannot hide a batch. More could, and may be readable later, so the log is left as it is.
    /// It need not be if a marker or a stamp shows that the next batch was never durable.
    fn check_readable_from(&self, end: Position) -> Result<()> {
        let count = self.unreadable.borrow().range(end.segment.at(block_floor(end.offset))..).count();
        if count > 1 {
            let name = end.segment.name();
            return Err(Error::Unreadable(format!("{count} blocks at the end of `{name}` cannot be read")));
        }
        Ok(())
    }

    /// Searches backwards for the last header or end marker from `start` on, and sets `last_begun`.
    fn find_last(&mut self, start: Position) -> Result<Option<Header>> {
        for segment in self.segments.list().into_iter().rev().take_while(|&segment| segment >= start.segment)
        {
            let (from, length) = (start.max(segment.at(0)), self.segments.length(segment)?);
            if length > 0 {
                self.last_begun = self.last_begun.max(from);
            }
            for piece in pieces(from.offset..length).rev() {
                let bytes = self.read(segment, piece.start..piece.end + HEADER_BYTES)?;
                let first_byte = self.identity.0.to_be_bytes()[0];
                let candidates =
                    (0..(piece.end - piece.start) as usize).rev().filter(|&at| bytes[at] == first_byte);
                let decode =
                    |at| Header::decode(&bytes[at..], self.identity, segment.at(piece.start + at as u64));
                if let Some(header) = candidates.filter_map(decode).next() {
                    self.last_begun = self.last_begun.max(header.outline.start.next);
                    return Ok(Some(header));
                }
            }
        }
        Ok(None)
    }

    /// The next batch and its changes, unless it is torn or lost or was never written.
    fn batch_after(&self, start: Boundary) -> Result<Option<(Header, Bytes, Option<Repair>)>> {
        let segment = start.next.segment;
        let length = self.segments.length(segment)?;
        let Some(header) = self.header_after(start, length)? else { return Ok(None) };
        let Header { outline, blob_sum, change_sum, .. } = header;
        if outline.changes().end > length {
            return Ok(None);
        }
        let read =
            |range, sum| self.read(segment, range).map(|bytes| (checksum(&bytes) == sum).then_some(bytes));
        let mut repair = None;
        if self.last_begun <= start.next {
            let (offset, mut blobs) =
                (outline.blobs().start, Vec::from(self.read(segment, outline.blobs())?));
            let gap = blobs.iter_mut().skip((outline.second_header().start - offset) as usize);
            gap.take(HEADER_BYTES as usize).for_each(|byte| *byte = 0);
            if checksum(&blobs) != blob_sum {
                let parity = Parity::unstamped(&self.read(segment, outline.parity())?, &header.displaced);
                match parity.repair(offset, &blobs, blob_sum) {
                    Some((at, bytes)) => repair = Some(Repair { at: segment.at(at), bytes }),
                    None if self.is_torn(start)? => {
                        tracing::warn!("dropping the last batch of `{}`, which is torn", segment.name());
                        return Ok(None);
                    }
                    None => tracing::warn!("the last batch of `{}` has rotted, and is kept", segment.name()),
                }
            }
        }
        let changes = match read(outline.changes(), change_sum)? {
            None => {
                read(outline.copied_changes(), change_sum)?.inspect(|_| report_repair("changes", start.next))
            }
            sound => sound,
        };
        Ok(changes.map(|changes| (header, changes, repair)))
    }

    /// Whether it is certain that the batch after `start`, if any was begun, was never reported durable.
    fn is_torn(&self, start: Boundary) -> Result<bool> {
        let (segment, end) = (start.next.segment, self.end_of_batch_after(start)?);
        let needs_receipt =
            segment.at(end) > self.receipt.exempt_until || sabotaged(Sabotage::TrustLazyReceipts);
        let is_cut_short = self.segments.length(segment)? < end;
        Ok(self.receipt.lsn <= start.lsn && (needs_receipt || is_cut_short)
            || self.shows_earlier_stamp(start)?)
    }

    /// Whether the batch after `start` has no receipt, and a sector that it never overwrote.
    fn shows_earlier_stamp(&self, start: Boundary) -> Result<bool> {
        let lsn = Lsn(start.lsn.0 + 1);
        let sectors = self.read(start.next.segment, start.next.offset..self.end_of_batch_after(start)?)?;
        Ok(self.receipt.lsn < lsn && stamps::any_is_before(&sectors, self.identity, start.next, lsn))
    }

    /// Without a header, only the first two blocks are known to be the batch's own.
    fn end_of_batch_after(&self, start: Boundary) -> Result<u64> {
        let least_end = block_ceiling(Outline::empty(start).second_header().end);
        let header = self.header_after(start, self.segments.length(start.next.segment)?)?;
        Ok(header.map_or(least_end, |header| header.outline.parity().end))
    }

    /// Any copy of the next batch's header. The last begins a block, but only a header says which.
    fn header_after(&self, start: Boundary, length: u64) -> Result<Option<Header>> {
        let Position { segment, offset } = start.next;
        let decode =
            |bytes: &[u8], at| Header::decode(bytes, self.identity, segment.at(at))?.following(start);
        if let Some(header) = decode(&self.read(segment, offset..offset + HEADER_BYTES)?, offset) {
            return Ok(Some(header));
        }
        for piece in pieces(block_ceiling(offset + HEADER_BYTES)..length) {
            let bytes = self.read(segment, piece.clone())?;
            let mut blocks = bytes.chunks(BLOCK).zip(piece.step_by(BLOCK));
            if let Some(header) = blocks.find_map(|(block, at)| decode(block, at)) {
                report_repair("header", start.next);
                return Ok(Some(header));
            }
        }
        Ok(None)
    }
}

pub(crate) fn report_repair(part: &str, Position { segment, offset }: Position) {
    let name = segment.name();
    tracing::warn!(
        rare = Cue::BatchReadFromItsCopy.text(),
        "using the second copy of the {part} at offset {offset} of `{name}`"
    );
}

/// Cuts a range into pieces that can be read at once.
pub(crate) fn pieces(range: Range<u64>) -> impl DoubleEndedIterator<Item = Range<u64>> {
    let count = range.end.saturating_sub(range.start).div_ceil(SEARCH_BYTES);
    (0..count).map(move |nth| {
        range.start + nth * SEARCH_BYTES..range.end.min(range.start + (nth + 1) * SEARCH_BYTES)
    })
}
