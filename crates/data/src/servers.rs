//! The storage servers and groups that this process knows, shared by all its files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use layout::Code;
use parking_lot::{Mutex, RwLock};
use protocol::cluster::FetchGroups;
use protocol::history::Era;
use protocol::quorum::{read_quorum, unsure_read_quorum};
use protocol::store::{Learn, Priority, Refusal, Request};
use protocol::wire::Call;
use protocol::{FileId, Generation, Group, GroupId, Seat, Seats, ServerId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use transport::{Credential, Link, Relays, Service};

use crate::dispatch::{Dispatcher, Placement};
use crate::exposure::Exposure;
use crate::flight::Tails;
use crate::read_ahead::Memory;
use crate::stalls::Stalls;
use crate::{Error, Result, Watcher};
use link::deadline::timeout_awake;
use link::health::{Reading, Threshold};
use link::peer::{Lull, Peer, RpcError};
use link::{CapCache, Identity, MetaLink};

/// Ask others once a read has taken this many times the usual.
const HEDGE_FACTOR: u32 = 3;
const LEAST_HEDGE: Duration = Duration::from_millis(50);
/// Background reads queue behind clients, so they are slow for good reason.
const BACKGROUND_HEDGE: Duration = Duration::from_secs(2);
/// How long [`Servers::drain`] waits, first for fragments and then for marks.
const DRAIN: Duration = Duration::from_secs(1);
/// How long [`Servers::connect_all`] waits.
const CONNECT_WAIT: Duration = Duration::from_millis(500);
const CONSULTATION: Duration = Duration::from_secs(5);
/// The pause between two consultations. Under overload every round of every mount wants one, and the leader gets them all.
const CONSULTATION_PAUSE: Duration = Duration::from_secs(1);
/// The shortest deadline that leaves a call the usual times to find that its group has moved on.
const AMPLE_DEADLINE: Duration = Duration::from_secs(10);
const GROUPS_PER_FETCH: u32 = 256;

/// How a client behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call waits for enough servers before it fails.
    pub deadline: Duration,
    /// The bytes that may still be on their way to one server after their writes have returned.
    pub trailing_budget: usize,
    /// Whether its traffic queues behind that of applications.
    pub priority: Priority,
    /// A `stat` of a file in more groups than this goes through proxies: fewer messages, but more in a row.
    pub proxy_above: usize,
    /// Whether to buffer writes to all files, and not only to those that were made in a buffered directory.
    pub buffered: bool,
    /// The memory for sequential writes that return before they are stored, under [claims](protocol::claim). With `None`, every
    /// write is on the servers when it returns.
    ///
    /// It spares a stream the wait for each call, and sends it in large records. A mount sets it unless it is `--synchronous`.
    /// See `journal/write-behind.md`.
    pub write_behind: Option<usize>,
    /// Read-ahead begins once a descriptor has read this many bytes in sequence. `None` switches it off.
    pub read_ahead_after: Option<u64>,
    /// The most bytes that it holds ahead of all its readers together.
    pub read_ahead_memory: usize,
    /// The memory in which a mount keeps the bytes that it has read of files that nobody writes. With `None` it keeps only read-ahead.
    ///
    /// It spares the servers every repeated read, and turns small reads in any order into a few large ones. A mount sets it unless
    /// it has `--no-read-cache`. See `journal/read-cache.md`.
    pub read_cache: Option<usize>,
    /// Whether this machine is never frozen with its clocks stopped, as a virtual machine can be. Only then may a read be
    /// answered from read-ahead or from the write buffer without a word from any server.
    pub trusts_clocks: bool,
    /// Whether every change, and every open for writing, is refused.
    pub read_only: bool,
    /// Where it is mounted, if it is a mount. Only a mount is listed, and can be evicted.
    pub mount: Option<protocol::mounts::MountName>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(300),
            trailing_budget: 4 << 20,
            priority: Priority::Client,
            proxy_above: 64,
            buffered: false,
            write_behind: None,
            read_ahead_after: Some(64 << 10),
            read_ahead_memory: crate::ReadAhead::MEMORY_MIN,
            read_cache: None,
            trusts_clocks: false,
            read_only: false,
            mount: None,
        }
    }
}

/// A cheap handle on the links to the storage servers.
#[derive(Clone)]
pub struct Servers(Arc<Shared>);

