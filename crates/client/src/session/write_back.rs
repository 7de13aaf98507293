//! Writes the difference between a mapping's pages and their twins, and undoes no byte that somebody else has written.
//!
//! Each run of changed bytes can simply be a write of its own. But an array of small numbers over zeros differs in every
//! eighth byte, which would be 512 records for a page. So if there are many runs, this client keeps all other writers out for
//! a moment, lays the runs over the bytes that the servers have then, and writes that as a whole.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use protocol::watch::WrittenBack;
use protocol::{Sabotage, sabotaged};
use tokio::time::timeout;

use super::Handle;
use crate::{File, Result};

/// Up to this many runs are cheaper than a hold and a read.
const RUNS_MAX: usize = 16;
/// How many runs are written at a time.
const PIPELINE: usize = 64;
/// The runs are written one by one if others cannot be kept out in this time. So `msync` needs no metadata service.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(5);

impl Handle {
    /// Writes those bytes of `pages`, which start at `offset`, that differ from `twin`, or all if they have none. When it
    /// returns they are on disk, and every read sees them. Other nodes' mappings need [`Self::await_mappings`].
    pub async fn write_back(&self, offset: u64, pages: &[u8], twin: Option<&[u8]>) -> Result<()> {
        let file = self.file().for_write_back();
        let store = async {
            let Some(twin) = twin else { return file.write(offset, pages).await };
            let runs = differences(pages, twin);
            if runs.len() > RUNS_MAX && self.try_merge(&file, offset, pages, &runs).await? {
                return Ok(());
            }
            let write = |run: Range<usize>| file.write(offset + run.start as u64, &pages[run]);
            stream::iter(runs).map(Ok).try_for_each_concurrent(PIPELINE, write).await
        };
        self.around_buffer(offset..offset + pages.len() as u64, store).await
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

    /// Returns false, having written nothing, if somebody else may be writing the file.
    async fn try_merge(&self, file: &File, offset: u64, pages: &[u8], runs: &[Range<usize>]) -> Result<bool> {
        let hold = timeout(EXCLUSION_TIMEOUT, self.0.watch.session.take_run_hold(self.id(), true)).await;
        let Ok(Ok(_hold)) = hold else { return Ok(false) };
        let Some(file) = file.for_sole_writer(EXCLUSION_TIMEOUT).await else { return Ok(false) };
        let span = runs[0].start..runs[runs.len() - 1].end;
        let mut merged = vec![0; span.len()];
        let length = file.read_into(offset + span.start as u64, &mut merged).await?;
        for run in runs {
            merged[run.start - span.start..][..run.len()].copy_from_slice(&pages[run.clone()]);
        }
        file.write_all(offset + span.start as u64, &merged[..length]).await.map(|()| true)
    }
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
