//! The task that gives space back: it removes segments, and punches holes between live blobs.
//!
//! It judges by the index, which is durable, or in a `starved` engine by the durable log too. It touches only the log before the index's boundary,
//! which is never replayed. So no crash can bring back a need for what it took. Each checkpoint records
//! what is still to be swept, and sweeping twice does no harm.
//!
//! Segments take short turns, so those with many small holes do not hold up the rest. Each turn judges afresh:
//! by then the holes may have merged, or the whole segment be free.

use std::ops::Range;
use std::sync::Arc;

use host::BLOCK;
use tokio::time::sleep;

use crate::bursts::{BurstMeter, SAMPLE_TIME, Sample, spares_freed};
use crate::error::{Error, Result};
use crate::index::memtable::Memtable;
use crate::index::scan::View;
use crate::index::tree::Snapshot;
use crate::state::{Shared, State};
use crate::tables::BLOBS;
use crate::wal::dead_ranges::{Cause, DeadRanges, ZONE, Zones};
use crate::wal::ids::Lsn;
use crate::wal::segments::{Position, SegmentId, Segments};

/// A turn takes no more zones once it has this many holes. Each may wait for the disk to discard its blocks.
const HOLES_PER_TURN: usize = 64;

const RECENT_SEGMENTS: u32 = 256;

impl DeadRanges {
    /// What a checkpoint of `memtable`, which was logged in `log`, leaves behind.
    pub(crate) fn left_by(memtable: &Memtable, log: Range<Position>, segments: &Segments) -> Result<Self> {
        let mut dead_ranges = Self::freed_by(memtable)?;
        for segment in (log.start.segment.0..=log.end.segment.0).map(SegmentId) {
            let start = if segment == log.start.segment { log.start.offset } else { 0 };
            let is_last = segment == log.end.segment;
            let end = if is_last { log.end.offset } else { segments.reader(segment)?.length()? };
            (start / ZONE..end.div_ceil(ZONE))
                .for_each(|zone| dead_ranges.add(segment, zone, Cause::Indexed));
        }
        Ok(dead_ranges)
    }

    fn freed_by(memtable: &Memtable) -> Result<Self> {
        let mut dead_ranges = Self::default();
        for key in memtable.deleted_in(&BLOBS.span(..)) {
            let blob = BLOBS.decode_key(key)?;
            dead_ranges.add(blob.segment, blob.offset / ZONE, Cause::Freed);
        }
        Ok(dead_ranges)
    }
}

pub(crate) async fn run(shared: Arc<Shared>) {
    if let Err(reason) = keep_sweeping(&shared).await {
        shared.stop(reason);
    }
}

async fn keep_sweeping(shared: &Arc<Shared>) -> Result<()> {
    let is_due = || {
        let state = shared.state.lock();
        state.closing || !state.dead_ranges.0.is_empty()
    };
    let (sweeper, mut turn) = (shared.host.with_own_thread(), SegmentId::default());
    let (mut meter, mut due) = (BurstMeter::new(shared), None);
    loop {
        due.take_if(|_| !is_due());
        shared.unless_stopped(shared.sweep_due.until(is_due)).await?;
        if shared.state.lock().closing {
            return Ok(());
        }
        let since = *due.get_or_insert_with(|| Sample::now(shared));
        if meter.delays_sweep(shared, since) || spares_freed(&shared.state.lock(), since) {
            shared.unless_stopped(sleep(SAMPLE_TIME)).await?;
            continue;
        }
        let job = shared.clone();
        turn = sweeper.unblock(move || sweep_next(&job, turn)).await?;
        let mut state = shared.state.lock();
        if state.dead_ranges.0.is_empty() {
            state.swept_through = state.index.summary.boundary.lsn;
            shared.progress.raise();
        }
    }
}

/// See [`crate::Engine::reclaim`]. A starved engine punches its holes itself, as soon as it can.
pub(crate) async fn reclaim(shared: &Shared) -> Result<()> {
    let freed = {
        let mut state = shared.state.lock();
        state.awaited_in_index = state.last_freed;
        state.last_freed
    };
    shared.checkpoint_due.raise();
    shared.unless_stopped(shared.progress.until(|| has_reclaimed(&shared.state.lock(), freed))).await
}

/// Whether the blobs that were freed up to this change have given their space back.
pub(crate) fn has_reclaimed(state: &State, freed: Lsn) -> bool {
    let is_swept = state.dead_ranges.0.is_empty() && state.sweeping.0.is_empty();
    state.is_starved || state.index.summary.boundary.lsn >= freed && is_swept
}

/// Sweeps all that is waiting, before any task runs.
pub(crate) fn finish(shared: &Shared) -> Result<()> {
    while !shared.state.lock().dead_ranges.0.is_empty() {
        sweep_next(shared, SegmentId::default())?;
    }
    Ok(())
}

/// Returns whose turn is next.
fn sweep_next(shared: &Shared, turn: SegmentId) -> Result<SegmentId> {
    let mut state = shared.state.lock();
    let Some((segment, mut zones)) = state.dead_ranges.take_from(turn) else { return Ok(turn) };
    state.sweeping.0.insert(segment, zones.clone());
    let index = state.index.clone();
    drop(state);
    match sweep(shared, index, segment, &mut zones) {
        Ok(()) => {}
        // An earlier turn removed the whole segment.
        Err(Error::Gone) => zones.clear(),
        Err(error) => return Err(error),
    }
    let mut state = shared.state.lock();
    zones.into_iter().for_each(|(zone, cause)| state.dead_ranges.add(segment, zone, cause));
    state.sweeping = DeadRanges::default();
    drop(state);
    shared.directory.measure();
    Ok(segment.next())
}

