//! The read rule: which record each byte comes from.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use layout::{Code, Seat};

use crate::quorum::{Doubt, Verdict, serve_read, weigh};
use crate::store::Found;
use crate::{Generation, Header, Ranges, RecordKind, Seats, Sighting, Version};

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
    /// The claims with open bytes in the range. Those bytes are no hole, and cannot be read yet: see [`crate::claim`].
    pub claimed: Vec<Source>,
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

/// The releases among some records of one file, by the version of their claim.
#[derive(Default)]
pub struct Releases(BTreeMap<Version, Vec<Range<u32>>>);

impl<'a> FromIterator<&'a Header> for Releases {
    fn from_iter<I: IntoIterator<Item = &'a Header>>(headers: I) -> Self {
        let mut releases = Self::default();
        for release in headers.into_iter().filter(|header| header.is_release()) {
            releases.0.entry(release.version.claim()).or_default().push(release.range());
        }
        releases
    }
}

impl Releases {
    /// The parts of a record's range that it still occupies, in order. A release occupies none, and a claim those that have
    /// not been released.
    pub fn occupied_by(&self, header: &Header) -> Vec<Range<u32>> {
        let mut left = Ranges::new(if header.is_release() { 0..0 } else { header.range() });
        let released = header.claim_terms().and_then(|_| self.0.get(&header.version));
        released.into_iter().flatten().for_each(|range| drop(left.take(range)));
        left.take(&header.range())
    }
}

/// Takes for each byte of `range`, in the chunk at file offset `chunk`, the highest record that is not absent.
pub fn resolve(code: Code, chunk: u64, range: Range<u32>, answers: &[(Seat, &Found)]) -> Result<Plan, Doubt> {
    Resolver::default().resolve(code, chunk, range, answers)
}

/// [`resolve`] for all the attempts of one read of one range. It waits only for the writes that its first read quorum knew,
/// so writers that go on cannot keep it waiting.
#[derive(Default)]
pub struct Resolver {
    first: Option<FirstLook>,
    /// Whether a release counts only once it is complete. Any is true, but one that a dead holder has left on a few members can
    /// vanish again. Its bytes then turn from a hole into lost ones, which must not happen to a file that has been published.
    needs_complete_releases: bool,
}

/// What a read quorum knew after the read had begun. That includes a witness set, so a record which was complete by then was
/// named, or was covered by marks or cuts that were.
struct FirstLook {
    /// It is for the range up to here.
    end: u32,
    named: BTreeSet<Version>,
    /// The highest of its cuts and compactions. Later answers may do without those, and then need what they had covered.
    covered_below: Version,
}

impl FirstLook {
    fn of(range: &Range<u32>, answers: &[(Seat, &Found)]) -> Self {
        let headers = || answers.iter().flat_map(|(_, found)| &found.records).map(|record| &record.header);
        let cuts =
            answers.iter().map(|(_, found)| Version { generation: found.generation, ..Version::default() });
        let compactions = headers().filter(|header| header.is_compaction()).map(|header| header.version);
        Self {
            end: answers.iter().map(|(_, found)| found.end).fold(range.end, u32::min),
            named: headers().map(|header| header.version).collect(),
            covered_below: cuts.chain(compactions).max().unwrap_or_default(),
        }
    }

    /// Whether the read may be ordered before this record's write. A flush is as old as its claim. If the read passed it over, it
    /// would find that claim open, and take it for lost once its holder had finished with it.
    fn precedes(&self, header: &Header) -> bool {
        let is_of_named_claim =
            header.kind == RecordKind::Flush && self.named.contains(&header.version.claim());
        header.version > self.covered_below && !self.named.contains(&header.version) && !is_of_named_claim
    }
}

impl Resolver {
    /// For a read before a file is published, if `needs_complete_releases`. Otherwise it is the default.
    pub fn new(needs_complete_releases: bool) -> Self {
        Self { first: None, needs_complete_releases }
    }

    /// Judges one set of answers.
    pub fn resolve(
        &mut self,
        code: Code,
        chunk: u64,
        range: Range<u32>,
        answers: &[(Seat, &Found)],
    ) -> Result<Plan, Doubt> {
        let range = range.start..self.first.as_ref().map_or(range.end, |first| first.end);
        let outcome = plan(code, chunk, range.clone(), answers, self);
        let must_wait = |plan: &Plan| !plan.claimed.is_empty();
        if outcome.as_ref().map_or_else(|doubt| *doubt != Doubt::TooFew, must_wait) {
            self.first.get_or_insert_with(|| FirstLook::of(&range, answers));
        }
        outcome
    }
}

