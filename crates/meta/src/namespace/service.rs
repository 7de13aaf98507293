//! The leader's answers to requests about the namespace.
//!
//! A question costs one linearizable read, a change costs one commit, and a lock costs neither.
//!
//! Users' requests wait in a [`FairQueue`]. So however many one user sends, another's have only a few ahead of them in the log.

mod tools;

use std::sync::Arc;

use bytes::Bytes;
use engine::Tables;
use futures::TryFutureExt;
use host::Task;
use protocol::meta::RequestId;
use protocol::namespace::{
    Answer, AppendTurnId, BeginLease, CacheErrand, Capacity, Credentials, Exchange, Fence, Inode, LeaseError,
    MakeLeased, Move, Moved, Origin, Place, RaiseBar, Recall, Refusal, RenewLease, Request, Retake, Subject,
    Term, WriteBarrier,
};
use protocol::{FileId, Sabotage, sabotaged, wire};
use serde::Serialize;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::announcements::Announcements;
use super::authored::Signature;
use super::cache::Caches;
use super::fencing::Fencing;
use super::inode_leases::InodeLeases;
use super::leases::Leases;
use super::measurer::Measurer;
use super::merges::Merges;
use super::order::Order;
use super::promises::{self, Reviewer};
use super::quota;
use super::recalls::Recalls;
use super::schema::COUNTS;
use super::takeovers::Actor;
use super::trash;
use super::unwritten::Sharing;
use super::usage::{self, Step};
use super::{
    Change, Command, Stake, Stop, answer, attributes, find, holds, ids, limbo, lost_buffers, old_sessions,
    rename, runs, taken_trees, xattr,
};
use crate::cluster::Need;
use crate::fair_queue::FairQueue;
use crate::{Leader, NotLeader, cluster};

/// A client can open this many files however full the voters are, and whatever others hold open.
const ASSURED_HOLDS: usize = 64;

/// Serves the namespace for one term.
pub struct Service {
    leader: Leader,
    cluster: Arc<cluster::Service>,
    leases: Arc<Leases>,
    recalls: Arc<Recalls>,
    inode_leases: Arc<InodeLeases>,
    caches: Arc<Caches>,
    order: Arc<Order>,
    audits: usage::Audits,
    recount_begun: Arc<Notify>,
    _counter: Task<Result<(), NotLeader>>,
    reads: super::atimes::ReadQueue,
    trash: Arc<trash::Evictor>,
    _trash_keeper: Task<Result<(), NotLeader>>,
    surveyor: Arc<quota::Surveyor>,
    in_progress: FairQueue,
    /// How many more changes that can take a file id may be proposed, before a new block is needed.
    ids_left: tokio::sync::Mutex<u64>,
    announcements: Announcements,
    merges: Merges,
    _measurer: Task<Result<(), NotLeader>>,
    _timekeeper: Task<Result<(), NotLeader>>,
    _reviewer: Task<Result<(), NotLeader>>,
}

/// Who has sent a request.
pub struct Asker {
    pub id: RequestId,
    pub caller: Credentials,
    pub origin: Option<Origin>,
    pub arrived: protocol::Timestamp,
}

impl Asker {
    fn signature(&self, has_room: bool) -> Option<Signature> {
        let protocol::namespace::Author { lease, process, gaps, doomed, appends } =
            self.origin.clone()?.author;
        let actor = Actor::new(process, self.arrived);
        Some(Signature { lease, actor, gaps, doomed, has_room, appends: Some(appends) })
    }
}

impl Command {
    /// A change that the service makes by itself.
    pub(super) fn new(leader: &Leader, change: Change) -> Self {
        Self {
            now: leader.now(),
            caller: Credentials::ROOT,
            may_grow: true,
            may_permit: false,
            orders_times: true,
            keeps_sizes: true,
            grows_chunks: true,
            limits_inheritance: true,
            guards_set_id: true,
            recalled: Some(Vec::new()),
            change,
        }
    }
}

