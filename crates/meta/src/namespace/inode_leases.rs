//! The leader's half of leases on inodes: granting them with answers, recalling them, and waiting for their holders.
//!
//! A change takes three steps. It is *admitted*, and no lease on its subjects is granted from then until it is committed.
//! Its holders are then recalled. Last, its client waits for their acknowledgements, in a request of its own, so that
//! the wait uses up none of the user's share of the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use engine::Tables;
use parking_lot::Mutex;
use protocol::namespace::{
    Answer, AwaitAcknowledgements, AwaitTurn, FindLeased, Holder, Inode, Kind, LeaseId, LeaseReport, Place,
    Rank, Recall, RecallId, Subject, Term, UNWRITTEN_TIMEOUT,
};
use protocol::{FileId, Sabotage, sabotaged};
use tokio::sync::{Notify, OwnedMutexGuard};
use tokio::time::{Instant, sleep, timeout};

use super::lease_table::LeaseTable;
use super::schema::{ENTRIES, INODES};
use super::{answer, find, holds, writers};
use crate::{Leader, NotLeader};

/// How often the leases of clients that have lapsed are dropped.
const TIDY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a turn stands unused. Its caller may have been killed.
const TURN_TIMEOUT: Duration = Duration::from_secs(2);

pub struct InodeLeases {
    leader: Leader,
    /// Taken before the tables, never after.
    memory: Mutex<Memory>,
    /// Wakes everything that waits, but for renewals and [`Self::await_claims`].
    progress: Notify,
    /// After an election, every node's change may wait for the claims of all. So only the last claim wakes them.
    claimed: Notify,
    /// The queue for [`Memory::turn`].
    turns: Arc<tokio::sync::Mutex<()>>,
}

struct Memory {
    table: LeaseTable,
    /// Each wakes a client's renewals when it has a recall.
    bells: BTreeMap<LeaseId, Arc<Notify>>,
    turn: Option<Turn>,
    /// Files of which every holder has been told that another client writes them. Further writers recall nothing.
    known_written: BTreeSet<FileId>,
}

/// While a client has the turn, no other is admitted to a change that would recall its leases.
struct Turn {
    client: LeaseId,
    /// None until the client has acknowledged the recalls that it had.
    ready_since: Option<Instant>,
    _queue: OwnedMutexGuard<()>,
}

/// A change that may be committed. Dropping it lets its subjects be leased again.
pub struct Admission {
    leases: Arc<InodeLeases>,
    subjects: Vec<Subject>,
    changer: Option<LeaseId>,
    /// None if it will have nobody to wait for.
    pub rank: Option<Rank>,
}

impl InodeLeases {
    pub fn new(leader: Leader) -> Result<Self, NotLeader> {
        let table = LeaseTable::new(leader.peek(holds::leases)?);
        let memory =
            Mutex::new(Memory { table, bells: BTreeMap::new(), turn: None, known_written: BTreeSet::new() });
        Ok(Self { leader, memory, progress: Notify::new(), claimed: Notify::new(), turns: Arc::default() })
    }

    /// Looks a name up, and in the same step grants a lease on the place of a directory that it finds.
    pub async fn find(
        &self,
        FindLeased(place, holder): FindLeased,
        knows_all_opens: bool,
    ) -> Result<Answer<Inode>, NotLeader> {
        self.leader.confirm().await?;
        self.until(|memory, tables| {
            let found = answer(find::find(tables, &place, knows_all_opens))?;
            if let (Some(holder), Ok(Inode { attributes, .. })) = (holder, &found)
                && attributes.kind == Kind::Directory
            {
                if memory.table.is_changing(Subject::Place(attributes.id)) {
                    return Ok(None);
                }
                // If the holder has lapsed, this lasts only until the next tidying. It will claim it under its next lease.
                memory.table.grant(holder, Subject::Place(attributes.id));
            }
            Ok(Some(found))
        })
        .await
    }

    /// Waits until every client of an earlier leader has claimed its leases from this one, or has lapsed.
    pub async fn await_claims(&self) {
        loop {
            let claimed = self.claimed.notified();
            if !self.memory.lock().table.awaits_claims() {
                return;
            }
            claimed.await;
        }
    }

    /// Wakes those who wait, now that a client has reported or gone.
    fn note_progress(&self, table: &LeaseTable) {
        self.progress.notify_waiters();
        if !table.awaits_claims() {
            self.claimed.notify_waiters();
        }
    }

    /// Grants a lease on a directory's place, and recalls it at once if the directory is not where the holder has it.
    pub fn claim(&self, holder: Holder, directory: FileId, place: Option<&Place>) -> Result<(), NotLeader> {
        let mut memory = self.memory.lock();
        let is_there = |tables: &Tables, place: &Place| {
            let child = tables.get(ENTRIES, &(place.parent.0, place.name.clone()))?;
            Ok::<_, engine::Error>(child.is_some_and(|child| child.id == directory))
        };
        self.leader.peek(|tables| {
            let is_true = place.map_or(Ok(false), |place| is_there(tables, place))?;
            if is_true || tables.get(INODES, &directory.0)?.is_some_and(|node| node.attributes.links > 0) {
                memory.table.grant(holder, Subject::Place(directory));
                if !is_true {
                    memory.recall(holder.lease, Subject::Place(directory), None, false);
                }
            }
            Ok(())
        })
    }

