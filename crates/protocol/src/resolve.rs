//! The read rule: which record each byte comes from.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use layout::{Code, Seat};

use crate::quorum::{Doubt, Verdict, serve_read, weigh};
use crate::store::Found;
use crate::{Generation, Header, Ranges, Seats, Sighting};

/// Where the bytes of a range are.
#[derive(Clone, Debug)]
pub struct Plan {
    /// How far the answers reach. A member with very many records answers for a prefix of the range.
    pub end: u32,
    /// The newest truncate that any of them knows.
    pub generation: Generation,
    /// The records that supply bytes, highest first. What they leave is covered by no record.
    pub sources: Vec<Source>,
    /// The parts of what they leave that are no hole, in order: see [`crate::Unwritten`].
    pub unwritten: Vec<Range<u32>>,
}

/// A complete record, and the bytes for which it is the highest.
#[derive(Clone, Debug)]
pub struct Source {
    /// The record.
    pub header: Header,
    /// Its live bytes, in order.
    pub spans: Vec<Range<u32>>,
    /// Members that said that they have their fragment.
    pub holders: Seats,
}

/// Takes for each byte of `range`, in the chunk at file offset `chunk`, the highest record that is not absent.
pub fn resolve(code: Code, chunk: u64, range: Range<u32>, answers: &[(Seat, &Found)]) -> Result<Plan, Doubt> {
    let heard: Vec<_> = answers.iter().map(|(seat, found)| (*seat, found.standing)).collect();
    if !serve_read(code, answers.iter().map(|&(seat, found)| (seat, found.standing, found.is_unsure))) {
        return Err(Doubt::TooFew);
    }
    let end = answers.iter().map(|(_, found)| found.end).fold(range.end, u32::min);
    let generation = answers.iter().map(|(_, found)| found.generation).max().unwrap_or_default();
    let mut cuts: Vec<_> = answers.iter().flat_map(|(_, found)| &found.cuts).collect();
    cuts.sort_by_key(|cut| Reverse(cut.generation));
    let mut cuts = cuts.into_iter().peekable();
    let sightings =
        answers.iter().flat_map(|(seat, found)| found.records.iter().map(|record| (*seat, record)));

    let mut left = Ranges::new(range.start..end);
    let mut sources = Vec::new();
    for (header, evidence) in weigh(sightings).into_values().rev() {
        while let Some(cut) = cuts.next_if(|cut| cut.version() > header.version) {
            left.take(&cut.range_in(chunk));
        }
        if !left.meets(&header.range()) {
            continue;
        }
        match evidence.verdict(header, &heard) {
            Verdict::Complete => {
                let spans = left.take(&header.range());
                sources.push(Source { header: header.clone(), spans, holders: evidence.holders });
            }
            Verdict::Absent => {}
            Verdict::Undecided if header.compacted => {}
            Verdict::Undecided => return Err(Doubt::Undecided(header.clone())),
        }
    }
    let unwritten = unwritten(chunk, range.start..end, answers, &sources);
    Ok(Plan { end, generation, sources, unwritten })
}

fn unwritten(
    chunk: u64,
    range: Range<u32>,
    answers: &[(Seat, &Found)],
    sources: &[Source],
) -> Vec<Range<u32>> {
    let mut facts = answers.iter().flat_map(|(_, found)| &found.unwritten).peekable();
    if facts.peek().is_none() {
        return Vec::new();
    }
    let mut holes = Ranges::new(range);
    sources.iter().flat_map(|source| &source.spans).for_each(|span| drop(holes.take(span)));
    let cuts = || answers.iter().flat_map(|(_, found)| &found.cuts);
    let mut spans = Vec::from_iter(facts.flat_map(|fact| holes.take(&fact.range_in(chunk, cuts()))));
    spans.sort_by_key(|span| span.start);
    spans
}

