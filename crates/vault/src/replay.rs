//! Reading the log from the last checkpoint on, and deciding why it ends where it does. Nothing here writes.
//!
//! Nothing but its parity and zeros is written after a batch until that batch is durable. So a later header, or an end marker, shows that
//! a batch was once whole and may have been acknowledged:
//!
//! | the batch | something follows it | nothing does, but no tear explains it | a tear does |
//! |---|---|---|---|
//! | either copy of its header and changes is sound, and so are its blobs | replayed | replayed | replayed |
//! | either copy is sound, but one block of its blobs is not | replayed: the blob's owner finds the damage | repaired from parity | repaired from parity |
//! | either copy is sound, but several such blocks are not | the same | replayed, with the damage | torn |
//! | neither copy is sound | lost | rotten: lost, if the owner can go on from a loss | torn |
//!
//! A tear leaves some sector as it was before, which beyond the end of the log is zeros. So a header counts its batch's
//! sectors of zeros. If no more are found, every sector was written, and the batch may have been acknowledged before it rotted.
//! The same power cut may also spoil a block, which must not hide the tear. So wherever it is known what a sector held
//! before, or should hold now, that sector is judged alone.
//!
//! Only the last batch's blobs are checked, or even read.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use host::BLOCK;

use crate::batch::{Boundary, HEADER_BYTES, Header, Identity, checksum};
use crate::blocks::{BLOCK_BYTES, block_ceiling, block_floor, read_or_zeros};
use crate::error::{Error, Result};
use crate::overlay::Overlay;
use crate::parity::{Parity, SECTOR, SectorSums, is_parity_sector};
use crate::segments::{Position, SegmentId, Segments};

/// How much is read at once when looking for a header.
const SEARCH_BYTES: u64 = 1 << 20;

pub(crate) struct Replayed {
    pub changes: Overlay,
    /// The boundary after the last batch that was replayed.
    pub end: Boundary,
    /// Whether the batch after that was once whole.
    pub is_next_lost: bool,
    /// Whether it may have been, because it is damaged in a way that no tear explains.
    pub is_next_rotten: bool,
    /// Blob bytes of the last batch that are wrong on disk, and must be written there before anything relies on them.
    pub repair: Option<Repair>,
}

pub(crate) struct Repair {
    pub at: Position,
    /// They lie within one block.
    pub bytes: Vec<u8>,
}

pub(crate) fn replay(segments: &Segments, identity: Identity, start: Boundary) -> Result<Replayed> {
    let mut log = Log { segments, identity, last_begun: start.next, unreadable: RefCell::default() };
    if log.length(start.next.segment)? < block_floor(start.next.offset) {
        return Err(start.next.segment.corrupt("is cut short"));
    }
    let last_header = log.find_last(start.next)?;
    let (mut changes, mut end, mut repair) = (Overlay::default(), start, None);
    let (mut earlier_parity, mut last_parity) = (None, log.parity_before(start.next)?);
    while let Some((Header { outline, parity_sums, .. }, bytes, repaired)) =
        log.batch_after(end, last_parity)?
    {
        earlier_parity = last_parity.replace(parity_sums);
        if !changes.apply_all(&bytes) {
            return Err(outline.segment().corrupt("has a malformed batch"));
        }
        (end, repair) = (outline.end(), repaired.or(repair));
    }
    log.check_readable_from(end.next)?;
    let is_next_lost = log.last_begun > end.next;
    if is_next_lost && last_header.is_some_and(|header| header.indexed > end.lsn) {
        let problem = "the files `index` and `rows` are older than the log, and the changes between are gone";
        return Err(Error::Corrupt(problem.into()));
    }
    if is_next_lost && log.length(end.next.segment)? <= block_ceiling(end.next.offset) {
        return Err(end.next.segment.corrupt("is cut short"));
    }
    // If the last batch's second copy was torn, what lies where it ends is the parity of the batch before.
    let is_next_rotten =
        !is_next_lost && !log.holds_parity(end.next, earlier_parity)? && log.is_rotten(end, last_parity)?;
    Ok(Replayed { changes, end, is_next_lost, is_next_rotten, repair })
}

struct Log<'a> {
    segments: &'a Segments,
    identity: Identity,
    /// The latest place at which a batch or an end marker is known to have been begun.
    last_begun: Position,
    /// The blocks that have been read as zeros.
    unreadable: RefCell<BTreeSet<Position>>,
}

