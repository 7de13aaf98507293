//! The leader's half of the list of mounts: it keeps their reports, shuts evicted ones out, and completes evictions.
//! [`protocol::mounts`] has the rules.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use protocol::mounts::{Eviction, EvictionStep, Introduce, JobLoad, MountReport, MountStatus, Transfers};
use protocol::namespace::LeaseId;
use protocol::timelines::{Checkpoint, ListCheckpoints, Reported};
use protocol::{ClientId, Timestamp};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::leases::LAPSE_SECONDS;
use super::mounts::{self, Command};
use super::{Service, holds, layout_of};
use crate::checkpoints::Checkpoints;
use crate::{Leader, NotLeader, cluster};

/// A mount whose lease has lapsed stays listed for this long, so that it can be evicted before it wakes.
const LISTED_AFTER_LAPSE: Duration = Duration::from_secs(7 * 24 * 3600);
const TIDY_INTERVAL: Duration = Duration::from_secs(600);
/// A report's jobs count for this long, which is more than two renewals take.
const REPORT_LIFETIME: Duration = Duration::from_secs(8);
const MAX_JOBS_LISTED: usize = 4096;
/// How long an `Evict` is held, and how often whoever waits for a step of an eviction looks at the tables.
const EVICT_HOLD: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(50);
/// After a search of the checkpoints, the next waits this many times as long as that one took. So users who ask in a loop get
/// about a twentieth of a core.
const SEARCH_REST_FACTOR: u32 = 19;
/// A search that a stall of the machine has drawn out must not keep the next one waiting for long.
const SEARCH_REST_MAX: Duration = Duration::from_secs(1);

pub struct Mounts {
    leader: Leader,
    cluster: Arc<cluster::Service>,
    /// Every mount that is listed or evicted. It is taken before the tables, never after.
    known: Mutex<BTreeMap<ClientId, Known>>,
    eviction_due: Notify,
    /// A search can hold this for tens of milliseconds, on a thread of its own. So nothing else waits for it.
    checkpoints: Mutex<Checkpoints>,
    /// The timelines that have come meanwhile.
    unfiled: Mutex<Vec<(ClientId, Reported)>>,
    /// When the next search of those may begin.
    next_search: tokio::sync::Mutex<Instant>,
}

#[derive(Default)]
struct Known {
    /// Each request of the mount holds a receiver while it is served.
    is_evicted: watch::Sender<bool>,
    step: EvictionStep,
    report: Option<(Instant, MountReport)>,
    /// The serial of its last timeline.
    last_timeline: u64,
}

impl Mounts {
    pub fn new(leader: Leader, cluster: Arc<cluster::Service>) -> Result<Arc<Self>, NotLeader> {
        let mut known =
            BTreeMap::from_iter(leader.peek(mounts::all)?.into_iter().map(|(id, _)| (id, Known::default())));
        for id in leader.peek(mounts::evicted)? {
            known.entry(id).or_default().is_evicted.send_replace(true);
        }
        Ok(Arc::new(Self {
            leader,
            cluster,
            known: Mutex::new(known),
            eviction_due: Notify::new(),
            checkpoints: Mutex::default(),
            unfiled: Mutex::default(),
            next_search: Instant::now().into(),
        }))
    }

    /// Resolves if this client is evicted, now or later. Its eviction is not complete until this future has been dropped.
    pub async fn await_eviction(&self, id: ClientId) {
        let is_evicted = self.known.lock().get(&id).map(|known| known.is_evicted.subscribe());
        if let Some(mut is_evicted) = is_evicted
            && is_evicted.wait_for(|&is_evicted| is_evicted).await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }

    pub async fn introduce(
        self: &Arc<Self>,
        id: ClientId,
        Introduce { lease, name }: Introduce,
    ) -> Result<bool, NotLeader> {
        let (mounts, command) =
            (self.clone(), Command::Introduce { id, name, lease, now: self.leader.now() });
        self.leader.propose_then(None, command, move |_| _ = mounts.known.lock().entry(id).or_default()).await
    }

    pub fn note_report(&self, id: ClientId, mut report: MountReport) {
        let mut timelines = std::mem::take(&mut report.timelines);
        {
            let mut known = self.known.lock();
            let Some(known) = known.get_mut(&id) else { return };
            known.report = Some((Instant::now(), report));
            timelines.retain(|timeline| timeline.serial > known.last_timeline);
            known.last_timeline = timelines.last().map_or(known.last_timeline, |last| last.serial);
        }
        self.unfiled.lock().extend(timelines.into_iter().map(|timeline| (id, timeline)));
        if let Some(mut checkpoints) = self.checkpoints.try_lock() {
            self.file_timelines(&mut checkpoints);
        }
    }

