//! The bytes of one file that are in memory, as *runs*: exact ranges, each of which goes in one record.
//!
//! Waiting runs never overlap each other, because a write merges with those that it touches. Runs in flight never
//! overlap each other either, because a run is not sent while an older one that overlaps it is in flight. So for any
//! byte, a waiting run is newer than one in flight, which is newer than what the servers have.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use layout::Layout;
use protocol::namespace::LeaseId;
use tokio::time::Instant;

use super::memory::{Charge, Memory};
use crate::session::Change;

/// About the size of the largest record that a buffer makes.
const RECORD_SIZE: u64 = 1 << 20;
/// What a run counts for beyond its bytes, which bounds the number of runs.
const RUN_OVERHEAD: usize = 16 << 10;
/// A run that outgrows its allocation takes this many times as much. More would copy fewer bytes twice, but unused
/// room counts against the buffer's memory, and so shortens the records of a mount with many writers.
const GROWTH: usize = 2;

/// The range around `offset` that a run may fill. It is made of whole rows of one chunk, so a full run pads no parity.
pub(super) fn window(layout: &Layout, offset: u64) -> Range<u64> {
    let (chunk, row) = (u64::from(layout.chunk), u64::from(layout.unit) * layout.code.k() as u64);
    let size = chunk.div_ceil(chunk.div_ceil(RECORD_SIZE)).next_multiple_of(row);
    let chunk_start = offset - offset % chunk;
    let start = offset - (offset - chunk_start) % size;
    start..(start + size).min(chunk_start + chunk)
}

/// At least as many windows as `len` bytes can touch. A chunk has at most one that is shorter than its first.
pub(super) fn windows_max(layout: &Layout, len: usize) -> u64 {
    let len = len as u64;
    len.div_ceil(window(layout, 0).end) + len.div_ceil(layout.chunk.into()) + 1
}

/// When a write was accepted. A run has the stamp of its oldest write.
#[derive(Clone, Copy)]
pub(super) struct Stamp {
    /// Its place among the file's buffered writes.
    pub number: u64,
    pub time: Instant,
    /// The lease under which buffering was allowed.
    pub lease: LeaseId,
}

/// One write, apart from its bytes.
pub(super) struct Origin<'a> {
    pub stamp: Stamp,
    pub user: u32,
    pub memory: &'a Arc<Memory>,
}

pub(super) struct Waiting {
    pub bytes: Vec<u8>,
    pub stamp: Stamp,
    pub charge: Charge,
    /// The oldest of its writes that were made under a lock. A lock that waits for a later one waits for this too.
    pub change: Option<Change>,
    /// Whether it has reached the end of its window, so that a sequential writer will add no more.
    pub is_complete: bool,
}

pub(super) struct InFlight {
    pub bytes: Bytes,
    pub number: u64,
    _charge: Charge,
}

/// Both maps go by the offset of a run's first byte.
#[derive(Default)]
pub(super) struct Runs {
    pub waiting: BTreeMap<u64, Waiting>,
    pub in_flight: BTreeMap<u64, InFlight>,
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.in_flight.is_empty()
    }

    /// Where the last byte ends. Zero if there is none.
    pub fn end(&self) -> u64 {
        let waiting = self.waiting.last_key_value().map(|(start, run)| start + run.bytes.len() as u64);
        let in_flight = self.in_flight.last_key_value().map(|(start, run)| start + run.bytes.len() as u64);
        waiting.max(in_flight).unwrap_or(0)
    }

    /// Whether the last run has filled the window before this one, as that of a sequential writer has.
    pub fn ends_with_full_run(&self, next: &Range<u64>) -> bool {
        let waiting = self.waiting.last_key_value().map(|(&start, run)| (start, run.bytes.len() as u64));
        let in_flight = self.in_flight.last_key_value().map(|(&start, run)| (start, run.bytes.len() as u64));
        waiting
            .max(in_flight)
            .is_some_and(|(start, len)| start + len == next.start && len >= next.end - next.start)
    }

    /// Whether any of the first `count` writes is still here.
    pub fn has_any_of_first(&self, count: u64) -> bool {
        self.in_flight.values().any(|run| run.number < count)
            || self.waiting.values().any(|run| run.stamp.number < count)
    }

    /// Puts the waiting run at `offset` in flight.
    pub fn launch(&mut self, offset: u64) -> Bytes {
        let Waiting { bytes, stamp, mut charge, .. } =
            self.waiting.remove(&offset).expect("it was just found");
        charge.mark_sent();
        let bytes = Bytes::from(bytes);
        self.in_flight
            .insert(offset, InFlight { bytes: bytes.clone(), number: stamp.number, _charge: charge });
        bytes
    }

    pub fn overlaps_flight(&self, range: Range<u64>) -> bool {
        let before_end = self.in_flight.range(..range.end).next_back();
        before_end.is_some_and(|(start, run)| start + run.bytes.len() as u64 > range.start)
    }

    /// Whether a run that is no younger than write `number` ends at `offset`.
    pub fn has_older_ending_at(&self, offset: u64, number: u64) -> bool {
        let in_flight =
            self.in_flight.range(..offset).next_back().map(|(at, run)| (at, run.bytes.len(), run.number));
        let waiting =
            self.waiting.range(..offset).next_back().map(|(at, run)| (at, run.bytes.len(), run.stamp.number));
        in_flight
            .into_iter()
            .chain(waiting)
            .any(|(start, len, older)| start + len as u64 == offset && older <= number)
    }

    /// The parts that lie in `range`, with their offsets. Where two overlap, the newer comes later.
    pub fn parts(&self, range: Range<u64>) -> Vec<(u64, &[u8])> {
        let clip = |start: u64, len: usize| {
            let (from, to) = (start.max(range.start), (start + len as u64).min(range.end));
            (from < to).then(|| (from, (from - start) as usize..(to - start) as usize))
        };
        let in_flight = self.in_flight.range(..range.end).rev().map_while(|(&start, run)| {
            clip(start, run.bytes.len()).map(|(offset, part)| (offset, &run.bytes[part]))
        });
        let waiting = self.waiting.range(..range.end).rev().map_while(|(&start, run)| {
            clip(start, run.bytes.len()).map(|(offset, part)| (offset, &run.bytes[part]))
        });
        in_flight.chain(waiting).collect()
    }

    /// Adds bytes that lie within one window, and returns the run that now has them. `will_fill` says that the rest
    /// of the window is likely to follow. Changes that the merge has made redundant go to `spare`.
    pub fn insert(
        &mut self,
        window: &Range<u64>,
        (offset, bytes): (u64, &[u8]),
        will_fill: bool,
        origin: &Origin,
        spare: &mut Vec<Change>,
    ) -> &mut Waiting {
        let end = offset + bytes.len() as u64;
        let before = self.waiting.range(window.start..=offset).next_back();
        let touched = before.filter(|&(start, run)| start + run.bytes.len() as u64 >= offset);
        let start = touched.map_or(offset, |(&start, _)| start);
        let room = (window.end - start) as usize;
        let mut run = self.waiting.remove(&start).unwrap_or_else(|| Waiting {
            bytes: Vec::with_capacity(if will_fill { room } else { bytes.len() }),
            stamp: origin.stamp,
            charge: origin.memory.charge(origin.user, RUN_OVERHEAD),
            change: None,
            is_complete: false,
        });
        run.put((offset - start) as usize, bytes, room);

        while let Some((&next, _)) = self.waiting.range(start..(end + 1).min(window.end)).next() {
            let later = self.waiting.remove(&next).expect("it was just found");
            let uncovered = later.bytes.get((end - next) as usize..).unwrap_or_default();
            run.put((end - start) as usize, uncovered, room);
            if later.stamp.number < run.stamp.number {
                run.stamp = later.stamp;
            }
            spare.extend(later.change.and_then(|change| run.keep_older(change)));
        }
        run.is_complete = run.bytes.len() == room;
        if run.charge.bytes != run.bytes.capacity() + RUN_OVERHEAD {
            run.charge = origin.memory.charge(origin.user, run.bytes.capacity() + RUN_OVERHEAD);
        }
        self.waiting.entry(start).or_insert(run)
    }
}

