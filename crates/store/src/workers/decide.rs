//! Seeing to the unmarked records that their writers have left behind.
//!
//! The member counts their holders, and marks those that are complete. The rest go to the settler, which
//! can only have those of earlier epochs. So for the others it first asks for a new epoch.
//!
//! Any user can abandon records on purpose, so that must not cost the others much. While another user is active, polls
//! are paced, and a repeat offender (see [`crate::qos::unfinished`]) gets a new epoch only once in a long while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use layout::Code;
use protocol::cluster::NewEpoch;
use protocol::quorum::{
    Evidence, MemberState, Tally, Verdict, floor_stops_compactions, is_stranded, may_confirm,
};
use protocol::size::Reach;
use protocol::store::{Answer, Decide, Marks, Poll, Polled, Priority, Settle, Vote, Write, WriteMode};
use protocol::users::Limit;
use protocol::{
    Epoch, FileEvent, Header, MAX_MARKS, Mark, Sabotage, Seat, Seats, Unwritten, Version, sabotaged,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::ShardContext;
use crate::server::Server;
use crate::shard;

/// How often unmarked records are looked at, while there are any.
const PERIOD: Duration = Duration::from_secs(1);
/// A live writer marks its record sooner than this.
const ABANDONED: Duration = Duration::from_secs(2);
/// Under load, a live writer's mark can wait for seconds for a slow member. If all n members then polled, each would examine the
/// record n times. So they wait longer: the settler by this much, the next member by twice as much, and so on up to a limit.
const BUSY_STAGGER: Duration = Duration::from_secs(2);
const BUSY_STAGGERS_MAX: usize = 4;
/// How long a poll waits in all, and how long for the rest once k + 1 have answered.
const POLL: Duration = Duration::from_secs(3);
const STRAGGLERS: Duration = Duration::from_millis(300);
/// A settler that takes longer is replaced.
const SETTLER: Duration = Duration::from_secs(20);
/// So is one that leaves a poll unanswered for this long, while the others answer.
const SETTLER_SILENCE: Duration = Duration::from_secs(2);
/// And one that fails more often than this in a row.
const SETTLER_FAILURES_MAX: u32 = 1;
/// Waiting readers can bring new epochs this many times as often as time alone would, and no more. Each epoch
/// makes all the group's writers start over, and a guest can leave records unfinished on purpose.
const HURRY: u32 = 5;
/// For the records of any one user.
const MAX_DEMANDS: usize = 256;
/// A repeat offender's records end an epoch only once it has lasted this many times `settle_after`.
const OFFENDER_EPOCH_FACTOR: u32 = 4;
/// While another user is active, a member rests this long for each record that it has polled.
const REST_PER_RECORD: Duration = Duration::from_millis(4);
/// `status` names a user who has this many abandoned records in one page.
const NOTABLE_PILE: usize = 1000;

/// The result of a poll for one record.
pub(super) struct Finding {
    pub(super) header: Header,
    pub(super) evidence: Evidence,
    /// The members that have a staged fragment.
    pub(super) stagers: Seats,
    /// The members that have a former's fragment.
    entrusted: Seats,
    /// `None` if a member has marks that cover the record. They will reach the others, who will reclaim it.
    pub(super) verdict: Option<Verdict>,
    /// There is no verdict only because a member has not finished looking for such marks.
    is_unsure: bool,
    /// A witness set has answered, and nobody knows of a [`protocol::FileEvent::Settled`] that applies to the record.
    pub(super) may_fill: bool,
    /// The highest floor that anybody knows above it, or the lowest version.
    pub(super) floor: Version,
    /// Somebody knows of such a fact.
    pub(super) is_settled: bool,
    /// Whether all who answered had caught up.
    is_from_caught_up: bool,
    /// Whether a member that lacks the record's fragment has no room for it.
    meets_full_disk: bool,
}

impl Finding {
    fn is_stranded(&self, heard: Seats) -> bool {
        let holders = self.evidence.holders.len();
        self.verdict == Some(Verdict::Undecided) && is_stranded(self.header.stripe.code, heard, holders)
    }

    /// Whether it is a write that may have returned, and that no settler can fill in for want of fragments.
    fn is_in_doubt(&self, heard: Seats) -> bool {
        let k = self.header.stripe.code.k();
        let is_undecodable =
            self.evidence.holders.len() < k && (heard & Seats::all(self.header.stripe.code)).len() > k;
        self.is_undecided_write() && self.is_from_caught_up && is_undecodable
    }

    /// Whether it could be filled in but for a full disk. A full member may not even have room to catch up.
    fn awaits_room(&self) -> bool {
        let is_decodable = self.evidence.holders.len() >= self.header.stripe.code.k();
        self.is_undecided_write() && is_decodable && self.meets_full_disk
    }

    pub(super) fn is_undecided_write(&self) -> bool {
        self.verdict == Some(Verdict::Undecided) && !self.header.is_compaction()
    }

    /// Whether it is a compaction that can be filled in with no danger of hiding a write.
    pub(super) fn may_fill_compaction(&self) -> bool {
        let entrusted = if self.floor > self.header.version { Seats::default() } else { self.entrusted };
        self.evidence.of_fragments(entrusted).may_fill_compaction(self.header.stripe.code)
            && !self.may_hide_a_write()
    }

    pub(super) fn may_hide_a_write(&self) -> bool {
        may_hide_a_write(&self.header, self.floor)
    }

    /// Whether it is a compaction that would be dropped if no seat had a former.
    fn waits_for_formers_to_go(&self, heard: Seats) -> bool {
        self.verdict == Some(Verdict::Undecided)
            && self.may_hide_a_write()
            && heard.len() == self.header.stripe.code.n()
    }

    /// Whether every member has answered, and only a former's word could decide the record.
    fn needs_a_former(&self, heard: Seats) -> bool {
        let code = self.header.stripe.code;
        let is_stuck_compaction = self.header.is_compaction()
            && self.verdict == Some(Verdict::Undecided)
            && heard.len() == code.n()
            && !self.may_fill_compaction();
        self.evidence.hangs_on_a_former() && (self.is_stranded(heard) || is_stuck_compaction)
    }
}

/// Whether it is a compaction beneath which a write may have been filled in, as a higher floor shows.
fn may_hide_a_write(header: &Header, floor: Version) -> bool {
    header.is_compaction() && floor > header.version && floor_stops_compactions(header.stripe.code)
}

/// The page of unmarked records that is being watched. It turns, for a page can be full of records that only
/// the marks of later ones will cover.
struct Watch {
    /// The page starts after this record.
    after: Option<Header>,
    turned: Instant,
    first_seen: BTreeMap<Version, Instant>,
}

impl Watch {
    fn see(&mut self, page: &[Header]) {
        let seen = |version| (version, self.first_seen.get(&version).copied().unwrap_or_else(Instant::now));
        self.first_seen = page.iter().map(|header| seen(header.version)).collect();
    }

    fn age(&self, header: &Header) -> Duration {
        self.first_seen.get(&header.version).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Goes on to the next page, or back to the first, once this one's records have had time to be polled.
    fn turn(&mut self, page: &[Header], is_full: bool, epoch: Epoch, patience: Duration) {
        if page.iter().all(|header| header.epoch < epoch) || self.turned.elapsed() > patience + 2 * PERIOD {
            (self.after, self.turned) = (page.last().filter(|_| is_full).cloned(), Instant::now());
        }
    }
}

/// For how long this member leaves an unmarked record to its writer, and to the members before it.
fn patience(context: &ShardContext) -> Duration {
    if !context.server.pace.is_busy() {
        return ABANDONED;
    }
    let seats = context.group.code.n();
    let rank = (context.seat.index() + seats - context.group.settler.index()) % seats;
    let stagger = BUSY_STAGGER * (rank + 1).min(BUSY_STAGGERS_MAX) as u32;
    ABANDONED + stagger.min(context.server.config.tuning.settle_after / 2)
}

pub(super) async fn run(context: ShardContext) {
    let mut watch = Watch { after: None, turned: Instant::now(), first_seen: BTreeMap::new() };
    let (began, mut settler_failures) = (Instant::now(), 0);
    while let Ok((entries, demanded, sizing)) = context.step(|member, shard| {
        Ok((shard.unmarked(watch.after.as_ref())?, member.demanded.clone(), member.demanded_for_size.clone()))
    }) {
        let inherited = entries.iter().filter(|entry| !entry.is_held()).count();
        let page: Vec<_> = entries.into_iter().map(|entry| entry.header).collect();
        let (is_first, is_full) =
            (watch.after.is_none(), page.len() == context.server.config.tuning.page_limit);
        watch.see(&page);

        let patience = patience(&context);
        let left_behind =
            page.iter().filter(|header| header.epoch < context.group.epoch || watch.age(header) >= patience);
        let mut pressing = leaning(&context);
        pressing.retain(|header| !demanded.contains(header));
        pressing.extend(demanded.iter().cloned());
        let due: Vec<_> =
            left_behind.filter(|header| !pressing.contains(header)).chain(&pressing).cloned().collect();
        let (polled, users) = (due.len() as u32, BTreeSet::from_iter(due.iter().map(|header| header.user)));
        let (heard, mut open) = count_holders(&context, due).await;
        confirm_offers(&context, &mut open).await;
        let offenders = repeat_offenders(&context, &users);
        // A record that is absent puts no data at risk. If a repeat offender's counted, that user could keep the group
        // degraded for ever, and no seat in it could move. So could a guest who covers each record before it is blamed.
        let counts = |it: &&Finding| match it.verdict {
            Some(Verdict::Absent) => !offenders.contains(&it.header.user) && !it.header.is_by_guest(),
            None => !it.header.is_by_guest(),
            Some(_) => true,
        };
        let undecided = open.iter().filter(counts).count().max(inherited) as u64;
        let stranded = open.iter().any(|finding| finding.is_stranded(heard));
        let needs_a_former = open.iter().any(|finding| finding.needs_a_former(heard));
        let old = || open.iter().filter(|finding| finding.header.epoch < context.group.epoch);
        let needs_a_member = heard.len() < context.group.code.n() && old().any(|it| it.is_in_doubt(heard));
        let awaits_room = old().any(Finding::awaits_room);
        let has_stuck_compaction = old().any(|it| it.waits_for_formers_to_go(heard));
        context.update(|member| {
            member.needs_a_member = needs_a_member || member.needs_a_member && !is_first;
            member.awaits_room = awaits_room || member.awaits_room && !is_first;
            member.has_stuck_compaction = has_stuck_compaction || member.has_stuck_compaction && !is_first;
            member.undecided = if is_first { undecided } else { undecided.max(member.undecided) };
            member.stranded = stranded || member.stranded && !is_first;
            member.needs_a_former = needs_a_former || member.needs_a_former && !is_first;
        });
        // A server that is only slow to start gets some time first, because its word would decide the write. Where a
        // disk is full, the settler need only have tried.
        let settle_after = context.server.config.tuning.settle_after;
        let is_stuck = |it: &&Finding| match it.awaits_room() {
            true => began.elapsed() >= settle_after / HURRY,
            false => it.is_in_doubt(heard) && began.elapsed() >= settle_after,
        };
        keep_sizes(&context, open.iter().filter(|it| sizing.contains(&it.header.version)).filter(is_stuck))
            .await;

        let open = open.into_iter().filter(|it| it.verdict.is_some() || it.is_unsure).map(|it| it.header);
        let (earlier, current): (Vec<_>, Vec<_>) =
            open.partition(|header| header.epoch < context.group.epoch);
        let is_deferred = |header: &Header| {
            offenders.contains(&header.user) && context.server.shares.is_contended_for(header.user)
        };
        let may_end_for_offender = began.elapsed() >= settle_after * OFFENDER_EPOCH_FACTOR;
        // A page with nothing for the settler says nothing about it.
        let mut is_settler_gone = false;
        if !earlier.is_empty() {
            settler_failures = tokio::select! {
                biased;
                has_settled = hand_to_settler(&context, &earlier) => if has_settled { 0 } else { settler_failures + 1 },
                () = settler_falls_silent(&context, &earlier[..1]) => SETTLER_FAILURES_MAX + 1,
            };
            is_settler_gone = settler_failures > SETTLER_FAILURES_MAX
                && (may_end_for_offender || !earlier.iter().all(is_deferred));
        }
        context.update(|member| {
            member.demanded.retain(|it| current.contains(it) || !demanded.contains(it));
            let demanded = &member.demanded;
            member.demanded_for_size.retain(|&version| demanded.iter().any(|it| it.version == version));
        });
        let may_hurry = began.elapsed() >= settle_after / HURRY;
        let is_hurried = |header: &Header| may_hurry && demanded.contains(header);
        if heard.len() > context.group.code.k() {
            // Enough members are up for the writers to have finished, and a live one would have by now.
            let is_abandoned = |it: &&Header| is_hurried(it) || watch.age(it) >= settle_after * 2 / HURRY;
            blame(&context, current.iter().filter(is_abandoned));
        }
        let overdue = |header: &Header| match is_deferred(header) {
            true => may_end_for_offender,
            false => is_hurried(header) || watch.age(header) >= settle_after,
        };
        if is_settler_gone || current.iter().any(overdue) {
            let failed = |seat| !heard.contains(seat) || (is_settler_gone && seat == context.group.settler);
            // A member whose disk hangs has not answered its own poll either.
            let silent = context.group.code.seats().filter(|&seat| failed(seat)).collect();
            ask_for_epoch(&context, silent, !demanded.iter().all(is_deferred)).await;
        }
        if current.iter().all(is_deferred) {
            watch.turn(&page, is_full, context.group.epoch, patience);
        }
        if users.iter().any(|&user| context.server.shares.is_contended_for(user)) {
            sleep(REST_PER_RECORD * polled).await;
        }
        rest(&context, is_first && page.is_empty() && undecided == 0).await;
    }
}

/// Sends the second round of the offers of this epoch that k + 1 members hold, and counts their holders again.
///
/// Otherwise a write that has returned on k + 2, one of which then falls silent, could be read only after a new epoch.
async fn confirm_offers(context: &ShardContext, open: &mut Vec<Finding>) {
    let group = &context.group;
    let is_due = |it: &mut Finding| {
        it.header.epoch == group.epoch
            && it.is_undecided_write()
            && may_confirm(it.header.stripe.code, it.evidence.holders.len())
    };
    let offers = Vec::from_iter(open.extract_if(.., is_due));
    let confirm = |header: &Header, seat| {
        let (header, priority, mode) = (header.clone(), Priority::Rescue, WriteMode::Staged);
        let write = Write {
            group: group.id,
            header,
            priority,
            marks: Vec::new(),
            mode,
            token: None,
            cut: None,
            is_write_back: false,
        };
        tracing::debug!(rare = Cue::OfferConfirmedByAMember.text(), %seat, header = ?write.header);
        timeout(POLL, context.ask(seat, write, Bytes::new()))
    };
    let mut calls = Vec::new();
    offers
        .iter()
        .for_each(|it| calls.extend(it.evidence.tentative.iter().map(|seat| confirm(&it.header, seat))));
    join_all(calls).await;
    open.extend(count_holders(context, offers.into_iter().map(|it| it.header).collect()).await.1);
}

/// Makes files as long as their records that can be neither filled in nor ruled out, so that `stat` need not wait.
///
/// Such a write may have returned, so the size must cover it. But a size must not shrink if the write is dropped
/// later. So the file is extended for good, as by `fallocate`. The group is first told that the new bytes are
/// [`Unwritten`], so that no reader takes them for a hole once the write is gone.
///
/// The extension is a late effect of the write, so it must not outlive the write's lock. It is made only in the epoch of
/// the poll, and only if the write may still be filled in. So none begins once the write's epoch is known to be settled,
/// and the service then fences those that have begun. For the same reason an extension is never extended over.
async fn keep_sizes(context: &ShardContext, stuck: impl Iterator<Item = &Finding>) {
    let is_extensible = |it: &&Finding| {
        it.header.epoch < context.group.epoch && it.may_fill && !it.header.stripe.range.is_empty()
    };
    for Finding { header, .. } in stuck.filter(is_extensible) {
        let Ok(reach) = context.step(|_, shard| shard.reach(header.file)) else { return };
        if reach >= Reach::from(header) {
            continue;
        }
        tracing::warn!(rare = Cue::FileExtendedOverAWriteInDoubt.text(), file = %header.file, size = header.end(),
            "extending a file over a write that may have been acknowledged");
        let (generation, start) =
            (header.version.generation, header.chunk() + u64::from(header.range().start));
        // Holes below the old size were holes before the write.
        let start = if reach.generation == generation { start.max(reach.end) } else { start };
        let fact = FileEvent::Unwritten(Unwritten { generation, start, end: header.end() });
        let peers = &context.server.peers;
        let extend = async {
            peers.announce(vec![(context.group.id, header.file, fact)]).await.is_ok()
                && peers.extend_over(context.group.at(), header).await
        };
        if let outcome @ (Ok(false) | Err(_)) = timeout(POLL, extend).await {
            tracing::debug!(file = %header.file, ?outcome, "could not extend a file");
            return;
        }
    }
}

fn repeat_offenders(context: &ShardContext, users: &BTreeSet<u32>) -> BTreeSet<u32> {
    let mut offenders = BTreeSet::new();
    context.update(|member| {
        offenders.extend(users.iter().filter(|&&it| member.unfinished.is_repeat_offender(it)))
    });
    offenders
}

/// Counts abandoned records against their users, and has `status` name those who leave many, or do so again and again.
fn blame<'a>(context: &ShardContext, abandoned: impl Iterator<Item = &'a Header>) {
    for (user, headers) in by_user(abandoned) {
        let mut limit = (headers.len() >= NOTABLE_PILE).then_some(Limit::Unfinished);
        context.update(|member| {
            member.unfinished.note_abandoned(user, context.group.epoch);
            limit = limit.or(member.unfinished.is_repeat_offender(user).then_some(Limit::Abandoned));
        });
        if let Some(limit) = limit {
            // They are in the order of their files, so a file that has most of them has the middle one.
            context.server.shares.of(user).note_limit(limit, Some(headers[headers.len() / 2].file));
        }
    }
}

fn by_user<'a>(headers: impl Iterator<Item = &'a Header>) -> BTreeMap<u32, Vec<Header>> {
    let mut by_user = BTreeMap::<_, Vec<_>>::new();
    headers.for_each(|header| by_user.entry(header.user).or_default().push(header.clone()));
    by_user
}

