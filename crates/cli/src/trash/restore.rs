//! Restores a file or a tree, a few entries at a time and from the top down.
//!
//! A restored directory keeps the entries that have not come back yet. So after an interruption, restoring that directory
//! finishes the job.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use protocol::FileId;
use protocol::namespace::trash::{GetTrash, MAX_BATCH, RestoreTrash, TrashEntry};
use protocol::namespace::{Answer, Kind, Refusal};

use crate::trash::location::{self, Location, shown};
use crate::trash::search::{Search, Version};

#[derive(Default)]
pub struct Outcome {
    pub path: PathBuf,
    pub restored: usize,
    /// How many stay because something else has their names.
    pub taken: usize,
    pub failures: Vec<(PathBuf, Refusal)>,
}

pub fn restore(search: &Search, to: Option<&Path>) -> Result<Outcome> {
    let (path, is_directory) = (search.location.path(), search.location.missing.is_empty());
    let mut job = Job { search, outcome: Outcome { path: path.clone(), ..Outcome::default() } };
    if is_directory && to.is_none() {
        for (below, directory) in search.live_directories()? {
            job.refill(path.join(below), directory)?;
        }
        if job.outcome.restored + job.outcome.failures.len() > 0 {
            return Ok(job.outcome);
        }
    }
    let Some(Version { within, entry }) = search.versions.last() else {
        ensure!(
            job.outcome.taken == 0,
            "all the names under {} are in use; restore a file with --to",
            shown(&path)
        );
        ensure!(
            !is_directory || to.is_none(),
            "{} was not deleted; name what was, or leave out --to",
            shown(&path)
        );
        bail!(search.nothing_found());
    };
    let (Location { directory: mut path, missing }, mut id) = match to {
        Some(to) => destination(search, to, &entry.name)?,
        None if is_directory => bail!(in_use(&path)),
        None => (search.location.clone(), search.directory),
    };
    // The directories on the way come back too, but without their other entries.
    for (entry, name) in within[within.len() + 1 - missing.len()..].iter().chain([entry]).zip(missing) {
        path.push(&name);
        id = match job.send(id, &[TrashEntry { name: name.as_bytes().into(), ..entry.clone() }])?.remove(0) {
            Ok(id) => id,
            Err(Refusal::Exists) => bail!(in_use(&path)),
            Err(refusal) => bail!("cannot restore {}: {refusal}", shown(&path)),
        };
        job.outcome.restored += 1;
    }
    if entry.kind == Kind::Directory {
        job.refill(path.clone(), id)?;
    }
    Ok(Outcome { path, ..job.outcome })
}

fn in_use(path: &Path) -> String {
    format!("{} exists, and a restore overwrites nothing; give another name with --to", shown(path))
}

/// What `--to` names: one name, and the live directory that it is in.
fn destination(search: &Search, to: &Path, name: &[u8]) -> Result<(Location, FileId)> {
    let mut location = Location::of(to, true)?;
    let new_names = usize::from(!to.as_os_str().as_bytes().ends_with(b"/"));
    ensure!(location.missing.len() <= new_names, "{}", location.why_missing());
    if location.missing.is_empty() {
        location.missing.push(OsStr::from_bytes(name).into());
    }
    let is_same_mount = location.directory.metadata()?.dev() == search.location.directory.metadata()?.dev();
    ensure!(is_same_mount, "{} is outside the mount; restore inside it, and then copy", shown(to));
    let id = location::open(&location.directory)?.call(GetTrash::default())?.directory;
    Ok((location, id))
}

struct Job<'a> {
    search: &'a Search,
    outcome: Outcome,
}

impl Job<'_> {
    /// Restores the newest entry of each name that a live directory has lost, and so on down.
    fn refill(&mut self, path: PathBuf, directory: FileId) -> Result<()> {
        let mut pending = vec![(path, directory)];
        while let Some((path, directory)) = pending.pop() {
            let entries = self.search.entries(directory, None)?;
            let newest = entries.chunk_by(|one, other| one.name == other.name).filter_map(<[_]>::last);
            for batch in Vec::from_iter(newest.filter(|entry| entry.is_callers).cloned()).chunks(MAX_BATCH) {
                for (entry, answer) in batch.iter().zip(self.send(directory, batch)?) {
                    let path = path.join(OsStr::from_bytes(&entry.name));
                    self.outcome.restored += usize::from(answer.is_ok());
                    match answer {
                        Ok(id) => pending.extend((entry.kind == Kind::Directory).then_some((path, id))),
                        Err(Refusal::Exists) => self.outcome.taken += 1,
                        Err(refusal) => self.outcome.failures.push((path, refusal)),
                    }
                }
            }
        }
        Ok(())
    }

    fn send(&self, into: FileId, entries: &[TrashEntry]) -> Result<Vec<Answer<FileId>>> {
        let entries = entries.iter().map(|entry| (entry.id, entry.name.clone())).collect();
        Ok(self.search.channel.call(RestoreTrash { top: Default::default(), into, entries })?)
    }
}
