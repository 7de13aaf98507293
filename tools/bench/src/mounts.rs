//! The door that unmodified programs use: system calls on mounts.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use client::namespace::Access;

use crate::{Door, OpenFile};

/// The same directory of one file system, as one or more mounts show it. Ranks take them in turn.
pub struct Mounts(pub Vec<PathBuf>);

impl Mounts {
    fn path(&self, rank: usize, path: &str) -> PathBuf {
        self.0[rank % self.0.len()].join(path.trim_start_matches('/'))
    }
}

impl Door for Mounts {
    fn create(&self, rank: usize, path: &str, access: Access) -> io::Result<Box<dyn OpenFile>> {
        let mut options = File::options();
        options.read(access.includes(Access::READ)).write(true).create(true).truncate(false);
        // Another user may be able to put a link there.
        options.custom_flags(libc::O_NOFOLLOW);
        Ok(Box::new(options.open(self.path(rank, path))?))
    }

    fn open(&self, rank: usize, path: &str) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(File::open(self.path(rank, path))?))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.path(0, path))
    }
}

impl OpenFile for File {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < out.len() {
            match self.read_at(&mut out[filled..], offset + filled as u64)? {
                0 => break,
                count => filled += count,
            }
        }
        Ok(filled)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_all()
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }
}