async fn keep_time(
    leader: Leader,
    cluster: Arc<cluster::Service>,
    leases: Arc<Leases>,
    recalls: Arc<Recalls>,
    inode_leases: Arc<InodeLeases>,
    caches: Arc<Caches>,
) -> Result<(), NotLeader> {
    futures::try_join!(
        leases.keep_time(),
        async {
            cluster.await_forgotten_opens().await?;
            limbo::keep(&leader).await
        },
        super::replaced::keep(&leader, &cluster),
        super::restored::spread_notes(&leader, &cluster),
        recalls.keep_tidy(),
        inode_leases.keep_tidy(),
        caches.keep_tidy()
    )
    .map(drop)
}

impl Service {
    /// Takes over, once everything that earlier leaders committed has been applied.
    pub fn start(leader: Leader, cluster: Arc<cluster::Service>) -> Result<Arc<Self>, NotLeader> {
        let leases = Arc::new(Leases::new(leader.clone(), cluster.clone())?);
        let recalls = Arc::new(Recalls::new(leader.clone())?);
        let inode_leases = Arc::new(InodeLeases::new(leader.clone())?);
        let caches = Arc::new(Caches::new(leader.clone(), leases.clone(), inode_leases.clone()));
        let measurer =
            Arc::new(Measurer { leader: leader.clone(), cluster: cluster.clone(), caches: caches.clone() });
        let _measurer = leader.host().spawn(measurer.clone().run());
        let _timekeeper = leader.host().spawn(keep_time(
            leader.clone(),
            cluster.clone(),
            leases.clone(),
            recalls.clone(),
            inode_leases.clone(),
            caches.clone(),
        ));
        let recount_begun = Arc::<Notify>::default();
        let _counter =
            leader.host().spawn(usage::keep_counting(leader.clone(), cluster.clone(), recount_begun.clone()));
        let trash = Arc::new(trash::Evictor::new(measurer.clone()));
        let keeper =
            trash::Keeper { leader: leader.clone(), cluster: cluster.clone(), evictor: trash.clone() };
        let _trash_keeper = leader.host().spawn(keeper.run());
        let _reviewer = leader.host().spawn({
            let (leader, cluster) = (leader.clone(), cluster.clone());
            async move { Reviewer { leader: &leader, cluster: &cluster }.run().await }
        });
        Ok(Arc::new(Self {
            order: Arc::new(Order::new(leader.clone())?),
            leader,
            cluster,
            leases,
            recalls,
            inode_leases,
            caches,
            audits: Default::default(),
            recount_begun,
            _counter,
            reads: Default::default(),
            trash,
            _trash_keeper,
            surveyor: quota::Surveyor::new(measurer),
            in_progress: FairQueue::default(),
            ids_left: Default::default(),
            announcements: Default::default(),
            merges: Default::default(),
            _measurer,
            _timekeeper,
            _reviewer,
        }))
    }

    /// Makes the root directory, unless there is one.
    pub async fn format(&self) -> Result<(), NotLeader> {
        self.leader.propose(None, Command::new(&self.leader, Change::Count(Step::Advance(1)))).await?;
        self.leader.propose(None, Command::new(&self.leader, Change::MakeRoot)).await.map(drop)
    }

    /// See [`protocol::cluster::HeartbeatReply::append_turns`].
    pub fn append_turns(&self, files: &[FileId]) -> Vec<(FileId, Option<AppendTurnId>)> {
        self.leases.append_turns(files)
    }

    pub(super) fn leases(&self) -> &Leases {
        &self.leases
    }

    /// Serves a request, and encodes the reply.
    pub async fn handle(self: &Arc<Self>, asker: Asker, request: Request) -> Result<Bytes, NotLeader> {
        let id = asker.id;
        // Thousands of requests are in progress at once, and each future that wraps a large one may hold several copies.
        let serve =
            |request| Box::pin(self.serve(asker, request)).inspect_ok(|reply| self.merges.note_reply(reply));
        let Request::Cached(call) = request else { return serve(request).await };
        let inner = match &call.errand {
            CacheErrand::Serve(encoded) => wire::decode(encoded).ok(),
            CacheErrand::Confirm | CacheErrand::AwaitRecalls => None,
        };
        let inner = inner.map(serve);
        let knows_all_opens = self.cluster.is_sure(cluster::Doubt::Opens)?;
        Ok(wire::encode(&self.caches.serve(id, call, knows_all_opens, inner).await?))
    }

