//! A batch: what one write and one sync add to the log.
//!
//! ```text
//! | header | blob | blob | ... | table changes | zeros, to a whole block | header | table changes |
//! ```
//!
//! Blobs come first, so that each has its address as soon as it is appended. The header names the engine,
//! its own position and its sequence number, so it is valid nowhere else. Blobs and changes have separate
//! checksums, because damage to a blob is its owner's business.
//!
//! The header and the changes are stored twice, and the two copies never share a block, so one bad sector cannot
//! take both. The next batch begins in the sector after the second copy, and rewrites that block with the same first bytes.
//! So the copy costs one more block of writing, but only its own length in space. A batch with blobs is followed by
//! a block of their `parity`, which the next batch overwrites.
//!
//! A long blob begins on a sector of the disk, after a gap of zeros, so that it can be written from the memory in which it
//! arrived. A reader needs no rule for that: a blob's address is in its row, and the gaps are summed with the blobs.
//!
//! A batch's second block always begins with its header too, in a gap between the blobs if need be. So if one block is
//! spoilt, the other either says where the batch ends or shows that it is [torn](super::stamps).

use std::io::IoSlice;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::disk::blocks::{BLOCK_BYTES, block_ceiling, block_floor};
use crate::key::Key;
use crate::wal::buffer::BatchBuffer;
use crate::wal::ids::{Boundary, Identity, Lsn, checksum};
use crate::wal::parity::Displaced;
use crate::wal::payload::{BlobSums, Payload};
use crate::wal::segments::{Position, SegmentId};
use crate::wal::stamps::{self, SECTOR};

pub(crate) const HEADER_BYTES: u64 = 73 + size_of::<Displaced>() as u64;
/// Room for the changes of about eight fragments, so that most batches allocate it once.
const CHANGE_BYTES_EXPECTED: usize = 8 << 10;
/// A blob is aligned if it is at least this many times as long as the alignment, which bounds the share of the log in gaps.
const ALIGNED_FROM: usize = 64;

/// The address of some bytes in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blob {
    pub(crate) at: Position,
    pub(crate) len: u64,
}

impl Blob {
    /// Its length in bytes.
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The part of `range` that lies within it. Like the result of [`Self::join`], it is only for reading.
    pub fn part(self, range: std::ops::Range<usize>) -> Self {
        let start = range.start.min(self.len());
        let at = self.at.segment.at(self.at.offset.saturating_add(start as u64));
        Self { at, len: range.end.min(self.len()).saturating_sub(start) as u64 }
    }

    /// One read that covers this and a later blob, and where that one begins in it. `None` if more than `gap` bytes lie between.
    pub fn join(self, later: Self, gap: usize) -> Option<(Self, usize)> {
        let start = later.at.offset.checked_sub(self.at.offset)?;
        (self.at.segment == later.at.segment && start <= self.len + gap as u64)
            .then(|| (Self { len: self.len.max(start + later.len), ..self }, start as usize))
    }
}

/// A put, or with no value a delete.
pub(crate) type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Where a batch lies and what its parts measure.
#[derive(Clone, Copy)]
pub(crate) struct Outline {
    pub start: Boundary,
    blob_bytes: u64,
    change_bytes: u64,
    /// The length of the blobs that are live after it.
    pub live_bytes: u64,
    pub ends_segment: bool,
}

impl Outline {
    /// A batch that has nothing in it.
    pub(crate) fn empty(start: Boundary) -> Self {
        Self { start, blob_bytes: 0, change_bytes: 0, live_bytes: start.live_bytes, ends_segment: false }
    }

    pub(crate) fn segment(&self) -> SegmentId {
        self.start.next.segment
    }

    pub(crate) fn blobs(&self) -> Range<u64> {
        let start = self.start.next.offset + HEADER_BYTES;
        start..start + self.blob_bytes
    }

    pub(crate) fn changes(&self) -> Range<u64> {
        self.blobs().end..self.blobs().end + self.change_bytes
    }

    /// Where the second copy of the header begins.
    pub(crate) fn copy_offset(&self) -> u64 {
        block_ceiling(self.changes().end)
    }

    pub(crate) fn copied_changes(&self) -> Range<u64> {
        let start = self.copy_offset() + HEADER_BYTES;
        start..start + self.change_bytes
    }

    pub(crate) fn length(&self) -> u64 {
        self.end_offset() - self.start.next.offset
    }

    pub(crate) fn end_offset(&self) -> u64 {
        self.copied_changes().end.next_multiple_of(SECTOR as u64)
    }

