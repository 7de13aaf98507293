//! Keeps all the names of a file in the same limited directories.
//!
//! A file is charged to the directory of one name. If another name lay under other limits, those would not bind its writes, and an
//! unlink, which cannot be refused, would move the charge there. So a link or a rename that would part a file's names across the
//! *edge* of a limited directory gives `EXDEV`, as between the projects of ext4. `mv` then copies.

use std::collections::BTreeSet;

use engine::{Error, Tables};
use protocol::FileId;
use protocol::namespace::{Account, Kind, Refusal};

use super::limits::limited;
use crate::namespace::schema::{INODES, LISTINGS};
use crate::namespace::{Stop, allocation, paths, require, rules, usage};

/// How many entries one [step](TreeSearch::advance) reads.
const STEP: usize = 512;

/// Whether two directories are under different limits.
pub fn lies_between(tables: &Tables, one: FileId, other: FileId) -> Result<bool, Error> {
    let nearest = |directory| {
        Ok::<_, Error>(
            limited(tables, || usage::directories_above(tables, directory))?.first().map(|row| row.account),
        )
    };
    Ok(one != other && nearest(one)? != nearest(other)?)
}

/// For one more name of a file. A limit may have been set when the file had names on both sides already, so any one name will do.
pub fn check_link(tables: &Tables, id: FileId, parent: FileId) -> Result<(), Stop> {
    if !rules::are_adopted(tables)? {
        return Ok(());
    }
    // Until the first count has reached a file, its names are not known.
    let mut has_known_name = false;
    for name in paths::entries_of(tables, id, Default::default()) {
        if !lies_between(tables, name?.0, parent)? {
            return Ok(());
        }
        has_known_name = true;
    }
    Ok(require(!has_known_name, Refusal::LinkAcrossQuota)?)
}

/// For the rename of one name. What lies below a directory is left to a [`TreeSearch`].
pub fn check_move(tables: &Tables, id: FileId, from: FileId, to: FileId) -> Result<(), Stop> {
    let parts =
        rules::are_adopted(tables)? && has_several_names(tables, id)? && lies_between(tables, from, to)?;
    Ok(require(!parts, Refusal::LinkAcrossQuota)?)
}

fn has_several_names(tables: &Tables, id: FileId) -> Result<bool, Error> {
    Ok(tables
        .get(INODES, &id.0)?
        .is_some_and(|it| it.attributes.kind != Kind::Directory && it.attributes.links > 1))
}

/// Goes through a tree that is about to cross an edge. It may have millions of files, so the leader does this in steps, before
/// it proposes the rename.
pub struct TreeSearch {
    top: FileId,
    /// Directories, each with the cookie from which it has yet to be read.
    unread: Vec<(FileId, u64)>,
    /// The files with several names that have been checked.
    linked: BTreeSet<FileId>,
    /// The files whose charges may lack writes.
    pub unmeasured: Vec<FileId>,
}

impl TreeSearch {
    pub fn new(top: FileId) -> Self {
        Self { top, unread: vec![(top, 0)], linked: BTreeSet::new(), unmeasured: Vec::new() }
    }

    /// Returns whether there is more to read. It refuses a file that also has a name outside the tree.
    pub fn advance(&mut self, tables: &Tables) -> Result<bool, Stop> {
        let Some((directory, from)) = self.unread.pop() else { return Ok(false) };
        let mut work = 0;
        for row in tables.range(LISTINGS, (directory.0, from)..=(directory.0, u64::MAX)) {
            let ((_, cookie), entry) = row?;
            if work >= STEP {
                self.unread.push((directory, cookie));
                break;
            }
            work += 1;
            if entry.kind == Kind::Directory {
                self.unread.push((entry.id, 0));
            } else if has_several_names(tables, entry.id)? && self.linked.insert(entry.id) {
                for name in paths::entries_of(tables, entry.id, Default::default()) {
                    let above = usage::directories_above(tables, name?.0)?;
                    require(above.contains(&Account::Directory(self.top)), Refusal::LinkAcrossQuota)?;
                    work += 1;
                }
            }
            self.unmeasured.extend(allocation::is_unmeasured(tables, entry.id)?.then_some(entry.id));
        }
        Ok(true)
    }
}
