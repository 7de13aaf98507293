//! Sets the access times that clients report: see [`NoteReads`].
//!
//! One command is under way at a time, and takes the reads that have gathered meanwhile. Those that another reader has overtaken
//! are dropped first. So 1,024 mounts that open the same file change it once.

use std::collections::BTreeMap;
use std::sync::Arc;

use engine::Tables;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::namespace::{NoteReads, Read};

use super::cache::Caches;
use super::schema::{INODES, Node};
use super::{Change, Command, Edit, Stop};
use crate::{Leader, NotLeader};

/// The file, if the read would change it.
fn target(tables: &Tables, file: FileId, read: Read) -> Result<Option<Node>, engine::Error> {
    Ok(tables.get(INODES, &file.0)?.filter(|node| read.applies_to(&node.attributes)))
}

pub fn set(edit: &mut Edit, NoteReads(reads): NoteReads) -> Result<(), Stop> {
    for (file, read) in reads {
        if let Some(mut node) = target(edit.tables, file, read)? {
            node.attributes.atime = read.at.min(edit.now.into());
            node.save(edit.tables);
        }
    }
    Ok(())
}

/// The reads that wait for a command.
#[derive(Default)]
pub struct ReadQueue {
    reads: Mutex<BTreeMap<FileId, Read>>,
    committing: tokio::sync::Mutex<()>,
}

impl ReadQueue {
    /// Returns once the reads have been committed, or found needless.
    pub async fn note(
        &self,
        leader: &Leader,
        caches: &Arc<Caches>,
        call: NoteReads,
    ) -> Result<(), NotLeader> {
        let reads = effective(leader, call.0)?;
        if reads.is_empty() {
            return Ok(());
        }
        self.reads.lock().extend(reads);
        let _turn = self.committing.lock().await;
        let files = Vec::from_iter(self.reads.lock().keys().copied());
        for files in files.chunks(NoteReads::MAX) {
            let reads = files.iter().filter_map(|file| self.reads.lock().remove_entry(file)).collect();
            let reads = effective(leader, reads)?;
            if !reads.is_empty() {
                let (caches, files) = (caches.clone(), Vec::from_iter(reads.iter().map(|&(file, _)| file)));
                let command = Command::new(leader, Change::NoteReads(NoteReads(reads)));
                // It fails only if this node no longer leads, and the clients then drop their caches.
                leader.propose_then(None, command, move |_| _ = caches.spread_atimes(&files)).await?;
            }
        }
        // Another request may have taken these reads, and failed.
        leader.confirm().await
    }
}

fn effective(leader: &Leader, reads: Vec<(FileId, Read)>) -> Result<Vec<(FileId, Read)>, NotLeader> {
    leader.peek(|tables| {
        let check = |(file, read)| Ok(target(tables, file, read)?.map(|_| (file, read)));
        reads.into_iter().take(NoteReads::MAX).map(check).filter_map(Result::transpose).collect()
    })
}
