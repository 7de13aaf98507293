//! What a server remembers for the metadata service, in case the service is restored from an old copy.

use protocol::cluster::Grave;
use protocol::history::{Stamp, Testament};
use protocol::{FileId, Group};
use vault::Tables;

use super::Result;
use super::schema::{GRAVES, GROUPS, STAMP, TESTAMENT};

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

pub(crate) fn testament(tables: &Tables) -> Result<Option<Testament>> {
    tables.get(TESTAMENT, &())
}

/// Returns how far the disk must get for it to be stored.
pub(crate) fn keep_testament(tables: &mut Tables, testament: &Testament) -> vault::Lsn {
    tables.put(TESTAMENT, &(), testament);
    tables.lsn()
}

/// Up to `limit` runs of tombstones, from the first that starts at or after `from`.
pub(crate) fn tombstones(tables: &Tables, from: FileId, limit: usize) -> Result<Vec<Grave>> {
    let rows = tables.range(GRAVES, from.0..).take(limit);
    rows.map(|row| row.map(|(first, last)| Grave { first: FileId(first), last: FileId(last) })).collect()
}