    /// For the report of a client that is in this term.
    pub fn note_report(&self, lease: LeaseId, report: &LeaseReport) -> Result<(), NotLeader> {
        for (directory, place) in &report.claims {
            self.claim(Holder { lease, serial: report.serial }, *directory, place.as_ref())?;
        }
        let table = &mut self.memory.lock().table;
        if table.note_report(lease, report) {
            self.note_progress(table);
        }
        Ok(())
    }

    pub fn recalls_after(&self, lease: LeaseId, heard: RecallId) -> Vec<Recall> {
        self.memory.lock().table.recalls_after(lease, heard)
    }

    /// Waits until a client has a recall that it has not heard.
    pub async fn await_recall(&self, lease: LeaseId, heard: RecallId) {
        let bell = self.memory.lock().bells.entry(lease).or_default().clone();
        loop {
            let rung = bell.notified();
            if !self.recalls_after(lease, heard).is_empty() {
                return;
            }
            rung.await;
        }
    }

    /// None if the change must wait for [`Self::await_turn`].
    pub fn admit(
        self: &Arc<Self>,
        subjects: Vec<Subject>,
        changer: Option<LeaseId>,
        has_turn: bool,
    ) -> Option<Admission> {
        let memory = &mut *self.memory.lock();
        if has_turn && memory.turn.take_if(|turn| Some(turn.client) == changer).is_some() {
            self.progress.notify_waiters();
        }
        let (table, favoured) = (&mut memory.table, memory.turn.as_ref().map(|turn| turn.client));
        let must_yield = changer.is_some_and(|changer| table.is_awaited(changer));
        let is_barred = |&subject: &Subject| {
            table.awaits_claims() && !sabotaged(Sabotage::MoveBeforeClaims)
                || must_yield && table.would_wait(subject, changer)
                || favoured != changer && table.holders_of(subject).any(|holder| Some(holder) == favoured)
        };
        if subjects.iter().any(is_barred) {
            return None;
        }
        let waits = subjects.iter().any(|&subject| table.would_wait(subject, changer));
        let rank = waits.then(|| Rank(Term(self.leader.term()), table.next_rank()));
        subjects.iter().for_each(|&subject| table.begin_change(subject, changer));
        Some(Admission { leases: self.clone(), subjects, changer, rank })
    }

    /// Tells the holders of directories that have been moved. Returns what to wait for, if anything.
    pub fn recall_moved(
        &self,
        moved: &[(FileId, Place)],
        changer: Option<LeaseId>,
        rank: Option<Rank>,
    ) -> Option<AwaitAcknowledgements> {
        let memory = &mut *self.memory.lock();
        for (directory, place) in moved {
            let subject = Subject::Place(*directory);
            for holder in Vec::from_iter(memory.table.holders_of(subject)) {
                memory.recall(holder, subject, Some(place.clone()), Some(holder) == changer);
            }
        }
        self.progress.notify_waiters();
        let subjects = moved.iter().map(|&(directory, _)| Subject::Place(directory)).collect();
        let last = (Term(self.leader.term()), memory.table.last_recall());
        Some(AwaitAcknowledgements { subjects, changer, rank: rank?, last })
            .filter(|wait| memory.must_wait(wait, last.1))
    }

    /// For an open that has found no writer on another client, and so holds [`Subject::Unwritten`].
    pub fn note_unwritten(&self, file: FileId) {
        self.memory.lock().known_written.remove(&file);
    }

    /// Tells the other mounts that have a file open of a writer or a truncate that has been committed. However many
    /// clients open it for writing, only the first two cause recalls. `is_told` says that this writer knows of another.
    pub fn recall_unwritten(
        &self,
        file: FileId,
        writer: Option<LeaseId>,
        is_told: bool,
    ) -> Result<(), NotLeader> {
        let mut memory = self.memory.lock();
        self.leader.peek(|tables| {
            let has_company =
                writer.map_or(Ok(false), |it| writers::has_other_live_writer(tables, file, it))?;
            let spared = writer.filter(|_| is_told || !has_company);
            if has_company && !memory.known_written.insert(file) {
                return Ok(());
            }
            for holder in holds::holders(tables, file)? {
                if Some(holder) != spared && memory.table.may_be_mount(holder) {
                    memory.recall(holder, Subject::Unwritten(file), None, false);
                }
            }
            Ok(())
        })
    }

