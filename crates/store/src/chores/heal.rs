//! Healing: a member that lacks the fragment of a marked record has its peers take turns to decode it.
//!
//! A rebuild is nothing more than this, by a replacement that lacks them all. But while the seat's former
//! answers promptly, as it does in a move, fragments are simply copied from it.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use client::Miss;
use futures::{StreamExt, stream};
use protocol::store::{Answer, Fetch, Learn, Priority, Rebuild, Refusal};
use protocol::{Header, Seat};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use transport::Caller;

use super::Post;
use crate::server::{DECODING, Server};

/// The most fragments, and bytes of them, that one seat asks for at a time.
const FRAGMENTS: usize = 64;
const BYTES: usize = 3 << 20;
/// Before going over those that could not be healed.
const RETRY: Duration = Duration::from_millis(500);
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
    let mut turn = post.server.host.random() as u32 as usize;
    loop {
        let pass = Pass { room: Semaphore::new(BYTES), former_answers: AtomicBool::new(false) };
        let tries = wanted(&post).map(|header| {
            turn += 1;
            heal(&post, header, turn, &pass)
        });
        let tried = tokio::select! { biased;
            tried = tries.buffer_unordered(FRAGMENTS).count() => tried,
            never = hail_former(&post, &pass) => match never {},
        };
        if tried == 0 {
            post.bells.wanted.notified().await;
        } else {
            sleep(RETRY).await;
        }
    }
}

/// One pass over the records whose fragments are missing.
fn wanted(post: &Post) -> impl futures::Stream<Item = Header> {
    let pages = stream::unfold(None, async |after: Option<Header>| {
        let page = post.step(|_, book| book.wanted(after.as_ref())).ok()?;
        let last = page.last()?.header.clone();
        Some((stream::iter(page), Some(last)))
    });
    pages.flatten().map(|entry| entry.header)
}

async fn heal(post: &Post, header: Header, turn: usize, pass: &Pass) -> Option<()> {
    let (server, stripe) = (&post.server, &header.stripe);
    let bytes = stripe.sealed_len(post.seat);
    let _room = pass.room.acquire_many(bytes.min(BYTES) as u32).await.ok()?;
    if server.vault.space().free < bytes as u64 {
        return None;
    }
    server.pace.admit(bytes).await;
    let peer = post.step(|member, book| {
        let still_wanted = book.entry(&header)?.is_some_and(|entry| entry.fragment.is_none());
        let peers: Vec<Seat> = post.others().filter(|&seat| !member.term.silent.contains(seat)).collect();
        Ok(turn.checked_rem(peers.len()).filter(|_| still_wanted).map(|nth| peers[nth]))
    });
    let peer = peer.ok()??;
    let fragment = match copy(post, &header, pass).await {
        Some(copied) => copied,
        None => {
            let rebuild = Rebuild { group: post.group.id, header: header.clone(), seat: post.seat };
            timeout(PATIENCE, post.ask(peer, rebuild, Bytes::new())).await.ok()??.1
        }
    };
    stripe.verify(post.seat, stripe.all_blocks(post.seat), &fragment).ok()?;
    server.vault.room().await;
    if post.step(|_, book| book.restore(&header, fragment)).ok()? {
        tracing::debug!(rare = "healed a fragment", group = %post.group.id, ?header);
        let mut traffic = server.traffic.lock();
        traffic.healed += 1;
        traffic.healed_bytes += bytes as u64;
    }
    Some(())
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
async fn copy(post: &Post, header: &Header, pass: &Pass) -> Option<Bytes> {
    let former = post.group.member(post.seat).formers.last().filter(|_| pass.former_answers.load(Relaxed))?;
    let (seat, blocks) = (post.seat, header.stripe.all_blocks(post.seat));
    let fetch =
        Fetch { group: post.group.id, header: header.clone(), seat, blocks, priority: Priority::Background };
    match timeout(
        FORMER_PATIENCE,
        post.server.peers.ask_at(&post.group, &former.address, fetch, Bytes::new()),
    )
    .await
    {
        Ok(Ok(((), fragment))) => return Some(fragment),
        Ok(Err(Miss::Refused(_))) => {}
        Ok(Err(_)) | Err(_) => pass.former_answers.store(false, Relaxed),
    }
    None
}

impl Server {
    /// The other side: decodes a peer's fragment for it.
    pub(crate) async fn rebuild(&self, caller: &Caller, rebuild: Rebuild) -> Answer<((), Vec<Bytes>)> {
        let fragment = self.decode(&rebuild).await?;
        Ok(((), vec![caller.reserve(fragment.len()).await.attach(fragment)]))
    }

    pub(super) async fn decode(&self, Rebuild { group, header, seat }: &Rebuild) -> Answer<Bytes> {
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
        let _room = self.decoding.acquire_many(bytes.min(DECODING) as u32).await;
        self.pace.admit(bytes).await;
        let own = self.read_fragment(tenure, header, stripe.all_blocks(tenure.seat)).await;
        self.peers
            .rebuild(*group, header, *seat, own.map(|own| (tenure.seat, own)))
            .await
            .ok_or(Refusal::Missing)
    }
}
