//! The files that a lapsed lease had locked, and on which nobody has been granted a lock since. Its client may
//! [take those locks back](protocol::namespace::RegainLocks) from any leader.
//!
//! A file's row is committed before the lapsed lease's locks are freed, and deleted before the next grant is told to its client.

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::namespace::LeaseId;

use super::{Stop, holds};

/// By file.
const UNWANTED: Table<u64, LeaseId> = Table::new(215);

pub fn note(tables: &mut Tables, lease: LeaseId, files: &[FileId]) -> Result<(), Stop> {
    for &file in files {
        if holds::is_held_by(tables, file, lease)? {
            tables.put(UNWANTED, &file.0, &lease);
        }
    }
    Ok(())
}

pub fn last_holder(tables: &Tables, file: FileId) -> Result<Option<LeaseId>, Error> {
    tables.get(UNWANTED, &file.0)
}

/// For a file that is being locked, or buried.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if last_holder(tables, file)?.is_some() {
        tables.delete(UNWANTED, &file.0);
    }
    Ok(())
}
