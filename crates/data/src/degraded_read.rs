//! Getting blocks of one fragment: from its own member if possible, else by decoding from k others.
//!
//! Fragments never change and carry their own checksums, so any copy from any epoch will do.
//! If fewer than k copies are wholly sound, the damaged ones are used too, block by block.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::Blocks;
use protocol::store::{Fetch, FetchRun, MAX_RUN_BLOCKS, Priority, Rebuild, split_run};
use protocol::{GroupId, Header, Seat, Seats, overlap};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::Servers;
use crate::servers::GroupConns;
use link::health::Threshold;
use link::peer::Peer;

/// Gathering gives up after this many hedges with nobody left to ask.
const LAST_WAITS: u32 = 8;
/// A decoder has only this many sources send at a time. With fifteen, its link's queue overflowed and a fifth of the bytes were sent twice.
const SOURCES_AT_ONCE: usize = 5;

#[derive(Clone, Copy)]
pub(crate) struct Gathering<'a> {
    pub(crate) servers: &'a Servers,
    pub(crate) roster: &'a GroupConns,
    pub(crate) header: &'a Header,
    /// What need not be fetched. It has been verified.
    pub(crate) at_hand: &'a [Blocks],
    /// Members that have just answered. If a fragment's own member has not, it is asked last.
    pub(crate) heard: Seats,
    /// Members that are known not to have a sound fragment. They are asked last, because one may have a damaged copy.
    pub(crate) lacking: Seats,
    /// How many times to wait for a slow member, if the record seems to have been reclaimed.
    pub(crate) patience: u32,
    pub(crate) priority: Priority,
}

/// Blocks of several seats' fragments, which are to be had from one set of sources.
pub(crate) type Batch = layout::Wanted;

