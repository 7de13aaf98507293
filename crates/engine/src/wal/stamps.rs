//! How the log tells a torn last batch from one that was synced and has rotted.
//!
//! A tear leaves some sectors as they were before, and damage does not. So every sector that a later batch will overwrite
//! ends in a *stamp*, which names the batch that wrote it: the padding after a batch, its parity, an end marker, and the
//! blocks that are written ahead. A batch is torn only if it still shows an earlier batch's stamp, or the file ends
//! within it. `testing/model/tears.cc` checks this rule.

use crate::wal::ids::{Identity, Lsn, checksum};
use crate::wal::segments::Position;

/// What a disk writes whole or not at all.
pub(crate) const SECTOR: usize = host::SECTOR;
pub(crate) const STAMP: usize = 8;
/// No more batches than this lie between the writing of a stamp and its overwriting.
const AGE_MAX: u32 = 1 << 20;

/// It has the low half of the batch's number. No user can forge one in a blob, for want of the engine's identity.
fn stamp(identity: Identity, at: Position, lsn: u32) -> [u8; STAMP] {
    let fields = [identity.0, at.segment.0.into(), at.offset, lsn.into()].map(u64::to_be_bytes);
    (identity.0 ^ (u64::from(checksum(fields.as_flattened())) << 32 | u64::from(lsn))).to_be_bytes()
}

/// Stamps whole sectors that will lie at `start`, as written with batch `lsn`.
pub(crate) fn apply(sectors: &mut [u8], identity: Identity, start: Position, lsn: Lsn) {
    for (sector, offset) in sectors.chunks_exact_mut(SECTOR).zip((start.offset..).step_by(SECTOR)) {
        sector[SECTOR - STAMP..].copy_from_slice(&stamp(identity, start.segment.at(offset), lsn.0 as u32));
    }
}

/// Whether any of the sectors that lie at `start` was written before batch `lsn`.
pub(crate) fn any_is_before(sectors: &[u8], identity: Identity, start: Position, lsn: Lsn) -> bool {
    let stamps = sectors.chunks_exact(SECTOR).filter_map(<[u8]>::last_chunk);
    stamps.zip((start.offset..).step_by(SECTOR)).any(|(&found, offset)| {
        let writer = (u64::from_be_bytes(found) ^ identity.0) as u32;
        (1..=AGE_MAX).contains(&(lsn.0 as u32).wrapping_sub(writer))
            && found == stamp(identity, start.segment.at(offset), writer)
    })
}
