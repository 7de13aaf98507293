//! The requests of `migrate`, `fsck` and `trash restore` that take more than a commit.

use bytes::Bytes;
use protocol::file_notes::{EmptyCopy, FileNote};
use protocol::namespace::trash::{MAX_BATCH, RestoreTrash, TrashId};
use protocol::namespace::{Answer, ConcludeCheck, Credentials, LinkOrphan, Recode, Recoding, Refusal};
use protocol::{FileId, wire};

use super::{Asker, Service};
use crate::NotLeader;
use crate::namespace::{Change, Command, empty_copies, recode, restored, trash};

/// How many entries of the trash are read at a time.
const PAGE: usize = 1024;

impl Service {
    /// Refuses a file that a paused job may have open, before the client would fence that job. An unused copy leaves limbo by itself.
    pub(super) async fn begin_recode(&self, asker: Asker, order: Recode) -> Result<Bytes, NotLeader> {
        let file = order.id;
        let outcome = self.commit(asker, Change::BeginRecode(order)).await?;
        let would_copy =
            matches!(wire::decode(&outcome), Ok(Ok(Some(Recoding { .. })) | Err(Refusal::Unfenced)));
        if would_copy && self.leader.peek(|tables| recode::may_be_open_on_silent_mount(tables, file))? {
            return Ok(wire::encode(&Answer::<()>::Err(Refusal::OpenOnSilentMount)));
        }
        Ok(outcome)
    }

    pub(super) async fn declare_empty(&self, asker: Asker, copy: FileId) -> Result<Bytes, NotLeader> {
        let outcome = self.commit(asker, Change::DeclareEmpty(copy)).await?;
        let declared: Answer<EmptyCopy> = wire::decode(&outcome).unwrap_or(Err(Refusal::Invalid));
        let note = |it: &EmptyCopy| (copy, FileNote { empty_copy: Some(it.clone()), ..FileNote::default() });
        self.cluster.store_notes(declared.iter().map(note).collect()).await?;
        Ok(wire::encode(&declared.map(drop)))
    }

    pub(super) async fn link_orphan(&self, asker: Asker, call: LinkOrphan) -> Result<Bytes, NotLeader> {
        let outcome = self.commit(asker, Change::LinkOrphan(call.clone())).await?;
        if let Ok(Answer::<String>::Ok(_)) = wire::decode(&outcome) {
            let note = FileNote { inferred: Some((self.leader.era(), call.layout)), ..FileNote::default() };
            self.cluster.store_notes(vec![(call.id, note)]).await?;
        }
        Ok(outcome)
    }

    pub(super) async fn restore_trash(&self, asker: Asker, call: RestoreTrash) -> Result<Bytes, NotLeader> {
        let entries = Vec::from_iter(call.entries.iter().take(MAX_BATCH).map(|&(entry, _)| entry));
        for _ in &entries {
            self.provide_an_id().await?;
        }
        let outcome = self.commit(asker, Change::Trash(trash::Change::Restore(call))).await?;
        if let Ok(Answer::<Vec<Answer<FileId>>>::Ok(inodes)) = wire::decode(&outcome) {
            let note = |entry| FileNote { left_trash: Some(entry), ..FileNote::default() };
            let notes =
                inodes.into_iter().zip(entries).filter_map(|(inode, entry)| Some((inode.ok()?, note(entry))));
            self.cluster.store_notes(notes.collect()).await?;
        }
        Ok(outcome)
    }

    /// Pins the entries of the trash that may be live files, and then lets the rest expire again.
    pub(super) async fn conclude_check(
        &self,
        caller: &Credentials,
        ConcludeCheck { era, written }: ConcludeCheck,
    ) -> Result<Answer<Vec<String>>, NotLeader> {
        if !caller.is_root() {
            return Ok(Err(Refusal::NotPermitted));
        }
        let propose = |change| self.caches.propose_then(None, Command::new(&self.leader, change), |_| ());
        let (mut first, mut paths) = (TrashId(0), Vec::new());
        while let page = self.leader.peek(|tables| trash::entries_from(tables, first, PAGE))?
            && let Some(&(last, _)) = page.last()
        {
            first = TrashId(last.0 + 1);
            for (entry, file) in page {
                if !written.contains(&file)
                    && self.leader.peek(|tables| restored::pinned_up_to(tables, file))? < Some(entry)
                    && self.leader.peek(|tables| empty_copies::heir_of(tables, file))?.is_none()
                {
                    continue;
                }
                match wire::decode(&propose(Change::Rescue(entry)).await?).unwrap_or(Err(Refusal::Invalid)) {
                    Ok(path) => paths.push(path),
                    // It has left the trash just now, or was deleted for good before the restore.
                    Err(Refusal::NotFound) => {}
                    Err(refusal) => return Ok(Err(refusal)),
                }
            }
            tokio::task::yield_now().await;
        }
        let checked: Answer<()> =
            wire::decode(&propose(Change::Checked(era)).await?).unwrap_or(Err(Refusal::Invalid));
        Ok(checked.map(|()| paths))
    }
}
