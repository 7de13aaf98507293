//! The leader's half of leases: how long each has been silent, and the locks that are held under them.
//!
//! Time is counted in ticks, each at least a second long and each ending with proof that this node still leads.
//! So a leader that was paused or cut off blames no client for it, and one proof serves all renewals. Nor does a tick count
//! against a lease while the storage servers are not heard either. The count [outlives the leader](crate::silences).
//!
//! A silent lease lapses in four steps, in this order: it is revoked, so that it gets no more holds or permits; every file that
//! it may have locked or buffered is fenced and has its records settled; the lease's end is committed; and its locks go to
//! others. A leader that dies between them has granted nothing, so its successor starts again.
//!
//! An exclusive lock may be a lock file's, so its holder has every file that it holds open fenced.
//!
//! One file's fence can wait for a silent server. The other files then go through the same steps by themselves.
//! Only the exclusive locks wait for the last file.
//!
//! A truncate under a lock is either committed before the lock passes on, or refused: it names a hold, which ends
//! with the lease, and which a client that gives up on the truncate closes. A committed one cannot be stopped, so no
//! grant is told to its client until the file's committed truncates are complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use engine::Tables;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use layout::GroupId;
use parking_lot::Mutex;
use protocol::namespace::{
    AppendTurnId, AwaitDoubts, AwaitVerdict, Declaration, Declare, Doubt, LEASE_TIME, LeaseError, LeaseId,
    Patience, RenewLease, Term, Ticket, Verdict,
};
use protocol::revocation::Revoke;
use protocol::{FencingToken, FileId};
use tokio::sync::watch;

use super::locks::{Decision, FileLocks};
use super::schema::{Detail, INODES};
use super::{Change, Command, holds, permits, unwanted_locks, writers};
use crate::silences::Silences;
use crate::{Leader, NotLeader, cluster};

const TICK: Duration = Duration::from_secs(1);
/// One more than a lease lasts, for the first tick after a renewal may come at once.
const LAPSE_TICKS: u64 = LEASE_TIME.as_secs() / TICK.as_secs() + 1;
/// A lease has been silent for longer than this when it lapses.
pub const LAPSE_SECONDS: u64 = LAPSE_TICKS * TICK.as_secs();
/// How long a renewal waits for its reply. At least 2, so that a whole proof of leadership follows it.
const RENEWAL_TICKS: u64 = 3;
/// A lease that has been silent for longer than a renewal waits has its silence committed, as has one that has not found a new
/// leader in this time.
const UNHEARD_TICKS: u64 = 2;
/// However long a lease has been silent, its client has longer than this to find a new leader.
const SEARCH_TICKS: u64 = 4;
/// How long a request for doubts is held, if there are none.
const DOUBTS_WAIT: Duration = Duration::from_secs(3);
/// A lapse that has taken this long looks for files that can go ahead of the rest, and so on at this interval.
const PARTIAL_LAPSE_INTERVAL: Duration = Duration::from_secs(2);

/// The most files of one lease that are kept for [`Leases::regain`].
const UNWANTED_MAX: usize = 1 << 14;

/// Files, each listed once with each of its groups.
type ToFence = Vec<(FileId, GroupId)>;

pub struct Leases {
    leader: Leader,
    cluster: Arc<cluster::Service>,
    ticks: watch::Sender<u64>,
    silences: Silences<LeaseId>,
    /// Taken before the tables, never after.
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    silences: BTreeMap<LeaseId, Silence>,
    lapsing: BTreeSet<LeaseId>,
    /// The leases that lapse at the next tick, because their clients have given them up.
    given_up: BTreeSet<LeaseId>,
    files: BTreeMap<FileId, FileLocks>,
    /// The files on which a try may be waiting for each client's word.
    doubts: BTreeMap<LeaseId, watch::Sender<BTreeSet<FileId>>>,
}

#[derive(Clone, Copy, Default)]
struct Silence {
    ticks: u64,
    /// Whether this leader has heard from the lease at all.
    was_heard: bool,
}

impl Silence {
    const JUST_HEARD: Self = Self { ticks: 0, was_heard: true };
}

