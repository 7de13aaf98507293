//! Learns which seats hold a chunk's records, before their bytes are wanted.
//!
//! With [spare seats](layout::Code::spares), a record is on whichever k + m seats were quick when it was written. A read that
//! guesses wrongly needs a second round trip for the fragments that it missed. So read-ahead first asks every member for the
//! headers of the next chunk, while the reader is still busy with this one. It then asks each of the best holders once.
//!
//! This knowledge only chooses whom to ask. The lookup that fetches the bytes resolves its own answers, so stale knowledge
//! costs a round trip and never gives a wrong byte. See `journal/known-holders.md`.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::Piece;
use protocol::resolve::{Plan, Source, resolve};
use protocol::store::{Found, Lookup};
use protocol::{FileId, Seat, Seats, Version};
use tokio::time::{Instant, timeout_at};

use crate::Servers;

/// A chunk with more records than this is read by guessing, because each request would name them all.
const RECORDS_MAX: usize = 256;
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

impl Holders {
    /// Asks every member for headers. `None` if their answers show too little, as they do beside a write.
    pub(crate) async fn learn(servers: &Servers, file: FileId, piece: &Piece) -> Option<Self> {
        let (roster, began) = (servers.roster(piece.group).ok()?, Instant::now());
        let (code, chunk, range) = (roster.group.code, piece.chunk.start, &piece.range);
        let (at, columns) = (roster.group.at(), Seats::default());
        let lookup = Lookup { at, file, chunk, range: range.clone(), columns, floor: None };
        let ask = |seat| roster.peer(seat).call(lookup.clone(), Bytes::new()).map(move |it| (seat, it));
        let mut calls = FuturesUnordered::from_iter(code.seats().map(ask));
        let judge = |answers: &[(Seat, Found)]| {
            let answers = Vec::from_iter(answers.iter().map(|(seat, found)| (*seat, found)));
            let plan = resolve(code, chunk, range.clone(), &answers).ok()?;
            plan.sources.iter().all(|it| it.holders.len() >= it.header.stripe.code.k()).then_some(plan)
        };
        let (mut answers, mut deadline, mut are_enough) = (Vec::new(), began + servers.hedge() * 2, false);
        while let Ok(Some((seat, reply))) = timeout_at(deadline, calls.next()).await {
            match reply {
                Ok((found, _)) if found.records.len() > RECORDS_MAX => return None,
                // Whether a member is sure of its epoch matters only to the lookup that counts.
                Ok((found, _)) if found.fits(code, range.start) => {
                    answers.push((seat, Found { is_unsure: false, ..found }))
                }
                _ => continue,
            }
            if !are_enough && answers.len() >= code.filled() && judge(&answers).is_some() {
                let grace = began.elapsed().max(GRACE_MIN);
                (are_enough, deadline) = (true, deadline.min(Instant::now() + grace));
            }
        }
        Some(Self { plan: judge(&answers)?, heard: answers.iter().map(|(seat, _)| *seat).collect() })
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
