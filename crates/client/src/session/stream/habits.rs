//! Learns from a descriptor's calls whether its streams should [keep](super::kept) their bytes.
//!
//! Keeping costs a copy, and delays the flushes. So a descriptor's streams do it only once it has come back to what it wrote.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use protocol::overlap;

/// How many descriptors of one file are remembered.
const DESCRIPTORS_MAX: usize = 256;
/// How many of its latest jumps are remembered for each.
const JUMPS_MAX: usize = 64;
/// A jump of less than this part of the next write leaves no room for another rank's share. HDF5's sieve buffer makes such jumps.
const SLIVER_DIVISOR: u64 = 16;

/// Which writes a stream accepts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Manner {
    /// Only those at its frontier.
    #[default]
    Appends,
    /// Also those over the bytes that it keeps. Its descriptor has read the file, or has written some bytes twice.
    Rewrites,
    /// Also those a little beyond its frontier. Its descriptor has skipped bytes, and has then written them. A rank that skips its
    /// neighbours' bytes never does that, and its claims would only be in their way.
    Skips,
}

#[derive(Default)]
pub(super) struct Habits(BTreeMap<u64, Habit>);

#[derive(Default)]
pub(super) struct Habit {
    pub manner: Manner,
    /// The furthest that it has written.
    pub reach: u64,
    /// The bytes that its writes have skipped on the way there.
    jumps: VecDeque<Range<u64>>,
}

impl Habits {
    /// For a descriptor that writes.
    pub fn of(&mut self, descriptor: u64) -> &mut Habit {
        if self.0.len() >= DESCRIPTORS_MAX && !self.0.contains_key(&descriptor) {
            self.0.pop_first();
        }
        self.0.entry(descriptor).or_default()
    }

    /// The descriptor has read the file, or has written over its own bytes. That counts only after its first write.
    pub fn note_revisit(&mut self, descriptor: u64) {
        self.0.entry(descriptor).and_modify(|habit| habit.manner = habit.manner.max(Manner::Rewrites));
    }
}

impl Habit {
    /// Takes note of a write that no stream has taken. If a stream should take such a write with the bytes that it skips, this
    /// returns where those begin. The same write may be noted twice.
    pub fn note_write(&mut self, call: &Range<u64>, jump_max: u64) -> Option<u64> {
        if self.jumps.iter().any(|jump| overlap(jump, call).is_some()) {
            self.manner = Manner::Skips;
        }
        let jump = self.reach..call.start;
        self.reach = self.reach.max(call.end);
        if jump.start == 0 || jump.is_empty() || jump.end - jump.start > jump_max {
            return None;
        }
        if self.jumps.len() == JUMPS_MAX {
            self.jumps.pop_front();
        }
        self.jumps.push_back(jump.clone());
        if self.manner == Manner::Rewrites
            && (jump.end - jump.start) * SLIVER_DIVISOR <= call.end - call.start
        {
            self.manner = Manner::Skips;
        }
        (self.manner == Manner::Skips).then_some(jump.start)
    }
}
