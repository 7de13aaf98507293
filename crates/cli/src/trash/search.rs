//! Finds what the trash has for a path.
//!
//! The service files entries by directory, and a path may have led through several. After `rm -r run; mkdir run`, the
//! versions of `run/log` are those in the new `run` and those in the removed one.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use fuse::control::Channel;
use humantime::format_duration;
use protocol::FileId;
use protocol::namespace::trash::{FindTrash, GetTrash, ListTrash, Privacy, TrashEntry, TrashId, TrashPage};
use protocol::namespace::{Kind, Time};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::trash::location::{self, Location, shown};

/// One thing that has had the path.
#[derive(Clone)]
pub struct Version {
    /// The removed directories that it lies in, from the outermost on.
    pub within: Vec<TrashEntry>,
    pub entry: TrashEntry,
}

pub struct Search {
    pub location: Location,
    /// It goes through the highest directory of the mount that the caller can read.
    pub channel: Channel,
    /// The id and the setting of the location's directory.
    pub directory: FileId,
    pub keep: Duration,
    /// Of that directory, and of those above it that the caller can read.
    pub privacies: BTreeMap<PathBuf, Privacy>,
    /// From the oldest to the newest.
    pub versions: Vec<Version>,
    pub wanted: Option<TrashId>,
    since: Option<Time>,
}

impl Search {
    pub fn new(location: Location, wanted: Option<TrashId>, since: Option<Time>) -> Result<Self> {
        let mut channel = location::open(&location.directory)?;
        let (setting, mount) = (channel.call(GetTrash::default())?, mount_of(&location.directory)?);
        let mut privacies = BTreeMap::from([(location.directory.clone(), setting.privacy)]);
        // Each name of the path within the mount, from the last on, with the live directory that it is in.
        let (path, mut steps) = (location.path(), Vec::new());
        for (name, parent) in path.iter().rev().zip(path.ancestors().skip(1)) {
            let mut live = None;
            if location.directory.starts_with(parent) {
                if mount_of(parent)? != mount {
                    break;
                }
                if let Ok(higher) = location::open(parent) {
                    let above = higher.call(GetTrash::default())?;
                    privacies.entry(parent.into()).or_insert(above.privacy);
                    (live, channel) = (Some(above.directory), higher);
                }
            }
            steps.push((live, name));
        }
        let (directory, keep) = (setting.directory, setting.keep);
        let mut search =
            Self { location, channel, directory, keep, privacies, versions: Vec::new(), wanted, since };
        for (live, name) in steps.into_iter().rev() {
            search.versions = search.descend(live, name)?;
        }
        search.versions.retain(|version| wanted.is_none_or(|id| id == version.entry.id));
        search.versions.sort_by_key(|version| version.entry.id);
        Ok(search)
    }

    /// The same search, as things are now.
    pub fn again(&self) -> Result<Self> {
        Self::new(self.location.clone(), self.wanted, self.since)
    }

    /// The versions of the next name of the path, given those of the last and its live directory.
    fn descend(&self, live: Option<FileId>, name: &OsStr) -> Result<Vec<Version>> {
        let removed = self.versions.iter().filter(|version| version.entry.kind == Kind::Directory).cloned();
        let removed = removed.map(|Version { within, entry }| (entry.inode, [within, vec![entry]].concat()));
        let mut versions = Vec::new();
        for (directory, within) in removed.chain(live.map(|id| (id, Vec::new()))) {
            let entries = self.entries(directory, Some(name))?;
            versions.extend(entries.into_iter().map(|entry| Version { within: within.clone(), entry }));
        }
        Ok(versions)
    }

    /// A directory's entries, by name and then from the oldest to the newest.
    pub fn entries(&self, directory: FileId, name: Option<&OsStr>) -> Result<Vec<TrashEntry>> {
        Ok(self.listing(directory, name)?.entries)
    }

    /// The same, with what the listing lacks.
    pub fn listing(&self, directory: FileId, name: Option<&OsStr>) -> Result<TrashPage> {
        let (mut whole, mut next) = (TrashPage::default(), Some(Default::default()));
        while let Some(from) = next {
            let name = name.map(|name| name.as_bytes().into());
            let page = self.channel.call(ListTrash { directory, name, from, ..ListTrash::default() })?;
            whole.entries.extend(page.entries.into_iter().filter(|entry| self.since <= Some(entry.deleted)));
            whole.gaps.extend(page.gaps.into_iter().filter(|gap| self.since <= Some(gap.deleted)));
            whole.withheld += page.withheld;
            next = page.next;
        }
        Ok(whole)
    }

    /// If the path is a live directory, those at or below it that have entries, by their paths from there.
    pub fn live_directories(&self) -> Result<Vec<(PathBuf, FileId)>> {
        let (mut found, mut next) =
            (Vec::new(), (self.location.missing.is_empty() && self.wanted.is_none()).then_some(0));
        let channel = location::open(&self.location.directory)?;
        while let Some(from) = next {
            let page = channel.call(FindTrash { from, ..FindTrash::default() })?;
            for (id, path) in page.directories {
                let path = path.context(
                    "the paths of old directories are not known until the count after the upgrade has ended (see \
                     `stripeline usage`); meanwhile, name the deleted file or tree itself",
                )?;
                found.push((OsStr::from_bytes(&path).into(), id));
            }
            next = page.next;
        }
        Ok(found)
    }

    /// Everything of the caller's at or under the path, by path and then from the oldest to the newest.
    pub fn all(&self) -> Result<Vec<(PathBuf, TrashEntry)>> {
        let path = self.location.path();
        let mut pending =
            Vec::from_iter(self.versions.iter().map(|version| (path.clone(), version.entry.clone())));
        for (below, directory) in self.live_directories()? {
            pending.extend(self.inside(&path.join(below), directory)?);
        }
        self.callers_at_or_under(pending)
    }

    fn inside(&self, path: &Path, directory: FileId) -> Result<Vec<(PathBuf, TrashEntry)>> {
        let entries = self.entries(directory, None)?.into_iter();
        Ok(entries.map(|entry| (path.join(OsStr::from_bytes(&entry.name)), entry)).collect())
    }

    /// The same as [`Self::all`], for these entries.
    pub fn callers_at_or_under(
        &self,
        mut pending: Vec<(PathBuf, TrashEntry)>,
    ) -> Result<Vec<(PathBuf, TrashEntry)>> {
        let mut all = Vec::new();
        while let Some((path, entry)) = pending.pop() {
            if entry.kind == Kind::Directory {
                pending.extend(self.inside(&path, entry.inode)?);
            }
            all.extend(entry.is_callers.then_some((path, entry)));
        }
        all.sort_by(|(one, first), (other, second)| (one, first.id).cmp(&(other, second.id)));
        Ok(all)
    }

    pub fn nothing_found(&self) -> String {
        let (path, directory) = (shown(&self.location.path()), shown(&self.location.directory));
        match self.wanted {
            Some(TrashId(number)) => {
                format!("the trash has no version {number} of {path}; see `stripeline trash list`")
            }
            None => format!("the trash has nothing of yours from {path}; {directory} {}", keeping(self.keep)),
        }
    }
}

/// Unlike a device's number, this tells a bind mount from the mount that it lies in.
fn mount_of(path: &Path) -> Result<u64> {
    Ok(statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)?.stx_mnt_id)
}

pub(super) fn keeping(time: Duration) -> String {
    match time.is_zero() {
        true => "keeps no deleted files".into(),
        false => {
            format!("keeps deleted files for {}", format_duration(time).to_string().replace("day", " day"))
        }
    }
}
