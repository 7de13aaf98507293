//! Checks the live records of one chunk: every fragment against its checksums, and the parity against the data.

use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use layout::{Piece, Stripe};
use protocol::quorum::{Doubt, MemberState, is_stranded};
use protocol::resolve::{Plan, Source, resolve};
use protocol::store::{Decide, Fetch, Found, Lookup, Priority, Refusal};
use protocol::{Epoch, FileId, Group, Header, Holding, Ranges, Seat, Sighting};

use crate::members::Members;
use crate::{Problem, Report};

/// A restart, or a write in flight, can make a chunk look out of reach. So a problem counts only at this look.
const LOOKS: usize = 3;
/// How many changes of epoch one lookup, or one record's examination, follows.
const EPOCHS_MAX: usize = 16;

const RECORDS_AT_ONCE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    Sound,
    Weakened,
    WrongParity,
    /// Too few fragments are within reach, and servers that do not answer may have the rest.
    Unreachable,
    Lost,
}

/// A chunk that some member has records in.
#[derive(Clone)]
pub struct Object {
    pub file: FileId,
    /// All of the chunk.
    pub piece: Piece,
}

impl Object {
    /// Stands for the file's path, which is sought only if the file has a problem.
    pub fn path(&self) -> String {
        format!("file {}", self.file)
    }
}

/// What the looks at one chunk have found so far.
#[derive(Default)]
pub struct Findings {
    /// Those of the latest look.
    report: Report,
    undecided: Vec<Undecided>,
    looks: usize,
}

/// A record that a reader would have to wait for. It may have been acknowledged.
pub struct Undecided {
    header: Header,
    /// Its bytes that no later record covers, in the file.
    ranges: Vec<Range<u64>>,
    /// Whether enough members answer, and enough of them hold it, for it to be filled in.
    may_be_filled: bool,
    /// Whether an earlier look found it undecided too, or could not tell. A write that is merely in flight is not.
    has_lasted: bool,
}

impl Findings {
    /// Looks at the chunk once more. Returns whether that leaves something that a later look may clear up.
    pub async fn look(&mut self, members: &Members, object: &Object) -> bool {
        let (report, mut undecided) = look(members, object).await;
        let was_blind = self.report.problems.iter().any(|it| matches!(it, Problem::Unchecked { .. }));
        for record in &mut undecided {
            record.has_lasted = was_blind || self.undecided.iter().any(|old| old.header == record.header);
            if record.has_lasted {
                ask_to_decide(members, &members.group(object.piece.group), &record.header).await;
            }
        }
        *self = Self { report, undecided, looks: self.looks + 1 };
        match self.looks < LOOKS {
            true => !self.report.problems.is_empty() || !self.undecided.is_empty(),
            false => self.undecided.iter().any(|record| record.has_lasted && record.may_be_filled),
        }
    }

    /// A record that the members were asked to decide, and could not, makes reads of its bytes fail.
    pub fn into_report(self, object: &Object) -> Report {
        let Self { mut report, undecided, .. } = self;
        for Undecided { ranges, has_lasted, .. } in undecided {
            report.undecided_records += u64::from(!has_lasted);
            let ranges = ranges.into_iter().filter(|_| has_lasted);
            report.problems.extend(ranges.map(|range| Problem::Unreachable { path: object.path(), range }));
        }
        report
    }
}

/// As a reader would, so that the members give its writer no more time.
async fn ask_to_decide(members: &Members, group: &Group, header: &Header) {
    let decide = Decide { group: group.id, header: header.clone(), is_for_size: false };
    join_all(group.members.iter().map(|member| members.ask(group, &member.address, decide.clone()))).await;
}

