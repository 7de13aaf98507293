//! A client's lease, and the opens and locks that it holds under it.
//!
//! However many descriptors a client has on a file, it has one hold and one [`File`] for it. So only the first
//! open asks the service, and all descriptors share their measures. Closing never waits.

mod append;
mod atimes;
mod batches;
mod buffer;
mod changes;
mod cut_stores;
mod eviction;
mod flock_probe;
mod gather;
mod grants;
mod handle;
mod inode_leases;
mod job_runs;
mod keepalive;
mod lengthening;
mod lock_table;
mod locks;
mod loss_reports;
mod lost_writes;
mod mount;
mod name_cache;
mod origin;
mod permits;
mod programs;
mod quota;
mod read_cache;
mod regain;
mod set_id;
mod shared_calls;
mod shared_truncates;
mod spare_holds;
mod stream;
mod timeline_log;
mod validity;
mod write_back;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use host::Host;
use parking_lot::Mutex;
use protocol::allocation::WriterReport;
use protocol::namespace::{Declaration, Hold, HoldId, LeaseId, Refusal, Term};
use protocol::{FencingToken, FileId, GroupId};
use tokio::sync::Notify;
use tokio::time::timeout;

pub use append::AppendTurn;
pub use buffer::Buffering;
use buffer::{Buffer, Bypass, Sample};
pub(crate) use changes::Change;
use eviction::Evictions;
pub use eviction::LockHolder;
pub use handle::Handle;
pub use inode_leases::InodeLeases;
use lock_table::Holdings;
pub use lock_table::LockTurn;
pub use name_cache::NameCache;
pub use origin::{Gaps, on_behalf_of, opening};
pub(crate) use permits::Granted;
use permits::{FilePermit, Permits};
pub use programs::Running;
pub use quota::Admitted;
pub(crate) use shared_calls::{SharedCalls, TURNS_IN_DEADLINE};
pub(crate) use shared_truncates::TruncateKey;
use validity::Moment;

use crate::{File, Liveness, MetaLink, PerUser, Result, Servers};

/// What a [`Client`](crate::Client), its handles and its background tasks share.
pub(crate) struct Session {
    host: Host,
    servers: Servers,
    /// Gives up at the deadline.
    meta: MetaLink,
    /// Never gives up.
    patient: MetaLink,
    deadline: Duration,
    state: Mutex<State>,
    /// Wakes everyone when the lease is renewed, lost or replaced, and when a leaving lock makes progress.
    lease_news: Notify,
    /// Raised by a call that cannot go on until the service has vouched for the lease.
    confirmation_due: Notify,
    closes_due: Notify,
    /// Ends the delay with which closes are gathered.
    closes_urgent: Notify,
    claims_due: Notify,
    revocations_due: Notify,
    spares_due: Notify,
    /// Raised when a lock begins to close: see [`doubts`].
    doubts_due: Notify,
    pub releases: OnceLock<flock_probe::AwaitReleases>,
    pub kill_holder: OnceLock<eviction::KillHolder>,
    pub report_jobs: OnceLock<mount::ReportJobs>,
    timelines: Mutex<timeline_log::TimelineLog>,
    pub inode_leases: Arc<InodeLeases>,
    pub name_cache: NameCache,
    writer_turns: SharedCalls<writers::WriterKey, ()>,
    reading_opens: batches::Batches<FileId>,
    /// `None` unless [`crate::Options::read_cache`] is set.
    read_cache: Option<Arc<read_cache::ReadCache>>,
    programs: programs::Programs,
    quotas: quota::Quotas,
    atimes: atimes::Atimes,
    buffer_memory: Arc<buffer::Memory>,
    /// `None` unless [`crate::Options::write_behind`] is set.
    stream_memory: Option<stream::memory::Memory>,
    /// Raised when the request for notices lacks a file on which a permit is wanted.
    notices_due: Notify,
    recall_slots: PerUser,
    /// Held while a report of lost writes is on its way, so that none overtakes another.
    loss_reporter: tokio::sync::Mutex<()>,
    /// See [`Client::watch_callers`](crate::Client::watch_callers).
    pub callers: OnceLock<Liveness>,
}

