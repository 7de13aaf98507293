//! Healing: a member that lacks the fragment of a marked record has its peers take turns to decode it.
//!
//! A rebuild is nothing more than this, by a replacement that lacks them all.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use protocol::store::{Answer, Rebuild, Refusal};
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

pub(super) async fn run(post: Post) {
    let mut turn = post.server.host.random() as u32 as usize;
    loop {
        let room = Semaphore::new(BYTES);
        let tries = wanted(&post).map(|header| {
            turn += 1;
            heal(&post, header, turn, &room)
        });
        if tries.buffer_unordered(FRAGMENTS).count().await == 0 {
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

async fn heal(post: &Post, header: Header, turn: usize, room: &Semaphore) -> Option<()> {
    let (server, stripe) = (&post.server, &header.stripe);
    let bytes = stripe.sealed_len(post.seat);
    let _room = room.acquire_many(bytes.min(BYTES) as u32).await.ok()?;
    if server.vault.space().free < bytes as u64 {
        return None;
    }
    server.pace.admit(bytes).await;
    let peer = post.step(|member, book| {
        let still_wanted = book.entry(&header)?.is_some_and(|entry| entry.fragment.is_none());
        let peers: Vec<Seat> = post.others().filter(|&seat| !member.term.silent.contains(seat)).collect();
        Ok(turn.checked_rem(peers.len()).filter(|_| still_wanted).map(|nth| peers[nth]))
    });
    let rebuild = Rebuild { group: post.group.id, header: header.clone(), seat: post.seat };
    let ((), fragment) = timeout(PATIENCE, post.ask(peer.ok()??, rebuild, Bytes::new())).await.ok()??;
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
