//! Decides where a stream's next record ends, and takes the memory for it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use data::Claim;
use host::{Charge, Host};
use layout::Layout;

use super::memory::Memory;

/// A record is at least about this long, unless its claim or its stream ends first.
pub(super) const RECORD_BYTES: u64 = 4 << 20;
/// With a wide code, a fast stream's records grow until their fragments are this long, because much of a server's work is
/// for each fragment. See `journal/long-records.md`.
const FRAGMENT_BYTES_MAX: u64 = 512 << 10;

/// What a stream needs of the descriptor that writes it.
pub(super) struct Writer<'a> {
    pub layout: &'a Layout,
    pub memory: &'a Memory,
    pub user: u32,
    pub host: &'a Host,
}

/// The claim, the room and the memory for a record that begins at `start`. `None` if memory is short.
pub(super) fn record_at(
    writer: &Writer,
    claims: &VecDeque<Arc<Claim>>,
    start: u64,
    bytes_max: u64,
) -> Option<(Arc<Claim>, Range<u64>, Charge)> {
    let claim = claims.iter().find(|claim| claim.range().contains(&start));
    let claim = claim.expect("the claims cover the write").clone();
    let (room, code) =
        (room_in(writer.layout, start..claim.range().end, bytes_max), writer.layout.code_at(start));
    // The fragments are kept until the record has landed.
    let encoded = (room.end - room.start) as usize / code.k() * code.filled();
    Some((claim, room, writer.memory.try_charge(writer.user, encoded)?))
}

/// The first record of the rest of a claim. It ends at a whole row of units, and leaves no short record behind it.
fn room_in(layout: &Layout, rest: Range<u64>, bytes_max: u64) -> Range<u64> {
    let (chunk, k) = (layout.chunk_at(rest.start).start, layout.code_at(rest.start).k() as u64);
    let length = (k * FRAGMENT_BYTES_MAX).min(bytes_max).max(RECORD_BYTES);
    let end = chunk + (rest.start - chunk + length).next_multiple_of(k * u64::from(layout.unit));
    rest.start..if end + RECORD_BYTES / 2 > rest.end { rest.end } else { end }
}