struct State {
    /// `None` from the news of a lapse until there is a new lease.
    lease: Option<LeaseId>,
    /// The last lease that was lost.
    lapsed: Option<LeaseId>,
    /// The latest leader heard of. Grants by earlier ones are ignored.
    term: Term,
    /// The lease stood at some time after this: see [`certainty`].
    vouched: Moment,
    /// See [`writers`].
    stood_at: FencingToken,
    /// The source of hold ids, descriptors, tickets and serials.
    counter: u64,
    files: BTreeMap<FileId, OpenFile>,
    /// Holds that the service has yet to be told are closed, each with what was written under it.
    closed: Vec<(HoldId, Option<WriterReport>)>,
    /// These are dropped once the service has been told of those.
    close_waiters: Vec<tokio::sync::oneshot::Sender<()>>,
    /// The latest writers to have ended with a report, and how much each wrote.
    ended_writers: std::collections::VecDeque<(HoldId, u64)>,
    /// Files whose claim has shrunk, with nobody waiting to tell the service.
    undeclared: BTreeSet<FileId>,
    /// The buffers of the files that have lost writes, open or closed. Some may have been written again since.
    spoilt: BTreeMap<FileId, Arc<Buffer>>,
    /// How often this client has failed to close a claim on each file, until a `syncfs` has found the file sound.
    lost_claims: BTreeMap<FileId, u64>,
    /// Those about whose losses the service has yet to be asked, with their groups.
    undated: BTreeMap<FileId, Vec<GroupId>>,
    loss_reports: loss_reports::LossReports,
    /// The files that need a [`protocol::namespace::ReportReuse`].
    reuses: BTreeSet<(FileId, protocol::namespace::Reuse)>,
    /// Whether an `fsync` has waited in vain for those two kinds of report.
    are_reports_overdue: bool,
    /// The truncates and changes of times that are under way, each with its bypass if the file has been open meanwhile.
    inode_changes: BTreeMap<(FileId, u64), Option<Bypass>>,
    /// What cancels each merge of mapped pages that may still land: see [`write_back`].
    merges: BTreeMap<HoldId, protocol::namespace::Fence>,
    /// Set when the client shuts down, after which nothing more is buffered.
    is_ending: bool,
    permits: Permits,
    evictions: Evictions,
    gaps: Gaps,
    grants: grants::Grants,
    spares: spare_holds::SpareHolds,
}

struct OpenFile {
    hold: HoldId,
    file: File,
    descriptors: BTreeSet<Descriptor>,
    holdings: Holdings,
    /// Locked while a claim is on its way. It has the last one that a leader took.
    declared: Arc<tokio::sync::Mutex<Option<keepalive::Declared>>>,
    buffer: Arc<Buffer>,
    /// `None` unless the file or this client is buffered.
    permit: Option<FilePermit>,
    /// `None` unless a descriptor is open for writing.
    writer: Option<writers::Writer>,
    has_had_writer: bool,
    /// See [`Handle::is_written_elsewhere`].
    is_written_elsewhere: bool,
    /// See [`protocol::namespace::Contents::may_lack_writes`].
    may_lack_writes: bool,
    /// As its latest open found them: see [`atimes`].
    times: Option<protocol::namespace::Attributes>,
    /// Whether this client has made or truncated it while it has been open.
    has_taken_over: bool,
    last_truncate: Option<shared_truncates::LastTruncate>,
}

/// Names one open of a file on this client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Descriptor(u64);

impl State {
    fn next(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    /// This client's claim on a file as it is now, which supersedes all earlier ones.
    fn claim(&mut self, file: FileId) -> Declaration {
        let serial = self.next();
        let (held, wishes) = self.files.get(&file).map(|open| open.holdings.lists()).unwrap_or_default();
        let closing =
            self.files.get(&file).map(|open| open.holdings.closing.iter().map(|&(_, owner)| owner).collect());
        Declaration { file, serial, held, wishes, closing: closing.unwrap_or_default() }
    }

    fn add_descriptor(&mut self, id: FileId) -> Option<(Descriptor, File, Arc<Buffer>)> {
        let descriptor = Descriptor(self.next());
        let open = self.files.get_mut(&id)?;
        open.descriptors.insert(descriptor);
        Some((descriptor, open.file.clone(), open.buffer.clone()))
    }
}

impl Session {
    /// Takes a lease. It lasts for as long as [`Session::keep`] runs.
    pub async fn begin(servers: &Servers, meta: MetaLink) -> Result<Arc<Self>> {
        let state = State {
            lease: None,
            lapsed: None,
            term: Term::default(),
            vouched: Moment::now(servers),
            stood_at: FencingToken::default(),
            counter: 0,
            files: BTreeMap::new(),
            closed: Vec::new(),
            close_waiters: Vec::new(),
            ended_writers: Default::default(),
            undeclared: BTreeSet::new(),
            spoilt: BTreeMap::new(),
            lost_claims: BTreeMap::new(),
            undated: BTreeMap::new(),
            loss_reports: BTreeMap::new(),
            reuses: BTreeSet::new(),
            are_reports_overdue: false,
            inode_changes: BTreeMap::new(),
            merges: BTreeMap::new(),
            is_ending: false,
            permits: Permits::default(),
            evictions: Evictions::default(),
            gaps: Gaps::new(meta.identity().id()),
            grants: grants::Grants::default(),
            spares: Default::default(),
        };
        let session = Self {
            host: servers.host().clone(),
            servers: servers.clone(),
            patient: meta.with_deadline(None),
            meta,
            deadline: servers.options().deadline,
            state: Mutex::new(state),
            writer_turns: SharedCalls::default(),
            reading_opens: Default::default(),
            lease_news: Notify::new(),
            confirmation_due: Notify::new(),
            closes_due: Notify::new(),
            closes_urgent: Notify::new(),
            claims_due: Notify::new(),
            revocations_due: Notify::new(),
            spares_due: Notify::new(),
            doubts_due: Notify::new(),
            releases: OnceLock::new(),
            kill_holder: OnceLock::new(),
            report_jobs: OnceLock::new(),
            timelines: Mutex::default(),
            inode_leases: Arc::default(),
            name_cache: NameCache::new(servers.host(), servers.options().trusts_clocks),
            read_cache: servers.options().read_cache.map(read_cache::ReadCache::new),
            programs: Default::default(),
            quotas: Default::default(),
            atimes: Default::default(),
            buffer_memory: Arc::default(),
            stream_memory: servers.options().write_behind.map(stream::memory::Memory::new),
            notices_due: Notify::new(),
            recall_slots: PerUser::new(permits::RECALLS_PER_USER_MAX),
            loss_reporter: Default::default(),
            callers: OnceLock::new(),
        };
        session.take_lease(&session.meta).await?;
        Ok(Arc::new(session))
    }

