//! Checks what opening does not: every page of the index in both its files, and the older segments of the log. Damage to
//! one file is repaired from the other, while the engine runs.
//!
//! Each step takes the latest checkpoint and goes on from a key, so a long pass keeps no page from being reused. What
//! checkpoints write meanwhile goes to both files anyway.

use std::sync::Arc;
use std::time::Duration;

use crate::disk::format;
use crate::error::{Error, Result};
use crate::index::mirror::{Comparison, FILES};
use crate::index::node::Node;
use crate::index::tree::{Snapshot, decode_child};
use crate::state::Shared;
use crate::wal::gc;
use crate::wal::parity::Parity;
use crate::wal::segments::SegmentId;
use cue::Cue;

const LEAVES_PER_STEP: usize = 1024;
const FULL_RETRY: Duration = Duration::from_secs(10);
const SEGMENTS_PER_STEP: u32 = 1024;

/// The task that finishes the checks of an opening, and repairs a file as soon as it is known to be damaged.
pub(crate) async fn follow(shared: Arc<Shared>) {
    let nodes = shared.state.lock().index.nodes.clone();
    let repair = async {
        check_segments(&shared).await?;
        loop {
            let is_due = nodes.mirror.repair_due.until(|| nodes.mirror.needs_repair());
            shared.unless_stopped(is_due).await?;
            nodes.mirror.begin_repair();
            while !compare_if_room(&shared).await? {
                shared.unless_stopped(tokio::time::sleep(FULL_RETRY)).await?;
            }
            nodes.mirror.end_repair();
        }
    };
    let Err(reason): Result<std::convert::Infallible> = repair.await;
    shared.stop(reason);
}

pub(crate) async fn run(shared: &Arc<Shared>) -> Result<()> {
    let scrub = async {
        step(shared, |shared, _| format::mend(&shared.directory, shared.identity)).await?;
        compare_if_room(shared).await.map(drop)
    };
    scrub.await.map_err(|error| shared.stop(error))
}

async fn step<T: Send + 'static>(
    shared: &Arc<Shared>,
    work: impl FnOnce(&Shared, &Snapshot) -> Result<T> + Send + 'static,
) -> Result<T> {
    let job = shared.clone();
    let step = move || {
        job.directory.check()?;
        let index = job.state.lock().index.clone();
        work(&job, &index)
    };
    shared.host.unblock(step).await
}

async fn check_segments(shared: &Arc<Shared>) -> Result<()> {
    let end = gc::first_recent(shared.committed().next.segment).0;
    for first in (0..end).step_by(SEGMENTS_PER_STEP as usize) {
        let segments = SegmentId(first)..SegmentId(end.min(first + SEGMENTS_PER_STEP));
        step(shared, move |shared, _| {
            let check =
                |index: &Snapshot| gc::check_blobs_exist(index.view(), &shared.segments, segments.clone());
            // A later checkpoint may have let the sweeper remove a segment, so only a second look with none counts.
            let latest = shared.state.lock().index.clone();
            check(&latest)
                .or_else(|_| check(shared.indexing.lock().latest()))
                .map_err(|it| latest.nodes.fail(it))
        })
        .await?;
    }
    Ok(())
}

/// Returns false if the disk is too full for a repair.
async fn compare_if_room(shared: &Arc<Shared>) -> Result<bool> {
    match compare(shared).await {
        Err(Error::Full) => tracing::warn!("no room to repair the index; it will be tried again"),
        outcome => return outcome.map(|()| true),
    }
    Ok(false)
}

async fn compare(shared: &Arc<Shared>) -> Result<()> {
    let (mut repaired, mut next) = (step(shared, |shared, _| mend_root(shared)).await?, Some(Vec::new()));
    while let Some(from) = next {
        let more;
        (more, next) = step(shared, move |_, index| mend_from(index, &from)).await?;
        repaired = [0, 1].map(|nth| repaired[nth].saturating_add(more[nth]));
    }
    if repaired != [0; 2] {
        // A failed sync is reported once, and a checkpoint must not miss it.
        step(shared, |shared, index| {
            let _indexing = shared.indexing.lock();
            index.nodes.mirror.sync().map_err(|error| shared.stop(error))
        })
        .await?;
    }
    for (name, pages) in FILES.into_iter().zip(repaired).filter(|&(_, pages)| pages > 0) {
        tracing::warn!(
            rare = Cue::IndexRebuilt.text(),
            pages,
            "rebuilt the index where the file `{name}` was damaged, missing or old"
        );
    }
    Ok(())
}

/// The headers and the root record, which each checkpoint replaces.
fn mend_root(shared: &Shared) -> Result<[u32; 2]> {
    let writer = shared.indexing.lock();
    let (nodes, header) = (&writer.latest().nodes, writer.header());
    nodes.mirror.reopen()?;
    let mut files = Comparison::of(&nodes.mirror)?;
    for (root, other) in header.roots.into_iter().zip(header.roots.into_iter().rev()) {
        files.mend(root, || nodes.mirror.read(other).map_err(|error| nodes.fail(error)))?;
    }
    if !files.has_header(header.serial)? {
        nodes.mirror.request_repair();
        writer.resume()?;
    }
    Ok(files.repaired)
}

/// Returns how many pages of each file it has repaired, and the key to go on from.
fn mend_from(index: &Snapshot, from: &[u8]) -> Result<([u32; 2], Option<Vec<u8>>)> {
    let mut files = Comparison::of(&index.nodes.mirror)?;
    let next = mend_beneath(index, &index.root, from, &mut files, &mut { LEAVES_PER_STEP })?;
    Ok((files.repaired, next))
}

fn mend_beneath(
    index: &Snapshot,
    node: &Node,
    from: &[u8],
    files: &mut Comparison,
    leaves_left: &mut usize,
) -> Result<Option<Vec<u8>>> {
    if node.height == 0 {
        return Ok(None);
    }
    let nodes = &index.nodes;
    let read = |extent| {
        nodes
            .mirror
            .read(extent)
            .or_else(|error| nodes.recover(node, extent).ok_or_else(|| nodes.fail(error)))
    };
    files.mend(node.parity, || {
        let mut parity = Parity::default();
        node.links().try_for_each(|link| read(link.extent).map(|pages| parity.add(0, &pages)))?;
        Ok(parity.0.to_vec().into())
    })?;
    for nth in node.child_for(from)..node.len() {
        if *leaves_left == 0 {
            return Ok(Some(node.key(nth).to_vec()));
        }
        let extent = node.link(nth).extent;
        let pages = files.mend(extent, || read(extent))?;
        if node.height == 1 {
            *leaves_left -= 1;
        } else if let Some(next) =
            mend_beneath(index, &decode_child(node, &pages)?, from, files, leaves_left)?
        {
            return Ok(Some(next));
        }
    }
    Ok(None)
}