/// Records for whose sake the seat's formers are kept. They do not wait for their page's turn: those before them
/// may be undecidable until a lost member is replaced, and a former may be the only spare.
fn leaning(context: &ShardContext) -> Vec<Header> {
    if context.group.member(context.seat).formers.is_empty() {
        return Vec::new();
    }
    let entries = context
        .step(|member, shard| shard::inherited_blank(shard.tables, member.shard_id))
        .unwrap_or_default();
    let headers = entries.into_iter().map(|entry| entry.header);
    headers.filter(|header| header.epoch < context.group.epoch).take(MAX_DEMANDS).collect()
}

/// Waits for a period, or if `idle` for an unmarked record first. A reader's demand cuts either short.
async fn rest(context: &ShardContext, idle: bool) {
    let period = async {
        if idle {
            context.wakers.unmarked.notified().await;
        }
        sleep(PERIOD).await;
    };
    tokio::select! {
        biased;
        () = context.wakers.demanded.notified() => {}
        () = period => {}
    }
}

/// Polls the members, and marks the records that are complete. Returns who answered, and the other records.
pub(super) async fn count_holders(context: &ShardContext, headers: Vec<Header>) -> (Seats, Vec<Finding>) {
    if headers.is_empty() {
        return (context.group.code.seats().collect(), Vec::new());
    }
    let (answers, vacant) = (poll(context, &headers).await, context.group.vacant_seats());
    // Even a former that was removed counts. It may register again, and its shard is then read.
    let has_formers = context.group.members.iter().any(|member| !member.formers.is_empty());
    let findings = headers
        .into_iter()
        .enumerate()
        .map(|(nth, header)| judge(context.group.code, header, nth, &answers, vacant, has_formers));
    let (complete, open): (Vec<_>, Vec<_>) = findings.partition(|it| it.verdict == Some(Verdict::Complete));
    share_marks(context, &complete);
    for Finding { header, evidence, .. } in complete {
        tracing::debug!(rare = Cue::MarkedByCounting.text(), group = %context.group.id, ?header);
        let _ = context.step(|_, shard| shard.mark(&header, evidence.holders));
    }
    (answers.into_keys().collect(), open)
}

