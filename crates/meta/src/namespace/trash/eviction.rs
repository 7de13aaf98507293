//! Takes entries out of the trash before their time, when space is short.
//!
//! There is one rule: an entry leaves only if it holds some of what is short, and only if the trash as a whole holds enough of
//! that to be of use. For example, another program has overfilled a disk by 100 MiB. With 40 MiB of the trash on that disk,
//! nothing leaves, and the call fails. With 400 MiB, the oldest entries that have fragments there leave.
//!
//! Eviction in the background keeps some room free, so that a checkpoint seldom waits. What keeps it from failing is that
//! whoever is about to refuse a call for lack of room first asks the trash.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use protocol::namespace::trash::{ShrinkTrash, TrashId};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::lifetime::DROPS_MAX;
use super::tables::{self, ITEMS, Item};
use super::weights::{Weight, weigh};
use super::{Change, propose};
use crate::cluster::{self, Grant, Need, Resource, Shortage};
use crate::namespace::measurer::Measurer;
use crate::namespace::{allocation, holds, restored};
use crate::{Leader, NotLeader};

/// How many entries are read at a time.
const PAGE: usize = 256;
/// Every server reports within this time.
const REPORT_PERIOD: Duration = Duration::from_secs(1);
/// How long eviction in the background waits for the space of earlier deletes, which may never stop.
const FREEING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long one pass over the trash waits for files to be measured. The others count by their last figures.
const MEASURE_TIMEOUT: Duration = Duration::from_secs(2);
/// An eviction for a call that follows another within this time leaves twice the slack, so many times at most.
const STREAK_TIME: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 3;
/// An evicted file may still be in limbo, and a voter counts its rows as room only after a checkpoint. Both end within this time.
const ROOM_DELAY: Duration = Duration::from_secs(10);
/// A voter that has just run out of room cuts its log and makes a checkpoint within this time. That may be all that it needs.
const SETTLING_TIME: Duration = Duration::from_secs(4);
const ROOM_POLL: Duration = Duration::from_millis(250);
/// The weight of a whole trash that has not changed is used again for this many times as long as it took to find.
const REUSE_FACTOR: u32 = 10;

pub struct Evictor {
    leader: Leader,
    cluster: Arc<cluster::Service>,
    measurer: Arc<Measurer>,
    /// Held during an eviction. It says how often the last one's slack had doubled.
    turn: Mutex<u32>,
    /// When entries were last evicted.
    evicted: parking_lot::Mutex<Option<Instant>>,
    /// When the voters last had room for a change.
    admitted: parking_lot::Mutex<Option<Instant>>,
    /// The last weight of the whole trash, with the trash's span then, and until when it may be used. Without it, each call
    /// that a full disk refuses would read millions of entries.
    total: parking_lot::Mutex<Option<(Weight, Range<TrashId>, Instant)>>,
    /// By disk: what its server stores once it has refilled half of the room that the last eviction gave. If it is short again
    /// with less, another program has taken that room, and would take more. So only a call that waits can have it then.
    refilled_at: parking_lot::Mutex<BTreeMap<Resource, u64>>,
}

impl Evictor {
    pub fn new(measurer: Arc<Measurer>) -> Self {
        let (leader, cluster) = (measurer.leader.clone(), measurer.cluster.clone());
        let (turn, evicted, admitted, total, refilled_at) = Default::default();
        Self { leader, cluster, measurer, turn, evicted, admitted, total, refilled_at }
    }

    /// Evicts what the servers are short of, once their reports show the space of all that has been deleted so far.
    pub(super) async fn keep_room(&self, short_since: &mut Option<Instant>) -> Result<(), NotLeader> {
        let _turn = self.turn.lock().await;
        let mut shortages = if self.span()?.is_empty() { Vec::new() } else { self.cluster.shortages()? };
        for for_writes in shortages.iter_mut().filter(|it| !it.needs_all) {
            let (stored, refilled_at) = (self.cluster.stored_by_disk()?, self.refilled_at.lock());
            for_writes.lacks.retain(|disk, _| stored.get(disk) >= refilled_at.get(disk));
        }
        shortages.retain(|it| !it.lacks.is_empty());
        if shortages.is_empty() {
            *short_since = None;
            return Ok(());
        }
        let waited = short_since.get_or_insert_with(Instant::now).elapsed();
        if waited >= FREEING_TIMEOUT || waited >= REPORT_PERIOD && !self.cluster.is_freeing()? {
            *short_since = None;
            self.relieve(shortages).await?;
        }
        Ok(())
    }

