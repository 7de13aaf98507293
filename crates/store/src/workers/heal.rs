//! Healing: a member that lacks the fragment of a marked record has its peers take turns to decode it.
//!
//! A rebuild is nothing more than this, by a replacement that lacks them all. But while the seat's former
//! answers promptly, as it does in a move, fragments are simply copied from it.
//!
//! What is least protected goes first. The records that one more loss would destroy have passes of their own.
//! Those are *rescues*, and every server that they touch holds all other healing back for them.
//! Within a pass, users take turns, and each one's newest files go first.
//!
//! With spare seats, a member first counts a record's holders, and may find that it [need not heal](protocol::placing) it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::join_all;
use futures::{StreamExt, stream};
use link::RpcError;
use parking_lot::Mutex;
use protocol::placing::{Duty, duty};
use protocol::quorum::MemberState;
use protocol::store::{
    Fetch, Learn, MAX_RUN, MAX_RUN_BLOCKS, Polled, Priority, Rebuild, RebuildRun, Vote, split_run,
};
use protocol::{Header, Holding, Seat, Seats};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::decide::poll;
use super::{ShardContext, is_sound};
use crate::decoding::{BUSY_PATIENCE, QUEUE_TIME_MAX};
use crate::membership::Member;
use crate::shard;
use crate::shard::HealTurns;

/// The most runs of fragments, and bytes of them, that one seat asks for at a time.
const RUNS: usize = 8;
const BYTES: usize = 4 << 20;
/// Beside clients a run has only this many blocks, because their requests wait behind its sources on the decoder's link.
const RUN_BLOCKS_UNDER_LOAD: usize = 32;
/// The bytes that it is paced as, to have the peers look up one record.
const COST_OF_COUNTING: usize = 1024;
/// Before going over those that could not be healed.
const RETRY: Duration = Duration::from_millis(500);
/// After a pass that found nothing of its priority, it rests for this many times as long as the pass took.
const REST_FACTOR: u32 = 4;
/// The search for rescues rests this many times longer still, while nothing suggests that there are any.
const CALM_RESTS: usize = 20;
/// Long enough for a peer that serves clients first.
const PATIENCE: Duration = Duration::from_secs(60);
const _: () = assert!(QUEUE_TIME_MAX.as_secs() + 10 <= PATIENCE.as_secs());

/// A former that takes longer than this is left alone until the next pass.
const FORMER_PATIENCE: Duration = Duration::from_secs(10);

/// What the tries of one pass share.
struct Pass<'a> {
    priority: Priority,
    room: Semaphore,
    former_answers: AtomicBool,
    /// How many runs each peer is decoding.
    decoding: Mutex<BTreeMap<Seat, usize>>,
    /// Set when either of the seat's passes comes across a rescue.
    has_met_a_rescue: &'a AtomicBool,
}

pub(super) async fn run(context: ShardContext) {
    let has_met_a_rescue = AtomicBool::new(false);
    loop {
        tokio::select! { biased;
            () = heal_all(&context, Priority::Rescue, &has_met_a_rescue) => {}
            () = heal_all(&context, Priority::Background, &has_met_a_rescue) => {}
        }
        context.wakers.wanted.notified().await;
    }
}

/// Goes over the records of one priority again and again, until no record of either is wanted.
async fn heal_all(context: &ShardContext, priority: Priority, has_met_a_rescue: &AtomicBool) {
    while context
        .step(|member, shard| shard::ledger(shard.tables, member.shard_id))
        .is_ok_and(|it| it.wanted > 0)
    {
        let (former_answers, decoding) = Default::default();
        let standing = || context.step(|member, _| Ok(is_caught_up(member)));
        let standing_before = standing();
        let pass = Pass { priority, room: Semaphore::new(BYTES), former_answers, decoding, has_met_a_rescue };
        let (tries, began) = (wanted(context, &pass).map(|run| heal(context, run, &pass)), Instant::now());
        let tried = tokio::select! { biased;
            tried = tries.buffer_unordered(RUNS).count() => tried,
            never = hail_former(context, &pass) => match never {},
        };
        // The pass was cut short, so it shows nothing about the rescues that are due. A rest would let the other pass overtake them.
        if priority == Priority::Rescue && standing() != standing_before {
            continue;
        }
        let rest = if tried == 0 { RETRY.max(began.elapsed() * REST_FACTOR) } else { RETRY };
        for _ in 0..if priority == Priority::Rescue { CALM_RESTS } else { 1 } {
            sleep(rest).await;
            // A write has more than k holders, so one that is newly missed needs no rescue unless a holder has failed.
            let is_calm = context.step(|member, _| Ok(is_caught_up(member) && member.term.silent.is_empty()));
            if is_calm != Ok(true) || priority == Priority::Rescue && has_met_a_rescue.swap(false, Relaxed) {
                break;
            }
        }
    }
}