    /// Waits for those recalls, whichever writer has caused them. A silent mount is waited for only once.
    pub async fn await_unwritten(&self, file: FileId, writer: Option<LeaseId>) -> Result<(), NotLeader> {
        let (subject, last) = (Subject::Unwritten(file), self.memory.lock().table.last_recall());
        let awaited = |table: &LeaseTable| {
            table.debtors(subject, last).find(|&debtor| Some(debtor) != writer && !table.is_silent(debtor))
        };
        let acknowledged = self.until(|memory, _| Ok(awaited(&memory.table).is_none().then_some(())));
        timeout(UNWRITTEN_TIMEOUT, acknowledged).await.unwrap_or_else(|_| {
            let table = &mut self.memory.lock().table;
            while let Some(debtor) = awaited(table) {
                table.note_silent(debtor);
            }
            Ok(())
        })
    }

    /// For the files that a client holds again after a lapse, during which it heard of no writers.
    pub fn recall_missed_writers(&self, lease: LeaseId, files: &[FileId]) -> Result<(), NotLeader> {
        let mut memory = self.memory.lock();
        self.leader.peek(|tables| {
            for &file in files {
                match writers::has_other_live_writer(tables, file, lease)? {
                    true => memory.recall(lease, Subject::Unwritten(file), None, false),
                    false => _ = memory.known_written.remove(&file),
                }
            }
            Ok(())
        })
    }

    pub async fn await_acknowledgements(&self, call: AwaitAcknowledgements) -> Result<(), NotLeader> {
        call.changer.into_iter().for_each(|changer| self.memory.lock().table.note_rank(changer, call.rank));
        self.progress.notify_waiters();
        let (term, last) = call.last;
        let mut last = Some(last).filter(|_| term == Term(self.leader.term()));
        self.until(|memory, _| {
            if last.is_none() && !memory.table.awaits_claims() {
                last = Some(memory.table.last_recall());
            }
            Ok(last.filter(|&last| !memory.must_wait(&call, last)).map(drop))
        })
        .await?;
        // A leader that has been replaced may have heard the claims of an old term.
        self.leader.confirm().await
    }

    pub async fn await_turn(&self, AwaitTurn { mover, holds_locks }: AwaitTurn) -> Result<bool, NotLeader> {
        let Some(client) = mover.filter(|_| !holds_locks) else {
            let outcome = |memory: &mut Memory, _: &Tables| {
                let must_yield = mover.is_some_and(|mover| memory.table.is_awaited(mover));
                let is_free = memory.turn.as_ref().is_none_or(|turn| Some(turn.client) == mover);
                Ok((must_yield || is_free && !memory.table.awaits_claims()).then_some(!must_yield))
            };
            return self.until(outcome).await;
        };
        self.await_claims().await;
        let _queue = self.turns.clone().lock_owned().await;
        self.memory.lock().turn = Some(Turn { client, ready_since: None, _queue });
        self.until(|memory, _| Ok((!memory.table.is_awaited(client)).then_some(true))).await
    }

    /// For a client whose lease has ended.
    pub fn forget(&self, lease: LeaseId) {
        let table = &mut self.memory.lock().table;
        table.forget(lease);
        self.note_progress(table);
    }

    /// Drops the leases of clients that have lapsed, and a turn that is not used, for as long as this node leads.
    pub async fn keep_tidy(&self) -> Result<(), NotLeader> {
        loop {
            sleep(TIDY_INTERVAL).await;
            let Memory { table, bells, turn, known_written } = &mut *self.memory.lock();
            self.leader.peek(|tables| {
                for lease in table.clients() {
                    if !holds::exists(tables, lease)? {
                        table.forget(lease);
                    }
                }
                for file in std::mem::take(known_written) {
                    known_written.extend(writers::has_live_writer(tables, file)?.then_some(file));
                }
                Ok(())
            })?;
            bells.retain(|_, bell| Arc::strong_count(bell) > 1);
            turn.take_if(|turn| {
                !table.is_awaited(turn.client)
                    && turn.ready_since.get_or_insert_with(Instant::now).elapsed() >= TURN_TIMEOUT
            });
            self.note_progress(table);
        }
    }

    async fn until<T>(
        &self,
        mut step: impl FnMut(&mut Memory, &Tables) -> Result<Option<T>, engine::Error>,
    ) -> Result<T, NotLeader> {
        loop {
            let progress = self.progress.notified();
            let outcome = {
                let memory = &mut *self.memory.lock();
                self.leader.peek(|tables| step(memory, tables))?
            };
            match outcome {
                Some(outcome) => return Ok(outcome),
                None => progress.await,
            }
        }
    }
}

impl Memory {
    fn recall(&mut self, lease: LeaseId, subject: Subject, place: Option<Place>, is_own: bool) {
        self.table.recall(lease, subject, place, is_own);
        self.bells.get(&lease).inspect(|bell| bell.notify_waiters());
    }

    fn must_wait(&self, call: &AwaitAcknowledgements, last: RecallId) -> bool {
        let awaits_claims = self.table.awaits_claims() && !sabotaged(Sabotage::MoveBeforeClaims);
        call.subjects
            .iter()
            .any(|&subject| awaits_claims || self.table.is_owed(subject, call.changer, last, Some(call.rank)))
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        let table = &mut self.leases.memory.lock().table;
        self.subjects.iter().for_each(|&subject| table.end_change(subject, self.changer));
        self.leases.progress.notify_waiters();
    }
}
