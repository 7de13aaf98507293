//! Resolves a path that may no longer exist.
//!
//! Like any [path](fuse::pinned), it leads root through no other user's symbolic link. Such a link counts as a missing name.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fuse::control::Channel;
use fuse::pinned::{LINKS_MAX, Pinned};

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
                    let follow = follow_last || components.peek().is_some();
                    match Pinned::open(&self.directory)?.child(name) {
                        Ok(found) if found.metadata()?.is_dir() => self.directory.push(name),
                        Ok(found) => match found.link_target() {
                            Ok(Some(target)) if follow => {
                                *links += 1;
                                ensure!(*links <= LINKS_MAX, "too many levels of symbolic links");
                                self.walk(&target, true, links)?;
                            }
                            _ => self.missing.push(name.into()),
                        },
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

/// Opens the channel through a [`Location::directory`].
pub fn open(directory: &Path) -> Result<Channel> {
    let channel = Channel::open(directory)?;
    ensure!(!channel.stands_for_file(), "{} is no longer a directory", shown(directory));
    Ok(channel)
}

pub(super) fn shown(path: &Path) -> String {
    fsck::escape(path.as_os_str().as_bytes())
}
