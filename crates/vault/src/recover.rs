//! Opening a vault: the index, then the log from the index's boundary on.
//!
//! Nothing but zeros is written after a batch until that batch is durable. So a batch with anything else after it was
//! once whole, and damage to it is corruption; only the very last can be torn, and is then cut off. The
//! last is also the only one whose blobs are checked, or even read.

use std::path::Path;

use bytes::Bytes;
use host::{BLOCK, Host};

use crate::batch::{Boundary, HEADER_BYTES, Header, Identity, Outline, checksum, take_change};
use crate::directory::Directory;
use crate::error::{Error, Result};
use crate::format;
use crate::index::Index;
use crate::options::Options;
use crate::overlay::Overlay;
use crate::segments::{Position, SegmentId, Segments};
use crate::state::{Shared, State};
use crate::tables::BLOBS;

/// How much is read at once when looking for a header.
const SEARCH_BYTES: u64 = 1 << 20;

pub(crate) fn open(host: Host, path: &Path, options: Options) -> Result<Shared> {
    let directory = Directory::open(&host, path)?;
    let identity = format::establish(&directory, Identity(host.random()))?;
    // After a kill, names that we are about to rely on may be only in a cache.
    directory.sync()?;
    let index = Index::open(&directory, identity, options.cache_bytes)?;
    let segments = Segments::find(directory.clone())?;
    let indexed = index.summary.boundary;
    let (replayed, head) = Log::new(&segments, identity, indexed.next)?.replay(indexed)?;
    let state = State::new(index, replayed, head);
    check_none_missing(&state, &segments)?;
    let shared = Shared::new(host, options, identity, directory, segments, state);
    shared.trim_ballast();
    Ok(shared)
}

/// Checks that no live blob lies in a gap between the segments that exist. Only a gap costs a look at the index.
fn check_none_missing(state: &State, segments: &Segments) -> Result<()> {
    let mut expected = SegmentId::default();
    for segment in segments.list() {
        let gap = BLOBS.span(expected.at(0)..segment.at(0));
        if expected < segment
            && let Some(row) = BLOBS.rows(state.view(), gap).next()
        {
            return Err(row?.0.segment.corrupt("is missing"));
        }
        expected = segment.next();
    }
    Ok(())
}

struct Log<'a> {
    segments: &'a Segments,
    identity: Identity,
    /// The latest place at which a batch is known to have been begun.
    last: Position,
}

impl<'a> Log<'a> {
    /// The log from `start` on.
    fn new(segments: &'a Segments, identity: Identity, start: Position) -> Result<Self> {
        let mut log = Self { segments, identity, last: start };
        for segment in segments.list().into_iter().rev().take_while(|&segment| segment >= start.segment) {
            let (from, length) = (start.max(segment.at(0)), log.length(segment)?);
            if length > 0 {
                log.last = log.last_header(from, length)?.unwrap_or(from);
                break;
            }
        }
        Ok(log)
    }

    fn length(&self, segment: SegmentId) -> Result<u64> {
        match self.segments.reader(segment) {
            Err(Error::Gone) => Err(segment.corrupt("is missing")),
            file => Ok(file?.length()?),
        }
    }

    /// Returns the changes after `boundary`, and the boundary at which the log ends.
    fn replay(&self, mut boundary: Boundary) -> Result<(Overlay, Boundary)> {
        let mut overlay = Overlay::default();
        let mut last_segment = None;
        while let Some((outline, changes)) = self.batch_after(boundary)? {
            let mut changes = &changes[..];
            while !changes.is_empty() {
                let change = take_change(&mut changes);
                overlay.apply(change.ok_or_else(|| outline.segment().corrupt("has a malformed batch"))?);
            }
            last_segment = Some(outline.segment());
            boundary = outline.end();
        }
        // After a kill, the last batch may be only in a cache.
        if let Some(segment) = last_segment {
            self.segments.writer(segment)?.sync().map_err(Error::failed_sync)?;
        }
        self.cut(boundary.next)?;
        Ok((overlay, boundary))
    }

    /// The next batch and its changes, unless the log ends here.
    fn batch_after(&self, boundary: Boundary) -> Result<Option<(Outline, Bytes)>> {
        let Position { segment, offset } = boundary.next;
        let length = self.length(segment)?;
        if length < offset {
            return Err(segment.corrupt("is cut short"));
        }
        let head = self.segments.read(segment, offset..offset + HEADER_BYTES)?;
        let header = head.and_then(|head| Header::decode(&head, self.identity, boundary));
        // The next batch may have been torn, and have lost its header.
        let end = header.as_ref().map_or(length, |header| header.outline.end_offset());
        let is_last = self.last <= boundary.next && self.has_only_zeros(segment.at(end), length)?;
        if let Some(header) = header
            && let Some(changes) = self.intact_changes(&header, length, is_last)?
        {
            return Ok(Some((header.outline, changes)));
        }
        if is_last {
            Ok(None)
        } else {
            Err(segment.corrupt(&format!("has a damaged batch at offset {offset}")))
        }
    }

    fn intact_changes(&self, header: &Header, file_length: u64, is_last: bool) -> Result<Option<Bytes>> {
        let outline = &header.outline;
        let read = |range, sum| -> Result<_> {
            Ok(self.segments.read(outline.segment(), range)?.filter(|bytes| checksum(bytes) == sum))
        };
        if outline.end_offset() > file_length {
            return Ok(None);
        }
        if is_last && read(outline.blobs(), header.blob_sum)?.is_none() {
            return Ok(None);
        }
        read(outline.changes(), header.change_sum)
    }

    fn has_only_zeros(&self, Position { segment, offset }: Position, length: u64) -> Result<bool> {
        for start in (offset..length).step_by(SEARCH_BYTES as usize) {
            let bytes = self.segments.read(segment, start..length.min(start + SEARCH_BYTES))?;
            if bytes.unwrap_or_default().iter().any(|&byte| byte != 0) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Searches a segment backwards, from its `length` down to a position.
    fn last_header(&self, Position { segment, offset }: Position, length: u64) -> Result<Option<Position>> {
        for start in (offset as usize..length as usize).step_by(SEARCH_BYTES as usize).rev() {
            let start = start as u64;
            let bytes = self.segments.read(segment, start..length.min(start + SEARCH_BYTES))?;
            let bytes = bytes.unwrap_or_default();
            let place = |nth: usize| segment.at(start + (nth * BLOCK) as u64);
            let mut blocks = bytes.chunks(BLOCK).enumerate().map(|(nth, block)| (block, place(nth)));
            if let Some((_, found)) = blocks.rfind(|&(block, at)| Header::is_at(block, self.identity, at)) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Removes a torn tail for good, so that nothing of it can ever seem to follow a later batch.
    fn cut(&self, end: Position) -> Result<()> {
        let file = self.segments.writer(end.segment)?;
        if file.length()? > end.offset {
            file.set_length(end.offset)?;
        }
        file.sync().map_err(Error::failed_sync)
    }
}
