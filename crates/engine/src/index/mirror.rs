//! The files `index` and `rows`, which have the same pages. Either is enough, and each repairs the other.
//!
//! ```text
//! | header | header | page | page | ... |
//! ```
//!
//! Only the headers are overwritten while they are in use. They are written after the pages that they lead to are durable
//! in both files, and to one file at a time. Nothing relies on a commit until all four are alike, so the newest sound one
//! is always right.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use cue::Cue;
use host::{Access, BLOCK, DiskFile};
use parking_lot::Mutex;
use protocol::{Sabotage, sabotaged};

use crate::disk::blocks::{BLOCK_BYTES, read_or_zeros};
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::key::Key;
use crate::signal::Signal;
use crate::wal::ids::{Identity, checksum};

pub(crate) type Names = [&'static str; 2];
/// Reads go to the first.
pub(crate) const FILES: Names = ["index", "rows"];
/// A new index has these names until it is whole.
pub(crate) const DRAFTS: Names = ["index.new", "rows.new"];
pub(crate) const HEADER_PAGES: u32 = 2;

/// Some consecutive pages, and the checksum of what they must hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub page: u32,
    pub count: u32,
    pub sum: u32,
}

impl Extent {
    pub(crate) fn pages(self) -> Range<u32> {
        self.page..self.page + self.count
    }

    fn bytes(self) -> Range<u64> {
        offset(self.page)..offset(self.pages().end)
    }
}

impl Key for Extent {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.page, self.count, self.sum).encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Key::decode(input).map(|(page, count, sum)| Self { page, count, sum })
    }
}

fn offset(page: u32) -> u64 {
    u64::from(page) * BLOCK_BYTES
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Header {
    pub serial: u64,
    /// Whether one file may lack pages. A restart in the middle of a repair then begins it again.
    pub needs_repair: bool,
    /// Two copies of the root, because that has no parent to keep its parity.
    pub roots: [Extent; 2],
}

impl Header {
    fn encode(self, identity: Identity) -> Vec<u8> {
        let mut bytes = Vec::new();
        (identity.0, self.serial, self.needs_repair, self.roots[0], self.roots[1]).encode(&mut bytes);
        checksum(&bytes).encode(&mut bytes);
        bytes
    }

    /// The newest sound one in a file, and whether its copy is the same.
    pub(crate) fn read(file: &dyn DiskFile, name: &str, identity: Identity) -> Result<(Option<Self>, bool)> {
        let (blocks, _) = read_or_zeros(file, name, 0..offset(HEADER_PAGES))?;
        let [first, second] = [&blocks[..BLOCK], &blocks[BLOCK..]].map(|block| {
            let (_, serial, needs_repair, first, second): (u64, _, _, _, _) = Key::decode(&mut &*block)?;
            Some(Self { serial, needs_repair, roots: [first, second] })
                .filter(|it| block.starts_with(&it.encode(identity)))
        });
        Ok((first.max(second), first == second))
    }
}

pub(crate) struct Mirror {
    pub directory: Arc<Directory>,
    identity: Identity,
    files: Mutex<[Arc<dyn DiskFile>; 2]>,
    /// Whether the scrubber must compare the files, and whether it is doing so for that reason.
    is_repair_due: AtomicBool,
    is_repairing: AtomicBool,
    pub repair_due: Signal,
}

/// What the headers say at opening.
pub(crate) struct Found {
    pub header: Header,
    /// False if only `index` has it. That file may then be an old copy.
    pub is_confirmed: bool,
}

/// A file that cannot be opened is the operator's business, and no reason to replace it.
fn open_both(directory: &Directory, names: Names, access: Access) -> Result<[Arc<dyn DiskFile>; 2]> {
    Ok([directory.file(names[0], access)?, directory.file(names[1], access)?])
}

impl Mirror {
    pub(crate) fn open(directory: &Arc<Directory>, identity: Identity, names: Names) -> Result<Self> {
        let files = Mutex::new(open_both(directory, names, Access::Cached)?);
        let (is_repair_due, is_repairing, repair_due) = Default::default();
        Ok(Self { directory: directory.clone(), identity, files, is_repair_due, is_repairing, repair_due })
    }

    /// Makes a file again if it was deleted while it was open. No commit may be under way.
    pub(crate) fn reopen(&self) -> Result<()> {
        *self.files.lock() = open_both(&self.directory, FILES, Access::Cached)?;
        Ok(())
    }

    fn files(&self) -> [Arc<dyn DiskFile>; 2] {
        self.files.lock().clone()
    }

    pub(crate) fn find_header(&self) -> Result<Option<Found>> {
        // After a kill, the last header may be only in a cache.
        self.sync()?;
        let read = |nth: usize| Header::read(&*self.files()[nth], FILES[nth], self.identity);
        let ((first, is_first_whole), (second, is_second_whole)) = (read(0)?, read(1)?);
        let Some(header) = first.max(second) else { return Ok(None) };
        for (name, _) in FILES.into_iter().zip([first, second]).filter(|(_, found)| found.is_none()) {
            tracing::warn!(
                rare = Cue::IndexRebuilt.text(),
                "the file `{name}` is missing or has no header, and will be made again"
            );
        }
        if header.needs_repair || first != second || !is_first_whole || !is_second_whole {
            self.request_repair();
        }
        Ok(Some(Found { header, is_confirmed: second.is_some_and(|it| it.serial == header.serial) }))
    }

    /// Makes all that was written durable, and then the header.
    pub(crate) fn commit(&self, header: Header) -> Result<()> {
        self.sync()?;
        let mut block = Header { needs_repair: self.needs_repair(), ..header }.encode(self.identity);
        // Whole blocks, because writing part of an unreadable one fails.
        block.resize(BLOCK, 0);
        for file in self.written().rev() {
            self.write_to(&*file, 0, &block.repeat(HEADER_PAGES as usize))?;
            file.sync().map_err(Error::failed_sync)?;
        }
        Ok(())
    }

    fn written(&self) -> impl DoubleEndedIterator<Item = Arc<dyn DiskFile>> {
        self.files().into_iter().take(if sabotaged(Sabotage::SkipMirror) { 1 } else { 2 })
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.files().iter().try_for_each(|file| file.sync().map_err(Error::failed_sync))
    }

    pub(crate) fn write(&self, page: u32, bytes: &[u8]) -> Result<()> {
        self.written().try_for_each(|file| self.write_to(&*file, page, bytes))
    }

    fn write_to(&self, file: &dyn DiskFile, page: u32, bytes: &[u8]) -> Result<()> {
        self.directory.check()?;
        self.directory.with_room(|| file.write_at(offset(page), bytes))
    }

    /// Cuts off what lies beyond so many pages. A file that has fewer is repaired.
    pub(crate) fn set_length(&self, pages: u32) -> Result<()> {
        for file in self.written() {
            let length = file.length()?;
            if length < offset(pages) {
                self.request_repair();
            }
            if length != offset(pages) {
                file.set_length(offset(pages))?;
            }
        }
        Ok(())
    }

    /// The pages, from whichever file has them sound.
    pub(crate) fn read(&self, extent: Extent) -> Result<Bytes> {
        self.directory.check()?;
        let read = |nth: usize| {
            let (mut bytes, name) = (vec![0; extent.count as usize * BLOCK], FILES[nth]);
            match self.files()[nth].read_at(offset(extent.page), &mut bytes) {
                Ok(_) if checksum(&bytes) == extent.sum => Ok(bytes.into()),
                Ok(_) => Err(Error::Corrupt(format!(
                    "page {} of `index` and `rows` is damaged or old",
                    extent.page
                ))),
                Err(error) => Err(Error::Unreadable(format!(
                    "page {} of `{name}` cannot be read: {error}",
                    extent.page
                ))),
            }
        };
        read(0).or_else(|first| {
            self.request_repair();
            // What cannot be read now may be readable later.
            read(1).map_err(|second| if matches!(first, Error::Unreadable(_)) { first } else { second })
        })
    }

    /// What each file has in those pages.
    pub(crate) fn read_unchecked(&self, extent: Extent) -> impl Iterator<Item = Vec<u8>> {
        let copies = self.files().into_iter().zip(FILES);
        copies.filter_map(move |(file, name)| {
            Some(read_or_zeros(&*file, name, extent.bytes()).ok()?.0.to_vec())
        })
    }

    pub(crate) fn request_repair(&self) {
        self.is_repair_due.store(true, SeqCst);
        self.repair_due.raise();
    }

    pub(crate) fn needs_repair(&self) -> bool {
        self.is_repair_due.load(SeqCst) || self.is_repairing.load(SeqCst)
    }

    pub(crate) fn begin_repair(&self) {
        self.is_repairing.store(true, SeqCst);
        self.is_repair_due.store(false, SeqCst);
    }

    pub(crate) fn end_repair(&self) {
        self.is_repairing.store(false, SeqCst);
    }
}

/// Compares the two files as the disk has them, past the kernel's cache.
pub(crate) struct Comparison<'a> {
    mirror: &'a Mirror,
    direct: [Arc<dyn DiskFile>; 2],
    /// How many pages of each file were wrong.
    pub repaired: [u32; 2],
}

