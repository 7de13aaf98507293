//! Judges every byte of every read.
//!
//! A truncate counts as a write of zeros from its size on. For each byte we keep its *candidates*:
//! the writes that have ended and may still be there. A read must return a candidate's byte, or that
//! of a write which runs beside it. A candidate leaves in two ways:
//!
//! - It is overwritten: a write that began after it had returned or failed has succeeded (promise 3).
//! - It has lost: it succeeded, and a read with no write beside it returned something else (promise 4).
//!
//! So no read rules out a call that failed, which may still show where nothing has been written since.

use crate::contents::Fill;
use crate::timeline::{Step, Timeline};
use crate::{Call, Event, Kind, Outcome, Violation};
use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) fn check(timeline: &Timeline) -> Result<(), Violation> {
    let mut file = Candidates::of_empty_file();
    for Step { ended, concurrent, observation: read } in timeline.steps() {
        ended.into_iter().filter_map(Source::of).for_each(|source| file.add(source));
        let (&Call::Read { offset, .. }, Outcome::Data(contents)) = (&read.call, &read.outcome) else {
            continue;
        };
        let beside: Vec<_> = concurrent.into_iter().filter_map(Source::of).collect();
        for (range, fill) in contents.runs(offset) {
            file.judge(read, range, fill, &beside)
                .map_err(|at| explain(timeline, read, at, fill, file.at(at), &beside))?;
        }
    }
    Ok(())
}

/// Where bytes can come from: a write, a truncate, or, with no event, the empty file.
#[derive(Clone)]
struct Source<'a> {
    event: Option<&'a Event>,
    range: Range<u64>,
    fill: Fill,
}

impl<'a> Source<'a> {
    fn of(event: &'a Event) -> Option<Source<'a>> {
        let (range, fill) = match event.call {
            Call::Write { offset, len, stamp, .. } => (offset..offset + len, Fill::Stamped(stamp)),
            Call::Truncate { size, .. } => (size..u64::MAX, Fill::Zeros),
            _ => return None,
        };
        Some(Source { event: Some(event), range, fill })
    }

    fn gives(&self, at: u64, fill: Fill) -> bool {
        self.range.contains(&at) && self.fill.byte(at) == fill.byte(at)
    }

    fn succeeded(&self) -> bool {
        self.event.is_none_or(Event::is_definite)
    }

    /// The service carries on with a truncate that its caller gave up, so it may be under way at any later time.
    fn is_failed_truncate(&self) -> bool {
        self.fill == Fill::Zeros && !self.succeeded()
    }

    /// A buffered write that its own node has read may be lost afterwards: see [`crate::buffered`].
    fn may_vanish(&self) -> bool {
        self.event.is_some_and(|event| event.outcome == Outcome::Pending)
    }

    fn precedes(&self, other: &Event) -> bool {
        self.event.is_none_or(|event| event.precedes(other))
    }
}

#[derive(Clone)]
struct Candidate<'a> {
    source: Source<'a>,
    /// At most one for each fill that it lost to.
    defeats: Vec<Defeat<'a>>,
}

/// Reads that start at or after `since` must not see a candidate, because `read` found `fill` there.
#[derive(Clone, Copy)]
struct Defeat<'a> {
    since: u64,
    read: &'a Event,
    fill: Fill,
}

impl<'a> Candidate<'a> {
    fn defeats_before(&self, read: &Event) -> impl Iterator<Item = &Defeat<'a>> {
        self.defeats.iter().filter(|defeat| defeat.since <= read.start)
    }

    fn is_open_to(&self, read: &Event) -> bool {
        self.defeats_before(read).next().is_none()
    }

    /// It loses a run at a time, but the winners may have the same byte here, and then nothing told them apart.
    fn is_open_at(&self, at: u64, read: &Event) -> bool {
        self.defeats_before(read).all(|defeat| self.source.gives(at, defeat.fill))
    }

    fn suffer(&mut self, defeat: Defeat<'a>) {
        match self.defeats.iter_mut().find(|known| known.fill == defeat.fill) {
            Some(known) if known.since <= defeat.since => {}
            Some(known) => *known = defeat,
            None => self.defeats.push(defeat),
        }
    }
}

/// Each entry holds for the bytes from its key up to the next key.
struct Candidates<'a>(BTreeMap<u64, Vec<Candidate<'a>>>);

impl<'a> Candidates<'a> {
    fn of_empty_file() -> Self {
        let source = Source { event: None, range: 0..u64::MAX, fill: Fill::Zeros };
        Candidates(BTreeMap::from([(0, vec![Candidate { source, defeats: Vec::new() }])]))
    }

    fn at(&self, offset: u64) -> &[Candidate<'a>] {
        self.0.range(..=offset).next_back().map_or(&[], |(_, candidates)| candidates)
    }