fn is_caught_up(member: &Member) -> bool {
    member.standing == MemberState::CaughtUp
}

/// One pass over the records whose fragments are missing. It ends when the member catches up, because a member that joins
/// hears of the newest files last.
fn wanted(context: &ShardContext, pass: &Pass<'_>) -> impl futures::Stream<Item = Vec<Rebuild>> {
    let was_caught_up = context.step(|member, _| Ok(is_caught_up(member))).unwrap_or_default();
    let pages = stream::unfold(HealTurns::default(), move |mut turns| async move {
        yield_now().await;
        let page = context.step(|member, shard| {
            // Writers that go around a member do so because it has no time to spare. To heal those fragments takes k times more.
            let is_held = |user| {
                pass.priority == Priority::Background
                    && !member.has_formers()
                    && context.server.pace.is_skipped_by(user)
            };
            if is_caught_up(member) == was_caught_up { turns.next_page(shard, is_held) } else { Ok(None) }
        });
        let mut rebuilds = triage(context, page.ok()??, pass).await;
        pass.has_met_a_rescue.fetch_or(rebuilds.iter().any(|it| it.priority == Priority::Rescue), Relaxed);
        rebuilds.retain(|it| it.priority == pass.priority);
        Some((stream::iter(runs_of(context, rebuilds)), turns))
    });
    pages.flatten()
}

/// Each run is cut only when its turn comes, to the size that suits the clients then.
fn runs_of(context: &ShardContext, mut page: Vec<Rebuild>) -> impl Iterator<Item = Vec<Rebuild>> {
    std::iter::from_fn(move || {
        // The last runs are short, so that all decoders finish together.
        let ledger = context.step(|member, shard| shard::ledger(shard.tables, member.shard_id)).ok()?;
        let share = ledger.wanted_bytes as usize / layout::SEALED_BLOCK / (2 * RUNS);
        let longest = if context.server.pace.has_clients() { RUN_BLOCKS_UNDER_LOAD } else { MAX_RUN_BLOCKS };
        let most = share.clamp(RUN_BLOCKS_UNDER_LOAD, longest);
        let (first, mut blocks) = (page.first()?.clone(), 0);
        let fits = |it: &mut Rebuild| {
            blocks += if it.is_like(&first) { it.blocks() } else { return false };
            blocks <= most || it.header == first.header
        };
        Some(page.extract_if(.., fits).take(MAX_RUN).collect())
    })
}

/// Finds out who holds each record. With fewer than k fragments in sight, haste would be of no use, and
/// nobody can be passed over.
async fn triage(context: &ShardContext, headers: Vec<Header>, pass: &Pass<'_>) -> Vec<Rebuild> {
    if headers.is_empty() {
        return Vec::new();
    }
    context.server.pace.await_allowance(headers.len() * COST_OF_COUNTING).await;
    let answers = poll(context, &headers).await;
    let silent = context.step(|member, _| Ok(member.term.silent)).unwrap_or_default();
    let order = |(nth, header): (usize, Header)| {
        let code = header.stripe.code;
        let holds = |seat| match answers.get(&seat) {
            Some(polled) => match polled.votes[nth] {
                Vote::Knows { holding, .. } => holding.is_held(),
                Vote::Unsure { held } => held.is_some(),
                Vote::Lacks | Vote::Covered => false,
            },
            // A rebuild fills the links, so a peer that is only late is no reason for alarm.
            None => seat != context.seat && !silent.contains(seat),
        };
        let holders = code.seats().filter(|&seat| holds(seat)).count();
        let fragments = holders + usize::from(pass.former_answers.load(Relaxed));
        let is_rescue = fragments == code.k();
        (!header.is_counted() || is_due(context, &header, nth, &answers, is_rescue)).then(|| Rebuild {
            group: context.group.id,
            header,
            seat: context.seat,
            passed_over: code.seats().filter(|&seat| holders >= code.k() && !holds(seat)).collect(),
            priority: if is_rescue { Priority::Rescue } else { Priority::Background },
        })
    };
    headers.into_iter().enumerate().filter_map(order).collect()
}

