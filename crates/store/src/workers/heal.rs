//! Healing: a member that lacks the fragment of a marked record has its peers take turns to decode it.
//!
//! A rebuild is nothing more than this, by a replacement that lacks them all. But while the seat's former
//! answers promptly, as it does in a move, fragments are simply copied from it.
//!
//! What is least protected goes first. The records that one more loss would destroy have passes of their own.
//! Those are *rescues*, and every server that they touch holds all other healing back for them.
//! Within a pass, users take turns.

use std::convert::Infallible;
use std::future::ready;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use client::RpcError;
use futures::{StreamExt, stream};
use protocol::store::{Answer, Fetch, Learn, Priority, Rebuild, Refusal, Vote};
use protocol::{Header, Seat};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use transport::Caller;

use super::decide::poll;
use super::{ShardContext, is_sound};
use crate::server::{DECODING, Server};
use crate::shard;
use crate::shard::HealTurns;

/// The most fragments, and bytes of them, that one seat asks for at a time.
const FRAGMENTS: usize = 64;
const BYTES: usize = 3 << 20;
/// Requests get a turn after this many fragments have moved from an earlier shard.
const KEPT_PER_STEP: usize = 64;
/// The bytes that it is paced as, to have the peers look up one record.
const COST_OF_COUNTING: usize = 1024;
/// Before going over those that could not be healed.
const RETRY: Duration = Duration::from_millis(500);
/// After a pass that found nothing of its priority, it rests for this many times as long as the pass took.
const REST_FACTOR: u32 = 4;
/// Long enough for a peer that serves clients first.
const PATIENCE: Duration = Duration::from_secs(60);

/// A former that takes longer than this is left alone until the next pass.
const FORMER_PATIENCE: Duration = Duration::from_secs(10);

/// What the tries of one pass share.
struct Pass {
    room: Semaphore,
    former_answers: AtomicBool,
}

pub(super) async fn run(context: ShardContext) {
    loop {
        tokio::select! { biased;
            () = heal_all(&context, Priority::Rescue) => {}
            () = heal_all(&context, Priority::Background) => {}
        }
        context.wakers.wanted.notified().await;
    }
}

/// Goes over the records of one priority again and again, until no record of either is wanted.
async fn heal_all(context: &ShardContext, priority: Priority) {
    let mut turn = context.server.host.random() as u32 as usize;
    while context
        .step(|member, shard| shard::ledger(shard.tables, member.shard_id))
        .is_ok_and(|it| it.wanted > 0)
    {
        let pass = Pass { room: Semaphore::new(BYTES), former_answers: AtomicBool::new(false) };
        let tries = wanted(context, &pass).filter(|it| ready(it.priority == priority)).map(|rebuild| {
            turn += 1;
            heal(context, rebuild, turn, &pass)
        });
        let began = Instant::now();
        let tried = tokio::select! { biased;
            tried = tries.buffer_unordered(FRAGMENTS).count() => tried,
            never = hail_former(context, &pass) => match never {},
        };
        sleep(if tried == 0 { RETRY.max(began.elapsed() * REST_FACTOR) } else { RETRY }).await;
    }
}

/// One pass over the records whose fragments are missing.
fn wanted(context: &ShardContext, pass: &Pass) -> impl futures::Stream<Item = Rebuild> {
    let pages = stream::unfold(HealTurns::default(), async |mut turns| {
        let headers = context.step(|_, shard| turns.next_page(shard)).ok()??;
        let headers = take_from_earlier(context, headers).await?;
        Some((stream::iter(triage(context, headers, pass).await), turns))
    });
    pages.flatten()
}

/// Leaves out the fragments that this server still has from an earlier time in the seat.
async fn take_from_earlier(context: &ShardContext, headers: Vec<Header>) -> Option<Vec<Header>> {
    let mut left = Vec::new();
    for some in headers.chunks(KEPT_PER_STEP) {
        context.server.engine.room().await;
        let lacking = context.step(|_, shard| shard.take_from_earlier(some.to_vec())).ok()?;
        if lacking.len() < some.len() {
            yield_now().await;
        }
        left.extend(lacking);
    }
    Some(left)
}

/// Finds out who holds each record. With fewer than k fragments in sight, haste would be of no use, and
/// nobody can be passed over.
async fn triage(context: &ShardContext, headers: Vec<Header>, pass: &Pass) -> Vec<Rebuild> {
    if headers.is_empty() {
        return Vec::new();
    }
    context.server.pace.await_allowance(headers.len() * COST_OF_COUNTING).await;
    let (answers, code) = (poll(context, &headers).await, context.group.code);
    let silent = context.step(|member, _| Ok(member.term.silent)).unwrap_or_default();
    let order = |(nth, header)| {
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
        Rebuild {
            group: context.group.id,
            header,
            seat: context.seat,
            passed_over: code.seats().filter(|&seat| holders >= code.k() && !holds(seat)).collect(),
            priority: if fragments == code.k() { Priority::Rescue } else { Priority::Background },
        }
    };
    headers.into_iter().enumerate().map(order).collect()
}