/// How far the answers reach into `range`, if up to there each has marked every record of its seat that any of them knows.
/// They are in the order of the seats.
pub fn marked_by_all(range: Range<u32>, answers: &[Found]) -> Option<u32> {
    let end = answers.iter().map(|found| found.end).fold(range.end, u32::min);
    let mut lacking = BTreeMap::new();
    for (seat, found) in (0..).map(Seat).zip(answers) {
        for Sighting { header, marked, .. } in found.records.iter().filter(|it| it.header.range().start < end)
        {
            let seats = lacking.entry(header.version).or_insert(Seats::all(header.stripe.code));
            marked.then(|| seats.remove(seat))?;
        }
    }
    (end > range.start && !answers.is_empty() && lacking.values().all(|seats| seats.is_empty()))
        .then_some(end)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quorum::MemberState::{Blank, CaughtUp};
    use crate::samples::{CHUNK, code, header, held, marked};
    use crate::{Sighting, Truncation};

    fn found(records: &[Sighting]) -> Found {
        let (generation, cuts, sent, unwritten) = Default::default();
        Found {
            standing: CaughtUp,
            is_unsure: false,
            end: 100,
            generation,
            cuts,
            records: records.to_vec(),
            sent,
            unwritten,
        }
    }

    /// The counter of the record that supplies each span of bytes 0..100, in the order of the bytes.
    fn spans(answers: &[Found]) -> Result<Vec<(u64, Range<u32>)>, Doubt> {
        let plan = resolve(code(), CHUNK, 0..100, &Vec::from_iter(code().seats().zip(answers)))?;
        let of =
            |source: Source| source.spans.into_iter().map(move |span| (source.header.version.counter, span));
        let mut spans: Vec<_> = plan.sources.into_iter().flat_map(of).collect();
        spans.sort_by_key(|(_, span)| span.start);
        Ok(spans)
    }

    #[test]
    fn each_byte_comes_from_the_highest_record_that_anyone_has_marked() {
        let (low, high) = (header(0, 1, 10..90), header(0, 2, 40..50));
        let answers = [found(&[marked(&low)]), found(&[]), found(&[marked(&high)])];
        assert_eq!(spans(&answers), Ok(vec![(1, 10..40), (2, 40..50), (1, 50..90)]));
    }

    #[test]
    fn too_few_answers_or_no_witness_set_decide_nothing() {
        let blank = Found { standing: Blank, ..found(&[]) };
        assert_eq!(spans(&[found(&[]), found(&[])]), Err(Doubt::TooFew));
        assert_eq!(spans(&[found(&[]), blank.clone(), blank]), Err(Doubt::TooFew));
    }

    #[test]
    fn an_unmarked_record_is_passed_over_waited_for_or_used_as_its_holders_grow() {
        let (low, high) = (header(0, 1, 0..100), header(0, 2, 0..100));
        let with = |holders| {
            [0, 1, 2].map(|nth| found(&[marked(&low), held(&high)][..1 + usize::from(nth < holders)]))
        };
        assert_eq!(spans(&with(1)), Ok(vec![(1, 0..100)]));
        assert_eq!(spans(&with(2)), Err(Doubt::Undecided(high.clone())));
        assert_eq!(spans(&with(3)), Ok(vec![(2, 0..100)]));
    }

    #[test]
    fn an_undecided_record_holds_nobody_up_if_it_is_covered_or_only_a_compaction() {
        let (low, middle) = (header(0, 1, 0..50), header(0, 2, 0..100));
        let compaction = Header { compacted: true, ..header(0, 3, 0..100) };
        let holder = found(&[held(&low), marked(&middle), held(&compaction)]);
        assert_eq!(spans(&[holder.clone(), holder, found(&[held(&compaction)])]), Ok(vec![(2, 0..100)]));
    }

    #[test]
    fn a_cut_that_one_member_knows_hides_only_earlier_generations() {
        let records = found(&[marked(&header(0, 9, 0..100)), marked(&header(1, 1, 60..70))]);
        let cut = |generation, from| Truncation { generation: Generation(generation), from, size: from };
        let with = |cuts| spans(&[records.clone(), records.clone(), Found { cuts, ..found(&[]) }]);
        assert_eq!(with(vec![cut(1, CHUNK + 30)]), Ok(vec![(9, 0..30), (1, 60..70)]));
        assert_eq!(with(vec![cut(1, 0), cut(2, CHUNK + 65)]), Ok(vec![(1, 60..65)]));
        assert_eq!(with(vec![cut(1, 1 << 40)]), Ok(vec![(9, 0..60), (1, 60..70), (9, 70..100)]));
    }

    #[test]
    fn bytes_are_unwritten_until_a_record_or_a_later_cut_covers_them() {
        let fact = crate::Unwritten { generation: Generation(1), start: CHUNK + 20, end: CHUNK + 80 };
        let with = |generation, from| {
            let cuts = vec![Truncation {
                generation: Generation(generation),
                from: CHUNK + from,
                size: CHUNK + from,
            }];
            let (told, cut) = (Found { unwritten: vec![fact], ..found(&[]) }, Found { cuts, ..found(&[]) });
            let records = found(&[marked(&header(0, 1, 0..100)), marked(&header(1, 1, 30..40))]);
            let mut answers = [told, cut, records];
            answers[2].cuts.push(Truncation {
                generation: Generation(1),
                from: CHUNK + 20,
                size: CHUNK + 20,
            });
            resolve(code(), CHUNK, 0..100, &Vec::from_iter(code().seats().zip(&answers))).unwrap().unwritten
        };
        assert_eq!(with(1, 20), [20..30, 40..80]);
        assert_eq!(with(2, 50), [20..30, 40..50]);
        assert_eq!(with(2, 10), []);
    }

    #[test]
    fn a_range_is_marked_by_all_only_if_nobody_lacks_a_record_or_its_mark() {
        let (near, far) = (header(0, 1, 0..50), header(0, 2, 60..100));
        let rest = vec![found(&[marked(&near), marked(&far)]); code().n() - 1];
        let with = |last| marked_by_all(0..100, &[&rest[..], &[last]].concat());
        assert_eq!(with(found(&[marked(&near), marked(&far)])), Some(100));
        assert_eq!(with(found(&[marked(&near), held(&far)])), None);
        assert_eq!(with(found(&[marked(&near)])), None);
        assert_eq!(with(Found { end: 60, ..found(&[marked(&near)]) }), Some(60));
    }

    #[test]
    fn the_plan_ends_where_the_shortest_answer_does() {
        let whole = found(&[marked(&header(0, 1, 0..100))]);
        assert_eq!(spans(&[whole.clone(), Found { end: 40, ..found(&[]) }, whole]), Ok(vec![(1, 0..40)]));
    }
}