/// Whether it falls to this member to heal a record that any seat could. If the record lacks nothing, the member is excused.
///
/// Only those that have answered count. So a free seat makes up for a holder that is down, with no new epoch.
fn is_due(
    context: &ShardContext,
    header: &Header,
    nth: usize,
    answers: &BTreeMap<Seat, Polled>,
    is_rescue: bool,
) -> bool {
    let (mut holders, mut candidates) = (Seats::default(), Seats::default());
    for (&seat, polled) in answers {
        match polled.votes[nth] {
            Vote::Knows { holding, .. } if holding.is_held() => holders.insert(seat),
            Vote::Unsure { held: Some(_) } => holders.insert(seat),
            Vote::Knows { holding: Holding::Excused, .. } | Vote::Covered => {}
            // One that has yet to hear of the mark will want the fragment then.
            _ if polled.room >= header.stripe.sealed_len(seat) as u64 => candidates.insert(seat),
            _ => {}
        }
    }
    match duty(header, context.seat, holders, candidates) {
        Duty::Heal => true,
        Duty::Wait => is_rescue,
        Duty::Excused => {
            tracing::debug!(rare = Cue::ExcusedByCounting.text(), group = %context.group.id, ?header);
            context.step(|_, shard| shard.excuse(header, holders)) == Ok(false)
        }
    }
}

async fn heal(context: &ShardContext, mut run: Vec<Rebuild>, pass: &Pass<'_>) -> Option<()> {
    let (server, bytes) = (&context.server, run.iter().map(Rebuild::bytes).sum::<usize>());
    let _room = pass.room.acquire_many(bytes.min(BYTES) as u32).await.ok()?;
    check_room(context, pass.priority, run.iter().map(Rebuild::bytes).min()? as u64)?;
    while server.is_paused(&run[0]) {
        sleep(RETRY).await;
    }
    server.pace.admit(pass.priority, bytes).await;
    run.retain(|it| {
        let entry = context.step(|_, shard| shard.entry(&it.header));
        entry.is_ok_and(|entry| entry.is_some_and(|it| it.is_wanted()))
    });
    let copies = join_all(run.iter().map(|rebuild| copy(context, rebuild, pass)));
    let copies = match pass.former_answers.load(Relaxed) {
        true => {
            let transfer = async {
                let copies = copies.await;
                let arrived = copies.iter().flatten().map(Bytes::len).sum();
                (copies, arrived, Duration::ZERO)
            };
            server.pace.time_transfer(server.pace.await_link(pass.priority).await, transfer).await
        }
        false => copies.await,
    };
    let mut left = Vec::new();
    for (rebuild, copied) in run.into_iter().zip(copies) {
        match copied {
            Some(fragment) => _ = store(context, &rebuild, fragment).await,
            None => left.push(rebuild),
        }
    }
    for (rebuild, fragment) in left.iter().zip(have_decoded(context, &left, pass).await?) {
        if let Some(fragment) = fragment.filter(|fragment| is_sound(context, &rebuild.header, fragment)) {
            store(context, rebuild, fragment).await;
        }
    }
    Some(())
}

async fn store(context: &ShardContext, rebuild: &Rebuild, fragment: Bytes) -> Option<()> {
    let (server, header, bytes) = (&context.server, &rebuild.header, fragment.len());
    server.engine.room().await;
    // The seat's owner has returned meanwhile, so this fragment would be written only to be freed.
    if server.is_paused(rebuild) {
        return None;
    }
    // Many others were on their way meanwhile.
    check_room(context, rebuild.priority, bytes as u64)?;
    if context.step(|_, shard| shard.restore(header, fragment)).ok()? {
        tracing::debug!(rare = Cue::HealedAFragment.text(), group = %context.group.id, ?header);
        if rebuild.priority == Priority::Rescue {
            tracing::debug!(rare = Cue::RescuedARecord.text());
        }
        // A free seat may heal for a holder that is down, which is no fault of the writer's.
        let is_standing_in =
            || context.step(|member, _| Ok(!member.recount.absence.down.is_empty())) == Ok(true);
        if header.epoch == context.group.epoch && header.is_by_guest() && !is_standing_in() {
            server.shares.of(header.user).note_withheld(header.file);
        }
        let mut traffic = server.traffic.lock();
        traffic.healed += 1;
        traffic.healed_bytes += bytes as u64;
    }
    Some(())
}

