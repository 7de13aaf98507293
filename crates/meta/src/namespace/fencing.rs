//! The leader's half of fencing lapsed writers: it takes a file's new token to the storage servers.
//!
//! No background job does that. Every open for writing and every truncate waits for a pending token, and whoever waits
//! delivers it. So a new leader needs to remember nothing.

use std::time::Duration;

use bytes::Bytes;
use protocol::meta::RequestId;
use protocol::namespace::{Answer, Attributes, BeginWriting, ExcludeWriters, Headrooms};
use protocol::{FencingToken, FileId, Sabotage, sabotaged, wire};
use tokio::time::sleep;

use super::{Change, Command, layout_of, sizes, writers};
use crate::{Leader, NotLeader, cluster};

/// A client reports its closes after 100 ms. So the ranks of a job that has just been killed still look live for that long,
/// and an open that they would keep from fencing the file waits until they have been heard.
const CLOSE_ALLOWANCE: Duration = Duration::from_millis(500);

pub struct Fencing<'a> {
    pub leader: &'a Leader,
    pub cluster: &'a cluster::Service,
}

impl Fencing<'_> {
    pub async fn begin_writing(
        &self,
        commit: impl Future<Output = Result<Bytes, NotLeader>>,
        BeginWriting { file, writer }: BeginWriting,
    ) -> Result<Bytes, NotLeader> {
        if self.leader.peek(|tables| writers::is_spared_by_others(tables, file, writer.lease))? {
            sleep(CLOSE_ALLOWANCE).await;
        }
        let outcome = commit.await?;
        if let Ok(Answer::<(FencingToken, Attributes, Headrooms)>::Ok(_)) = wire::decode(&outcome) {
            self.deliver(file).await?;
        }
        Ok(outcome)
    }

    pub async fn fence_writers(&self, id: RequestId, file: FileId) -> Result<Bytes, NotLeader> {
        let outcome = self.propose(Some(id), Change::FenceWriters(file)).await?;
        self.deliver(file).await.map(|()| outcome)
    }

    pub async fn exclude_writers(&self, id: RequestId, call: ExcludeWriters) -> Result<Bytes, NotLeader> {
        let file = call.file;
        let outcome = self.propose(Some(id), Change::ExcludeWriters(call)).await?;
        self.deliver(file).await.map(|()| outcome)
    }

    /// Returns once the file's token is complete, or the file is buried.
    async fn deliver(&self, file: FileId) -> Result<(), NotLeader> {
        while let Some(token) = self.leader.peek(|tables| writers::pending_token(tables, file))? {
            let Some(layout) = self.leader.peek(|tables| layout_of(tables, file))? else { break };
            let width = self.leader.peek(|tables| sizes::least_width(tables, file, &layout))?;
            if sabotaged(Sabotage::FenceNoWriters)
                || self.cluster.deliver_token(file, &layout, width, token).await?
            {
                tracing::info!(rare = "writers fenced", %file, %token, "fenced the writers whose leases have lapsed");
                self.propose(None, Change::TokenComplete(file, token)).await?;
            }
        }
        Ok(())
    }

    async fn propose(&self, id: Option<RequestId>, change: Change) -> Result<Bytes, NotLeader> {
        self.leader.propose(id, Command::new(self.leader, change)).await
    }
}
