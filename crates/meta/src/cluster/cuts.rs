//! Truncates, from their commit until they are complete in every group of their file.
//!
//! A file has at most one cut in flight. Truncates that arrive meanwhile merge into the next, so
//! generations become complete one by one, and 512 ranks that each open with `O_TRUNC` cost two or three.

use layout::{GroupId, Layout};
use protocol::{Cut, FileId, Generation};
use serde::{Deserialize, Serialize};
use vault::{Error, Tables};

use super::tables::{CUTS, GENERATIONS};

/// A file's undelivered truncates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingCut {
    pub groups: Vec<GroupId>,
    /// It may have been sent, so it never changes.
    pub cut: Cut,
    next: Option<Cut>,
}

impl PendingCut {
    fn newest(&self) -> Generation {
        self.next.unwrap_or(self.cut).generation
    }
}

/// The generation of a file's newest complete cut.
pub fn generation(tables: &Tables, file: FileId) -> Result<Generation, Error> {
    Ok(tables.get(GENERATIONS, &file.0)?.unwrap_or_default())
}

/// Commits a truncate, and gives the generation to pass to [`Service::await_cut`](super::Service::await_cut).
pub fn truncate(tables: &mut Tables, file: FileId, layout: &Layout, size: u64) -> Result<Generation, Error> {
    let base = crate::history::era(tables)?.base_generation();
    let pending = match tables.get(CUTS, &file.0)? {
        None => {
            let cut = Cut { generation: generation(tables, file)?.max(base).next(), from: size, size };
            PendingCut { groups: layout.groups.clone(), cut, next: None }
        }
        Some(pending) => {
            // A queued cut of an earlier era came from a backup. It was either completed before the restore or never
            // acknowledged. Merging it into a new generation would cut off everything written since.
            let queued = pending.next.filter(|next| next.generation > base);
            let from = queued.map_or(size, |next| next.from.min(size));
            PendingCut {
                next: Some(Cut { generation: pending.cut.generation.max(base).next(), from, size }),
                ..pending
            }
        }
    };
    tables.put(CUTS, &file.0, &pending);
    Ok(pending.newest())
}

/// The generation of a file's newest cut, unless that is complete.
pub fn pending(tables: &Tables, file: FileId) -> Result<Option<Generation>, Error> {
    Ok(tables.get(CUTS, &file.0)?.map(|pending| pending.newest()))
}

/// Whether a generation that [`truncate`] gave is complete, or its file is buried.
pub fn is_over(tables: &Tables, file: FileId, generation: Generation) -> Result<bool, Error> {
    Ok(tables.get(CUTS, &file.0)?.is_none_or(|pending| pending.cut.generation > generation))
}

/// Notes that cuts are complete, which lets the next ones start.
pub fn complete(tables: &mut Tables, delivered: &[(FileId, Generation)]) -> Result<(), Error> {
    for (file, generation) in delivered {
        let in_flight = tables.get(CUTS, &file.0)?.filter(|pending| pending.cut.generation == *generation);
        let Some(PendingCut { groups, next, .. }) = in_flight else { continue };
        tables.put(GENERATIONS, &file.0, generation);
        match next {
            Some(cut) => tables.put(CUTS, &file.0, &PendingCut { groups, cut, next: None }),
            None => tables.delete(CUTS, &file.0),
        }
    }
    Ok(())
}

/// Drops all that is kept about a file's truncates.
pub fn forget(tables: &mut Tables, file: FileId) {
    tables.delete(CUTS, &file.0);
    tables.delete(GENERATIONS, &file.0);
}
