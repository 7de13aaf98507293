//! The memory in which a batch is laid out. It starts on a block, grows as it must, and serves batch after batch.

use memmap2::{Advice, MmapMut};

/// A batch buffer starts with this much. Pages that are never written cost nothing.
const FIRST_BYTES: usize = 64 << 10;
/// One that outgrows that takes huge pages, which the kernel pins and hands to the disk at a fraction of the cost.
/// It is then long enough for a full batch, because each move would have the kernel clear as many pages again.
const LARGE_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct BatchBuffer(Option<MmapMut>);

impl BatchBuffer {
    /// `length` bytes that hold anything.
    pub(crate) fn get(&mut self, length: usize) -> &mut [u8] {
        self.0.take_if(|map| map.len() < length);
        &mut self.0.get_or_insert_with(|| allocate(length))[..length]
    }
}

fn allocate(needed: usize) -> MmapMut {
    let length =
        if needed <= FIRST_BYTES { FIRST_BYTES } else { needed.next_power_of_two().max(LARGE_BYTES) };
    let map = MmapMut::map_anon(length).expect("there is memory for a batch");
    if length >= LARGE_BYTES
        && let Err(error) = map.advise(Advice::HugePage)
    {
        tracing::debug!(%error, "no huge pages for a batch");
    }
    map
}
