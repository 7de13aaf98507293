//! The leader's half of fencing lapsed writers: it takes a file's new token to the storage servers.
//!
//! No background job does that. Every open for writing and every truncate waits for a pending token, and whoever waits
//! delivers it. So a new leader needs to remember nothing.
//!
//! The file's live writers hear first that they have outlasted the token. One that met it on a storage server would have to
//! ask the service, which may be down by then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::meta::RequestId;
use protocol::namespace::{Answer, Attributes, BeginWriting, ExcludeWriters, Headrooms, LeaseId};
use protocol::{FencingToken, FileId, Sabotage, sabotaged, wire};
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};

use super::{Change, Command, layout_of, sizes, writers};
use crate::{Leader, NotLeader, cluster};

/// A client reports its closes after 100 ms. So the ranks of a job that has just been killed still look live for that long,
/// and an open that they would keep from fencing the file waits until they have been heard.
const CLOSE_ALLOWANCE: Duration = Duration::from_millis(500);

/// A writer that counts as live may have died seconds ago, so a fence waits only this long to tell it of a token.
const ANNOUNCEMENT_WAIT_MAX: Duration = Duration::from_millis(500);

/// Has live writers renew their leases early, which takes them past a new token.
#[derive(Default)]
pub struct Announcements {
    listeners: Entries<LeaseId, watch::Sender<Listener>>,
    /// All the ranks that wait for one token share its announcement.
    tokens: Entries<(FileId, FencingToken), OnceCell<()>>,
}

#[derive(Default)]
struct Listener {
    /// The highest token that the client should hear of.
    wanted: FencingToken,
    /// The highest position that it has said it knows.
    stood_at: FencingToken,
}

impl Announcements {
    /// Takes note of a renewal. The future is ready once that should be answered early.
    pub fn listen(&self, lease: LeaseId, stood_at: FencingToken) -> impl Future<Output = ()> {
        let listener = Shared::get(&self.listeners, lease);
        listener.value.send_modify(|it| it.stood_at = it.stood_at.max(stood_at));
        async move { listener.until(|it| it.wanted > stood_at).await }
    }

    async fn tell(&self, lease: LeaseId, token: FencingToken) {
        let listener = Shared::get(&self.listeners, lease);
        listener.value.send_modify(|it| it.wanted = it.wanted.max(token));
        listener.until(|it| it.stood_at >= token).await;
    }
}

/// Each value with the number of its users.
type Entries<K, V> = Mutex<BTreeMap<K, (usize, Arc<V>)>>;

/// An entry of a map that stays there only while somebody has it.
struct Shared<'a, K: Ord, V> {
    map: &'a Entries<K, V>,
    key: K,
    value: Arc<V>,
}

impl<'a, K: Ord + Copy, V: Default> Shared<'a, K, V> {
    fn get(map: &'a Entries<K, V>, key: K) -> Self {
        let mut entries = map.lock();
        let (users, value) = entries.entry(key).or_default();
        *users += 1;
        Self { map, key, value: value.clone() }
    }
}

impl<K: Ord, V> Drop for Shared<'_, K, V> {
    fn drop(&mut self) {
        let mut entries = self.map.lock();
        let (users, _) = entries.get_mut(&self.key).expect("it has a user");
        *users -= 1;
        if *users == 0 {
            entries.remove(&self.key);
        }
    }
}

impl Shared<'_, LeaseId, watch::Sender<Listener>> {
    async fn until(&self, is_met: impl FnMut(&Listener) -> bool) {
        self.value.subscribe().wait_for(is_met).await.map(drop).expect("this keeps the sender");
    }
}

pub struct Fencing<'a> {
    pub announcements: &'a Announcements,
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
            self.deliver(file, Some(writer.lease)).await?;
        }
        Ok(outcome)
    }

    pub async fn fence_writers(&self, id: RequestId, file: FileId) -> Result<Bytes, NotLeader> {
        let outcome = self.propose(Some(id), Change::FenceWriters(file)).await?;
        self.deliver(file, None).await.map(|()| outcome)
    }

    pub async fn exclude_writers(&self, id: RequestId, call: ExcludeWriters) -> Result<Bytes, NotLeader> {
        let file = call.file;
        let outcome = self.propose(Some(id), Change::ExcludeWriters(call)).await?;
        self.deliver(file, None).await.map(|()| outcome)
    }

    /// Returns once the file's token is complete, or the file is buried. The `opener` gets the token in its reply.
    async fn deliver(&self, file: FileId, opener: Option<LeaseId>) -> Result<(), NotLeader> {
        super::replaced::await_release(self.leader, self.cluster, file).await?;
        while let Some(token) = self.leader.peek(|tables| writers::pending_token(tables, file))? {
            self.announce(file, token, opener).await?;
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

    async fn announce(
        &self,
        file: FileId,
        token: FencingToken,
        opener: Option<LeaseId>,
    ) -> Result<(), NotLeader> {
        let announce = async || {
            let mut leases = self.leader.peek(|tables| writers::live_leases(tables, file))?;
            leases.retain(|&lease| Some(lease) != opener);
            let told = join_all(leases.into_iter().map(|lease| self.announcements.tell(lease, token)));
            if timeout(ANNOUNCEMENT_WAIT_MAX, told).await.is_err() {
                tracing::debug!(%file, %token, "a live writer has not heard of a fence in time");
            }
            Ok(())
        };
        let once = Shared::get(&self.announcements.tokens, (file, token));
        once.value.get_or_try_init(announce).await.copied()
    }

    async fn propose(&self, id: Option<RequestId>, change: Change) -> Result<Bytes, NotLeader> {
        self.leader.propose(id, Command::new(self.leader, change)).await
    }
}