fn plan(
    code: Code,
    chunk: u64,
    range: Range<u32>,
    answers: &[(Seat, &Found)],
    resolver: &Resolver,
) -> Result<Plan, Doubt> {
    let first = resolver.first.as_ref();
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
    let (mut sources, mut claimed) = (Vec::new(), Vec::new());
    let records = weigh(sightings);
    let releases_that_are = |wanted: Verdict| {
        let (heard, is_weighed) = (&heard, resolver.needs_complete_releases);
        records.values().filter(|(header, _)| header.is_release()).filter_map(move |(header, evidence)| {
            let verdict = if is_weighed { evidence.verdict(header, heard) } else { Verdict::Complete };
            (verdict == wanted).then_some(*header)
        })
    };
    let releases = Releases::from_iter(releases_that_are(Verdict::Complete));
    for &(header, ref evidence) in records.values().rev() {
        while let Some(cut) = cuts.next_if(|cut| cut.version() > header.version) {
            left.take(&cut.range_in(chunk));
        }
        if !left.meets(&header.range()) {
            continue;
        }
        let open = header.is_claim_or_release().then(|| releases.occupied_by(header));
        if let Some(open) = &open
            && (!open.iter().any(|part| left.meets(part))
                || first.is_some_and(|first| first.precedes(header)))
        {
            continue;
        }
        match evidence.verdict(header, &heard) {
            Verdict::Complete if open.is_some() => {
                let mut undecided = releases_that_are(Verdict::Undecided);
                if let Some(release) = undecided.find(|it| it.version.claim() == header.version) {
                    return Err(Doubt::Undecided(release.clone()));
                }
                let spans = open.iter().flatten().flat_map(|part| left.take(part)).collect();
                claimed.push(Source { header: header.clone(), spans, holders: evidence.holders });
            }
            Verdict::Complete => {
                let spans = left.take(&header.range());
                sources.push(Source { header: header.clone(), spans, holders: evidence.holders });
            }
            Verdict::Absent => {}
            Verdict::Undecided
                if header.is_compaction() || first.is_some_and(|first| first.precedes(header)) => {}
            Verdict::Undecided => return Err(Doubt::Undecided(header.clone())),
        }
    }
    let unwritten = unwritten(chunk, range.start..end, answers, &sources);
    Ok(Plan { end, generation, sources, unwritten, claimed })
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
    fn a_publisher_takes_claimed_bytes_for_a_hole_only_if_their_release_is_complete() {
        let bare = header(0, 1, 0..0);
        let terms = crate::ClaimTerms { end: 100, token: Default::default(), forecast: None };
        let claim =
            Header { version: bare.version.claim(), kind: crate::RecordKind::Claim(terms), ..bare.clone() };
        let release = Header {
            version: bare.version.in_band(1),
            kind: crate::RecordKind::Release { end: 100 },
            ..bare
        };
        let open_claims = |is_publisher, holders| {
            let answers = [0, 1, 2]
                .map(|nth| found(&[marked(&claim), held(&release)][..1 + usize::from(nth < holders)]));
            let answers = Vec::from_iter(code().seats().zip(&answers));
            Resolver::new(is_publisher)
                .resolve(code(), CHUNK, 0..100, &answers)
                .map(|plan| plan.claimed.len())
        };
        assert_eq!(open_claims(false, 1), Ok(0));
        assert_eq!(open_claims(true, 1), Ok(1));
        assert_eq!(open_claims(true, 2), Err(Doubt::Undecided(release.clone())));
        assert_eq!(open_claims(true, 3), Ok(0));
    }

    #[test]
    fn a_read_that_has_met_a_claim_waits_for_its_undecided_flush_and_does_not_find_it_open() {
        let (bare, bytes) = (header(0, 1, 0..0), header(0, 1, 0..100));
        let terms = crate::ClaimTerms { end: 100, token: Default::default(), forecast: None };
        let claim = Header { version: bare.version.claim(), kind: RecordKind::Claim(terms), ..bare };
        let flush = Header { version: claim.version.in_band(1), kind: RecordKind::Flush, ..bytes };
        let mut resolver = Resolver::default();
        let mut open_claims = |holders| {
            let answers =
                [0, 1, 2].map(|nth| found(&[marked(&claim), held(&flush)][..1 + usize::from(nth < holders)]));
            let answers = Vec::from_iter(code().seats().zip(&answers));
            resolver.resolve(code(), CHUNK, 0..100, &answers).map(|plan| plan.claimed.len())
        };
        assert_eq!(open_claims(0), Ok(1));
        assert_eq!(open_claims(2), Err(Doubt::Undecided(flush.clone())));
        assert_eq!(open_claims(3), Ok(0));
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
        let compaction = Header { kind: crate::RecordKind::Compaction, ..header(0, 3, 0..100) };
        let holder = found(&[held(&low), marked(&middle), held(&compaction)]);
        assert_eq!(spans(&[holder.clone(), holder, found(&[held(&compaction)])]), Ok(vec![(2, 0..100)]));
    }

    #[test]
    fn a_read_waits_only_for_records_that_may_have_been_complete_at_its_first_quorum() {
        let (base, early, late) = (header(0, 1, 0..100), header(0, 2, 0..10), header(0, 3, 10..20));
        let doubting = |header| [0, 1, 2].map(|nth| found(&[marked(&base), held(header)][..2 - nth / 2]));
        let second_look = |first: [Found; 3], doubted| {
            let mut resolver = Resolver::default();
            let [_, second] = [first, doubting(doubted)]
                .map(|it| resolver.resolve(code(), CHUNK, 0..100, &Vec::from_iter(code().seats().zip(&it))));
            second.ok().map(|plan| plan.end)
        };
        let with = |change: &dyn Fn(&mut Found)| {
            let mut first = doubting(&early);
            change(&mut first[2]);
            second_look(first, &late)
        };
        assert_eq!(second_look(doubting(&early), &early), None);
        assert_eq!(with(&|_| ()), Some(100));
        // In each of these, the first quorum might not have named the late record even if it was complete.
        assert_eq!(with(&|found| found.end = 10), Some(10));
        assert_eq!(with(&|found| found.generation = Generation(1)), None);
        assert_eq!(
            with(&|found| found
                .records
                .push(marked(&Header { kind: crate::RecordKind::Compaction, ..header(0, 4, 10..20) }))),
            None
        );
        assert_eq!(second_look(doubting(&early).map(|it| Found { standing: Blank, ..it }), &late), None);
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
