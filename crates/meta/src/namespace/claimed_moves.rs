//! Keeps a file with a lost [claim](protocol::claim) from getting a new name, or a checkpoint that lacks writes would replace a sound one.
//!
//! A rename or a link of a file that may have open claims is refused with `Refusal::Claimed`. The client has the claims closed,
//! which fails if one is lost, and asks again. That holds for every client, whether or not it writes behind itself.
//!
//! A writer reports its size only once its claims are closed. So a file has none open if all its writers have reported,
//! except for the mover's own, which the mover has flushed. The usual "write, close, rename" therefore costs no second request.
//!
//! The rename of a directory is refused in the same way if a file below it has such a writer. The client then [lists](list) those
//! files. Each request does a bounded search: of the tree if that is small, and otherwise of a page of all files with such writers.

use std::collections::BTreeSet;

use engine::{Error, Tables};
use protocol::namespace::{ClaimedPage, Kind, LeaseId, ListClaimed, ROOT, Rename, RenameMode};
use protocol::{FileId, Sabotage, sabotaged};

use super::claims::{are_taken, has_unreported_writer, is_in_use, unreported_files};
use super::schema::{INODES, LISTINGS};
use super::{entries, paths, sizes, writers};

/// One search looks at no more entries of a tree than this, and then at no more files with writers.
const SEARCH_MAX: usize = 256;

/// A file or a directory that the rename would move, that may have open claims, and that is not among those whose claims the mover has `closed`.
pub fn first_in_rename(
    tables: &Tables,
    Rename { from, to, mode }: &Rename,
    own: Option<LeaseId>,
    closed: &[FileId],
) -> Result<Option<FileId>, Error> {
    if !is_in_use(tables)? {
        return Ok(None);
    }
    for place in [from].into_iter().chain((*mode == RenameMode::Exchange).then_some(to)) {
        if let Some(file) = entries::id_at(tables, place)?.filter(|file| !closed.contains(file))
            && (may_be_open(tables, file, own)? || may_contain_open(tables, file, own)?)
        {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

/// Whether the file may have open claims that are not those of a live writer under `own` lease.
pub fn may_be_open(tables: &Tables, file: FileId, own: Option<LeaseId>) -> Result<bool, Error> {
    let is_regular =
        || Ok::<_, Error>(tables.get(INODES, &file.0)?.is_some_and(|node| node.layout().is_ok()));
    if !are_taken(tables, file)? || sabotaged(Sabotage::RenameOverClaims) || !is_regular()? {
        return Ok(false);
    }
    Ok(sizes::reported(tables, file)?.is_none() || lacks_a_report(tables, file, own)?)
}

/// The same, by the writers that the service knows of. An unknown size alone is left out, because after a restore every file has one.
fn lacks_a_report(tables: &Tables, file: FileId, own: Option<LeaseId>) -> Result<bool, Error> {
    Ok(are_taken(tables, file)?
        && (has_unreported_writer(tables, file)?
            || writers::has_lapsed_writer(tables, file)?
            || writers::live_leases(tables, file)?.into_iter().any(|lease| Some(lease) != own)))
}

fn may_contain_open(tables: &Tables, top: FileId, own: Option<LeaseId>) -> Result<bool, Error> {
    let is_directory = tables.get(INODES, &top.0)?.is_some_and(|node| node.directory().is_ok());
    let first_page = || list(tables, &ListClaimed { top, from: None, flushed_under: own });
    Ok(is_directory && first_page()? != ClaimedPage::default())
}

pub fn list(tables: &Tables, call: &ListClaimed) -> Result<ClaimedPage, Error> {
    let whole_tree = if call.from.is_none() { files_of_small_tree(tables, call.top)? } else { None };
    let (candidates, next) = match whole_tree {
        Some(files) => (files, None),
        None => written_files_below(tables, call.top, call.from.unwrap_or(FileId(0)))?,
    };
    let mut files = Vec::new();
    for file in candidates {
        files.extend(lacks_a_report(tables, file, call.flushed_under)?.then_some(file));
    }
    Ok(ClaimedPage { files, next })
}

/// `None` if the tree has too many entries.
fn files_of_small_tree(tables: &Tables, top: FileId) -> Result<Option<Vec<FileId>>, Error> {
    let (mut directories, mut files, mut budget) = (vec![top], Vec::new(), 0..SEARCH_MAX);
    while let Some(directory) = directories.pop() {
        for row in tables.range(LISTINGS, (directory.0, 0)..=(directory.0, u64::MAX)) {
            let (Some(_), (_, entry)) = (budget.next(), row?) else { return Ok(None) };
            match entry.kind {
                Kind::Directory => directories.push(entry.id),
                Kind::File => files.push(entry.id),
                _ => {}
            }
        }
    }
    Ok(Some(files))
}

/// Of one page of the files with a live, lapsed or unreported writer, those below `top`. It also returns where the next page begins.
fn written_files_below(
    tables: &Tables,
    top: FileId,
    from: FileId,
) -> Result<(Vec<FileId>, Option<FileId>), Error> {
    let mut written = BTreeSet::from_iter(writers::files(tables, from, SEARCH_MAX + 1)?);
    written.extend(unreported_files(tables, from, SEARCH_MAX + 1)?);
    let (mut written, mut below) = (written.into_iter(), Vec::new());
    for file in written.by_ref().take(SEARCH_MAX) {
        below.extend(lies_below(tables, file, top)?.then_some(file));
    }
    Ok((below, written.next()))
}

/// Only a file's first names are traced.
fn lies_below(tables: &Tables, file: FileId, top: FileId) -> Result<bool, Error> {
    const NAMES_MAX: usize = 16;
    for entry in paths::entries_of(tables, file, Default::default()).take(NAMES_MAX) {
        let (mut directory, _) = entry?;
        while directory != top && directory != ROOT {
            let node = tables.get(INODES, &directory.0)?.filter(|node| !node.attributes.is_trashed());
            directory = node.and_then(|node| node.directory().ok()).map_or(ROOT, |it| it.parent);
        }
        if directory == top {
            return Ok(true);
        }
    }
    Ok(false)
}
