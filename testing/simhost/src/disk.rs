//! A process's handles on its machine's disk. They stop working the moment that it dies.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use host::{Access, BLOCK, Disk, DiskFile, Space};
use parking_lot::MutexGuard;

use crate::drive::{Drive, Inode};
use crate::process::Process;

/// Held by whoever has a directory open.
pub(crate) struct Lock(Arc<Process>);

pub(crate) fn open(process: Arc<Process>, path: &Path) -> io::Result<Arc<dyn Disk>> {
    let lock = Arc::new(Lock(process.clone()));
    let locks = &mut process.inspect_disk()?.locks;
    if locks.get(path).and_then(Weak::upgrade).is_some_and(|holder| holder.0.is_alive()) {
        return Err(io::ErrorKind::WouldBlock.into());
    }
    locks.insert(path.to_owned(), Arc::downgrade(&lock));
    Ok(Arc::new(Directory { process: process.clone(), path: path.to_owned(), _lock: lock }))
}

impl Process {
    fn inspect_disk(&self) -> io::Result<MutexGuard<'_, Drive>> {
        if self.is_alive() { Ok(self.node.drive()) } else { Err(io::Error::other("the process is dead")) }
    }

    fn change_disk(&self) -> io::Result<MutexGuard<'_, Drive>> {
        if self.is_alive() {
            self.node.burn_fuse();
        }
        self.inspect_disk()
    }
}

struct Directory {
    process: Arc<Process>,
    path: PathBuf,
    _lock: Arc<Lock>,
}

impl Disk for Directory {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        open(self.process.clone(), &self.path.join(name))
    }

    fn open_unsynced(&self, name: &str, access: Access) -> io::Result<Arc<dyn DiskFile>> {
        let mut drive = self.process.change_disk()?;
        if let Some(code) = drive.open_error {
            return Err(io::Error::from_raw_os_error(code));
        }
        let inode = drive.open(&self.path, name);
        Ok(Arc::new(OpenFile { process: self.process.clone(), inode, access }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.process.inspect_disk()?.list(&self.path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.process.change_disk()?.rename(&self.path, from, Some(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.process.change_disk()?.rename(&self.path, name, None)
    }

    fn sync(&self) -> io::Result<()> {
        self.process.change_disk()?.sync_names(&self.path)
    }

    fn space(&self) -> io::Result<Space> {
        let drive = self.process.inspect_disk()?;
        Ok(Space { total: drive.capacity, free: drive.capacity.saturating_sub(drive.used()) })
    }
}

struct OpenFile {
    process: Arc<Process>,
    inode: Inode,
    access: Access,
}

impl OpenFile {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let is_ordered = self.stores_data_before_length();
        self.process.node.book_disk(bytes.len());
        let mut drive = self.process.change_disk()?;
        drive.file(self.inode).is_ordered = is_ordered;
        drive.write(self.inode, offset, bytes)
    }

    fn assert_aligned(&self, offset: u64, buffer: &[u8]) {
        let aligned = (offset as usize | buffer.len() | buffer.as_ptr().addr()).is_multiple_of(BLOCK);
        assert!(self.access == Access::Cached || buffer.is_empty() || aligned, "direct I/O is not aligned");
    }
}

impl DiskFile for OpenFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.assert_aligned(offset, buffer);
        self.process.node.book_disk(buffer.len());
        self.process.inspect_disk()?.read(self.inode, offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.assert_aligned(offset, bytes);
        self.write(offset, bytes)
    }

    /// The parts are joined, so a power cut tears them as it does any other write.
    fn write_gathered(&self, offset: u64, parts: &[io::IoSlice<'_>]) -> io::Result<()> {
        let bytes = Vec::from_iter(parts.iter().map(|part| &**part)).concat();
        let is_aligned = (offset as usize | bytes.len()).is_multiple_of(BLOCK)
            && parts.iter().all(|part| (part.as_ptr().addr() | part.len()).is_multiple_of(self.alignment()));
        assert!(self.access == Access::Cached || is_aligned, "direct I/O is not aligned");
        self.write(offset, &bytes)
    }

    fn alignment(&self) -> usize {
        host::SECTOR
    }

    fn sync(&self) -> io::Result<()> {
        self.process.change_disk()?.sync(self.inode)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.process.inspect_disk()?.file(self.inode).length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.process.change_disk()?.file(self.inode).set_length(length);
        Ok(())
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.process.change_disk()?.file(self.inode).punch(range);
        Ok(())
    }

    fn stores_data_before_length(&self) -> bool {
        self.access == Access::Direct && self.process.node.drive().is_ordered
    }

    fn born(&self) -> Option<u64> {
        Some(self.process.inspect_disk().ok()?.file(self.inode).born)
    }

    fn allocated(&self) -> io::Result<u64> {
        Ok(self.process.inspect_disk()?.file(self.inode).allocated())
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.process.node.drive().close(self.inode);
    }
}
