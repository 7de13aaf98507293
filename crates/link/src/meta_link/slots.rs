//! Request ids. No two requests in flight share a slot, and there are no more slots than were ever in use
//! at once.

use parking_lot::Mutex;
use protocol::meta::RequestId;

pub(super) struct Slots {
    client: u64,
    pool: Mutex<Pool>,
}

#[derive(Default)]
struct Pool {
    free: Vec<u32>,
    made: u32,
    sequence: u64,
}

/// A slot in use, until this is dropped.
pub(super) struct Slot<'a> {
    slots: &'a Slots,
    id: RequestId,
}

impl Slots {
    pub fn new(client: u64) -> Self {
        Self { client, pool: Mutex::default() }
    }

    pub fn take(&self) -> Slot<'_> {
        let mut pool = self.pool.lock();
        let slot = pool.free.pop().unwrap_or(pool.made);
        pool.made = pool.made.max(slot + 1);
        pool.sequence += 1;
        Slot { slots: self, id: RequestId { client: self.client, slot, sequence: pool.sequence } }
    }
}

impl Slot<'_> {
    pub fn id(&self) -> RequestId {
        self.id
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.slots.pool.lock().free.push(self.id.slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_used_again_only_when_free_and_with_a_higher_sequence() {
        let slots = Slots::new(7);
        let (first, second) = (slots.take(), slots.take());
        let old = first.id();
        assert_ne!(old.slot, second.id().slot);
        drop(first);
        let new = slots.take().id();
        assert_eq!(new.slot, old.slot);
        assert!(new.sequence > old.sequence);
    }
}
