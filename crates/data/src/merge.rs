//! Changes many scattered bytes of a chunk with one record, while other nodes may be writing the bytes between them.
//!
//! The record repeats the bytes between, so it must hide no write that it has not read. It follows the steps of a
//! [compaction](super::compact). It lays a floor on every member, which sends each unfinished write above that floor, and checks
//! that each record below it has a mark. It then reads the range, lays the changes over it, and writes that at the floor's version and
//! at no other. Wherever an ordinary write would go higher, a merge starts again with a new floor and a new read.
//!
//! So the record is right whenever it lands, and a merge can be given up at any step.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use layout::Piece;
use protocol::size::Reach;
use protocol::store::Found;
use tokio::time::{Instant, sleep, timeout};

use crate::write::Pinned;
use crate::{Error, File, Result};

/// The longest pause after an attempt doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(256);
const MERGE_TIMEOUT: Duration = Duration::from_secs(4);
/// About what a run takes as a record of its own, among many.
const TIME_PER_RUN: Duration = Duration::from_micros(250);
/// A merge needs every member. After one has failed, none is tried for this many times as long as it took.
const REST_FACTOR: u32 = 4;

impl File {
    /// Has `change` alter a piece's bytes, and writes them. The piece must lie within `reach`, which has just been measured.
    /// If this returns false, the changes may or may not land, and must be written one by one.
    ///
    /// A floor that comes during another merge's last round leaves that record on too few members, which takes seconds to
    /// mend. So a chunk's merges should take turns, and this one waits for its `turn`.
    ///
    /// It tries again only for about as long as its `runs` would take one by one. The write in its way may be waiting for this one.
    pub async fn merge(
        &self,
        turn: impl Future<Output = Option<impl Sized>>,
        reach: Reach,
        piece: &Piece,
        runs: usize,
        change: impl Fn(&mut [u8]),
    ) -> bool {
        let is_resting = || self.merges_resume().lock().is_some_and(|at| Instant::now() < at);
        if is_resting() {
            return false;
        }
        let (began, turn) = (Instant::now(), turn.await);
        if is_resting() {
            return false;
        }
        let attempts = async {
            let (mut pause, last_try) = (PAUSE_MIN, Instant::now() + PAUSE_MAX + TIME_PER_RUN * runs as u32);
            loop {
                match Box::pin(self.merge_once(reach, piece, &change)).await {
                    Err(Error::Overtaken) if Instant::now() < last_try => {}
                    outcome => return outcome.is_ok(),
                }
                sleep(pause * (self.servers().host().random() % 256) as u32 / 256).await;
                pause = PAUSE_MAX.min(pause * 2);
            }
        };
        let is_merged = turn.is_some() && timeout(MERGE_TIMEOUT, attempts).await == Ok(true);
        if !is_merged {
            tracing::debug!(file = %self.id(), "a merge has failed, so each run of stores takes a record");
            *self.merges_resume().lock() = Some(Instant::now() + began.elapsed() * REST_FACTOR);
        }
        is_merged
    }

    async fn merge_once(&self, reach: Reach, piece: &Piece, change: impl Fn(&mut [u8])) -> Result<()> {
        let (servers, roster) = (self.servers(), self.servers().roster(piece.group)?);
        let (group, peers) = (&roster.group, || roster.group.code.seats().map(|seat| roster.peer(seat)));
        // A failed write could come back from a former member, beneath the floor.
        if !roster.formers.is_empty() || peers().any(|peer| peer.reading(Instant::now()).down) {
            return Err(Error::Unavailable);
        }
        // Marks would otherwise wait for a pause in this client's writes.
        let flush_marks = || join_all(peers().map(|peer| peer.flush_marks()));
        flush_marks().await;
        let floor = self.versions().draw(reach.generation, group.epoch, servers.host().wall_nanos());
        if servers.lay_floor(group, self.id(), piece, floor, marked_by_any).await.is_err() {
            // No floor helps after a truncate, or with an old epoch. A measure shows the first, and learns the new epoch.
            let is_cut = self.measure_reach().await?.generation != reach.generation;
            return Err(if is_cut { Error::Unavailable } else { Error::Overtaken });
        }
        let (offset, mut bytes) = (piece.in_file().start, vec![0; piece.range.len()]);
        if self.without_descriptor().read_into(offset, &mut bytes).await? < bytes.len() {
            return Err(Error::Unavailable);
        }
        change(&mut bytes);
        let pinned = Pinned { floor: Some(floor), ..Pinned::to(reach.generation, Instant::now()) };
        self.write_pinned(offset, &bytes, Some(&Arc::new(pinned)), None).await?;
        flush_marks().await;
        Ok(())
    }
}

/// How far the answers reach into `range`, if up to there each record is known to be complete, so that any read takes it into
/// account. One mark will do, because members drop nothing under a merge that they would not drop under any write.
fn marked_by_any(range: Range<u32>, answers: &[Found]) -> Option<u32> {
    let end = answers.iter().map(|found| found.end).fold(range.end, u32::min);
    let mut known =
        answers.iter().flat_map(|found| &found.records).filter(|it| it.header.range().start < end);
    let marked = BTreeSet::from_iter(known.clone().filter(|it| it.marked).map(|it| it.header.version));
    (end > range.start && known.all(|it| marked.contains(&it.header.version))).then_some(end)
}
