//! The index's file, with a checksum on every page: redb checks its own only when it repairs.
//!
//! Each page is followed by its checksum, which also covers the engine's identity and the page's number.
//! A crash may tear a page, but redb copies on write and commits in two phases, so it never reads one
//! that was torn.
//!
//! Only redb's header is overwritten, so the file begins with two numbered copies of it, a block each. A write never touches the
//! newest durable copy, and [`Pages::mirror`] makes the two alike before anything relies on a commit. So
//! falling back from a bad copy, torn or rotten, never undoes a checkpoint that was acted on.

use std::fmt;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use host::{BLOCK, DiskFile};
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use crate::disk::blocks::read_or_zeros;
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::index::btree;
use crate::key::Key;
use crate::wal::batch::{Identity, checksum};

const PAGE: usize = 4096;
const SUM: usize = 4;
const SLOT: usize = PAGE + SUM;
/// The room for redb's header, and for a copy of it with its serial number and checksum.
const HEADER: usize = 500;
/// Where a mirrored header notes the file's length. redb's own writes clear that, and it shrinks only after one.
const LENGTH_AT: usize = HEADER - 8;
const COPY: usize = 8 + HEADER + SUM;

/// Where a page begins in the file. Page 0 is only the header, and lends its room to the second copy of that.
fn slot_offset(page: u64) -> u64 {
    BLOCK as u64 + page * SLOT as u64
}

#[derive(Clone)]
pub(crate) struct Pages(Arc<PageFile>);

struct PageFile {
    directory: Arc<Directory>,
    file: Arc<dyn DiskFile>,
    identity: Identity,
    /// Once set, nothing reaches the file.
    detached: AtomicBool,
    header: Mutex<Header>,
}

#[derive(Default)]
struct Header {
    /// As last read or written. Empty before that.
    bytes: Vec<u8>,
    /// The serial numbers of the last copy that was written, and of the last that is durable.
    written: u64,
    durable: u64,
}

impl Pages {
    pub(crate) fn new(directory: Arc<Directory>, file: Arc<dyn DiskFile>, identity: Identity) -> Self {
        let (detached, header) = Default::default();
        Self(Arc::new(PageFile { directory, file, identity, detached, header }))
    }

    /// Another handle on the same file, which cannot change it.
    pub(crate) fn read_only(&self) -> Self {
        let pages = Self::new(self.0.directory.clone(), self.0.file.clone(), self.0.identity);
        pages.detach();
        pages
    }

    /// Refuses a file that has lost its end, at which redb would panic.
    pub(crate) fn check_length(&self) -> Result<()> {
        let mut header = [0; HEADER];
        self.0.read_header(&mut header)?;
        let is_whole = u64::decode(&mut &header[LENGTH_AT..]) <= Some(self.0.file.length()?);
        if is_whole { Ok(()) } else { Err(cut_short()) }
    }

    /// Makes both copies of the header the same, durably.
    pub(crate) fn mirror(&self) -> Result<()> {
        let mut header = self.0.header.lock().bytes[..LENGTH_AT].to_vec();
        self.0.file.length()?.encode(&mut header);
        self.0.write_header(&header)?;
        self.0.sync()
    }

    pub(crate) fn detach(&self) {
        self.0.detached.store(true, Ordering::SeqCst);
    }
}

impl PageFile {
    fn is_detached(&self) -> bool {
        self.detached.load(Ordering::SeqCst)
    }

    fn sum(&self, number: u64, page: &[u8]) -> [u8; SUM] {
        let place = checksum(&(self.identity.0 ^ number).to_be_bytes());
        (checksum(page) ^ place).to_be_bytes()
    }