impl Gathering<'_> {
    /// Splits up what a read is missing of a record.
    ///
    /// With spare seats, a record often has no fragment in several of its data seats. To decode each by itself would fetch j others
    /// for each of j, so they share their sources. With none, a missing fragment is more likely just late, and is fetched by itself.
    pub(crate) fn batches(&self, missing: Batch) -> Vec<Batch> {
        let is_unfilled = |&(seat, _): &(Seat, _)| self.lacking.contains(seat) || !self.heard.contains(seat);
        match self.header.stripe.code.spares() > 0 && missing.iter().any(is_unfilled) {
            true => vec![missing],
            false => missing.into_iter().map(|one| vec![one]).collect(),
        }
    }

    /// Like [`Self::blocks`] for a whole batch. A seat's blocks may come in several parts.
    pub(crate) async fn all_blocks(&self, mut batch: Batch) -> Option<Vec<Blocks>> {
        if let [(seat, blocks)] = &batch[..] {
            return Some(vec![self.blocks(*seat, blocks.clone()).await?]);
        }
        // One that has to be decoded goes first, because that brings k sources.
        batch.sort_by_key(|&(seat, _)| (!self.lacking.contains(seat), self.heard.contains(seat)));
        let ranges = batch.iter().map(|(_, blocks)| blocks.clone());
        let hull = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?;
        let parts = join_all(self.split(&hull).into_iter().map(|part| self.part_of(&batch, part))).await;
        Some(parts.into_iter().collect::<Option<Vec<_>>>()?.concat())
    }

    async fn part_of(&self, batch: &Batch, part: Range<u32>) -> Option<Vec<Blocks>> {
        let wanted = Vec::from_iter(batch.iter().filter_map(|(seat, it)| Some((*seat, overlap(it, &part)?))));
        let Some(&(first, _)) = wanted.first() else { return Some(Vec::new()) };
        let sources = self.fetch_sources(first, &part).await.into_iter();
        let at_hand =
            Vec::from_iter(sources.map(|(seat, sealed)| Blocks { seat, blocks: part.clone(), sealed }));
        let gathering = Gathering { at_hand: &at_hand, ..*self };
        join_all(wanted.into_iter().map(|(seat, blocks)| gathering.blocks(seat, blocks)))
            .await
            .into_iter()
            .collect()
    }

    /// `None` if too few servers can supply them now.
    pub(crate) async fn blocks(&self, seat: Seat, blocks: Range<u32>) -> Option<Blocks> {
        let sealed = match self.without_asking(seat, &blocks) {
            Some(sealed) => sealed,
            None => {
                let parts = self.split(&blocks).into_iter().map(|part| self.fetch_or_decode(seat, part));
                let mut parts = join_all(parts).await.into_iter().collect::<Option<Vec<_>>>()?;
                if parts.len() == 1 { parts.pop()? } else { parts.concat().into() }
            }
        };
        Some(Blocks { seat, blocks, sealed })
    }

    /// What is at hand may fall short by a block at either end. Then only the ends need be fetched anew.
    fn split(&self, blocks: &Range<u32>) -> Vec<Range<u32>> {
        let middle =
            self.at_hand.iter().try_fold(blocks.clone(), |middle, other| overlap(&middle, &other.blocks));
        let middle = middle.unwrap_or(blocks.clone());
        let parts = [blocks.start..middle.start, middle.clone(), middle.end..blocks.end];
        parts.into_iter().filter(|part| !part.is_empty()).collect()
    }

    async fn fetch_or_decode(&self, seat: Seat, blocks: Range<u32>) -> Option<Bytes> {
        let (stripe, mut have) = (&self.header.stripe, self.fetch_sources(seat, &blocks).await);
        have.remove(&seat).or_else(|| {
            tracing::debug!(rare = Cue::Decode.text(), %seat, header = ?self.header, sources = have.len());
            let sources: Vec<_> = have.into_iter().collect();
            (sources.len() >= stripe.code.k()).then(|| stripe.rebuild(seat, blocks, &sources))
        })
    }

    /// These blocks of the seat's fragment, or else of k others, or else of as many as can be had.
    async fn fetch_sources(&self, seat: Seat, blocks: &Range<u32>) -> BTreeMap<Seat, Bytes> {
        let code = self.header.stripe.code;
        let mut have: BTreeMap<Seat, Bytes> =
            code.seats().filter_map(|other| Some((other, self.without_asking(other, blocks)?))).collect();
        let mut sources = if have.len() < code.k() { self.sources(seat) } else { VecDeque::new() };
        let mut fetches = FuturesUnordered::new();
        // The seats being fetched that are not yet overdue.
        let mut expected = Seats::default();
        // Only refusals count here. A member that no longer lists the record may still serve its fragment.
        let (mut lacking, mut waits) = (Seats::default(), 0);
        let mut damaged = Vec::new();
        while !have.contains_key(&seat) && have.len() < code.k() && waits < LAST_WAITS {
            while !expected.contains(seat) && have.len() + expected.len() < code.k() {
                let Some((source, peer)) = sources.pop_front() else { break };
                if !have.contains_key(&source) {
                    expected.insert(source);
                    fetches.push(self.fetch(source, peer, blocks.clone()));
                }
            }
            if waits >= self.patience && self.is_in_vain(lacking, expected) {
                break;
            }
            match timeout(self.servers.hedge() * (1 + waits), fetches.next()).await {
                Ok(Some((source, sealed))) => {
                    expected.remove(source);
                    match sealed {
                        Some(sealed)
                            if self.header.stripe.verify(source, blocks.clone(), &sealed).is_ok() =>
                        {
                            have.insert(source, sealed);
                        }
                        Some(sealed) => {
                            self.log_damage(source);
                            damaged.push((source, sealed));
                        }
                        None => lacking.insert(source),
                    }
                    if let Some(salvaged) = self.salvage(seat, blocks, &have, &damaged) {
                        have.insert(seat, salvaged);
                    }
                }
                Ok(None) => break,
                Err(_) => (expected, waits) = (Seats::default(), waits + u32::from(sources.is_empty())),
            }
        }
        self.servers.abandon(fetches);
        have
    }

    fn log_damage(&self, seat: Seat) {
        let (group, file, chunk) = (self.roster.group.id, self.header.file, self.header.chunk());
        tracing::warn!(%group, %seat, %file, chunk, "a server sent a fragment with damaged blocks");
    }

    /// The blocks, if the damaged copies make up for the sound ones that are missing.
    fn salvage(
        &self,
        seat: Seat,
        blocks: &Range<u32>,
        sound: &BTreeMap<Seat, Bytes>,
        damaged: &[(Seat, Bytes)],
    ) -> Option<Bytes> {
        let stripe = &self.header.stripe;
        if damaged.is_empty() || sound.len() >= stripe.code.k() || sound.contains_key(&seat) {
            return None;
        }
        let copies: Vec<_> = sound.clone().into_iter().chain(damaged.iter().cloned()).collect();
        let salvaged = stripe.salvage(seat, blocks.clone(), &copies)?;
        tracing::debug!(rare = Cue::SalvagedFromDamagedCopies.text(), %seat, header = ?self.header);
        Some(salvaged)
    }

    /// A complete record is missing from fewer than m members until they begin to reclaim it. If only slow
    /// ones could still supply it, the record that covers it is the quicker way.
    fn is_in_vain(&self, lacking: Seats, expected: Seats) -> bool {
        lacking.len() >= self.header.stripe.code.m() && {
            let avoided = self.roster.outliers(Threshold::TO_AVOID);
            expected.iter().all(|seat| avoided.contains(seat))
        }
    }

    /// Blocks that are at hand, or that lie beyond the end of a short fragment.
    fn without_asking(&self, seat: Seat, blocks: &Range<u32>) -> Option<Bytes> {
        self.header.stripe.find_blocks(self.at_hand, seat, blocks)
    }

    /// Whom to ask, best first: servers that answer, and among them those that spare the decoding.
    fn sources(&self, seat: Seat) -> VecDeque<(Seat, &Arc<Peer>)> {
        let code = self.header.stripe.code;
        let (avoided, now) = (self.roster.outliers(Threshold::TO_AVOID), Instant::now());
        let is_doubtful = |other| avoided.contains(other) || (other == seat && !self.heard.contains(seat));
        let members = code.seats().filter(|&other| !self.lacking.contains(other));
        let mut sources: Vec<_> =
            members.map(|other| (is_doubtful(other), other, self.roster.peer(other))).collect();
        // Each record starts elsewhere, so that a rebuild's reads spread over all the members.
        let turn = self.header.stripe.salt as usize % sources.len().max(1);
        sources.rotate_left(turn);
        sources.extend(self.roster.formers.iter().filter(|(other, _)| code.has_seat(*other)).map(
            |(other, peer)| {
                let reading = peer.reading(now);
                (*other != seat || reading.is_outlier(f64::INFINITY, Threshold::TO_LEAVE), *other, peer)
            },
        ));
        // Few records have a fragment in a spare seat, and those mostly in the first.
        let guess = |other| (code.is_spare(other) && !self.heard.contains(other)).then_some(other);
        sources.sort_by_key(|&(doubtful, other, _)| (doubtful, other != seat, guess(other)));
        let last_resorts = code.seats().filter(|&other| self.lacking.contains(other));
        let sources = sources.into_iter().map(|(_, other, peer)| (other, peer));
        sources.chain(last_resorts.map(|other| (other, self.roster.peer(other)))).collect()
    }

    /// The bytes are not verified.
    fn fetch(
        &self,
        seat: Seat,
        peer: &Arc<Peer>,
        blocks: Range<u32>,
    ) -> BoxFuture<'static, (Seat, Option<Bytes>)> {
        let (group, header, priority) = (self.roster.group.id, self.header.clone(), self.priority);
        let reply = peer.gauged(Fetch { group, header, seat, blocks, priority }, Bytes::new());
        reply.map(move |reply| (seat, reply.ok().map(|((), sealed)| sealed))).boxed()
    }
}

