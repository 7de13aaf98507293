//! Raft's log and vote, in the engine. An append is reported only once it is on disk.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;

use engine::{Engine, Tables};
use host::Host;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};

use crate::tables::{LOG, PURGED, VOTE};
use crate::types::{Entry, LogId, Step, Types, Vote};

/// How many entries are cut from the log under one lock.
const PURGE_STEP: usize = 1024;

#[derive(Clone)]
pub(crate) struct Log {
    pub host: Host,
    pub engine: Engine,
    pub message_bytes: usize,
}

/// The id of the last entry, even if it has been purged.
pub(crate) fn last_id(tables: &Tables) -> Result<Option<LogId>, engine::Error> {
    let last = tables.range(LOG, ..).next_back().transpose()?.map(|(_, entry)| entry.log_id);
    Ok(last.max(tables.get(PURGED, &())?))
}

/// Deletes the first `limit` entries of a range, and gives the id of the last of them.
fn delete(
    tables: &mut Tables,
    range: impl RangeBounds<u64>,
    limit: usize,
) -> Result<Option<LogId>, engine::Error> {
    let rows = tables.range(LOG, range).take(limit);
    let ids = rows.map(|row| Ok(row?.1.log_id)).collect::<Result<Vec<_>, engine::Error>>()?;
    for id in &ids {
        tables.delete(LOG, &id.index);
    }
    Ok(ids.last().copied())
}

/// Cuts some of the log up to `last`, leaving no gap. Returns whether any is left to cut.
fn purge_some(tables: &mut Tables, last: LogId) -> Result<bool, engine::Error> {
    let reached = delete(tables, ..=last.index, PURGE_STEP)?;
    tables.put(PURGED, &(), &reached.unwrap_or(last));
    Ok(reached.is_some())
}

pub(crate) fn weight(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(Step::Command { command, .. }) => command.len(),
        EntryPayload::Normal(Step::Batch { commands, .. }) => commands.iter().map(|(_, it)| it.len()).sum(),
        _ => 0,
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.engine.lock().range(LOG, range).map(|row| Ok(row.map_err(io::Error::other)?.1)).collect()
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for row in self.engine.lock().range(LOG, start..end) {
            let (_, entry) = row.map_err(io::Error::other)?;
            bytes += weight(&entry);
            entries.push(entry);
            if bytes >= self.message_bytes {
                break;
            }
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        self.engine.lock().get(VOTE, &()).map_err(io::Error::other)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let tables = self.engine.lock();
        let last_purged_log_id = tables.get(PURGED, &()).map_err(io::Error::other)?;
        Ok(LogState { last_purged_log_id, last_log_id: last_id(&tables).map_err(io::Error::other)? })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let lsn = {
            let mut tables = self.engine.lock();
            tables.put(VOTE, &(), vote);
            tables.lsn()
        };
        self.engine.durable(lsn).await.map_err(io::Error::other)
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry, IntoIter: Send> + Send,
    {
        let mut tables = self.engine.lock();
        for entry in entries {
            tables.put(LOG, &entry.log_id.index, &entry);
        }
        let (engine, lsn) = (self.engine.clone(), tables.lsn());
        drop(tables);
        self.host
            .detach(async move { flushed.io_completed(engine.durable(lsn).await.map_err(io::Error::other)) });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let first = last.map_or(0, |last| last.index + 1);
        delete(&mut self.engine.lock(), first.., usize::MAX).map(drop).map_err(io::Error::other)
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        while purge_some(&mut self.engine.lock(), last).map_err(io::Error::other)? {}
        Ok(())
    }
}
