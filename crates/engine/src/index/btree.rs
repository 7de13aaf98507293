//! The tables on disk, as of the last checkpoint: one B-tree in redb, and a summary beside it.
//!
//! It is only a cache: whenever it fails, is missing or is out of date, it is rebuilt from the `row_log`.
//!
//! Every commit is durable. The index is never shut down cleanly: there is one way to open it, and dropping it touches
//! no file. Opening checks redb's whole tree of checksums, because a backup program may have copied parts of the file at
//! different moments. Every page is then sound by itself, but one that redb has reused meanwhile is in the wrong tree.

use std::sync::Arc;

use host::Access;
use redb::{Database, DatabaseError, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};

use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::index::gaps::Gaps;
use crate::index::memtable::Memtable;
use crate::index::pages::{Pages, cut_short};
use crate::index::scan::{Cursor, Direction, Slice, Span, View};
use crate::wal::batch::{Boundary, Identity};
use crate::wal::gc::DeadRanges;

pub(crate) const FILE: &str = "index";
/// A smaller copy, or a rebuilt one, in the making.
pub(crate) const DRAFT: &str = "index.new";

type Raw = &'static [u8];
type IndexRow<'a> = (redb::AccessGuard<'a, Raw>, redb::AccessGuard<'a, Raw>);
/// No table has this number.
const PAST_ALL_KEYS: Raw = &[u8::MAX];
const ROWS: TableDefinition<Raw, Raw> = TableDefinition::new("rows");
const SUMMARY: TableDefinition<(), Raw> = TableDefinition::new("summary");

/// What a checkpoint records besides the rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The rows reflect the log up to here.
    pub boundary: Boundary,
    /// What may not have been swept yet.
    pub dead_ranges: DeadRanges,
    /// The length of all keys and values, and the most that it has been in this file.
    pub row_bytes: u64,
    pub peak_row_bytes: u64,
}

pub(crate) struct Index {
    database: Database,
    pages: Pages,
    directory: Arc<Directory>,
}

impl Drop for Index {
    fn drop(&mut self) {
        self.pages.detach();
    }
}

impl Index {
    /// An empty index in the file [`DRAFT`].
    pub(crate) fn draft(
        directory: &Arc<Directory>,
        identity: Identity,
        cache_bytes: u64,
    ) -> Result<Snapshot> {
        directory.remove(DRAFT)?;
        let pages = Pages::new(directory.clone(), directory.file(DRAFT, Access::Cached)?, identity);
        Self::over(pages, directory, cache_bytes)?.commit(Summary::default(), |_, _| Ok(()))
    }

    pub(crate) fn open(directory: &Arc<Directory>, identity: Identity, cache_bytes: u64) -> Result<Snapshot> {
        // A file that cannot be opened is the operator's business, and no reason to replace it.
        let file = directory.file(FILE, Access::Cached)?;
        directory.remove(DRAFT)?;
        let open = || {
            // Given an empty file, redb would start afresh.
            if file.length()? < 3 * host::BLOCK as u64 {
                return Err(cut_short());
            }
            file.sync().map_err(Error::failed_sync)?;
            let pages = Pages::new(directory.clone(), file, identity);
            pages.check_length()?;
            verify(&pages)?;
            let index = Self::over(pages, directory, cache_bytes)?;
            index.pages.mirror()?;
            index.snapshot()
        };
        open().map_err(|error| directory.blame_index(error))
    }

    fn over(pages: Pages, directory: &Arc<Directory>, cache_bytes: u64) -> Result<Arc<Self>> {
        let database =
            Database::builder().set_cache_size(cache_bytes as usize).create_with_backend(pages.clone());
        Ok(Arc::new(Self { database: database.map_err(translate)?, pages, directory: directory.clone() }))
    }

    fn snapshot(self: &Arc<Self>) -> Result<Snapshot> {
        let read = || -> Result<_, redb::Error> {
            let transaction = self.database.begin_read()?;
            let summary = transaction.open_table(SUMMARY)?;
            let summary = summary.get(())?.and_then(|bytes| postcard::from_bytes(bytes.value()).ok());
            Ok((transaction.open_table(ROWS)?, summary))
        };
        let (rows, summary) = read().map_err(translate)?;
        let summary = summary.ok_or_else(|| Error::Corrupt("the index has no summary".into()))?;
        Ok(Snapshot { rows, summary, index: self.clone(), gaps: Gaps::default() })
    }

    /// Makes `edit`'s changes durable, with the summary as it leaves it.
    fn commit(
        self: &Arc<Self>,
        mut summary: Summary,
        edit: impl FnOnce(&mut redb::Table<Raw, Raw>, &mut Summary) -> Result<(), redb::Error>,
    ) -> Result<Snapshot> {
        let write = || -> Result<(), redb::Error> {
            let mut transaction = self.database.begin_write()?;
            transaction.set_quick_repair(true);
            edit(&mut transaction.open_table(ROWS)?, &mut summary)?;
            summary.peak_row_bytes = summary.peak_row_bytes.max(summary.row_bytes);
            let summary = postcard::to_stdvec(&summary).expect("a summary suits postcard");
            transaction.open_table(SUMMARY)?.insert((), summary.as_slice())?;
            Ok(transaction.commit()?)
        };
        write().map_err(translate)?;
        self.pages.mirror()?;
        self.snapshot()
    }
}

