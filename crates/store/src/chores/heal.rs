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
use client::Miss;
use futures::{StreamExt, stream};
use protocol::store::{Answer, Fetch, Learn, Priority, Rebuild, Refusal, Vote};
use protocol::{Header, Holding, Seat};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use transport::Caller;

use super::decide::poll;
use super::{Post, is_sound};
use crate::book::{self, HealTurns};
use crate::server::{DECODING, Server};

/// The most fragments, and bytes of them, that one seat asks for at a time.
const FRAGMENTS: usize = 64;
const BYTES: usize = 3 << 20;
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

pub(super) async fn run(post: Post) {
    loop {
        tokio::select! { biased;
            () = heal_all(&post, Priority::Rescue) => {}
            () = heal_all(&post, Priority::Background) => {}
        }
        post.bells.wanted.notified().await;
    }
}

/// Goes over the records of one priority again and again, until no record of either is wanted.
async fn heal_all(post: &Post, priority: Priority) {
    let mut turn = post.server.host.random() as u32 as usize;
    while post.step(|member, book| book::ledger(book.tables, member.tenure)).is_ok_and(|it| it.wanted > 0) {
        let pass = Pass { room: Semaphore::new(BYTES), former_answers: AtomicBool::new(false) };
        let tries = wanted(post, &pass).filter(|it| ready(it.priority == priority)).map(|rebuild| {
            turn += 1;
            heal(post, rebuild, turn, &pass)
        });
        let began = Instant::now();
        let tried = tokio::select! { biased;
            tried = tries.buffer_unordered(FRAGMENTS).count() => tried,
            never = hail_former(post, &pass) => match never {},
        };
        sleep(if tried == 0 { RETRY.max(began.elapsed() * REST_FACTOR) } else { RETRY }).await;
    }
}

/// One pass over the records whose fragments are missing.
fn wanted(post: &Post, pass: &Pass) -> impl futures::Stream<Item = Rebuild> {
    let pages = stream::unfold(HealTurns::default(), async |mut turns| {
        let headers = post.step(|_, book| turns.next_page(book)).ok()??;
        Some((stream::iter(triage(post, headers, pass).await), turns))
    });
    pages.flatten()
}

/// Finds out who holds each record. With fewer than k fragments in sight, haste would be of no use, and
/// nobody can be passed over.
async fn triage(post: &Post, headers: Vec<Header>, pass: &Pass) -> Vec<Rebuild> {
    post.server.pace.await_allowance(headers.len() * COST_OF_COUNTING).await;
    let (answers, code) = (poll(post, &headers).await, post.group.code);
    let silent = post.step(|member, _| Ok(member.term.silent)).unwrap_or_default();
    let order = |(nth, header)| {
        let holds = |seat| match answers.get(&seat) {
            Some(polled) => matches!(
                polled.votes[nth],
                Vote::Knows { holding: Holding::Fragment, .. } | Vote::Unsure { is_holder: true }
            ),
            // A rebuild fills the links, so a peer that is only late is no reason for alarm.
            None => seat != post.seat && !silent.contains(seat),
        };
        let holders = code.seats().filter(|&seat| holds(seat)).count();
        let fragments = holders + usize::from(pass.former_answers.load(Relaxed));
        Rebuild {
            group: post.group.id,
            header,
            seat: post.seat,
            passed_over: code.seats().filter(|&seat| holders >= code.k() && !holds(seat)).collect(),
            priority: if fragments == code.k() { Priority::Rescue } else { Priority::Background },
        }
    };
    headers.into_iter().enumerate().map(order).collect()
}

