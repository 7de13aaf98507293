//! Refuses a directory that another user could tamper with.
//!
//! Whoever controls any step of a path can put links below it, or swap it for another while it is in use. So every
//! step is checked, the links on the way included. Steps that do not exist yet are passed over.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::process::{getegid, geteuid};

use crate::{Error, Result, at};

/// As many as Linux follows in one path.
const LINKS_MAX: usize = 40;
const STICKY: u32 = 0o1000;

const FOREIGN: &str = "belongs to another user, who could redirect what is written below it; \
                       run this as that user, or choose another directory";
const OPEN: &str = "can be written by other users, who could redirect what is written below it; \
                    run `chmod go-w` on it, or choose another directory";

type Step = (PathBuf, Metadata);

/// Fails if a step of the path belongs to anyone but root and the caller.
pub fn check_owners(path: &Path) -> Result<()> {
    refuse_foreign(steps(path)?.0)
}

/// Opens a directory, which may be anyone's, unless the way to it has another user's link. The path that comes with it
/// leads to that directory for as long as it is open, whatever is renamed meanwhile.
pub fn pin_directory(path: &Path) -> Result<(File, PathBuf)> {
    let (steps, end) = steps(path)?;
    refuse_foreign(steps.into_iter().filter(|(_, step)| step.is_symlink()))?;
    let directory = File::open(path).map_err(at(path))?;
    let pinned = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
    if fs::read_link(&pinned).map_err(at(&pinned))? != end {
        return Err(Error::Directory(path.into(), "was moved while it was being opened"));
    }
    Ok((directory, pinned))
}

fn refuse_foreign(steps: impl IntoIterator<Item = Step>) -> Result<()> {
    // In a user namespace, root's files have another owner.
    let trusted = [0, geteuid().as_raw(), fs::metadata("/").map_err(at("/"))?.uid()];
    let foreign = steps.into_iter().find(|(_, step)| !trusted.contains(&step.uid()));
    foreign.map_or(Ok(()), |(step, _)| Err(Error::Directory(step, FOREIGN)))
}

/// As [`check_owners`], and also fails if others may rename a step, or what the caller has in the directory.
pub fn check_guarded(path: &Path) -> Result<()> {
    check_modes(path, None)
}

/// Also fails if others may write in the directory itself.
pub fn check_private(path: &Path) -> Result<()> {
    check_modes(path, path.canonicalize().ok())
}

/// Others may write in a sticky directory, unless it is `private`.
fn check_modes(path: &Path, private: Option<PathBuf>) -> Result<()> {
    check_owners(path)?;
    let is_open = |(name, step): &Step| {
        // Many systems give each user a group of their own, with their number, and let it write.
        let is_own_group = step.gid() == getegid().as_raw() && step.gid() == geteuid().as_raw();
        let others = if is_own_group { 0o002 } else { 0o022 };
        let is_guarded = step.mode() & STICKY != 0 && Some(name) != private.as_ref();
        step.is_dir() && step.mode() & others != 0 && !is_guarded
    };
    steps(path)?.0.into_iter().find(is_open).map_or(Ok(()), |(step, _)| Err(Error::Directory(step, OPEN)))
}

/// Each directory and link that the kernel passes on its way to `path`, and where that way ends.
fn steps(path: &Path) -> Result<(Vec<Step>, PathBuf)> {
    let reversed = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let mut ahead = reversed(&std::path::absolute(path).map_err(at(path))?);
    let (mut here, mut steps, mut links) = (PathBuf::new(), Vec::new(), 0);
    while let Some(name) = ahead.pop() {
        match name.to_str() {
            Some("..") => _ = here.pop(),
            Some(".") => {}
            _ => here.push(name),
        }
        let step = match fs::symlink_metadata(&here) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            step => step.map_err(at(&here))?,
        };
        let is_link = step.is_symlink();
        steps.push((here.clone(), step));
        if is_link {
            links += 1;
            if links > LINKS_MAX {
                return Err(Error::Directory(path.into(), "has too many symbolic links"));
            }
            ahead.extend(reversed(&fs::read_link(&here).map_err(at(&here))?));
            here.pop();
        }
    }
    Ok((steps, here))
}
