//! Migrates an engine from format 9, in place, as it opens.
//!
//! | step | the `format` files then say | after a crash |
//! |---|---|---|
//! | 1. Read the old tables and log under the old format's rules (`format9`). | 9 | Either build can open it. |
//! | 2. Convert every row without storing it, and add up the room. Any refusal comes here. | 9 | The same. |
//! | 3. Write the rows to a new index, under the names of the old format's drafts. | 9 | The same. Either deletes the drafts. |
//! | 4. Shut old builds out. | today's, with an index of 9 | It starts again at step 1. |
//! | 5. Rename the new index's files over the old ones. | the same | One renamed file is enough to go on. |
//! | 6. Say that it is done. | today's | It is done. |
//!
//! Blobs are never touched, and the log goes on in a new segment. The engine does not know what its rows mean, so its owner
//! supplies a [`Step`].

mod format9;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use host::Access;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::disk::directory::{Directory, INDEX_SUSPECT, Stage};
use crate::disk::format;
use crate::error::{Error, Result};
use crate::index::memtable::Memtable;
use crate::index::mirror::{FILES, Header};
use crate::index::node::weigh;
use crate::index::writer::{IndexWriter, remove_drafts};
use crate::upgrade::format9::Old;
use crate::wal::batch::Change;
use crate::wal::dead_ranges::DeadRanges;
use crate::wal::ids::{Boundary, Identity};
use crate::wal::salvage::{OnLoss, set_rest_aside, write_repair};
use crate::{DISK_VERSION, Options, PREVIOUS_DISK_VERSION};

pub use crate::error::Unconvertible;
pub use crate::options::{Convert, Progress, Step, Upgrade};

/// The room that a migration needs even with no rows: for the `format` files, the index's root, a commit and a checkpoint.
const FIXED_ROOM: u64 = 128 << 10;
/// The new index has two files, whose pages may be half full.
const ROOM_PER_WEIGHT: u64 = 4;
/// How often progress is reported.
const REPORT_PERIOD: Duration = Duration::from_secs(1);

/// The conversion for a table that no longer exists.
pub const DROP: Convert = |_| Ok(None);

/// Converts one row of any table, for rows that are kept outside the tables, as in a backup.
pub fn convert(step: Step, table: u8, value: &[u8]) -> Result<Option<Vec<u8>>> {
    match step.iter().find(|(number, _)| *number == table) {
        Some((_, convert)) => convert(value).map_err(|cause| Error::Unconvertible { table, cause }),
        None => Ok(Some(value.to_vec())),
    }
}

/// All the steps, unless the engine is up to date.
pub(crate) fn run(
    directory: &Arc<Directory>,
    identity: Identity,
    options: &Options,
    on_loss: OnLoss,
    report: &Report,
) -> Result<()> {
    let Some(step) = pending(directory, options)? else { return Ok(()) };
    if !has_new_index(directory, identity)? {
        let mut old = Old::open(directory, identity)?;
        let end = old.log.end.next;
        let is_next_lost = old.log.is_loss_accepted(on_loss, old.is_confirmed)?;
        remove_drafts(directory)?;
        let total = rehearse(directory, &old, step, options, report)?;
        let index = match write_index(
            IndexWriter::draft(directory, identity, options)?,
            &old,
            step,
            options,
            report,
            total,
        ) {
            Err(error) => return remove_drafts(directory).and(Err(error)),
            index => index?,
        };
        old.log.repair.take().map_or(Ok(()), |repair| write_repair(directory, &old.segments, repair))?;
        if is_next_lost {
            set_rest_aside(directory, &old.segments, end)?;
        }
        old.segments.sync_last(end.segment)?;
        old.segments.create(end.segment.next())?;
        format::set_stage(directory, identity, Stage::Rewriting)?;
        directory.remove(INDEX_SUSPECT)?;
        index.install()?;
    }
    format::set_stage(directory, identity, Stage::Current)?;
    tracing::info!(rare = Cue::Migrated.text(), dir = %report.path.display(), "migrated to format {DISK_VERSION}");
    Ok(())
}

/// Steps 1 and 2 alone.
pub(crate) fn check(directory: &Arc<Directory>, options: &Options, report: &Report) -> Result<()> {
    if let Some(identity) = format::identify(directory)?
        && let Some(step) = pending(directory, options)?
        && !has_new_index(directory, identity)?
    {
        remove_drafts(directory)?;
        rehearse(directory, &Old::open(directory, identity)?, step, options, report)?;
    }
    Ok(())
}

