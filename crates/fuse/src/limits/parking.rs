//! Nameless local files, for bytes that have no room in memory.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

/// The directory of the nameless files. It is opened before the mount is made, because a reader that parked a write on
/// this mount, or on one that parks its own here, would wait for itself.
pub(crate) struct Parking(Option<OwnedFd>);

impl Parking {
    pub(crate) fn outside(mount_point: &Path) -> Self {
        let open = |directory: &Path| {
            let opened = rustix::fs::open(
                directory,
                OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC,
                Mode::empty(),
            )?;
            if directory.canonicalize()?.starts_with(mount_point)
                || rustix::fs::fstatfs(&opened)?.f_type == libc::FUSE_SUPER_MAGIC
            {
                return Err(io::Error::other("it is under the mount point, or on FUSE"));
            }
            let parking = Self(Some(opened));
            parking.park(&[]).map(|_| parking)
        };
        // /tmp comes last, because it is often in memory.
        let directories = std::env::var_os("TMPDIR").into_iter().chain(["/var/tmp".into(), "/tmp".into()]);
        let usable = directories.map(PathBuf::from).find_map(|directory| {
            let refused =
                |error: &_| tracing::warn!("writes cannot wait in {}: {error}", directory.display());
            open(&directory).inspect_err(refused).ok()
        });
        usable.unwrap_or(Self(None))
    }

    pub(crate) fn exists(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn park(&self, bytes: &[u8]) -> io::Result<File> {
        let directory =
            self.0.as_ref().ok_or(io::Error::other("set TMPDIR to a local directory, and mount again"))?;
        let file = tempfile::tempfile_in(format!("/proc/self/fd/{}", directory.as_raw_fd()))?;
        // Root's mount could otherwise spend the disk's reserve on a user's behalf.
        let disk = rustix::fs::fstatvfs(&file)?;
        if disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < bytes.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all_at(bytes, 0).map(|()| file)
    }
}
