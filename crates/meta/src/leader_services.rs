//! The services that run while this node leads, and the leader's own workers: to finish a format, to keep the
//! right voters, and to say who they are.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join};
use protocol::history::Stamp;
use protocol::meta::{Format, Request, RequestId, ServiceRequest};
use protocol::namespace::{CacheErrand, Cached};
use protocol::status::Status;
use protocol::{ClientId, wire};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep};

use crate::backup::{Schedule, Views};
use crate::bootstrap::format;
use crate::bootstrap::format::Charter;
use crate::context::Context;
use crate::rollback::history;
use crate::rollback::witnesses::Witnesses;
use crate::voters::{MemberState, Volunteers, VoterReconciler, yield_when_unreachable};
use crate::{Leader, NotLeader, cluster, namespace};

/// How often the leader greets the servers that are silent.
const SUMMONS: Duration = Duration::from_secs(5);

/// How long the lone voter that `stripeline recover` made waits for others before it serves the namespace. They
/// join only once it has waited out the old leader's lease.
const LONE_VOTER_WAIT: Duration = protocol::serving::FORCE_WAIT.saturating_add(Duration::from_secs(10));

/// A request that has taken this long is confirmed with the storage servers again, before it is answered.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// Ordinary users, on however many mounts, have the roll called no more often than this.
const SUMMARY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct LeaderServices {
    pub leader: Leader,
    pub mounts: Arc<namespace::Mounts>,
    context: Arc<Context>,
    cluster: Arc<cluster::Service>,
    witnesses: Witnesses,
    /// Started once the storage servers have shown that this history may serve.
    namespace: SetOnce<Arc<namespace::Service>>,
    volunteers: Arc<Volunteers>,
    formatted: watch::Sender<bool>,
    views: Views,
    backups: Schedule,
    summaries: link::Paced<Result<Bytes, NotLeader>>,
    opened: Instant,
    /// Whether the whip has made a round since most storage servers were heard.
    has_canvassed: AtomicBool,
}

impl LeaderServices {
    pub fn open(
        leader: Leader,
        context: Arc<Context>,
        tuning: cluster::Tuning,
        charter: &Charter,
    ) -> Result<Self, NotLeader> {
        let cluster = cluster::Service::start(leader.clone(), tuning)?;
        let witnesses = Witnesses::new(leader.clone(), context.clone(), cluster.clone());
        let formatted = watch::Sender::new(charter.finished);
        Ok(Self {
            mounts: namespace::Mounts::new(leader.clone(), cluster.clone())?,
            leader,
            context,
            cluster,
            witnesses,
            namespace: SetOnce::new(),
            volunteers: Arc::default(),
            views: Views::default(),
            backups: Schedule::default(),
            summaries: link::Paced::new(SUMMARY_INTERVAL),
            opened: Instant::now(),
            has_canvassed: AtomicBool::new(false),
            formatted,
        })
    }

    pub fn is_formatted(&self) -> bool {
        *self.formatted.borrow()
    }

    /// Begins an era, and so ends this tenure, if a client was told something in this one that the service has forgotten.
    /// The storage servers' stamps are up to a second old, and do not show such a restore.
    pub async fn check(&self, seen: Option<Stamp>) -> Result<(), NotLeader> {
        match seen.filter(|seen| seen.era == self.leader.era()) {
            Some(seen) if !self.leader.peek(|tables| history::covers(tables, seen))? => {
                self.cluster.show_stamp(seen).await?;
                Err(NotLeader)
            }
            _ => Ok(()),
        }
    }