/// Sends the marks of complete writes to their holders, as their writers would have. That spares those members a poll each.
fn share_marks(context: &ShardContext, complete: &[Finding]) {
    let writes =
        complete.iter().filter(|it| !it.header.is_compaction() && it.header.epoch == context.group.epoch);
    let mark = |Finding { header, evidence, .. }: &Finding| Mark {
        group: context.group.id,
        header: header.clone(),
        holders: evidence.holders,
        tentative: evidence.tentative,
        receipts: Default::default(),
    };
    for seat in context.others() {
        let marks = Vec::from_iter(writes.clone().filter(|it| it.evidence.holders.contains(seat)).map(mark));
        for some in marks.chunks(MAX_MARKS) {
            let (peers, marks) = (context.clone(), Marks(some.to_vec()));
            context
                .server
                .host
                .detach(async move { _ = timeout(POLL, peers.ask(seat, marks, Bytes::new())).await });
        }
    }
}

pub(super) async fn poll(context: &ShardContext, headers: &[Header]) -> BTreeMap<Seat, Polled> {
    // At random, so that records which stay undecided cannot keep the others from being examined.
    let first = if headers.len() > 1 { context.server.host.random() as u32 } else { 0 };
    let call = Poll { at: context.group.at(), headers: headers.to_vec(), first, adopts: false };
    let ask = async |seat| (seat, context.ask(seat, call.clone(), Bytes::new()).await);
    let mut calls: FuturesUnordered<_> = context.group.code.seats().map(ask).collect();
    let mut answers = BTreeMap::new();
    let mut deadline = Instant::now() + POLL;
    while let Ok(Some((seat, answer))) = timeout_at(deadline, calls.next()).await {
        answers.extend(
            answer
                .filter(|(polled, _)| polled.votes.len() == headers.len())
                .map(|(polled, _)| (seat, polled)),
        );
        if answers.len() > context.group.code.k() {
            deadline = deadline.min(Instant::now() + STRAGGLERS);
        }
    }
    answers
}

