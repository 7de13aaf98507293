//! What a module's service is given while this node leads.

use std::collections::BTreeMap;
use std::sync::Arc;

use consensus::{Leadership, NotLeader};
use engine::Tables;
use host::Host;
use parking_lot::Mutex;
use protocol::history::Era;
use protocol::meta::{Answer, ClusterId, Directory, Question, RequestId, Volunteer, Voter};
use protocol::wire;
use transport::ClusterKey;

use crate::context::Context;
use crate::rollback::history::Present;
use crate::{Proposal, voters};

/// A cheap handle on one tenure. Everything that it does fails with [`NotLeader`] once that is over, and only then.
#[derive(Clone)]
pub struct Leader {
    pub(crate) tenure: Leadership,
    pub(crate) context: Arc<Context>,
    cluster: ClusterId,
    /// As of the start of the tenure.
    present: Present,
    trusts_clock: bool,
    /// The build that each metadata node has reported in this tenure, by address.
    metadata_builds: Arc<Mutex<BTreeMap<String, String>>>,
}

impl Leader {
    pub(crate) fn new(
        tenure: Leadership,
        context: Arc<Context>,
        cluster: ClusterId,
        present: Present,
        trusts_clock: bool,
    ) -> Self {
        Self { tenure, context, cluster, present, trusts_clock, metadata_builds: Arc::default() }
    }

    pub(crate) fn note_metadata_build(&self, Volunteer { address, build }: &Volunteer) {
        self.metadata_builds.lock().insert(address.clone(), build.clone());
    }

    pub(crate) fn metadata_builds(&self) -> BTreeMap<String, String> {
        self.metadata_builds.lock().clone()
    }

    pub(crate) fn directory(&self) -> Directory {
        let (version, voters) = self.tenure.voters();
        Directory { cluster: self.cluster, recovery: self.present.recovery, era: self.era(), version, voters }
    }

    pub(crate) async fn ask(&self, address: &str, question: Question) -> Option<Answer> {
        self.context.ask(&self.context.link_to(address), question).await.ok()
    }

    /// Commits a command and gives its outcome. With a request id it takes effect once, and a retry gets the
    /// first outcome; so a request may make only one such proposal. It may commit even if this is dropped.
    pub async fn propose<P: Proposal>(
        &self,
        id: Option<RequestId>,
        command: P,
    ) -> Result<P::Outcome, NotLeader> {
        let outcome = self.tenure.propose(id, wire::encode(&command.into())).await?;
        wire::decode(&outcome).map_err(|error| {
            tracing::error!(%error, "cannot decode the outcome of a command");
            NotLeader
        })
    }

    /// Reads the tables as of some moment during the call.
    pub async fn read<T>(
        &self,
        read: impl FnOnce(&Tables) -> Result<T, engine::Error>,
    ) -> Result<T, NotLeader> {
        self.confirm().await?;
        self.peek(read)
    }

    /// Returns once it is known that this node led at some moment during the call.
    pub async fn confirm(&self) -> Result<(), NotLeader> {
        if self.trusts_clock { self.tenure.confirm_by_clock().await } else { self.tenure.confirm().await }
    }

    /// Reads the tables at once. They hold all that this leader has committed, but it may have been replaced.
    pub fn peek<T>(&self, read: impl FnOnce(&Tables) -> Result<T, engine::Error>) -> Result<T, NotLeader> {
        self.tenure.peek(read)
    }

    /// Greater than that of any leader before it.
    pub fn term(&self) -> u64 {
        self.era().base() + self.tenure.number()
    }

    /// The era. A leader that finds itself in a later one resigns, so this is the same for the whole tenure.
    pub fn era(&self) -> Era {
        self.present.stamp.era
    }

    /// See [`protocol::history::Stamp::leadership`].
    pub fn leadership(&self) -> u64 {
        self.present.stamp.leadership
    }

    /// The committed voters.
    pub fn voters(&self) -> Vec<Voter> {
        self.tenure.voters().1
    }

    /// Whether this is the only voter, as it is just after `stripeline recover`.
    pub fn is_alone(&self) -> bool {
        self.is_recovered() && self.voters().len() == 1
    }

    /// Whether `stripeline recover` founded this group of voters.
    pub fn is_recovered(&self) -> bool {
        self.present.recovery != Default::default()
    }

    /// Has this voter stopped for good, because it is an old copy of the lone voter of a group that has grown.
    pub(crate) fn stand_down(&self) -> NotLeader {
        tracing::warn!(
            "another voter has a later history than this lone one, which therefore does not serve"
        );
        self.context.outgrown.notify_one();
        NotLeader
    }

    /// Whether every voter answers and has caught up, and none is being replaced.
    pub fn voters_whole(&self) -> bool {
        !self.tenure.is_changing()
            && self.tenure.members().iter().all(|it| it.votes && voters::has_caught_up(it))
    }

    /// How many requests of each kind this process has served.
    pub fn requests(&self) -> BTreeMap<String, u64> {
        self.context.requests()
    }

    /// How many namespace requests this process has served for each uid.
    pub fn requests_by_user(&self) -> BTreeMap<u32, u64> {
        self.context.requests_by_user.lock().clone()
    }

    /// The file system.
    pub fn cluster_id(&self) -> ClusterId {
        self.cluster
    }

    /// This node's address.
    pub fn address(&self) -> &str {
        &self.context.node.address
    }

    /// This node's machine.
    pub fn host(&self) -> &Host {
        &self.context.host
    }

    /// The time by the file system's clock, as this node has it.
    pub fn now(&self) -> protocol::Timestamp {
        self.context.clock.now(self.host())
    }

    /// See [`Context::next_second`].
    pub(crate) fn next_second(&self) -> tokio::time::Instant {
        self.context.next_second()
    }

    /// The cluster key.
    pub fn key(&self) -> &ClusterKey {
        &self.context.key
    }
}
