//! Migrates an engine from the last release's format, in place, as it opens.
//!
//! | step | the `format` files then say | after a crash |
//! |---|---|---|
//! | 1. Open under the old format's rules, which replays its log. | 9 | Either build can open it. |
//! | 2. Convert every row without storing it, and add up the room. Any refusal comes here. | 9 | The same. |
//! | 3. Shut old builds out. | 10, with rows of 9 | It starts again at step 1. |
//! | 4. Rewrite the rows, a page at a time. Each page is one atomic change with the cursor that follows it. | the same | It goes on from the cursor. |
//! | 5. Once the last page is durable, say so. | 10 | It is done. |
//!
//! Blobs are never touched. The engine does not know what its rows mean, so its owner supplies a [`Step`].
//!
//! Formats 9 and 10 lay their files out alike, so the live engine reads both. Only [`read_page`] reads old rows, and only
//! [`write_page`] writes new ones. A format that changes the files puts a frozen reader of the old ones behind the first.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::disk::format::{self, Stage};
use crate::error::{Error, Result};
use crate::space::headroom::ROW_FACTOR;
use crate::tables::UPGRADES;
use crate::{DISK_VERSION, Engine, PREVIOUS_DISK_VERSION};

/// The room that a migration needs even if no row changes: for the `format` files, a commit and a checkpoint.
const FIXED_ROOM: u64 = 128 << 10;
/// How often progress is reported.
const REPORT_PERIOD: Duration = Duration::from_secs(1);

/// Turns a row's value in the previous format into today's, or gives `None` to delete the row. Keys do not change.
pub type Convert = fn(&[u8]) -> Result<Option<Vec<u8>>, Unconvertible>;

/// The tables whose rows differ from the previous format's. No other table is even read.
pub type Step = &'static [(u8, Convert)];

/// Why a value is not what its format says it should be.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unconvertible(pub String);

impl From<protocol::wire::Malformed> for Unconvertible {
    fn from(error: protocol::wire::Malformed) -> Self {
        Self(error.to_string())
    }
}

/// The conversion for a table that no longer exists.
pub const DROP: Convert = |_| Ok(None);

/// The conversion for a value that has gained an `Option` as its last field. `None` is encoded as one zero byte.
pub const ADD_NONE: Convert = |value| Ok(Some([value, &[0]].concat()));

/// Converts one row of any table, for rows that are kept outside the tables, as in a backup.
pub fn convert(step: Step, table: u8, value: &[u8]) -> Result<Option<Vec<u8>>> {
    match step.iter().find(|(number, _)| *number == table) {
        Some((_, convert)) => convert(value).map_err(|cause| Error::Unconvertible { table, cause }),
        None => Ok(Some(value.to_vec())),
    }
}

/// A sentence about each directory that is being migrated.
pub type Progress = BTreeMap<PathBuf, String>;

/// What an owner gives to have an engine of the previous format migrated. Without it, that format is refused.
#[derive(Clone, Debug)]
pub struct Upgrade {
    /// How its rows change.
    pub step: Step,
    /// Where to report. Engines may share it.
    pub progress: watch::Sender<Progress>,
}

/// How far the rows have been rewritten. It is kept when the migration is over, so that no row is converted twice even if
/// someone puts an old `format` file back.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// The tables below this one are done.
    table: u8,
    /// The last key that is done in it.
    after: Option<Vec<u8>>,
}

/// Consecutive rows of one table, converted.
struct Page {
    table: u8,
    /// How many rows were read.
    rows: u64,
    /// Those that differ: each key, and its new value if it stays.
    changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    next: Cursor,
}

/// Steps 2 to 5, unless the engine is up to date.
pub(crate) async fn run(engine: &Engine, path: &Path) -> Result<()> {
    let Some(upgrade) = pending(engine) else { return Ok(()) };
    let mut report = Report::new(upgrade, path);
    let total = rehearse(engine, upgrade.step, &mut report).await?;
    set_stage(engine, Stage::Rewriting).await?;
    let (mut cursor, mut done) = (cursor(engine)?, 0);
    while let Some(page) = read_page(engine, upgrade.step, &cursor)? {
        engine.room().await;
        write_page(engine, &page)?;
        (cursor, done) = (page.next, done + page.rows);
        report.say(format_args!("{done} of {total} rows are rewritten"));
        tokio::task::yield_now().await;
    }
    let lsn = engine.lock().lsn();
    engine.durable(lsn).await?;
    set_stage(engine, Stage::Current).await?;
    tracing::info!(rare = "migrated", dir = %path.display(), rows = total, "migrated to format {DISK_VERSION}");
    Ok(())
}

