//! The settler, which fills in or drops the unmarked records of earlier epochs.
//!
//! It decides each record once, and members obey it only in its own epoch. So no record is ever being
//! dropped in one place while it is counted complete in another.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cue::Cue;
use futures::future::join_all;
use futures::{StreamExt, stream};
use protocol::cluster::ListSettled;
use protocol::quorum::{Verdict, has_core_majority, may_confirm, takes_offers};
use protocol::store::{Answer, Discard, Fill, FillStep, Poll, Priority, Rebuild, Refusal, Settle};
use protocol::{At, Epoch, FileEvent, FileId, Header, Sabotage, Seat, Seats, Version, sabotaged};
use tokio::time::{Duration, timeout};

use super::ShardContext;
use super::decide::{Finding, ask_for_epoch, count_holders};
use crate::server::Server;

/// A settler that has decided this many records asks for a new epoch, in which it can forget them.
const MAX_DECISIONS: usize = 65_536;
/// How many records are filled in at a time.
const FILLS: usize = 16;
/// How long a member has to obey.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Decision {
    /// With the floor that a witness set knew above the record.
    Fill(Version),
    Drop,
}

/// What the settler has decided in this epoch.
#[derive(Default)]
pub(crate) struct Decisions {
    by_record: BTreeMap<Version, Decision>,
    /// Each is held while its record is being filled in.
    fill_turns: BTreeMap<Version, Arc<tokio::sync::Mutex<()>>>,
    /// The answer to [`ListSettled`]. It holds for the whole epoch, because seals stop the fills that a later note forbids.
    noted: Option<Arc<BTreeMap<FileId, Epoch>>>,
}

impl Server {
    fn context(self: &Arc<Self>, at: At) -> Answer<ShardContext> {
        let mut seats = self.seats.lock();
        let member = seats.member_at(at)?;
        let (group, wakers) = (member.group.clone(), member.term.wakers.clone());
        Ok(ShardContext { server: self.clone(), group, seat: member.shard_id.seat, wakers })
    }

    pub(crate) async fn settle(self: Arc<Self>, Settle { at, mut headers }: Settle) -> Answer<()> {
        let context = self.context(at)?;
        let decided = context.step(|member, _| {
            headers.retain(|header| header.epoch < at.epoch && member.check(header).is_ok());
            Ok(member.term.decisions.by_record.len())
        })?;
        if context.seat != context.group.settler {
            return Err(Refusal::Invalid("another member is the settler".into()));
        }
        if decided >= MAX_DECISIONS {
            ask_for_epoch(&context, Seats::default(), false).await;
            return Err(Refusal::NotReady);
        }
        let (heard, open) = examine(&context, headers).await?;
        let (mut to_fill, mut to_drop, mut to_adopt) = (Vec::new(), Vec::new(), Vec::new());
        for mut finding in open {
            match decide(&context, &finding)? {
                Some(Decision::Fill(floor)) => {
                    finding.floor = floor;
                    to_fill.push(finding);
                }
                Some(Decision::Drop) => to_drop.push(finding.header),
                None if awaits_stagers(&context, &finding) => to_adopt.push(finding.header),
                None => {}
            }
        }
        // The members that know these records will bring them again.
        if !to_adopt.is_empty() {
            let poll = Poll { at, headers: to_adopt, first: 0, adopts: true };
            join_all(
                heard.iter().map(|seat| timeout(PATIENCE, context.ask(seat, poll.clone(), Bytes::new()))),
            )
            .await;
        }
        if !to_drop.is_empty() {
            let discard = Discard { at, headers: to_drop };
            join_all(
                heard.iter().map(|seat| timeout(PATIENCE, context.ask(seat, discard.clone(), Bytes::new()))),
            )
            .await;
        }
        stream::iter(&to_fill)
            .for_each_concurrent(FILLS, |finding| share_fill(&context, finding, heard))
            .await;
        let (_, unfilled) =
            count_holders(&context, to_fill.into_iter().map(|finding| finding.header).collect()).await;
        if unfilled.iter().any(is_beyond_filling) {
            tracing::debug!(rare = Cue::NewEpochToDecideAfresh.text(), group = %at.group);
            ask_for_epoch(&context, Seats::default(), false).await;
        }
        Ok(())
    }