    /// Where the header lies in the second block. Among the blobs, it counts as zeros for their checksum and parity.
    pub(crate) fn second_header(&self) -> Range<u64> {
        let start = block_floor(self.start.next.offset) + BLOCK_BYTES;
        start..start + HEADER_BYTES
    }

    /// Leaves the gap for that header, if so many more bytes would take the batch out of its first block.
    fn make_room(&mut self, bytes: u64) {
        if self.changes().end + bytes > self.second_header().start {
            self.blob_bytes = self.blob_bytes.max(self.second_header().end - self.blobs().start);
        }
    }

    /// Where the blobs' parity lies: clear of an end marker, and within any next batch. Empty if there are no blobs.
    pub(crate) fn parity(&self) -> Range<u64> {
        match self.blob_bytes {
            0 => block_ceiling(self.end_offset())..block_ceiling(self.end_offset()),
            _ => {
                let start = block_ceiling(self.end_offset() + HEADER_BYTES);
                start..start + BLOCK_BYTES
            }
        }
    }

    /// Where an offset of the segment lies in a buffer that begins with the batch's first block.
    fn in_buffer(&self, offset: u64) -> usize {
        (offset - block_floor(self.start.next.offset)) as usize
    }

    pub(crate) fn end(&self) -> Boundary {
        let segment = self.segment();
        Boundary {
            lsn: Lsn(self.start.lsn.0 + 1),
            next: if self.ends_segment { segment.next().at(0) } else { segment.at(self.end_offset()) },
            logged_bytes: self.start.logged_bytes + self.length(),
            live_bytes: self.live_bytes,
        }
    }
}

pub(crate) struct Header {
    pub outline: Outline,
    /// The last checkpoint when this was written. The log before it may have been swept, so tables that are older
    /// cannot be brought up to date.
    pub indexed: Lsn,
    pub blob_sum: u32,
    pub change_sum: u32,
    pub displaced: Displaced,
}

impl Header {
    /// A header with no batch, which the next batch overwrites. It shows that the batch before was synced.
    pub(crate) fn end_marker(end: Boundary, indexed: Lsn) -> Self {
        Self {
            outline: Outline::empty(end),
            indexed,
            blob_sum: 0,
            change_sum: 0,
            displaced: Displaced::default(),
        }
    }

    pub(crate) fn is_end_marker(&self) -> bool {
        self.outline.change_bytes == 0
    }

    pub(crate) fn encode(&self, identity: Identity) -> Vec<u8> {
        let Outline { start, blob_bytes, change_bytes, live_bytes, ends_segment } = self.outline;
        let mut bytes = Vec::with_capacity(HEADER_BYTES as usize);
        (identity.0, start.next, start.lsn.0, self.indexed.0).encode(&mut bytes);
        (blob_bytes, change_bytes, live_bytes, ends_segment).encode(&mut bytes);
        (self.blob_sum, self.change_sum).encode(&mut bytes);
        bytes.extend(self.displaced.as_flattened());
        checksum(&bytes).encode(&mut bytes);
        assert_eq!(bytes.len() as u64, HEADER_BYTES);
        bytes
    }

    /// The header that `bytes` begin with, if this engine wrote some copy of it at `found_at`. A header does not
    /// store the running totals of its `outline.start`: see [`Self::following`].
    pub(crate) fn decode(bytes: &[u8], identity: Identity, found_at: Position) -> Option<Self> {
        let (body, sum) = bytes.get(..HEADER_BYTES as usize)?.split_last_chunk()?;
        let mut fields = body.strip_prefix(&identity.0.to_be_bytes())?;
        let (next, lsn, indexed): (Position, _, _) = Key::decode(&mut fields)?;
        let (blob_bytes, change_bytes, live_bytes, ends_segment, blob_sum, change_sum) =
            Key::decode(&mut fields)?;
        let start = Boundary { lsn: Lsn(lsn), next, ..Boundary::default() };
        let outline = Outline { start, blob_bytes, change_bytes, live_bytes, ends_segment };
        let is_valid = checksum(body) == u32::from_be_bytes(*sum)
            && (next.offset | blob_bytes | change_bytes | live_bytes) < 1 << 60
            && found_at.segment == next.segment
            && [next.offset, outline.second_header().start, outline.copy_offset()].contains(&found_at.offset);
        let displaced = fields.as_chunks().0.try_into().ok()?;
        is_valid.then_some(Self { outline, indexed: Lsn(indexed), blob_sum, change_sum, displaced })
    }

    /// This header, if it is that of the batch after `start`.
    pub(crate) fn following(self, start: Boundary) -> Option<Self> {
        let follows = (self.outline.start.lsn, self.outline.start.next) == (start.lsn, start.next);
        (follows && !self.is_end_marker())
            .then_some(Self { outline: Outline { start, ..self.outline }, ..self })
    }
}

