//! The process's allocator: mimalloc for small blocks, and the C library's for large ones.
//!
//! Small writes spend a tenth of their time in the C library's allocator, and mimalloc is much faster at those. But it
//! serves each thread from memory of its own, while a buffer of file data is allocated on any thread and freed on
//! another. So it needs about twice the memory that is in use, and each new page is a page fault. The C library
//! keeps the large blocks in one heap for all threads, where it joins free neighbours and reuses them first.

#![allow(unsafe_code, reason = "an allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::ControlFlow;
use std::ptr;
use std::time::Duration;

use host::Host;
use mimalloc::MiMalloc;

/// Blocks of this size and more hold file data or pages of the index, as a rule.
const LARGE: usize = 4 << 10;
/// A larger block is mapped on its own, and so leaves no gap in the heap. The largest request, encoded at 2+2, is smaller.
const HEAP_BLOCK_MAX: i32 = 20 << 20;
/// Free memory is usually needed again at once. So it goes back to the kernel only this often...
const TRIM_PERIOD: Duration = Duration::from_secs(10);
/// ...or when there is this much at the end of the heap.
const FREE_END_MAX: i32 = 128 << 20;

/// The global allocator of the `stripeline` binary.
pub struct Allocator;

/// Other C libraries map and unmap each large block, which is slow.
fn is_large(size: usize) -> bool {
    cfg!(target_env = "gnu") && size >= LARGE
}

// SAFETY: a block's size decides which allocator owns it, and every call on a block states that size.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { if is_large(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if is_large(layout.size()) { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe {
            if is_large(layout.size()) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above. The caller also promises that `size` makes a valid layout with this alignment.
        unsafe {
            match (is_large(layout.size()), is_large(size)) {
                (true, true) => System.realloc(block, layout, size),
                (false, false) => MiMalloc.realloc(block, layout, size),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

/// Sets the C library up for large blocks. Call it before any thread is started.
pub(crate) fn configure() {
    #[cfg(target_env = "gnu")]
    // SAFETY: no other thread is running. A setting that is refused only costs memory or time.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_THRESHOLD, HEAP_BLOCK_MAX);
        libc::mallopt(libc::M_TRIM_THRESHOLD, FREE_END_MAX);
    }
}

/// Gives unused memory back to the kernel from time to time, for as long as the process lives.
pub(crate) fn trim_periodically(host: &Host) {
    host.repeat(TRIM_PERIOD, || {
        #[cfg(target_env = "gnu")]
        // SAFETY: it touches only free memory, under the heap's lock.
        unsafe {
            libc::malloc_trim(0);
        }
        ControlFlow::Continue(())
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_as_it_moves_between_the_allocators() {
        let layout = |size| Layout::from_size_align(size, 64).unwrap();
        let bytes: Vec<u8> = (1..=200).collect();
        // SAFETY: each call is given the block's present layout, and every size has room for `bytes`.
        unsafe {
            let (mut block, mut size) = (Allocator.alloc(layout(bytes.len())), bytes.len());
            block.copy_from(bytes.as_ptr(), size);
            for next in [LARGE - 1, LARGE, 100 * LARGE, LARGE - 1, bytes.len()] {
                (block, size) = (Allocator.realloc(block, layout(size), next), next);
                assert!(block.addr() % 64 == 0 && std::slice::from_raw_parts(block, bytes.len()) == bytes);
            }
            Allocator.dealloc(block, layout(size));
        }
    }
}