    /// The other side: stores a fragment for the settler.
    pub(crate) async fn fill(
        self: Arc<Self>,
        Fill { at, header, floor, step }: Fill,
        fragment: Bytes,
    ) -> Answer<()> {
        match step {
            FillStep::Confirm => self.seats.lock().member_at(at)?.check(&header)?,
            FillStep::Stage | FillStep::Store => _ = self.check_fragment(at, &header, &fragment)?,
        }
        self.engine.room().await;
        let _recalled = self.finish_recall(self.recall_record(&header, None)).await;
        let mut is_sealed = false;
        let filled = self.on_file(at, header.file, |member, shard| {
            is_sealed = member.has_sealed(&header) && !sabotaged(Sabotage::FillSettledEpoch);
            if is_sealed {
                return Ok(Err(Refusal::NotReady));
            }
            if let Err(refusal) = member.admit_record() {
                return Ok(Err(refusal));
            }
            match step {
                FillStep::Stage if header.is_compaction() => return Ok(Err(Refusal::Denied)),
                FillStep::Stage => {
                    return Ok(shard
                        .stage_for_fill(&header, fragment)?
                        .then_some(())
                        .ok_or(Refusal::NotReady));
                }
                FillStep::Confirm if !shard.has_fragment(&header)? => return Ok(Err(Refusal::Missing)),
                FillStep::Confirm | FillStep::Store => {}
            }
            // The fill raises it, which tells later settlers that a compaction there would hide this record.
            if floor > header.version {
                shard.note(header.file, FileEvent::Floor { chunk: header.chunk(), version: floor })?;
            }
            shard.fill(&header, fragment)?;
            // No write returns on the strength of a fill, so the watchers need not be waited for.
            self.watches.lock().tell_of_record(&header, None);
            Ok(Ok(()))
        });
        // The fence may have been given up. A new epoch ends the seal, unless the service has its note by then.
        if is_sealed {
            ask_for_epoch(&self.context(at)?, Seats::default(), false).await;
        }
        self.answer(filled).await
    }

    /// The other side: drops records for the settler.
    pub(crate) async fn discard(&self, Discard { at, headers }: Discard) -> Answer<()> {
        let dropped = self.in_epoch(at, |member, shard| {
            headers
                .iter()
                .filter(|header| member.check(header).is_ok())
                .try_for_each(|header| shard.discard(header))
        });
        self.durable(dropped?).await
    }
}

/// Polls the members. A write that too few of them hold may be filled in only if the service has no note against that.
///
/// The service deletes a note once the members have been told, so the poll must come after its answer.
async fn examine(context: &ShardContext, mut headers: Vec<Header>) -> Answer<(Seats, Vec<Finding>)> {
    let needs_staged = |it: &Finding| {
        it.may_fill && it.is_undecided_write() && it.evidence.holders.len() < it.header.stripe.code.k()
    };
    loop {
        let noted = context.step(|member, _| Ok(member.term.decisions.noted.clone()))?;
        let (heard, mut open) = count_holders(context, headers).await;
        if noted.is_none() && open.iter().any(needs_staged) && fetch_notes(context).await {
            headers = open.into_iter().map(|it| it.header).collect();
            continue;
        }
        for Finding { header, may_fill, .. } in open.iter_mut().filter(|it| needs_staged(it)) {
            *may_fill = noted.as_ref().is_some_and(|noted| noted.get(&header.file) < Some(&header.epoch));
        }
        return Ok((heard, open));
    }
}

/// Returns whether the service has answered.
async fn fetch_notes(context: &ShardContext) -> bool {
    let meta = context.server.config.meta.with_deadline(Some(PATIENCE));
    match meta.call(ListSettled(context.group.id)).await {
        Ok(notes) => {
            context.update(|member| member.term.decisions.noted = Some(Arc::new(BTreeMap::from_iter(notes))))
        }
        Err(error) => {
            tracing::debug!(group = %context.group.id, %error, "a fill waits for the metadata service");
            return false;
        }
    }
    true
}

/// An absent record is dropped even if it could be filled in, since readers have been passing over it.
fn decide(context: &ShardContext, finding: &Finding) -> Answer<Option<Decision>> {
    let Finding { header, evidence, verdict, may_fill, .. } = finding;
    // Each source must know of the record. Otherwise m + 1 members could report its file as settled, and let a lock pass
    // on, while the fills are on their way.
    let sources = count_sources(context, finding, |seat| evidence.is_known_to(seat));
    let fitting = match verdict {
        None => return Ok(None),
        Some(Verdict::Absent) => Some(Decision::Drop),
        Some(_) if header.is_compaction() && !finding.may_fill_compaction() => None,
        Some(_) => (*may_fill && sources >= header.stripe.code.k()).then_some(Decision::Fill(finding.floor)),
    };
    context.step(|member, _| {
        let decisions = &mut member.term.decisions.by_record;
        let decision = decisions.get(&header.version).copied().or(fitting);
        decisions.extend(decision.map(|decision| (header.version, decision)));
        match decision {
            Some(Decision::Fill(_)) => tracing::debug!(rare = Cue::SettledByFillingIn.text(), ?header),
            Some(Decision::Drop) => tracing::debug!(rare = Cue::SettledByDropping.text(), ?header),
            None => {}
        }
        Ok(decision)
    })
}

