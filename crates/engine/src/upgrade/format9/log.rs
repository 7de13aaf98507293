//! The log, and the file `receipts`.
//!
//! ```text
//! batch: | header | blobs | table changes | zeros, to a whole block | header | table changes |
//! ```
//!
//! Every batch got a receipt before it was durable. So a last batch that is beyond repair is torn if it has none.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use host::{Access, BLOCK};

use crate::disk::blocks::{BLOCK_BYTES, block_ceiling, block_floor, read_or_zeros};
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::index::memtable::Memtable;
use crate::key::Key;
use crate::wal::ids::{Boundary, Identity, Lsn, checksum};
use crate::wal::parity::Parity;
use crate::wal::replay::{Repair, Replayed, pieces, report_repair};
use crate::wal::segments::{Position, SegmentId, Segments};

const HEADER_BYTES: u64 = 73;
const RECEIPTS: &str = "receipts";

#[derive(Clone, Copy)]
struct Header {
    /// Only its number and its position are stored.
    start: Boundary,
    indexed: Lsn,
    blob_bytes: u64,
    /// Zero in an end marker.
    change_bytes: u64,
    live_bytes: u64,
    ends_segment: bool,
    blob_sum: u32,
    change_sum: u32,
}

impl Header {
    fn decode(bytes: &[u8], identity: Identity, found_at: Position) -> Option<Self> {
        let (body, sum) = bytes.get(..HEADER_BYTES as usize)?.split_last_chunk()?;
        let mut fields = body.strip_prefix(&identity.0.to_be_bytes())?;
        let (next, lsn, indexed): (Position, _, _) = Key::decode(&mut fields)?;
        let (blob_bytes, change_bytes, live_bytes, ends_segment, blob_sum, change_sum) =
            Key::decode(&mut fields)?;
        let (start, indexed) = (Boundary { lsn: Lsn(lsn), next, ..Boundary::default() }, Lsn(indexed));
        let header =
            Self { start, indexed, blob_bytes, change_bytes, live_bytes, ends_segment, blob_sum, change_sum };
        let is_valid = checksum(body) == u32::from_be_bytes(*sum)
            && (next.offset | blob_bytes | change_bytes | live_bytes) < 1 << 60
            && (found_at == next || found_at == next.segment.at(block_ceiling(header.changes().end)));
        is_valid.then_some(header)
    }

    fn following(self, start: Boundary) -> Option<Self> {
        let follows = (self.start.lsn, self.start.next) == (start.lsn, start.next);
        (follows && self.change_bytes > 0).then_some(Self { start, ..self })
    }

    fn blobs(&self) -> Range<u64> {
        self.start.next.offset + HEADER_BYTES..self.start.next.offset + HEADER_BYTES + self.blob_bytes
    }

    fn changes(&self) -> Range<u64> {
        self.blobs().end..self.blobs().end + self.change_bytes
    }

    fn copied_changes(&self) -> Range<u64> {
        let start = block_ceiling(self.changes().end) + HEADER_BYTES;
        start..start + self.change_bytes
    }

    fn parity(&self) -> Range<u64> {
        let start = block_ceiling(self.copied_changes().end + HEADER_BYTES);
        start..start + BLOCK_BYTES
    }

    fn end(&self) -> Boundary {
        let (Position { segment, offset }, end) = (self.start.next, self.copied_changes().end);
        Boundary {
            lsn: Lsn(self.start.lsn.0 + 1),
            next: if self.ends_segment { segment.next().at(0) } else { segment.at(end) },
            logged_bytes: self.start.logged_bytes + (end - offset),
            live_bytes: self.live_bytes,
        }
    }
}

