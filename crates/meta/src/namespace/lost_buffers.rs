//! The files that may lack buffered writes. No node may sync one through a read-only descriptor, or rename it over another file.
//!
//! So `sync new && mv new checkpoint` cannot destroy the last good checkpoint after the writer of `new` has died. A file is
//! *doubted* once a lease lapses with a permit to buffer it, or its client [reports](ReportLosses) a loss. An `fsync` tells the service
//! nothing, so a dead node's file is doubted even if all of it was synced. For that reason it can still be moved aside.
//!
//! An `fsync` through a descriptor that is open for writing must succeed, because a database syncs its journal before it plays that
//! back. But a publisher would take that for proof, so the file may then get no new name at all.
//!
//! The doubt ends if the client comes back and has lost nothing. It also ends when a new writer has taken the file over and
//! changes it, because that is how a restarted job or a database recovers. An open is not enough: some publishers open for writing
//! only to sync. Setting the file's `mtime` accepts it as it is.

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::namespace::{LeaseId, Refusal, ReportLosses, ReportReuse, Reuse};
use serde::{Deserialize, Serialize};

use super::{Stop, holds, permits, require, writers};
use crate::rollback::history;

/// By file and lease.
const BY_FILE: Table<(u64, u64), Doubt> = Table::new(211);
/// The same, by lease and file.
const BY_LEASE: Table<(u64, u64), ()> = Table::new(212);

/// What has happened to a file since a lease's writes to it may have been lost.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Doubt {
    /// Whether a new writer has taken it over.
    is_taken_over: bool,
    /// See [`Reuse::Synced`].
    is_synced: bool,
}

/// For a file that is to get a new name, and with that `replaces` another file or does not.
pub fn check_publication(tables: &Tables, file: FileId, replaces: bool) -> Result<(), Stop> {
    for row in tables.range(BY_FILE, (file.0, 0)..=(file.0, u64::MAX)) {
        require(!replaces && !row?.1.is_synced, Refusal::MayLackWrites)?;
    }
    Ok(())
}

pub fn is_doubted(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(tables.range(BY_FILE, (file.0, 0)..=(file.0, u64::MAX)).next().transpose()?.is_some())
}

/// For a lease that is about to lapse. The permits that a restore has brought back may have ended long ago, and do not count.
pub fn note_lapse(tables: &mut Tables, lease: LeaseId) -> Result<(), Error> {
    if holds::exists(tables, lease)? && history::era(tables)?.contains(lease.0) {
        for file in permits::files_of(tables, lease)? {
            doubt(tables, file, lease)?;
        }
    }
    Ok(())
}

/// Without a permit the client can only end doubts, because another may have written the file again.
pub fn report(tables: &mut Tables, ReportLosses { lease, files }: ReportLosses) -> Result<(), Stop> {
    for file in listed_under(tables, BY_LEASE, lease.0)? {
        if !files.contains(&FileId(file)) {
            remove(tables, file, lease.0);
        }
    }
    for file in permits::files_of(tables, lease)?.into_iter().filter(|file| files.contains(file)) {
        doubt(tables, file, lease)?;
    }
    Ok(())
}

/// For a file that a new writer has taken over.
pub fn note_takeover(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    amend(tables, file, |doubt| Doubt { is_taken_over: true, ..doubt })
}

pub fn note_reuse(tables: &mut Tables, ReportReuse(file, reuse): ReportReuse) -> Result<(), Error> {
    match reuse {
        Reuse::Synced => amend(tables, file, |doubt| Doubt { is_synced: true, ..doubt }),
        Reuse::Changed => note_rewrite(tables, file),
    }
}

/// For a file that a client has begun to change. A rank of the job that lost the writes ends no doubt by that.
pub fn note_rewrite(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    for lease in listed_under(tables, BY_FILE, file.0)? {
        if tables.get(BY_FILE, &(file.0, lease))?.is_some_and(|doubt| doubt.is_taken_over) {
            remove(tables, file.0, lease);
        }
    }
    Ok(())
}

/// For a file that has been truncated, or is being buried.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    listed_under(tables, BY_FILE, file.0)?.into_iter().for_each(|lease| remove(tables, file.0, lease));
    Ok(())
}

/// A migration's copy lacks whatever its original does.
pub fn copy_all(tables: &mut Tables, original: FileId, copy: FileId) -> Result<(), Error> {
    listed_under(tables, BY_FILE, original.0)?
        .into_iter()
        .for_each(|lease| add(tables, copy.0, lease, Doubt::default()));
    Ok(())
}

/// For a file that the lease may buffer. A new writer that is already waiting for that buffer has taken the file over.
fn doubt(tables: &mut Tables, file: FileId, lease: LeaseId) -> Result<(), Error> {
    let is_awaited =
        permits::is_exclusive(tables, file)? && writers::has_other_live_writer(tables, file, lease)?;
    add(tables, file.0, lease.0, Doubt { is_taken_over: is_awaited, is_synced: false });
    Ok(())
}

fn listed_under<V: serde::Serialize + serde::de::DeserializeOwned>(
    tables: &Tables,
    table: Table<(u64, u64), V>,
    id: u64,
) -> Result<Vec<u64>, Error> {
    tables.range(table, (id, 0)..=(id, u64::MAX)).map(|row| Ok(row?.0.1)).collect()
}

fn amend(tables: &mut Tables, file: FileId, change: impl Fn(Doubt) -> Doubt) -> Result<(), Error> {
    for (key, doubt) in
        tables.range(BY_FILE, (file.0, 0)..=(file.0, u64::MAX)).collect::<Result<Vec<_>, _>>()?
    {
        tables.put(BY_FILE, &key, &change(doubt));
    }
    Ok(())
}

fn add(tables: &mut Tables, file: u64, lease: u64, doubt: Doubt) {
    tables.put(BY_FILE, &(file, lease), &doubt);
    tables.put(BY_LEASE, &(lease, file), &());
}

fn remove(tables: &mut Tables, file: u64, lease: u64) {
    tables.delete(BY_FILE, &(file, lease));
    tables.delete(BY_LEASE, &(lease, file));
}
