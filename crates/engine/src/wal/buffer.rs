//! The memory in which a batch is laid out. It starts on a block, grows as it must, and serves batch after batch.

use std::ops::Range;

use memmap2::{Advice, MmapMut};

/// A batch buffer starts with this much. Pages that are never written cost nothing.
const FIRST_BYTES: usize = 64 << 10;
/// One that outgrows that takes huge pages, which the kernel pins and hands to the disk at a fraction of the cost.
/// It is then long enough for a full batch, because each move would have the kernel clear as many pages again.
const LARGE_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct BatchBuffer(Option<MmapMut>);

impl BatchBuffer {
    /// Those bytes, as they were last written.
    pub(crate) fn part(&mut self, range: Range<usize>) -> &mut [u8] {
        let old = self.0.take();
        let map = match old {
            Some(map) if map.len() >= range.end => map,
            _ => grow(old.as_deref().unwrap_or_default(), range.end),
        };
        &mut self.0.insert(map)[range]
    }
}

fn grow(old: &[u8], needed: usize) -> MmapMut {
    let length =
        if needed <= FIRST_BYTES { FIRST_BYTES } else { needed.next_power_of_two().max(LARGE_BYTES) };
    let mut map = MmapMut::map_anon(length).expect("there is memory for a batch");
    if length >= LARGE_BYTES
        && let Err(error) = map.advise(Advice::HugePage)
    {
        tracing::debug!(%error, "no huge pages for a batch");
    }
    map[..old.len()].copy_from_slice(old);
    map
}