/// Checks every page of the last commit against the checksum that its parent has for it, in one pass.
///
/// redb does that only as the first step of a repair. The other steps read the tree twice more to find the free pages. The
/// commit has a list of those, which has then been checked too, so the repair is abandoned.
fn verify(pages: &Pages) -> Result<()> {
    /// The progress that redb reports once the checksums have passed. If they fail, it reports less or gives an error.
    const VERIFIED: f64 = 0.6;
    let repair = Database::builder()
        .set_cache_size(0)
        .set_check_integrity_on_open(true)
        .set_repair_callback(|repair| {
            if repair.progress() >= VERIFIED {
                repair.abort();
            }
        })
        .create_with_backend(pages.clone());
    match repair {
        Ok(_) | Err(DatabaseError::RepairAborted) => Ok(()),
        Err(error) => Err(translate(error)),
    }
}

fn insert(
    rows: &mut redb::Table<Raw, Raw>,
    summary: &mut Summary,
    key: &[u8],
    value: &[u8],
) -> Result<(), redb::Error> {
    summary.row_bytes += length(key, value);
    summary.row_bytes -= rows.insert(key, value)?.map_or(0, |old| length(key, old.value()));
    Ok(())
}

fn length(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len()) as u64
}

fn translate(error: impl Into<redb::Error>) -> Error {
    match error.into() {
        redb::Error::Io(error) => error.into(),
        redb::Error::Corrupted(problem) => Error::Corrupt(format!("in the index: {problem}")),
        other => std::io::Error::other(other.to_string()).into(),
    }
}

/// The index as one checkpoint left it. Its pages stay as they are while it lives.
pub(crate) struct Snapshot {
    rows: ReadOnlyTable<Raw, Raw>,
    pub summary: Summary,
    index: Arc<Index>,
    gaps: Gaps,
}

impl Snapshot {
    /// The rows with no memtable.
    pub(crate) fn view(&self) -> View<'_> {
        View { memtables: [None, None], index: self }
    }

    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<Slice<'_>>> {
        if self.gaps.covers(key, |_| true) {
            return Ok(None);
        }
        Ok(self.rows.get(key).map_err(|error| self.fail(error))?.map(Slice::Index))
    }

    pub(crate) fn cursor(&self, span: &Span, direction: Direction) -> Cursor<'_> {
        if self.gaps.covers(&span.start, |end| &span.end[..] <= end) {
            return Box::new(std::iter::empty());
        }
        let cursor = match direction {
            Direction::Forward => self.forward_cursor(span),
            Direction::Backward => self
                .rows
                .range(span.start.as_slice()..span.end.as_slice())
                .map(|rows| self.rows_of(rows.rev())),
        };
        cursor.unwrap_or_else(|error| Box::new(std::iter::once(Err(self.fail(error)))))
    }

    /// If the span has no row, this notes the gap from its start to the next row, however far away that is.
    fn forward_cursor(&self, span: &Span) -> Result<Cursor<'_>, redb::StorageError> {
        let mut rows = self.rows.range(span.start.as_slice()..)?;
        let first = rows.next().transpose()?;
        let first_key = first.as_ref().map_or(PAST_ALL_KEYS, |(key, _)| key.value());
        if &span.end[..] <= first_key {
            self.gaps.note(&span.start, first_key);
            return Ok(Box::new(std::iter::empty()));
        }
        let (rows, end) = (first.map(Ok).into_iter().chain(rows), span.end.clone());
        Ok(self.rows_of(rows.take_while(move |row| !matches!(row, Ok((key, _)) if key.value() >= &end[..]))))
    }

    fn rows_of<'a>(
        &'a self,
        rows: impl Iterator<Item = Result<IndexRow<'a>, redb::StorageError>> + 'a,
    ) -> Cursor<'a> {
        Box::new(rows.fuse().map(|row| {
            let (key, value) = row.map_err(|error| self.fail(error))?;
            Ok((Slice::Index(key), Slice::Index(value)))
        }))
    }

    fn fail(&self, error: redb::StorageError) -> Error {
        let directory = &self.index.directory;
        match translate(error) {
            damage @ Error::Corrupt(_) if directory.check().is_ok() => {
                directory.stop(directory.blame_index(damage))
            }
            error => directory.stop(error),
        }
    }

    /// Adds a memtable to the index, of which this must be the latest snapshot.
    pub(crate) fn absorb(
        &self,
        memtable: &Memtable,
        boundary: Boundary,
        dead_ranges: DeadRanges,
    ) -> Result<Self> {
        let summary = Summary { boundary, dead_ranges, ..self.summary };
        self.index.commit(summary, |rows, summary| {
            for (key, value) in memtable.changes() {
                match value {
                    Some(value) => insert(rows, summary, key, value)?,
                    None => summary.row_bytes -= rows.remove(key)?.map_or(0, |old| length(key, old.value())),
                }
            }
            Ok(())
        })
    }

    /// Adds about `bytes` of another index's rows, from `start` on, and takes its place in the log. Returns the key
    /// to go on from, unless those were the last.
    pub(crate) fn copy_from(
        &self,
        source: &Self,
        start: &[u8],
        bytes: u64,
    ) -> Result<(Self, Option<Vec<u8>>)> {
        let Summary { boundary, dead_ranges, .. } = source.summary.clone();
        let (mut copied, mut next) = (0, None);
        let copy =
            self.index.commit(Summary { boundary, dead_ranges, ..self.summary }, |rows, summary| {
                for row in source.rows.range(start..)? {
                    let (key, value) = row?;
                    if copied > bytes {
                        next = Some(key.value().to_vec());
                        break;
                    }
                    copied += length(key.value(), value.value());
                    insert(rows, summary, key.value(), value.value())?;
                }
                Ok(())
            })?;
        Ok((copy, next))
    }

    /// The same rows, read past redb's cache. This must be the latest snapshot, and outlive the result.
    pub(crate) fn uncached(&self) -> Result<Self> {
        Index::over(self.index.pages.read_only(), &self.index.directory, 0)?.snapshot()
    }
}
