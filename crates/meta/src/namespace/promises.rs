//! Counts the room that `fallocate` has promised, so that no byte is promised twice.
//!
//! Records are never updated in place, so no room can be set aside for them. A promise therefore binds only later promises,
//! and shows in `statfs`. It never makes a write fail, and writes tell the service nothing.
//!
//! Bytes that have been written count as used, and so must cease to count as promised. The leader learns of them by asking
//! the storage servers: every so often, and before it refuses anything.

use std::ops::Range;
use std::time::Duration;

use engine::{Table, Tables};
use futures::{StreamExt, stream};
use protocol::namespace::{Allocate, Refusal};
use protocol::{FileId, Timestamp, overlap};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::schema::Node;
use super::{Change, Command, Stop, allocation, answer, layout_of, quota, rules, trash};
use crate::{Leader, NotLeader, cluster};

/// By inode.
const PROMISES: Table<u64, Promise> = Table::new(85);
/// The sum of what is outstanding of them.
const PROMISED: Table<(), u64> = Table::new(86);
/// By inode: ranges that its promise is known to include, which neither overlap nor touch.
const PARTS: Table<u64, Vec<Range<u64>>> = Table::new(245);

/// A range beyond this many parts counts again each time that it is repeated.
const PARTS_MAX: usize = 1024;
/// A file that ends before one such part of the free space is checked, but not counted. That bounds the table.
const COUNTED_PARTS: u64 = 10_000;
const REVIEW_PERIOD: Duration = Duration::from_secs(10);
/// How many files one command brings up to date, and how many of them are asked about at a time.
const REVIEW_PAGE: usize = 256;
const REVIEWS_AT_ONCE: usize = 8;
/// How long a call that does not seem to fit waits for a review.
const REVIEW_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that a promise waits for space to be freed, and how often it looks.
const ROOM_TIMEOUT: Duration = Duration::from_secs(15);
const ROOM_POLL: Duration = Duration::from_millis(250);
/// How many calls of the same size are allowed for, beside the one that is being judged.
const RIVALS_MAX: u64 = 1024;
/// Every server that is up reports within this time.
const REPORT_AGE_MAX: Duration = Duration::from_millis(1250);

/// All that one file has been promised.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// From the first promised byte to the last.
    hull: Range<u64>,
    /// The sum of what each call has added to the [`PARTS`], up to the length of the hull.
    bytes: u64,
    /// How many bytes of the hull were last known to be stored.
    stored: u64,
}

impl Promise {
    fn outstanding(&self) -> u64 {
        self.bytes.saturating_sub(self.stored)
    }

    /// What is yet to be charged to the file's accounts. Its writers report their bytes before the servers show them.
    fn uncharged(&self, tables: &Tables, file: FileId) -> Result<u64, engine::Error> {
        Ok(self.outstanding().min(self.bytes.saturating_sub(allocation::charged(tables, file)?)))
    }

    fn with(&self, range: &Range<u64>, parts: &[Range<u64>]) -> Self {
        let old = if self.hull.is_empty() { range } else { &self.hull };
        let hull = old.start.min(range.start)..old.end.max(range.end);
        let repeated: u64 = parts.iter().filter_map(|part| overlap(part, range)).map(|it| length(&it)).sum();
        let bytes = self.bytes.saturating_add(length(range) - repeated).min(length(&hull));
        Self { hull, bytes, stored: self.stored }
    }
}

fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

/// An [`Allocate`], with what the leader has found out for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    call: Allocate,
    /// The hull that the promise would have, and how much of it is stored, if the leader has asked.
    counted: Option<(Range<u64>, u64)>,
    free: u64,
}

impl Proposal {
    /// The file's promise before and after, or none if it does not fit.
    fn judge(&self, tables: &Tables) -> Result<Option<(Promise, Promise)>, engine::Error> {
        (self.shortfall(tables)? == 0).then(|| self.change(tables)).transpose()
    }

    /// How many more bytes would have to be free.
    fn shortfall(&self, tables: &Tables) -> Result<u64, engine::Error> {
        let (old, new) = self.change(tables)?;
        let growth = new.outstanding().saturating_sub(old.outstanding());
        Ok(if growth == 0 { 0 } else { growth.saturating_add(total(tables)?).saturating_sub(self.free) })
    }

    fn check_quotas(&self, tables: &Tables, now: Timestamp) -> Result<(), Stop> {
        let (old, new) = self.change(tables)?;
        if new.outstanding() <= old.outstanding() {
            return Ok(());
        }
        quota::check_promise(tables, self.call.id, new.uncharged(tables, self.call.id)?, now)
    }

