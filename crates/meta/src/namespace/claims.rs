//! What the service knows of write-behind. [Claims](protocol::claim) themselves are only on the storage servers.

use engine::{Error, Table, Tables};
use protocol::FileId;

/// It has a row once any client has said that it writes behind. Until then no file has claims.
const IS_IN_USE: Table<(), ()> = Table::new(204);
/// The files whose writes are never buffered under claims: see [`protocol::namespace::Contents::takes_claims`].
const SYNCHRONOUS: Table<u64, ()> = Table::new(205);
/// The files on which a live client has given up claims that it could not close.
const ABANDONED: Table<u64, ()> = Table::new(206);
/// The files of which a writer has ended with no report, and so perhaps with open claims, since they were last emptied. An unknown
/// size shows that too, but only until the next truncate, and such files cannot be listed.
const UNREPORTED: Table<u64, ()> = Table::new(207);

pub fn is_in_use(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(IS_IN_USE, &())?.is_some())
}

pub fn note_use(tables: &mut Tables) {
    tables.put(IS_IN_USE, &(), &());
}

/// Whether a file with these settings is buffered under permits. One that is [disjoint](protocol::namespace::Striping::disjoint) is
/// written behind instead. That goes by a row which no earlier format has, so that their logs are applied as they were.
pub fn is_buffered(tables: &Tables, buffered: bool, disjoint: bool) -> Result<bool, Error> {
    Ok(buffered && !(disjoint && is_in_use(tables)?))
}

pub fn are_taken(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(is_in_use(tables)? && !is_synchronous(tables, file)?)
}

/// Whether a writer has [reported](protocol::namespace::ReportLostClaims) lost claims since the file was last fenced.
pub fn has_abandoned(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(tables.get(ABANDONED, &file.0)?.is_some())
}

/// The file must exist.
pub fn note_abandoned(tables: &mut Tables, file: FileId) {
    tables.put(ABANDONED, &file.0, &());
}

/// For a file that is being fenced or buried.
pub fn forget_abandoned(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if has_abandoned(tables, file)? {
        tables.delete(ABANDONED, &file.0);
    }
    Ok(())
}

pub fn has_unreported_writer(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(tables.get(UNREPORTED, &file.0)?.is_some())
}

/// For a truncate to this size. A burial counts as one to nothing.
pub fn note_cut(tables: &mut Tables, file: FileId, size: u64, have_all_reported: bool) -> Result<(), Error> {
    if size == 0 && has_unreported_writer(tables, file)? {
        tables.delete(UNREPORTED, &file.0);
    } else if size > 0 && !have_all_reported {
        note_unreported_writer(tables, file)?;
    }
    Ok(())
}

/// The file must exist.
pub fn note_unreported_writer(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if are_taken(tables, file)? {
        tables.put(UNREPORTED, &file.0, &());
    }
    Ok(())
}

/// A page of the files that [have an unreported writer](has_unreported_writer).
pub fn unreported_files(tables: &Tables, from: FileId, limit: usize) -> Result<Vec<FileId>, Error> {
    tables.range(UNREPORTED, from.0..).take(limit).map(|row| Ok(FileId(row?.0))).collect()
}

pub fn is_synchronous(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(tables.get(SYNCHRONOUS, &file.0)?.is_some())
}

/// For a new file, a migration's copy, or a file that is being buried.
pub fn set_synchronous(tables: &mut Tables, file: FileId, wanted: bool) -> Result<(), Error> {
    match (is_synchronous(tables, file)?, wanted) {
        (false, true) => tables.put(SYNCHRONOUS, &file.0, &()),
        (true, false) => tables.delete(SYNCHRONOUS, &file.0),
        _ => {}
    }
    Ok(())
}