/// Leaves in `zones` those that must wait for another turn.
fn sweep(shared: &Shared, index: Arc<Snapshot>, segment: SegmentId, zones: &mut Zones) -> Result<()> {
    let indexed = index.summary.boundary.next;
    let is_active = segment == indexed.segment;
    if !is_active && blobs(index.view(), segment, 0..u64::MAX).next().transpose()?.is_none() {
        zones.clear();
        return shared.segments.remove(segment);
    }
    let holes = take_holes(index.view(), segment, zones, indexed_end(shared, indexed, segment)?)?;
    drop(index);
    assert!(
        holes.iter().all(|hole| segment.at(hole.end) <= indexed),
        "recovery needs the log after the index"
    );
    punch(shared, segment, &holes)
}

/// How much of a segment lies before the index's boundary.
fn indexed_end(shared: &Shared, indexed: Position, segment: SegmentId) -> Result<u64> {
    if segment == indexed.segment {
        Ok(indexed.offset)
    } else {
        Ok(shared.segments.reader(segment)?.length()?)
    }
}

pub(crate) type Holes = Vec<Range<u64>>;

/// The holes that the blobs freed since the last checkpoint leave before it, and how far the log must be durable before
/// they are punched. No checkpoint may run meanwhile.
pub(crate) fn holes_before_checkpoint(shared: &Shared) -> Result<(Vec<(SegmentId, Holes)>, Lsn)> {
    let (mut freed, indexed) = {
        let state = shared.state.lock();
        (DeadRanges::freed_by(&state.live)?, state.index.summary.boundary.next)
    };
    freed.0.retain(|&segment, _| segment <= indexed.segment);
    let mut found = Vec::new();
    for (segment, mut zones) in freed.0 {
        let end = indexed_end(shared, indexed, segment)?;
        while !zones.is_empty() {
            found.push((segment, take_holes(shared.state.lock().view(), segment, &mut zones, end)?));
        }
    }
    Ok((found, shared.state.lock().head().lsn))
}

pub(crate) fn punch(shared: &Shared, segment: SegmentId, holes: &[Range<u64>]) -> Result<()> {
    if holes.is_empty() {
        return Ok(());
    }
    let file = shared.segments.writer(segment)?;
    let punch = |hole: &Range<u64>| shared.directory.with_last_room(|| file.punch(hole.clone()));
    if let Err(error) = holes.iter().try_for_each(punch) {
        // Not every file system can. The space then comes back when the whole segment does.
        tracing::debug!(%error, "could not punch a hole in the log");
    }
    file.sync().map_err(Error::failed_sync)
}

/// Opening checks the segments from this one on. Older ones are checked while the engine runs, because there is no bound
/// on their number.
pub(crate) fn first_recent(last: SegmentId) -> SegmentId {
    SegmentId(last.0.saturating_sub(RECENT_SEGMENTS))
}

/// Checks that no live blob lies in one of these segments that is missing, or beyond the end of one. A segment's length
/// alone says nothing, because a full one runs past `segment_bytes` by up to a batch.
pub(crate) fn check_blobs_exist(rows: View, segments: &Segments, mut range: Range<SegmentId>) -> Result<()> {
    while let Some((last, length)) =
        BLOBS.rows(rows, BLOBS.span(range.start.at(0)..range.end.at(0))).next_back().transpose()?
    {
        if segments.length(last.segment)? < last.offset.saturating_add(length) {
            return Err(last.segment.corrupt("is cut short"));
        }
        range.end = last.segment;
    }
    Ok(())
}

/// The live blobs that begin in a range of a segment.
fn blobs(
    rows: View,
    segment: SegmentId,
    range: Range<u64>,
) -> impl DoubleEndedIterator<Item = Result<Range<u64>>> {
    let rows = BLOBS.rows(rows, BLOBS.span(segment.at(range.start)..segment.at(range.end)));
    rows.map(|row| row.map(|(at, length)| at.offset..at.offset.saturating_add(length)))
}

/// Takes a turn's worth of `zones`. Returns the whole blocks, before `end`, of the gaps between live blobs that touch them.
fn take_holes(rows: View, segment: SegmentId, zones: &mut Zones, end: u64) -> Result<Vec<Range<u64>>> {
    let mut holes: Vec<Range<u64>> = Vec::new();
    while holes.len() < HOLES_PER_TURN
        && let Some((zone, cause)) = zones.pop_first()
    {
        let zone = zone * ZONE..(zone + 1) * ZONE;
        let before = blobs(rows, segment, 0..zone.start).next_back().transpose()?;
        let mut gap_start = before.map_or(0, |blob| blob.end);
        let mut following = blobs(rows, segment, zone.start.min(end)..end);
        while gap_start < zone.end.min(end) {
            let blob = following.next().transpose()?.unwrap_or(end..end);
            let hole = gap_start.next_multiple_of(BLOCK as u64)..blob.start - blob.start % BLOCK as u64;
            if hole.start + cause.least_hole() <= hole.end && holes.last() != Some(&hole) {
                holes.push(hole);
            }
            gap_start = blob.end;
        }
    }
    Ok(holes)
}