    fn change(&self, tables: &Tables) -> Result<(Promise, Promise), engine::Error> {
        let old = of(tables, self.call.id)?;
        let mut new = old.with(&self.call.range, &parts_of(tables, self.call.id)?);
        if let Some((_, stored)) = self.counted.as_ref().filter(|(hull, _)| *hull == new.hull) {
            new.stored = *stored;
        }
        Ok((old, new))
    }
}

/// The bytes that are promised, and not known to be written.
pub fn total(tables: &Tables) -> Result<u64, engine::Error> {
    Ok(tables.get(PROMISED, &())?.unwrap_or_default())
}

/// For each file, the bytes that are promised, and not yet charged to its accounts.
pub fn uncharged(tables: &Tables) -> impl Iterator<Item = Result<(FileId, u64), engine::Error>> {
    tables.range(PROMISES, ..).map(|row| {
        let (file, promise) = row?;
        Ok((FileId(file), promise.uncharged(tables, FileId(file))?))
    })
}

fn parts_of(tables: &Tables, file: FileId) -> Result<Vec<Range<u64>>, engine::Error> {
    Ok(tables.get(PARTS, &file.0)?.unwrap_or_default())
}

/// Keeps only what lies before `end`.
fn cut_parts(tables: &mut Tables, file: FileId, end: u64) -> Result<(), engine::Error> {
    let old = parts_of(tables, file)?;
    match Vec::from_iter(old.iter().filter_map(|part| overlap(part, &(0..end)))) {
        new if new == old => {}
        new if new.is_empty() => tables.delete(PARTS, &file.0),
        new => tables.put(PARTS, &file.0, &new),
    }
    Ok(())
}

fn of(tables: &Tables, file: FileId) -> Result<Promise, engine::Error> {
    Ok(tables.get(PROMISES, &file.0)?.unwrap_or_default())
}

/// The one place where a promise changes.
fn replace(tables: &mut Tables, file: FileId, new: Promise) -> Result<(), engine::Error> {
    let old = of(tables, file)?;
    if new != old {
        let total = total(tables)? - old.outstanding() + new.outstanding();
        tables.put(PROMISED, &(), &total);
        cut_parts(tables, file, new.hull.end)?;
        if new.hull.is_empty() {
            tables.delete(PROMISES, &file.0)
        } else {
            tables.put(PROMISES, &file.0, &new)
        }
    }
    Ok(())
}

/// A [`make`] that also notes its range, so that a repetition adds nothing.
pub fn make_once(tables: &mut Tables, proposal: &Proposal, now: Timestamp) -> Result<(), Stop> {
    make(tables, proposal, now)?;
    let Allocate { id, range } = &proposal.call;
    let touches = |part: &Range<u64>| part.start <= range.end && range.start <= part.end;
    let (joined, mut parts): (Vec<_>, Vec<_>) = parts_of(tables, *id)?.into_iter().partition(touches);
    if parts.len() < PARTS_MAX && !range.is_empty() {
        parts.push(joined.iter().fold(range.clone(), |all, it| all.start.min(it.start)..all.end.max(it.end)));
        tables.put(PARTS, &id.0, &parts);
    }
    Ok(())
}

pub fn make(tables: &mut Tables, proposal: &Proposal, now: Timestamp) -> Result<(), Stop> {
    Node::load(tables, proposal.call.id)?.layout()?;
    proposal.check_quotas(tables, now)?;
    let (_, new) = proposal.judge(tables)?.ok_or(Refusal::DoesNotFit)?;
    Ok(replace(tables, proposal.call.id, new)?)
}

/// Gives back what lies beyond a truncate. A file that is deleted is cut to nothing.
pub fn cut(tables: &mut Tables, file: FileId, size: u64) -> Result<(), engine::Error> {
    let old = of(tables, file)?;
    let hull = old.hull.start..old.hull.end.min(size);
    let beyond = parts_of(tables, file)?.into_iter().filter_map(|part| overlap(&part, &(size..u64::MAX)));
    let bytes = old.bytes.saturating_sub(beyond.map(|it| length(&it)).sum());
    let new = Promise { bytes: bytes.min(length(&hull)), hull, ..old };
    replace(tables, file, if new.hull.is_empty() { Promise::default() } else { new })
}

/// Takes a review's findings: each promise as it was read, and what it is now. One that has changed meanwhile is left alone.
pub fn revise(tables: &mut Tables, findings: Vec<(FileId, Promise, Promise)>) -> Result<(), Stop> {
    for (file, old, new) in findings {
        if of(tables, file)? == old {
            replace(tables, file, new)?;
        }
    }
    Ok(())
}

/// The leader's half.
pub struct Reviewer<'a> {
    pub leader: &'a Leader,
    pub cluster: &'a cluster::Service,
}

