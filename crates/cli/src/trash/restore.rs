//! Restores a file or a tree, a few entries at a time and from the top down.
//!
//! A restored directory keeps the entries that have not come back yet. So after an interruption, restoring that directory
//! finishes the job.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use protocol::FileId;
use protocol::namespace::trash::{
    GetTrash, MAX_BATCH, RestoreTrash, SAME_REMOVAL, TrashEntry, TrashGap, TrashPage,
};
use protocol::namespace::{Answer, Kind, Time};

use crate::trash::location::{self, Location, shown};
use crate::trash::outcome::{Omission, Outcome};
use crate::trash::search::{Search, Version};

pub fn restore(search: &Search, to: Option<&Path>) -> Result<Outcome> {
    let (path, is_directory) = (search.location.path(), search.location.missing.is_empty());
    let outcome = Outcome { path: path.clone(), ..Outcome::default() };
    let mut job = Job { search, outcome, first_deleted: None, expired: Vec::new() };
    if is_directory && to.is_none() {
        if let Some(Version { entry, .. }) = search.versions.last() {
            job.pass_over_replaced(&path, entry)?;
        }
        for (below, directory) in search.live_directories()? {
            job.refill(path.join(below).components().collect(), directory, Origin::Live)?;
        }
        if job.outcome.restored + job.outcome.omissions.len() > 0 {
            return Ok(job.finish());
        }
    }
    let Some(Version { within, entry }) = search.versions.last() else {
        ensure!(
            !is_directory || to.is_none(),
            "{} was not deleted; name what was, or leave out --to",
            shown(&path)
        );
        ensure!(
            search.all()?.is_empty(),
            "all the names under {} are in use; restore a file with --to",
            shown(&path)
        );
        bail!(search.nothing_found());
    };
    let (Location { directory: mut target, missing }, mut id) = match to {
        Some(to) => destination(search, to, &entry.name)?,
        None if is_directory => bail!(refusal(&path, &Omission::NameInUse)),
        None => (search.location.clone(), search.directory),
    };
    let is_outdated = entry.is_superseded && !entry.is_name_in_use && search.wanted.is_none();
    ensure!(!is_outdated, refusal(&path, &Omission::Superseded(entry.id)));
    // The directories on the way come back too, but without their other entries.
    let (replaced, removed) = within.split_at(within.len() + 1 - missing.len());
    if to.is_none() {
        check_privacy(search, replaced)?;
    }
    for (entry, name) in removed.iter().chain([entry]).zip(missing) {
        target.push(&name);
        id = match job.send(id, &[TrashEntry { name: name.as_bytes().into(), ..entry.clone() }])?.remove(0) {
            Ok(id) => id,
            Err(why) => bail!(refusal(&target, &why.into())),
        };
    }
    if entry.kind == Kind::Directory {
        job.refill(target.clone(), id, Origin::Restored)?;
    }
    Ok(Outcome { path: target, ..job.finish() })
}

fn refusal(path: &Path, why: &Omission) -> String {
    format!("cannot restore {}: {why}", shown(path))
}

/// These removed directories, from the outermost on, have guarded an entry. Anyone may have made the live ones that have their paths.
fn check_privacy(search: &Search, replaced: &[TrashEntry]) -> Result<()> {
    for (old, path) in replaced.iter().rev().zip(search.location.directory.ancestors()) {
        ensure!(
            search
                .privacies
                .get(path)
                .zip(old.privacy.as_ref())
                .is_some_and(|(new, old)| new.is_at_least(old)),
            "{} has been replaced by a directory with another owner or wider rights; choose a place with --to",
            shown(path)
        );
    }
    Ok(())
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

/// A directory that has been restored should be whole. From a live one, the caller wants only the caller's own entries back.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Live,
    Restored,
}

struct Job<'a> {
    search: &'a Search,
    outcome: Outcome,
    /// The earliest deletion that has been undone.
    first_deleted: Option<Time>,
    /// What has expired from restored directories. It may have been deleted long before they were.
    expired: Vec<(PathBuf, TrashGap)>,
}

