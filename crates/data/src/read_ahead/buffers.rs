//! Memory for large blocks of read-ahead, in huge pages, and kept from one block to the next.
//!
//! From the heap, a block of 4 MiB must be zeroed, and often costs a thousand page faults as well. A buffer from here
//! may still hold an earlier block, so its user must overwrite all of it.
//!
//! A run's blocks grow, and are cut short at the edges of chunks, so their lengths vary. Each map therefore has addresses for
//! [`BLOCK_MAX`] bytes at least, and takes memory only as far as it has been used.

use std::sync::Arc;

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

/// The longest block of a sequential run. A strided run fetches whole records, which only the chunk's end cuts short.
pub(super) const BLOCK_MAX: u64 = 8 << 20;

const HUGE_PAGE: usize = 2 << 20;
/// The most buffers that are kept while unused, beside one for every two that are in use.
const SPARES_MAX: usize = 4;
/// A block is charged only its length. So the maps in use may together hold at most this much more than their blocks need.
const SLACK_MAX: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Buffers(Mutex<Pool>);

#[derive(Default)]
struct Pool {
    /// The most recently used last.
    spares: Vec<Map>,
    in_use: usize,
    slack: usize,
}

struct Map {
    bytes: MmapMut,
    /// How much of it has been given memory.
    resident: usize,
}

/// It takes its memory when it is first written to. Until then its bytes are on their way, in other memory.
pub(super) struct Buffer {
    backing: Backing,
    length: usize,
    pool: Arc<Buffers>,
}

enum Backing {
    None,
    Heap(Vec<u8>),
    Pooled(Map),
}

impl Buffers {
    pub(super) fn take(self: &Arc<Self>, length: usize) -> Buffer {
        Buffer { backing: Backing::None, length, pool: self.clone() }
    }

    fn back(&self, length: usize) -> Backing {
        let capacity = length.next_multiple_of(HUGE_PAGE);
        let is_large = length > HUGE_PAGE / 2;
        let map = is_large.then(|| self.take_spare(capacity).or_else(|| map_huge_pages(capacity))).flatten();
        self.0.lock().in_use += usize::from(map.is_some());
        map.map_or_else(|| Backing::Heap(vec![0; length]), Backing::Pooled)
    }

    fn take_spare(&self, capacity: usize) -> Option<Map> {
        let Pool { spares, slack, .. } = &mut *self.0.lock();
        let fits = |map: &Map| capacity <= map.bytes.len() && *slack + map.resident <= capacity + SLACK_MAX;
        let usable = spares.iter().enumerate().filter(|(_, map)| fits(map));
        let new_memory = |map: &Map| capacity.saturating_sub(map.resident);
        let (nth, _) = usable.rev().min_by_key(|(_, map)| (new_memory(map), map.resident))?;
        let mut map = spares.remove(nth);
        map.resident = map.resident.max(capacity);
        *slack += map.resident - capacity;
        Some(map)
    }

    fn give_back(&self, map: Map, length: usize) {
        // Declared before the guard, so that they are unmapped after the lock is released.
        let _oldest: Vec<Map>;
        let mut pool = self.0.lock();
        pool.slack -= map.resident - length.next_multiple_of(HUGE_PAGE);
        pool.spares.push(map);
        pool.in_use -= 1;
        let excess = pool.spares.len().saturating_sub(SPARES_MAX + pool.in_use / 2);
        _oldest = pool.spares.drain(..excess).collect();
    }
}

fn map_huge_pages(capacity: usize) -> Option<Map> {
    let bytes = MmapMut::map_anon(capacity.max(BLOCK_MAX as usize)).ok()?;
    if let Err(error) = bytes.advise(Advice::HugePage) {
        tracing::debug!(%error, "no huge pages for read-ahead");
    }
    Some(Map { bytes, resident: capacity })
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        match &self.backing {
            Backing::None => &[],
            Backing::Heap(bytes) => bytes,
            Backing::Pooled(map) => &map.bytes[..self.length],
        }
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        if let Backing::None = self.backing {
            self.backing = self.pool.back(self.length);
        }
        match &mut self.backing {
            Backing::None => unreachable!("it has just been given memory"),
            Backing::Heap(bytes) => bytes,
            Backing::Pooled(map) => &mut map.bytes[..self.length],
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Backing::Pooled(map) = std::mem::replace(&mut self.backing, Backing::None) {
            self.pool.give_back(map, self.length);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_buffer_is_reused_and_few_are_kept() {
        let (pool, length) = (Arc::new(Buffers::default()), 3 << 20);
        pool.take(length).as_mut().fill(7);
        let (mut reused, mut fresh) = (pool.take(length - 1), pool.take(length));
        assert!(reused.as_mut() == vec![7; length - 1] && fresh.as_mut() == vec![0; length]);
        let mut many = Vec::from_iter((0..2 * SPARES_MAX).map(|_| pool.take(length)));
        many.iter_mut().for_each(|buffer| buffer.as_mut()[0] = 1);
        drop(many);
        assert_eq!(pool.0.lock().spares.len(), SPARES_MAX + 1);
        drop((reused, fresh));
        assert_eq!(pool.0.lock().spares.len(), SPARES_MAX);
    }

    #[test]
    fn a_block_as_long_as_a_chunk_passes_over_a_shorter_spare() {
        let pool = Arc::new(Buffers::default());
        for length in [BLOCK_MAX as usize, BLOCK_MAX as usize + 8, layout::MAX_CHUNK as usize, 3 << 20] {
            assert_eq!(pool.take(length).as_mut().len(), length);
        }
    }

    #[test]
    fn blocks_of_any_length_share_memory_but_short_ones_cannot_hold_much() {
        let pool = Arc::new(Buffers::default());
        let is_reused = |buffer: &mut Buffer| std::mem::replace(&mut buffer.as_mut()[0], 1) == 1;
        assert_eq!([2, 8, 3].map(|mib| is_reused(&mut pool.take(mib << 20))), [false, true, true]);
        let reused_of_three = |mib: usize| [(); 3].map(|()| pool.take(mib << 20)).each_mut().map(is_reused);
        assert_eq!(reused_of_three(8), [true, false, false]);
        assert_eq!(reused_of_three(4), [true, true, false]);
        assert_eq!(pool.0.lock().slack, 0);
    }
}