    pub fn callers(&self) -> Liveness {
        self.callers.get().cloned().unwrap_or_default()
    }

    /// The data path of a file that is open here.
    pub fn file(&self, id: FileId) -> Option<File> {
        self.state.lock().files.get(&id).map(|open| open.file.clone())
    }

    /// The same, if it is open for writing.
    pub fn written_file(&self, id: FileId) -> Option<File> {
        self.state.lock().files.get(&id).filter(|open| open.writer.is_some()).map(|open| open.file.clone())
    }

    /// Whether a change to this file would be made under a lock, or under one that has been lost.
    pub fn is_locked(&self, id: FileId) -> bool {
        self.state.lock().files.get(&id).is_some_and(|open| open.holdings.covers_change(None) != Ok(false))
    }

    /// `None` between a lapse and the next lease.
    pub fn current_lease(&self) -> Option<LeaseId> {
        self.state.lock().lease
    }

    /// A hold for an open that is about to be sent.
    pub async fn reserve_hold(&self) -> Result<Reservation<'_>> {
        let lease = self.lease().await?;
        let hold = Hold { lease, id: HoldId(self.state.lock().next()) };
        Ok(Reservation { session: self, hold, in_doubt: true })
    }

    /// Waits if there is none. The keeper is then asking for one, so only the service can be at fault.
    pub async fn lease(&self) -> Result<LeaseId> {
        self.meta.identity().check()?;
        let lease = timeout(link::deadline::shortened(self.deadline), self.until(|state| state.lease)).await;
        Ok(lease.map_err(|_| self.meta.unreachable())?)
    }

    /// Waits for a condition that only news of the lease, or of a leaving lock, can bring about.
    async fn until<T>(&self, mut condition: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let news = self.lease_news.notified();
            if let Some(value) = condition(&mut self.state.lock()) {
                return value;
            }
            news.await;
        }
    }

    async fn in_time<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        Ok(timeout(link::deadline::shortened(self.deadline), wait).await.map_err(|_| Refusal::Lapsed)?)
    }

    fn close_later(&self, state: &mut State, hold: HoldId, written: Option<WriterReport>) {
        state.closed.push((hold, written));
        self.closes_due.notify_one();
    }

    /// Closes a file that has no descriptor left, unless a leaving lock or a buffered write still needs its hold.
    fn close_if_unused(&self, state: &mut State, file: FileId) {
        let Some(open) = state.files.get(&file) else { return };
        if open.descriptors.is_empty() && open.holdings.next_to_leave().is_none() && open.buffer.is_empty() {
            let (hold, written) = (open.hold, open.file.all_written());
            let was_only_read = !open.has_had_writer && open.permit.is_none();
            state.files.remove(&file);
            match state.lease.filter(|_| was_only_read) {
                Some(lease) => self.keep_spare(state, file, Hold { lease, id: hold }),
                None => self.close_later(state, hold, written),
            }
        }
    }

    fn declare_later(&self, state: &mut State, file: FileId) {
        state.undeclared.insert(file);
        self.claims_due.notify_one();
    }
}

/// A hold that the service may have taken, and that no descriptor owns yet. Dropping it closes it.
pub(crate) struct Reservation<'a> {
    session: &'a Session,
    hold: Hold,
    in_doubt: bool,
}

impl Reservation<'_> {
    pub fn hold(&self) -> Hold {
        self.hold
    }

    /// The service refused the open, so there is nothing to close.
    pub fn refused(mut self, refusal: &Refusal) {
        self.in_doubt = false;
        if *refusal == Refusal::Lapsed {
            self.session.note_lapse(self.hold.lease);
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if self.in_doubt {
            self.session.close_later(
                &mut self.session.state.lock(),
                self.hold.id,
                Some(WriterReport::default()),
            );
        }
    }
}