impl Log<'_> {
    fn length(&self, segment: SegmentId) -> Result<u64> {
        match self.segments.reader(segment) {
            Err(Error::Gone) => Err(segment.corrupt("is missing")),
            file => Ok(file?.length()?),
        }
    }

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
            let (from, length) = (start.max(segment.at(0)), self.length(segment)?);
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
    fn batch_after(
        &self,
        start: Boundary,
        last_parity: Option<SectorSums>,
    ) -> Result<Option<(Header, Bytes, Option<Repair>)>> {
        let segment = start.next.segment;
        let length = self.length(segment)?;
        let Some(header) = self.header_after(start, length)? else { return Ok(None) };
        let Header { outline, blob_sum, change_sum, parity_sums, .. } = header;
        if outline.changes().end > length {
            return Ok(None);
        }
        let read =
            |range, sum| self.read(segment, range).map(|bytes| (checksum(&bytes) == sum).then_some(bytes));
        let mut repair = None;
        // A next batch that has lost both headers to a tear may still have left bytes.
        if self.last_begun <= start.next && self.has_only_zeros(segment, outline.parity().end..length)? {
            let (offset, blobs) = (outline.blobs().start, self.read(segment, outline.blobs())?);
            if checksum(&blobs) != blob_sum {
                let mut parity = Parity::default();
                parity.add(0, &self.read(segment, outline.parity())?);
                if !parity.is_overwritten(&parity_sums) {
                    match parity.repair(offset, &blobs, blob_sum) {
                        Some((at, bytes)) => repair = Some(Repair { at: segment.at(at), bytes }),
                        None if self.may_be_torn(&header, last_parity)? => return Ok(None),
                        None => {
                            tracing::warn!("the last batch of `{}` has rotted, and is kept", segment.name())
                        }
                    }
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

    /// Describes the parity of the batch that ends here, if its second header is in the same block and is sound.
    fn parity_before(&self, end: Position) -> Result<Option<SectorSums>> {
        let at = end.segment.at(block_floor(end.offset));
        let bytes = self.read(at.segment, at.offset..at.offset + HEADER_BYTES)?;
        let header = Header::decode(&bytes, self.identity, at).filter(|it| it.outline.end().next == end);
        Ok(header.map(|header| header.parity_sums))
    }

    /// Whether the sector around a position is that part of the parity with these checksums.
    fn holds_parity(&self, Position { segment, offset }: Position, sums: Option<SectorSums>) -> Result<bool> {
        let start = offset - offset % SECTOR as u64;
        let sector = self.read(segment, start..start + SECTOR as u64)?;
        Ok(sums.is_some_and(|sums| is_parity_sector(&sums, start, &sector)))
    }

    /// Whether some sector of a batch may still be as it was before the batch was written.
    fn may_be_torn(&self, header: &Header, last_parity: Option<SectorSums>) -> Result<bool> {
        let (outline, start) = (header.outline, header.outline.start.next);
        let [before, after] = outline.fresh_sectors();
        let reused = before.end..after.start;
        let (mut padding, mut zeros, mut has_reused_zeros) = (0, 0, false);
        for piece in pieces(before.start..after.end) {
            let bytes = self.read(start.segment, piece.clone())?;
            for (sector, at) in bytes.chunks(SECTOR).zip(piece.step_by(SECTOR)) {
                let (is_zeros, is_reused) = (sector == [0; SECTOR], reused.contains(&at));
                if is_reused && last_parity.is_some_and(|sums| is_parity_sector(&sums, at, sector)) {
                    return Ok(true);
                } else if header.is_padding(at) {
                    padding += u32::from(!is_reused);
                } else if is_zeros && at + SECTOR as u64 > outline.changes().start {
                    return Ok(true);
                } else if is_reused {
                    has_reused_zeros |= is_zeros;
                } else {
                    zeros += u32::from(is_zeros);
                }
            }
        }
        let first = self.read(start.segment, start.offset..start.offset + HEADER_BYTES)?;
        let has_first = Header::decode(&first, self.identity, start).is_some_and(|it| !it.is_end_marker());
        // The reused block's zeros were not counted, but blobs that have none elsewhere seldom have any there.
        Ok(padding + zeros > header.zero_sectors
            || has_reused_zeros && padding == header.zero_sectors
            || !has_first && !self.is_garbage(start)?)
    }

    /// Whether the place of a header begins with what was never written there: neither zeros, nor any header.
    fn is_garbage(&self, Position { segment, offset }: Position) -> Result<bool> {
        let identity = self.identity.0.to_be_bytes();
        let sector_end = (offset + 1).next_multiple_of(SECTOR as u64);
        let bytes = self.read(segment, offset..sector_end.min(offset + identity.len() as u64))?;
        Ok(!identity.starts_with(&bytes) && bytes.iter().any(|&byte| byte != 0))
    }

    /// Whether a batch that cannot be replayed follows `end`, and no tear explains its state. `last_parity` describes
    /// the parity of the batch before it, if that is known.
    fn is_rotten(&self, end: Boundary, last_parity: Option<SectorSums>) -> Result<bool> {
        let (Position { segment, offset }, length) = (end.next, self.length(end.next.segment)?);
        if let Some(header) = self.header_after(end, length)? {
            let is_torn = self.may_be_torn(&header, last_parity)?;
            if is_torn {
                tracing::warn!(
                    "dropping the last batch of `{}`, at offset {offset}, which is torn",
                    segment.name()
                );
            }
            return Ok(!is_torn);
        }
        if !self.is_garbage(end.next)? {
            return Ok(false);
        }
        // One bad sector where the log ends is no sign of a batch. Nor is the parity that follows it.
        let (after, mut parity) = (block_ceiling(offset + HEADER_BYTES), Parity::default());
        parity.add(0, &self.read(segment, after..after + BLOCK_BYTES)?);
        // Every batch covers that block, and a small one has its second header at the start of it.
        let mut sectors = parity.0.chunks(SECTOR).zip((after..).step_by(SECTOR));
        if parity.0[..SECTOR] == [0; SECTOR]
            || last_parity.is_some_and(|sums| sectors.any(|(sector, at)| is_parity_sector(&sums, at, sector)))
        {
            return Ok(false);
        }
        Ok(last_parity.is_some_and(|sums| parity.is_overwritten(&sums))
            || !self.has_only_zeros(segment, after + BLOCK_BYTES..length)?)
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

    fn has_only_zeros(&self, segment: SegmentId, range: Range<u64>) -> Result<bool> {
        for piece in pieces(range) {
            if self.read(segment, piece)?.iter().any(|&byte| byte != 0) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn report_repair(part: &str, Position { segment, offset }: Position) {
    let name = segment.name();
    tracing::warn!(
        rare = "batch read from its copy",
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
