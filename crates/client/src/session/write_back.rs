//! Writes the difference between a mapping's pages and their twins, and undoes no byte that somebody else has written.
//!
//! Each run of changed bytes can simply be a write of its own. But an array of small numbers over zeros differs in every
//! eighth byte, which would be 512 records for a page. So if there are many runs, this client keeps all other writers out for
//! a moment, lays the runs over the bytes that the servers have then, and writes that as a whole.
//!
//! Such a *merge* carries bytes that nobody has stored, so it must never land once another writer has been let in. It stops
//! when its hold's lease lapses. If it has no outcome, its groups are fenced before the hold is closed or a new lease is taken.
//!
//! Other writers cannot be kept out while they have the file open. Runs with only zeros between them are then merged on condition
//! that the range is vacant, as a buffered write is once its caller has gone. Every other write then lands above the merge.
//! What is left is [merged at a floor](data::merge), if it is worth that and every member is up.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use protocol::namespace::{Fence, Lock, LockFamily, Refusal};
use protocol::size::Reach;
use protocol::watch::WrittenBack;
use protocol::{FencingToken, Generation, Sabotage, sabotaged};
use tokio::time::{sleep, timeout};

use super::handle::Watch;
use super::keepalive::PAUSE;
use super::programs::RunHold;
use super::{Change, Handle, Session};
use crate::{Error, File, Liveness, MetaLink, Result};
use data::Guard;

/// Up to this many runs are cheaper than a hold and a read.
const RUNS_MAX: usize = 16;
/// The same for a floor, which takes five round trips and sends other writers of the chunk round again.
const RUNS_WITHOUT_FLOOR_MAX: usize = PIPELINE;
/// This many zeros between two runs stay a hole.
const HOLE_MIN: usize = 4096;
/// How many runs are written at a time.
const PIPELINE: usize = 64;
/// The runs are written one by one if others cannot be kept out in this time. So `msync` needs no metadata service.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(5);

impl Handle {
    /// Writes those bytes of `pages`, which start at `offset`, that differ from `twin`, or all if they have none. When it
    /// returns they are on disk, and every read sees them. Other nodes' mappings need [`Self::await_mappings`].
    ///
    /// A store never makes a file longer, so the bytes beyond its end are left out, even if a truncate comes meanwhile.
    /// [`Self::check_cut_stores`] tells whether that truncate had the right to drop them.
    pub async fn write_back(&self, offset: u64, pages: &[u8], twin: Option<&[u8]>) -> Result<()> {
        self.write_back_beside(&[], offset, pages, twin).await
    }

    /// The same for pages that may also have stores through `others`. It fails if any of those is fenced.
    pub async fn write_back_beside(
        &self,
        others: &[Self],
        offset: u64,
        pages: &[u8],
        twin: Option<&[u8]>,
    ) -> Result<()> {
        let storers = Storers {
            own: self.0.watch.clone(),
            others: others.iter().map(|it| it.0.watch.clone()).collect(),
        };
        let file = self.file().for_write_back(Arc::new(storers));
        let runs = twin.map_or_else(|| Vec::from_iter(Some(0..pages.len())), |twin| differences(pages, twin));
        let try_once = || async {
            let reach = file.measure_reach().await?;
            let is_cut_off = runs.last().is_some_and(|run| offset + run.end as u64 > reach.end);
            if is_cut_off && reach.generation != Generation::default() {
                others.iter().chain([self]).for_each(|it| it.doubt_cuts(reach.generation..=reach.generation));
            }
            if runs.len() > RUNS_MAX && self.try_merge(&file, reach, offset, pages, &runs).await? {
                return Ok(());
            }
            let write =
                |run: Range<usize>| file.write_within(reach, offset + run.start as u64, &pages[run], None);
            let stretches = stretches(pages, &runs, reach.end.saturating_sub(offset));
            let is_scattered =
                runs.len() > RUNS_WITHOUT_FLOOR_MAX || stretches.iter().any(|it| it.len() > RUNS_MAX);
            let may_merge = is_scattered && self.may_merge_beside_writers().await;
            let was_zero =
                |span: Range<usize>| twin.is_some_and(|twin| twin[span].iter().all(|&byte| byte == 0));
            let fill = |stretch: Vec<Range<usize>>| async move {
                if stretch.len() <= RUNS_MAX || !may_merge || !was_zero(span_of(&stretch)) {
                    return Ok(stretch);
                }
                match Liveness::if_vacant().scope(write(span_of(&stretch))).await {
                    Err(Error::CallerGone) => Ok(stretch),
                    filled => filled.map(|()| Vec::new()),
                }
            };
            let fills = stream::iter(stretches).map(fill);
            let mut left = fills.buffer_unordered(PIPELINE).try_concat().await?;
            if may_merge {
                left = Box::pin(self.merge_at_floors(&file, reach, offset, pages, left)).await;
            }
            stream::iter(left).map(Ok).try_for_each_concurrent(PIPELINE, write).await
        };
        let store = async {
            loop {
                match Box::pin(try_once()).await {
                    Err(Error::Overtaken) => {}
                    outcome => return outcome,
                }
            }
        };
        if runs.is_empty() {
            Ok(())
        } else {
            self.around_buffer(offset..offset + pages.len() as u64, store).await
        }
    }