struct Shared {
    host: Host,
    credential: Credential,
    /// None unless it is a mount's.
    identity: Option<Identity>,
    cap_cache: Option<Arc<CapCache>>,
    options: Options,
    clock: protocol::file_time::Clock,
    rewinds: crate::rewinds::Rewinds,
    stalls: Stalls,
    silent_holders: crate::claims_met::SilentHolders,
    /// By name and address. The rosters own the peers, so a server that has left every group is forgotten.
    peers: Mutex<BTreeMap<(ServerId, String), Weak<Peer>>>,
    rosters: RwLock<BTreeMap<GroupId, Arc<GroupConns>>>,
    /// How often `rosters` has changed. It rises before the change can be seen.
    epochs_learnt: AtomicU64,
    directory: OnceLock<MetaLink>,
    /// The groups to ask it about next. `None` unless a task is consulting it.
    consulting: Mutex<Option<BTreeSet<GroupId>>>,
    /// Held while groups are fetched, so that a burst of opens asks once.
    fetching: tokio::sync::Mutex<()>,
    /// A moving mean, in microseconds.
    usual_read: AtomicU64,
    /// The highest epoch that any group has been learnt in.
    highest_epoch: AtomicU64,
    skipped: AtomicU64,
    /// Whether the last read had an answer from a member that was unsure of its epoch.
    expects_unsure: AtomicBool,
    /// Whether any group that it has learnt had a [suspicion](protocol::suspicion).
    has_met_suspicion: AtomicBool,
    /// When a server last refused each user's write at one of that user's limits.
    held_back: Mutex<BTreeMap<u32, Instant>>,
    read_ahead_memory: Arc<Memory>,
    watcher: Watcher,
    /// Each write that has returned, but is not yet marked, holds a receiver.
    unfinished: watch::Sender<()>,
    tails: Tails,
    dispatcher: Dispatcher,
    exposure: Exposure,
    lull: Lull,
}

/// Keeps the link to one server open.
#[derive(Clone)]
pub struct Contact(Arc<Peer>);

impl Contact {
    /// Asks something that has no bulk either way.
    pub async fn ask<C: Call<Request = Request>>(&self, call: C) -> std::result::Result<C::Reply, RpcError> {
        Ok(self.0.call(call, Bytes::new()).await?.0)
    }
}

/// A group in one epoch, with links to its servers.
pub(crate) struct GroupConns {
    pub(crate) group: Group,
    members: Vec<Arc<Peer>>,
    pub(crate) formers: Vec<(Seat, Arc<Peer>)>,
    /// What the last write heard: see [`protocol::store::Ack::prefers_wide`].
    pub(crate) prefers_wide: AtomicBool,
    /// The members that have said that they are in this epoch, and not fenced.
    entered: Mutex<Seats>,
    /// When a read quorum had last answered probes in this epoch, and who has answered since. All rounds share it.
    affirmations: Mutex<(Option<Instant>, Seats)>,
}

impl GroupConns {
    pub(crate) fn entered(&self) -> Seats {
        *self.entered.lock()
    }

    /// An offer that reaches only k members leaves its bytes in doubt until another is back, and a staged write does not.
    /// So a member that has failed must answer again before it counts.
    pub(crate) fn note_failed(&self, seat: Seat) {
        self.entered.lock().remove(seat);
    }

    pub(crate) fn note_entered(&self, seat: Seat) {
        self.entered.lock().insert(seat);
    }

    /// When a read quorum last said that they are in this epoch.
    pub(crate) fn affirmed(&self) -> Option<Instant> {
        self.affirmations.lock().0
    }

    pub(crate) fn note_affirmed(&self, seat: Seat) {
        let (affirmed, affirming) = &mut *self.affirmations.lock();
        affirming.insert(seat);
        if affirming.len() >= read_quorum(self.group.code.core()) {
            (*affirmed, *affirming) = (Some(Instant::now()), Seats::default());
        }
    }

    pub(crate) fn peer(&self, seat: Seat) -> &Arc<Peer> {
        &self.members[seat.index()]
    }

    pub(crate) fn readings(&self) -> Vec<Reading> {
        let now = Instant::now();
        self.members.iter().map(|peer| peer.reading(now)).collect()
    }

