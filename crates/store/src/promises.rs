//! The room that this server has promised to buffered writes: see [`protocol::room`].

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::room::{PROMISE_TERM, PromiseAnswer, PromiseId, PromiseRoom};
use protocol::{Header, Sabotage, sabotaged};
use tokio::time::Instant;

/// A disk has ample room with this many bytes free, and this part of its size. Either takes longer to fill than a holder takes to ask again.
const AMPLE_BYTES: u64 = 8 << 30;
const AMPLE_PART: u64 = 32;
/// A fragment also takes padding, rows and ballast, so this part more is kept than was promised.
const OVERHEAD_PART: u64 = 4;
/// Bounds the table, whatever clients ask.
const PROMISES_MAX: usize = 1 << 18;
/// The least time between two searches for promises that have lapsed.
const SWEEP_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Promises {
    /// The bytes that are left of each, and when they lapse.
    open: BTreeMap<PromiseId, (u64, Instant)>,
    /// The sum of those bytes.
    total: u64,
    swept: Option<Instant>,
}

impl Promises {
    /// The room that only flushes may use.
    pub(crate) fn kept(&mut self) -> u64 {
        if !self.open.is_empty() && self.swept.is_none_or(|swept| swept.elapsed() >= SWEEP_PERIOD) {
            let now = *self.swept.insert(Instant::now());
            self.open.retain(|_, &mut (_, lapse)| now < lapse);
            self.total = self.open.values().map(|(bytes, _)| bytes).sum();
        }
        self.total + self.total / OVERHEAD_PART
    }

    /// Takes a flush's fragment off the promise to its claim.
    pub(crate) fn redeem(&mut self, flush: &Header, bytes: u64) {
        let id = |start, serial| PromiseId { file: flush.file, start, serial };
        let claims = id(flush.chunk(), 0)..=id(flush.in_file().start, u32::MAX);
        if let Some((_, (left, _))) = self.open.range_mut(claims).next_back() {
            let taken = bytes.min(*left);
            (*left, self.total) = (*left - taken, self.total - taken);
        }
    }

    pub(crate) fn answer(&mut self, call: PromiseRoom, space: engine::Usage) -> PromiseAnswer {
        let is_ample = space.free >= AMPLE_BYTES.max(space.total / AMPLE_PART);
        if is_ample && call.bytes > 0 || sabotaged(Sabotage::ClaimWithoutRoom) {
            return PromiseAnswer::Ample;
        }
        self.give(call, space.free)
    }

    /// Half of the `free` room stays unpromised, so that promises which are never used hold up no other write.
    fn give(&mut self, PromiseRoom { id, bytes }: PromiseRoom, free: u64) -> PromiseAnswer {
        let (kept, bytes) = (self.kept(), u64::from(bytes));
        let earlier = self.open.get(&id).map_or(0, |&(left, _)| left);
        if bytes == 0 {
            self.open.remove(&id);
        } else if kept - earlier + bytes > free / 2 || self.open.len() >= PROMISES_MAX {
            return PromiseAnswer::Refused;
        } else {
            self.open.insert(id, (bytes, Instant::now() + PROMISE_TERM));
        }
        self.total = self.total - earlier + bytes;
        PromiseAnswer::Given
    }
}