impl Servers {
    /// Whether k seats keep a fragment of the record, staged or not, on their members or their formers. Decoding does not
    /// show that, because it makes a fragment with no bytes without asking for it.
    pub async fn is_kept_by_k_seats(&self, group: GroupId, header: &Header) -> bool {
        let Ok(roster) = self.roster(group) else { return false };
        let members = header.stripe.code.seats().map(|seat| (seat, roster.peer(seat)));
        let formers = roster
            .formers
            .iter()
            .filter(|(seat, _)| header.stripe.code.has_seat(*seat))
            .map(|(seat, peer)| (*seat, peer));
        let ask = |(seat, peer): (Seat, &Arc<Peer>)| {
            let fetch =
                Fetch { group, header: header.clone(), seat, blocks: 0..0, priority: Priority::Rescue };
            peer.gauged(fetch, Bytes::new()).map(move |reply| reply.is_ok().then_some(seat))
        };
        let mut answers = FuturesUnordered::new();
        for source in members.chain(formers) {
            answers.push(ask(source).boxed());
        }
        let (mut keepers, k) = (Seats::default(), header.stripe.code.k());
        while keepers.len() < k
            && let Ok(Some(answer)) = timeout(self.hedge() * LAST_WAITS, answers.next()).await
        {
            answer.into_iter().for_each(|seat| keepers.insert(seat));
        }
        self.abandon(answers);
        keepers.len() >= k
    }

    /// Whole fragments of a member that lacks them, which are [alike](Rebuild::is_like): decoded, or copied from a former member.
    /// `own` has the caller's own fragment of each, verified, where it has one. `None` where too few servers can supply theirs now.
    /// Also returns how long it is known to have waited with no source sending.
    pub async fn rebuild(
        &self,
        run: &[Rebuild],
        own: Vec<Option<(Seat, Bytes)>>,
    ) -> (Vec<Option<Bytes>>, Duration) {
        let Some(Ok(roster)) = run.first().map(|first| self.roster(first.group)) else {
            return (vec![None; run.len()], Duration::ZERO);
        };
        let whole = |(seat, sealed)| Blocks { seat, blocks: 0..u32::MAX, sealed };
        let mut at_hand = Vec::from_iter(own.into_iter().map(|own| Vec::from_iter(own.map(whole))));
        let mut idle = Duration::ZERO;
        if run.len() > 1 || run[0].priority == Priority::Background && run[0].blocks() <= MAX_RUN_BLOCKS {
            idle = self.fetch_sources(&roster, run, &mut at_hand).await;
        }
        let mut decodes = Vec::new();
        for (wanted, at_hand) in run.iter().zip(&at_hand) {
            let (gathering, blocks) =
                (self.gathering(&roster, wanted, at_hand), wanted.header.stripe.all_blocks(wanted.seat));
            decodes.push(async move { Some(gathering.blocks(wanted.seat, blocks).await?.sealed) });
        }
        (join_all(decodes).await, idle)
    }

