//! Backups of the metadata.
//!
//! `views` is the leader's side: it freezes the tables and hands out their rows. `file` is the reader's side, and the
//! format on disk. `stripeline backup` is one reader. The others are a few storage servers, which `schedule` chooses and
//! which keep the file on their `shelf`, so that there is a backup even if nobody ever made one. They append the Raft
//! log to it, and copy the tables again only once that log has grown as large as the tables.

mod file;
mod keeper;
mod schedule;
mod shelf;
mod views;

use consensus::recovery::{self, Position};
use engine::{Error, Tables};
use protocol::Timestamp;
use protocol::backup::{CopyInfo, LogPage, LogPlace, Progress};

pub use file::{BackupError, Download, Reader};
pub(crate) use schedule::Schedule;
pub use shelf::LATEST;
pub(crate) use shelf::Shelf;
pub(crate) use views::Views;

use crate::bootstrap::format;
use crate::rollback::history;
use crate::{Leader, NotLeader, cluster, namespace};

/// About how many bytes of rows or of the log go in one reply.
const PAGE_BYTES: usize = 256 << 10;

/// The id and the copy of the voter in these tables, with all of its log. `None` if it has no file system yet.
pub fn voter_copy(tables: &Tables, now: Timestamp) -> Result<Option<(u64, CopyInfo)>, Error> {
    describe(tables, now, |position| position.last)
}

/// Answers a [`protocol::backup::ReadLog`]. A restore ends a backup's log, so that the backup from before it is kept.
pub(crate) fn read_log(leader: &Leader, after: LogPlace) -> Result<Option<LogPage>, NotLeader> {
    let (now, from) = (Timestamp(leader.host().wall_nanos()), after.progress);
    leader.peek(|tables| {
        let Some((_, info)) = describe(tables, now, |position| position.applied)? else { return Ok(None) };
        let is_ours = (from.recovery, from.era) == (info.progress.recovery, info.progress.era)
            && from.index <= info.progress.index
            && place(tables, from)? == after;
        if !is_ours {
            return Ok(None);
        }
        let Some(entries) = recovery::log_after(tables, from.index, PAGE_BYTES)? else { return Ok(None) };
        let term = entries.last().map_or(from.term, |&(term, _)| term);
        let progress = Progress { term, index: from.index + entries.len() as u64, ..from };
        Ok(Some(LogPage {
            entries: entries.into_iter().map(|(_, row)| row).collect(),
            end: place(tables, progress)?,
            position: (progress == info.progress).then_some(history::stamp(tables)?.position),
            info: CopyInfo { progress, ..info },
        }))
    })
}

fn place(tables: &Tables, progress: Progress) -> Result<LogPlace, Error> {
    Ok(LogPlace { progress, digest: recovery::digest(tables, progress.index)? })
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
