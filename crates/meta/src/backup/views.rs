//! The frozen views of the tables that backups are being read from, on the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use engine::Frozen;
use parking_lot::Mutex;
use protocol::Timestamp;
use protocol::backup::{BackupView, ReadBackup, Row};
use tokio::time::{Instant, sleep_until};

use super::PAGE_BYTES;
use crate::{Leader, NotLeader};

/// The index cannot reuse its pages while a view is held. So there are few, and one that nobody reads is dropped.
const VIEWS_MAX: usize = 8;
/// While a view is held, each checkpoint takes new pages. On a full disk, a second of that could use up the ballast.
const WATCH_PERIOD: Duration = Duration::from_millis(50);
const IDLE_MAX: Duration = Duration::from_secs(30);
/// Once its reader has reached the end, a view stays this long, for a request that is retried.
const IDLE_WHEN_READ: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Views(Mutex<BTreeMap<u64, View>>);

struct View {
    tables: Arc<Frozen>,
    is_read: bool,
    /// Whether no administrator has asked for it.
    is_unasked: bool,
    used: Instant,
}

impl Views {
    /// Freezes everything that was committed before the call.
    pub async fn open(&self, leader: &Leader, is_unasked: bool) -> Result<BackupView, NotLeader> {
        let now = Timestamp(leader.host().wall_nanos());
        let freeze = |tables: &engine::Tables| {
            let found = super::describe(tables, now, |position| position.applied)?;
            found
                .map(|(_, info)| Ok((super::place(tables, info.progress)?, info, tables.freeze())))
                .transpose()
        };
        // A leader serves only once it has a file system.
        let (end, info, tables) = leader.read(freeze).await?.ok_or(NotLeader)?;
        let (id, mut views) = (leader.host().random(), self.0.lock());
        let oldest = views.iter().min_by_key(|(_, view)| view.used).map(|(&id, _)| id);
        oldest.filter(|_| views.len() >= VIEWS_MAX).and_then(|oldest| views.remove(&oldest));
        views.insert(id, View { tables: Arc::new(tables), is_read: false, is_unasked, used: Instant::now() });
        Ok(BackupView { id, info, end })
    }

    /// The same, unless the disk is full, because deletes then need the index to reuse its pages.
    pub async fn open_unasked(&self, leader: &Leader) -> Result<Option<BackupView>, NotLeader> {
        if leader.tenure.is_out_of_room() { Ok(None) } else { self.open(leader, true).await.map(Some) }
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
            view.is_read |= rows.is_empty();
        }
        Some(rows)
    }

    /// For so long, drops the views that are done with, and those that a full disk cannot afford.
    pub async fn watch(&self, leader: &Leader, time: Duration) {
        let end = Instant::now() + time;
        while Instant::now() < end {
            sleep_until(end.min(Instant::now() + WATCH_PERIOD)).await;
            if !self.0.lock().is_empty() {
                self.expire(leader.tenure.is_out_of_room());
            }
        }
    }

    fn expire(&self, is_out_of_room: bool) {
        let limit = |view: &View| if view.is_read { IDLE_WHEN_READ } else { IDLE_MAX };
        self.0
            .lock()
            .retain(|_, view| view.used.elapsed() < limit(view) && !(is_out_of_room && view.is_unasked));
    }
}
