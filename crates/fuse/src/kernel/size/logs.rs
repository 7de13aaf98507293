//! Tells a log from a file that ranks write side by side. Nothing here does I/O.
//!
//! Under `ulimit -f`, a far size kills a program that turns to appending, as `make` does with its output. A log whose writers
//! have `O_APPEND`, or share one position, never gets that size. Any other log has writers that each begin at offset 0, as with
//! `> log 2> log`, and go on in short writes with no gap. Ranks do not, and only they gain from the far size.

use std::ops::Range;

use crate::caller::thread::Thread;

/// `stdio` flushes no more than this at a time, unless it is given a longer line.
const SHORT_WRITE_MAX: u64 = 64 << 10;

/// What a file's writes on this node have looked like, since its first open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Pattern {
    #[default]
    Unknown,
    BegunBy(Option<Thread>),
    Log,
    Other,
}

impl Pattern {
    /// After a write to a file of this size.
    pub(crate) fn after(self, writer: Option<Thread>, write: Range<u64>, size: u64) -> Self {
        match self {
            _ if write.start > size || write.end - write.start > SHORT_WRITE_MAX => Self::Other,
            Self::Unknown if write.start == 0 => Self::BegunBy(writer),
            Self::BegunBy(first) if write.start == 0 && first != writer => Self::Log,
            _ => self,
        }
    }
}

#[test]
fn a_file_is_a_log_from_its_second_beginning_until_a_long_write_or_a_gap() {
    let pattern = |writes: &[(u32, Range<u64>)]| {
        let step =
            |it: Pattern, (writer, write): &(_, Range<_>)| it.after(Some(Thread(*writer)), write.clone(), 10);
        writes.iter().fold(Pattern::Unknown, step)
    };
    assert_eq!(pattern(&[(1, 0..10), (2, 0..5), (1, 10..20)]), Pattern::Log);
    assert_ne!(pattern(&[(1, 0..10), (1, 0..5), (2, 10..20)]), Pattern::Log);
    for slab in [11..20, 10..1 << 20] {
        assert_eq!(pattern(&[(1, 0..10), (2, 0..10), (2, slab), (3, 0..10)]), Pattern::Other);
    }
}