    /// Checks a page that is followed by its checksum, and returns it without.
    fn verify<'a>(&self, number: u64, slot: &'a [u8]) -> Result<&'a [u8]> {
        match slot.split_last_chunk() {
            Some((page, sum)) if *sum == self.sum(number, page) => Ok(page),
            _ => Err(Error::Corrupt(format!("page {number} of the index fails its checksum"))),
        }
    }

    fn read_slots(&self, first: u64, length: usize) -> Result<Vec<u8>> {
        let mut slots = vec![0; length];
        let unreadable =
            |error| Error::Unreadable(format!("page {first} of `{}` cannot be read: {error}", btree::FILE));
        if self.file.read_at(slot_offset(first), &mut slots).map_err(unreadable)? < length {
            return Err(cut_short());
        }
        Ok(slots)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        if offset == 0 && out.len() <= HEADER {
            return self.read_header(out);
        }
        let first = first_page(offset, out.len())?;
        let slots = self.read_slots(first, out.len() / PAGE * SLOT)?;
        for (number, (slot, page)) in (first..).zip(slots.chunks(SLOT).zip(out.chunks_mut(PAGE))) {
            page.copy_from_slice(self.verify(number, slot)?);
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        if offset == 0 && bytes.len() <= HEADER {
            return self.write_header(bytes);
        }
        let first = first_page(offset, bytes.len())?;
        let mut slots = Vec::with_capacity(bytes.len() / PAGE * SLOT);
        for (number, page) in (first..).zip(bytes.chunks(PAGE)) {
            slots.extend_from_slice(page);
            slots.extend(self.sum(number, page));
        }
        self.change(|| self.file.write_at(slot_offset(first), &slots))
    }

    fn read_header(&self, out: &mut [u8]) -> Result<()> {
        let mut header = self.header.lock();
        if header.bytes.is_empty() {
            let (blocks, _) = read_or_zeros(&*self.file, btree::FILE, 0..2 * BLOCK as u64)?;
            let copies = blocks.chunks(BLOCK).filter_map(|block| self.verify(0, &block[..COPY]).ok());
            let newest = copies.filter_map(|mut copy| Some((u64::decode(&mut copy)?, copy))).max();
            let (serial, bytes) = newest.ok_or_else(|| Error::Corrupt("the index has no header".into()))?;
            *header = Header { bytes: bytes.to_vec(), written: serial, durable: serial };
        }
        out.copy_from_slice(&header.bytes[..out.len()]);
        Ok(())
    }

    fn write_header(&self, bytes: &[u8]) -> Result<()> {
        let mut header = self.header.lock();
        header.bytes = bytes.to_vec();
        header.bytes.resize(HEADER, 0);
        if self.is_detached() {
            return Ok(());
        }
        header.written = header.durable + 1;
        let mut copy = [&header.written.to_be_bytes()[..], &header.bytes].concat();
        copy.extend(self.sum(0, &copy));
        // A whole block, because writing part of an unreadable one fails.
        copy.resize(BLOCK, 0);
        self.change(|| self.file.write_at(header.written % 2 * BLOCK as u64, &copy))
    }

    fn set_length(&self, length: u64) -> Result<()> {
        self.change(|| self.file.set_length(slot_offset(length / PAGE as u64)))?;
        // Otherwise a crash could keep a later write but not the length, which redb would call corrupt.
        self.sync()
    }

    fn sync(&self) -> Result<()> {
        if self.is_detached() {
            return Ok(());
        }
        let mut header = self.header.lock();
        self.file
            .sync()
            .map_err(|error| self.directory.stop(self.directory.blame_index(Error::failed_sync(error))))?;
        header.durable = header.written;
        Ok(())
    }

    fn change(&self, write: impl Fn() -> io::Result<()>) -> Result<()> {
        if self.is_detached() {
            return Err(Error::Closed);
        }
        self.directory.check()?;
        self.directory.with_room(write).map_err(|error| self.directory.blame_index(error))
    }
}

pub(crate) fn cut_short() -> Error {
    Error::Corrupt("the index is cut short".into())
}

fn first_page(offset: u64, length: usize) -> Result<u64> {
    if offset == 0 || !offset.is_multiple_of(PAGE as u64) || !length.is_multiple_of(PAGE) {
        return Err(io::Error::other("the index was accessed in part of a page").into());
    }
    Ok(offset / PAGE as u64)
}

/// Our errors pass through redb inside an `io::Error`, and come out as they went in.
fn wrap(error: Error) -> BackendError {
    io::Error::other(error).into()
}

impl StorageBackend for Pages {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.file.length()?.saturating_sub(slot_offset(0)) / SLOT as u64 * PAGE as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let directory = &self.0.directory;
        // Once this engine has stopped, another may open the file and reuse any page.
        directory.check().map_err(wrap)?;
        // After one failure redb tells other callers only that there was one, so the cause is kept here.
        self.0.read(offset, out).map_err(|error| wrap(directory.stop(directory.blame_index(error))))
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.set_length(length).map_err(wrap)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.0.sync().map_err(wrap)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.0.write(offset, bytes).map_err(wrap)
    }
}

impl fmt::Debug for Pages {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Pages").finish_non_exhaustive()
    }
}