    /// Serves one request, and encodes the reply.
    pub async fn serve(&self, id: RequestId, request: Request) -> Result<Bytes, NotLeader> {
        match request {
            Request::Service(ServiceRequest::Volunteer(volunteer)) => {
                self.leader.note_metadata_build(&volunteer);
                self.volunteers.note(volunteer.address);
                Ok(wire::encode(&()))
            }
            Request::Service(ServiceRequest::Counters(_)) => Ok(wire::encode(&self.leader.requests())),
            Request::Service(ServiceRequest::CountersByUser(_)) => {
                Ok(wire::encode(&self.leader.requests_by_user()))
            }
            Request::Service(ServiceRequest::BeginBackup(_)) => {
                Ok(wire::encode(&self.views.open(&self.leader, false).await?))
            }
            Request::Service(ServiceRequest::RenewBackup(_)) => {
                Ok(wire::encode(&self.views.open_unasked(&self.leader).await?))
            }
            Request::Service(ServiceRequest::ReadLog(request)) => {
                Ok(wire::encode(&crate::backup::read_log(&self.leader, request.0)?))
            }
            Request::Service(ServiceRequest::ReadBackup(request)) => {
                Ok(wire::encode(&self.views.read(&self.leader, request).await))
            }
            Request::Service(ServiceRequest::BackupKept(kept)) => {
                self.backups.note(kept);
                Ok(wire::encode(&()))
            }
            Request::Service(ServiceRequest::Introduce(call)) => {
                Ok(wire::encode(&self.mounts.introduce(ClientId(id.client), call).await?))
            }
            Request::Service(ServiceRequest::ListMounts(_)) => {
                Ok(wire::encode(&self.mounts.list(self.namespace.wait().await).await?))
            }
            Request::Service(ServiceRequest::ListJobs(_)) => Ok(wire::encode(&self.mounts.jobs())),
            Request::Service(ServiceRequest::ListCheckpoints(query)) => {
                self.count("ListCheckpoints");
                Ok(wire::encode(&Box::pin(self.mounts.checkpoints(query)).await?))
            }
            Request::Service(ServiceRequest::Evict(call)) => {
                self.namespace.wait().await;
                self.witnesses.confirm().await?;
                Ok(wire::encode(&self.mounts.evict(call.0).await?))
            }
            Request::Service(ServiceRequest::AcknowledgeEviction(_)) => {
                Ok(wire::encode(&self.mounts.note_stopped(ClientId(id.client), self.namespace.wait().await)?))
            }
            Request::Service(ServiceRequest::ReportDeath(call)) => {
                Ok(wire::encode(&self.mounts.note_dead(call.0, self.namespace.wait().await).await?))
            }
            Request::Service(ServiceRequest::GetSummary(_)) => {
                self.count("GetSummary");
                Box::pin(self.summaries.get(self.summary())).await
            }
            Request::Cluster(protocol::cluster::Request::GetStatus(_)) => {
                self.count("GetStatus");
                Ok(wire::encode(&Box::pin(self.status()).await?))
            }
            Request::Cluster(protocol::cluster::Request::Heartbeat(mut report)) => {
                self.count("Heartbeat");
                let files = std::mem::take(&mut report.compacting);
                let from = report.revocations_from;
                let mut orders = self.cluster.heartbeat(report).await?;
                if let Some(orders) = &mut orders {
                    orders.revocations = self.leader.peek(|tables| namespace::revocations(tables, from))?;
                }
                if let Some((orders, namespace)) = orders.as_mut().zip(self.namespace.get()) {
                    orders.append_turns = namespace.append_turns(&files);
                }
                Ok(wire::encode(&orders))
            }
            Request::Cluster(request) => {
                self.count(request.name());
                Box::pin(self.cluster.handle(id, request)).await
            }
            Request::Namespace(caller, mut request, origin) => {
                if let protocol::namespace::Request::RenewLease(call) = &mut request
                    && let Some(mut report) = call.mount.take()
                {
                    // The mount will send them from its oldest, once it has heard of this leader.
                    if call.term.0 != self.leader.term() {
                        report.timelines.clear();
                    }
                    self.mounts.note_report(ClientId(id.client), report);
                }
                self.count(request.counted_name());
                self.context.count_user(caller.uid);
                let asker = namespace::Asker { id, caller, origin, arrived: self.leader.now() };
                if !self.is_formatted() {
                    drop(self.formatted.subscribe().wait_for(|formatted| *formatted).await);
                }
                self.await_fellow_voters().await;
                let namespace = self.namespace.wait().await;
                // Its answer tells the client nothing, so it does not matter which history gives it.
                if matches!(request, protocol::namespace::Request::CloseAndReport(_)) {
                    return Box::pin(namespace.handle(asker, request)).await;
                }
                let began = Instant::now();
                let only_confirms = matches!(
                    request,
                    protocol::namespace::Request::Cached(Cached { errand: CacheErrand::Confirm, .. })
                );
                let confirmation = match only_confirms {
                    true => self.witnesses.confirm_with_voters().left_future(),
                    false => self.witnesses.confirm().right_future(),
                };
                let (reply, ()) = Box::pin(try_join(namespace.handle(asker, request), confirmation)).await?;
                self.witnesses.outgrow().await?;
                // A lock may be granted long after it was asked for. A cache's confirmation speaks only of the time when
                // it was sent, however long it has taken.
                if began.elapsed() > LONG_WAIT && !only_confirms {
                    self.witnesses.confirm().await?;
                }
                Ok(reply)
            }
        }
    }

