//! Reads a directory of format 9, and writes nothing.
//!
//! Its tables are in a `btree` and again in a log of `rows`, as of a checkpoint. Later changes are in its `log`. Today's
//! format codes changes, boundaries and dead ranges in the same way, so those types are shared.

mod btree;
mod log;
mod rows;

use std::sync::Arc;

use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::upgrade::format9::btree::Btree;
use crate::upgrade::format9::rows::{Checkpoint, Rows};
use crate::wal::batch::Change;
use crate::wal::ids::Identity;
use crate::wal::replay::Replayed;
use crate::wal::segments::Segments;

enum Tables {
    Btree(Btree),
    Rows(Rows),
}

pub(super) struct Old {
    tables: Tables,
    pub checkpoint: Checkpoint,
    /// Whether `rows` has that checkpoint. If not, the tables may be an old copy.
    pub is_confirmed: bool,
    pub log: Replayed,
    pub segments: Segments,
}

impl Old {
    pub(super) fn open(directory: &Arc<Directory>, identity: Identity) -> Result<Self> {
        let rows = Rows::open(directory, identity)?;
        let in_rows = rows.as_ref().map(|(_, last)| last.boundary.lsn);
        let (tables, checkpoint) = match (Btree::open(directory, identity), rows) {
            (Ok((btree, last)), _) if Some(last.boundary.lsn) >= in_rows => (Tables::Btree(btree), last),
            (Err(error @ Error::Open { .. }), _) | (Err(error), None) => return Err(error),
            (_, Some((rows, last))) => (Tables::Rows(rows), last),
            (Ok(_), None) => unreachable!("any checkpoint is later than none"),
        };
        let segments = Segments::find(directory.clone())?;
        let log =
            log::replay(&segments, identity, checkpoint.boundary, log::last_receipt(directory, identity)?)?;
        Ok(Self { tables, is_confirmed: in_rows == Some(checkpoint.boundary.lsn), checkpoint, log, segments })
    }

    /// Gives changes that lead from no rows to all of them.
    pub(super) fn for_each(&self, mut take: impl FnMut(Change) -> Result<()>) -> Result<()> {
        match &self.tables {
            Tables::Btree(btree) => btree.for_each(&mut take)?,
            Tables::Rows(rows) => rows.for_each(&mut take)?,
        }
        self.log.changes.changes().into_iter().try_for_each(take)
    }
}
