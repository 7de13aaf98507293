//! Tombstones, kept as runs of dead file ids.
//!
//! Ids are never reused, and neighbouring tombstones merge, so there is at most one tombstone for each live
//! file and one for each leadership that made files. Servers pull them by cursor: nothing is kept for each server, however long it is away.

use engine::{Error, Tables};
use protocol::cluster::{HeartbeatReply, Tombstone, TombstoneCursor};
use protocol::quorum::is_quorum;
use protocol::room::Deletions;
use protocol::{FileId, GroupId, Member};

use super::tables::{AdminState, TOMBSTONE_LOG, TOMBSTONES};
use crate::cluster::truncate::cuts;
use crate::rollback::history;
use crate::{NotLeader, namespace};

/// The most tombstones in one reply.
pub const PAGE: usize = 4096;

/// Gives a dead id its tombstone. Servers then free whatever they hold of it.
pub fn bury(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    cuts::forget(tables, file);
    bury_run(tables, Tombstone { first: file, last: file })
}

/// Adds a run of tombstones, merged with every run that it overlaps or touches.
pub fn bury_run(tables: &mut Tables, mut tombstone: Tombstone) -> Result<(), Error> {
    if tombstone.first > tombstone.last || covers(tables, tombstone)? {
        return Ok(());
    }
    let change = last_change(tables)? + 1;
    loop {
        let below =
            tables.range(TOMBSTONES, ..=tombstone.last.0.saturating_add(1)).next_back().transpose()?;
        let touching = below.filter(|(_, (last, _))| last.saturating_add(1) >= tombstone.first.0);
        let Some((first, (last, changed))) = touching else { break };
        tombstone =
            Tombstone { first: tombstone.first.min(FileId(first)), last: tombstone.last.max(FileId(last)) };
        tables.delete(TOMBSTONES, &first);
        tables.delete(TOMBSTONE_LOG, &changed);
    }
    tables.put(TOMBSTONES, &tombstone.first.0, &(tombstone.last.0, change));
    tables.put(TOMBSTONE_LOG, &change, &tombstone);
    Ok(())
}

/// For tables that have missed a whole era, whose older backup may have brought a buried file back before any server had heard of
/// its end. Call it only as an era begins, because every server then tells the tombstones that it has, and reads them afresh.
pub fn drop_all(tables: &mut Tables) -> Result<(), Error> {
    for (first, (_, change)) in tables.range(TOMBSTONES, ..).collect::<Result<Vec<_>, _>>()? {
        tables.delete(TOMBSTONES, &first);
        tables.delete(TOMBSTONE_LOG, &change);
    }
    Ok(())
}

/// Whether an id has a tombstone. After a restore it may have an inode too, if it was deleted after the backup.
pub fn is_buried(tables: &Tables, file: FileId) -> Result<bool, Error> {
    covers(tables, Tombstone { first: file, last: file })
}

/// Whether any id of a run has a tombstone.
pub fn has_tombstone(tables: &Tables, first: FileId, last: FileId) -> Result<bool, Error> {
    let below = tables.range(TOMBSTONES, ..=last.0).next_back().transpose()?;
    Ok(below.is_some_and(|(_, (end, _))| end >= first.0))
}

/// Those of these runs that have an id with no tombstone here.
pub fn unknown(tables: &Tables, tombstones: &[Tombstone]) -> Result<Vec<Tombstone>, Error> {
    let unless_covered =
        |&tombstone| covers(tables, tombstone).map(|covered| (!covered).then_some(tombstone)).transpose();
    tombstones.iter().filter_map(unless_covered).collect()
}

fn covers(tables: &Tables, tombstone: Tombstone) -> Result<bool, Error> {
    let below = tables.range(TOMBSTONES, ..=tombstone.first.0).next_back().transpose()?;
    Ok(below.is_some_and(|(_, (last, _))| last >= tombstone.last.0))
}

fn last_change(tables: &Tables) -> Result<u64, Error> {
    Ok(tables.range(TOMBSTONE_LOG, ..).next_back().transpose()?.map_or(0, |(change, _)| change))
}

/// The cursor of a server that has every tombstone.
pub fn latest(tables: &Tables) -> Result<TombstoneCursor, Error> {
    Ok(TombstoneCursor(history::era(tables)?.base_cursor().0 + last_change(tables)?))
}

impl super::Service {
    /// Whether every read quorum of these groups, even after one loss, has a member that enforces the tombstones up to `cursor`.
    pub fn are_tombstones_enforced(
        &self,
        groups: &[GroupId],
        cursor: TombstoneCursor,
    ) -> Result<bool, NotLeader> {
        let (roster, attendance) = (self.roster()?, self.attendance.lock());
        let refuses = |member: &Member| {
            roster.servers.get(&member.server).is_none_or(|server| server.duty == AdminState::Gone)
                || attendance
                    .pulses
                    .get(&member.server)
                    .is_some_and(|it| it.report.enforced_tombstones >= cursor)
        };
        let mut groups = groups.iter().filter_map(|&id| roster.group(id));
        Ok(groups.all(|group| {
            is_quorum(group.code, group.code.seats().filter(|&seat| refuses(group.member(seat))).collect())
        }))
    }

    /// Sends the servers their tombstones now, and has them report.
    pub fn hasten_tombstones(&self) {
        self.begin_roll_call();
    }
}

/// What a full server must hear of before it fails a write.
pub fn deletions(tables: &Tables) -> Result<Deletions, Error> {
    Ok(Deletions {
        latest: latest(tables)?,
        more_within: namespace::burials_due_within(tables)?,
        trash: namespace::trash_span(tables)?,
    })
}

/// Orders that bring the tombstones which changed after a cursor, and no groups. A cursor of an earlier era says nothing
/// about this one's changes, so it starts again from the first.
pub fn after(tables: &Tables, cursor: TombstoneCursor) -> Result<HeartbeatReply, Error> {
    let stamp = history::stamp(tables)?;
    let base = stamp.era.base_cursor();
    let mut orders = HeartbeatReply { cursor: cursor.max(base), stamp, ..HeartbeatReply::default() };
    for row in tables.range(TOMBSTONE_LOG, (orders.cursor.0 - base.0).saturating_add(1)..) {
        let (change, tombstone) = row?;
        if orders.tombstones.len() == PAGE {
            orders.more = true;
            break;
        }
        orders.tombstones.push(tombstone);
        orders.cursor = TombstoneCursor(base.0 + change);
    }
    Ok(orders)
}
