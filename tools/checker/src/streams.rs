//! The contract of write-behind. It is the strict one, in which a write that has returned reads back or the read fails,
//! with two exceptions.
//!
//! | what is given up | how the history changes |
//! |---|---|
//! | A silent node may have reserved bytes past the end of the file, and sizes cover those. | A failed write of those bytes accounts for the sizes, until the node has synced. It supplies no byte to any read. |
//! | An unsynced write may vanish, if its node was frozen, or a rerun has ended a dead node's stream. | From then on the write has no outcome. |

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Call, Event, History, Outcome, Stamp, Summary, Violation, bytes, growth, names, size, timelines,
};

/// What one write is allowed beyond the strict contract. The default is nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leeway {
    /// Reads and sizes that end at this time or later may miss the write.
    pub may_vanish_from: Option<u64>,
    /// The bytes that its node may have reserved and never given back.
    pub reservation: Option<Reservation>,
}

/// Bytes from the start of a write on, which a size may cover although nobody has written them.
#[derive(Clone, Copy, Debug)]
pub struct Reservation {
    /// The file offset at which they end.
    pub end: u64,
    /// A truncate that begins after this time cuts them off.
    pub made_by: u64,
    /// No size that is asked for after this time covers them, because their node has given them back.
    pub released_by: Option<u64>,
}

/// Like [`crate::check`] and [`crate::check_growth`], for files that are written behind. `leeways` has one entry for each event.
pub fn check_streams(history: &History, leeways: &[Leeway]) -> Result<Summary, Violation> {
    assert_eq!(history.events().len(), leeways.len(), "each event has a leeway");
    let events = || history.events().iter().zip(leeways);
    let reservations = Vec::from_iter(events().filter_map(|(event, leeway)| as_failed_write(event, leeway)));

    let mut strict_until = BTreeMap::new();
    for (file, from) in events().filter_map(|(event, it)| event.call.file().zip(it.may_vanish_from)) {
        strict_until.entry(file).and_modify(|until| *until = from.min(*until)).or_insert(from);
    }
    let is_judged_strictly = |event: &&Event| match event.call {
        Call::Read { file, .. } | Call::Stat { file } => {
            strict_until.get(&file).is_none_or(|&until| event.end < until)
        }
        _ => true,
    };
    let strict = Vec::from_iter(history.events().iter().filter(is_judged_strictly).cloned());
    check_files(&strict, &reservations)?;
    for (file, timeline) in timelines(&strict) {
        // A reservation can leave a hole before it.
        if reservations.iter().all(|it| it.call.file() != Some(file)) {
            growth::check(&timeline)?;
        }
    }

    let relax = |(event, leeway): (&Event, &Leeway)| match leeway.may_vanish_from {
        Some(_) => Event { outcome: Outcome::Pending, ..event.clone() },
        None => event.clone(),
    };
    let relaxed = Vec::from_iter(events().map(relax));
    check_files(&relaxed, &reservations)?;
    check_sizes_after_releases(&relaxed, leeways)?;
    let on_names = history.events().iter().filter(|event| event.call.file().is_none());
    names::check(on_names.collect(), names::Late::Forever)?;
    Ok(Summary::of(history))
}

/// Judges the sizes after each release again, without the reservations that had been given back by then.
fn check_sizes_after_releases(events: &[Event], leeways: &[Leeway]) -> Result<(), Violation> {
    let released_by = |leeway: &Leeway| leeway.reservation?.released_by;
    BTreeSet::from_iter(leeways.iter().filter_map(released_by)).into_iter().try_for_each(|release| {
        let standing =
            events.iter().zip(leeways).filter(|(_, it)| released_by(it).is_none_or(|by| by > release));
        let reservations = Vec::from_iter(standing.filter_map(|(event, it)| as_failed_write(event, it)));
        let is_judged =
            |it: &&Event| it.start > release || !matches!(it.call, Call::Read { .. } | Call::Stat { .. });
        let events = events.iter().filter(is_judged).chain(&reservations);
        timelines(events).try_for_each(|(_, timeline)| size::check(&timeline))
    })
}

fn as_failed_write(event: &Event, leeway: &Leeway) -> Option<Event> {
    let (&Call::Write { file, offset, .. }, Reservation { end, made_by, .. }) =
        (&event.call, leeway.reservation?)
    else {
        return None;
    };
    let call = Call::Write { file, offset, len: end - offset, stamp: Stamp(0) };
    Some(Event { call, end: made_by, outcome: Outcome::Failed("only reserved".into()), ..*event })
}

fn check_files(events: &[Event], reservations: &[Event]) -> Result<(), Violation> {
    timelines(events).try_for_each(|(_, timeline)| bytes::check(&timeline))?;
    timelines(events.iter().chain(reservations)).try_for_each(|(_, timeline)| size::check(&timeline))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contents, Kind};

    /// Judges a write of bytes 0 to 4 that ends at time 2, and then an observation that ends at time 6.
    fn verdict(leeway: Leeway, call: Call, outcome: Outcome) -> Option<Kind> {
        let write = Call::Write { file: 1, offset: 0, len: 4, stamp: Stamp(7) };
        let events = [
            Event { client: 0, start: 1, end: 2, call: write, outcome: Outcome::Done },
            Event { client: 1, start: 5, end: 6, call, outcome },
        ];
        check_streams(&History::from_iter(events), &[leeway, Leeway::default()]).err().map(|it| it.kind)
    }

    #[test]
    fn a_reservation_accounts_for_a_longer_size_and_for_nothing_else() {
        let until = |released_by| Leeway {
            reservation: Some(Reservation { end: 10, made_by: 3, released_by }),
            ..Leeway::default()
        };
        let reserved = until(None);
        let size = |leeway, size| verdict(leeway, Call::Stat { file: 1 }, Outcome::Size(size));
        assert_eq!(size(reserved, 10), None);
        assert_eq!([size(until(Some(5)), 10), size(until(Some(4)), 10)], [None, Some(Kind::TooLong)]);
        assert_eq!(size(reserved, 11), Some(Kind::TooLong));
        assert_eq!(size(reserved, 3), Some(Kind::TooShort));
        assert_eq!(size(Leeway::default(), 10), Some(Kind::TooLong));
        let (read, zeros) = (Call::Read { file: 1, offset: 0, len: 4 }, Contents::new(0, &[0; 4]));
        assert_eq!(verdict(reserved, read, Outcome::Data(zeros)), Some(Kind::Zeros));
    }

    #[test]
    fn a_write_may_be_missed_only_from_the_time_given() {
        let size_if_from = |time| {
            let leeway = Leeway { may_vanish_from: Some(time), ..Leeway::default() };
            verdict(leeway, Call::Stat { file: 1 }, Outcome::Size(0))
        };
        assert_eq!([size_if_from(6), size_if_from(7)], [None, Some(Kind::TooShort)]);
    }
}
