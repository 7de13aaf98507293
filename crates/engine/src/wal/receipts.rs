//! The file `receipts`, for the batches whose tears no [stamp](super::stamps) would show.
//!
//! Some file systems can store a file's new length before its new bytes. A batch that lengthens its segment can then tear
//! to zeros, which looks exactly like rot. So there such a batch gets a *receipt* after its sync, and is durable only once
//! that is synced too. Receipts overwrite one another in place. A tear therefore leaves an older receipt, while damage of
//! any kind leaves none. An idle log gets one as well, without a sync, so that a segment that is cut short is noticed.
//!
//! ```text
//! | one receipt | its copy | the next | its copy |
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
use crate::wal::batch::fill;
use crate::wal::ids::{Identity, Lsn, checksum};
use crate::wal::segments::{Position, SegmentId};

pub(crate) const FILE: &str = "receipts";
const PAIR: usize = 2 * BLOCK;
const EVERYWHERE: Position = Position { segment: SegmentId(u32::MAX), offset: u64::MAX };

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Receipt {
    /// This batch has been synced.
    pub lsn: Lsn,
    /// A later batch that ends no further on than this needs no receipt.
    pub exempt_until: Position,
}

pub(crate) struct Receipts {
    file: Arc<dyn DiskFile>,
    identity: Identity,
    buffer: AlignedBuffer,
    pub latest: Receipt,
    issued: u64,
}

impl Receipts {
    /// For a log that has just been opened, and ends with batch `lsn`.
    pub(crate) fn open(directory: &Directory, identity: Identity, lsn: Lsn) -> Result<Self> {
        let file = directory.file(FILE, Access::Direct)?;
        let exempt_until = if file.stores_data_before_length() { EVERYWHERE } else { Position::default() };
        Ok(Self {
            file,
            identity,
            buffer: AlignedBuffer::default(),
            latest: Receipt { lsn, exempt_until },
            issued: 0,
        })
    }

    /// The newest receipt. If a newer one may have been lost, then the lack of a receipt proves nothing anywhere.
    pub(crate) fn last(directory: &Directory, identity: Identity) -> Result<Receipt> {
        let (mut first, mut second) = (None, None);
        if directory.has(FILE)? {
            let (bytes, _) =
                read_or_zeros(&*directory.file(FILE, Access::Direct)?, FILE, 0..2 * PAIR as u64)?;
            let latest = |pair: &[u8]| pair.chunks(BLOCK).filter_map(|block| decode(block, identity)).max();
            (first, second) = (latest(&bytes[..PAIR]), latest(&bytes[PAIR..]));
        }
        let lsn = first.max(second).map(|receipt| receipt.lsn).unwrap_or_default();
        Ok(first
            .zip(second)
            .map_or(Receipt { lsn, exempt_until: EVERYWHERE }, |(first, second)| first.max(second)))
    }

    /// Writes a receipt, without a sync.
    pub(crate) fn issue(&mut self, directory: &Directory, receipt: Receipt) -> Result<()> {
        let (bytes, blocks) = (encode(self.identity, receipt), self.buffer.get(PAIR));
        blocks.chunks_mut(BLOCK).for_each(|block| fill(block, &[&bytes]));
        directory.with_last_room(|| self.file.write_at(self.issued % 2 * PAIR as u64, blocks))?;
        (self.latest, self.issued) = (receipt, self.issued + 1);
        Ok(())
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.file.sync().map_err(Error::failed_sync)
    }

    /// Replaces whatever the file held, durably.
    pub(crate) fn reset(&mut self, directory: &Directory) -> Result<()> {
        (0..2).try_for_each(|_| self.issue(directory, self.latest))?;
        self.sync()?;
        directory.sync()
    }
}

fn encode(identity: Identity, receipt: Receipt) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32);
    (identity.0, receipt.lsn.0, receipt.exempt_until).encode(&mut bytes);
    checksum(&bytes).encode(&mut bytes);
    bytes
}

fn decode(block: &[u8], identity: Identity) -> Option<Receipt> {
    let (_, lsn, exempt_until): (u64, _, _) = Key::decode(&mut &*block)?;
    Some(Receipt { lsn: Lsn(lsn), exempt_until })
        .filter(|&receipt| block.starts_with(&encode(identity, receipt)))
}
