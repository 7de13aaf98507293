//! Backups of the metadata.
//!
//! `views` is the leader's side: it freezes the tables and hands out their rows. `file` is the reader's side, and the
//! format on disk. `stripeline backup` is one reader. The others are a few storage servers, which `schedule` chooses and
//! which keep the file on their `shelf`, so that there is a backup even if nobody ever made one.

mod file;
mod schedule;
mod shelf;
mod views;

use consensus::recovery::{self, Position};
use engine::{Error, Tables};
use protocol::Timestamp;
use protocol::backup::{CopyInfo, Progress};

pub use file::{BackupError, Download, Reader};
pub(crate) use schedule::Schedule;
pub use shelf::LATEST;
pub(crate) use shelf::Shelf;
pub(crate) use views::Views;

use crate::bootstrap::format;
use crate::rollback::history;
use crate::{cluster, namespace};

/// The id and the copy of the voter in these tables, with all of its log. `None` if it has no file system yet.
pub fn voter_copy(tables: &Tables, now: Timestamp) -> Result<Option<(u64, CopyInfo)>, Error> {
    describe(tables, now, |position| position.last)
}

fn describe(
    tables: &Tables,
    taken: Timestamp,
    end: fn(&Position) -> (u64, u64),
) -> Result<Option<(u64, CopyInfo)>, Error> {
    let (Some(position), Some(charter)) = (recovery::position(tables)?, format::charter(tables)?) else {
        return Ok(None);
    };
    let (term, index) = end(&position);
    let info = CopyInfo {
        cluster: charter.format.cluster,
        progress: Progress { recovery: position.recovery, era: history::era(tables)?, term, index },
        taken,
        files: namespace::count_files(tables)?,
        voters: position.voters,
        servers: cluster::addresses(tables)?,
    };
    Ok(Some((position.id.0, info)))
}
