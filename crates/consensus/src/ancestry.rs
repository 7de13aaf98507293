//! Tells apart two histories that began as one.
//!
//! If an operator puts back old copies of most voters, the log forks. A voter that was left as it was holds the branch
//! that the others have forgotten. Both branches can have the same term, leader and index, so Raft would take them for
//! the same log. Therefore each tenure begins with a random number, and every voter keeps a running digest of the changes
//! of leader that it has applied. With each reply it sends an [`Anchor`]. A candidate or leader whose own log does not lead
//! to that anchor does not count the reply, and a leader has such a voter replaced.

use engine::{Error, Tables};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::tables::{APPLIED, DIGESTS, INSTALLING, LOG};
use crate::types::{Entry, Step};

/// The last entry that a voter has applied, and the digest of the history up to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Anchor {
    index: u64,
    digest: u64,
}

/// This voter's anchor, unless it has applied nothing or is installing a snapshot.
pub(crate) fn anchor(tables: &Tables) -> Result<Option<Anchor>, Error> {
    let Some(applied) = tables.get(APPLIED, &())? else { return Ok(None) };
    let anchor = Anchor { index: applied.index, digest: digest_at(tables, applied.index)? };
    Ok(tables.get(INSTALLING, &())?.is_none().then_some(anchor))
}

/// Whether this voter's log, applied or not, holds the history that another voter has applied.
pub(crate) fn holds(tables: &Tables, theirs: Anchor) -> Result<bool, Error> {
    let unapplied = tables.get(APPLIED, &())?.map_or(0, |applied| applied.index + 1);
    let mut digest = digest_at(tables, theirs.index)?;
    for index in unapplied..=theirs.index {
        let Some(entry) = tables.get(LOG, &index)? else { return Ok(false) };
        digest = salt(&entry).map_or(digest, |salt| mix(digest, salt));
    }
    Ok(digest == theirs.digest)
}

/// Takes an entry that is being applied into the digest.
pub(crate) fn record(tables: &mut Tables, entry: &Entry) -> Result<(), Error> {
    if let Some(salt) = salt(entry) {
        let digest = mix(digest_at(tables, entry.log_id.index)?, salt);
        tables.put(DIGESTS, &entry.log_id.index, &digest);
    }
    Ok(())
}

pub(crate) fn digest_at(tables: &Tables, index: u64) -> Result<u64, Error> {
    Ok(tables.range(DIGESTS, ..=index).next_back().transpose()?.map_or(0, |(_, digest)| digest))
}

/// Every leader writes a blank entry, and then begins a tenure. All other entries follow from those.
fn salt(entry: &Entry) -> Option<u64> {
    match entry.payload {
        EntryPayload::Blank => Some(mix(entry.log_id.index, entry.log_id.leader_id.node_id.0)),
        EntryPayload::Normal(Step::Begin { salt }) => Some(salt),
        _ => None,
    }
}

/// The salts are random, so this need only lose none of their bits.
fn mix(digest: u64, salt: u64) -> u64 {
    (digest.rotate_left(23) ^ salt).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
