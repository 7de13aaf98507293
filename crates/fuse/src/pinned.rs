//! How every command resolves a path. Root follows only its own symbolic links, and other users follow any.
//!
//! Otherwise a user could replace her directory by a link, and so aim root's `quota set` or `migrate` at someone else's.
//! A path is resolved once, and the command then acts through the descriptor. So a link that comes later changes nothing.

use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, PROC_SUPER_MAGIC, StatxFlags};

use crate::Error;

/// As many as Linux follows in one path.
pub const LINKS_MAX: u32 = 40;

/// What a path has led to, whatever has been renamed since.
pub struct Pinned(File);

impl Pinned {
    /// It follows a symbolic link at the last name too.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let pinned = match rustix::process::geteuid().is_root() {
            true => Self::walk(CWD, path, &mut 0),
            false => Self::at(CWD, path, OFlags::empty()),
        };
        pinned.map_err(|error| Error::Path(path.into(), error))
    }

    /// One name in this directory. A symbolic link is not followed.
    pub fn child(&self, name: &OsStr) -> io::Result<Self> {
        Self::step(&self.0, name.as_ref())
    }

    /// Where it leads, if it is a symbolic link. It fails for one that the caller must not follow.
    pub fn link_target(&self) -> io::Result<Option<PathBuf>> {
        self.is_link_to_follow()?.then(|| self.read_link()).transpose()
    }

    fn is_link_to_follow(&self) -> io::Result<bool> {
        // This asks the file system nothing, because it may be a dead mount that is about to be replaced.
        let (flags, wanted) =
            (AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE | StatxFlags::UID);
        let found = rustix::fs::statx(&self.0, "", flags, wanted)?;
        if FileType::from_raw_mode(found.stx_mode.into()) != FileType::Symlink {
            return Ok(false);
        }
        // In a user namespace, root's files have another owner.
        let is_roots = [0, rustix::fs::stat("/")?.st_uid].contains(&found.stx_uid);
        if !is_roots && rustix::process::geteuid().is_root() {
            let reason = format!(
                "{:?} is another user's symbolic link, which root does not follow",
                self.real_path()?
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        Ok(true)
    }

    fn read_link(&self) -> io::Result<PathBuf> {
        Ok(OsStr::from_bytes(rustix::fs::readlinkat(&self.0, "", Vec::new())?.as_bytes()).into())
    }

    /// A path that leads to it for as long as this value lives, for calls that take no descriptor.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    /// Its absolute path now, with no symbolic link on the way.
    pub fn real_path(&self) -> io::Result<PathBuf> {
        self.path().read_link()
    }

    /// Its attributes.
    pub fn metadata(&self) -> io::Result<Metadata> {
        self.0.metadata()
    }

    fn at(directory: impl AsFd, path: &Path, flags: OFlags) -> io::Result<Self> {
        Ok(Self(
            rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC | flags, Mode::empty())?
                .into(),
        ))
    }

    /// Only an open that asks for a directory sets off an automount.
    fn step(directory: impl AsFd, name: &Path) -> io::Result<Self> {
        match Self::at(&directory, name, OFlags::NOFOLLOW | OFlags::DIRECTORY) {
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => {
                Self::at(directory, name, OFlags::NOFOLLOW)
            }
            opened => opened,
        }
    }

    fn walk(start: std::os::fd::BorrowedFd, path: &Path, links: &mut u32) -> io::Result<Self> {
        let mut reached: Option<Self> = None;
        for name in path.iter().map(Path::new) {
            let directory = reached.as_ref().map_or(start, |it| it.0.as_fd());
            let mut next = Self::step(directory, name)?;
            if next.is_link_to_follow()? {
                *links += 1;
                next = match rustix::fs::fstatfs(&next.0)?.f_type {
                    _ if *links > LINKS_MAX => return Err(rustix::io::Errno::LOOP.into()),
                    // A link such as `/proc/1/root` leads where its text does not.
                    PROC_SUPER_MAGIC => Self::at(directory, name, OFlags::empty())?,
                    _ => Self::walk(directory, &next.read_link()?, links)?,
                };
            }
            reached = Some(next);
        }
        Ok(reached.ok_or(rustix::io::Errno::NOENT)?)
    }
}