impl Job<'_> {
    /// Restores the newest entry of each name that a live directory has lost, and so on down.
    fn refill(&mut self, path: PathBuf, directory: FileId, origin: Origin) -> Result<()> {
        let mut pending = vec![(path, directory, origin)];
        while let Some((path, directory, origin)) = pending.pop() {
            for batch in self.choose(&path, directory, origin)?.chunks(MAX_BATCH) {
                for (entry, answer) in batch.iter().zip(self.send(directory, batch)?) {
                    let path = path.join(OsStr::from_bytes(&entry.name));
                    match answer {
                        Ok(id) => pending.extend((entry.kind == Kind::Directory).then_some((
                            path,
                            id,
                            Origin::Restored,
                        ))),
                        Err(refusal) => self.omit(&path, refusal.into()),
                    }
                }
            }
        }
        Ok(())
    }

    /// The entries of a directory that are to come back. It takes note of all that the directory will lack then.
    fn choose(&mut self, path: &Path, directory: FileId, origin: Origin) -> Result<Vec<TrashEntry>> {
        let TrashPage { entries, mut withheld, gaps, .. } = self.search.listing(directory, None)?;
        let mut chosen = Vec::new();
        for entry in entries.chunk_by(|one, other| one.name == other.name).filter_map(<[_]>::last) {
            let path = path.join(OsStr::from_bytes(&entry.name));
            if entry.is_name_in_use {
                self.pass_over_replaced(&path, entry)?;
            } else if !entry.is_callers {
                withheld += usize::from(!entry.is_superseded);
                let mut own = self.search.callers_at_or_under(vec![(path, entry.clone())])?;
                own.dedup_by(|(inner, _), (outer, _)| inner.starts_with(outer));
                own.iter().for_each(|(path, _)| self.omit(path, Omission::InOthersDirectory));
            } else if entry.is_superseded {
                self.omit(&path, Omission::Superseded(entry.id));
            } else {
                chosen.push(entry.clone());
            }
        }
        if origin == Origin::Restored && withheld > 0 {
            self.omit(path, Omission::Withheld(withheld));
        }
        for gap in gaps {
            if gap.is_early {
                self.omit(path, Omission::Gone(gap));
            } else if origin == Origin::Restored {
                self.expired.push((path.into(), gap));
            }
        }
        Ok(chosen)
    }

    /// For an entry whose name something else has. Nobody misses an older version, or an empty directory.
    fn pass_over_replaced(&mut self, path: &Path, entry: &TrashEntry) -> Result<()> {
        if !entry.is_superseded {
            let own = self.search.callers_at_or_under(vec![(path.into(), entry.clone())])?;
            if own.iter().any(|(_, it)| it.id != entry.id || it.kind != Kind::Directory) {
                self.omit(path, Omission::NameInUse);
            }
        }
        Ok(())
    }

    fn omit(&mut self, path: &Path, why: Omission) {
        self.outcome.omissions.push((path.into(), why));
    }

    fn send(&mut self, into: FileId, batch: &[TrashEntry]) -> Result<Vec<Answer<FileId>>> {
        let entries = batch.iter().map(|entry| (entry.id, entry.name.clone())).collect();
        let answers = self.search.channel.call(RestoreTrash { top: Default::default(), into, entries })?;
        for (entry, _) in batch.iter().zip(&answers).filter(|(_, answer)| answer.is_ok()) {
            self.outcome.restored += 1;
            self.first_deleted =
                Some(self.first_deleted.map_or(entry.deleted, |first| first.min(entry.deleted)));
        }
        Ok(answers)
    }

    /// A tree expires in the order of its removal. So what has expired was a part of it, if it was deleted just before the rest.
    fn finish(mut self) -> Outcome {
        let first_deleted = self.first_deleted.map(SystemTime::from);
        self.expired.retain(|(_, gap)| Some(SystemTime::from(gap.deleted) + SAME_REMOVAL) >= first_deleted);
        self.outcome
            .omissions
            .extend(self.expired.into_iter().map(|(path, gap)| (path, Omission::Gone(gap))));
        self.outcome
    }
}