    /// The entries for exactly these bytes.
    fn edit(&mut self, range: Range<u64>) -> impl Iterator<Item = (&u64, &mut Vec<Candidate<'a>>)> {
        for edge in [range.start, range.end] {
            if !self.0.contains_key(&edge) {
                self.0.insert(edge, self.at(edge).to_vec());
            }
        }
        self.0.range_mut(range)
    }

    fn add(&mut self, source: Source<'a>) {
        let overwriter = source.event.filter(|event| event.is_definite());
        let mut redundant = Vec::new();
        let mut previous_is_alone = false;
        for (&key, candidates) in self.edit(source.range.clone()) {
            candidates.retain(|old| !overwriter.is_some_and(|new| old.source.precedes(new)));
            let is_alone = candidates.is_empty();
            candidates.push(Candidate { source: source.clone(), defeats: Vec::new() });
            if is_alone && previous_is_alone {
                redundant.push(key);
            }
            previous_is_alone = is_alone;
        }
        for key in redundant {
            self.0.remove(&key);
        }
    }

    /// Judges one run of a read, and learns from it. The error is the first byte that has no source.
    fn judge(&mut self, read: &'a Event, run: Range<u64>, fill: Fill, beside: &[Source]) -> Result<(), u64> {
        let mut at = run.start;
        while at < run.end {
            let edges = beside.iter().flat_map(|source| [source.range.start, source.range.end]);
            let next_key = self.0.range(at + 1..).next().map(|(&key, _)| key);
            let end = edges.chain(next_key).filter(|&edge| edge > at).fold(run.end, u64::min);
            at = self.judge_some(read, at..end, fill, beside)?;
        }
        Ok(())
    }

    /// Judges the first bytes of `piece`, in which no source begins or ends, and returns where it stopped.
    fn judge_some(
        &mut self,
        read: &'a Event,
        piece: Range<u64>,
        fill: Fill,
        beside: &[Source],
    ) -> Result<u64, u64> {
        let at = piece.start;
        let beside = || beside.iter().filter(|source| source.range.contains(&at));
        let open = || self.at(at).iter().filter(|it| it.is_open_to(read)).map(|it| &it.source);
        let is_whole = open().chain(beside()).any(|source| source.fill == fill);
        let open_here = || self.at(at).iter().filter(|it| it.is_open_at(at, read)).map(|it| &it.source);
        if !is_whole && !open_here().chain(beside()).any(|source| source.gives(at, fill)) {
            return Err(at);
        }
        let end = if is_whole { piece.end } else { at + 1 };
        let loses = |source: &Source| {
            source.succeeded() && if is_whole { source.fill != fill } else { !source.gives(at, fill) }
        };
        // A truncate beside the read cannot be where its data came from.
        let mut under_way =
            beside().chain(open().filter(|source| source.is_failed_truncate() || source.may_vanish()));
        let is_quiet = under_way.all(|source| source.fill == Fill::Zeros && fill != Fill::Zeros);
        drop(under_way);
        if is_quiet && open_here().any(loses) {
            // A failed write may have landed only just before this read ended.
            let is_settled = open().all(|source| source.succeeded() || source.is_failed_truncate());
            let since = if is_settled { read.start } else { read.end.saturating_add(1) };
            let candidates = self.edit(at..end).flat_map(|(_, candidates)| candidates);
            for loser in candidates.filter(|candidate| loses(&candidate.source)) {
                loser.suffer(Defeat { since, read, fill });
            }
        }
        Ok(end)
    }
}

fn explain(
    timeline: &Timeline,
    read: &Event,
    at: u64,
    fill: Fill,
    held: &[Candidate],
    beside: &[Source],
) -> Violation {
    let fits = |source: &Source| match fill {
        Fill::Repeated(_) => source.gives(at, fill),
        _ => source.range.contains(&at) && source.fill == fill,
    };
    let loser = held.iter().find(|candidate| candidate.source.gives(at, fill));
    let older =
        || timeline.changes().rev().filter(|it| it.start <= read.end).filter_map(Source::of).find(fits);
    let origin = loser.map(|loser| loser.source.clone()).or_else(older);
    let kind = match (loser, fill, &origin) {
        (Some(_), ..) => Kind::Disagreement,
        (None, Fill::Zeros, _) => Kind::Zeros,
        (None, _, Some(_)) => Kind::Stale,
        (None, _, None) => Kind::Garbage,
    };
    let open = held.iter().filter(|candidate| candidate.is_open_to(read));
    Violation::new(kind, read, format!("the byte at {at} is {:#04x}", fill.byte(at)))
        .citing("it is from", origin.and_then(|source| source.event))
        .citing("unlike", loser.and_then(|loser| loser.defeats_before(read).next()).map(|defeat| defeat.read))
        .citing("expected", open.filter_map(|candidate| candidate.source.event))
        .citing("or", beside.iter().filter(|source| source.range.contains(&at)).filter_map(|it| it.event))
}