    async fn serve(&self, asker: Asker, request: Request) -> Result<Bytes, NotLeader> {
        let (id, caller) = (asker.id, asker.caller.clone());
        // A process of no known age cannot show that it began together with others.
        let process = asker
            .origin
            .as_ref()
            .map(|it| it.author.process)
            .filter(|it| !it.age.is_zero() || it.job.is_some());
        let actor = process.map(|it| Actor::new(it, asker.arrived));
        // This wait takes none of the user's share, which the awaited change may need.
        if let Some(item) = super::footprint::Item::shown_by(&request) {
            self.order.await_visible(item).await;
        }
        // Root has no limit, because leases, locks and closes are sent as root, and some of those wait for long.
        let _permit = if caller.is_root() { None } else { Some(self.in_progress.acquire(caller.uid).await) };
        let fencing = Fencing {
            announcements: &self.announcements,
            leader: &self.leader,
            cluster: &self.cluster,
            appends: asker.origin.as_ref().is_some_and(|it| it.author.appends),
        };
        let knows_all_opens = self.cluster.is_sure(cluster::Doubt::Opens)?;
        let change = match request {
            Request::Find(call) => {
                return self.ask(|tables| find::find(tables, &call.0, knows_all_opens)).await;
            }
            Request::FindLeased(call) => {
                return Ok(wire::encode(&self.inode_leases.find(call, knows_all_opens).await?));
            }
            Request::Cached(_) => return Ok(wire::encode(&Answer::<()>::Err(Refusal::Invalid))),
            Request::Describe(call) => {
                return self.ask(|tables| find::describe(tables, call.0, knows_all_opens)).await;
            }
            Request::List(call) => return self.ask(|tables| find::list(tables, &call)).await,
            Request::ListInodes(call) => {
                return self.ask(|tables| find::list_inodes(tables, &call.0, knows_all_opens)).await;
            }
            Request::ReadLink(call) => return self.ask(|tables| find::read_link(tables, call.0)).await,
            Request::GetXattr(call) => return self.ask(|tables| xattr::get(tables, &caller, call)).await,
            Request::ListXattrs(call) => return self.ask(|tables| xattr::list(tables, call.0)).await,
            Request::GetUsage(call) => return self.ask(|tables| usage::get(tables, &caller, &call)).await,
            Request::GetPaths(call) => {
                return self.ask(|tables| super::paths::get(tables, &caller, &call)).await;
            }
            Request::ListClaimed(call) => {
                return self.ask(|tables| Ok(super::claimed_moves::list(tables, &call)?)).await;
            }
            Request::CheckUsage(call) => {
                return Ok(wire::encode(&self.audits.advance(&self.leader, &caller, call).await?));
            }
            Request::Recount(_) => Change::Count(Step::Restart),
            Request::StatFs(_) => return Ok(wire::encode(&self.capacity().await?)),
            Request::Allocate(call) => {
                match (Reviewer { leader: &self.leader, cluster: &self.cluster })
                    .prepare(call, &self.trash)
                    .await?
                {
                    Some(proposal) => Change::PromiseOnce(proposal),
                    None => return Ok(wire::encode(&Answer::Ok(()))),
                }
            }
            Request::AwaitCut(call) => {
                return Ok(wire::encode(&self.cluster.await_cut(call.id, call.generation).await?));
            }
            Request::WitnessCut(call) => return Ok(wire::encode(&self.cluster.witness_cut(call).await?)),
            Request::FindUnwitnessedCut(call) => {
                return Ok(wire::encode(&self.cluster.find_unwitnessed_cut(call).await?));
            }
            Request::RaiseBar(mut call) => {
                if let Some(lease) = call.lease.filter(|_| !call.has_fenced && asker.origin.is_some()) {
                    call.has_fenced = fencing.may_truncate_at_once(call.id, lease, actor).await?;
                }
                return Ok(wire::encode(&Box::pin(self.raise_bar(&caller, call)).await?));
            }
            Request::RenewLease(call) => {
                let (renewed, revision) =
                    (Box::pin(self.renew(call)).await?, self.leader.peek(quota::revision)?);
                return Ok(wire::encode(&renewed.map(|(position, recalls)| (position, recalls, revision))));
            }
            Request::ConfirmLease(call) => return Ok(wire::encode(&self.leases.confirm(call.0).await?)),
            Request::CheckRun(call) => {
                return Ok(wire::encode(&self.leader.read(|tables| runs::is_fenced(tables, &call)).await?));
            }
            Request::RegainLocks(call) => return Ok(wire::encode(&self.leases.regain(call).await?)),
            Request::Declare(call) => return Ok(wire::encode(&self.leases.declare(call).await?)),
            Request::AwaitVerdict(call) => return Ok(wire::encode(&self.leases.await_verdict(call).await?)),
            Request::AwaitDoubts(call) => return Ok(wire::encode(&self.leases.await_doubts(call).await?)),
            Request::EndLease(call) => Change::EndLease(call),
            Request::Fence(Fence { file, groups }) => {
                let groups = Vec::from_iter(groups.into_iter().map(|group| (file, group)));
                return Ok(wire::encode(&Box::pin(self.cluster.fence(&groups)).await?));
            }
            Request::DateLoss(call) => return Ok(wire::encode(&self.cluster.date_loss(call).await?)),
            Request::AwaitRecall(call) => {
                self.recalls.finish(call.0).await?;
                return Ok(wire::encode(
                    &self.leader.peek(|tables| lost_buffers::is_doubted(tables, call.0))?,
                ));
            }
            Request::ReportReuse(call) => Change::ReportReuse(call),
            Request::ReportLosses(call) => Change::ReportLosses(call),
            Request::AwaitNotices(call) => {
                return Ok(wire::encode(&self.recalls.await_notices(call, &self.cluster).await?));
            }
            Request::Exchange(call) => return Box::pin(self.exchange(asker, call)).await,
            Request::BeginWriting(call) => {
                let (file, writer) = (call.file, Some(call.writer.lease));
                let commit = self
                    .commit(Asker { caller: Credentials::ROOT, ..asker }, Change::BeginWriting(call.clone()));
                let outcome = Box::pin(fencing.begin_writing(commit, call, actor)).await?;
                self.inode_leases.recall_unwritten(file, writer, false)?;
                return self.inode_leases.await_unwritten(file, writer).await.map(|()| outcome);
            }
            Request::EndAndReport(call) => Change::EndAndReport(call),
            Request::NoteReads(call) => {
                self.reads.note(&self.leader, &self.caches, call).await?;
                return Ok(wire::encode(&Answer::Ok(())));
            }
            Request::SetQuota(call) => Change::SetQuota(call),
            Request::GetQuotas(call) => return self.ask(|tables| quota::get(tables, &caller, call.0)).await,
            Request::ListQuotas(call) => return self.ask(|tables| quota::list(tables, &caller, &call)).await,
            Request::GetHeadroom(call) => return Ok(wire::encode(&self.surveyor.answer(call).await?)),
            Request::EndRuns(call) => {
                return Box::pin(fencing.end_runs(self.commit(asker, Change::EndRuns(call)), call)).await;
            }
            Request::ResumeRuns(call) => Change::ResumeRuns(call),
            Request::Revoke(call) => Change::Revoke(call),
            Request::FenceWriters(call) => return Box::pin(fencing.fence_writers(id, call.0, actor)).await,
            Request::ResumeWriting(call) => {
                // As for a retake, the client cannot renew the lease yet.
                self.leases.prolong(call.lease).await?;
                Change::ResumeWriting(call)
            }
            Request::SetUnderLock(call) => Change::SetUnderLock(call),
            Request::PlanOrphan(call) => {
                return self.ask(|tables| super::salvage::plan(tables, &caller, &call)).await;
            }
            Request::BeginRecode(call) => return Box::pin(self.begin_recode(asker, call.0)).await,
            Request::DeclareEmpty(call) => return Box::pin(self.declare_empty(asker, call.0)).await,
            Request::FinishRecode(call) => Change::ReplaceWithCopy(call),
            Request::LinkOrphan(call) => return Box::pin(self.link_orphan(asker, call)).await,
            Request::UnlinkDeleted(call) => Change::UnlinkBuried(call),
            Request::ReleaseTrash(_) => Change::ReleaseTrash,
            Request::ConcludeCheck(call) => {
                return Ok(wire::encode(&Box::pin(self.conclude_check(&caller, call)).await?));
            }
            Request::Make(call) => Change::Make(call),
            Request::Create(mut call) => {
                if call.intent.is_writer
                    && !call.options.exclusive
                    && !call.options.truncate
                    && let Some(file) =
                        self.leader.peek(|tables| super::entries::id_at(tables, &call.place))?
                {
                    call.intent.is_writer = fencing.may_write_at_once(file, call.hold.lease, actor).await?;
                }
                Change::Create(call)
            }
            Request::AddLink(call) => {
                let is_claimed = |tables: &Tables| {
                    super::claimed_moves::may_be_open(tables, call.link.id, call.flushed_under)
                };
                match !call.has_closed_claims && self.leader.peek(is_claimed)? {
                    true => Change::Claimed(call.link.id),
                    false => Change::Link(call.link),
                }
            }
            Request::AnnounceWriteBehind(_) if self.leader.read(super::claims::is_in_use).await? => {
                return Ok(wire::encode(&Answer::Ok(())));
            }
            Request::ReportLostClaims(call) => Change::ReportLostClaims(call.0),
            Request::AnnounceWriteBehind(_) => Change::AnnounceWriteBehind,
            Request::Unlink(call) => Change::Unlink(call),
            Request::RemoveDirectory(call) => Change::RemoveDirectory(call),
            Request::Move(call) => return Ok(wire::encode(&Box::pin(self.rename(asker, call)).await?)),
            Request::MakeLeased(call) => return Box::pin(self.make_leased(asker, call)).await,
            Request::AwaitAcknowledgements(call) => {
                return Ok(wire::encode(&self.inode_leases.await_acknowledgements(call).await?));
            }
            Request::AwaitTurn(call) => return Ok(wire::encode(&self.inode_leases.await_turn(call).await?)),
            Request::ExcludeWriters(call) => return Box::pin(fencing.exclude_writers(id, call)).await,
            Request::Run(call) if call.is_writer && self.merges.must_make_way(call.file) => {
                return Ok(wire::encode(&Answer::<()>::Err(Refusal::TextBusy)));
            }
            Request::Run(call) if call.is_writer => Change::Run(call),
            Request::Run(call) => {
                Box::pin(fencing.fence_for_program(call.file)).await?;
                Change::StartProgram(call)
            }
            Request::OpenLockFile(call) => Change::OpenLockFile(call),
            Request::SetAttributes(call) => Change::SetAttributes(call),
            Request::SetStriping(call) => Change::SetStriping(call),
            Request::SetImmutable(call) => Change::SetImmutable(call),
            Request::GetTrash(call) => return self.ask(|tables| trash::get(tables, &call)).await,
            Request::ListTrash(call) => return self.ask(|tables| trash::list(tables, &caller, call)).await,
            Request::FindTrash(call) => return self.ask(|tables| trash::find(tables, &caller, &call)).await,
            Request::ShrinkTrash(call) => {
                return Ok(wire::encode(&Answer::Ok(self.trash.shrink(call).await?)));
            }
            Request::SetTrash(call) => Change::Trash(trash::Change::Set(call)),
            Request::DiscardTrash(call) => Change::Trash(trash::Change::Discard(call)),
            Request::RestoreTrash(call) => return Box::pin(self.restore_trash(asker, call)).await,
            Request::SetXattr(call) => Change::SetXattr(call),
            Request::RemoveXattr(call) => Change::RemoveXattr(call),
            Request::SetAcl(call) => Change::SetAcl(call),
            Request::Open(mut call) => {
                if call.intent.is_writer && !call.truncate {
                    call.intent.is_writer =
                        fencing.may_write_at_once(call.id, call.hold.lease, actor).await?;
                }
                Change::Open(call)
            }
            Request::CloseAndReport(call) => Change::CloseAndReport(call),
            Request::BeginLease(call) => Change::BeginLease(call),
            Request::Retake(call) => {
                // The client cannot renew the lease before its last page.
                if !self.leases.prolong(call.lease).await? {
                    return Ok(wire::encode(&Answer::<()>::Err(Refusal::Lapsed)));
                }
                Change::Retake(call)
            }
        };
        self.commit(asker, change).await
    }

