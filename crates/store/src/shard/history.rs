//! What a server remembers for the metadata service, in case the service is restored from an old copy.

use engine::Tables;
use protocol::cluster::Tombstone;
use protocol::file_notes::FileNote;
use protocol::history::{ServerList, Stamp};
use protocol::{FileId, Group};

use super::Result;
use super::schema::{FILE_NOTES, GROUPS, SERVER_LIST, STAMP, TOMBSTONES};

/// The latest descriptor of each group that the server is in or has left.
pub(crate) fn descriptors(tables: &Tables) -> Result<Vec<Group>> {
    tables.range(GROUPS, ..).map(|row| Ok(row?.1)).collect()
}

pub(crate) fn keep_descriptor(tables: &mut Tables, group: &Group) {
    tables.put(GROUPS, &group.id.0, group);
}

pub(crate) fn stamp(tables: &Tables) -> Result<Option<Stamp>> {
    tables.get(STAMP, &())
}

/// Returns the stamp that is kept. One leader's stamps arrive in any order, because they come both with heartbeats and
/// with cuts. Writes nothing if the stamp is no news, so that an idle server's disk stays idle.
pub(crate) fn keep_stamp(tables: &mut Tables, new: Stamp) -> Result<Stamp> {
    let own = stamp(tables)?.filter(|own| own.has_leader_of(&new) && own.position >= new.position);
    if own.is_none() {
        tables.put(STAMP, &(), &new);
    }
    Ok(own.unwrap_or(new))
}

pub(crate) fn server_list(tables: &Tables) -> Result<Option<ServerList>> {
    tables.get(SERVER_LIST, &())
}

/// Returns how far the disk must get for it to be stored.
pub(crate) fn keep_server_list(tables: &mut Tables, server_list: &ServerList) -> engine::Lsn {
    tables.put(SERVER_LIST, &(), server_list);
    tables.lsn()
}

/// Up to `limit` runs of tombstones, from the first that starts at or after `from`.
pub(crate) fn remembered_tombstones(tables: &Tables, from: FileId, limit: usize) -> Result<Vec<Tombstone>> {
    let rows = tables.range(TOMBSTONES, from.0..).take(limit);
    rows.map(|row| row.map(|(first, last)| Tombstone { first: FileId(first), last: FileId(last) })).collect()
}

pub(crate) fn keep_note(tables: &mut Tables, file: FileId, note: FileNote) -> Result<()> {
    if !super::is_buried(tables, file)? {
        let known = tables.get(FILE_NOTES, &file.0)?.unwrap_or_default();
        tables.put(FILE_NOTES, &file.0, &known.merge(note));
    }
    Ok(())
}

/// Up to `limit` notes, from that of the file `from` on.
pub(crate) fn notes(tables: &Tables, from: FileId, limit: usize) -> Result<Vec<(FileId, FileNote)>> {
    tables
        .range(FILE_NOTES, from.0..)
        .take(limit)
        .map(|row| row.map(|(file, note)| (FileId(file), note)))
        .collect()
}

/// For a run of files that have been deleted.
pub(super) fn drop_notes(tables: &mut Tables, files: std::ops::RangeInclusive<u64>) -> Result<()> {
    let noted: Vec<_> = tables.range(FILE_NOTES, files).map(|row| Ok(row?.0)).collect::<Result<_>>()?;
    noted.iter().for_each(|file| tables.delete(FILE_NOTES, file));
    Ok(())
}
