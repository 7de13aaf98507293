//! Judges a history of the load on buffered files.

use std::ops::RangeInclusive;

use checker::{Caller, Event, History, Summary, View, Violation};

/// `cut_off` are the times during which a mount may have been dead, without its lease or unable to write. If they are
/// not known, any write that was not synced may be lost.
///
/// A journal does not name the mount, so each client counts as a node. A client syncs each file before it opens the
/// next, so it counts as one descriptor too.
pub fn check_buffered(
    history: &History,
    cut_off: Option<&[RangeInclusive<u64>]>,
) -> Result<Summary, Violation> {
    let caller = |event: &Event| {
        let may_lose_buffer = cut_off.is_none_or(|windows| windows.iter().any(|it| event.start <= *it.end()));
        Caller { node: event.client, descriptor: 0, view: View::Reading, may_lose_buffer }
    };
    checker::check_buffered(history, &Vec::from_iter(history.events().iter().map(caller)))
}
