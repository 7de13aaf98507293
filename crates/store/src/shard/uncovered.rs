//! The bytes of a chunk that no higher mark or cut covers, as a pass goes down through its versions.

use std::ops::Range;

use layout::Code;
use protocol::Ranges;

/// It is kept twice, because a narrow record [covers](protocol::Header::may_cover) no wide one.
pub(super) struct Uncovered {
    for_narrow: Ranges,
    for_wide: Ranges,
}

impl Uncovered {
    pub(super) fn new(range: Range<u32>) -> Self {
        Self { for_narrow: Ranges::new(range.clone()), for_wide: Ranges::new(range) }
    }

    /// Takes the bytes of a mark with this code, or of a cut.
    pub(super) fn take(&mut self, range: &Range<u32>, code: Option<Code>) {
        self.for_narrow.take(range);
        if code.is_none_or(is_wide) {
            self.for_wide.take(range);
        }
    }

    /// Whether a record with this code has a byte left.
    pub(super) fn meets(&self, range: &Range<u32>, code: Code) -> bool {
        if is_wide(code) { self.for_wide.meets(range) } else { self.for_narrow.meets(range) }
    }
}

fn is_wide(code: Code) -> bool {
    code != code.core()
}