    async fn status(&self) -> Result<Status, NotLeader> {
        let mut status = self.cluster.status().await?;
        self.witnesses.explain(&mut status)?;
        Ok(Status { backup: self.backups.status(&self.leader)?, ..status })
    }

    async fn summary(&self) -> Result<Bytes, NotLeader> {
        let (status, (clients, users, requests)) = (self.status().await?, Default::default());
        let history = Vec::from_iter(status.history.last().copied());
        Ok(wire::encode(&Status { clients, users, requests, history, ..status }))
    }

    /// A change that a lone voter acknowledges is on one disk. But with too few nodes left for a full set of voters, the
    /// files must still be within reach, and `status` then says that the service is degraded.
    ///
    /// It never serves before it has asked the storage servers for their voters, because it may be an old copy of a voter whose
    /// group has grown since. Only the other nodes can tell it so.
    async fn await_fellow_voters(&self) {
        let may_serve_alone = || {
            self.opened.elapsed() >= LONE_VOTER_WAIT
                && self.cluster.has_a_server_up()
                && self.has_canvassed.load(SeqCst)
        };
        while self.leader.is_alone() && !may_serve_alone() {
            sleep(LONE_VOTER_WAIT / 100).await;
        }
    }

    async fn keep_names(&self) -> Result<Infallible, NotLeader> {
        self.witnesses.establish().await?;
        self.witnesses.confirm().await?;
        let namespace = namespace::Service::start(self.leader.clone(), self.cluster.clone())?;
        assert!(self.namespace.set(namespace).is_ok(), "the namespace is started once in a tenure");
        self.witnesses.resign_when_stalled().await
    }

    async fn keep_backups(&self) -> Result<Infallible, NotLeader> {
        drop(self.formatted.subscribe().wait_for(|formatted| *formatted).await);
        self.backups.run(&self.leader, &self.views, || self.cluster.candidates()).await
    }

    fn count(&self, kind: &'static str) {
        *self.context.requests.lock().entry(kind).or_default() += 1;
    }

    /// Does the leader's workers until the tenure ends.
    pub async fn work(&self, format: Format) -> Result<Infallible, NotLeader> {
        tokio::select! {
            biased;
            () = self.cluster.run() => Err(NotLeader),
            deposed = self.keep_names() => deposed,
            deposed = self.keep_voters(format) => deposed,
            deposed = self.keep_backups() => deposed,
            deposed = async { self.mounts.run(self.namespace.wait().await).await } => deposed,
            never = self.summon() => Ok(never),
            never = yield_when_unreachable(&self.leader, &self.cluster) => Ok(never),
        }
    }

    /// Each part is harmless to repeat, for a new leader starts from the top.
    async fn lay_foundations(&self, format: Format) -> Result<(), NotLeader> {
        while let Err(reason) = self.cluster.format(format.servers as usize, format.code).await? {
            tracing::warn!("cannot make the groups yet: {reason}");
            sleep(Duration::from_secs(1)).await;
        }
        self.namespace.wait().await.format().await
    }

    async fn keep_voters(&self, format: Format) -> Result<Infallible, NotLeader> {
        if !self.is_formatted() {
            self.lay_foundations(format).await?;
        }
        let mut whip = VoterReconciler::new(self.leader.clone(), self.volunteers.clone());
        // Once it has other voters, an old copy of the lone one can no longer be told from its successors.
        if self.leader.is_alone() {
            self.namespace.wait().await;
        }
        loop {
            let right = whip.step(self.cluster.candidates()).await?;
            self.has_canvassed.store(true, SeqCst);
            self.context.link.adopt(self.leader.directory());
            if right && !self.is_formatted() {
                self.leader.propose(None, format::Command::Finish).await?;
                tracing::info!(cluster = %self.leader.cluster_id(), "the file system is formatted");
                self.formatted.send_replace(true);
            }
            VoterReconciler::rest(right && self.is_formatted()).await;
        }
    }

    /// A silent server may be running, with a new or an old disk, and know of no voter that is left.
    async fn summon(&self) -> Infallible {
        loop {
            sleep(SUMMONS).await;
            let candidates = self.cluster.candidates();
            let silent =
                candidates.iter().filter(|it| it.standing != MemberState::Up && !it.address.is_empty());
            join_all(silent.map(|it| self.leader.ask(&it.address, self.context.greeting()))).await;
        }
    }
}