pub async fn look(members: &Members, object: &Object) -> (Report, Vec<Undecided>) {
    let (mut report, mut all_undecided) = (Report::default(), Vec::new());
    let start = object.piece.chunk.start;
    let in_file = |span: &Range<u32>| start + u64::from(span.start)..start + u64::from(span.end);
    let path = || object.path();

    let mut left = object.piece.range.clone();
    while !left.is_empty() {
        let Some(Resolved { plan, problems, undecided, .. }) = look_up(members, object, left.clone()).await
        else {
            report.problems.push(Problem::Unchecked { path: path(), group: object.piece.group });
            break;
        };
        report.problems.extend(problems);
        all_undecided.extend(undecided);
        let examine = |source| async move { (source, condition_if_live(members, object, source).await) };
        let examinations = Vec::from_iter(plan.sources.iter().map(examine));
        let mut examined = stream::iter(examinations).buffered(RECORDS_AT_ONCE);
        while let Some((Source { spans, .. }, condition)) = examined.next().await {
            let Some(condition) = condition else { continue };
            report.records += 1;
            report.bytes += spans.iter().map(|span| span.len() as u64).sum::<u64>();
            let ranges = spans.iter().map(in_file);
            match condition {
                Condition::Sound => {}
                Condition::Weakened => report.weakened_records += 1,
                Condition::Lost => {
                    report.problems.extend(ranges.map(|range| Problem::Lost { path: path(), range }))
                }
                Condition::Unreachable => {
                    report.problems.extend(ranges.map(|range| Problem::Unreachable { path: path(), range }))
                }
                Condition::WrongParity => {
                    report.problems.extend(ranges.map(|range| Problem::WrongParity { path: path(), range }));
                }
            }
        }
        left.start = plan.end;
    }
    (report, all_undecided)
}

/// What a lookup has found.
struct Resolved {
    /// That of the answers.
    epoch: Epoch,
    plan: Plan,
    problems: Vec<Problem>,
    undecided: Vec<Undecided>,
    /// Whether a truncate since the group's loss has cut off all of the file beyond the plan.
    is_cut_off: bool,
}

/// Whether any byte or hole of these pieces of a file, which are in order, may have lost a write.
pub async fn is_any_suspect(members: &Members, file: FileId, pieces: impl Iterator<Item = Piece>) -> bool {
    for piece in pieces {
        let (mut left, object) = (piece.range.clone(), Object { file, piece });
        while !left.is_empty() {
            match look_up(members, &object, left.clone()).await {
                None => return true,
                Some(found) if found.problems.iter().any(|it| matches!(it, Problem::Suspect { .. })) => {
                    return true;
                }
                Some(found) if found.is_cut_off => return false,
                Some(found) => left.start = found.plan.end,
            }
        }
    }
    false
}

/// Resolves a range as a reader would, but passes over a record that a reader would have settled, or waited for in vain.
async fn look_up(members: &Members, object: &Object, range: Range<u32>) -> Option<Resolved> {
    for _ in 0..EPOCHS_MAX {
        let group = members.group(object.piece.group);
        let (epoch, resolved) = (group.epoch, look_up_in(members, group, object, range.clone()).await);
        if members.group(object.piece.group).epoch == epoch {
            return resolved;
        }
    }
    None
}