/// A batch in memory.
pub(crate) struct Batch {
    pub outline: Outline,
    /// By their offsets. Nothing reads them before [`Self::render`], which runs under no lock.
    blobs: Vec<(u64, Payload)>,
    changes: Vec<u8>,
}

impl Batch {
    pub(crate) fn after(start: Boundary) -> Self {
        Self {
            outline: Outline::empty(start),
            blobs: Vec::new(),
            changes: Vec::with_capacity(CHANGE_BYTES_EXPECTED),
        }
    }

    /// Every blob comes with a change, its row in the table of live blobs.
    pub(crate) fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// `alignment` is the disk's: see [`host::DiskFile::alignment`].
    pub(crate) fn push_blob(&mut self, bytes: Payload, alignment: usize) -> Blob {
        self.outline.make_room(bytes.len() as u64);
        if bytes.len() >= ALIGNED_FROM * alignment {
            let blobs = self.outline.blobs();
            self.outline.blob_bytes = blobs.end.next_multiple_of(alignment as u64) - blobs.start;
        }
        let blob = Blob { at: self.outline.segment().at(self.outline.blobs().end), len: bytes.len() as u64 };
        self.blobs.push((blob.at.offset, bytes));
        self.outline.blob_bytes += blob.len;
        self.outline.live_bytes += blob.len;
        blob
    }

    pub(crate) fn push_change(&mut self, change: Change) {
        put_change(&mut self.changes, change);
        self.outline.change_bytes = self.changes.len() as u64;
        self.outline.make_room(0);
    }

    /// Lays out the batch's whole blocks, as they go to disk. `lead` is what its first block holds before it.
    ///
    /// The whole sectors of a blob that is aligned, both in the log and in memory, stay where they are. All the rest is
    /// packed into `buffer`, with those stretches left out. What reaches the disk is the same either way.
    pub(crate) fn render<'a>(
        &'a self,
        (identity, indexed): (Identity, Lsn),
        lead: &[u8],
        alignment: usize,
        buffer: &'a mut BatchBuffer,
    ) -> Rendered<'a> {
        let (outline, changes) = (self.outline, &self.changes[..]);
        let in_place = |(offset, blob): &(u64, Payload)| {
            let is_aligned = (*offset as usize | blob.as_ptr().addr()).is_multiple_of(alignment);
            if is_aligned && blob.len() >= ALIGNED_FROM * alignment {
                blob.len() - blob.len() % alignment
            } else {
                0
            }
        };
        let left_out = self.blobs.iter().map(in_place).sum::<usize>();
        let bytes = buffer.get(outline.in_buffer(outline.parity().end) - left_out);

        // `cuts` has each stretch that is left out, with the place in the buffer at which it belongs.
        let (mut sums, mut cuts) = (BlobSums::starting_at(outline.blobs().start), Vec::new());
        let mut packed = outline.in_buffer(outline.blobs().start);
        for entry @ (offset, blob) in &self.blobs {
            packed += sums.add_gap_until(*offset, &mut bytes[packed..]);
            sums.add(blob);
            let (stretch, rest) = blob.split_at(in_place(entry));
            cuts.extend((!stretch.is_empty()).then_some((packed, stretch)));
            bytes[packed..][..rest.len()].copy_from_slice(rest);
            packed += rest.len();
        }
        sums.add_gap_until(outline.blobs().end, &mut bytes[packed..]);
        let (blob_sum, parity) = sums.finish();
        let (change_sum, displaced) = (checksum(changes), parity.under_stamps());
        let header = Header { outline, indexed, blob_sum, change_sum, displaced }.encode(identity);

        // A long blob never begins before the second header, so nothing is left out before that.
        assert_eq!(lead.len(), outline.in_buffer(outline.start.next.offset));
        fill(&mut bytes[..outline.in_buffer(outline.blobs().start)], &[lead, &header]);
        bytes[outline.in_buffer(outline.second_header().start)..][..header.len()].copy_from_slice(&header);

        let place = |offset| outline.in_buffer(offset) - left_out;
        fill(&mut bytes[place(outline.changes().start)..place(outline.copy_offset())], &[changes]);
        fill(&mut bytes[place(outline.copy_offset())..place(outline.parity().start)], &[&header, changes]);
        let parity_block = &mut bytes[place(outline.parity().start)..];
        parity_block.copy_from_slice(&parity.0[..parity_block.len()]);
        let end = outline.segment().at(outline.end_offset());
        stamps::apply(&mut bytes[place(end.offset)..], identity, end, outline.end().lsn);

        let (mut parts, mut listed) = (Vec::with_capacity(2 * cuts.len() + 1), 0);
        for (cut, stretch) in cuts {
            parts.extend(
                [&bytes[listed..cut], stretch].into_iter().filter(|it| !it.is_empty()).map(IoSlice::new),
            );
            listed = cut;
        }
        parts.push(IoSlice::new(&bytes[listed..]));
        let lead_bytes = (outline.end().next.offset % BLOCK_BYTES) as usize;
        Rendered { parts, next_lead: &bytes[place(block_floor(end.offset))..][..lead_bytes] }
    }
}