    /// The members that are down, or far slower than the rest.
    pub(crate) fn outliers(&self, proof: Threshold) -> Seats {
        let readings = self.readings();
        let median = Reading::median(&readings);
        self.group.code.seats().filter(|seat| readings[seat.index()].is_outlier(median, proof)).collect()
    }
}

impl Servers {
    /// Knows no group yet, and connects to a server when it first has something to send.
    pub fn new(host: &Host, credential: Credential, options: Options) -> Self {
        Self::of_mount(host, credential, options, None)
    }

    /// As [`Self::new`], with every request made in a mount's name.
    pub fn of_mount(
        host: &Host,
        credential: Credential,
        options: Options,
        identity: Option<Identity>,
    ) -> Self {
        Self(Arc::new(Shared {
            identity,
            host: host.clone(),
            cap_cache: credential.claim().map(|_| Arc::default()),
            credential,
            read_ahead_memory: Arc::new(Memory::new(options.read_ahead_memory)),
            options,
            clock: Default::default(),
            rewinds: Default::default(),
            peers: Mutex::default(),
            rosters: RwLock::default(),
            epochs_learnt: AtomicU64::new(0),
            directory: OnceLock::new(),
            consulting: Mutex::default(),
            fetching: Default::default(),
            highest_epoch: AtomicU64::new(0),
            stalls: Stalls::default(),
            silent_holders: Default::default(),
            usual_read: AtomicU64::new(100_000),
            skipped: AtomicU64::new(0),
            expects_unsure: false.into(),
            has_met_suspicion: false.into(),
            held_back: Mutex::default(),
            watcher: Watcher::default(),
            unfinished: watch::Sender::new(()),
            tails: Tails::default(),
            dispatcher: Dispatcher::default(),
            exposure: Exposure::default(),
            lull: Lull::default(),
        }))
    }

    /// The file system's clock, which dates writes.
    pub(crate) fn clock(&self) -> &protocol::file_time::Clock {
        &self.0.clock
    }

    /// The time by that clock.
    pub fn now(&self) -> protocol::Timestamp {
        self.0.clock.now(self.0.host.wall_nanos())
    }

    /// See [`protocol::file_time::Clock::correct`].
    pub(crate) fn correct_clock(
        &self,
        given: protocol::Timestamp,
        elapsed: Duration,
        readings: &mut [protocol::Timestamp],
    ) -> bool {
        let Shared { host, clock, .. } = &*self.0;
        let is_wrong = clock.correct(given, elapsed, readings, host.wall_nanos());
        clock.note_checked(host.wall_nanos(), host.uptime());
        is_wrong
    }

    pub(crate) fn identity(&self) -> Option<&Identity> {
        self.0.identity.as_ref()
    }

    pub(crate) fn lull(&self) -> &Lull {
        &self.0.lull
    }

    /// Waits until a flush may be sent.
    pub(crate) async fn place(&self, roster: &GroupConns, stripe: &layout::Stripe) -> Placement {
        self.0.dispatcher.place(&roster.members, stripe, || roster.outliers(Threshold::TO_AVOID)).await
    }

    pub(crate) fn tails(&self) -> &Tails {
        &self.0.tails
    }

    /// What the next `fsync` must make sure of.
    pub fn exposure(&self) -> &Exposure {
        &self.0.exposure
    }

