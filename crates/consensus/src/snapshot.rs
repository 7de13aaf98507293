//! Copies the replicated tables to a voter that is too far behind for the log.
//!
//! The sender reads pages from a frozen view, so it goes on serving and holds one page at a time. The receiver
//! stages them in its engine. One small change then makes them the state, and the copying that follows is begun
//! again after a crash: so an install is atomic, whatever its size.

use std::sync::Arc;

use bytes::Bytes;
use cue::Cue;
use engine::{Engine, Frozen, Tables};
use openraft::type_config::alias::SnapshotOf;
use protocol::backup::Row;
use protocol::wire;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::tables::{APPLIED, INSTALLING, MEMBERSHIP, STAGED, is_replicated, replicated};
use crate::types::{Silence, SnapshotMeta, Types};

/// How many rows are deleted under one lock.
const CLEAR_STEP: usize = 1024;

pub(crate) type Snapshot = SnapshotOf<Types, Image>;

/// Where a snapshot's rows are.
pub(crate) enum Image {
    /// In the tables themselves.
    InPlace,
    /// In a view of them, to be sent.
    Frozen(Pages),
    /// In the staged pages, which nobody else may touch while this is held.
    Staged(OwnedMutexGuard<Transfer>),
}

/// One message's worth of rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    /// Names this attempt to send a snapshot.
    pub transfer: u64,
    pub number: u64,
    /// About how many bytes all the pages have.
    pub total_bytes: u64,
    pub rows: Bytes,
}

/// The rows of a snapshot that have yet to be sent.
pub(crate) struct Pages {
    pub total_bytes: u64,
    view: Frozen,
    table: u8,
    after: Option<Bytes>,
    _sending: Arc<()>,
}

impl Pages {
    pub fn of(tables: &Tables, total_bytes: u64, sending: Arc<()>) -> Self {
        Self { total_bytes, view: tables.freeze(), table: 0, after: None, _sending: sending }
    }

    /// The next `bytes` or so of rows, encoded.
    pub fn next(&mut self, bytes: usize) -> Result<Option<Bytes>, engine::Error> {
        let (mut rows, mut taken) = (Vec::new(), 0);
        while let Some(table) = replicated().find(|&table| table >= self.table) {
            self.table = table;
            for row in self.view.raw_range(self.table, self.after.take().as_deref()) {
                let (key, value) = row?;
                taken += key.len() + value.len() + 1;
                rows.push(Row { table: self.table, key: key.into(), value: value.into() });
                if taken >= bytes {
                    self.after = rows.last().map(|row| row.key.clone());
                    return Ok(Some(wire::encode(&rows)));
                }
            }
            self.table += 1;
        }
        Ok((!rows.is_empty()).then(|| wire::encode(&rows)))
    }
}

/// The transfer whose pages are staged.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Transfer {
    id: u64,
    pages: u64,
}

/// Receives pages, of one transfer at a time.
pub(crate) struct Stage {
    engine: Engine,
    transfer: Arc<Mutex<Transfer>>,
}

impl Stage {
    pub fn new(engine: Engine) -> Self {
        Self { engine, transfer: Arc::default() }
    }

    pub async fn receive(&self, page: Page) -> Result<(), Silence> {
        decode(&page.rows).map_err(Silence::failed)?;
        let mut transfer = self.claim(page.transfer, page.number).await?;
        // A disk that a snapshot had filled could not even record deletes, for this voter or for the store beside it.
        if page.number == 0 && !self.engine.headroom().fits_copy(page.total_bytes) {
            tracing::warn!(
                bytes = page.total_bytes,
                "this voter cannot catch up until its disk has room for the metadata"
            );
            return Err(Silence::failed("its disk has no room for a snapshot"));
        }
        self.engine.room().await;
        self.engine.lock().put(STAGED, &page.number, &page.rows);
        transfer.pages += 1;
        Ok(())
    }

    /// Takes hold of a transfer that has had exactly `pages`. With none, it displaces any other.
    pub async fn claim(&self, id: u64, pages: u64) -> Result<OwnedMutexGuard<Transfer>, Silence> {
        let mut transfer = self.transfer.clone().lock_owned().await;
        if pages == 0 {
            *transfer = Transfer { id, pages };
            unstage(&self.engine).map_err(Silence::failed)?;
        }
        if *transfer != (Transfer { id, pages }) {
            return Err(Silence::failed("another snapshot has displaced this one"));
        }
        Ok(transfer)
    }
}

/// Makes the staged pages the state.
pub(crate) async fn install(
    engine: &Engine,
    meta: &SnapshotMeta,
    mut transfer: OwnedMutexGuard<Transfer>,
) -> Result<(), engine::Error> {
    tracing::debug!(rare = Cue::SnapshotInstalled.text(), pages = transfer.pages);
    *transfer = Transfer::default();
    engine.lock().put(INSTALLING, &(), meta);
    recover(engine).await?;
    let lsn = engine.lock().lsn();
    engine.durable(lsn).await
}

/// Finishes an install if one was begun, and throws away the staged pages.
pub(crate) async fn recover(engine: &Engine) -> Result<(), engine::Error> {
    let installing = engine.lock().get(INSTALLING, &())?;
    if let Some(meta) = installing {
        for table in replicated() {
            while clear_some(&mut engine.lock(), table)? {
                breathe(engine).await;
            }
        }
        let mut page = 0;
        while copy_page(&mut engine.lock(), page)? {
            page += 1;
            breathe(engine).await;
        }
        conclude(&mut engine.lock(), &meta);
    }
    unstage(engine)
}

fn conclude(tables: &mut Tables, meta: &SnapshotMeta) {
    if let Some(last) = &meta.last_log_id {
        tables.put(APPLIED, &(), last);
    }
    tables.put(MEMBERSHIP, &(), &meta.last_membership);
    tables.delete(INSTALLING, &());
}

async fn breathe(engine: &Engine) {
    engine.room().await;
    tokio::task::yield_now().await;
}

fn clear_some(tables: &mut Tables, table: u8) -> Result<bool, engine::Error> {
    let rows = tables.raw_range(table, None).take(CLEAR_STEP).collect::<Result<Vec<_>, _>>()?;
    for (key, _) in &rows {
        tables.raw_delete(table, key);
    }
    Ok(!rows.is_empty())
}

fn copy_page(tables: &mut Tables, page: u64) -> Result<bool, engine::Error> {
    let Some(rows) = tables.get(STAGED, &page)? else { return Ok(false) };
    for row in decode(&rows)? {
        tables.raw_put(row.table, &row.key, &row.value);
    }
    Ok(true)
}

fn unstage(engine: &Engine) -> Result<(), engine::Error> {
    let mut tables = engine.lock();
    let last = tables.range(STAGED, ..).next_back().transpose()?;
    for page in 0..last.map_or(0, |(number, _)| number + 1) {
        tables.delete(STAGED, &page);
    }
    Ok(())
}

fn decode(rows: &[u8]) -> Result<Vec<Row>, engine::Error> {
    let rows = wire::decode::<Vec<Row>>(rows).ok();
    let rows = rows.filter(|rows| rows.iter().all(|row| is_replicated(row.table)));
    rows.ok_or_else(|| engine::Error::Corrupt("a page of a snapshot is malformed".into()))
}