impl Waiting {
    /// Overwrites from `at`, and grows as needed, but never allocates more than `room`.
    fn put(&mut self, at: usize, bytes: &[u8], room: usize) {
        let (inside, beyond) = bytes.split_at(bytes.len().min(self.bytes.len() - at));
        self.bytes[at..][..inside.len()].copy_from_slice(inside);
        let needed = self.bytes.len() + beyond.len();
        if needed > self.bytes.capacity() {
            let capacity = (self.bytes.capacity() * GROWTH).clamp(needed, room);
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(beyond);
    }

    /// Keeps the older of its own change and this one, and returns the other.
    pub fn keep_older(&mut self, change: Change) -> Option<Change> {
        match &self.change {
            Some(own) if own.is_older_than(&change) => Some(change),
            _ => self.change.replace(change),
        }
    }
}

#[cfg(test)]
mod tests {
    use layout::{Code, GroupId};

    use super::*;

    #[test]
    fn windows_are_whole_rows_and_never_cross_a_chunk() {
        let code = Code::new(6, 2).unwrap();
        let chunk = Layout::chunk_for(code, 4096);
        let layout = Layout {
            code,
            first_code: None,
            unit: 4096,
            chunk,
            large_chunk: None,
            groups: vec![GroupId(0)],
            seed: 0,
        };
        let mut offset = 0;
        while offset < 3 * u64::from(chunk) {
            let found = window(&layout, offset);
            assert_eq!((found.start, found.end % (6 * 4096)), (offset, 0));
            assert_eq!(window(&layout, found.end - 1), found);
            assert_eq!(layout.pieces(found.clone()).count(), 1);
            offset = found.end;
        }
    }

    #[test]
    fn writes_in_any_order_merge_into_exactly_the_bytes_that_were_written() {
        let memory = Arc::new(Memory::default());
        for seed in 0..200u64 {
            let (mut runs, mut expected, mut random) = (Runs::default(), [None; 100], seed);
            for number in 0..20 {
                random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                let offset = (random >> 33) as usize % 100;
                let len = (1 + (random >> 50) as usize % 15).min(100 - offset);
                let bytes: Vec<u8> = (0..len).map(|place| (number * 16 + place as u64) as u8).collect();
                let stamp = Stamp { number, time: Instant::now(), lease: LeaseId(1) };
                let origin = Origin { stamp, user: 0, memory: &memory };
                runs.insert(&(0..100), (offset as u64, &bytes), false, &origin, &mut Vec::new());
                bytes.iter().enumerate().for_each(|(place, &byte)| expected[offset + place] = Some(byte));
            }
            let mut held = [None; 100];
            for (offset, bytes) in runs.parts(0..100) {
                bytes
                    .iter()
                    .enumerate()
                    .for_each(|(place, &byte)| held[offset as usize + place] = Some(byte));
            }
            assert_eq!(held, expected);
            let stretches = expected.split(Option::is_none).filter(|stretch| !stretch.is_empty());
            assert_eq!(runs.waiting.len(), stretches.count(), "adjacent writes share a run");
            assert!(runs.has_any_of_first(1), "a run is as old as its oldest write");
        }
        assert!(memory.is_unused());
    }
}