impl Leases {
    pub fn new(leader: Leader, cluster: Arc<cluster::Service>) -> Result<Self, NotLeader> {
        let mut memory = Memory::default();
        for (file, lease) in leader.peek(holds::all)? {
            memory.files.entry(file).or_default().await_claim(lease);
        }
        let (ticks, silences) = (watch::Sender::new(0), Silences::of_leases(&leader)?);
        // A restore may have forgotten that a lease was heard again.
        for (&lease, &ticks) in silences.inherited().iter().filter(|it| leader.era().contains(it.0.0)) {
            memory.silences.insert(lease, Silence { ticks, was_heard: false });
        }
        Ok(Self { leader, cluster, ticks, silences, memory: Mutex::new(memory) })
    }

    pub async fn renew(&self, call: RenewLease) -> Result<Result<FencingToken, LeaseError>, NotLeader> {
        let RenewLease { lease, term, reclaim, .. } = call;
        let mut ticks = self.ticks.subscribe();
        let now = *ticks.borrow();
        let admitted = self.admit(lease, term, |memory, tables| {
            memory.silences.insert(lease, Silence::JUST_HEARD);
            let Some(claims) = reclaim else { return Ok(Ok(())) };
            for claim in claims {
                if holds::is_held_by(tables, claim.file, lease)? {
                    memory.declare(lease, claim);
                }
            }
            memory.files.values_mut().for_each(|locks| locks.excuse(lease));
            Ok(Ok(()))
        });
        if let Err(setback) = admitted.await? {
            return Ok(Err(setback));
        }
        self.withdraw_silence(lease).await?;
        ticks.wait_for(|&tick| tick >= now + RENEWAL_TICKS).await.map_err(|_| NotLeader)?;
        Ok(self.position_of(lease)?.ok_or(LeaseError::Lapsed))
    }

    /// A grant needs no proof of leadership: a later leader grants nothing on the file before this client has
    /// declared its claim there, and from then on the client ignores this one.
    pub async fn declare(&self, call: Declare) -> Result<Result<Option<Verdict>, LeaseError>, NotLeader> {
        let Declare { lease, term, claim, awaited } = call;
        self.decide(lease, term, claim.file, Some(claim), awaited).await
    }

    /// The client may be back before its lapse is over, or before others have declared their locks to a new leader. It is then
    /// kept waiting for a renewal's time at most.
    pub async fn regain(&self, call: protocol::namespace::RegainLocks) -> Result<Vec<FileId>, NotLeader> {
        for _ in 0..RENEWAL_TICKS {
            if self.memory.lock().can_judge(&call) {
                break;
            }
            tokio::time::sleep(TICK).await;
        }
        let regained = self.admit(call.lease, Term(self.leader.term()), |memory, tables| {
            let mut files = Vec::new();
            for claim in call.claims {
                // A restore may have forgotten a grant.
                if self.leader.era().contains(call.lapsed.0)
                    && unwanted_locks::last_holder(tables, claim.file)? == Some(call.lapsed)
                    && memory.files.get(&claim.file).is_none_or(|it| !it.is_wanted_by_others(call.lease))
                    && holds::is_held_by(tables, claim.file, call.lease)?
                {
                    files.push(claim.file);
                    memory.declare(call.lease, claim);
                }
            }
            Ok(Ok(files))
        });
        let files = regained.await?.unwrap_or_default();
        // A later leader may have granted them to others.
        self.leader.confirm().await.map(|()| files)
    }

    pub async fn await_verdict(
        &self,
        call: AwaitVerdict,
    ) -> Result<Result<Option<Verdict>, LeaseError>, NotLeader> {
        self.decide(call.lease, call.term, call.file, None, Some(call.ticket)).await
    }

    async fn decide(
        &self,
        lease: LeaseId,
        term: Term,
        file: FileId,
        claim: Option<Declaration>,
        awaited: Option<Ticket>,
    ) -> Result<Result<Option<Verdict>, LeaseError>, NotLeader> {
        if awaited.is_some() {
            self.cluster.await_forgotten_opens().await?;
        }
        let admitted = self.admit(lease, term, |memory, tables| {
            if !holds::is_held_by(tables, file, lease)? {
                return Ok(Err(LeaseError::NotOpen));
            }
            if let Some(claim) = claim {
                memory.declare(lease, claim);
            }
            let locks = memory.files.entry(file).or_default();
            Ok(Ok(awaited.and_then(|ticket| locks.decision(lease, ticket))))
        });
        let (verdict, patience) = match admitted.await? {
            Ok(Some((decision, patience))) => (self.verdict(file, decision, patience).await?, patience),
            other => return Ok(other.map(|_| None)),
        };
        if verdict == Some(Verdict::Granted) && patience != Patience::Test {
            if self.leader.peek(|tables| unwanted_locks::last_holder(tables, file))?.is_some() {
                self.leader.propose(None, Command::new(&self.leader, Change::LockPassedOn(file))).await?;
            }
            self.await_earlier_eras().await?;
            self.cluster.await_cuts(file).await?;
        }
        Ok(Ok(verdict))
    }