/// Step 2 alone.
pub(crate) async fn check(engine: &Engine, path: &Path) -> Result<()> {
    let Some(upgrade) = pending(engine) else { return Ok(()) };
    rehearse(engine, upgrade.step, &mut Report::new(upgrade, path)).await.map(drop)
}

fn pending(engine: &Engine) -> Option<&Upgrade> {
    let shared = &engine.shared;
    shared.options.upgrade.as_ref().filter(|_| *shared.directory.stage.lock() != Stage::Current)
}

fn cursor(engine: &Engine) -> Result<Cursor> {
    Ok(engine.lock().get(UPGRADES, &PREVIOUS_DISK_VERSION)?.unwrap_or_default())
}

/// Returns how many rows are left to rewrite, if all of them can be.
async fn rehearse(engine: &Engine, step: Step, report: &mut Report<'_>) -> Result<u64> {
    let (mut cursor, mut rows, mut bytes) = (cursor(engine)?, 0, 0);
    report.say(format_args!("checking its rows"));
    while let Some(page) = read_page(engine, step, &cursor)? {
        let sizes = page.changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        bytes += sizes.sum::<usize>() as u64;
        (cursor, rows) = (page.next, rows + page.rows);
        report.say(format_args!("{rows} rows are checked"));
        tokio::task::yield_now().await;
    }
    let directory = &engine.shared.directory;
    directory.measure();
    let (needed, room) = (FIXED_ROOM + bytes * ROW_FACTOR, directory.room());
    if needed > room { Err(Error::NoRoomToMigrate { needed, room }) } else { Ok(rows) }
}

/// The old rows that follow `cursor`, unless it is at the end.
fn read_page(engine: &Engine, step: Step, cursor: &Cursor) -> Result<Option<Page>> {
    let Some(table) = step.iter().map(|(table, _)| *table).filter(|&table| table >= cursor.table).min()
    else {
        return Ok(None);
    };
    let mut page =
        Page { table, rows: 0, changes: Vec::new(), next: Cursor { table: table + 1, after: None } };
    let (tables, mut bytes) = (engine.lock(), 0);
    for row in tables.raw_range(table, cursor.after.as_deref()) {
        let (key, old) = row?;
        let new = convert(step, table, &old)?;
        bytes += (key.len() + old.len()) as u64;
        page.rows += 1;
        if new.as_ref() != Some(&old) {
            page.changes.push((key.clone(), new));
        }
        if bytes >= engine.shared.options.memtable_bytes / 32 {
            page.next = Cursor { table, after: Some(key) };
            break;
        }
    }
    Ok(Some(page))
}

fn write_page(engine: &Engine, page: &Page) -> Result<()> {
    let mut tables = engine.lock();
    for (key, value) in &page.changes {
        match value {
            Some(value) => tables.raw_put(page.table, key, value),
            None => tables.raw_delete(page.table, key),
        }
    }
    tables.put(UPGRADES, &PREVIOUS_DISK_VERSION, &page.next);
    tables.check()
}

async fn set_stage(engine: &Engine, stage: Stage) -> Result<()> {
    let (directory, identity) = (engine.shared.directory.clone(), engine.shared.identity);
    engine.shared.host.unblock(move || format::set_stage(&directory, identity, stage)).await
}

/// Tells the log and the owner how far a migration is, for as long as this lives.
struct Report<'a> {
    progress: &'a watch::Sender<Progress>,
    path: &'a Path,
    last: Option<Instant>,
}

impl<'a> Report<'a> {
    fn new(upgrade: &'a Upgrade, path: &'a Path) -> Self {
        Self { progress: &upgrade.progress, path, last: None }
    }

    fn say(&mut self, news: std::fmt::Arguments) {
        if self.last.is_none_or(|last| last.elapsed() >= REPORT_PERIOD) {
            self.last = Some(Instant::now());
            let dir = self.path.display();
            let text =
                format!("migrating {dir} from format {PREVIOUS_DISK_VERSION} to {DISK_VERSION}: {news}");
            tracing::info!("{text}");
            self.progress.send_modify(|all| drop(all.insert(self.path.into(), text)));
        }
    }
}

impl Drop for Report<'_> {
    fn drop(&mut self) {
        self.progress.send_modify(|all| drop(all.remove(self.path)));
    }
}