    /// Fails if this descriptor is known to have been fenced, or to have lost a lock.
    pub async fn check_may_change(&self) -> Result<()> {
        self.0.watch.has_lost_lock().await?;
        self.0.watch.begin_change()?;
        self.check_not_fenced().await
    }

    /// Whether it is refused for good, and not only while some other descriptor that has lost a lock stays open.
    pub async fn is_spent(&self) -> bool {
        self.0.watch.has_lost_lock().await.is_ok_and(|has_lost| has_lost)
            || self.check_not_fenced().await.is_err_and(|error| !matches!(error, Error::Unavailable))
    }

    /// Returns once every other node's mappings show what has been written back to this range.
    pub async fn await_mappings(&self, range: Range<u64>) -> Result<()> {
        if sabotaged(Sabotage::WriteBackUntold) {
            return Ok(());
        }
        let groups = BTreeSet::from_iter(self.layout().pieces(range.clone()).map(|piece| piece.group));
        let written =
            WrittenBack { file: self.id(), range, reach: self.known_reach(), writer: self.writer() };
        self.servers().tell_watchers(written, &Vec::from_iter(groups)).await
    }

    /// Call it after measuring. An append that is under way may be in an earlier generation, and could not land above a merge.
    async fn may_merge_beside_writers(&self) -> bool {
        let appender = timeout(EXCLUSION_TIMEOUT, self.test_lock(self.append_lock()));
        !self.file().has_suspect_end() && matches!(appender.await, Ok(Ok(None)))
    }

    /// Merges the runs of each chunk that has many, and returns those that are still to be written.
    async fn merge_at_floors(
        &self,
        file: &File,
        reach: Reach,
        offset: u64,
        pages: &[u8],
        mut runs: Vec<Range<usize>>,
    ) -> Vec<Range<usize>> {
        runs.sort_by_key(|run| run.start);
        let end = reach.end.clamp(offset, offset + pages.len() as u64);
        for piece in Vec::from_iter(file.layout().pieces(offset..end)) {
            let Range { start, end } = piece.in_file();
            let is_inside =
                |run: &mut Range<usize>| start <= offset + run.start as u64 && offset + run.end as u64 <= end;
            let inside = Vec::from_iter(runs.extract_if(.., is_inside));
            if inside.len() > RUNS_WITHOUT_FLOOR_MAX {
                let span = span_of(&inside);
                let change = |bytes: &mut [u8]| lay_over(bytes, pages, &inside);
                let piece = file.layout().pieces(offset + span.start as u64..offset + span.end as u64).next();
                let piece = piece.expect("a run has bytes");
                if file
                    .merge(self.await_merge_turn(piece.chunk.start), reach, &piece, inside.len(), change)
                    .await
                {
                    continue;
                }
            }
            runs.extend(inside);
        }
        runs
    }

    /// The turn lasts until the result is dropped.
    async fn await_merge_turn(&self, chunk: u64) -> Option<Self> {
        let turn = Self::reopen(&self.0.client, self.id())?;
        let lock = Lock { family: LockFamily::Merge, range: chunk..=chunk, ..turn.append_lock() };
        timeout(EXCLUSION_TIMEOUT, turn.lock(lock)).await.ok()?.ok().map(|()| turn)
    }