    /// Renews a lease. The reply comes early if it has recalls to carry, or the client is waiting to report more.
    async fn renew(
        &self,
        mut call: RenewLease,
    ) -> Result<Result<(protocol::FencingToken, Vec<Recall>), LeaseError>, NotLeader> {
        let (lease, report) = (call.lease, std::mem::take(&mut call.report));
        if call.term != Term(self.leader.term()) {
            return Ok(self.leases.renew(call).await?.map(|position| (position, Vec::new())));
        }
        self.inode_leases.note_report(lease, &report)?;
        let roll_call = self.announcements.listen(lease, call.stood_at);
        let early = async {
            if !report.is_urgent() {
                tokio::select! {
                    biased;
                    () = self.inode_leases.await_recall(lease, report.heard) => {}
                    () = roll_call => {}
                }
            }
            self.leases.confirm(lease).await.map(|stands| stands.ok_or(LeaseError::Lapsed))
        };
        let renewed = tokio::select! {
            biased;
            renewed = self.leases.renew(call) => renewed?,
            renewed = early => renewed?,
        };
        Ok(renewed.map(|position| (position, self.inode_leases.recalls_after(lease, report.heard))))
    }

    async fn make_leased(&self, asker: Asker, call: MakeLeased) -> Result<Bytes, NotLeader> {
        let (MakeLeased(make, holder), place) = (call.clone(), call.0.place);
        let outcome = self.commit(asker, Change::Make(make)).await?;
        if let Ok(Answer::<Inode>::Ok(made)) = wire::decode(&outcome) {
            self.inode_leases.claim(holder, made.attributes.id, Some(&place))?;
        }
        Ok(outcome)
    }

