//! Memory for large blocks of read-ahead, in huge pages, and kept from one block to the next.
//!
//! From the heap, a block of 4 MiB must be zeroed, and often costs a thousand page faults as well. A buffer from here
//! may still hold an earlier block, so its user must overwrite all of it.

use std::sync::Arc;

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

const HUGE_PAGE: usize = 2 << 20;
/// The most buffers that are kept while unused.
const SPARES_MAX: usize = 4;

/// The unused buffers, the most recently used last.
#[derive(Default)]
pub(super) struct Buffers(Mutex<Vec<MmapMut>>);

/// It takes its memory when it is first written to. Until then its bytes are on their way, in other memory.
pub(super) struct Buffer {
    backing: Backing,
    length: usize,
    pool: Arc<Buffers>,
}

enum Backing {
    None,
    Heap(Vec<u8>),
    Pooled(MmapMut),
}

impl Buffers {
    pub(super) fn take(self: &Arc<Self>, length: usize) -> Buffer {
        Buffer { backing: Backing::None, length, pool: self.clone() }
    }

    fn back(&self, length: usize) -> Backing {
        let capacity = length.next_multiple_of(HUGE_PAGE);
        let is_large = length > HUGE_PAGE / 2;
        let map = is_large.then(|| self.take_spare(capacity).or_else(|| map_huge_pages(capacity))).flatten();
        map.map_or_else(|| Backing::Heap(vec![0; length]), Backing::Pooled)
    }

    fn take_spare(&self, capacity: usize) -> Option<MmapMut> {
        let mut spares = self.0.lock();
        spares.iter().rposition(|map| map.len() == capacity).map(|nth| spares.remove(nth))
    }

    fn give_back(&self, map: MmapMut) {
        // Declared before the guard, so that it is unmapped after the lock is released.
        let _oldest;
        let mut spares = self.0.lock();
        spares.push(map);
        _oldest = (spares.len() > SPARES_MAX).then(|| spares.remove(0));
    }
}

fn map_huge_pages(capacity: usize) -> Option<MmapMut> {
    let map = MmapMut::map_anon(capacity).ok()?;
    if let Err(error) = map.advise(Advice::HugePage) {
        tracing::debug!(%error, "no huge pages for read-ahead");
    }
    Some(map)
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        match &self.backing {
            Backing::None => &[],
            Backing::Heap(bytes) => bytes,
            Backing::Pooled(map) => &map[..self.length],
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
            Backing::Pooled(map) => &mut map[..self.length],
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Backing::Pooled(map) = std::mem::replace(&mut self.backing, Backing::None) {
            self.pool.give_back(map);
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
        assert_eq!(pool.0.lock().len(), SPARES_MAX);
    }
}
