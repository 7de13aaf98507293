//! The file `receipts`, which says how far the log was synced before anyone was told so.
//!
//! The log cannot say that of its own last batch: one that was synced and has rotted to zeros looks exactly like one
//! that was torn. So each batch gets a *receipt* after its sync, and is durable only once that is synced too. Receipts
//! overwrite one another in place. A tear therefore leaves an older receipt, while damage of any kind leaves none.
//!
//! ```text
//! | even batches | their copy | odd batches | their copy |
//! ```
//!
//! One bad block thus hides nothing, and a write that spoils both of its blocks leaves the receipt before it.

use std::sync::Arc;

use host::{Access, BLOCK, DiskFile};

use crate::disk::aligned::AlignedBuffer;
use crate::disk::blocks::read_or_zeros;
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::key::Key;
use crate::wal::batch::{Identity, Lsn, checksum, fill};

pub(crate) const FILE: &str = "receipts";
const PAIR: usize = 2 * BLOCK;

pub(crate) struct Receipts {
    file: Arc<dyn DiskFile>,
    identity: Identity,
    buffer: AlignedBuffer,
}

impl Receipts {
    pub(crate) fn open(directory: &Directory, identity: Identity) -> Result<Self> {
        Ok(Self { file: directory.file(FILE, Access::Direct)?, identity, buffer: AlignedBuffer::default() })
    }

    /// The last batch that may have been reported durable, unless no receipt is left to tell.
    pub(crate) fn last(directory: &Directory, identity: Identity) -> Result<Option<Lsn>> {
        if !directory.has(FILE)? {
            return Ok(None);
        }
        let (bytes, _) = read_or_zeros(&*directory.file(FILE, Access::Direct)?, FILE, 0..2 * PAIR as u64)?;
        let latest = |pair: &[u8]| pair.chunks(BLOCK).filter_map(|block| decode(block, identity)).max();
        Ok(match (latest(&bytes[..PAIR]), latest(&bytes[PAIR..])) {
            (Some(even), Some(odd)) => Some(even.max(odd)),
            (Some(other), None) | (None, Some(other)) => Some(Lsn(other.0.saturating_add(1))),
            (None, None) => None,
        })
    }

    /// Records, durably, that a batch has been synced.
    pub(crate) fn issue(&mut self, directory: &Directory, lsn: Lsn) -> Result<()> {
        self.write(directory, lsn, lsn.0 % 2 * PAIR as u64, PAIR)
    }

    /// The same for the last batch that opening has found. This replaces whatever the file held.
    pub(crate) fn reset(&mut self, directory: &Directory, lsn: Lsn) -> Result<()> {
        self.write(directory, lsn, 0, 2 * PAIR)?;
        directory.sync()
    }

    fn write(&mut self, directory: &Directory, lsn: Lsn, offset: u64, length: usize) -> Result<()> {
        let (receipt, blocks) = (encode(self.identity, lsn), self.buffer.get(length));
        blocks.chunks_mut(BLOCK).for_each(|block| fill(block, &[&receipt]));
        directory.with_last_room(|| self.file.write_at(offset, blocks))?;
        self.file.sync().map_err(Error::failed_sync)
    }
}

fn encode(identity: Identity, lsn: Lsn) -> Vec<u8> {
    let mut bytes = Vec::new();
    (identity.0, lsn.0).encode(&mut bytes);
    checksum(&bytes).encode(&mut bytes);
    bytes
}

fn decode(block: &[u8], identity: Identity) -> Option<Lsn> {
    let (_, lsn) = <(u64, u64)>::decode(&mut &*block)?;
    block.starts_with(&encode(identity, Lsn(lsn))).then_some(Lsn(lsn))
}