async fn look_up_in(members: &Members, group: Group, object: &Object, range: Range<u32>) -> Option<Resolved> {
    let (file, chunk, code) = (object.file, object.piece.chunk.start, group.code);
    let lookup = Lookup {
        at: group.at(),
        file,
        chunk,
        range: range.clone(),
        columns: protocol::Seats::default(),
        floor: None,
    };
    // The group has come from the service, so a member's doubts about its epoch need not hide what it has.
    let ask = |seat| {
        let reply = members.ask(&group, &group.member(seat).address, lookup.clone());
        async move { reply.await.map(|(found, _)| (seat, Found { is_unsure: false, ..found })) }
    };
    let mut answers: Vec<(Seat, Found)> =
        join_all(code.seats().map(ask)).await.into_iter().flatten().collect();
    answers.retain(|(_, found)| found.end > range.start);
    let (mut problems, mut passed_over) = (Vec::new(), Vec::new());
    let plan = loop {
        let borrowed: Vec<_> = answers.iter().map(|(seat, found)| (*seat, found)).collect();
        let header = match resolve(code, chunk, range.clone(), &borrowed) {
            Ok(plan) => break plan,
            Err(Doubt::TooFew) => return None,
            Err(Doubt::Undecided(header)) => header,
        };
        let holders = count(&answers, &header, Holding::is_held);
        let code = header.stripe.code;
        let heard: protocol::Seats =
            answers.iter().map(|&(seat, _)| seat).filter(|&seat| code.has_seat(seat)).collect();
        if is_stranded(code, heard, holders) {
            let range = chunk + u64::from(header.range().start)..header.end();
            let path = object.path();
            problems.push(
                match count(&answers, &header, |it| {
                    matches!(it, Holding::Inherited(MemberState::Waiting) | Holding::EntrustedTentative)
                }) {
                    0 => Problem::Stranded { path, range },
                    _ => Problem::InDoubt { path, range },
                },
            );
        } else {
            passed_over.push((header.clone(), holders >= code.k() && heard.len() > code.k()));
        }
        answers.iter_mut().for_each(|(_, found)| found.records.retain(|record| record.header != header));
    };
    // While its write is undecided, such a range is reported as that.
    let unwritten = plan.unwritten.iter().filter(|_| problems.is_empty() && passed_over.is_empty());
    let in_file = |span: &Range<u32>| chunk + u64::from(span.start)..chunk + u64::from(span.end);
    let unwritten = unwritten.map(|span| Problem::Unwritten { path: object.path(), range: in_file(span) });
    let unwritten = Vec::from_iter(unwritten);
    problems.extend(unwritten);
    for Source { spans, .. } in &plan.claimed {
        for range in spans.iter().map(in_file) {
            if !has_holder(members, &group, file, range.clone()).await {
                problems.push(Problem::Unwritten { path: object.path(), range });
            }
        }
    }
    let mut is_cut_off = false;
    if let Some(suspicion) = &group.suspicion {
        let mut cuts = answers.iter().flat_map(|(_, it)| &it.cuts);
        let is_suspect = !suspicion.spans((file, chunk, range.start), &plan, cuts.clone()).is_empty();
        problems.extend(is_suspect.then(|| Problem::Suspect { path: object.path() }));
        is_cut_off = cuts.any(|cut| {
            cut.generation >= suspicion.first_generation && cut.from <= chunk + u64::from(plan.end)
        });
    }
    let describe = |(header, may_be_filled): (Header, bool)| {
        let mut live = Ranges::new(header.range());
        let later = plan.sources.iter().filter(|source| source.header.version > header.version);
        later.flat_map(|source| &source.spans).for_each(|span| drop(live.take(span)));
        let ranges = live.take(&(range.start..plan.end)).iter().map(in_file).collect();
        Undecided { header, ranges, may_be_filled, has_lasted: false }
    };
    let undecided = passed_over.into_iter().map(describe).collect();
    Some(Resolved { epoch: group.epoch, plan, problems, undecided, is_cut_off })
}

/// Whether a node is still writing these claimed bytes. It is not disturbed.
async fn has_holder(members: &Members, group: &Group, file: FileId, range: Range<u64>) -> bool {
    let probe = protocol::store::Recall { file, range, is_probe: true };
    let answers =
        join_all(group.members.iter().map(|member| members.ask(group, &member.address, probe.clone())));
    answers.await.into_iter().flatten().any(|(has_holder, _)| has_holder)
}

fn count(answers: &[(Seat, Found)], header: &Header, test: fn(Holding) -> bool) -> usize {
    let holds = |record: &&Sighting| record.header == *header && test(record.holding);
    answers.iter().flat_map(|(_, found)| &found.records).filter(holds).count()
}

/// `None` if the record seems lost only because it was overwritten, cut or compacted after it was looked up. On a range
/// that is rewritten all the time, that can happen at every look.
///
/// A record is lost only if a lookup finds it live afterwards, in the epoch in which its fragments were sought. In a later
/// one they may have moved.
async fn condition_if_live(members: &Members, object: &Object, source: &Source) -> Option<Condition> {
    for _ in 0..EPOCHS_MAX {
        let sought_in = members.group(object.piece.group);
        let condition = condition(members, &sought_in, source).await;
        if !matches!(condition, Condition::Lost | Condition::Unreachable) {
            return Some(condition);
        }
        let mut left = source.header.range();
        let live_in = loop {
            if left.is_empty() {
                return None;
            }
            let Some(Resolved { epoch, plan, .. }) = look_up(members, object, left.clone()).await else {
                return Some(Condition::Unreachable);
            };
            if plan.sources.iter().any(|live| live.header == source.header) {
                break epoch;
            }
            left.start = plan.end;
        };
        if live_in == sought_in.epoch {
            return Some(condition);
        }
    }
    Some(Condition::Unreachable)
}

