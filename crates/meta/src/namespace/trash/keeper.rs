//! The leader's half of the trash: it advances the clock, has entries expire, and evicts the oldest when space is short.
//!
//! Eviction in the background keeps some room free, so that a checkpoint seldom waits. What keeps it from failing is that
//! whoever is about to refuse a call for lack of room first has the trash [shrink](Keeper::shrink).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use engine::{Error, Tables};
use protocol::FileId;
use protocol::namespace::trash::TrashId;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::Change;
use super::lifetime::{self, STEP_MAX, millis};
use super::tables::{self, Bin, ITEMS, POLICIES};
use crate::namespace::{self, Command, allocation, holds, layout_of};
use crate::{Leader, NotLeader, cluster};

const POLL_PERIOD: Duration = Duration::from_secs(1);
/// The clock is advanced at least this often. A new leader loses what the last one had not committed.
const TICK_PERIOD: Duration = Duration::from_secs(STEP_MAX.as_secs() / 2);
/// How many policies or entries are read at a time.
const PAGE: usize = 256;
/// How long eviction in the background waits for the space of earlier deletes, which may never stop.
const FREEING_TIMEOUT: Duration = Duration::from_secs(60);
/// A shrink that follows another within this time evicts twice as much.
const STREAK_TIME: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 20;
/// In bytes, that stops at an eighth of what is stored.
const STEP_DOUBLINGS_MAX: u32 = 3;
/// An evicted file may still be in limbo, and a voter counts its rows as room only after a checkpoint. Both end within this time.
const ROOM_DELAY: Duration = Duration::from_secs(10);
const ROOM_POLL: Duration = Duration::from_millis(250);
/// About what an inode takes beside its bytes.
const INODE_BYTES: u64 = 4096;

pub struct Keeper {
    leader: Leader,
    cluster: Arc<cluster::Service>,
    /// Held during an eviction. It says when the last shrink ended, and how often that one had doubled.
    evicting: Mutex<Option<(Instant, u32)>>,
    /// When entries were last evicted.
    evicted: parking_lot::Mutex<Option<Instant>>,
}

impl Keeper {
    pub fn new(leader: Leader, cluster: Arc<cluster::Service>) -> Self {
        Self { leader, cluster, evicting: Mutex::default(), evicted: Default::default() }
    }

    /// Runs for as long as this node leads.
    pub async fn run(self: Arc<Self>) -> Result<(), NotLeader> {
        let (mut ticked, mut first_policy, mut short_since) = (None, 0, None);
        loop {
            sleep_until(self.leader.next_second()).await;
            first_policy = self.expire(&mut ticked, first_policy).await?;
            self.keep_room(&mut short_since).await?;
        }
    }

    /// Sees to one page of policies, and returns where the next begins.
    async fn expire(&self, ticked: &mut Option<Instant>, first: Bin) -> Result<Bin, NotLeader> {
        let page: Vec<_> = self.leader.peek(|tables| tables.range(POLICIES, first..).take(PAGE).collect())?;
        if page.is_empty() {
            ticked.take_if(|_| first == 0);
            return Ok(0);
        }
        let has_work = |policy, ahead: Duration| {
            self.leader.peek(|tables| {
                let clock = tables::state(tables)?.clock + millis(ahead);
                let has_work = lifetime::due(tables, policy, clock)?.next().is_some()
                    || lifetime::is_spent(tables, policy)?;
                Ok(has_work && namespace::unchecked_era(tables)?.is_none())
            })
        };
        let began = Instant::now();
        for &policy in &page {
            let step = ticked.map(|ticked| ticked.elapsed()).unwrap_or_default();
            if ticked.is_none() || step >= TICK_PERIOD || has_work(policy, step)? {
                *ticked = Some(Instant::now());
                self.propose(Change::Tick(step)).await?;
            }
            while has_work(policy, Duration::ZERO)? {
                self.propose(Change::Expire(policy.0)).await?;
                if began.elapsed() > POLL_PERIOD {
                    break;
                }
            }
        }
        Ok(page.get(PAGE - 1).map_or(0, |(last, _)| last + 1))
    }

    /// Evicts what the servers are short of, once their reports show the space of all that has been deleted so far.
    async fn keep_room(&self, short_since: &mut Option<Instant>) -> Result<(), NotLeader> {
        let _turn = self.evicting.lock().await;
        let bytes = if self.span()?.is_empty() { 0 } else { self.cluster.shortage()? };
        if bytes == 0 {
            *short_since = None;
            return Ok(());
        }
        let waited = short_since.get_or_insert_with(Instant::now).elapsed();
        if waited >= FREEING_TIMEOUT || waited >= POLL_PERIOD && !self.cluster.is_freeing()? {
            *short_since = None;
            self.evict_at_least(bytes, 1).await?;
        }
        Ok(())
    }

    /// The oldest entry, and the next that will come.
    fn span(&self) -> Result<Range<TrashId>, NotLeader> {
        self.leader.peek(tables::span)
    }

    /// Evicts some entries, unless `oldest` has gone already. So all who have found no room beside it share one eviction.
    pub async fn shrink(&self, oldest: TrashId) -> Result<(), NotLeader> {
        let mut last = self.evicting.lock().await;
        if self.span()?.start == oldest {
            let recent = last.filter(|(ended, _)| ended.elapsed() < STREAK_TIME);
            let doublings = recent.map_or(0, |(_, doublings)| DOUBLINGS_MAX.min(doublings + 1));
            let bytes = self.cluster.eviction_step()? << doublings.min(STEP_DOUBLINGS_MAX);
            // A long run of files that are open, or of unknown size, must not take a pass of the servers each.
            let first = self.weights_from(oldest.0, 1)?.pop().and_then(|(_, weight)| weight);
            let entries = if first.is_none_or(|weight| weight == u64::MAX) { 1 << doublings } else { 1 };
            self.evict_at_least(bytes, entries).await?;
            *last = Some((Instant::now(), doublings));
        }
        Ok(())
    }