/// How many seats may supply a fragment. A staged one counts only if its seat passes the test.
fn count_sources(context: &ShardContext, finding: &Finding, test: impl Fn(Seat) -> bool) -> usize {
    let is_source = |&seat: &Seat| {
        finding.evidence.may_supply(seat)
            || !context.group.member(seat).formers.is_empty()
            || finding.stagers.contains(seat) && test(seat)
    };
    finding.header.stripe.code.seats().filter(is_source).count()
}

/// Whether an undecided record could be filled in, if the members that have staged it knew of it.
fn awaits_stagers(context: &ShardContext, finding: &Finding) -> bool {
    finding.verdict == Some(Verdict::Undecided)
        && !finding.may_hide_a_write()
        && finding.may_fill
        && !finding.stagers.is_empty()
        && count_sources(context, finding, |_| true) >= finding.header.stripe.code.k()
}

/// A former that was counted on did not have its fragment, a holder has lost its own, or members refuse the fill since
/// its epoch is settled. The record should be dropped, but only the settler of a later epoch may decide that.
fn is_beyond_filling(finding: &Finding) -> bool {
    let is_undecodable = finding.evidence.holders.len() < finding.header.stripe.code.k();
    finding.verdict == Some(Verdict::Absent) && (is_undecodable || finding.is_settled)
}

/// Fills a record in, or else waits for the fill that is under way. Every member that knows the record brings it here,
/// and each fragment that is decoded draws k others over this server's link.
async fn share_fill(context: &ShardContext, finding: &Finding, heard: Seats) {
    let version = finding.header.version;
    let turn =
        context.step(|member, _| Ok(member.term.decisions.fill_turns.entry(version).or_default().clone()));
    let Ok(turn) = turn else { return };
    match turn.try_lock() {
        Ok(_turn) => fill_in(context, finding, heard).await,
        Err(_) => drop(turn.lock().await),
    }
}

/// A lock passes on once fewer than k seats keep a fragment. So k must, even of a short record that fewer could decode.
async fn fill_in(context: &ShardContext, finding: &Finding, heard: Seats) {
    let (header, code) = (&finding.header, finding.header.stripe.code);
    let heard = heard & Seats::all(code);
    let mut keepers = finding.evidence.holders | finding.stagers;
    if keepers.len() < code.k()
        && code.seats().any(|seat| header.stripe.sealed_len(seat) == 0)
        && !context.server.peers.is_kept_by_k_seats(context.group.id, header).await
    {
        return tracing::debug!(?header, "too few seats keep a fragment to fill in");
    }
    let firm = finding.evidence.holders - finding.evidence.tentative;
    // With no firm holder, it may be an offer of which there have never been k + 1 fragments.
    if firm.is_empty() && !header.is_compaction() && takes_offers(code) && !sabotaged(Sabotage::FillUnstaged)
    {
        for seat in (heard - keepers).iter() {
            if !may_confirm(code, keepers.len())
                && send_fill(context, finding, heard, seat, FillStep::Stage).await
            {
                tracing::debug!(rare = Cue::StagedForAFill.text(), %seat, ?header);
                keepers.insert(seat);
            }
        }
        if !may_confirm(code, keepers.len()) {
            return;
        }
    }
    // The core's seats come first, since the record is not complete without most of them.
    let mut holders = finding.evidence.holders;
    for seat in (heard - firm).iter() {
        let step = if holders.contains(seat) { FillStep::Confirm } else { FillStep::Store };
        let is_needless =
            step == FillStep::Store && header.is_placed_on(holders) && has_core_majority(code, holders);
        if !is_needless && send_fill(context, finding, heard, seat, step).await {
            holders.insert(seat);
        }
    }
}

/// Returns whether the member has obeyed. Members that were not `heard` are asked for their fragments last.
async fn send_fill(
    context: &ShardContext,
    Finding { header, floor, .. }: &Finding,
    heard: Seats,
    seat: Seat,
    step: FillStep,
) -> bool {
    let at = context.group.at();
    let rebuild = Rebuild {
        group: at.group,
        header: header.clone(),
        seat,
        passed_over: Seats::all(header.stripe.code) - heard,
        priority: Priority::Rescue,
    };
    let decoded =
        if step == FillStep::Confirm { Ok(Bytes::new()) } else { context.server.decode(&rebuild).await };
    let Ok(fragment) = decoded.inspect_err(
        |refusal| tracing::debug!(%seat, ?header, %refusal, "cannot decode a fragment to fill in"),
    ) else {
        return false;
    };
    let fill = Fill { at, header: header.clone(), floor: *floor, step };
    let answer = timeout(PATIENCE, context.ask(seat, fill, fragment)).await;
    answer
        .inspect_err(|_| tracing::debug!(%seat, ?header, "a member has not taken a fill in time"))
        .is_ok_and(|it| it.is_some())
}
