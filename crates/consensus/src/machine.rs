//! Applies committed entries to the engine's tables. An entry's changes and the note that it was applied are
//! atomic, so after a crash each is applied exactly once more or not at all.

use std::io;
use std::sync::Arc;

use engine::{Engine, Tables};
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};

use crate::snapshot::{self, Image, Snapshot};
use crate::tables::{APPLIED, MEMBERSHIP, TENURE};
use crate::types::{Answers, Entry, LogId, Membership, SnapshotMeta, Step, Types};
use crate::{Apply, ancestry, reply_cache};

pub(crate) type Raft = openraft::Raft<Types, Machine>;

#[derive(Clone)]
pub(crate) struct Machine {
    engine: Engine,
    apply: Apply,
    /// Each snapshot that is being sent holds a clone.
    sending: Arc<()>,
}

impl Machine {
    pub fn new(engine: Engine, apply: Apply) -> Self {
        Self { engine, apply, sending: Arc::default() }
    }

    pub fn apply_entry(&self, entry: Entry) -> Result<Answers, engine::Error> {
        let tables = &mut self.engine.lock();
        let mut answers = Answers::new();
        ancestry::record(tables, &entry)?;
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(voters) => {
                tables.put(MEMBERSHIP, &(), &Membership::new(Some(entry.log_id), voters));
            }
            EntryPayload::Normal(step) => answers = self.take_step(tables, entry.log_id.index, step)?,
        }
        reply_cache::sweep(tables, entry.log_id.index)?;
        tables.put(APPLIED, &(), &entry.log_id);
        Ok(answers)
    }

    fn take_step(&self, tables: &mut Tables, index: u64, step: Step) -> Result<Answers, engine::Error> {
        let (tenure, commands) = match step {
            Step::Begin { .. } => {
                tables.put(TENURE, &(), &index);
                return Ok(Answers::new());
            }
            Step::Command { tenure, request, command } => (tenure, vec![(request, command)]),
            Step::Batch { tenure, commands } => (tenure, commands),
        };
        if tables.get(TENURE, &())? != Some(tenure) {
            return Ok(Answers::new());
        }
        let answers = commands.into_iter().map(|(request, command)| match request {
            Some(request) => {
                reply_cache::once(tables, request, index, |tables| (self.apply)(tables, &command))
            }
            None => (self.apply)(tables, &command).map(Some),
        });
        answers.collect()
    }
}

/// How far the state has got.
fn position(tables: &Tables) -> io::Result<SnapshotMeta> {
    let last_log_id = tables.get(APPLIED, &()).map_err(io::Error::other)?;
    let last_membership = tables.get(MEMBERSHIP, &()).map_err(io::Error::other)?.unwrap_or_default();
    Ok(SnapshotMeta { last_log_id, last_membership })
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Mark;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        position(&self.engine.lock()).map(|meta| (meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.engine.room().await;
            let answers = self.apply_entry(entry).map_err(io::Error::other)?;
            if let Some(responder) = responder {
                responder.send(answers);
            }
        }
        Ok(())
    }

    /// The log is not cut while a snapshot is on its way, or its receiver might need another at once.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Mark> {
        (force || Arc::strong_count(&self.sending) == 1).then(|| Mark(self.engine.clone()))
    }

    async fn get_snapshot_builder(&mut self) -> Mark {
        Mark(self.engine.clone())
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let Image::Staged(staging) = image else {
            return Err(io::Error::other("only a snapshot that was received can be installed"));
        };
        snapshot::install(&self.engine, meta, staging).await.map_err(io::Error::other)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let total_bytes = self.engine.space().used;
        let tables = self.engine.lock();
        let meta = position(&tables)?;
        let pages = snapshot::Pages::of(&tables, total_bytes, self.sending.clone());
        Ok(meta.last_log_id.is_some().then(|| Snapshot { meta, snapshot: Image::Frozen(pages) }))
    }
}

/// The tables are their own snapshot, so to build one is only to say how far they have got.
pub(crate) struct Mark(Engine);

impl RaftSnapshotBuilder<Types> for Mark {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(Snapshot { meta: position(&self.0.lock())?, snapshot: Image::InPlace })
    }
}