/// A vacant seat counts as the blank member that would fill it, so that a removal ends a doubt even with no spare.
pub(super) fn judge(
    group_code: Code,
    header: Header,
    nth: usize,
    answers: &BTreeMap<Seat, Polled>,
    vacant: Seats,
    has_formers: bool,
) -> Finding {
    let mut evidence = Evidence::default();
    let (mut covered, mut unsure) = (false, false);
    for (&seat, polled) in answers {
        match polled.votes[nth] {
            Vote::Knows { holding, marked } => evidence.add(seat, holding, marked),
            Vote::Covered => covered = true,
            Vote::Unsure { held } => {
                unsure = true;
                held.into_iter().for_each(|holding| evidence.add(seat, holding, false));
            }
            Vote::Lacks => {}
        }
    }
    let heard: Vec<(Seat, MemberState)> =
        answers.iter().map(|(&seat, polled)| (seat, polled.standing)).collect();
    let code = header.stripe.code;
    let is_settled = answers.values().any(|polled| polled.settled.contains(&header.version))
        && !sabotaged(Sabotage::FillSettledEpoch);
    let counted =
        Vec::from_iter(heard.iter().copied().chain(vacant.iter().map(|seat| (seat, MemberState::Blank))));
    let entrusted = answers.iter().filter(|(_, polled)| polled.entrusted.contains(&header.version));
    let entrusted = entrusted.map(|(&seat, _)| seat).collect();
    let marks = evidence.of_marks(entrusted);
    let floors = answers.values().filter_map(|polled| polled.floors.get(&header.version));
    let floor = floors.copied().max().unwrap_or_default();
    let has_heard_everyone = heard.len() == code.n() && !has_formers;
    let verdict = match evidence.verdict(&header, &counted) {
        // Nobody has its mark, so nothing beneath it has been reclaimed.
        Verdict::Undecided if may_hide_a_write(&header, floor) && has_heard_everyone => Verdict::Absent,
        Verdict::Undecided if is_settled && marks.was_never_marked(code, &counted) => Verdict::Absent,
        verdict => verdict,
    };
    let witnesses: Tally = heard.iter().copied().collect();
    let may_fill = !is_settled && witnesses.has_witness_set(group_code);
    let is_from_caught_up = heard.iter().all(|&(_, standing)| standing == MemberState::CaughtUp);
    let is_full = |(&seat, polled): (&Seat, &Polled)| {
        code.has_seat(seat)
            && !evidence.holders.contains(seat)
            && polled.room < header.stripe.sealed_len(seat).max(1) as u64
    };
    let meets_full_disk = answers.iter().any(is_full);
    let stagers = answers.iter().filter(|(_, polled)| polled.staged.contains(&header.version));
    let stagers: Seats = stagers.map(|(&seat, _)| seat).collect();
    // To fill an offer in rests on no assumption about old disks, so it is outvoted only if that might not succeed.
    let is_fillable = (evidence.holders | stagers).len() >= code.k()
        && may_fill
        && !meets_full_disk
        && floor <= header.version;
    let verdict = match verdict {
        Verdict::Undecided
            if !is_fillable && evidence.is_outvoted(code, &counted) && !header.is_compaction() =>
        {
            tracing::debug!(rare = Cue::OfferOutvoted.text(), ?header);
            Verdict::Absent
        }
        verdict => verdict,
    };
    let is_unsure = unsure && !covered && verdict != Verdict::Complete;
    Finding {
        verdict: (!covered && !is_unsure).then_some(verdict),
        is_unsure,
        may_fill,
        floor,
        is_settled,
        header,
        evidence,
        stagers,
        entrusted,
        is_from_caught_up,
        meets_full_disk,
    }
}

