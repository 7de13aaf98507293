//! Starts a service again from one copy of its tables, when its quorum is gone for good.
//!
//! The copy becomes the only voter of a new Raft group, under a new voter id, and that voter then enlists the rest.
//! No message passes between the new group and the old, because each names the voter that it is for. Each engine is
//! tagged with the recovery that founded its group, and [`crate::Replica::supersede`] stops those of earlier ones.
//!
//! The lone voter is a quorum by itself, so a copy of its disk would be one too, whenever it was put back. Two rules
//! keep such a copy out of the group that has grown since. It is superseded as soon as its node hears that the group
//! has other voters ([`Stage`]), from a directory or from one of those voters.
//! And it takes a new id at each start, so until then the group's leader finds a stranger there, and not a follower
//! with other entries under the same terms and indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use engine::{Engine, Error, Frozen, Tables};
use protocol::backup::Row;
use protocol::history::RecoveryId;
use protocol::meta::{Directory, Voter};
use protocol::wire;

use crate::machine::Machine;
use crate::summary::Summary;
use crate::tables::{APPLIED, ID, LOG, MEMBERSHIP, PURGED, RECOVERY, VOTE, is_replicated, replicated};
use crate::types::{Entry, LogId, Membership, Vote, VoterId};
use crate::{Apply, ancestry, snapshot};

/// How many bytes of rows are copied under one lock.
const COPY_STEP: usize = 256 << 10;

/// A voter's place in its Raft group.
pub struct Position {
    /// The voter.
    pub id: VoterId,
    /// The recovery that founded the group.
    pub recovery: RecoveryId,
    /// The term and index of the last entry that it has applied.
    pub applied: (u64, u64),
    /// The term and index of the last entry in its log.
    pub last: (u64, u64),
    /// The voters that its log lists.
    pub voters: Vec<(u64, Voter)>,
}

/// Where the voter in these tables is, if they have one.
pub fn position(tables: &Tables) -> Result<Option<Position>, Error> {
    let Some(id) = tables.get(ID, &())? else { return Ok(None) };
    let Summary { last, membership, .. } = Summary::of(tables)?;
    let pair = |id: Option<LogId>| id.map_or((0, 0), |id| (id.leader_id.term, id.index));
    let voters = membership.voter_ids().filter_map(|id| Some((id.0, membership.get_node(&id)?.clone())));
    let applied = pair(tables.get(APPLIED, &())?);
    Ok(Some(Position { id, recovery: of(tables)?, applied, last: pair(last), voters: voters.collect() }))
}

/// The recovery that founded the group of the voter in these tables.
pub(crate) fn of(tables: &Tables) -> Result<RecoveryId, Error> {
    Ok(tables.get(RECOVERY, &())?.unwrap_or_default())
}

/// How far a Raft group has come. A voter whose tables are at an earlier stage than its group must not run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stage {
    pub recovery: RecoveryId,
    /// Whether the group has more than the one voter that [`found`] made.
    pub has_grown: bool,
}

impl Stage {
    pub fn of_directory(directory: &Directory) -> Self {
        Self { recovery: directory.recovery, has_grown: directory.voters.len() > 1 }
    }

    /// Only the lone voter itself counts as not grown. A learner that has yet to hear of the others just catches up.
    pub fn of_voter(tables: &Tables) -> Result<Self, Error> {
        Ok(Self { recovery: of(tables)?, has_grown: !is_alone(tables)? })
    }
}

/// Whether the tables prove that their group has committed a change to several voters.
///
/// A joint membership that has not been applied proves nothing, because the lone voter may have lost it in a crash. The one
/// that follows it is written only after it has been committed.
pub(crate) fn has_grown(tables: &Tables) -> Result<bool, Error> {
    let (applied, latest) =
        (tables.get(MEMBERSHIP, &())?.unwrap_or_default(), Summary::of(tables)?.membership);
    Ok(applied.voter_ids().count() > 1
        || matches!(&latest.get_joint_config()[..], [voters] if voters.len() > 1))
}

fn is_alone(tables: &Tables) -> Result<bool, Error> {
    let Some(id) = tables.get(ID, &())? else { return Ok(false) };
    Ok(of(tables)? != RecoveryId::default() && Summary::of(tables)?.membership.voter_ids().eq([id]))
}

/// About `bytes` of the replicated rows, after the one with this table and key. There are none at the end.
pub fn rows(view: &Frozen, after: Option<(u8, &[u8])>, bytes: usize) -> Result<Vec<Row>, Error> {
    let (mut rows, mut taken) = (Vec::new(), 0);
    for table in replicated().filter(|&table| after.is_none_or(|(first, _)| table >= first)) {
        for row in view.raw_range(table, after.filter(|(first, _)| *first == table).map(|(_, key)| key)) {
            let (key, value) = row?;
            taken += key.len() + value.len() + 1;
            rows.push(Row { table, key: key.into(), value: value.into() });
            if taken >= bytes {
                return Ok(rows);
            }
        }
    }
    Ok(rows)
}

/// A digest of the history up to an entry that has been applied: see `ancestry`.
pub fn digest(tables: &Tables, index: u64) -> Result<u64, Error> {
    ancestry::digest_at(tables, index)
}

