//! The calls that a benchmark makes of a file system. They block, as an application's do.

use std::io;

use client::namespace::Access;

/// A way into a file system. A door may have several entrances, and spreads the ranks over them.
pub trait Door: Sync {
    /// Opens a file for writing, and for reading if `access` says so. Creates it if it is missing.
    fn create(&self, rank: usize, path: &str, access: Access) -> io::Result<Box<dyn OpenFile>>;
    /// Opens a file that exists, for reading.
    fn open(&self, rank: usize, path: &str) -> io::Result<Box<dyn OpenFile>>;
    /// Removes a name. The file lasts while it is open.
    fn remove(&self, path: &str) -> io::Result<()>;
}

/// An open file, which is closed when it is dropped.
pub trait OpenFile {
    /// Writes all of `bytes`.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Fills `out`, unless the file ends first, and returns the count.
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<usize>;
    /// fsync.
    fn sync(&self) -> io::Result<()>;
    /// The file's size.
    fn size(&self) -> io::Result<u64>;
    /// ftruncate.
    fn set_size(&self, size: u64) -> io::Result<()>;
}