    /// A try that waits for a holder's word gets no verdict at the next tick, and its client asks again. So the client's
    /// deadline, which may be shorter than a lease, runs only while the service is silent.
    async fn verdict(
        &self,
        file: FileId,
        mut decision: Decision,
        patience: Patience,
    ) -> Result<Option<Verdict>, NotLeader> {
        let mut ticks = self.ticks.subscribe();
        loop {
            let may_wait = patience != Patience::Wait && decision.borrow().is_none();
            let is_in_doubt = may_wait && self.memory.lock().post_doubts(file);
            tokio::select! {
                biased;
                decided = decision.wait_for(Option::is_some) => return Ok(decided.ok().and_then(|it| it.clone())),
                ticked = ticks.changed(), if may_wait => ticked.map_err(|_| NotLeader)?,
            }
            if is_in_doubt {
                return Ok(None);
            }
        }
    }

    pub async fn await_doubts(&self, call: AwaitDoubts) -> Result<Result<Vec<Doubt>, LeaseError>, NotLeader> {
        let AwaitDoubts { lease, term, answered } = call;
        let admitted = self.admit(lease, term, |memory, tables| {
            for Doubt { file, date } in answered {
                let Some(locks) = memory.files.get_mut(&file) else { continue };
                // A client that has closed its hold can no longer declare that it has no lock.
                match holds::is_held_by(tables, file, lease)? {
                    true => locks.note_answer(lease, date),
                    false => locks.forget(lease),
                }
            }
            Ok(Ok(memory.doubts.entry(lease).or_default().subscribe()))
        });
        let mut posted = match admitted.await? {
            Ok(posted) => posted,
            Err(setback) => return Ok(Err(setback)),
        };
        let asking = async {
            loop {
                let doubts = self.memory.lock().doubts_for(lease);
                if !doubts.is_empty() || posted.changed().await.is_err() {
                    return doubts;
                }
            }
        };
        Ok(Ok(tokio::time::timeout(DOUBTS_WAIT, asking).await.unwrap_or_default()))
    }

    /// After a restore, a client may believe in a lock under a lease that this service has never heard of. So nothing is
    /// granted until the leases of earlier eras have lapsed, of which `holds::begin_era` has made sure that there is one.
    async fn await_earlier_eras(&self) -> Result<(), NotLeader> {
        let (mut ticks, base) = (self.ticks.subscribe(), self.leader.era().base());
        while base > 0 && self.leader.peek(|tables| holds::has_lease_below(tables, base))? {
            ticks.changed().await.map_err(|_| NotLeader)?;
        }
        Ok(())
    }

    /// Whether a lease stands. If so it has its full time again, as after a renewal.
    pub async fn prolong(&self, lease: LeaseId) -> Result<bool, NotLeader> {
        let admitted = self.admit(lease, Term(self.leader.term()), |memory, _| {
            memory.silences.insert(lease, Silence::JUST_HEARD);
            Ok(Ok(()))
        });
        let stands = admitted.await?.is_ok();
        if stands {
            self.withdraw_silence(lease).await?;
        }
        Ok(stands)
    }

    /// Returns once no later leader can count the time before a lease was last heard from.
    async fn withdraw_silence(&self, lease: LeaseId) -> Result<(), NotLeader> {
        if self.silences.may_list(lease) { self.commit_silences().await } else { Ok(()) }
    }

    async fn commit_silences(&self) -> Result<(), NotLeader> {
        self.silences.commit(|| self.memory.lock().unusual_silences()).await
    }

    /// The same, with proof that no later leader had begun to end the lease.
    pub async fn confirm(&self, lease: LeaseId) -> Result<Option<FencingToken>, NotLeader> {
        let stands = self.prolong(lease).await?;
        self.leader.confirm().await?;
        Ok(self.position_of(lease)?.filter(|_| stands))
    }

    /// The present position in the service's history, if the lease stands there.
    fn position_of(&self, lease: LeaseId) -> Result<Option<FencingToken>, NotLeader> {
        self.leader
            .peek(|tables| holds::exists(tables, lease)?.then(|| writers::position(tables)).transpose())
    }