    async fn rename(&self, asker: Asker, call: Move) -> Result<Answer<Moved>, NotLeader> {
        let Move { rename, mover, has_turn, closed_claims, flushed_under } = call;
        if let Err(refusal) = Box::pin(self.surveyor.prepare_trees(&rename)).await? {
            return Ok(Err(refusal));
        }
        let directories =
            self.leader.peek(|tables| answer(rename::directories(tables, &rename)))?.unwrap_or_default();
        let subjects = directories.iter().map(|&(directory, _)| Subject::Place(directory)).collect();
        let admission = self.inode_leases.admit(subjects, mover, has_turn);
        let claimed = self.leader.peek(|tables| {
            super::claimed_moves::first_in_rename(tables, &rename, flushed_under, &closed_claims)
        })?;
        // A refusal is committed too, so that the repetition of a move that has succeeded gets its first answer.
        let change = match claimed {
            Some(file) => Change::Claimed(file),
            None => admission.as_ref().map_or(Change::Recalling, |it| Change::Move(rename, it.rank)),
        };
        let (leases, (reply, replied)) = (self.inode_leases.clone(), oneshot::channel());
        let recall = move |outcome: &Bytes| {
            let moved: Answer<(Vec<(FileId, Place)>, _)> =
                wire::decode(outcome).unwrap_or(Err(Refusal::Invalid));
            let moved = moved.map(|(directories, rank)| Moved {
                wait: leases.recall_moved(&directories, mover, rank),
                directories,
            });
            drop(admission);
            let _caller_is_gone = reply.send(moved);
        };
        Box::pin(self.commit_then(asker, change, recall)).await?;
        replied.await.map_err(|_| NotLeader)
    }

