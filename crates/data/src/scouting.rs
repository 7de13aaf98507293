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
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::Piece;
use protocol::resolve::{Plan, resolve};
use protocol::store::{Found, ListRecords};
use protocol::{FileId, Seat};
use tokio::time::{Instant, timeout_at};

use crate::Servers;
use crate::holders::Holders;
use crate::servers::GroupConns;

/// Once every record has k known holders, the other members get as long again to answer, and at least this long.
const GRACE_MIN: Duration = Duration::from_millis(5);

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

impl Servers {
    /// Asks every member of each whole chunk for headers. Returns those chunks for which the answers show enough, by file offset.
    pub(crate) async fn learn_holders(&self, file: FileId, chunks: &[Piece]) -> BTreeMap<u64, Holders> {
        let mut inquiries = Vec::from_iter(chunks.iter().filter_map(|piece| {
            let roster = self.roster(piece.group).ok()?;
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
        let mut deadline = began + self.hedge() * 2;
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
}
