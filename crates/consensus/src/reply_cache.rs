//! Makes a retried request take effect once, and get its first answer.
//!
//! The answers are part of the replicated state, so they survive any failover. There is one for each slot of
//! each client, and it is forgotten once [`RETENTION`] entries have followed it.

use bytes::Bytes;
use cue::Cue;
use engine::Tables;
use protocol::meta::RequestId;
use protocol::{Sabotage, sabotaged};

use crate::tables::{ANSWERS, Answer};

/// Minutes' worth of entries at the highest rate, so longer than any call's deadline.
const RETENTION: u64 = 1 << 24;
/// One slice of the clients is swept after each run of this many entries.
const SWEEP_EVERY: u64 = 256;
/// The clients, whose ids are random, are sliced by this many of their top bits.
const SLICE_BITS: u32 = 14;

/// Runs `command`, the entry at `index`, unless `request` has been seen. A request whose slot has since been
/// used again is a stray that nobody waits for: it does nothing, and has no answer.
pub(crate) fn once(
    tables: &mut Tables,
    request: RequestId,
    index: u64,
    command: impl FnOnce(&mut Tables) -> Result<Bytes, engine::Error>,
) -> Result<Option<Bytes>, engine::Error> {
    let slot = (request.client, request.slot);
    if let Some(last) = tables.get(ANSWERS, &slot)?.filter(|last| last.sequence >= request.sequence)
        && !sabotaged(Sabotage::RepeatRetries)
    {
        tracing::debug!(rare = Cue::RepeatedRequest.text(), ?request);
        return Ok((last.sequence == request.sequence).then_some(last.bytes));
    }
    let answer = Answer { sequence: request.sequence, index, bytes: command(tables)? };
    tables.put(ANSWERS, &slot, &answer);
    Ok(Some(answer.bytes))
}

/// Forgets old answers. Which it looks at depends on `index` alone, so every voter forgets the same.
pub(crate) fn sweep(tables: &mut Tables, index: u64) -> Result<(), engine::Error> {
    if index < RETENTION || !index.is_multiple_of(SWEEP_EVERY) {
        return Ok(());
    }
    let first = (index / SWEEP_EVERY) << (u64::BITS - SLICE_BITS);
    let last = first | (u64::MAX >> SLICE_BITS);
    let slice = tables.range(ANSWERS, (first, 0)..=(last, u32::MAX)).collect::<Result<Vec<_>, _>>()?;
    for (slot, _) in slice.iter().filter(|(_, answer)| answer.index <= index - RETENTION) {
        tables.delete(ANSWERS, slot);
    }
    Ok(())
}