    pub(crate) fn peers(&self) -> Vec<Arc<Peer>> {
        self.0.peers.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// What each server's fragments have taken so far, by its name and address.
    pub fn fragment_logs(&self) -> BTreeMap<(ServerId, String), link::FragmentLog> {
        let peers = self.0.peers.lock();
        peers.iter().filter_map(|(name, peer)| Some((name.clone(), peer.upgrade()?.fragment_log()))).collect()
    }

    /// See [`Self::set_directory`].
    pub(crate) fn directory(&self) -> Option<&MetaLink> {
        self.0.directory.get()
    }

    /// The files whose stamps are ahead of the clock.
    pub fn rewinds(&self) -> &crate::rewinds::Rewinds {
        &self.0.rewinds
    }

    /// Remembers a group, unless it knows that epoch or a later one.
    pub fn learn(&self, group: Group) {
        let mut rosters = self.0.rosters.write();
        let known = rosters.get(&group.id).is_some_and(|roster| roster.group.epoch >= group.epoch);
        if known || !group.is_well_formed() {
            return;
        }
        self.0.highest_epoch.fetch_max(group.epoch.0.into(), std::sync::atomic::Ordering::SeqCst);
        let members = group.members.iter().map(|member| self.peer(member.server, &member.address)).collect();
        let formers = group.code.seats().flat_map(|seat| {
            group
                .member(seat)
                .formers
                .iter()
                .map(move |former| (seat, self.peer(former.server, &former.address)))
        });
        let formers = formers.collect();
        self.0.epochs_learnt.fetch_add(1, Relaxed);
        self.0.has_met_suspicion.fetch_or(group.suspicion.is_some(), Relaxed);
        rosters.insert(
            group.id,
            Arc::new(GroupConns {
                prefers_wide: false.into(),
                group,
                members,
                formers,
                entered: Mutex::default(),
                affirmations: Mutex::default(),
            }),
        );
    }

    /// Whether one of these groups may have lost a write that changed the size of a file in this generation.
    pub(crate) fn suspects_size(&self, groups: &[GroupId], file: FileId, generation: Generation) -> bool {
        let is_suspect = |roster: Arc<GroupConns>| {
            roster.group.suspicion.as_ref().is_some_and(|it| it.covers_size(file, generation))
        };
        self.0.has_met_suspicion.load(Relaxed)
            && groups.iter().filter_map(|&group| self.roster(group).ok()).any(is_suspect)
    }

    /// Counts the epochs of all groups that it has ever learnt.
    pub fn epochs_learnt(&self) -> u64 {
        self.0.epochs_learnt.load(Relaxed)
    }

    /// Names the service to ask for a group if too few of its members answer: they may have been replaced.
    pub fn set_directory(&self, meta: MetaLink) {
        meta.fall_back_on(self.addresses());
        self.0.directory.get_or_init(|| meta);
    }

    /// Whether it has learnt a group, in any epoch.
    pub fn knows(&self, group: GroupId) -> bool {
        self.0.rosters.read().contains_key(&group)
    }

    /// Learns from the metadata service those of these groups that it does not know at all.
    pub async fn fetch_unknown(&self, meta: &MetaLink, groups: &[GroupId]) -> Result<()> {
        let unknown = || groups.iter().copied().filter(|&group| !self.knows(group));
        if unknown().next().is_some() {
            let _alone = self.0.fetching.lock().await;
            let wanted: Vec<_> = unknown().collect();
            if !wanted.is_empty() {
                meta.call(FetchGroups(wanted)).await?.into_iter().for_each(|group| self.learn(group));
            }
        }
        Ok(())
    }

    /// Fetches the groups of a file that seems suspect. It may be newer than they are as this client and their members know them.
    pub async fn review_suspicions(
        &self,
        meta: &MetaLink,
        groups: &[GroupId],
        file: FileId,
        generation: Generation,
    ) -> Result<()> {
        if self.suspects_size(groups, file, generation) {
            meta.call(FetchGroups(groups.to_vec())).await?.into_iter().for_each(|group| self.learn(group));
        }
        Ok(())
    }

    /// No server has answered in a later era than this.
    pub fn era(&self) -> Era {
        Era::of_epoch(protocol::Epoch(self.0.highest_epoch.load(std::sync::atomic::Ordering::SeqCst) as u32))
    }

    /// Learns every group ahead of need. Otherwise a job's nodes all ask for them at once, in its first open.
    pub async fn fetch_all(&self, meta: &MetaLink) -> Result<()> {
        for first in (0..).step_by(GROUPS_PER_FETCH as usize) {
            let page = Vec::from_iter((first..first + GROUPS_PER_FETCH).map(GroupId));
            self.fetch_unknown(meta, &page).await?;
            // Their ids have no gaps, but for those made after a restore, which are fetched on demand.
            if !page.iter().all(|&group| self.knows(group)) {
                break;
            }
        }
        Ok(())
    }

    /// How many servers it may connect to.
    pub fn server_count(&self) -> usize {
        self.0.peers.lock().len()
    }

    /// Connects to every server that it has learnt, ahead of need. Otherwise a job's first calls wait while each server
    /// shakes hands with all the job's nodes. It waits only briefly for a server that is silent.
    pub async fn connect_all(&self) {
        let peers = self.peers();
        let _ = timeout(CONNECT_WAIT, join_all(peers.iter().map(|peer| peer.connect()))).await;
    }

    /// Every group that it has learnt.
    pub fn known_groups(&self) -> Vec<GroupId> {
        self.0.rosters.read().keys().copied().collect()
    }

    /// A group, in the latest epoch that it has learnt.
    pub fn group(&self, group: GroupId) -> Option<Group> {
        self.roster(group).ok().map(|roster| roster.group.clone())
    }

    /// Its capabilities, if its credential is a guest's.
    pub fn cap_cache(&self) -> Option<&CapCache> {
        self.0.cap_cache.as_deref()
    }

    /// Asks one member of a group, telling it of the epoch if it is behind.
    pub async fn ask<C>(&self, group: &Group, seat: Seat, call: C, bulk: Bytes) -> link::peer::Reply<C>
    where
        C: Call<Request = Request> + Clone,
    {
        self.ask_at(group, &group.member(seat).address, call, bulk).await
    }

    /// Like [`Self::ask`], for a member or a former.
    pub async fn ask_at<C>(&self, group: &Group, address: &str, call: C, bulk: Bytes) -> link::peer::Reply<C>
    where
        C: Call<Request = Request> + Clone,
    {
        let peer = self.peer(group.server_at(address).ok_or(Refusal::Stranger)?, address);
        match peer.call(call.clone(), bulk.clone()).await {
            Err(RpcError::Refused(Refusal::Behind)) => peer.call(Learn(group.clone()), Bytes::new()).await?,
            reply => return reply,
        };
        peer.call(call, bulk).await
    }

    /// A link to a server that need not be in any group.
    pub fn contact(&self, server: ServerId, address: &str) -> Contact {
        Contact(self.peer(server, address))
    }

    /// The members of a group that have lately been down, or far slower than the rest.
    pub fn outliers(&self, group: GroupId) -> Seats {
        self.roster(group).map(|roster| roster.outliers(Threshold::TO_AVOID)).unwrap_or_default()
    }

    /// How many members a read should ask at first. A wrong guess costs only a second round trip, or a few headers.
    pub(crate) fn read_width(&self, code: Code) -> usize {
        if self.0.expects_unsure.load(Relaxed) { unsure_read_quorum(code) } else { read_quorum(code.core()) }
    }

    /// Notes whether a read has heard from a member that was [unsure](protocol::store::Found::is_unsure).
    pub(crate) fn note_unsure(&self, is_unsure: bool) {
        self.0.expects_unsure.store(is_unsure, Relaxed);
    }

    /// How many fragments were not stored by their member, and were left to healing.
    pub fn skipped(&self) -> u64 {
        self.0.skipped.load(Relaxed)
    }

    /// Gives trailing fragments and marks a short while to arrive. Every write that returned is safe
    /// without it; a process that exits without it only leaves the servers more to heal.
    pub async fn drain(&self) {
        let _ = timeout(DRAIN, self.0.unfinished.closed()).await;
        let now = Instant::now();
        let peers = self.peers();
        let answering = peers.iter().filter(|peer| peer.trailing() == 0 && !peer.reading(now).down);
        let _ = timeout(DRAIN, join_all(answering.map(|peer| peer.flush_marks()))).await;
        let _ = timeout(DRAIN, self.0.watcher.outlast_sessions()).await;
    }

    /// How it behaves.
    pub fn options(&self) -> &Options {
        &self.0.options
    }

    /// The machine that it runs on.
    pub fn host(&self) -> &Host {
        &self.0.host
    }

    /// Keeps this client's leases on bytes.
    pub fn watcher(&self) -> &Watcher {
        &self.0.watcher
    }

    pub(crate) fn read_ahead_memory(&self) -> &Arc<Memory> {
        &self.0.read_ahead_memory
    }

    pub(crate) fn roster(&self, group: GroupId) -> Result<Arc<GroupConns>> {
        self.0.rosters.read().get(&group).cloned().ok_or(Error::UnknownGroup(group))
    }

    /// Whether a server has refused one of this user's writes within this time, because the user is at a limit.
    pub fn was_held_back(&self, user: u32, within: Duration) -> bool {
        self.0.held_back.lock().get(&user).is_some_and(|when| when.elapsed() < within)
    }

    /// The same of any user.
    pub fn was_any_held_back(&self, within: Duration) -> bool {
        self.0.held_back.lock().values().any(|when| when.elapsed() < within)
    }

    pub(crate) fn note_held_back(&self, user: u32) {
        self.0.held_back.lock().insert(user, Instant::now());
    }

    /// Has the metadata service asked for a group, in one request with the others that are wanted. A guest cannot, and
    /// leaves a note for whoever can ask its mount.
    pub fn consult_directory(&self, group: GroupId) {
        if let Some(cap_cache) = self.cap_cache() {
            return cap_cache.note_deserted(group);
        }
        let Some(meta) = self.directory() else { return };
        let mut consulting = self.0.consulting.lock();
        if consulting.is_none() {
            self.0.host.detach(self.clone().consult(meta.with_deadline(Some(CONSULTATION))));
        }
        consulting.get_or_insert_default().insert(group);
    }

    async fn consult(self, meta: MetaLink) {
        while let Some(wanted) = self.next_consultation() {
            let groups = meta.call(FetchGroups(wanted)).await;
            groups.into_iter().flatten().for_each(|group| self.learn(group));
            sleep(self.0.host.jittered(self.fit_to_deadline(CONSULTATION_PAUSE))).await;
        }
    }

    /// Takes the groups for one request. If none is wanted, this also notes that the consulting task has ended.
    fn next_consultation(&self) -> Option<Vec<GroupId>> {
        let mut consulting = self.0.consulting.lock();
        consulting.take_if(|wanted| wanted.is_empty());
        let wanted = consulting.as_mut()?;
        Some(std::iter::from_fn(|| wanted.pop_first()).take(GROUPS_PER_FETCH as usize).collect())
    }

    /// Fails `call` if it takes longer than the deadline.
    pub async fn in_time<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.identity().map_or(Ok(()), Identity::check)?;
        timeout_awake(self.0.options.deadline, call).await.unwrap_or(Err(Error::Unavailable))
    }

