//! A batch: what one write and one sync add to the log.
//!
//! ```text
//! | header | blob | blob | ... | table changes | zeros, to a whole block |
//! ```
//!
//! Blobs come first, so that each has its address as soon as it is appended. The header names the vault,
//! its own position and its sequence number, so it is valid nowhere else. Blobs and changes have separate
//! checksums, because damage to a blob is its owner's business.

use std::ops::Range;

use bytes::BufMut;
use crc_fast::{CrcAlgorithm, Digest};
use host::BLOCK;
use serde::{Deserialize, Serialize};

use crate::key::Key;
use crate::segments::{Position, SegmentId};
use crate::slate::Slate;

pub(crate) const HEADER_BYTES: u64 = 65;

/// A point in the order of changes: the sequence number of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub(crate) u64);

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
}

/// The random number that tells one vault's files from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity(pub u64);

/// The state of the log between two batches.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Boundary {
    /// The batch before.
    pub lsn: Lsn,
    /// Where the batch after begins. That segment exists once the batch before is durable.
    pub next: Position,
    /// The length of all batches so far.
    pub logged_bytes: u64,
    /// The length of the blobs that are live.
    pub live_bytes: u64,
}

/// A put, or with no value a delete.
pub(crate) type Change<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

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

    pub(crate) fn length(&self) -> u64 {
        (HEADER_BYTES + self.blob_bytes + self.change_bytes).next_multiple_of(BLOCK as u64)
    }

    pub(crate) fn end_offset(&self) -> u64 {
        self.start.next.offset + self.length()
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
    pub blob_sum: u32,
    pub change_sum: u32,
}

impl Header {
    fn encode(&self, identity: Identity) -> Vec<u8> {
        let Outline { start, blob_bytes, change_bytes, live_bytes, ends_segment } = self.outline;
        let mut bytes = Vec::with_capacity(HEADER_BYTES as usize);
        (identity.0, start.next, start.lsn.0).encode(&mut bytes);
        (blob_bytes, change_bytes, live_bytes, ends_segment).encode(&mut bytes);
        (self.blob_sum, self.change_sum).encode(&mut bytes);
        checksum(&bytes).encode(&mut bytes);
        bytes
    }

    /// The header of the batch that follows `start`, if that is what `bytes` begin with.
    pub(crate) fn decode(bytes: &[u8], identity: Identity, start: Boundary) -> Option<Self> {
        let mut fields = Self::fields(bytes, identity, start.next)?;
        let (after, blob_bytes, change_bytes, live_bytes, ends_segment, blob_sum, change_sum) =
            Key::decode(&mut fields)?;
        let outline = Outline { start, blob_bytes, change_bytes, live_bytes, ends_segment };
        let plausible = (blob_bytes | change_bytes | live_bytes) < 1 << 60;
        (Lsn(after) == start.lsn && plausible).then_some(Self { outline, blob_sum, change_sum })
    }

    /// Whether `bytes` begin with any header that this vault wrote at `position`.
    pub(crate) fn is_at(bytes: &[u8], identity: Identity, position: Position) -> bool {
        Self::fields(bytes, identity, position).is_some()
    }

    fn fields(bytes: &[u8], identity: Identity, position: Position) -> Option<&[u8]> {
        let (body, sum) = bytes.get(..HEADER_BYTES as usize)?.split_last_chunk()?;
        let mut fields = body;
        let belongs = Key::decode(&mut fields) == Some((identity.0, position));
        (belongs && checksum(body) == u32::from_be_bytes(*sum)).then_some(fields)
    }
}

/// A batch in memory.
pub(crate) struct Batch {
    pub outline: Outline,
    /// Holds the blobs, where they will lie on disk.
    pub slate: Slate,
    blob_sum: Digest,
    changes: Vec<u8>,
}

impl Batch {
    pub(crate) fn after(start: Boundary, slate: Slate) -> Self {
        let live_bytes = start.live_bytes;
        let outline = Outline { start, blob_bytes: 0, change_bytes: 0, live_bytes, ends_segment: false };
        Self { outline, slate, blob_sum: Digest::new(CrcAlgorithm::Crc32Iscsi), changes: Vec::new() }
    }

    /// Every blob comes with a change, its row in the table of live blobs.
    pub(crate) fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// This is the one copy that is made of a blob. It is made now, while the bytes are still in this core's cache.
    pub(crate) fn push_blob(&mut self, bytes: &[u8]) -> Blob {
        let start = self.after_blobs();
        self.slate.part(start..start + bytes.len()).copy_from_slice(bytes);
        self.blob_sum.update(bytes);
        let blob = Blob { at: self.outline.segment().at(self.outline.blobs().end), len: bytes.len() as u64 };
        self.outline.blob_bytes += blob.len;
        self.outline.live_bytes += blob.len;
        blob
    }

    pub(crate) fn push_change(&mut self, (key, value): Change) {
        (key.len() as u32, value.is_some()).encode(&mut self.changes);
        self.changes.extend_from_slice(key);
        if let Some(value) = value {
            (value.len() as u32).encode(&mut self.changes);
            self.changes.extend_from_slice(value);
        }
        self.outline.change_bytes = self.changes.len() as u64;
    }

    /// Lays out the rest of the batch, as it goes to disk.
    pub(crate) fn render(&mut self, identity: Identity) -> &[u8] {
        let (blob_sum, change_sum) = (self.blob_sum.finalize() as u32, checksum(&self.changes));
        let header = Header { outline: self.outline, blob_sum, change_sum }.encode(identity);
        let after_blobs = self.after_blobs();
        let bytes = self.slate.part(0..self.outline.length() as usize);
        bytes[..header.len()].copy_from_slice(&header);
        let mut rest = &mut bytes[after_blobs..];
        rest.put_slice(&self.changes);
        rest.fill(0);
        bytes
    }

    fn after_blobs(&self) -> usize {
        (HEADER_BYTES + self.outline.blob_bytes) as usize
    }
}

/// Takes a change off the front of a batch's changes.
pub(crate) fn take_change<'a>(input: &mut &'a [u8]) -> Option<Change<'a>> {
    let (key_length, is_put) = <(u32, bool)>::decode(input)?;
    let key = input.split_off(..key_length as usize)?;
    if !is_put {
        return Some((key, None));
    }
    let value_length = u32::decode(input)?;
    Some((key, Some(input.split_off(..value_length as usize)?)))
}