    /// Gives up the locks of a lease whose end has been committed.
    pub fn forget(&self, lease: LeaseId) {
        let mut memory = self.memory.lock();
        memory.silences.remove(&lease);
        memory.lapsing.remove(&lease);
        memory.doubts.remove(&lease);
        memory.files.values_mut().for_each(|locks| locks.forget(lease));
    }

    /// Has a lease lapse without its full time. Its client must have ceased to rely on it.
    pub fn note_given_up(&self, lease: LeaseId) {
        self.memory.lock().given_up.insert(lease);
    }

    /// How many locks each lease holds.
    pub fn count_locks(&self) -> BTreeMap<LeaseId, u64> {
        let mut counts = BTreeMap::new();
        for (lease, held) in self.memory.lock().files.values().flat_map(FileLocks::count_held) {
            *counts.entry(lease).or_default() += held as u64;
        }
        counts
    }

    pub fn append_turns(&self, files: &[FileId]) -> Vec<(FileId, Option<AppendTurnId>)> {
        let memory = self.memory.lock();
        let turn = |file| memory.files.get(&file).map_or(Some(None), FileLocks::append_turn);
        files.iter().filter_map(|&file| Some((file, turn(file)?))).collect()
    }

    /// Counts ticks and ends silent leases, for as long as this node leads.
    pub async fn keep_time(&self) -> Result<(), NotLeader> {
        let commit_each_tick = async {
            let mut ticks = self.ticks.subscribe();
            while ticks.changed().await.is_ok() {
                self.commit_silences().await?;
            }
            Ok(())
        };
        futures::try_join!(self.end_silent_leases(), commit_each_tick).map(drop)
    }

    async fn end_silent_leases(&self) -> Result<(), NotLeader> {
        let mut lapses = FuturesUnordered::new();
        let mut tick = Box::pin(self.tick());
        loop {
            tokio::select! {
                biased;
                Some(ended) = lapses.next() => ended?,
                silent = &mut tick => {
                    lapses.extend(Some(silent?).filter(|it| !it.is_empty()).map(|it| self.lapse_all(it)));
                    tick.set(self.tick());
                }
            }
        }
    }

    /// Does `work` for a client that is in this term and has its lease.
    async fn admit<T>(
        &self,
        lease: LeaseId,
        term: Term,
        work: impl FnOnce(&mut Memory, &Tables) -> Result<Result<T, LeaseError>, engine::Error>,
    ) -> Result<Result<T, LeaseError>, NotLeader> {
        let ours = Term(self.leader.term());
        let admitted = {
            let mut memory = self.memory.lock();
            self.leader.peek(|tables| {
                if term != ours {
                    Ok(Err(LeaseError::NewTerm(ours)))
                } else if !self.leader.era().contains(lease.0) {
                    // The holds that a restored service has under this lease are out of date. Its client takes a new one.
                    Ok(Err(LeaseError::Lapsed))
                } else if memory.lapsing.contains(&lease) || !holds::exists(tables, lease)? {
                    Ok(Err(LeaseError::Lapsed))
                } else {
                    work(&mut memory, tables)
                }
            })?
        };
        if admitted.is_err() {
            // Bad news may be only this node's ignorance of a later leader.
            self.leader.confirm().await?;
        }
        Ok(admitted)
    }

    /// Waits one tick. Returns the leases that begin to lapse.
    async fn tick(&self) -> Result<Vec<LeaseId>, NotLeader> {
        tokio::time::sleep(TICK).await;
        self.leader.confirm().await?;
        self.ticks.send_modify(|tick| *tick += 1);
        let counts = self.cluster.hears_servers();
        let mut memory = self.memory.lock();
        self.leader.peek(|tables| {
            memory.tick_files(tables)?;
            let silent = memory.newly_silent(holds::leases(tables)?, counts);
            silent.iter().for_each(|&lease| memory.stop_granting(lease));
            Ok(silent)
        })
    }

    /// The files to fence are chosen only once the revocations are committed, because an open may be on its way until
    /// then. All the fences start from the same epochs, so a whole job's death costs each group one.
    async fn lapse_all(&self, leases: Vec<LeaseId>) -> Result<(), NotLeader> {
        self.cluster.note_lapses(&leases)?;
        let revoke = |&lease| async move {
            let propose = |change| self.leader.propose(None, Command::new(&self.leader, change));
            propose(Change::BeginLapse(lease)).await?;
            propose(Change::Revoke(Revoke::of_lapsed(lease, self.leader.now()))).await
        };
        try_join_all(leases.iter().map(revoke)).await?;
        super::old_sessions::reveal(&self.leader, &self.cluster).await?;
        let mut by_fence = BTreeMap::<_, Vec<_>>::new();
        for lease in leases {
            let memory = self.memory.lock();
            by_fence
                .entry(self.leader.peek(|tables| memory.to_fence(tables, lease))?)
                .or_default()
                .push(lease);
        }
        try_join_all(by_fence.into_iter().map(|(groups, leases)| self.lapse(groups, leases))).await.map(drop)
    }