    /// Shortens a wait in proportion to a short deadline. Each call begins its waits anew, so a step that came after the
    /// deadline would never be taken.
    pub(crate) fn fit_to_deadline(&self, wait: Duration) -> Duration {
        wait.mul_f64(self.0.options.deadline.div_duration_f64(AMPLE_DEADLINE).min(1.0))
    }

    /// How long to wait for a member before asking another.
    pub(crate) fn hedge(&self) -> Duration {
        match self.0.options.priority {
            Priority::Client => {
                (Duration::from_micros(self.0.usual_read.load(Relaxed)) * HEDGE_FACTOR).max(LEAST_HEDGE)
            }
            Priority::Rescue | Priority::Background => BACKGROUND_HEDGE,
        }
    }

    pub(crate) fn stalls(&self) -> &Stalls {
        &self.0.stalls
    }

    pub(crate) fn silent_holders(&self) -> &crate::claims_met::SilentHolders {
        &self.0.silent_holders
    }

    pub(crate) fn note_read(&self, took: Duration) {
        let usual = self.0.usual_read.load(Relaxed);
        // One stall must not blunt the hedge, but queues that stay long must.
        let took = (took.as_micros() as u64).min(usual.max(250_000) * 2);
        self.0.usual_read.store(usual - usual / 16 + took / 16, Relaxed);
    }