/// Each user's records go in a request of their own, so that they do not wait for another's to be filled in.
/// Returns whether the settler finished any.
async fn hand_to_settler(context: &ShardContext, headers: &[Header]) -> bool {
    let hand_over = async |headers| {
        let settle =
            context.ask(context.group.settler, Settle { at: context.group.at(), headers }, Bytes::new());
        matches!(timeout(SETTLER, settle).await, Ok(Some(_)))
    };
    join_all(by_user(headers.iter()).into_values().map(hand_over)).await.contains(&true)
}

/// Resolves if the settler is frozen, or its disk hangs. Settling may take long, but answering a poll does not.
async fn settler_falls_silent(context: &ShardContext, headers: &[Header]) {
    let group = &context.group;
    let call = Poll { at: group.at(), headers: headers.to_vec(), first: 0, adopts: false };
    loop {
        sleep(STRAGGLERS).await;
        if timeout(SETTLER_SILENCE, context.ask(group.settler, call.clone(), Bytes::new())).await.is_err() {
            let answers = poll(context, headers).await;
            if answers.len() > group.code.k() && !answers.contains_key(&group.settler) {
                return;
            }
        }
    }
}

/// A new epoch fences the writers, and names a settler that is up.
pub(super) async fn ask_for_epoch(context: &ShardContext, silent: Seats, blocking: bool) {
    tracing::debug!(rare = Cue::NewEpochToSettle.text(), group = %context.group.id, epoch = %context.group.epoch, blocking);
    match context.server.config.meta.call(NewEpoch { at: context.group.at(), silent, blocking }).await {
        Ok(group) => group.into_iter().for_each(|group| context.server.learn_or_log(group)),
        Err(error) => tracing::warn!(group = %context.group.id, %error, "cannot get a new epoch"),
    }
}