/// A batch that is ready for the disk.
pub(crate) struct Rendered<'a> {
    pub parts: Vec<IoSlice<'a>>,
    /// What the next batch's first block holds before that batch.
    pub next_lead: &'a [u8],
}

/// Writes `parts` one after another, and then zeros.
pub(crate) fn fill(mut out: &mut [u8], parts: &[&[u8]]) {
    parts.iter().for_each(|part| bytes::BufMut::put_slice(&mut out, part));
    out.fill(0);
}

/// Appends a change: the length of its key, that of its value plus one (zero for a delete), and their bytes.
pub(crate) fn put_change(out: &mut Vec<u8>, (key, value): Change) {
    let lengths = (key.len() as u32, value.map_or(0, |value| value.len() as u32 + 1));
    out.extend_from_slice(postcard::to_slice(&lengths, &mut [0; 10]).expect("two varints fit"));
    out.extend_from_slice(key);
    out.extend_from_slice(value.unwrap_or_default());
}

/// Takes a change off the front of a run of changes.
pub(crate) fn take_change<'a>(input: &mut &'a [u8]) -> Option<Change<'a>> {
    let (key_length, value_length): (u32, u32);
    ((key_length, value_length), *input) = postcard::take_from_bytes(input).ok()?;
    let key = input.split_off(..key_length as usize)?;
    match value_length.checked_sub(1) {
        Some(length) => Some((key, Some(input.split_off(..length as usize)?))),
        None => Some((key, None)),
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use host::BLOCK;

    use super::*;
    use crate::disk::aligned::AlignedBuffer;

    const LENGTHS: [usize; 7] = [100, 65_600, 262_400, 5000, 256 << 10, 256 << 10, 300_001];

    /// The bytes for the disk, the next lead, and how many bytes were not copied. The blobs begin `skew` bytes into a block
    /// of memory.
    fn render(alignment: usize, skew: usize, payload: fn(Bytes) -> Payload) -> (Vec<u8>, Vec<u8>, usize) {
        let mut batch = Batch::after(Boundary { next: SegmentId(1).at(1536), ..Boundary::default() });
        for length in LENGTHS {
            let mut memory = AlignedBuffer::default();
            let bytes = &mut memory.get(skew + length)[skew..];
            bytes.iter_mut().enumerate().for_each(|(at, byte)| *byte = ((at + length) % 251) as u8);
            batch.push_blob(payload(memory.into_bytes().slice(skew..skew + length)), alignment);
            batch.push_change((b"key", Some(b"value")));
        }
        let mut buffer = BatchBuffer::default();
        buffer.get(4 << 20).fill(0xee);
        let Rendered { parts, next_lead } =
            batch.render((Identity(7), Lsn(0)), &[9; 1536], alignment, &mut buffer);
        assert!(parts.iter().all(|part| (part.as_ptr().addr() | part.len()).is_multiple_of(alignment)));

        let bytes = Vec::from_iter(parts.iter().map(|part| &**part)).concat();
        assert!(batch.blobs.iter().all(|(offset, blob)| bytes[*offset as usize..].starts_with(blob)));
        let is_blob = |part: &&IoSlice| batch.blobs.iter().any(|(_, blob)| blob.as_ptr() == part.as_ptr());
        (bytes, next_lead.to_vec(), parts.iter().filter(is_blob).map(|part| part.len()).sum())
    }

    #[test]
    fn long_blobs_are_not_copied_or_summed_again_and_the_disk_gets_the_same_bytes() {
        let summed = |bytes: Bytes| Payload::summed(bytes.clone(), checksum(&bytes));
        for (alignment, expected) in
            [(SECTOR, 65_536 + 3 * 262_144 + 299_520), (BLOCK, 3 * 262_144 + 299_008)]
        {
            let (copied, lead, in_place) = render(alignment, 1, Payload::from);
            assert_eq!(in_place, 0);
            for payload in [Payload::from, summed] {
                let gathered = render(alignment, 0, payload);
                assert_eq!(gathered.2, expected);
                assert!(gathered.0 == copied && gathered.1 == lead, "with sectors of {alignment}");
            }
        }
    }
}