async fn heal(post: &Post, rebuild: Rebuild, turn: usize, pass: &Pass) -> Option<()> {
    let header = &rebuild.header;
    let (server, stripe) = (&post.server, &header.stripe);
    let bytes = stripe.sealed_len(post.seat);
    let _room = pass.room.acquire_many(bytes.min(BYTES) as u32).await.ok()?;
    check_room(post, rebuild.priority, bytes as u64)?;
    server.pace.admit(rebuild.priority, bytes).await;
    let peer = post.step(|member, book| {
        let still_wanted = book.entry(header)?.is_some_and(|entry| entry.fragment.is_none());
        let is_useless = |seat| rebuild.passed_over.contains(seat) || member.term.silent.contains(seat);
        let peers: Vec<Seat> = post.others().filter(|&seat| !is_useless(seat)).collect();
        Ok(turn.checked_rem(peers.len()).filter(|_| still_wanted).map(|nth| peers[nth]))
    });
    let peer = peer.ok()??;
    let fragment = match copy(post, &rebuild, pass).await {
        Some(copied) => copied,
        None => have_decoded(post, &rebuild, peer).await?,
    };
    server.vault.room().await;
    // Many others were on their way meanwhile.
    check_room(post, rebuild.priority, bytes as u64)?;
    if post.step(|_, book| book.restore(header, fragment)).ok()? {
        tracing::debug!(rare = "healed a fragment", group = %post.group.id, ?header);
        if rebuild.priority == Priority::Rescue {
            tracing::debug!(rare = "rescued a record");
        }
        if header.epoch == post.group.epoch && header.is_by_guest() {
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
fn check_room(post: &Post, priority: Priority, bytes: u64) -> Option<()> {
    let (space, in_the_end) = (post.server.space(), post.server.vault.room_needed_for(bytes));
    let has_room = match priority {
        _ if post.group.member(post.seat).formers.is_empty() => bytes <= space.free,
        Priority::Rescue => space.has_room_to_rescue(in_the_end),
        _ => space.has_room_to_rebuild(in_the_end),
    };
    if !has_room {
        tracing::debug!(group = %post.group.id, "no room to heal a fragment");
    }
    has_room.then_some(())
}

async fn have_decoded(post: &Post, rebuild: &Rebuild, peer: Seat) -> Option<Bytes> {
    let Ok(answer) = timeout(PATIENCE, post.ask(peer, rebuild.clone(), Bytes::new())).await else {
        tracing::warn!(group = %post.group.id, %peer, "a peer has not decoded a fragment in {PATIENCE:?}");
        return None;
    };
    answer.map(|((), fragment)| fragment).filter(|fragment| is_sound(post, &rebuild.header, fragment))
}

/// Runs beside a pass, so that a rebuild never waits to find out that the former is dead.
async fn hail_former(post: &Post, pass: &Pass) -> Infallible {
    if let Some(former) = post.group.member(post.seat).formers.last() {
        let learn = Learn((*post.group).clone());
        let answer = post.server.peers.ask_at(&post.group, &former.address, learn, Bytes::new()).await;
        pass.former_answers.store(answer.is_ok(), Relaxed);
    }
    std::future::pending().await
}

/// The fragment from the seat's last former. It then crosses one link, where a decoded one costs k + 1.
async fn copy(post: &Post, rebuild: &Rebuild, pass: &Pass) -> Option<Bytes> {
    let former = post.group.member(post.seat).formers.last().filter(|_| pass.former_answers.load(Relaxed))?;
    let Rebuild { group, header, seat, priority, .. } = rebuild.clone();
    let fetch = Fetch { group, blocks: header.stripe.all_blocks(seat), header, seat, priority };
    match timeout(
        FORMER_PATIENCE,
        post.server.peers.ask_at(&post.group, &former.address, fetch, Bytes::new()),
    )
    .await
    {
        // If the former's copy is damaged, the fragment is decoded.
        Ok(Ok(((), fragment))) => return is_sound(post, &rebuild.header, &fragment).then_some(fragment),
        Ok(Err(Miss::Refused(_))) => {}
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
        let tenure = self
            .seats
            .lock()
            .member(*group)
            .ok_or(Refusal::NotReady)
            .and_then(|member| member.check(header).map(|()| member.tenure))?;
        if seat.index() >= stripe.code.n() {
            return Err(Refusal::Invalid("no such seat".into()));
        }
        let bytes = stripe.sealed_len(*seat) * stripe.code.k();
        let room = if *priority == Priority::Rescue { &self.rescuing } else { &self.decoding };
        let _room = room.acquire_many(bytes.min(DECODING) as u32).await;
        self.pace.admit(*priority, bytes).await;
        let own = self.read_fragment(tenure, header, stripe.all_blocks(tenure.seat)).await;
        self.peers.rebuild(rebuild, own.map(|own| (tenure.seat, own))).await.ok_or(Refusal::Missing)
    }
}