    /// Asks k members for all their blocks of a run, in one message each. What that leaves missing is fetched record by record.
    /// Returns the part of its time in which no answer was on its way.
    async fn fetch_sources(
        &self,
        roster: &GroupConns,
        run: &[Rebuild],
        at_hand: &mut [Vec<Blocks>],
    ) -> Duration {
        let (code, began) = (run[0].header.stripe.code, Instant::now());
        let mut chosen: Seats = at_hand[0].iter().map(|own| own.seat).collect();
        let mut calls = FuturesUnordered::new();
        let turns = Arc::new(Semaphore::new(SOURCES_AT_ONCE));
        let gathering = self.gathering(roster, &run[0], &[]);
        let mut sources = gathering.sources(run[0].seat);
        // A server that shares more groups with the lost one is asked more, so the holders with the longest queues are left out.
        let holders = Seats::all(code) - run[0].passed_over - Seats::from_iter([run[0].seat]);
        let fit = holders - roster.outliers(Threshold::TO_AVOID);
        let members = sources.iter().take_while(|(seat, _)| fit.contains(*seat)).count();
        sources.make_contiguous()[..members].sort_by_cached_key(|(_, peer)| peer.reading(began).read_time);
        for (seat, peer) in sources {
            if chosen.len() == code.k() || chosen.contains(seat) || seat == run[0].seat {
                continue;
            }
            chosen.insert(seat);
            let fetch = |it: &Rebuild| Fetch {
                group: it.group,
                header: it.header.clone(),
                seat,
                blocks: it.header.stripe.all_blocks(it.seat),
                priority: it.priority,
            };
            let (places, fetches): (Vec<_>, Vec<_>) =
                run.iter().map(fetch).enumerate().filter(|(_, it)| it.bytes() > 0).unzip();
            let lengths = Vec::from_iter(fetches.iter().map(Fetch::bytes));
            if !fetches.is_empty() {
                let (peer, turns) = (peer.clone(), turns.clone());
                let call = async move {
                    let _turn = turns.acquire().await.ok()?;
                    let asked = began.elapsed();
                    let reply = peer.gauged(FetchRun(fetches), Bytes::new()).await.ok()?;
                    Some((seat, places, lengths, asked, reply))
                };
                calls.push(call.boxed());
            }
        }
        // Others can stand in for the last few.
        let patience = |left| {
            if left < code.losses() {
                self.hedge().max(began.elapsed())
            } else {
                self.hedge() * LAST_WAITS * 4
            }
        };
        let mut sending = Vec::new();
        while let Ok(Some(answer)) = timeout(patience(calls.len()), calls.next()).await {
            let Some((seat, places, lengths, asked, (fetched, bulk))) = answer else { continue };
            sending.push(asked + Duration::from_millis(fetched.paced_ms.into())..began.elapsed());
            for (nth, sealed) in places.into_iter().zip(split_run(lengths.into_iter(), (fetched.sent, bulk)))
            {
                let (stripe, wanted) = (&run[nth].header.stripe, run[nth].seat);
                let sound =
                    sealed.filter(|sealed| stripe.verify(seat, stripe.all_blocks(wanted), sealed).is_ok());
                at_hand[nth].extend(sound.map(|sealed| Blocks {
                    seat,
                    blocks: stripe.all_blocks(wanted),
                    sealed,
                }));
            }
        }
        turns.close();
        self.abandon(calls);
        began.elapsed().saturating_sub(covered_by(sending))
    }

    fn gathering<'a>(
        &'a self,
        roster: &'a GroupConns,
        wanted: &'a Rebuild,
        at_hand: &'a [Blocks],
    ) -> Gathering<'a> {
        Gathering {
            servers: self,
            roster,
            header: &wanted.header,
            at_hand,
            heard: Seats::default(),
            lacking: wanted.passed_over.iter().chain([wanted.seat]).collect(),
            patience: u32::MAX,
            priority: wanted.priority,
        }
    }
}

/// The time that lies in at least one of the spans.
fn covered_by(mut spans: Vec<Range<Duration>>) -> Duration {
    spans.sort_by_key(|span| span.start);
    let (mut covered, mut reached) = (Duration::ZERO, Duration::ZERO);
    for span in spans {
        covered += span.end.saturating_sub(span.start.max(reached));
        reached = reached.max(span.end);
    }
    covered
}