/// About `bytes` of the entries that have been applied after this index, each with its term. `None` if the log has been cut
/// beyond that index.
pub fn log_after(tables: &Tables, index: u64, bytes: usize) -> Result<Option<Vec<(u64, Row)>>, Error> {
    let (applied, mut rows, mut taken) = (tables.get(APPLIED, &())?.map_or(0, |id| id.index), Vec::new(), 0);
    // A snapshot can leave entries below it for a while, which need not be the ones that were committed.
    if tables.get(PURGED, &())?.is_some_and(|purged| purged.index > index) {
        return Ok(None);
    }
    for next in index + 1..=applied {
        let Some(entry) = tables.get(LOG, &next)? else { return Ok(None) };
        let row = Row { table: LOG.number(), key: Bytes::new(), value: wire::encode(&entry) };
        taken += row.value.len();
        rows.push((entry.log_id.leader_id.term, row));
        if taken >= bytes {
            break;
        }
    }
    Ok(Some(rows))
}

/// Applies these entries, which [`put_rows`] has stored, and takes them out of the log.
pub async fn replay(engine: &Engine, indexes: RangeInclusive<u64>, apply: Apply) -> Result<(), Error> {
    let machine = Machine::new(engine.clone(), apply);
    for index in indexes {
        engine.room().await;
        let entry = engine.lock().get(LOG, &index)?;
        machine
            .apply_entry(entry.ok_or_else(|| Error::Corrupt(format!("the backup lacks entry {index}")))?)?;
        engine.lock().delete(LOG, &index);
    }
    Ok(())
}

/// Puts rows that [`rows`] or [`log_after`] gave into a new engine.
pub async fn put_rows(engine: &Engine, rows: &[Row]) -> Result<(), Error> {
    engine.room().await;
    let mut tables = engine.lock();
    for Row { table, key, value } in rows {
        if is_replicated(*table) {
            tables.raw_put(*table, key, value);
        } else if *table == LOG.number() {
            let entry: Entry = wire::decode(value).map_err(|error| Error::Corrupt(error.to_string()))?;
            tables.put(LOG, &entry.log_id.index, &entry);
        } else {
            return Err(Error::Corrupt(format!("table {table} is no part of the metadata")));
        }
    }
    Ok(())
}

/// Finishes whatever a stopped voter was in the middle of, so that its tables can be read.
pub async fn settle(engine: &Engine) -> Result<(), Error> {
    snapshot::recover(engine).await
}

/// Copies a stopped voter's tables into a new engine, and applies the rest of its log there. Those entries may have been
/// committed and acknowledged without this voter's knowing, so they are all taken as committed.
pub async fn copy_voter(old: &Engine, new: &Engine, apply: Apply) -> Result<(), Error> {
    let (view, mut page) = (old.lock().freeze(), Vec::<Row>::new());
    loop {
        page = rows(&view, page.last().map(|row| (row.table, &row.key[..])), COPY_STEP)?;
        if page.is_empty() {
            break;
        }
        put_rows(new, &page).await?;
    }
    let machine = Machine::new(new.clone(), apply);
    let mut next = old.lock().get(APPLIED, &())?.map_or(0, |applied| applied.index + 1);
    loop {
        let Some(entry) = old.lock().get(LOG, &next)? else { return Ok(()) };
        new.room().await;
        machine.apply_entry(entry)?;
        next += 1;
    }
}

/// Makes an engine that has a copy of the tables the only voter of a new group. Its log starts after `last`, the term
/// and index that the copy had reached, so every voter that joins is sent a snapshot.
pub fn found(tables: &mut Tables, id: VoterId, recovery: RecoveryId, last: (u64, u64)) {
    let vote = Vote::new(last.0 + 1, id);
    let start = LogId::new(vote.leader_id, last.1 + 1);
    tables.put(ID, &(), &id);
    tables.put(RECOVERY, &(), &recovery);
    tables.put(VOTE, &(), &vote);
    tables.put(APPLIED, &(), &start);
    tables.put(PURGED, &(), &start);
    seat_alone(tables, Some(start), id, Voter::default());
}

/// Readies an engine for its voter to start.
///
/// An engine with no voter yet is tagged with `latest`. The voter that [`found`] made learns here where its node is, and
/// takes `new_id` for as long as it is alone. Its learners are dropped, and are enlisted again.
pub(crate) fn prepare(
    tables: &mut Tables,
    latest: RecoveryId,
    node: &Voter,
    new_id: impl FnOnce() -> VoterId,
) -> Result<(), Error> {
    if tables.get(ID, &())?.is_none() {
        tables.put(RECOVERY, &(), &latest);
    } else if is_alone(tables)? {
        let applied = *tables.get(MEMBERSHIP, &())?.unwrap_or_default().log_id();
        // A change of members that is still to be applied names the old id.
        if *Summary::of(tables)?.membership.log_id() == applied {
            let id = new_id();
            tables.put(ID, &(), &id);
            seat_alone(tables, applied, id, node.clone());
        }
    }
    Ok(())
}

fn seat_alone(tables: &mut Tables, at: Option<LogId>, id: VoterId, node: Voter) {
    let alone = openraft::Membership::new(vec![BTreeSet::from([id])], BTreeMap::from([(id, node)]));
    tables.put(MEMBERSHIP, &(), &Membership::new(at, alone.expect("its one voter has a node")));
}
