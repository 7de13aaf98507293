//! A directory of files. Every call that returns no future may block: make it through [`crate::Host::unblock`].

use std::fmt;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};

/// The alignment that [`Access::Direct`] needs, and the unit in which space is freed.
pub const BLOCK: usize = 4096;
/// The smallest unit that a disk transfers.
pub const SECTOR: usize = 512;

/// Whether a file's bytes pass through the kernel's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// They do.
    Cached,
    /// They do not, where the file system allows it. Offsets, lengths and buffers must be multiples of
    /// [`BLOCK`].
    Direct,
}

/// Room on the file system that holds a directory, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// Its size.
    pub total: u64,
    /// What is left.
    pub free: u64,
}

/// A property of a drive or file system that puts a node's data at risk. It is displayed with what to do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hazard {
    /// The drive's physical sectors have this many bytes, which is more than a [`BLOCK`].
    LargeSectors(usize),
    /// The file system has refused [`Access::Direct`].
    NoDirectIo,
    /// The file system needs free space even to overwrite a block.
    CopyOnWrite,
}

impl fmt::Display for Hazard {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LargeSectors(bytes) => write!(
                out,
                "its disk has sectors of {bytes} bytes, so a power cut can tear data that was already synced; use one with \
                 sectors of {BLOCK} at most"
            ),
            Self::NoDirectIo => out.write_str(
                "its file system refuses O_DIRECT, so writes are slower, and the scrubber may check the page cache instead of \
                 the disk; use ext4 or XFS",
            ),
            Self::CopyOnWrite => out.write_str(
                "its file system copies on write, so the node can stop while its disk is full; use ext4 or XFS",
            ),
        }
    }
}

/// A directory that one process owns. Every call goes to the directory that was opened, whatever its path leads to later.
pub trait Disk: Send + Sync {
    /// Opens a directory inside this one, like [`crate::Host::open_disk`].
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>>;
    /// Whether its path now leads to another directory that is not empty, as when a disk has been mounted over it.
    fn is_displaced(&self) -> bool {
        false
    }
    /// What is known to be wrong with its drive or file system. This never blocks.
    fn hazards(&self) -> Vec<Hazard> {
        Vec::new()
    }
    /// Opens a file, making it if need be. It survives a power cut once [`Self::sync`] has made its name durable.
    ///
    /// Syncing a directory need not store its files' inodes. On ext4 without a journal, `e2fsck` clears the name of a file
    /// that was never synced itself. Any empty file is synced, because the run that made it may have been killed first.
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.open_unsynced(name, access)?;
        if file.length()? == 0 {
            file.sync()?;
        }
        Ok(file)
    }
    /// Like [`Self::open`], for a file whose existence proves nothing.
    fn open_unsynced(&self, name: &str, access: Access) -> io::Result<Arc<dyn DiskFile>>;
    /// The names of the files and symbolic links, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Renames a file in one step, replacing any other.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the names durable.
    fn sync(&self) -> io::Result<()>;
    /// How much room there is.
    fn space(&self) -> io::Result<Space>;
}

/// An open file. Nothing written is durable before [`DiskFile::sync`].
pub trait DiskFile: Send + Sync {
    /// Fills `buffer`, unless the file ends first. Returns how much was read.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
    /// Reads whole blocks without a thread. It gives all of them, or nothing: then [`Self::read_at`] must be asked.
    fn try_read(&self, _offset: u64, _length: usize) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(ready(None))
    }
    /// Writes all of `bytes`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Writes all of `parts`, one after another, from where they lie. With [`Access::Direct`], the offset and the whole length
    /// must be multiples of [`BLOCK`], but each part's address and length need only be multiples of [`Self::alignment`].
    fn write_gathered(&self, offset: u64, parts: &[IoSlice<'_>]) -> io::Result<()>;
    /// A power of two from [`SECTOR`] to [`BLOCK`].
    fn alignment(&self) -> usize;
    /// Makes the contents and the length durable. A failure is final: what was lost cannot be known.
    fn sync(&self) -> io::Result<()>;
    /// The length in bytes.
    fn length(&self) -> io::Result<u64>;
    /// Cuts or extends the file.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Gives a range's space back. It then reads as zeros.
    fn punch(&self, range: Range<u64>) -> io::Result<()>;
    /// The space that the file takes.
    fn allocated(&self) -> io::Result<u64>;
    /// Whether a power cut can leave a longer file only with the bytes that made it longer. False if that is not known.
    fn stores_data_before_length(&self) -> bool;
    /// When it was made, in nanoseconds since 1970, if its file system can tell. No tool can give a copy the same time.
    fn born(&self) -> Option<u64>;
}
