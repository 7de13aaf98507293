//! Copies an index that has shrunk into a smaller file. redb's own compaction would shut out readers.
//!
//! The copy is made a piece at a time, between checkpoints, so writers never wait for all of it. Each checkpoint
//! goes into the draft too. So whatever the draft holds is current, and it lacks only rows that have yet to be copied.

use std::sync::Arc;

use crate::error::{Error, Result};
use crate::index::btree;
use crate::index::btree::{Index, Snapshot};
use crate::index::memtable::Memtable;
use crate::state::Shared;

/// The index is copied afresh once its rows have shrunk to this fraction of their peak.
const SHRINKAGE: u64 = 4;

/// A copy in the making.
pub(crate) struct Draft {
    rows: Snapshot,
    /// The key to go on from.
    next: Vec<u8>,
}

/// Begins a draft if that is worth while, or takes one a step further. `memtable` is what the index has just absorbed.
pub(crate) fn step(shared: &Shared, draft: Option<Draft>, memtable: &Memtable) -> Result<Option<Draft>> {
    let index = shared.state.lock().index.clone();
    let draft = match draft {
        Some(draft) => draft.absorb(memtable),
        None if is_worth_copying(shared, &index) => Draft::begin(shared),
        None => return Ok(None),
    };
    let piece = shared.options.memtable_bytes;
    match draft.and_then(|draft| draft.rows.copy_from(&index, &draft.next, piece)) {
        Ok((rows, Some(next))) => Ok(Some(Draft { rows, next })),
        Ok((rows, None)) => install(shared, rows).map(|()| None),
        Err(Error::Full) => {
            tracing::info!("no room to copy the index into a smaller file");
            shared.directory.remove(btree::DRAFT).map(|()| None)
        }
        Err(error) => Err(error),
    }
}

impl Draft {
    fn begin(shared: &Shared) -> Result<Self> {
        let rows = Index::draft(&shared.directory, shared.identity, shared.options.cache_bytes)?;
        Ok(Self { rows, next: Vec::new() })
    }

    fn absorb(self, memtable: &Memtable) -> Result<Self> {
        Ok(Self { rows: self.rows.absorb(memtable, Default::default(), Default::default())?, ..self })
    }
}

fn is_worth_copying(shared: &Shared, index: &Snapshot) -> bool {
    let (rows, peak) = (index.summary.row_bytes, index.summary.peak_row_bytes);
    // An index that has filled its disk can never be matched in free space, so this goes by the size of the copy.
    let has_room = shared.directory.room() > SHRINKAGE * rows;
    has_room && peak > SHRINKAGE * rows && peak > shared.options.memtable_bytes / 8
}

fn install(shared: &Shared, copy: Snapshot) -> Result<()> {
    shared.directory.rename(btree::DRAFT, btree::FILE)?;
    shared.directory.sync()?;
    let _closed_after_the_lock = std::mem::replace(&mut shared.state.lock().index, Arc::new(copy));
    Ok(())
}