    /// Repeats an attempt that finds no room, and shrinks the trash in between, until all that was in it at first has gone.
    pub async fn yield_to<T, F>(&self, attempt: impl Fn() -> F) -> Result<Option<T>, NotLeader>
    where
        F: Future<Output = Result<Option<T>, NotLeader>>,
    {
        let (mut end, mut emptied) = (None, None);
        loop {
            if let Some(room) = attempt().await? {
                return Ok(Some(room));
            }
            let (span, is_coming) = (self.span()?, self.has_evicted_within(ROOM_DELAY));
            if span.start >= *end.get_or_insert(span.end) {
                if !is_coming || emptied.get_or_insert_with(Instant::now).elapsed() > ROOM_DELAY {
                    return Ok(None);
                }
            } else if !is_coming {
                Box::pin(self.shrink(span.start)).await?;
            }
            sleep(ROOM_POLL).await;
        }
    }

    fn has_evicted_within(&self, time: Duration) -> bool {
        self.evicted.lock().is_some_and(|ended| ended.elapsed() < time)
    }

    /// Waits a while and returns true, if the servers are short of space and the trash is giving or has just given way.
    pub async fn await_eviction(&self) -> Result<bool, NotLeader> {
        let is_coming =
            !self.span()?.is_empty() || self.has_evicted_within(STREAK_TIME) && self.cluster.is_freeing()?;
        if !is_coming || self.cluster.shortage()? == 0 {
            return Ok(false);
        }
        sleep(ROOM_POLL).await;
        Ok(true)
    }

    /// Evicts so many bytes and returns true, or else nothing: a call that would fail anyway must not empty the trash.
    pub async fn try_to_free(&self, bytes: u64) -> Result<bool, NotLeader> {
        let oldest = self.span()?.start;
        let _turn = self.evicting.lock().await;
        // The ranks of a job all ask at once. Those that have waited for another's eviction look again.
        if self.span()?.start != oldest {
            return Ok(true);
        }
        let Some(end) = self.end_of(bytes, 1, 0).await? else { return Ok(false) };
        self.evict(end).await.map(|()| true)
    }

    async fn evict_at_least(&self, bytes: u64, entries: u64) -> Result<(), NotLeader> {
        let all = self.span()?.end;
        // It stops at a file of unknown size, so that the servers are heard before more goes.
        self.evict(self.end_of(bytes, entries, u64::MAX).await?.unwrap_or(all)).await
    }

    /// The end of the fewest oldest entries that amount to this, if the trash has so much.
    async fn end_of(
        &self,
        mut bytes: u64,
        mut entries: u64,
        if_unknown: u64,
    ) -> Result<Option<TrashId>, NotLeader> {
        let mut from = 0;
        loop {
            let page = self.weights_from(from, PAGE)?;
            if page.is_empty() {
                return Ok(None);
            }
            for (id, weight) in page {
                (from, bytes, entries) =
                    (id + 1, bytes.saturating_sub(weight.unwrap_or(if_unknown)), entries.saturating_sub(1));
                if (bytes, entries) == (0, 0) {
                    return Ok(Some(TrashId(from)));
                }
            }
            tokio::task::yield_now().await;
        }
    }

    fn weights_from(&self, first: u64, count: usize) -> Result<Vec<(u64, Option<u64>)>, NotLeader> {
        self.leader.peek(|tables| {
            let rows = tables.range(ITEMS, first..).take(count);
            rows.map(|row| row.and_then(|(id, item)| Ok((id, weigh(tables, item.inode)?)))).collect()
        })
    }

    async fn evict(&self, end: TrashId) -> Result<(), NotLeader> {
        tracing::warn!(before_version = end.0, "space is short, so the oldest files leave the trash early");
        while self.span()?.start < end {
            *self.evicted.lock() = Some(Instant::now());
            self.propose(Change::Evict(end)).await?;
        }
        Ok(())
    }

    async fn propose(&self, change: Change) -> Result<(), NotLeader> {
        self.cluster.await_forgotten_opens().await?;
        // A restore that has come to light meanwhile ends this leadership, and voids what it had decided.
        if self.leader.peek(crate::rollback::history::era)? != self.leader.era() {
            return Err(NotLeader);
        }
        self.leader
            .propose(None, Command::new(&self.leader, namespace::Change::Trash(change)))
            .await
            .map(drop)
    }
}

/// About the bytes that an inode would free, unless it is open. It then frees nothing yet, and its size may be out of date.
fn weigh(tables: &Tables, inode: FileId) -> Result<Option<u64>, Error> {
    if holds::is_held(tables, inode)? {
        return Ok(None);
    }
    let bytes = match (allocation::bounds(tables, inode)?.ceiling, allocation::charged(tables, inode)?) {
        (Some(ceiling), _) => ceiling,
        // It has not been measured, and may be of any size.
        (None, 0) if layout_of(tables, inode)?.is_some() => u64::MAX,
        (None, charged) => charged,
    };
    Ok(Some(bytes.saturating_add(INODE_BYTES)))
}