    /// Serves a [`ShrinkTrash`]. All the servers that have found no room at the same time share one eviction.
    pub async fn shrink(&self, call: ShrinkTrash) -> Result<Option<TrashId>, NotLeader> {
        let asked = Instant::now();
        let mut doublings = self.turn.lock().await;
        if self.has_evicted_within(call.age.saturating_add(asked.elapsed())) {
            return Ok(Some(self.span()?.start));
        }
        *doublings = if self.has_evicted_within(STREAK_TIME) { DOUBLINGS_MAX.min(*doublings + 1) } else { 0 };
        let shortage = self.cluster.shortage_on(call.server, call.lack, 1 << *doublings)?;
        self.relieve(vec![shortage]).await
    }

    /// Like [`cluster::Service::admit`], but the trash gives way. A change waits for two evictions at most.
    pub async fn admit(&self, bytes: usize, need: Need) -> Result<Option<Grant<'_>>, NotLeader> {
        let began = Instant::now();
        while began.elapsed() < 2 * ROOM_DELAY {
            if let Some(grant) = self.cluster.admit(bytes, need).await? {
                *self.admitted.lock() = Some(Instant::now());
                return Ok(Some(grant));
            }
            let turn = self.turn.lock().await;
            if !self.has_evicted_within(ROOM_DELAY) {
                let is_settled =
                    self.admitted.lock().is_none_or(|last| last.min(began).elapsed() >= SETTLING_TIME);
                let shortages = self.cluster.voters_shortages(bytes, need);
                if self.span()?.is_empty() || is_settled && Box::pin(self.relieve(shortages)).await?.is_none()
                {
                    break;
                }
            }
            drop(turn);
            sleep(ROOM_POLL).await;
        }
        Ok(None)
    }

    /// Waits a while and returns true, if the servers are short of space and the trash will give or has just given way.
    pub async fn await_eviction(&self) -> Result<bool, NotLeader> {
        let shortages = self.cluster.shortages()?;
        let is_coming = !shortages.is_empty()
            && (self.has_evicted_within(STREAK_TIME) && self.cluster.is_freeing()?
                || self.first_relievable(shortages).await?.is_some());
        if is_coming {
            sleep(ROOM_POLL).await;
        }
        Ok(is_coming)
    }

    /// How many bytes of files would fit if the trash gave way. It stops counting at `enough`, and evicts nothing.
    pub async fn free_without_trash(&self, enough: u64) -> Result<u64, NotLeader> {
        let free = |freed: &Weight| self.cluster.free_after(|server| freed.on(Resource::Disk(server)));
        free(&self.weigh_until(|freed| free(freed).is_ok_and(|free| free >= enough)).await?)
    }

    /// Evicts for the first of these shortages that the trash can relieve. Returns the oldest entry that has left.
    async fn relieve(&self, shortages: Vec<Shortage>) -> Result<Option<TrashId>, NotLeader> {
        let Some(Shortage { mut lacks, .. }) = self.first_relievable(shortages).await? else {
            return Ok(None);
        };
        tracing::warn!(
            ?lacks,
            "space is short, so the oldest files that take some of it leave the trash early"
        );
        let (mut chosen, mut freed) = (Vec::new(), Weight::default());
        let choose = |page: Vec<(TrashId, Weight)>| {
            for (id, weight) in page {
                if weight.0.keys().any(|resource| lacks.contains_key(resource)) {
                    chosen.push(id);
                    freed.absorb(&weight);
                    lacks.retain(|&resource, lack| freed.on(resource) < lack.wanted);
                }
            }
            if lacks.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let _has_all_slack = self.scan(choose).await?.is_break();
        let stored = self.cluster.stored_by_disk()?.into_iter().filter(|&(disk, _)| freed.on(disk) > 0);
        self.refilled_at
            .lock()
            .extend(stored.map(|(disk, bytes)| (disk, bytes.saturating_sub(freed.on(disk) / 2))));
        for entries in chosen.chunks(DROPS_MAX) {
            propose(&self.leader, &self.cluster, Change::EvictEach(entries.into())).await?;
            *self.evicted.lock() = Some(Instant::now());
        }
        Ok(chosen.first().copied())
    }

    /// The first shortage for which the trash holds enough, without the lacks for which it does not.
    async fn first_relievable(&self, shortages: Vec<Shortage>) -> Result<Option<Shortage>, NotLeader> {
        let Some(first) = shortages.first() else { return Ok(None) };
        let covers_first = |held: &Weight| first.lacks.iter().all(|(&it, lack)| held.on(it) >= lack.least);
        let held = self.weigh_until(covers_first).await?;
        Ok(shortages.into_iter().find_map(|mut shortage| {
            let needed = if shortage.needs_all { shortage.lacks.len() } else { 1 };
            shortage.lacks.retain(|&resource, lack| held.on(resource) >= lack.least);
            (shortage.lacks.len() >= needed).then_some(shortage)
        }))
    }

    /// The weight of the whole trash, or of a part that is enough.
    async fn weigh_until(&self, is_enough: impl Fn(&Weight) -> bool) -> Result<Weight, NotLeader> {
        let (span, began, mut sum) = (self.span()?, Instant::now(), Weight::default());
        if let Some((total, ..)) = self.total.lock().as_ref().filter(|it| it.1 == span && began < it.2) {
            return Ok(total.clone());
        }
        let mut pages = 0;
        let add = |page: Vec<(TrashId, Weight)>| {
            pages += 1;
            page.iter().for_each(|(_, weight)| sum.absorb(weight));
            if is_enough(&sum) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        if self.scan(add).await?.is_continue() && pages > 1 {
            *self.total.lock() = Some((sum.clone(), span, began + began.elapsed() * REUSE_FACTOR));
        }
        Ok(sum)
    }

    /// Weighs the entries a page at a time, from the oldest on.
    async fn scan(
        &self,
        mut visit: impl FnMut(Vec<(TrashId, Weight)>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, NotLeader> {
        let Range { start: TrashId(mut from), end: TrashId(end) } = self.span()?;
        let (seating, deadline) = (self.cluster.seating()?, Instant::now() + MEASURE_TIMEOUT);
        loop {
            let page: Vec<_> =
                self.leader.peek(|tables| tables.range(ITEMS, from..end).take(PAGE).collect())?;
            let Some((last, _)) = page.last() else { return Ok(ControlFlow::Continue(())) };
            from = last + 1;
            if Instant::now() < deadline {
                timeout_at(deadline, Box::pin(self.measure(&page))).await.unwrap_or(Ok(()))?;
            }
            let weights = self.leader.peek(|tables| {
                let weight = |id, item: &Item| match restored::is_pinned(tables, id, item.inode)? {
                    true => Ok((id, Weight::default())),
                    false => Ok((id, weigh(tables, item, &seating)?)),
                };
                page.iter().map(|(id, item)| weight(TrashId(*id), item)).collect()
            })?;
            if visit(weights).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            tokio::task::yield_now().await;
        }
    }

    /// A checkpoint that many nodes have written may be deleted before its bytes have been counted.
    async fn measure(&self, page: &[(u64, Item)]) -> Result<(), NotLeader> {
        let mut files = Vec::new();
        for &(_, Item { inode, .. }) in page {
            if self.leader.peek(|tables| {
                Ok(allocation::is_unmeasured(tables, inode)? && !holds::is_held(tables, inode)?)
            })? {
                files.push(inode);
            }
        }
        self.measurer.measure_now(&files).await
    }

    fn span(&self) -> Result<Range<TrashId>, NotLeader> {
        self.leader.peek(tables::span)
    }

    fn has_evicted_within(&self, time: Duration) -> bool {
        self.evicted.lock().is_some_and(|ended| ended.elapsed() < time)
    }
}
