//! Checks the live records of one chunk: every fragment against its checksums, and the parity against the data.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use layout::Stripe;
use protocol::quorum::{Doubt, Standing, is_stranded};
use protocol::resolve::{Plan, Source, resolve};
use protocol::store::{Fetch, Found, Lookup, Priority, Refusal};
use protocol::{Group, Header, Holding, Seat, Sighting};

use crate::members::Members;
use crate::objects::Object;
use crate::{Problem, Report};

/// A change of epoch during the check can make a chunk look out of reach.
const LOOKS: usize = 3;
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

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

pub async fn check(members: &Members, object: &Object<'_>) -> Report {
    for _ in 1..LOOKS {
        let report = look(members, object).await;
        if report.problems.is_empty() {
            return report;
        }
        tokio::time::sleep(BETWEEN_LOOKS).await;
    }
    look(members, object).await
}

async fn look(members: &Members, object: &Object<'_>) -> Report {
    let (group, mut report) = (&members.group(object.piece.group), Report::default());
    let start = object.piece.chunk.start;
    let in_file = |span: &Range<u32>| start + u64::from(span.start)..start + u64::from(span.end);
    let path = || object.path.to_owned();

    let mut left = object.piece.range.clone();
    while !left.is_empty() {
        let Some(plan) = look_up(members, group, object, left.clone(), &mut report).await else {
            report.problems.push(Problem::Unchecked { path: path(), group: group.id });
            break;
        };
        let examine =
            |source| async move { (source, condition_if_live(members, group, object, source).await) };
        let mut examined = stream::iter(&plan.sources).map(examine).buffered(RECORDS_AT_ONCE);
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
    report
}

/// Resolves a range as a reader would, but passes over a record that a reader would have settled, or waited for in vain.
async fn look_up(
    members: &Members,
    group: &Group,
    object: &Object<'_>,
    range: Range<u32>,
    report: &mut Report,
) -> Option<Plan> {
    let (file, chunk) = (object.file, object.piece.chunk.start);
    let lookup = Lookup {
        at: group.at(),
        file,
        chunk,
        range: range.clone(),
        columns: protocol::Seats::default(),
        floor: None,
        lease: None,
    };
    let ask = |seat| {
        let reply = members.ask(group, &group.member(seat).address, lookup.clone());
        async move { reply.await.map(|(found, _)| (seat, found)) }
    };
    let mut answers: Vec<(Seat, Found)> =
        join_all(group.code.seats().map(ask)).await.into_iter().flatten().collect();
    answers.retain(|(_, found)| found.end > range.start);
    loop {
        let borrowed: Vec<_> = answers.iter().map(|(seat, found)| (*seat, found)).collect();
        match resolve(group.code, chunk, range.clone(), &borrowed) {
            Ok(plan) => return Some(plan),
            Err(Doubt::TooFew) => return None,
            Err(Doubt::Undecided(header)) => {
                if is_stranded(group.code, answers.len(), count(&answers, &header, Holding::Fragment)) {
                    let range = chunk + u64::from(header.range().start)..header.end();
                    let path = object.path.to_owned();
                    report.problems.push(
                        match count(&answers, &header, Holding::Inherited(Standing::Waiting)) {
                            0 => Problem::Stranded { path, range },
                            _ => Problem::InDoubt { path, range },
                        },
                    );
                } else {
                    report.undecided_records += 1;
                }
                answers
                    .iter_mut()
                    .for_each(|(_, found)| found.records.retain(|record| record.header != header));
            }
        }
    }
}

fn count(answers: &[(Seat, Found)], header: &Header, holding: Holding) -> usize {
    let holds = |record: &&Sighting| record.header == *header && record.holding == holding;
    answers.iter().flat_map(|(_, found)| &found.records).filter(holds).count()
}

/// `None` if the record seems lost only because it was overwritten, cut or compacted after it was looked up. On a range
/// that is rewritten all the time, that can happen at every look.
async fn condition_if_live(
    members: &Members,
    group: &Group,
    object: &Object<'_>,
    source: &Source,
) -> Option<Condition> {
    let condition = condition(members, group, source).await;
    if !matches!(condition, Condition::Lost | Condition::Unreachable) {
        return Some(condition);
    }
    let mut left = source.header.range();
    while !left.is_empty() {
        let group = members.group(group.id);
        match look_up(members, &group, object, left.clone(), &mut Report::default()).await {
            Some(plan) if plan.sources.iter().all(|live| live.header != source.header) => {
                left.start = plan.end
            }
            _ => return Some(condition),
        }
    }
    None
}

async fn condition(members: &Members, group: &Group, source: &Source) -> Condition {
    let stripe = &source.header.stripe;
    let fetches = group.code.seats().map(|seat| copies(members, group, &source.header, seat));
    let (copies, silent): (Vec<_>, Vec<bool>) = join_all(fetches).await.into_iter().unzip();
    let may_exist =
        copies.iter().zip(&silent).filter(|(copies, silent)| **silent || !copies.is_empty()).count();
    let copies = copies.concat();
    let sound =
        copies.iter().filter(|(seat, sealed)| stripe.verify(*seat, stripe.all_blocks(*seat), sealed).is_ok());
    let can_salvage = |seat| stripe.salvage(seat, stripe.all_blocks(seat), &copies).is_some();
    match judge(stripe, sound.cloned().collect()) {
        Condition::Lost if group.code.seats().all(can_salvage) => Condition::Weakened,
        Condition::Lost if silent.contains(&true) && may_exist >= group.code.k() => Condition::Unreachable,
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
        silent |= !address.is_empty() && matches!(answer, None | Some(Err(Refusal::NotReady)));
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
    } else if sound.len() < stripe.code.n() {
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
