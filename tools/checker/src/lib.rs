//! Judges what clients sent and got back against the promises, byte by byte.
//!
//! This crate knows nothing of records, versions or quorums, and depends on no other part of
//! Stripeline. It sees calls, their times and their outcomes, and asks three questions:
//!
//! - `bytes`: does every byte read come from a write that may still be there, and do readers agree?
//! - `size`: does every size, and every end of file, fit the writes and truncates around it?
//! - `names`: did creates, renames and unlinks each happen once or not at all, in some order?
//!
//! [`check_growth`] also rules out holes in a file that is written in order, and [`check_late_names`] a failed change
//! to a name that lands over a later one.
//! A [`LockedFile`] is stricter, for a file that is only used under a lock.
//!
//! It allows all that the design leaves open. A call that failed, or whose process was killed, may take effect in
//! whole or in part, and may show only later. But such a write, truncate or fallocate is ordered before every change
//! that began after its end. A call that never returned, and whose process nobody saw die, has no end.
//! No call is atomic over more than one byte. A read that overlaps a write in time may see either side of it.
//!
//! It takes the design's strict reading of durability: a write counts from the moment it returns, so
//! `fsync` changes no verdict. For buffered files, [`check_buffered`] relaxes that, and so does [`check_streams`] for write-behind.

mod buffered;
mod bytes;
mod contents;
mod growth;
mod history;
mod locks;
mod names;
mod size;
mod streams;
mod timeline;
mod verdict;

pub use buffered::{Caller, View};
pub use contents::{Contents, Stamp};
pub use history::{Call, Event, History, Outcome, Ticket};
pub use locks::{LockedFile, Turn};
pub use streams::{Leeway, Reservation, check_streams};
pub use verdict::{Kind, Summary, Violation};

use buffered::Unsynced;
use std::collections::BTreeMap;
use timeline::Timeline;

/// Like [`check`], by the contract of buffered writes. `callers` has one entry for each event.
pub fn check_buffered(history: &History, callers: &[Caller]) -> Result<Summary, Violation> {
    for unsynced in [Unsynced::Pending, Unsynced::Kept] {
        let relaxed = buffered::relax(history, callers, unsynced);
        check(&relaxed)?;
    }
    Ok(Summary::of(history))
}

/// Demands, beyond [`check`], that an unbuffered file which is written in order never shows zeros.
pub fn check_growth(history: &History) -> Result<(), Violation> {
    timelines(history.events()).try_for_each(|(_, timeline)| growth::check(&timeline))
}

/// Demands, beyond [`check`], that a failed change to a name never lands over one that began after its end.
pub fn check_late_names(history: &History) -> Result<(), Violation> {
    let on_names = history.events().iter().filter(|event| event.call.file().is_none());
    names::check(on_names.collect(), names::Late::UntilOvertaken)
}

/// Judges a history in which every file began empty and every name absent.
pub fn check(history: &History) -> Result<Summary, Violation> {
    if let Some(event) = history.events().iter().find(|event| !event.is_well_formed()) {
        return Err(Violation::new(Kind::Malformed, event, "this outcome does not fit this call"));
    }
    for (_, timeline) in timelines(history.events()) {
        bytes::check(&timeline)?;
        size::check(&timeline)?;
    }
    let on_names = history.events().iter().filter(|event| event.call.file().is_none());
    names::check(on_names.collect(), names::Late::Forever)?;
    Ok(Summary::of(history))
}

/// The calls on each file.
fn timelines<'a>(events: impl IntoIterator<Item = &'a Event>) -> impl Iterator<Item = (u64, Timeline<'a>)> {
    let mut by_file = BTreeMap::<u64, Vec<&Event>>::new();
    for event in events {
        if let Some(file) = event.call.file() {
            by_file.entry(file).or_default().push(event);
        }
    }
    by_file.into_iter().map(|(file, events)| (file, Timeline::new(events)))
}
