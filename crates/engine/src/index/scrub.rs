//! Reads every row of the latest checkpoint from the index, and every block of the row log, so that damage to one is
//! repaired while the other is sound.
//!
//! Later checkpoints go on meanwhile. The one that is read is pinned, so its pages are not reused.

use std::sync::Arc;

use crate::disk::format;
use crate::error::Result;
use crate::index::btree::Snapshot;
use crate::index::row_log;
use crate::index::scan::Span;
use crate::state::Shared;

const ROWS_PER_JOB: usize = 10_000;

/// Every job holds this, for one may outlive the scrub that began it.
struct Pinned {
    uncached: Snapshot,
    _pin: Arc<Snapshot>,
}

pub(crate) async fn run(shared: &Arc<Shared>) -> Result<()> {
    let job = shared.clone();
    if !shared.host.unblock(move || is_row_log_sound(&job)).await? {
        shared.request_row_log_rewrite();
    }
    let job = shared.clone();
    let pinned = shared.host.unblock(move || pin(&job)).await.map_err(|error| shared.stop(error))?;
    let mut next = Some(Vec::new());
    while let Some(start) = next {
        let pinned = pinned.clone();
        next = shared.host.unblock(move || read_from(&pinned.uncached, start)).await?;
    }
    Ok(())
}

fn is_row_log_sound(shared: &Shared) -> Result<bool> {
    let Some(frames) = shared.indexing.lock().frames() else { return Ok(false) };
    let mut offset = 0;
    while offset < frames.end {
        shared.directory.check()?;
        match frames.check(offset) {
            Ok(Some(next)) => offset = next,
            Ok(None) => return Ok(false),
            Err(error) => {
                tracing::warn!(%error, "cannot read the file `{}`", row_log::FILE);
                return Ok(false);
            }
        }
    }
    shared.directory.has(row_log::FILE).map_err(|error| shared.stop(error))
}

fn pin(shared: &Shared) -> Result<Arc<Pinned>> {
    let _indexing = shared.indexing.lock();
    shared.directory.check()?;
    format::mend(&shared.directory, shared.identity)?;
    let latest = shared.state.lock().index.clone();
    Ok(Arc::new(Pinned { uncached: latest.uncached()?, _pin: latest }))
}

/// Returns the key to go on from.
fn read_from(snapshot: &Snapshot, start: Vec<u8>) -> Result<Option<Vec<u8>>> {
    let mut rows = snapshot.view().scan(Span::new(&start, &[u8::MAX]));
    rows.by_ref().take(ROWS_PER_JOB).try_for_each(|row| row.map(drop))?;
    Ok(rows.next().transpose()?.map(|(key, _)| key.to_vec()))
}
