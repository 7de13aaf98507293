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

pub(super) enum Buffer {
    Heap(Vec<u8>),
    /// The first `length` bytes of `map`, which is `None` only once it has gone back to the `pool`.
    Pooled {
        map: Option<MmapMut>,
        length: usize,
        pool: Arc<Buffers>,
    },
}

impl Buffers {
    pub(super) fn take(self: &Arc<Self>, length: usize) -> Buffer {
        let capacity = length.next_multiple_of(HUGE_PAGE);
        let is_large = length > HUGE_PAGE / 2;
        match is_large.then(|| self.take_spare(capacity).or_else(|| map_huge_pages(capacity))).flatten() {
            Some(map) => Buffer::Pooled { map: Some(map), length, pool: self.clone() },
            None => Buffer::Heap(vec![0; length]),
        }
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
        match self {
            Self::Heap(bytes) => bytes,
            Self::Pooled { map, length, .. } => map.as_ref().map_or(&[], |map| &map[..*length]),
        }
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Pooled { map, length, .. } => map.as_mut().map_or(&mut [], |map| &mut map[..*length]),
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Self::Pooled { map, pool, .. } = self
            && let Some(map) = map.take()
        {
            pool.give_back(map);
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
        let (reused, fresh) = (pool.take(length - 1), pool.take(length));
        assert!(reused.as_ref() == vec![7; length - 1] && fresh.as_ref() == vec![0; length]);
        drop(Vec::from_iter((0..2 * SPARES_MAX).map(|_| pool.take(length))));
        assert_eq!(pool.0.lock().len(), SPARES_MAX);
    }
}
