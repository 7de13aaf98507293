//! Remembers where a descriptor has written, so that its sync ends only the dead streams that it has had a part in rewriting.

use std::ops::Range;

use protocol::Ranges;

/// Beyond this many runs, a descriptor counts as having written the bytes between them too.
const RUNS_MAX: usize = 4096;

/// The file offsets that a successor's descriptor has written, or tried to.
pub(in crate::session) struct Rewritten {
    earlier: Ranges<u64>,
    latest_run: Range<u64>,
}

impl Rewritten {
    pub fn new(call: Range<u64>) -> Self {
        Self { earlier: Ranges::new(0..0), latest_run: call }
    }

    pub fn note(&mut self, call: Range<u64>) {
        if (self.latest_run.start..=self.latest_run.end).contains(&call.start) {
            self.latest_run.end = self.latest_run.end.max(call.end);
        } else {
            self.earlier.add(std::mem::replace(&mut self.latest_run, call), RUNS_MAX);
        }
    }

    pub fn all(&self) -> Ranges<u64> {
        let mut all = self.earlier.clone();
        all.add(self.latest_run.clone(), usize::MAX);
        all
    }
}
