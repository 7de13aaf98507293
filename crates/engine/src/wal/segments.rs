//! The files of the log, and direct reads from them.
//!
//! Opening a file makes it, so a segment is opened only while it is known to exist. Few are kept open.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use host::{Access, BLOCK, DiskFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::disk::aligned::AlignedBuffer;
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::key::Key;

const OPEN_FILES: usize = 64;

/// Segments are numbered in the order of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentId(pub u32);

impl SegmentId {
    pub(crate) fn name(self) -> String {
        format!("{:010}.log", self.0)
    }

    pub(crate) fn from_name(name: &str) -> Option<Self> {
        let id = Self(name.strip_suffix(".log")?.parse().ok()?);
        (id.name() == name).then_some(id)
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub(crate) fn at(self, offset: u64) -> Position {
        Position { segment: self, offset }
    }

    pub(crate) fn corrupt(self, problem: &str) -> Error {
        Error::Corrupt(format!("the segment `{}` {problem}", self.name()))
    }
}

/// A place in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Position {
    pub segment: SegmentId,
    pub offset: u64,
}

impl Key for Position {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.segment.0, self.offset).encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Key::decode(input).map(|(segment, offset)| SegmentId(segment).at(offset))
    }
}

pub(crate) struct Segments {
    directory: Arc<Directory>,
    files: Mutex<Files>,
}

struct Files {
    existing: BTreeSet<SegmentId>,
    /// Open for reading, the most recently used first.
    open: VecDeque<(SegmentId, Arc<dyn DiskFile>)>,
}

impl Files {
    fn reuse(&mut self, id: SegmentId) -> Option<Arc<dyn DiskFile>> {
        let place = self.open.iter().position(|(open, _)| *open == id)?;
        let (_, file) = self.open.remove(place)?;
        self.open.push_front((id, file.clone()));
        Some(file)
    }
}

impl Segments {
    pub(crate) fn find(directory: Arc<Directory>) -> Result<Self> {
        let existing = directory.list()?.iter().filter_map(|name| SegmentId::from_name(name)).collect();
        Ok(Self { directory, files: Mutex::new(Files { existing, open: VecDeque::new() }) })
    }

    pub(crate) fn list(&self) -> Vec<SegmentId> {
        self.files.lock().existing.iter().copied().collect()
    }

    pub(crate) fn create(&self, id: SegmentId) -> Result<()> {
        self.directory.file(&id.name(), Access::Direct)?;
        self.files.lock().existing.insert(id);
        self.directory.sync()
    }

    pub(crate) fn remove(&self, id: SegmentId) -> Result<()> {
        self.forget(id);
        self.directory.remove(&id.name())?;
        self.directory.sync()
    }

    /// Takes a segment out of the log, and keeps its file under another name.
    pub(crate) fn set_aside(&self, id: SegmentId, prefix: &str) -> Result<()> {
        self.forget(id);
        self.directory.rename(&id.name(), &format!("{prefix}{}", id.name()))?;
        self.directory.sync()
    }

    fn forget(&self, id: SegmentId) {
        let mut files = self.files.lock();
        files.existing.remove(&id);
        files.open.retain(|(open, _)| *open != id);
    }

    /// A handle of the caller's own: a failed sync is reported only once to each handle.
    pub(crate) fn writer(&self, id: SegmentId) -> Result<Arc<dyn DiskFile>> {
        self.open(&self.files.lock(), id)
    }

    pub(crate) fn reader(&self, id: SegmentId) -> Result<Arc<dyn DiskFile>> {
        let mut files = self.files.lock();
        if let Some(file) = files.reuse(id) {
            return Ok(file);
        }
        let file = self.open(&files, id)?;
        files.open.push_front((id, file.clone()));
        files.open.truncate(OPEN_FILES);
        Ok(file)
    }

    /// After a kill, the last batch may be only in a cache. If it ended its segment, it lies in the one before `last`.
    pub(crate) fn sync_last(&self, last: SegmentId) -> Result<()> {
        let tail = self.list().into_iter().rev().filter(|&segment| segment <= last);
        tail.take(2).try_for_each(|segment| self.writer(segment)?.sync().map_err(Error::failed_sync))
    }

    /// The length of a segment that must exist.
    pub(crate) fn length(&self, id: SegmentId) -> Result<u64> {
        match self.reader(id) {
            Err(Error::Gone) => Err(id.corrupt("is missing")),
            file => Ok(file?.length()?),
        }
    }

    fn open(&self, files: &Files, id: SegmentId) -> Result<Arc<dyn DiskFile>> {
        if !files.existing.contains(&id) {
            return Err(Error::Gone);
        }
        self.directory.file(&id.name(), Access::Direct)
    }

    /// Reads any range of a segment into memory of the caller's. Gives nothing if the file ends first.
    pub(crate) fn read_into(
        &self,
        id: SegmentId,
        range: Range<u64>,
        mut buffer: AlignedBuffer,
    ) -> Result<Option<Bytes>> {
        let (start, wanted) = from_block(range);
        let read = self.reader(id)?.read_at(start, buffer.get(wanted.end.next_multiple_of(BLOCK)))?;
        Ok((read >= wanted.end).then(|| buffer.into_bytes().slice(wanted)))
    }

    /// Reads without a thread, if the segment is open and nothing is amiss.
    pub(crate) async fn try_read(&self, id: SegmentId, range: Range<u64>) -> Option<Bytes> {
        // Whoever holds the lock may be waiting for the disk.
        let file = self.files.try_lock()?.reuse(id)?;
        let (start, wanted) = from_block(range);
        Some(file.try_read(start, wanted.end.next_multiple_of(BLOCK)).await?.slice(wanted))
    }
}

/// The start of a range's first block, and the range as seen from there.
fn from_block(range: Range<u64>) -> (u64, Range<usize>) {
    let start = range.start - range.start % BLOCK as u64;
    (start, (range.start - start) as usize..(range.end - start) as usize)
}