    fn file_timelines(&self, checkpoints: &mut Checkpoints) {
        let unfiled = std::mem::take(&mut *self.unfiled.lock());
        unfiled.into_iter().for_each(|(id, timeline)| checkpoints.note(id, timeline));
    }

    pub async fn checkpoints(self: &Arc<Self>, query: ListCheckpoints) -> Result<Vec<Checkpoint>, NotLeader> {
        let mut next_search = self.next_search.lock().await;
        tokio::time::sleep_until(*next_search).await;
        let (began, this) = (Instant::now(), self.clone());
        let search = move || {
            let mut checkpoints = this.checkpoints.lock();
            this.file_timelines(&mut checkpoints);
            checkpoints.list(&query)
        };
        let mut listed = self.leader.host().unblock(search).await;
        let mut hosts = BTreeMap::new();
        for node in listed.iter_mut().flat_map(|checkpoint| &mut checkpoint.nodes) {
            if let Entry::Vacant(entry) = hosts.entry(node.mount) {
                let mount = self.leader.peek(|tables| mounts::get(tables, node.mount))?;
                entry.insert(mount.map(|mount| mount.name.host).unwrap_or_default());
            }
            node.host = hosts[&node.mount].clone();
        }
        *next_search = Instant::now() + SEARCH_REST_MAX.min(began.elapsed() * SEARCH_REST_FACTOR);
        Ok(listed)
    }

    pub async fn list(&self, namespace: &Service) -> Result<Vec<MountStatus>, NotLeader> {
        let (listed, locks) = (self.leader.read(mounts::all).await?, namespace.leases().count_locks());
        let known = self.known.lock();
        let describe = |(id, mount): (ClientId, mounts::Mount)| MountStatus {
            id,
            name: mount.name,
            age: self.time_since(mount.mounted),
            open_files: known.get(&id).and_then(|known| Some(known.report.as_ref()?.1.open_files)),
            locks: locks.get(&mount.lease).copied().unwrap_or(0),
            lapsed: mount.lapsed.map(|lapsed| self.time_since(lapsed)),
            is_evicted: known.get(&id).is_some_and(|known| *known.is_evicted.borrow()),
        };
        Ok(listed.into_iter().map(describe).collect())
    }

    pub fn jobs(&self) -> Vec<JobLoad> {
        let (known, mut totals) = (self.known.lock(), BTreeMap::<_, (u32, Transfers)>::new());
        let reports = known.values().flat_map(|known| &known.report);
        for load in reports.filter(|(came, _)| came.elapsed() < REPORT_LIFETIME).flat_map(|(_, it)| &it.jobs)
        {
            let (mounts, rates) = totals.entry(&load.job).or_default();
            *mounts += 1;
            *rates += load.rates;
        }
        let mut jobs = Vec::from_iter(totals.into_iter().map(|(job, (mounts, rates))| JobLoad {
            job: job.clone(),
            mounts,
            rates,
        }));
        jobs.sort_by_key(|load| Reverse(load.rates.bytes()));
        jobs.truncate(MAX_JOBS_LISTED);
        jobs
    }

    pub async fn evict(self: &Arc<Self>, id: ClientId) -> Result<Eviction, NotLeader> {
        if !self.leader.peek(|tables| mounts::is_evicted(tables, id))? {
            let mounts = self.clone();
            let begin = move |&is_evicted: &bool| {
                if is_evicted {
                    tracing::warn!(rare = Cue::MountEvicted.text(), mount = %id, "an operator has evicted a mount");
                    mounts.eviction_due.notify_one();
                }
            };
            self.leader.propose_then(None, Command::Evict(id), begin).await?;
        }
        let step = self.known.lock().get(&id).map(|known| known.step).unwrap_or_default();
        let progress = |tables: &engine::Tables| {
            Ok(match (mounts::is_evicted(tables, id)?, mounts::get(tables, id)?) {
                (false, _) => Eviction::Unknown,
                (true, Some(_)) => Eviction::UnderWay(step),
                (true, None) => Eviction::Complete,
            })
        };
        let deadline = Instant::now() + EVICT_HOLD;
        while self.leader.peek(progress)? == Eviction::UnderWay(step) && Instant::now() < deadline {
            sleep(POLL).await;
        }
        self.leader.read(progress).await
    }