    async fn lapse(&self, groups: ToFence, leases: Vec<LeaseId>) -> Result<(), NotLeader> {
        tracing::debug!(rare = Cue::LeaseLapsed.text(), ?leases, fenced = ?groups);
        if !groups.is_empty() {
            tokio::select! {
                biased;
                fenced = self.cluster.fence(&groups) => fenced?,
                deposed = self.bury_deleted(&groups) => return deposed,
                deposed = self.release_settled(groups.clone(), &leases) => return deposed,
            }
        }
        let end = |&lease| async move {
            let propose = |change| self.leader.propose(None, Command::new(&self.leader, change));
            let unwanted = self.memory.lock().unwanted_files(lease);
            if !unwanted.is_empty() {
                propose(Change::LocksUnwanted(lease, unwanted)).await?;
            }
            propose(Change::LapseLease(lease)).await
        };
        try_join_all(leases.iter().map(end)).await?;
        leases.into_iter().for_each(|lease| self.forget(lease));
        Ok(())
    }

    /// Fences by themselves the files that look settled, and takes them from the leases. Returns only when this node has
    /// ceased to lead.
    async fn release_settled(&self, mut waiting: ToFence, leases: &[LeaseId]) -> Result<(), NotLeader> {
        let all = waiting.len();
        loop {
            tokio::time::sleep(PARTIAL_LAPSE_INTERVAL).await;
            let unsettled = self.cluster.unsettled_files(&waiting).await?;
            let (stuck, ready): (ToFence, ToFence) =
                waiting.iter().partition(|(file, _)| unsettled.contains(file));
            // If all are ready, the whole fence waits for something else, such as room. A second one would rewrite all its rows.
            if ready.is_empty() || ready.len() == all {
                continue;
            }
            // One of them may get stuck yet, and the next look then leaves it out.
            let Ok(fenced) = tokio::time::timeout(LEASE_TIME, self.cluster.fence(&ready)).await else {
                continue;
            };
            fenced?;
            let settled = BTreeSet::from_iter(ready.iter().map(|&(file, _)| file));
            let release = |&lease| {
                let kept = self.memory.lock().guarding_files(lease, &settled);
                let change = Change::LapseInPart { lease, settled: settled.clone(), kept };
                self.leader.propose(None, Command::new(&self.leader, change))
            };
            try_join_all(leases.iter().map(release)).await?;
            waiting = stuck;
        }
    }

    /// A fence can wait for an operator, beside a write in doubt. Deleting the file must end that wait, though the leases
    /// that are lapsing still hold it open. Returns only when this node has ceased to lead.
    async fn bury_deleted(&self, groups: &ToFence) -> Result<(), NotLeader> {
        let files = BTreeSet::from_iter(groups.iter().map(|&(file, _)| file));
        loop {
            tokio::time::sleep(LEASE_TIME).await;
            for &file in &files {
                let holds = self.leader.peek(|tables| holds::last_holds(tables, file))?;
                let holders = BTreeSet::from_iter(holds.iter().map(|hold| hold.lease));
                if !holders.is_empty() && holders.is_subset(&self.memory.lock().lapsing) {
                    let bury = Command::new(&self.leader, Change::BuryAbandoned(file, holders));
                    self.leader.propose(None, bury).await?;
                }
            }
        }
    }
}

impl Memory {
    fn declare(&mut self, lease: LeaseId, claim: Declaration) {
        self.files.entry(claim.file).or_default().declare(lease, claim);
    }

    fn unwanted_files(&self, lease: LeaseId) -> Vec<FileId> {
        let is_unwanted = |it: &FileLocks| it.may_be_locked_for(lease) && !it.is_wanted_by_others(lease);
        self.files
            .iter()
            .filter(|(_, locks)| is_unwanted(locks))
            .map(|(&file, _)| file)
            .take(UNWANTED_MAX)
            .collect()
    }

    fn can_judge(&self, call: &protocol::namespace::RegainLocks) -> bool {
        let mut files = call.claims.iter().filter_map(|claim| self.files.get(&claim.file));
        !self.lapsing.contains(&call.lapsed) && files.all(FileLocks::has_heard_all)
    }