fn pending(directory: &Directory, options: &Options) -> Result<Option<Step>> {
    match &options.upgrade {
        _ if *directory.stage.lock() == Stage::Current => Ok(None),
        Some(upgrade) => Ok(Some(upgrade.step)),
        None => Err(Error::OtherFormat { found: PREVIOUS_DISK_VERSION }),
    }
}

/// So no row is converted twice, even if someone puts an old `format` file back.
fn has_new_index(directory: &Directory, identity: Identity) -> Result<bool> {
    for name in FILES {
        if directory.has(name)?
            && Header::read(&*directory.file(name, Access::Cached)?, name, identity)?.0.is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Like [`Old::for_each`], with today's values.
fn for_each_converted(old: &Old, step: Step, mut take: impl FnMut(Change) -> Result<()>) -> Result<()> {
    old.for_each(|(key, value)| {
        let table = key.first().copied().unwrap_or_default();
        take((key, value.map(|value| convert(step, table, value)).transpose()?.flatten().as_deref()))
    })
}

/// Returns how many rows there are to rewrite, if all of them can be.
fn rehearse(directory: &Directory, old: &Old, step: Step, options: &Options, report: &Report) -> Result<u64> {
    let (mut rows, mut needed) = (0, FIXED_ROOM);
    let [mut coded, mut last_key, mut last_value] = [(); 3].map(|()| Vec::new());
    for_each_converted(old, step, |(key, value)| {
        if let Some(value) = value {
            coded.clear();
            needed += ROOM_PER_WEIGHT * u64::from(weigh(&mut coded, (&last_key, &last_value), (key, value)));
            key.clone_into(&mut last_key);
            value.clone_into(&mut last_value);
        }
        rows += 1;
        report.say(format_args!("{rows} rows are checked"));
        Ok(())
    })?;
    directory.measure();
    let room =
        directory.space().free + directory.measure_ballast()?.saturating_sub(options.log_ballast_bytes());
    if needed > room { Err(Error::NoRoomToMigrate { needed, room }) } else { Ok(rows) }
}

fn write_index(
    mut index: IndexWriter,
    old: &Old,
    step: Step,
    options: &Options,
    report: &Report,
    total: u64,
) -> Result<IndexWriter> {
    let (mut piece, mut done) = (Memtable::default(), 0);
    for_each_converted(old, step, |change| {
        if piece.bytes() >= options.memtable_bytes {
            index.commit(&std::mem::take(&mut piece), Boundary::default(), DeadRanges::default())?;
            report.say(format_args!("{done} of {total} rows are rewritten"));
        }
        piece.apply(change);
        done += 1;
        Ok(())
    })?;
    let (start, end) = (old.checkpoint.boundary.next, old.log.end);
    let after_log = end.next.segment.next().at(0);
    let unswept = DeadRanges::left_by(&old.log.changes, start..after_log, &old.segments)?;
    index.commit(&piece, Boundary { next: after_log, ..end }, unswept.with(&old.checkpoint.dead_ranges))?;
    Ok(index)
}

/// Tells the log and the owner how far a migration is, for as long as this lives.
pub(crate) struct Report {
    progress: Option<watch::Sender<Progress>>,
    pub path: PathBuf,
    last: Mutex<Option<Instant>>,
}

impl Report {
    pub(crate) fn new(options: &Options, path: &Path) -> Self {
        let progress = options.upgrade.as_ref().map(|upgrade| upgrade.progress.clone());
        Self { progress, path: path.to_owned(), last: Mutex::default() }
    }

    pub(crate) fn say(&self, news: std::fmt::Arguments) {
        let mut last = self.last.lock();
        if let Some(progress) =
            self.progress.as_ref().filter(|_| last.is_none_or(|it| it.elapsed() >= REPORT_PERIOD))
        {
            *last = Some(Instant::now());
            let dir = self.path.display();
            let text =
                format!("migrating {dir} from format {PREVIOUS_DISK_VERSION} to {DISK_VERSION}: {news}");
            tracing::info!("{text}");
            progress.send_modify(|all| drop(all.insert(self.path.clone(), text)));
        }
    }
}

impl Drop for Report {
    fn drop(&mut self) {
        if let Some(progress) = &self.progress {
            progress.send_if_modified(|all| all.remove(&self.path).is_some());
        }
    }
}