    /// Has the lease of an evicted mount lapse now, because the mount no longer relies on it.
    pub fn note_stopped(&self, id: ClientId, namespace: &Service) -> Result<(), NotLeader> {
        if self.leader.peek(|tables| mounts::is_evicted(tables, id))?
            && let Some(mount) = self.leader.peek(|tables| mounts::get(tables, id))?
        {
            namespace.leases().note_given_up(mount.lease);
        }
        Ok(())
    }

    /// The same for a mount that has died: see [`protocol::mounts::ReportDeath`].
    pub async fn note_dead(&self, id: ClientId, namespace: &Service) -> Result<(), NotLeader> {
        if let Some(mount) = self.leader.peek(|tables| mounts::get(tables, id))? {
            let due =
                self.leader.now().0.saturating_add(Duration::from_secs(LAPSE_SECONDS).as_nanos() as u64);
            self.leader.propose(None, Command::NoteLapseDue(Timestamp(due))).await?;
            namespace.leases().note_given_up(mount.lease);
        }
        Ok(())
    }

    /// Completes evictions, those of earlier leaders too, and forgets mounts that have long been silent.
    pub async fn run(&self, namespace: &Service) -> Result<Infallible, NotLeader> {
        let (mut under_way, mut completions) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            for (id, mount) in self.leader.peek(mounts::all)? {
                if self.leader.peek(|tables| mounts::is_evicted(tables, id))? {
                    completions.extend(under_way.insert(id).then(|| self.complete(id, namespace)));
                } else if mount.lapsed.is_some_and(|lapsed| self.time_since(lapsed) > LISTED_AFTER_LAPSE) {
                    self.leader.propose(None, Command::Forget(id, mount.lease)).await?;
                }
            }
            self.forget_unlisted()?;
            if let Some(mut checkpoints) = self.checkpoints.try_lock() {
                checkpoints.forget_old(self.leader.now());
            }
            tokio::select! {
                biased;
                Some(completed) = completions.next() => completed?,
                _ = timeout(TIDY_INTERVAL, self.eviction_due.notified()) => {}
            }
        }
    }

    async fn complete(&self, id: ClientId, namespace: &Service) -> Result<(), NotLeader> {
        let is_evicted = self.known.lock().entry(id).or_default().is_evicted.clone();
        is_evicted.send_replace(true);
        // Whatever its last requests have proposed is then ahead of the commands below.
        is_evicted.closed().await;
        let Some(mount) = self.leader.peek(|tables| mounts::get(tables, id))? else { return Ok(()) };
        let enter = |step| self.known.lock().entry(id).or_default().step = step;
        let shut_out = async {
            self.cluster.outlast_earlier_lists().await?;
            enter(EvictionStep::Lease);
            self.await_lapse(mount.lease).await
        };
        tokio::select! {
            biased;
            outcome = shut_out => outcome?,
            Err(deposed) = self.count_down(id, namespace) => return Err(deposed),
        }
        enter(EvictionStep::Writes);
        let mut groups = Vec::new();
        for file in self.leader.peek(|tables| mounts::left_open(tables, id))? {
            let layout = self.leader.peek(|tables| layout_of(tables, file))?;
            groups.extend(layout.into_iter().flat_map(|layout| layout.groups).map(|group| (file, group)));
        }
        if !groups.is_empty() {
            self.cluster.fence(&groups).await?;
        }
        self.leader.propose(None, Command::Forget(id, mount.lease)).await.map(drop)
    }

    /// Has an evicted mount's lease lapse once leaders have together refused the mount for the lease's time.
    ///
    /// A new leader gives every lease its full time, so a series of short-lived leaders would end none. But this lease cannot
    /// have been renewed, so their waits add up. No two overlap, because each begins after the last was committed.
    async fn count_down(&self, id: ClientId, namespace: &Service) -> Result<(), NotLeader> {
        for seconds in self.leader.peek(|tables| mounts::refused_seconds(tables, id))?..LAPSE_SECONDS {
            sleep(Duration::from_secs(1)).await;
            self.leader.propose(None, Command::NoteRefused(id, seconds + 1)).await?;
        }
        self.note_stopped(id, namespace)
    }

    async fn await_lapse(&self, lease: LeaseId) -> Result<(), NotLeader> {
        while !self.leader.peek(|tables| holds::has_ended(tables, lease))? {
            sleep(POLL).await;
        }
        Ok(())
    }

    fn forget_unlisted(&self) -> Result<(), NotLeader> {
        let mut known = self.known.lock();
        let listed = BTreeMap::from_iter(self.leader.peek(mounts::all)?);
        known.retain(|id, known| listed.contains_key(id) || *known.is_evicted.borrow());
        Ok(())
    }

    fn time_since(&self, then: Timestamp) -> Duration {
        self.leader.now().since(then)
    }
}