/// A rebuild leaves room for applications. The service judges room only by an estimate, and seats a replacement
/// regardless if writes wait for one.
fn check_room(context: &ShardContext, priority: Priority, bytes: u64) -> Option<()> {
    let (space, in_the_end) = (context.server.space(), context.server.engine.room_needed_for(bytes));
    let has_room = match priority {
        _ if context.group.member(context.seat).formers.is_empty() => bytes <= space.free,
        Priority::Rescue => space.has_room_to_rescue(in_the_end),
        _ => space.has_room_to_rebuild(in_the_end),
    };
    if !has_room {
        tracing::debug!(group = %context.group.id, "no room to heal a fragment");
    }
    let _epoch_may_end = context.step(|member, _| {
        member.lacks_room_to_heal = !has_room;
        Ok(())
    });
    has_room.then_some(())
}

/// Offers a run to one peer after another, until one is not too busy to take it.
async fn have_decoded(
    context: &ShardContext,
    run: &[Rebuild],
    pass: &Pass<'_>,
) -> Option<Vec<Option<Bytes>>> {
    let began = Instant::now();
    while began.elapsed() < PATIENCE {
        let (asked, answer) = (Instant::now(), ask_a_decoder(context, run, pass).await?);
        if !answer.0.is_empty() {
            return Some(split_run(run.iter().map(Rebuild::bytes), answer).collect());
        }
        sleep_until(asked + BUSY_PATIENCE).await;
    }
    None
}

/// Asks the peer that has the fewest runs, so that a slow one holds up only its share of them.
async fn ask_a_decoder(
    context: &ShardContext,
    run: &[Rebuild],
    pass: &Pass<'_>,
) -> Option<(Vec<bool>, Bytes)> {
    let (first, silent) = (run.first()?, context.step(|member, _| Ok(member.term.silent)).ok()?);
    let useless = first.passed_over | silent;
    let peers =
        first.header.stripe.code.seats().filter(|&seat| seat != context.seat && !useless.contains(seat));
    let load =
        |peer: &Seat| (pass.decoding.lock().get(peer).copied().unwrap_or(0), context.server.host.random());
    let peer = peers.min_by_key(load)?;
    *pass.decoding.lock().entry(peer).or_default() += 1;
    let asked = Instant::now();
    let Ok(answer) = timeout(PATIENCE, context.ask(peer, RebuildRun(run.to_vec()), Bytes::new())).await
    else {
        tracing::warn!(rare = Cue::DecodeTimedOut.text(), group = %context.group.id, %peer, "a peer has not decoded a fragment in {PATIENCE:?}");
        return None;
    };
    // A run for which the peer has found no time goes on counting against it.
    if asked.elapsed() < QUEUE_TIME_MAX {
        *pass.decoding.lock().entry(peer).or_default() -= 1;
    }
    answer
}

/// Runs beside a pass, so that a rebuild never waits to find out that the former is dead.
async fn hail_former(context: &ShardContext, pass: &Pass<'_>) -> Infallible {
    if let Some(former) = context.group.member(context.seat).formers.last() {
        let learn = Learn((*context.group).clone());
        let answer = context.server.peers.ask_at(&context.group, &former.address, learn, Bytes::new()).await;
        pass.former_answers.store(answer.is_ok(), Relaxed);
    }
    std::future::pending().await
}

/// The fragment from the seat's last former. It then crosses one link, where a decoded one costs k + 1.
async fn copy(context: &ShardContext, rebuild: &Rebuild, pass: &Pass<'_>) -> Option<Bytes> {
    let former =
        context.group.member(context.seat).formers.last().filter(|_| pass.former_answers.load(Relaxed))?;
    let Rebuild { group, header, seat, priority, .. } = rebuild.clone();
    let fetch = Fetch { group, blocks: header.stripe.all_blocks(seat), header, seat, priority };
    match timeout(
        FORMER_PATIENCE,
        context.server.peers.ask_at(&context.group, &former.address, fetch, Bytes::new()),
    )
    .await
    {
        // If the former's copy is damaged, the fragment is decoded.
        Ok(Ok(((), fragment))) => return is_sound(context, &rebuild.header, &fragment).then_some(fragment),
        Ok(Err(RpcError::Refused(_))) => {}
        Ok(Err(_)) | Err(_) => {
            tracing::debug!(%group, former = former.address, "a former has stopped answering");
            pass.former_answers.store(false, Relaxed);
        }
    }
    None
}
