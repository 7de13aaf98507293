//! What a voter keeps in its engine.
//!
//! The log and the state machine share one engine, whose changes reach the disk in order. So the state is
//! never ahead of the log that made it, the log is never cut ahead of the state, and only votes and appends
//! wait for the disk.

use bytes::Bytes;
use engine::Table;
use serde::{Deserialize, Serialize};

use crate::types::{Entry, LogId, Membership, SnapshotMeta, Vote, VoterId};

pub(crate) const ID: Table<(), VoterId> = Table::new(0);
pub(crate) const VOTE: Table<(), Vote> = Table::new(1);
/// The log, by index.
pub(crate) const LOG: Table<u64, Entry> = Table::new(2);
/// The last entry that was cut from the front of the log.
pub(crate) const PURGED: Table<(), LogId> = Table::new(3);
/// The last entry that was applied.
pub(crate) const APPLIED: Table<(), LogId> = Table::new(4);
/// The last membership that was applied.
pub(crate) const MEMBERSHIP: Table<(), Membership> = Table::new(5);
/// The pages of a snapshot that is being received.
pub(crate) const STAGED: Table<u64, Bytes> = Table::new(6);
/// While this is set, the replicated tables mean nothing: the staged pages are the state.
pub(crate) const INSTALLING: Table<(), SnapshotMeta> = Table::new(7);

/// The recovery that founded this voter's Raft group. See [`crate::recovery`].
pub(crate) const RECOVERY: Table<(), protocol::history::RecoveryId> = Table::new(140);

/// The tables that are the same on every voter, and make up a snapshot or a backup. They include every number that a state
/// machine could choose, so that none of its tables can be left out.
pub(crate) fn replicated() -> impl Iterator<Item = u8> {
    (0..=u8::MAX).filter(|&table| is_replicated(table))
}

pub(crate) fn is_replicated(table: u8) -> bool {
    (TENURE.number()..engine::FIRST_PRIVATE_TABLE).contains(&table) && table != RECOVERY.number()
}

/// The number of the latest tenure.
pub(crate) const TENURE: Table<(), u64> = Table::new(8);
/// The last answer in each slot of each client.
pub(crate) const ANSWERS: Table<(u64, u32), Answer> = Table::new(9);
/// By index, the digest of the history up to each entry that changed it. See [`crate::ancestry`].
pub(crate) const DIGESTS: Table<u64, u64> = Table::new(10);

/// The tables from this one on are the state machine's, except 140.
pub const FIRST_FREE_TABLE: u8 = 12;

#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    pub sequence: u64,
    /// The entry that gave it.
    pub index: u64,
    pub bytes: Bytes,
}
