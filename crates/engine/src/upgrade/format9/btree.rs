//! The file `index`: a B-tree in redb, with a checksum after each page, and two numbered copies of redb's header.

use std::io;
use std::sync::Arc;

use host::{Access, BLOCK, DiskFile};
use parking_lot::Mutex;
use redb::{
    BackendError, Database, DatabaseError, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition,
};

use crate::disk::blocks::read_or_zeros;
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::key::Key;
use crate::upgrade::format9::rows::Checkpoint;
use crate::wal::batch::Change;
use crate::wal::ids::{Identity, checksum};

const FILE: &str = "index";
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");
const PAGE: usize = 4096;
const SLOT: usize = PAGE + 4;
/// The room for redb's header. Its last 8 bytes have the length of the file.
const HEADER: usize = 500;

pub(super) struct Btree(Database);

impl Btree {
    /// Checks all of redb's tree of checksums, because a backup may have parts of the file from different moments.
    pub(super) fn open(directory: &Directory, identity: Identity) -> Result<(Self, Checkpoint)> {
        /// The progress that redb's repair reports once the checksums have passed. The rest of it is not needed.
        const VERIFIED: f64 = 0.6;
        let pages = Pages::open(directory, identity)?;
        let repair = Database::builder()
            .set_cache_size(0)
            .set_check_integrity_on_open(true)
            .set_repair_callback(|repair| {
                if repair.progress() >= VERIFIED {
                    repair.abort();
                }
            })
            .create_with_backend(pages.clone());
        match repair {
            Ok(_) | Err(DatabaseError::RepairAborted) => {}
            Err(error) => return Err(translate(error)),
        }
        let database =
            Database::builder().set_cache_size(16 << 20).create_with_backend(pages).map_err(translate)?;
        let summary = database.begin_read().map_err(translate)?.open_table(SUMMARY).map_err(translate)?;
        let checkpoint =
            summary.get(()).map_err(translate)?.and_then(|it| postcard::from_bytes(it.value()).ok());
        Ok((Self(database), checkpoint.ok_or_else(|| corrupt("has no summary"))?))
    }

    pub(super) fn for_each(&self, take: &mut dyn FnMut(Change) -> Result<()>) -> Result<()> {
        let rows = self.0.begin_read().map_err(translate)?.open_table(ROWS).map_err(translate)?;
        for row in rows.iter().map_err(translate)? {
            let (key, value) = row.map_err(translate)?;
            take((key.value(), Some(value.value())))?;
        }
        Ok(())
    }
}

fn corrupt(problem: &str) -> Error {
    Error::Corrupt(format!("the file `{FILE}` {problem}"))
}

fn translate(error: impl Into<redb::Error>) -> Error {
    match error.into() {
        redb::Error::Io(error) => error.into(),
        other => corrupt(&format!("cannot be used: {other}")),
    }
}

/// Nothing that redb writes reaches the file.
#[derive(Clone)]
struct Pages {
    file: Arc<dyn DiskFile>,
    identity: Identity,
    header: Arc<Mutex<Vec<u8>>>,
}

impl Pages {
    fn open(directory: &Directory, identity: Identity) -> Result<Self> {
        if !directory.has(FILE)? {
            return Err(corrupt("is missing"));
        }
        let pages = Self { file: directory.file(FILE, Access::Cached)?, identity, header: Arc::default() };
        let (blocks, _) = read_or_zeros(&*pages.file, FILE, 0..2 * BLOCK as u64)?;
        let copies = blocks.chunks(BLOCK).filter_map(|block| pages.verify(0, &block[..8 + HEADER + 4]));
        let newest = copies.filter_map(|mut copy| Some((u64::decode(&mut copy)?, copy))).max();
        let (_, header) = newest.ok_or_else(|| corrupt("has no header"))?;
        // redb would panic, or start afresh.
        if Some(pages.file.length()?) < u64::decode(&mut &header[HEADER - 8..]).max(Some(3 * BLOCK as u64)) {
            return Err(corrupt("is cut short"));
        }
        *pages.header.lock() = header.to_vec();
        Ok(pages)
    }

    fn verify<'a>(&self, number: u64, slot: &'a [u8]) -> Option<&'a [u8]> {
        let (page, sum) = slot.split_last_chunk()?;
        (*sum == (checksum(page) ^ checksum(&(self.identity.0 ^ number).to_be_bytes())).to_be_bytes())
            .then_some(page)
    }
}

impl StorageBackend for Pages {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.length()?.saturating_sub(BLOCK as u64) / SLOT as u64 * PAGE as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        if offset == 0 && out.len() <= HEADER {
            out.copy_from_slice(&self.header.lock()[..out.len()]);
            return Ok(());
        }
        for (number, page) in (offset / PAGE as u64..).zip(out.chunks_mut(PAGE)) {
            let mut slot = [0; SLOT];
            self.file.read_at(BLOCK as u64 + number * SLOT as u64, &mut slot)?;
            let damaged = || io::Error::other(corrupt(&format!("is damaged in page {number}")));
            page.copy_from_slice(&self.verify(number, &slot).ok_or_else(damaged)?[..page.len()]);
        }
        Ok(())
    }

    fn set_len(&self, _: u64) -> Result<(), BackendError> {
        Err(io::Error::from(io::ErrorKind::ReadOnlyFilesystem).into())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        if offset > 0 || bytes.len() > HEADER {
            return Err(io::Error::from(io::ErrorKind::ReadOnlyFilesystem).into());
        }
        self.header.lock()[..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}

impl std::fmt::Debug for Pages {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Pages").finish_non_exhaustive()
    }
}
