//! Learns which seats hold a chunk's records, before their bytes are wanted.
//!
//! With [spare seats](layout::Code::spares), a record is on whichever k + m seats were quick when it was written. A read that
//! guesses wrongly needs a second round trip for the fragments that it missed. So read-ahead first asks every member for the
//! headers of the next chunks, while the reader is still busy with this one. It then asks each of the best holders once.
//!
//! A server gets one request for all the chunks in which it has a seat, because a request costs far more than a chunk in it.
//!
//! This knowledge only chooses whom to ask. The lookup that fetches the bytes resolves its own answers, so stale knowledge
//! costs a round trip and never gives a wrong byte. See `journal/known-holders.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::Piece;
use protocol::holders::ListRecords;
use protocol::resolve::{Plan, Source, resolve};
use protocol::store::Found;
use protocol::{FileId, Seat, Seats, Version};
use tokio::time::{Instant, timeout_at};

use crate::Servers;
use crate::servers::GroupConns;

/// Once every record has k known holders, the other members get as long again to answer, and at least this long.
const GRACE_MIN: Duration = Duration::from_millis(5);
/// Holders are learnt ahead until this many reads in a row have found every record on its first seats.
const READS_TO_FORGET: u32 = 16;

/// The live records of one chunk, and the members that said that they hold each.
pub(crate) struct Holders {
    plan: Plan,
    /// The members that answered in time.
    pub(crate) heard: Seats,
}

/// One chunk, and what its members have said so far.
struct Inquiry<'a> {
    piece: &'a Piece,
    roster: Arc<GroupConns>,
    answers: Vec<(Seat, Found)>,
    has_enough: bool,
}

impl Inquiry<'_> {
    fn hear(&mut self, seat: Seat, found: Found) {
        let code = self.roster.group.code;
        if found.fits(code, 0) {
            self.answers.push((seat, found));
            // Beside a write there is no plan, and further answers would probably not give one.
            self.has_enough = self.has_enough
                || self.answers.len() >= code.filled() && self.plan().is_none_or(|it| is_readable(&it));
        }
    }

    fn plan(&self) -> Option<Plan> {
        let answers = Vec::from_iter(self.answers.iter().map(|(seat, found)| (*seat, found)));
        resolve(self.roster.group.code, self.piece.chunk.start, self.piece.range.clone(), &answers).ok()
    }

    fn conclude(&self) -> Option<Holders> {
        let heard = self.answers.iter().map(|(seat, _)| *seat).collect();
        Some(Holders { plan: self.plan().filter(is_readable)?, heard })
    }
}

fn is_readable(plan: &Plan) -> bool {
    plan.sources.iter().all(|it| it.holders.len() >= it.header.stripe.code.k())
}

impl Holders {
    /// Asks every member of each whole chunk for headers. Returns those chunks for which the answers show enough, by file offset.
    pub(crate) async fn learn(servers: &Servers, file: FileId, chunks: &[Piece]) -> BTreeMap<u64, Self> {
        let mut inquiries = Vec::from_iter(chunks.iter().filter_map(|piece| {
            let roster = servers.roster(piece.group).ok()?;
            Some(Inquiry { piece, roster, answers: Vec::new(), has_enough: false })
        }));
        let mut by_server = BTreeMap::<_, Vec<(usize, Seat)>>::new();
        for (nth, Inquiry { roster, .. }) in inquiries.iter().enumerate() {
            for seat in roster.group.code.seats() {
                by_server.entry(roster.peer(seat).server()).or_default().push((nth, seat));
            }
        }
        let ask = |seats: Vec<(usize, Seat)>| {
            let chunks = seats.iter().map(|&(nth, _)| &inquiries[nth]);
            let chunks = chunks.map(|it| (it.roster.group.at(), it.piece.chunk.start, it.piece.range.end));
            let (call, (first, seat)) = (ListRecords { file, chunks: chunks.collect() }, seats[0]);
            inquiries[first].roster.peer(seat).call(call, Bytes::new()).map(|reply| (seats, reply))
        };
        let (mut calls, began) =
            (FuturesUnordered::from_iter(by_server.into_values().map(ask)), Instant::now());
        let mut deadline = began + servers.hedge() * 2;
        while let Ok(Some((seats, reply))) = timeout_at(deadline, calls.next()).await {
            let lists = reply.map(|(lists, _)| lists).unwrap_or_default();
            for ((nth, seat), found) in seats.into_iter().zip(lists) {
                found.into_iter().for_each(|found| inquiries[nth].hear(seat, found));
            }
            if inquiries.iter().all(|it| it.has_enough) {
                deadline = deadline.min(Instant::now() + began.elapsed().max(GRACE_MIN));
            }
        }
        inquiries.iter().filter_map(|it| Some((it.piece.chunk.start, it.conclude()?))).collect()
    }

    /// Each record, highest first, with the range from its first live byte to its last.
    pub(crate) fn records(&self) -> impl Iterator<Item = (&Source, Range<u32>)> {
        self.plan.sources.iter().map(|source| (source, live_hull(source)))
    }

    /// The holders of one record, if it is among them.
    pub(crate) fn of(&self, version: Version) -> Option<Seats> {
        let nth = self.plan.sources.binary_search_by(|it| version.cmp(&it.header.version)).ok()?;
        Some(self.plan.sources[nth].holders)
    }

    /// How far into the chunk the answers reach.
    pub(crate) fn end(&self) -> u32 {
        self.plan.end
    }
}

/// From a source's first live byte to its last.
pub(crate) fn live_hull(source: &Source) -> Range<u32> {
    source.spans[0].start..source.spans[source.spans.len() - 1].end
}

/// Whether a file's reads have lately met *displaced* records, which are not on their first seats. While they have not, a guess
/// is right, and learning the holders would only cost messages.
#[derive(Default)]
pub(crate) struct Displacement(AtomicU32);

impl Displacement {
    pub(crate) fn note_read(&self, has_met_one: bool) {
        let left = if has_met_one { READS_TO_FORGET } else { self.0.load(Relaxed).saturating_sub(1) };
        self.0.store(left, Relaxed);
    }

    pub(crate) fn is_likely(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}
