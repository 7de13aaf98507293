//! The frozen views of the tables that backups are being read from, on the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use engine::Frozen;
use parking_lot::Mutex;
use protocol::Timestamp;
use protocol::backup::{BackupView, ReadBackup, Row};
use tokio::time::Instant;

use crate::{Leader, NotLeader};

const PAGE_BYTES: usize = 256 << 10;
/// The index cannot reuse its pages while a view is held. So there are few, and one that nobody reads is dropped.
const VIEWS_MAX: usize = 8;
const IDLE_MAX: Duration = Duration::from_secs(30);
/// Once every reader has reached the end, a view stays this long, for a request that is retried.
const IDLE_WHEN_READ: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Views(Mutex<BTreeMap<u64, View>>);

struct View {
    tables: Arc<Frozen>,
    /// How many readers have yet to reach the end.
    readers: usize,
    used: Instant,
}

impl Views {
    /// Freezes everything that was committed before the call, for so many readers.
    pub async fn open(&self, leader: &Leader, readers: usize) -> Result<BackupView, NotLeader> {
        let now = Timestamp(leader.host().wall_nanos());
        let freeze = |tables: &engine::Tables| {
            Ok(super::describe(tables, now, |position| position.applied)?
                .map(|(_, info)| (info, tables.freeze())))
        };
        // A leader serves only once it has a file system.
        let (info, tables) = leader.read(freeze).await?.ok_or(NotLeader)?;
        let (id, mut views) = (leader.host().random(), self.0.lock());
        let oldest = views.iter().min_by_key(|(_, view)| view.used).map(|(&id, _)| id);
        oldest.filter(|_| views.len() >= VIEWS_MAX).and_then(|oldest| views.remove(&oldest));
        views.insert(id, View { tables: Arc::new(tables), readers, used: Instant::now() });
        Ok(BackupView { id, info })
    }

    /// Reads a page, on a thread that may wait for the disk.
    pub async fn read(&self, leader: &Leader, ReadBackup { view, after }: ReadBackup) -> Option<Vec<Row>> {
        let tables = self.0.lock().get(&view)?.tables.clone();
        let read = move || {
            consensus::recovery::rows(
                &tables,
                after.as_ref().map(|(table, key)| (*table, &key[..])),
                PAGE_BYTES,
            )
        };
        let rows = leader.host().unblock(read).await;
        let rows =
            rows.inspect_err(|error| tracing::error!(%error, "cannot read the tables for a backup")).ok()?;
        if let Some(view) = self.0.lock().get_mut(&view) {
            view.used = Instant::now();
            view.readers = view.readers.saturating_sub(usize::from(rows.is_empty()));
        }
        Some(rows)
    }

    /// Whether somebody may still be reading a view.
    pub fn is_open(&self, view: u64) -> bool {
        self.0.lock().contains_key(&view)
    }

    pub fn close(&self, view: u64) {
        self.0.lock().remove(&view);
    }

    /// Drops the views that are done with.
    pub fn expire(&self) {
        let limit = |view: &View| if view.readers == 0 { IDLE_WHEN_READ } else { IDLE_MAX };
        self.0.lock().retain(|_, view| view.used.elapsed() < limit(view));
    }
}
