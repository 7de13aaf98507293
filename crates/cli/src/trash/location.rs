//! Resolves a path that may no longer exist.
//!
//! Root follows only its own symbolic links. Otherwise a user could plant one, and have root restore the user's file into
//! any directory.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fuse::control::Channel;
use rustix::fs::{CWD, Mode, OFlags, openat};

/// As in Linux.
const LINKS_MAX: u32 = 40;

#[derive(Clone, Default)]
pub struct Location {
    /// The longest part of the path that is a directory. It has no symbolic link in it.
    pub directory: PathBuf,
    /// The names after that.
    pub missing: Vec<OsString>,
}

impl Location {
    /// `follow` is for a symbolic link at the path's last name.
    pub fn of(path: &Path, follow: bool) -> Result<Self> {
        let mut location = Self::default();
        let absolute =
            std::path::absolute(path).context("cannot tell the current directory; give a full path")?;
        location.walk(&absolute, follow, &mut 0).with_context(|| format!("cannot reach {}", shown(path)))?;
        Ok(location)
    }

    fn walk(&mut self, path: &Path, follow_last: bool, links: &mut u32) -> Result<()> {
        let mut components = path.components().peekable();
        while let Some(component) = components.next() {
            match component {
                Component::RootDir => self.directory = "/".into(),
                Component::ParentDir if self.missing.pop().is_none() => drop(self.directory.pop()),
                Component::Normal(name) if !self.missing.is_empty() => self.missing.push(name.into()),
                Component::Normal(name) => {
                    let (next, follow) =
                        (self.directory.join(name), follow_last || components.peek().is_some());
                    match next.symlink_metadata() {
                        Ok(found) if found.is_dir() => self.directory = next,
                        Ok(found) if found.is_symlink() && follow && trusts(found.uid()) => {
                            *links += 1;
                            ensure!(*links <= LINKS_MAX, "too many levels of symbolic links");
                            self.walk(&next.read_link()?, true, links)?;
                        }
                        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                        _ => self.missing.push(name.into()),
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn path(&self) -> PathBuf {
        self.missing.iter().fold(self.directory.clone(), |path, name| path.join(name))
    }

    /// Why the path is no directory.
    pub fn why_missing(&self) -> String {
        let first = self.directory.join(self.missing.first().cloned().unwrap_or_default());
        let cause = match first.symlink_metadata() {
            Ok(found) if found.is_symlink() => "is another user's symbolic link, which root does not follow",
            Ok(_) => "is not a directory",
            Err(_) => "does not exist",
        };
        format!("{} {cause}", shown(&first))
    }
}

fn trusts(owner: u32) -> bool {
    owner == 0 || !rustix::process::geteuid().is_root()
}

/// Opens the channel through a [`Location::directory`]. It fails if a symbolic link has taken the place of any part since.
pub fn open(directory: &Path) -> Result<Channel> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let opened = openat(CWD, "/", flags | OFlags::PATH, Mode::empty()).and_then(|root| {
        let last = directory
            .iter()
            .try_fold(root, |at, name| openat(at, name, flags | OFlags::PATH, Mode::empty()))?;
        openat(last, ".", flags | OFlags::RDONLY, Mode::empty())
    });
    Ok(Channel::through(opened.with_context(|| format!("cannot open {}", shown(directory)))?, directory)?)
}

pub(super) fn shown(path: &Path) -> String {
    fsck::escape(path.as_os_str().as_bytes())
}