impl<'a> Comparison<'a> {
    pub(crate) fn of(mirror: &'a Mirror) -> Result<Self> {
        Ok(Self { mirror, direct: open_both(&mirror.directory, FILES, Access::Direct)?, repaired: [0; 2] })
    }

    /// Returns whether all four headers are those of this commit. Those that are not count as repaired.
    pub(crate) fn has_header(&mut self, serial: u64) -> Result<bool> {
        let before = self.repaired;
        for (nth, name) in FILES.into_iter().enumerate().take(self.mirror.written().count()) {
            let (header, is_whole) = Header::read(&*self.direct[nth], name, self.mirror.identity)?;
            self.repaired[nth] += u32::from(!is_whole || header.is_none_or(|it| it.serial != serial));
        }
        Ok(self.repaired == before)
    }

    /// Makes both files have these pages, and returns them. `recover` is for when neither has.
    pub(crate) fn mend(&mut self, extent: Extent, recover: impl FnOnce() -> Result<Bytes>) -> Result<Bytes> {
        let copies = [0, 1].map(|nth| {
            let (bytes, unreadable) = read_or_zeros(&*self.direct[nth], FILES[nth], extent.bytes()).ok()?;
            (unreadable.is_empty() && checksum(&bytes) == extent.sum).then_some(bytes)
        });
        let sound = copies.iter().flatten().next().cloned().map_or_else(recover, Ok)?;
        for (nth, file) in self.mirror.written().enumerate().filter(|&(nth, _)| copies[nth].is_none()) {
            // The ballast is not for this, since a repair can wait for room.
            self.mirror.directory.check()?;
            file.write_at(offset(extent.page), &sound)?;
            self.repaired[nth] += extent.count;
        }
        Ok(sound)
    }
}