async fn condition(members: &Members, group: &Group, source: &Source) -> Condition {
    let stripe = &source.header.stripe;
    let fetches = stripe.code.seats().map(|seat| copies(members, group, &source.header, seat));
    let (copies, silent): (Vec<_>, Vec<bool>) = join_all(fetches).await.into_iter().unzip();
    let may_exist =
        copies.iter().zip(&silent).filter(|(copies, silent)| **silent || !copies.is_empty()).count();
    let copies = copies.concat();
    let sound =
        copies.iter().filter(|(seat, sealed)| stripe.verify(*seat, stripe.all_blocks(*seat), sealed).is_ok());
    let can_salvage = |seat| stripe.salvage(seat, stripe.all_blocks(seat), &copies).is_some();
    match judge(stripe, sound.cloned().collect()) {
        Condition::Lost if stripe.code.seats().all(can_salvage) => Condition::Weakened,
        Condition::Lost if silent.contains(&true) && may_exist >= stripe.code.k() => Condition::Unreachable,
        condition => condition,
    }
}

/// The copies of a seat's fragment that its member and its formers have, up to the first that is wholly sound; and
/// whether one of those servers did not answer.
async fn copies(members: &Members, group: &Group, header: &Header, seat: Seat) -> (Vec<(Seat, Bytes)>, bool) {
    let blocks = header.stripe.all_blocks(seat);
    if blocks.is_empty() {
        return (vec![(seat, Bytes::new())], false);
    }
    let fetch = Fetch {
        group: group.id,
        header: header.clone(),
        seat,
        blocks: blocks.clone(),
        priority: Priority::Background,
    };
    let (member, mut copies, mut silent) = (group.member(seat), Vec::new(), false);
    for address in [&member.address].into_iter().chain(member.formers.iter().map(|former| &former.address)) {
        let answer = members.try_ask(group, address, fetch.clone()).await;
        // A server with no address has been replaced there by an empty one.
        silent |= !address.is_empty() && !matches!(answer, Some(Ok(_) | Err(Refusal::Missing)));
        let Some(Ok(((), sealed))) = answer else { continue };
        let is_sound = header.stripe.verify(seat, blocks.clone(), &sealed).is_ok();
        copies.push((seat, sealed));
        if is_sound {
            break;
        }
    }
    (copies, silent)
}

/// Any k sound fragments determine all the others.
fn judge(stripe: &Stripe, mut sound: Vec<(Seat, Bytes)>) -> Condition {
    // The longest are the ones rebuilt, for a short fragment says nothing of the bytes beyond its end.
    sound.sort_by_key(|(_, sealed)| sealed.len());
    let Some((sources, others)) = sound.split_at_checked(stripe.code.k()) else { return Condition::Lost };
    let longest = stripe.code.seats().map(|seat| stripe.all_blocks(seat).end).max().unwrap_or(0);
    if others.iter().any(|(seat, sealed)| stripe.rebuild(*seat, 0..longest, sources) != sealed) {
        Condition::WrongParity
    } else if sound.len() < stripe.code.filled() {
        Condition::Weakened
    } else {
        Condition::Sound
    }
}

#[cfg(test)]
mod tests {
    use layout::{Chunk, Code};

    use super::*;

    #[test]
    fn a_record_is_judged_by_how_many_fragments_are_left_and_whether_they_agree() {
        let (code, chunk) = (Code::new(4, 2).unwrap(), Chunk { start: 0, unit: 4096, rotation: 3 });
        let stripe = Stripe { code, chunk, range: 100..50_100, salt: 1 };
        let fragments = |byte: u8| code.seats().zip(stripe.encode(&[byte; 50_000])).collect::<Vec<_>>();
        let left = |count: usize| judge(&stripe, fragments(1)[6 - count..].to_vec());
        assert_eq!(
            [6, 5, 4, 3].map(left),
            [Condition::Sound, Condition::Weakened, Condition::Weakened, Condition::Lost]
        );

        for seat in 0..6 {
            let mut mixed = fragments(1);
            mixed[seat] = fragments(2).remove(seat);
            assert_eq!(judge(&stripe, mixed), Condition::WrongParity);
        }
    }
}