async fn heal(context: &ShardContext, rebuild: Rebuild, turn: usize, pass: &Pass) -> Option<()> {
    let header = &rebuild.header;
    let (server, stripe) = (&context.server, &header.stripe);
    let bytes = stripe.sealed_len(context.seat);
    let _room = pass.room.acquire_many(bytes.min(BYTES) as u32).await.ok()?;
    check_room(context, rebuild.priority, bytes as u64)?;
    while rebuild.priority == Priority::Background && server.paused_rebuilds.lock().contains(&rebuild.group) {
        sleep(RETRY).await;
    }
    server.pace.admit(rebuild.priority, bytes).await;
    let peer = context.step(|member, shard| {
        let still_wanted = shard.entry(header)?.is_some_and(|entry| entry.fragment.is_none());
        let is_useless = |seat| rebuild.passed_over.contains(seat) || member.term.silent.contains(seat);
        let peers: Vec<Seat> = context.others().filter(|&seat| !is_useless(seat)).collect();
        Ok(turn.checked_rem(peers.len()).filter(|_| still_wanted).map(|nth| peers[nth]))
    });
    let peer = peer.ok()??;
    let fragment = match copy(context, &rebuild, pass).await {
        Some(copied) => copied,
        None => have_decoded(context, &rebuild, peer).await?,
    };
    server.engine.room().await;
    // Many others were on their way meanwhile.
    check_room(context, rebuild.priority, bytes as u64)?;
    if context.step(|_, shard| shard.restore(header, fragment)).ok()? {
        tracing::debug!(rare = "healed a fragment", group = %context.group.id, ?header);
        if rebuild.priority == Priority::Rescue {
            tracing::debug!(rare = "rescued a record");
        }
        if header.epoch == context.group.epoch && header.is_by_guest() {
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
    has_room.then_some(())
}

async fn have_decoded(context: &ShardContext, rebuild: &Rebuild, peer: Seat) -> Option<Bytes> {
    let Ok(answer) = timeout(PATIENCE, context.ask(peer, rebuild.clone(), Bytes::new())).await else {
        tracing::warn!(group = %context.group.id, %peer, "a peer has not decoded a fragment in {PATIENCE:?}");
        return None;
    };
    answer.map(|((), fragment)| fragment).filter(|fragment| is_sound(context, &rebuild.header, fragment))
}

/// Runs beside a pass, so that a rebuild never waits to find out that the former is dead.
async fn hail_former(context: &ShardContext, pass: &Pass) -> Infallible {
    if let Some(former) = context.group.member(context.seat).formers.last() {
        let learn = Learn((*context.group).clone());
        let answer = context.server.peers.ask_at(&context.group, &former.address, learn, Bytes::new()).await;
        pass.former_answers.store(answer.is_ok(), Relaxed);
    }
    std::future::pending().await
}

/// The fragment from the seat's last former. It then crosses one link, where a decoded one costs k + 1.
async fn copy(context: &ShardContext, rebuild: &Rebuild, pass: &Pass) -> Option<Bytes> {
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

impl Server {
    /// The other side: decodes a peer's fragment for it.
    pub(crate) async fn rebuild(&self, caller: &Caller, rebuild: Rebuild) -> Answer<((), Vec<Bytes>)> {
        let fragment = self.decode(&rebuild).await?;
        Ok(((), vec![caller.reserve(fragment.len()).await.attach(fragment)]))
    }

    pub(super) async fn decode(&self, rebuild: &Rebuild) -> Answer<Bytes> {
        let Rebuild { group, header, seat, priority, .. } = rebuild;
        let stripe = &header.stripe;
        let shard_id = self
            .seats
            .lock()
            .member(*group)
            .ok_or(Refusal::NotReady)
            .and_then(|member| member.check(header).map(|()| member.shard_id))?;
        if seat.index() >= stripe.code.n() {
            return Err(Refusal::Invalid("no such seat".into()));
        }
        let bytes = stripe.sealed_len(*seat) * stripe.code.k();
        let room = if *priority == Priority::Rescue { &self.rescuing } else { &self.decoding };
        let _room = room.acquire_many(bytes.min(DECODING) as u32).await;
        self.pace.admit(*priority, bytes).await;
        let own = self.read_fragment(shard_id, header, stripe.all_blocks(shard_id.seat)).await;
        self.peers.rebuild(rebuild, own.map(|own| (shard_id.seat, own))).await.ok_or(Refusal::Missing)
    }
}
