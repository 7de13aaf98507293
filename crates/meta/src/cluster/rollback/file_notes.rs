//! Takes [notes on files](protocol::file_notes) to the storage servers.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::FileId;
use protocol::file_notes::{FileNote, KeepNotes};
use tokio::time::{sleep, timeout};

use crate::NotLeader;
use crate::cluster::Service;
use crate::cluster::truncate::delivery::ATTEMPT;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Service {
    /// The present runs of the servers that [`Self::store_notes`] sends to.
    pub fn note_keepers(&self) -> Result<Vec<(protocol::ServerId, protocol::Boot)>, NotLeader> {
        let roster = self.roster()?;
        Ok(roster.witnesses().into_values().map(|id| (id, roster.servers[&id].boot)).collect())
    }

    /// Returns once half of the witnesses have these notes on disk. The others are still sent them.
    pub async fn store_notes(&self, notes: Vec<(FileId, FileNote)>) -> Result<(), NotLeader> {
        while !notes.is_empty() {
            let stored = FuturesUnordered::new();
            for (address, server) in self.roster()?.witnesses() {
                let (server, call) = (self.servers.contact(server, address), KeepNotes(notes.clone()));
                let (tell, told) = tokio::sync::oneshot::channel();
                self.leader.host().detach(async move {
                    let _is_late = tell.send(matches!(timeout(ATTEMPT, server.ask(call)).await, Ok(Ok(_))));
                });
                stored.push(told);
            }
            let half = stored.len().div_ceil(2);
            if stored.filter(|told| std::future::ready(*told == Ok(true))).take(half).count().await == half {
                break;
            }
            tracing::warn!(
                "`fsck` or `trash restore` waits, because too few storage servers can store anything"
            );
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }
}
