//! Reads every row of the latest checkpoint from the file, so that rot is found before the row is needed.
//!
//! Later checkpoints go on meanwhile. The one that is read is pinned, so its pages are not reused.

use std::sync::Arc;

use crate::error::Result;
use crate::format;
use crate::index::Snapshot;
use crate::scan::Span;
use crate::state::Shared;

const ROWS_PER_JOB: usize = 10_000;

/// Every job holds this, for one may outlive the scrub that began it.
struct Pinned {
    uncached: Snapshot,
    _pin: Arc<Snapshot>,
}

pub(crate) async fn run(shared: &Arc<Shared>) -> Result<()> {
    let job = shared.clone();
    let pinned = shared.host.unblock(move || pin(&job)).await.map_err(|error| shared.stop(error))?;
    let mut next = Some(Vec::new());
    while let Some(start) = next {
        let pinned = pinned.clone();
        next = shared.host.unblock(move || read_from(&pinned.uncached, start)).await?;
    }
    Ok(())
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
    let mut rows = snapshot.view().scan(Span { start, end: vec![u8::MAX] });
    rows.by_ref().take(ROWS_PER_JOB).try_for_each(|row| row.map(drop))?;
    Ok(rows.next().transpose()?.map(|(key, _)| key.to_vec()))
}