/// The last batch that may have been reported durable, unless no receipt is left to tell. Even and odd batches each have a
/// pair of blocks.
pub(super) fn last_receipt(directory: &Directory, identity: Identity) -> Result<Option<Lsn>> {
    if !directory.has(RECEIPTS)? {
        return Ok(None);
    }
    let (bytes, _) =
        read_or_zeros(&*directory.file(RECEIPTS, Access::Direct)?, RECEIPTS, 0..4 * BLOCK_BYTES)?;
    let decode = |block: &[u8]| {
        let (owner, lsn, sum): (u64, u64, u32) = Key::decode(&mut &*block)?;
        (owner == identity.0 && sum == checksum(&block[..16])).then_some(Lsn(lsn))
    };
    let latest = |pair: &[u8]| pair.chunks(BLOCK).filter_map(decode).max();
    Ok(match (latest(&bytes[..2 * BLOCK]), latest(&bytes[2 * BLOCK..])) {
        (Some(even), Some(odd)) => Some(even.max(odd)),
        (Some(other), None) | (None, Some(other)) => Some(Lsn(other.0.saturating_add(1))),
        (None, None) => None,
    })
}

pub(super) fn replay(
    segments: &Segments,
    identity: Identity,
    start: Boundary,
    receipt: Option<Lsn>,
) -> Result<Replayed> {
    let mut log = Log { segments, identity, receipt, last_begun: start.next, unreadable: RefCell::default() };
    if segments.length(start.next.segment)? < block_floor(start.next.offset) {
        return Err(start.next.segment.corrupt("is cut short"));
    }
    let last_header = log.find_last(start.next)?;
    let (mut changes, mut end, mut repair) = (Memtable::default(), start, None);
    while let Some((header, bytes, repaired)) = log.batch_after(end)? {
        if !changes.apply_all(&bytes) {
            return Err(end.next.segment.corrupt("has a malformed batch"));
        }
        (end, repair) = (header.end(), repaired.or(repair));
    }
    log.check_readable_from(end.next)?;
    let is_next_lost = log.last_begun > end.next;
    if is_next_lost && last_header.as_ref().is_some_and(|header| header.indexed > end.lsn) {
        let problem = "the files `index` and `rows` are older than the log, and the changes between are gone";
        return Err(Error::Corrupt(problem.into()));
    }
    if is_next_lost && segments.length(end.next.segment)? <= block_ceiling(end.next.offset) {
        return Err(end.next.segment.corrupt("is cut short"));
    }
    // A batch overwrites the end marker before it, and reaches into the next block. No damage undoes the first.
    let has_marker = last_header.is_some_and(|it| it.change_bytes == 0 && it.start.next == end.next);
    let has_tail = segments.length(end.next.segment)? > block_ceiling(end.next.offset + HEADER_BYTES);
    let is_next_rotten = !is_next_lost && !has_marker && receipt.map_or(has_tail, |last| last > end.lsn);
    Ok(Replayed { changes, end, is_next_lost, is_next_rotten, repair })
}

struct Log<'a> {
    segments: &'a Segments,
    identity: Identity,
    receipt: Option<Lsn>,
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
                    self.last_begun = self.last_begun.max(header.start.next);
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
        let Header { blob_sum, change_sum, .. } = header;
        if header.changes().end > length {
            return Ok(None);
        }
        let read =
            |range, sum| self.read(segment, range).map(|bytes| (checksum(&bytes) == sum).then_some(bytes));
        let mut repair = None;
        if self.last_begun <= start.next {
            let (offset, blobs) = (header.blobs().start, self.read(segment, header.blobs())?);
            if checksum(&blobs) != blob_sum {
                let mut parity = Parity::default();
                parity.add(0, &self.read(segment, header.parity())?);
                match parity.repair(offset, &blobs, blob_sum) {
                    Some((at, bytes)) => repair = Some(Repair { at: segment.at(at), bytes }),
                    None if self.receipt.is_some_and(|last| last <= start.lsn) => {
                        tracing::warn!("dropping the last batch of `{}`, which is torn", segment.name());
                        return Ok(None);
                    }
                    None => tracing::warn!("the last batch of `{}` has rotted, and is kept", segment.name()),
                }
            }
        }
        let changes = match read(header.changes(), change_sum)? {
            None => {
                read(header.copied_changes(), change_sum)?.inspect(|_| report_repair("changes", start.next))
            }
            sound => sound,
        };
        Ok(changes.map(|changes| (header, changes, repair)))
    }

    /// Either copy of the next batch's header. The second begins a block, but only a header says which.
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