    /// A file's first cut, and each that lies beyond the last, leaves a row on every member. A member cannot refuse a cut
    /// that is committed, so this is where full servers stop those that free nothing.
    async fn raise_bar(
        &self,
        sender: &Credentials,
        call: RaiseBar,
    ) -> Result<Answer<Option<WriteBarrier>>, NotLeader> {
        if !sender.is_root() {
            return Ok(Err(Refusal::NotPermitted));
        }
        let asked = Instant::now();
        let groups = match self.leader.read(|tables| answer(attributes::check_bar(tables, &call))).await? {
            Ok(groups) => groups,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let round_trip = asked.elapsed();
        let adds_no_row =
            self.leader.peek(|tables| cluster::replaces_last_cut(tables, call.id, call.size))?;
        if !adds_no_row && !self.cluster.admit_truncate(&call, &groups).await? {
            // The client asks again while the trash gives way.
            return Ok(if self.trash.await_eviction().await? { Ok(None) } else { Err(Refusal::ServersFull) });
        }
        self.cluster.raise_bar(&call, &groups, round_trip).await.map(Ok)
    }

    /// The reply waits for the file's truncate, because the holder of an exclusive permit believes that it knows the size.
    async fn exchange(&self, asker: Asker, call: Exchange) -> Result<Bytes, NotLeader> {
        let (file, wants_permit) = (call.file, call.usage.wanted.is_some());
        let outcome = self.commit(asker, Change::Exchange(call)).await?;
        match wants_permit {
            true => self.cluster.await_truncate(file).await?,
            false => self.cluster.await_cuts(file).await?,
        }
        Ok(outcome)
    }

    /// What others are owed once a change is committed: see [`crate::duties`].
    fn duty_after(&self, change: &Change) -> Box<dyn FnOnce() + Send> {
        let recalls = self.recalls.clone();
        match change {
            Change::EndLease(call) => {
                let (leases, inode_leases, lease) = (self.leases.clone(), self.inode_leases.clone(), call.0);
                let caches = self.caches.clone();
                Box::new(move || {
                    caches.forget(lease);
                    leases.forget(lease);
                    inode_leases.forget(lease);
                })
            }
            Change::ResumeWriting(call) => {
                let (leases, lease) = (self.inode_leases.clone(), call.lease);
                let files = Vec::from_iter(call.writers.iter().map(|&(_, file)| file));
                // It fails only if this node no longer leads.
                Box::new(move || {
                    _ = files.iter().try_for_each(|&file| leases.recall_unwritten(file, Some(lease), false));
                })
            }
            Change::CloseAndReport(_) | Change::Exchange(_) => Box::new(move || recalls.wake_waiters()),
            Change::Count(_) => {
                let begun = self.recount_begun.clone();
                Box::new(move || begun.notify_one())
            }
            // A client whose lease had lapsed takes its holds again. Permits may have been granted in its absence.
            Change::BeginLease(BeginLease { holds, .. }) | Change::Retake(Retake { holds, .. }) => {
                let files = Vec::from_iter(holds.iter().map(|&(_, file)| file));
                // It fails only if this node no longer leads, and the next leader starts every recall.
                Box::new(move || _ = recalls.start(files))
            }
            // Otherwise the file's writes would wait longer, and readers would see it change long after the caller died.
            _ => {
                let (cluster, file) = (self.cluster.clone(), change.truncated_file());
                Box::new(move || file.into_iter().for_each(|file| cluster.hasten_cut(file)))
            }
        }
    }

    async fn ask<T: Serialize + Send>(
        &self,
        question: impl FnOnce(&Tables) -> Result<T, Stop> + Send,
    ) -> Result<Bytes, NotLeader> {
        Ok(wire::encode(&self.leader.read(|tables| answer(question(tables))).await?))
    }

    async fn commit(&self, asker: Asker, change: Change) -> Result<Bytes, NotLeader> {
        let Some(sharing) = Sharing::of(&change) else {
            return Box::pin(self.commit_then(asker, change, |_| ())).await;
        };
        let (leases, (tell, told)) = (self.inode_leases.clone(), oneshot::channel());
        let recall = move |outcome: &Bytes| _ = tell.send(sharing.recall(&leases, outcome));
        let outcome = Box::pin(self.commit_then(asker, change, recall)).await?;
        if let Some((file, writer)) = told.await.map_err(|_| NotLeader)?? {
            self.inode_leases.await_unwritten(file, writer).await?;
        }
        Ok(outcome)
    }

    /// The same, with one more duty.
    async fn commit_then(
        &self,
        asker: Asker,
        change: Change,
        then: impl FnOnce(&Bytes) + Send + 'static,
    ) -> Result<Bytes, NotLeader> {
        super::rules::ensure_adopted(&self.leader).await?;
        self.surveyor.prepare(&change).await?;
        if change.can_take_an_id() {
            self.provide_an_id().await?;
        }
        if change.opener().is_some() && !change.only_opens_to_read() {
            self.cluster.await_first_reports().await?;
        }
        let must_ask = change.can_grow() && !sabotaged(Sabotage::GrowWithoutRoom);
        let admit = |need| self.trash.admit(wire::encode(&change).len(), need);
        let mut grant = if must_ask { admit(Need::Refusable).await? } else { None };
        let may_grow = !must_ask || grant.is_some();
        let mut may_open = true;
        if let Some(lease) = change.opener().filter(|_| grant.is_none())
            && self.leader.peek(|tables| holds::has_holds(tables, lease, ASSURED_HOLDS))?
        {
            grant = admit(Need::Passing).await?;
            may_open = grant.is_some();
        }
        let change = match (may_open, may_grow) {
            (false, _) => Change::NoSpace,
            (true, false) => change.without_room(),
            (true, true) => change,
        };
        let (mut ticket, may_be_late) = self.order.admit(&change, asker.origin.as_ref()).await?;
        if may_be_late && ticket.must_hide() {
            ticket.hide(Box::pin(self.caches.expect(asker.id, &change)).await?);
        }
        let (signature, Asker { id, caller, origin, .. }) =
            (asker.signature(self.cluster.have_voters_room()), asker);
        let change = match (&change, &signature) {
            _ if may_be_late => Change::Raced,
            (_, Some(author))
                if !author.gaps.is_empty()
                    && self
                        .leader
                        .peek(|tables| old_sessions::may_undo_takeover(tables, &change, &author.gaps))? =>
            {
                Change::TakenOver
            }
            (Change::Move(call, _), Some(author))
                if taken_trees::would_move_any(&self.leader, call, author).await? =>
            {
                Change::TakenOver
            }
            _ => change,
        };
        let ends_runs = match &signature {
            Some(author) if author.actor.is_in_job() => {
                self.leader.peek(|tables| super::runs::would_end_any(tables, author.actor))?
            }
            _ => false,
        };
        let (can_open, stake) = (change.can_open(), change.stake_test());
        let may_permit = self.cluster.is_sure(cluster::Doubt::Opens)?;
        let duty = self.duty_after(&change);
        let mut command = Command { caller, may_grow, may_permit, ..Command::new(&self.leader, change) };
        command.now = ticket.backdated_to().unwrap_or(command.now);
        let duties = move |outcome: &Bytes| {
            ticket.conclude(outcome, origin.as_ref());
            duty();
            then(outcome);
        };
        let outcome = self.caches.propose_signed(Some(id), command, signature, duties).await?;
        drop(grant);
        if ends_runs {
            Box::pin(old_sessions::reveal(&self.leader, &self.cluster)).await?;
        }
        if can_open {
            // Of a forgotten open and a later one, either may have the permit.
            match stake(&outcome) {
                Stake::Nothing => {}
                Stake::Hold => self.cluster.reveal_opens().await?,
                Stake::Permit => self.cluster.testify(cluster::Quorum::Most, "opens").await?,
            }
            self.cluster.until_sure().await?;
        }
        Ok(outcome)
    }

    /// Sees to it that the block in use has an id for one more change.
    async fn provide_an_id(&self) -> Result<(), NotLeader> {
        let mut left = self.ids_left.lock().await;
        if *left == 0 || self.leader.peek(|tables| answer(ids::next_file(tables)))?.is_err() {
            let propose = |change| self.leader.propose(None, Command::new(&self.leader, change));
            let reserved = propose(Change::ReserveIds(self.leader.host().random())).await?;
            // If no block is free, the change is refused.
            let Ok(Answer::Ok(first)) = wire::decode(&reserved) else { return Ok(()) };
            self.cluster.testify(cluster::Quorum::Most, "new files").await?;
            self.cluster.until_sure().await?;
            propose(Change::UseIds(first)).await?;
            // The other half is for the changes that were counted against the last block, and are still on their way.
            *left = ids::BLOCK / 2;
        }
        *left -= 1;
        Ok(())
    }

    async fn capacity(&self) -> Result<Capacity, NotLeader> {
        let cluster::Capacity { total, unused, free } = self.cluster.capacity().await?;
        let counts = self.leader.peek(|tables| tables.get(COUNTS, &()))?.unwrap_or_default();
        let promised = self.leader.peek(promises::total)?;
        let [unused, free] = [unused, free].map(|bytes| bytes.saturating_sub(promised));
        Ok(Capacity { total, unused, free, files: counts.live_inodes })
    }
}