    pub(crate) fn note_skipped(&self, fragments: usize) {
        self.0.skipped.fetch_add(fragments as u64, Relaxed);
    }

    /// [`Self::drain`] waits until this is dropped.
    pub(crate) fn unfinished(&self) -> watch::Receiver<()> {
        self.0.unfinished.subscribe()
    }

    /// A way to list the servers that it knows at the time.
    fn addresses(&self) -> Relays {
        let shared = Arc::downgrade(&self.0);
        Arc::new(move || {
            let Some(shared) = shared.upgrade() else { return Vec::new() };
            shared.peers.lock().keys().map(|(_, address)| address.clone()).collect()
        })
    }

    fn peer(&self, server: ServerId, address: &str) -> Arc<Peer> {
        let (mut peers, name) = (self.0.peers.lock(), (server, address.to_owned()));
        peers.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let Shared { host, credential, .. } = &*self.0;
            let link = || {
                Link::with_relays(host, address, Service::Store, credential.clone(), Some(self.addresses()))
            };
            let peer = Arc::new(Peer::new(
                server,
                self.identity().map(Identity::id),
                link,
                self.0.cap_cache.clone(),
            ));
            peers.retain(|_, peer| peer.strong_count() > 0);
            peers.insert(name, Arc::downgrade(&peer));
            peer
        })
    }
}
