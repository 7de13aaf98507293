//! A file that is written in order never shows zeros, even beside a write or after one that failed.
//!
//! A file is *in order* for as long as every change to it is a write that begins within the bytes which had been
//! written when it began. No write's bytes are zeros, so until then a zero can only be a hole.

use crate::contents::Fill;
use crate::timeline::Timeline;
use crate::{Call, Kind, Outcome, Violation};

pub(crate) fn check(timeline: &Timeline) -> Result<(), Violation> {
    let in_order_until = first_out_of_order(timeline);
    for read in timeline.observations().filter(|observation| observation.end < in_order_until) {
        if let (&Call::Read { offset, .. }, Outcome::Data(contents)) = (&read.call, &read.outcome)
            && let Some((hole, _)) = contents.runs(offset).find(|(_, fill)| *fill == Fill::Zeros)
        {
            let reason = format!("the byte at {} is zero, in a file that was written in order", hole.start);
            let writes = timeline.changes().rev().filter(|change| change.start <= read.end);
            return Err(Violation::new(Kind::Zeros, read, reason).citing("after", writes));
        }
    }
    Ok(())
}

/// When the first change began that may leave a hole.
fn first_out_of_order(timeline: &Timeline) -> u64 {
    // The successful writes that are under way, each with its end in time and in the file.
    let (mut running, mut size) = (Vec::new(), 0);
    for change in timeline.changes() {
        size =
            running.extract_if(.., |(end, _)| *end < change.start).map(|(_, size)| size).fold(size, u64::max);
        match change.call {
            Call::Write { offset, len, .. } if offset <= size => {
                running.extend(change.is_definite().then_some((change.end, offset + len)));
            }
            _ => return change.start,
        }
    }
    u64::MAX
}
