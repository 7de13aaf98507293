//! Memory for fragments, kept from one call to the next.
//!
//! The program's allocator is not ours to choose. glibc's gives large blocks back to the kernel as each call ends,
//! and faulting them in again cost more than encoding into them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;

/// Allocators keep smaller blocks by themselves.
const LEAST_BYTES: usize = 128 << 10;
/// Enough for the batches of the widest window.
const MOST_BLOCKS: usize = 40;
/// All blocks are let go this long after the first was kept, so a program that is computing holds none.
const LIFE: Duration = Duration::from_secs(2);

/// The unused end of each block. It can grow to the whole block again once the fragments in that are gone.
#[derive(Default)]
pub(crate) struct Pool(Arc<Mutex<VecDeque<BytesMut>>>);

impl Pool {
    /// An empty buffer with room for `length` bytes. Call it from a task.
    pub(crate) fn lend(&self, length: usize) -> BytesMut {
        if length < LEAST_BYTES {
            return BytesMut::with_capacity(length);
        }
        let mut ends = self.0.lock();
        if ends.is_empty() {
            tokio::spawn(expire(self.0.clone()));
        }
        let free = ends.iter_mut().position(|end| end.try_reclaim(length)).and_then(|at| ends.remove(at));
        let mut block = free.unwrap_or_else(|| BytesMut::with_capacity(length.next_power_of_two()));
        ends.push_front(block.split_off(length));
        ends.truncate(MOST_BLOCKS);
        block
    }

    pub(crate) fn empty(&self) {
        self.0.lock().clear();
    }
}

async fn expire(ends: Arc<Mutex<VecDeque<BytesMut>>>) {
    tokio::time::sleep(LIFE).await;
    ends.lock().clear();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_block_is_lent_again_only_once_its_last_fragment_is_gone() {
        let (pool, length) = (Pool::default(), 5 * LEAST_BYTES);
        let mut first = pool.lend(length);
        let address = first.as_ptr();
        first.resize(length, 7);
        let fragment = first.freeze().slice(..100);

        let second = pool.lend(length);
        assert_ne!(second.as_ptr(), address);
        drop(fragment);
        assert_eq!(pool.lend(length).as_ptr(), address);
        assert_eq!(pool.0.lock().len(), 2);
    }
}
