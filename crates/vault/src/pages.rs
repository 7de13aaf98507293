//! The index's file, with a checksum on every page: redb checks its own only when it repairs.
//!
//! Each page is followed by its checksum, which also covers the vault's identity and the page's number.
//! A crash may tear a page, but redb copies on write and commits in two phases, so it never reads one
//! that was torn. Only its header is overwritten in place. That shares one sector with its checksum, and
//! we assume, as databases do, that a sector is written whole or not at all.

use std::fmt;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use host::DiskFile;
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use crate::batch::{Identity, checksum};
use crate::directory::Directory;
use crate::error::{Error, Result};

const PAGE: usize = 4096;
const SUM: usize = 4;
const SLOT: usize = PAGE + SUM;
/// How much of page 0 is stored.
const HEADER: usize = 512 - SUM;

#[derive(Clone)]
pub(crate) struct Pages(Arc<PageFile>);

struct PageFile {
    directory: Arc<Directory>,
    file: Arc<dyn DiskFile>,
    identity: Identity,
    /// Once set, nothing reaches the file.
    detached: AtomicBool,
    /// The header that redb has written since then.
    private_header: Mutex<Option<Vec<u8>>>,
}

impl Pages {
    pub(crate) fn new(directory: Arc<Directory>, file: Arc<dyn DiskFile>, identity: Identity) -> Self {
        let (detached, private_header) = Default::default();
        Self(Arc::new(PageFile { directory, file, identity, detached, private_header }))
    }

    /// Another handle on the same file, which cannot change it.
    pub(crate) fn read_only(&self) -> Self {
        let pages = Self::new(self.0.directory.clone(), self.0.file.clone(), self.0.identity);
        pages.detach();
        pages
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
        if self.file.read_at(first * SLOT as u64, &mut slots)? < length {
            return Err(Error::Corrupt("the index is cut short".into()));
        }
        Ok(slots)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        if offset == 0 && out.len() <= HEADER {
            let private = self.private_header.lock().clone();
            let slot = private.map_or_else(|| self.read_slots(0, HEADER + SUM), Ok)?;
            out.copy_from_slice(&self.verify(0, &slot)?[..out.len()]);
            return Ok(());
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
        self.change(|| self.file.write_at(first * SLOT as u64, &slots))
    }

    fn write_header(&self, header: &[u8]) -> Result<()> {
        let mut slot = header.to_vec();
        slot.resize(HEADER, 0);
        slot.extend(self.sum(0, &slot));
        if self.is_detached() {
            *self.private_header.lock() = Some(slot);
            return Ok(());
        }
        self.change(|| self.file.write_at(0, &slot))
    }

    fn set_length(&self, length: u64) -> Result<()> {
        self.change(|| self.file.set_length(length / PAGE as u64 * SLOT as u64))?;
        // Otherwise a crash could keep a later write but not the length, which redb would call corrupt.
        self.sync()
    }

    fn sync(&self) -> Result<()> {
        if self.is_detached() {
            return Ok(());
        }
        self.file.sync().map_err(|error| self.directory.stop(Error::failed_sync(error)))
    }

    fn change(&self, write: impl Fn() -> io::Result<()>) -> Result<()> {
        if self.is_detached() {
            return Err(Error::Closed);
        }
        self.directory.check()?;
        self.directory.with_room(write)
    }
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
        Ok(self.0.file.length()? / SLOT as u64 * PAGE as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        // After one failure redb tells other callers only that there was one, so the cause is kept here.
        self.0.read(offset, out).map_err(|error| wrap(self.0.directory.stop(error)))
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