impl Server {
    /// A reader waits for this record, so a member that knows it gives its writer no more time.
    pub(crate) fn demand(&self, Decide { group, header, is_for_size }: Decide) -> Answer<()> {
        let noted = self.in_group(group, |member, shard| {
            let is_known =
                member.check(&header).is_ok() && shard.entry(&header)?.is_some_and(|it| it.header == header);
            let demanded = &mut member.demanded;
            let has_room = demanded.iter().filter(|other| other.user == header.user).count() < MAX_DEMANDS;
            if is_for_size && is_known && (has_room || demanded.contains(&header)) {
                member.demanded_for_size.insert(header.version);
            }
            if is_known && has_room && !demanded.contains(&header) {
                demanded.push(header);
                member.term.wakers.demanded.notify_one();
            }
            Ok(())
        });
        noted.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use layout::{Chunk, Stripe};
    use protocol::Holding;

    use super::*;

    /// The verdict at 1+2 on a record of a settled epoch that no member has marked. One member has been given it, and
    /// the other two have this of it. Each has or has not copied its former's fragment.
    fn verdict(others: [(Option<Holding>, bool); 2]) -> Option<Verdict> {
        let chunk = Chunk { start: 0, unit: 16, rotation: 0 };
        let stripe = Stripe { code: "1+2".parse().unwrap(), chunk, range: 0..16, salt: 0 };
        let (file, version, epoch, time) = Default::default();
        let header =
            Header { file, user: 0, version, epoch, time, stripe, kind: protocol::RecordKind::Write };
        let polled = |(holding, is_entrusted): (Option<Holding>, bool)| Polled {
            standing: MemberState::CaughtUp,
            votes: vec![holding.map_or(Vote::Lacks, |holding| Vote::Knows { holding, marked: false })],
            settled: BTreeSet::from([version]),
            staged: BTreeSet::new(),
            room: u64::MAX,
            entrusted: BTreeSet::from_iter(is_entrusted.then_some(version)),
            floors: BTreeMap::new(),
        };
        let answers = [(Some(Holding::Fragment), false)].into_iter().chain(others).map(polled);
        let answers = header.stripe.code.seats().zip(answers).collect();
        judge(header.stripe.code, header, 0, &answers, Seats::default(), true).verdict
    }

    const WAITING: Option<Holding> = Some(Holding::Inherited(MemberState::Waiting));

    #[test]
    fn a_revived_record_is_dropped_once_a_successor_has_copied_it_from_its_former() {
        assert_eq!(verdict([(None, false), (WAITING, false)]), Some(Verdict::Undecided));
        assert_eq!(verdict([(None, false), (WAITING, true)]), Some(Verdict::Absent));
    }

    #[test]
    fn a_revived_record_is_dropped_though_two_seats_have_changed_hands() {
        assert_eq!(verdict([(WAITING, true), (WAITING, true)]), Some(Verdict::Absent));
        let blank = (Some(Holding::Inherited(MemberState::Blank)), false);
        assert_eq!(verdict([blank, blank]), Some(Verdict::Absent), "the holder would have the third mark");
    }

    /// A compaction is polled. The members that hold it know of no higher floor, and those that lack it may.
    fn judge_compaction(code: &str, lackers: &[MemberState], is_raised: bool) -> Finding {
        let chunk = Chunk { start: 0, unit: 16, rotation: 0 };
        let stripe = Stripe { code: code.parse().unwrap(), chunk, range: 0..16, salt: 0 };
        let (file, version, epoch, time) = Default::default();
        let header =
            Header { file, user: 0, version, epoch, time, stripe, kind: protocol::RecordKind::Compaction };
        let polled = |lack: Option<MemberState>| Polled {
            standing: MemberState::CaughtUp,
            votes: vec![Vote::Knows {
                holding: lack.map_or(Holding::Fragment, Holding::Inherited),
                marked: false,
            }],
            settled: BTreeSet::new(),
            staged: BTreeSet::new(),
            room: u64::MAX,
            entrusted: BTreeSet::new(),
            floors: BTreeMap::from_iter(
                lack.filter(|_| is_raised).map(|_| (version, Version { counter: 1, ..version })),
            ),
        };
        let answers =
            header.stripe.code.seats().map(|seat| (seat, polled(lackers.get(seat.index()).copied())));
        judge(
            header.stripe.code,
            header.clone(),
            0,
            &answers.collect(),
            Seats::default(),
            lackers.iter().any(|&it| it != MemberState::Joining),
        )
    }

    /// The lackers and one holder have completed a write beneath it. That holder has then gone back to an old disk.
    #[test]
    fn a_compaction_that_an_old_disk_brings_back_is_not_filled_in_over_a_write() {
        use MemberState::{Blank, Joining, Waiting};
        for (code, lackers, verdict) in [
            ("1+2", &[Joining][..], Verdict::Absent),
            ("1+2", &[Waiting], Verdict::Undecided),
            // A successor that was wiped does not wait, but may yet read a mark in its former's shard.
            ("1+2", &[Blank], Verdict::Undecided),
            ("2+2", &[Joining, Waiting], Verdict::Undecided),
            // With one parity, the old disk and a former have the two fragments.
            ("2+1", &[Joining, Waiting], Verdict::Undecided),
        ] {
            assert!(judge_compaction(code, lackers, false).may_fill_compaction());
            let finding = judge_compaction(code, lackers, true);
            assert_eq!((finding.may_fill_compaction(), finding.verdict), (false, Some(verdict)), "at {code}");
        }
        assert!(judge_compaction("4+2", &[Joining, Waiting], true).may_fill_compaction());
    }
}
