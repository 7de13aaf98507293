//! Writes back what a program has stored to a shared mapping, and no other byte.
//!
//! The kernel writes whole pages back, with the bytes that it read in. Another node may have written those since. So while a
//! file is open for reading and writing here, the mount keeps a *twin* of each page that it serves, and writes back only
//! the difference. The kernel does not report a mapping, but no other kind of descriptor can make one that stores.
//!
//! Twins are in one nameless local file, in slots of a MiB. If a file has too many, its oldest pages are evicted.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

use crate::kernel::pages::runs::Runs;

const SLOT: u64 = 1 << 20;
/// A file should have no more slots than this.
const SLOTS_MAX: usize = 1024;

/// The local file that all twins share.
pub(crate) struct TwinFile {
    file: File,
    /// How many slots there are, and those that are free.
    slots: Mutex<(u64, Vec<u64>)>,
}

/// One file's twins. Its methods block.
#[derive(Default)]
pub(crate) struct Twins {
    /// By the file offset at which each starts.
    slots: BTreeMap<u64, Slot>,
    /// The same offsets, the oldest first.
    order: VecDeque<u64>,
}

struct Slot {
    home: Arc<TwinFile>,
    place: u64,
    /// The file offsets that have a twin.
    filled: Runs,
}

impl TwinFile {
    pub(crate) fn new(file: File) -> Self {
        Self { file, slots: Mutex::default() }
    }

    fn take_slot(self: &Arc<Self>) -> Slot {
        let (count, free) = &mut *self.slots.lock();
        let place = free.pop().unwrap_or_else(|| std::mem::replace(count, *count + 1) * SLOT);
        Slot { home: self.clone(), place, filled: Runs::default() }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _is_reused_anyway = rustix::fs::fallocate(&self.home.file, punch, self.place, SLOT);
        self.home.slots.lock().1.push(self.place);
    }
}

impl Twins {
    /// Notes what the kernel's pages hold, as they are read in or once they have been written back.
    pub(crate) fn set(&mut self, home: &Arc<TwinFile>, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (start, span, part) in by_slot(offset, bytes) {
            let slot = self.slots.entry(start).or_insert_with(|| {
                self.order.push_back(start);
                home.take_slot()
            });
            home.file.write_all_at(part, slot.place + (span.start - start))?;
            slot.filled.add(span);
        }
        Ok(())
    }

    /// What the pages that are being written back held before the program's stores.
    pub(crate) fn of(&self, offset: u64, pages: &[u8]) -> io::Result<Vec<u8>> {
        let mut twin = vec![0; pages.len()];
        for (start, span, part) in by_slot(offset, pages) {
            let has_span =
                |slot: &&Slot| slot.filled.iter().any(|it| it.start <= span.start && span.end <= it.end);
            let slot =
                self.slots.get(&start).filter(has_span).ok_or(io::Error::other("a page has no twin"))?;
            let out = &mut twin[(span.start - offset) as usize..][..part.len()];
            slot.home.file.read_exact_at(out, slot.place + (span.start - start))?;
        }
        Ok(twin)
    }

    /// If there are too many twins, the bytes whose pages should go. They count as the newest from now on.
    pub(crate) fn surplus(&mut self) -> Option<Range<u64>> {
        let start = self.order.front().copied().filter(|_| self.slots.len() > SLOTS_MAX)?;
        self.order.rotate_left(1);
        Some(start..start + SLOT)
    }

    /// For a result of [`Self::surplus`], once the kernel has none of its pages.
    pub(crate) fn forget(&mut self, range: &Range<u64>) {
        self.slots.remove(&range.start);
        self.order.retain(|&start| start != range.start);
    }
}

/// Cuts bytes at the edges of slots. Each part comes with its slot's file offset and its own file offsets.
fn by_slot(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, Range<u64>, &[u8])> {
    let end = offset + bytes.len() as u64;
    (offset - offset % SLOT..end).step_by(SLOT as usize).map(move |start| {
        let span = start.max(offset)..end.min(start + SLOT);
        (start, span.clone(), &bytes[(span.start - offset) as usize..(span.end - offset) as usize])
    })
}

#[test]
fn twins_cross_slots_and_the_oldest_are_surplus() {
    let (home, mut twins) = (Arc::new(TwinFile::new(tempfile::tempfile().unwrap())), Twins::default());
    twins.set(&home, SLOT - 2, b"abcd").unwrap();
    assert_eq!(twins.of(SLOT - 1, &[0; 3]).unwrap(), b"bcd");
    assert!(twins.of(SLOT, &[0; 3]).is_err() && twins.surplus().is_none());
    (2..=SLOTS_MAX as u64).for_each(|nth| twins.set(&home, nth * SLOT, b"x").unwrap());
    assert_eq!(twins.surplus(), Some(0..SLOT));
    twins.forget(&(0..SLOT));
    assert!(twins.of(SLOT - 1, &[0]).is_err() && twins.surplus().is_none());
}