    /// Wakes the requests of the clients whose word a try on this file is waiting for. Returns whether there are any.
    fn post_doubts(&mut self, file: FileId) -> bool {
        let doubted = self.files.get(&file).map(FileLocks::doubted).unwrap_or_default();
        for &lease in &doubted {
            self.doubts.entry(lease).or_default().send_modify(|files| _ = files.insert(file));
        }
        !doubted.is_empty()
    }

    /// A file stays posted until no try waits for the client's word, because a reply can be lost.
    fn doubts_for(&mut self, lease: LeaseId) -> Vec<Doubt> {
        let Some(posted) = self.doubts.get(&lease) else { return Vec::new() };
        let mut ask = |file| Some(Doubt { file, date: self.files.get_mut(&file)?.ask(lease)? });
        let doubts = Vec::from_iter(posted.borrow().iter().filter_map(|&file| ask(file)));
        posted.send_if_modified(|files| {
            *files = doubts.iter().map(|doubt| doubt.file).collect();
            false
        });
        doubts
    }

    /// Also forgets the claims of clients that have closed the file.
    fn tick_files(&mut self, tables: &Tables) -> Result<(), engine::Error> {
        for (&file, locks) in &mut self.files {
            for lease in locks.clients().collect::<Vec<_>>() {
                if !holds::is_held_by(tables, file, lease)? {
                    locks.forget(lease);
                }
            }
            locks.tick();
        }
        self.files.retain(|_, locks| locks.clients().next().is_some());
        Ok(())
    }

    /// Those of `files` on which a lease may have a lock that guards other files too.
    fn guarding_files(&self, lease: LeaseId, files: &BTreeSet<FileId>) -> BTreeSet<FileId> {
        let guards = |file: &FileId| self.files.get(file).is_some_and(|it| it.may_guard_others_for(lease));
        files.iter().copied().filter(guards).collect()
    }

    /// The silences that are longer than a live client's.
    fn unusual_silences(&self) -> BTreeMap<LeaseId, u64> {
        let is_unusual =
            |it: &Silence| it.ticks > RENEWAL_TICKS || !it.was_heard && it.ticks >= UNHEARD_TICKS;
        let unusual = self.silences.iter().filter(|(_, silence)| is_unusual(silence));
        unusual.map(|(&lease, silence)| (lease, silence.ticks.min(LAPSE_TICKS - SEARCH_TICKS))).collect()
    }

    /// Adds a tick to each silence, if it `counts`. A lease with no silence on record starts with its full time.
    fn newly_silent(&mut self, leases: Vec<LeaseId>, counts: bool) -> Vec<LeaseId> {
        let lengthen = |old: &Silence| Silence { ticks: old.ticks + u64::from(counts), ..*old };
        let silence = |lease| (lease, self.silences.get(&lease).map(lengthen).unwrap_or_default());
        self.silences = leases.into_iter().map(silence).collect();
        let given_up = std::mem::take(&mut self.given_up);
        let silent = self
            .silences
            .iter()
            .filter(|&(lease, silence)| silence.ticks > LAPSE_TICKS || given_up.contains(lease));
        silent.map(|(&lease, _)| lease).filter(|lease| !self.lapsing.contains(lease)).collect()
    }

    fn stop_granting(&mut self, lease: LeaseId) {
        self.lapsing.insert(lease);
        self.files.values_mut().for_each(|locks| locks.stop_granting(lease));
    }

    /// The groups of the files that a lease may have locked or buffered, or that one of its locks may guard.
    fn to_fence(&self, tables: &Tables, lease: LeaseId) -> Result<ToFence, engine::Error> {
        let mut files = BTreeSet::from_iter(permits::files_of(tables, lease)?);
        for (&file, locks) in &self.files {
            files.extend(locks.may_be_held_by(lease).then_some(file));
        }
        if self.files.values().any(|locks| locks.may_guard_others_for(lease)) {
            files.extend(holds::files_of(tables, lease)?);
        }
        super::lock_file::id(tables)?.inspect(|file| _ = files.remove(file));
        let mut groups = Vec::new();
        for file in files {
            if let Some(Detail::File { layout, .. }) = tables.get(INODES, &file.0)?.map(|node| node.detail) {
                groups.extend(layout.groups.into_iter().map(|group| (file, group)));
            }
        }
        Ok(groups)
    }
}