impl Reviewer<'_> {
    /// What to commit for a call. There is nothing if it fits and is too small to count, or has been promised already.
    pub async fn prepare(
        &self,
        call: Allocate,
        trash: &trash::Evictor,
    ) -> Result<Option<Proposal>, NotLeader> {
        let cluster::Capacity { total, free, .. } = self.cluster.capacity().await?;
        let mut proposal = Proposal { call, counted: None, free };
        let Allocate { id, range } = proposal.call.clone();
        let lacks_room =
            self.leader.read(|tables| proposal.judge(tables)).await?.is_none() && length(&range) <= total;
        rules::ensure_adopted(self.leader).await?;
        // Bytes that have been written since the last review count twice.
        if lacks_room || self.is_over_quota(&proposal)? {
            let review = async {
                self.review().await?;
                let hull = self.leader.peek(|tables| of(tables, id))?.with(&range, &[]).hull;
                proposal.counted = self.stored(id, hull.clone()).await?.map(|stored| (hull, stored));
                Ok(())
            };
            timeout(REVIEW_TIMEOUT, review).await.unwrap_or(Ok(()))?;
        }
        if lacks_room {
            self.await_room(&mut proposal).await?;
            // The trash counts as room, but gives way only to the writes. They may never come.
            if let shortfall @ 1.. = self.leader.peek(|tables| proposal.shortfall(tables))? {
                // The ranks of a job all ask at once, so others' promises may be committed before this one.
                let enough = proposal
                    .free
                    .saturating_add(shortfall)
                    .saturating_add(length(&range).saturating_mul(RIVALS_MAX));
                proposal.free = proposal.free.max(trash.free_without_trash(enough).await?);
            }
        }
        let judged = self.leader.peek(|tables| proposal.judge(tables))?;
        let is_needless = judged.is_some_and(|(old, new)| old == new || range.end < free / COUNTED_PARTS);
        Ok((!is_needless).then_some(proposal))
    }

    fn is_over_quota(&self, proposal: &Proposal) -> Result<bool, NotLeader> {
        let now = self.leader.now();
        Ok(self.leader.peek(|tables| answer(proposal.check_quotas(tables, now)))?.is_err())
    }

    /// Like a write, a promise that does not fit waits for the space of what has been deleted.
    async fn await_room(&self, proposal: &mut Proposal) -> Result<(), NotLeader> {
        let began = tokio::time::Instant::now();
        loop {
            // The reports may be from before a truncate that has just returned.
            let may_grow = began.elapsed() < REPORT_AGE_MAX || self.cluster.is_freeing()?;
            proposal.free = self.cluster.capacity().await?.free;
            if !may_grow
                || began.elapsed() >= ROOM_TIMEOUT
                || self.leader.peek(|tables| proposal.judge(tables))?.is_some()
            {
                return Ok(());
            }
            sleep(ROOM_POLL).await;
        }
    }

    /// Reviews the promises for as long as this node leads.
    pub async fn run(&self) -> Result<(), NotLeader> {
        loop {
            sleep(REVIEW_PERIOD).await;
            self.review().await?;
        }
    }

    async fn review(&self) -> Result<(), NotLeader> {
        let mut from = 0;
        loop {
            let read = |tables: &Tables| tables.range(PROMISES, from..).take(REVIEW_PAGE).collect();
            let page: Vec<(u64, Promise)> = self.leader.peek(read)?;
            let Some(&(last, _)) = page.last() else { return Ok(()) };
            let least = self.cluster.capacity().await?.free / COUNTED_PARTS;
            let find = |(file, old): (u64, Promise)| async move {
                let stored = self.stored(FileId(file), old.hull.clone()).await.ok()??;
                let new = Promise { stored, ..old.clone() };
                let new = if new.outstanding() <= least { Promise::default() } else { new };
                (new != old).then_some((FileId(file), old, new))
            };
            let found: Vec<_> = stream::iter(page).map(find).buffered(REVIEWS_AT_ONCE).collect().await;
            let findings = Vec::from_iter(found.into_iter().flatten());
            if !findings.is_empty() {
                self.leader
                    .propose(None, Command::new(self.leader, Change::RevisePromises(findings)))
                    .await?;
            }
            let Some(next) = last.checked_add(1) else { return Ok(()) };
            from = next;
        }
    }

    /// How many bytes of a range are stored, if every group of the file can tell.
    async fn stored(&self, file: FileId, range: Range<u64>) -> Result<Option<u64>, NotLeader> {
        let groups = self
            .leader
            .peek(|tables| layout_of(tables, file))?
            .map(|it| it.groups_within(it.width_for(range.end)))
            .unwrap_or_default();
        self.cluster.count_stored(file, &groups, range).await
    }
}
