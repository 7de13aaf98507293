//! The process's allocator: mimalloc for small blocks, and the C library's for large ones.
//!
//! Small writes spend a tenth of their time in the C library's allocator, and mimalloc is much faster at those. But it
//! serves each thread from memory of its own, while a buffer of file data is allocated on any thread and freed on
//! another. So it needs about twice the memory that is in use, and each new page is a page fault. The C library
//! keeps the large blocks in one heap for all threads, where it joins free neighbours and reuses them first.
//!
//! That heap is also the daemon's pool of buffers. A steady stream of file data takes no page faults, because the heap keeps
//! its free memory while the stream lasts. And the start of a stream takes few, because a large heap grows in huge pages.
//! `journal/buffers.md` compares this with a pool of our own.

#![allow(unsafe_code, reason = "an allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::ControlFlow;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use host::Host;
use mimalloc::MiMalloc;

/// Blocks of this size and more hold file data or pages of the index, as a rule.
const LARGE: usize = 4 << 10;
/// A larger block is mapped on its own, and so leaves no gap in the heap. The largest request, encoded at 2+2, is smaller.
const HEAP_BLOCK_MAX: i32 = 20 << 20;
/// Free memory is usually needed again at once. So it goes back to the kernel only this often...
const TRIM_PERIOD: Duration = Duration::from_secs(10);
/// ...and only after a period in which fewer bytes than this were allocated in large blocks.
const BUSY_TURNOVER: usize = 512 << 20;
/// The heap grows by this much at a time. Its first step stays in small pages, so that an idle daemon stays small.
const HEAP_STEP: i32 = 32 << 20;
/// A longer block of zeros is a buffer for the largest possible request, and most of it is never used.
const ZEROED_IN_PLACE_MAX: usize = 16 << 20;

/// The bytes of the large blocks that have been allocated in this period.
static TURNOVER: AtomicUsize = AtomicUsize::new(0);
/// The address from which the heap lies in huge pages. There is none until [`configure`] has run.
static HUGE_PAGES_START: AtomicUsize = AtomicUsize::new(usize::MAX);
/// Where the heap ended when huge pages were last asked for.
static HUGE_PAGES_END: AtomicUsize = AtomicUsize::new(0);

/// The global allocator of the `stripeline` binary.
pub struct Allocator;

/// Other C libraries map and unmap each large block, which is slow.
fn is_large(size: usize) -> bool {
    cfg!(target_env = "gnu") && size >= LARGE
}

/// Passes on a large block that has just been allocated. If that has moved the end of the heap, it asks for huge pages up to there.
fn noted(block: *mut u8, size: usize) -> *mut u8 {
    TURNOVER.fetch_add(size, Relaxed);
    let (start, end) = (HUGE_PAGES_START.load(Relaxed), heap_end());
    if end > start && HUGE_PAGES_END.swap(end, Relaxed) != end {
        // SAFETY: this changes how the range is mapped, and none of its contents. If it is refused, the pages stay small.
        unsafe { libc::madvise(ptr::without_provenance_mut(start), end - start, libc::MADV_HUGEPAGE) };
    }
    block
}

/// Zeroes a block without giving it memory. The C library would write to all that lies within the heap's last step.
///
/// # Safety
/// `block` is null, or has just been allocated with this size, which is more than two pages.
unsafe fn zero_by_unmapping(block: *mut u8, size: usize) -> *mut u8 {
    if block.is_null() {
        return block;
    }
    let page = rustix::param::page_size();
    let head = block.addr().next_multiple_of(page) - block.addr();
    let pages = (size - head) / page * page;
    // SAFETY: all three parts lie in the block. The heap is private and anonymous, so pages that are dropped read as zeros.
    unsafe {
        let is_dropped = libc::madvise(block.add(head).cast(), pages, libc::MADV_DONTNEED) == 0;
        block.write_bytes(0, if is_dropped { head } else { head + pages });
        block.add(head + pages).write_bytes(0, size - head - pages);
    }
    block
}

fn heap_end() -> usize {
    // SAFETY: with an increment of zero it changes nothing, and makes no system call.
    unsafe { libc::sbrk(0).addr() }
}

// SAFETY: a block's size decides which allocator owns it, and every call on a block states that size.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            if is_large(layout.size()) {
                noted(System.alloc(layout), layout.size())
            } else {
                MiMalloc.alloc(layout)
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            match layout.size() {
                size if !is_large(size) => MiMalloc.alloc_zeroed(layout),
                size if size <= ZEROED_IN_PLACE_MAX => noted(System.alloc_zeroed(layout), size),
                size => zero_by_unmapping(self.alloc(layout), size),
            }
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
                (true, true) => noted(System.realloc(block, layout, size), size),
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
        libc::mallopt(libc::M_TRIM_THRESHOLD, i32::MAX);
        libc::mallopt(libc::M_TOP_PAD, HEAP_STEP);
    }
    HUGE_PAGES_START
        .store(heap_end().next_multiple_of(rustix::param::page_size()) + HEAP_STEP as usize, Relaxed);
}

/// Gives unused memory back to the kernel from time to time, for as long as the process lives.
pub(crate) fn trim_periodically(host: &Host) {
    host.repeat(TRIM_PERIOD, || {
        if TURNOVER.swap(0, Relaxed) < BUSY_TURNOVER {
            #[cfg(target_env = "gnu")]
            // SAFETY: it touches only free memory, under the heap's lock.
            unsafe {
                libc::malloc_trim(0);
            }
        }
        ControlFlow::Continue(())
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_is_zeroed_by_unmapping_has_only_zeros_and_its_neighbours_keep_their_bytes() {
        let (mut bytes, zeroed) = (vec![7_u8; 1 << 20], 13..900_001);
        // SAFETY: the range lies in the vector, which nothing else uses.
        unsafe { zero_by_unmapping(bytes[zeroed.clone()].as_mut_ptr(), zeroed.len()) };
        assert!(bytes.iter().enumerate().all(|(at, &byte)| byte == if zeroed.contains(&at) { 0 } else { 7 }));
    }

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
