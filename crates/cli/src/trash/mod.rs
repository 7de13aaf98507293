//! `stripeline trash`. It works through a path inside a mount, with the caller's rights and no cluster key.

mod location;
mod outcome;
mod restore;
mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use protocol::namespace::Kind;
use protocol::namespace::trash::{DiscardTrash, GetTrash, MAX_BATCH, SetTrash, TrashEntry, TrashId};
use serde_json::{Value, json};

use crate::accounts::user_name;
use crate::admin::table;
use crate::output::emit;
use crate::trash::location::{Location, shown};
use crate::trash::outcome::{Omission, Outcome, entries};
use crate::trash::search::{Search, keeping};
use crate::values;

const EXAMPLES: &str = "\
Examples:
  stripeline trash set /mnt/scratch/runs --keep 3d
  stripeline trash list /mnt/scratch/runs
  stripeline trash restore /mnt/scratch/runs/7
  stripeline trash restore restart.nc --version 41 --to restart.old";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Trash {
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Keep what is deleted or renamed over anywhere under a directory. For its owner, or root
    Set {
        dir: PathBuf,
        /// How long, unless space runs short first. With 0 it keeps nothing, even under a directory that does. What is in the trash
        /// never gets less time
        #[arg(long, value_name = "TIME", value_parser = values::duration, required_unless_present = "off")]
        keep: Option<Duration>,
        /// Remove the directory's setting. What is in the trash stays for its time
        #[arg(long, conflicts_with = "keep")]
        off: bool,
    },
    /// Show what you can restore at or under a path
    List(Selection),
    /// Bring back the newest version of a file or a tree. It overwrites nothing, and exits with 1 if anything is left out
    Restore {
        #[command(flatten)]
        selection: Selection,
        /// Another name for it, or a directory to put it in, in the same mount
        #[arg(long, value_name = "PATH")]
        to: Option<PathBuf>,
    },
    /// Delete for good what you own in the trash at or under a path
    Empty(Selection),
}

#[derive(clap::Args)]
struct Selection {
    /// Where it was. It need not exist
    path: PathBuf,
    /// Only this version of PATH, as `trash list` numbers them
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Only what was deleted within this time
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    since: Option<Duration>,
}

impl Trash {
    pub fn run(self) -> Result<()> {
        match &self.action {
            Action::Set { dir, keep, .. } => self.set(dir, *keep),
            Action::List(selection) => self.list(&selection.search()?),
            Action::Restore { selection, to } => self.restore(&selection.search()?, to.as_deref()),
            Action::Empty(selection) => self.empty(&selection.search()?),
        }
    }

    fn set(&self, dir: &Path, keep: Option<Duration>) -> Result<()> {
        let location = Location::of(dir, true)?;
        ensure!(location.missing.is_empty(), "{}", location.why_missing());
        let channel = location::open(&location.directory)?;
        channel.call(SetTrash { top: Default::default(), keep })?;
        let (kept, path) = (channel.call(GetTrash::default())?.keep, shown(&location.directory));
        let cause =
            if keep.is_none() && !kept.is_zero() { ", by the setting of a directory above it" } else { "" };
        self.print(
            || json!({"path": path, "keep_seconds": kept.as_secs()}),
            || format!("{path} {}{cause}\n", keeping(kept)),
        )
    }

    fn list(&self, search: &Search) -> Result<()> {
        let entries = search.all()?;
        let time = |entry: &TrashEntry| humantime::format_rfc3339_seconds(entry.deleted.into()).to_string();
        let object = |(path, entry): &(PathBuf, TrashEntry)| {
            json!({
                "path": shown(path),
                "version": entry.id.0,
                "kind": format!("{:?}", entry.kind).to_lowercase(),
                "bytes": entry.size,
                "uid": entry.uid,
                "deleted": time(entry),
                "deleted_by": entry.deleted_by,
            })
        };
        let uids = BTreeSet::from_iter(entries.iter().flat_map(|(_, entry)| [entry.uid, entry.deleted_by]));
        let names = BTreeMap::from_iter(uids.into_iter().map(|uid| (uid, user_name(uid))));
        let row = |(path, entry): &(PathBuf, TrashEntry)| {
            let path = shown(path) + if entry.kind == Kind::Directory { "/" } else { "" };
            let size = entry.size.map_or("-".into(), table::bytes);
            [
                time(entry),
                names[&entry.deleted_by].clone(),
                names[&entry.uid].clone(),
                entry.id.0.to_string(),
                size,
                path,
            ]
        };
        self.print(
            || json!({"keep_seconds": search.keep.as_secs(), "entries": Value::from_iter(entries.iter().map(object))}),
            || match entries.is_empty() {
                true => search.nothing_found() + "\n",
                false => table::table(["DELETED", "BY", "OWNER", "VERSION", "SIZE", "PATH"], 3, entries.iter().map(row)),
            },
        )
    }

    fn restore(&self, search: &Search, to: Option<&Path>) -> Result<()> {
        let Outcome { path, restored, omissions } = restore::restore(search, to)?;
        let failed =
            |(path, why): &(PathBuf, Omission)| json!({"path": shown(path), "error": why.to_string()});
        let taken = omissions.iter().filter(|(_, why)| matches!(why, Omission::NameInUse)).count();
        self.print(
            || {
                let failed = Value::from_iter(omissions.iter().map(failed));
                json!({"path": shown(&path), "restored": restored, "names_in_use": taken, "failed": failed})
            },
            || format!("restored {} at {}\n", entries(restored), shown(&path)),
        )?;
        omissions.iter().for_each(|(path, why)| eprintln!("left out {}: {why}", shown(path)));
        ensure!(omissions.is_empty(), "{} has not come back whole; see above", shown(&path));
        Ok(())
    }

    fn empty(&self, search: &Search) -> Result<()> {
        let mut ids = Vec::from_iter(search.all()?.into_iter().map(|(_, entry)| entry.id));
        // A directory was removed after its entries, and must go after them.
        ids.sort();
        let discard =
            |ids: &[_]| search.channel.call(DiscardTrash { top: Default::default(), entries: ids.into() });
        let deleted = ids.chunks(MAX_BATCH).map(discard).sum::<Result<usize, _>>()?;
        let left = if deleted == ids.len() { 0 } else { search.again()?.all()?.len() };
        let stay = if left == 0 {
            String::new()
        } else {
            format!(
                "; left {} of or for other users, or kept since a recovery until `trash restore`",
                entries(left)
            )
        };
        self.print(
            || json!({"deleted": deleted, "left": left}),
            || format!("deleted {} for good{stay}\n", entries(deleted)),
        )
    }

    fn print(&self, json: impl FnOnce() -> Value, text: impl FnOnce() -> String) -> Result<()> {
        emit(&if self.json { format!("{:#}\n", json()) } else { text() })
    }
}

impl Selection {
    /// A symbolic link at the path is followed only if the trash has nothing of that name, such as an earlier link.
    fn search(&self) -> Result<Search> {
        let since = self.since.map(|time| (SystemTime::now() - time).into());
        let search =
            |follow| Search::new(Location::of(&self.path, follow)?, self.version.map(TrashId), since);
        match search(false) {
            Ok(found) if !found.versions.is_empty() => Ok(found),
            _ if self.path.components().as_path().is_symlink() => search(true),
            other => other,
        }
    }
}