    /// Returns false if somebody else may be writing the file. The runs must then still be written.
    async fn try_merge(
        &self,
        file: &File,
        reach: Reach,
        offset: u64,
        pages: &[u8],
        runs: &[Range<usize>],
    ) -> Result<bool> {
        let session = &self.0.watch.session;
        let hold = timeout(EXCLUSION_TIMEOUT, session.take_run_hold(self.id(), true)).await;
        let Ok(Ok(hold)) = hold else { return Ok(false) };
        let Some(file) = file.for_sole_writer(EXCLUSION_TIMEOUT).await else { return Ok(false) };
        let span = span_of(runs);
        let (start, mut merged) = (offset + span.start as u64, vec![0; span.len()]);
        let length = file.read_into(start, &mut merged).await?;
        lay_over(&mut merged, pages, runs);
        let groups =
            BTreeSet::from_iter(self.layout().pieces(start..start + length as u64).map(|it| it.group));
        let change = Change::under_lease(session, self.id(), hold.1.lease);
        let merge = Merge::begin(session, hold, Fence { file: self.id(), groups: Vec::from_iter(groups) });
        match file.write_within(reach, start, &merged[..length], Some(change.into())).await {
            Ok(()) => merge.conclude(),
            Err(Error::Refused(Refusal::Lapsed)) => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}

/// The guard of a write-back. A descriptor learns that it is fenced only when it is asked about a new token, so each is asked.
struct Storers {
    own: Arc<Watch>,
    others: Vec<Arc<Watch>>,
}

impl Guard for Storers {
    fn begin_change(&self) -> Result<Option<data::Change>> {
        Guard::begin_change(&*self.own)
    }

    fn admit_token(&self, token: FencingToken) -> BoxFuture<'_, Result<()>> {
        let each = self.others.iter().chain([&self.own]).map(|watch| watch.admit_token(token));
        Box::pin(try_join_all(each).map_ok(drop))
    }

    fn admit_read(&self) -> BoxFuture<'_, Result<()>> {
        self.own.admit_read()
    }
}

/// A merge that may still land. If it is dropped before it is concluded, its hold stays until its groups have been fenced.
struct Merge(Arc<Session>, Option<(RunHold, Fence)>);

impl Merge {
    fn begin(session: &Arc<Session>, hold: RunHold, fence: Fence) -> Self {
        session.state.lock().merges.insert(hold.1.id, fence.clone());
        Self(session.clone(), Some((hold, fence)))
    }

    fn conclude(mut self) {
        if let Some((hold, _)) = self.1.take() {
            self.0.state.lock().merges.remove(&hold.1.id);
        }
    }
}

impl Drop for Merge {
    fn drop(&mut self) {
        let (session, Some((hold, fence))) = (self.0.clone(), self.1.take()) else { return };
        self.0.host.detach(async move {
            while let Err(error) = session.patient.call(fence.clone()).await {
                tracing::warn!(%error, file = %fence.file, "cannot cancel a failed write of mapped pages; other writers stay out");
                sleep(PAUSE).await;
            }
            session.state.lock().merges.remove(&hold.1.id);
            drop(hold);
        });
    }
}

impl Session {
    /// After a lapse. Whoever opens a file fences a writer that has lapsed, but not one that has been resumed.
    pub(super) async fn fence_merges(&self, link: &MetaLink) -> Result<()> {
        let fences = Vec::from_iter(self.state.lock().merges.values().cloned());
        try_join_all(fences.into_iter().map(|fence| link.call(fence))).await?;
        Ok(())
    }
}

/// Copies the runs of `pages` to `bytes`, which start with the first of them.
fn lay_over(bytes: &mut [u8], pages: &[u8], runs: &[Range<usize>]) {
    for run in runs {
        bytes[run.start - runs[0].start..][..run.len()].copy_from_slice(&pages[run.clone()]);
    }
}

fn span_of(runs: &[Range<usize>]) -> Range<usize> {
    runs[0].start..runs[runs.len() - 1].end
}

/// Groups the runs that have only a few zeros between them. One that reaches the file's `end` stays apart, because programs such as
/// `numpy.memmap` give a new file its size by writing the last byte.
fn stretches(pages: &[u8], runs: &[Range<usize>], end: u64) -> Vec<Vec<Range<usize>>> {
    let are_joined = |first: &Range<usize>, next: &Range<usize>| {
        let gap = &pages[first.end..next.start];
        (next.end as u64) < end && gap.len() < HOLE_MIN && gap.iter().all(|&byte| byte == 0)
    };
    runs.chunk_by(are_joined).map(<[_]>::to_vec).collect()
}

fn differences(new: &[u8], old: &[u8]) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    for at in (0..new.len()).filter(|&at| new[at] != old[at]) {
        match runs.last_mut() {
            Some(last) if last.end == at => last.end += 1,
            _ => runs.push(at..at + 1),
        }
    }
    runs
}
