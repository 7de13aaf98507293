//! The files that have been opened since a restore, whose deletion before it must not take effect any more.
//!
//! For example, a file is deleted just before a disaster, and only the servers that are then lost hear of it. After the
//! restore the file is back, and a job writes a new checkpoint into it. If one of those servers then turns up, its
//! tombstone would free the new checkpoint everywhere.

use engine::{Error, Tables};
use layout::GroupId;
use protocol::FileId;
use protocol::cluster::Tombstone;
use protocol::history::Era;

use super::schema::{INODES, REOPENED};
use crate::rollback::history;

/// Notes that a file is being opened. A service that was never restored keeps nothing.
pub fn note(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    let era = history::era(tables)?;
    if era > Era::default() && tables.get(REOPENED, &file.0)? != Some(era) {
        tables.put(REOPENED, &file.0, &era);
    }
    Ok(())
}

/// The files in a run of ids that have been opened in an era after `era`, with their groups.
pub fn reopened_after(
    tables: &Tables,
    run: Tombstone,
    era: Era,
) -> Result<Vec<(FileId, Vec<GroupId>)>, Error> {
    let mut files = Vec::new();
    for row in tables.range(REOPENED, run.first.0..=run.last.0.max(run.first.0)) {
        let (id, opened_in) = row?;
        if opened_in > era
            && let Some(node) = tables.get(INODES, &id)?
            && let Ok(layout) = node.layout()
        {
            files.push((FileId(id), layout.groups.clone()));
        }
    }
    Ok(files)
}
