//! The leader's job that measures files on the storage servers, and commits what it finds: see [`allocation`].
//!
//! | file | when | how | what it sets |
//! |---|---|---|---|
//! | In doubt, with no writer | Within a second | A read quorum of each group lists its data | The charge and the ceiling |
//! | With a writer | Once a minute | One member of each group adds up its chunks' summaries | The charge |
//! | Written under a quota | When a client asks | A read quorum, because summaries lack the latest writes. Open claims do not count. | The charge |
//!
//! With no such file it sends and commits nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use engine::Tables;
use protocol::extents::OpenClaims;
use protocol::namespace::Answer;
use protocol::{FileId, wire};
use tokio::time::{Instant, sleep};

use super::allocation::{self, Doubt, Order};
use super::cache::Caches;
use super::{Change, Command, writers};
use crate::cluster::Need;
use crate::{Leader, NotLeader, cluster};

/// How often it looks for work.
const PERIOD: Duration = Duration::from_secs(1);
const OPEN_FILES_PERIOD: Duration = Duration::from_secs(60);
/// A file that stays in doubt is tried again after the first of these, and then ever later, up to the second.
const RETRY_MIN: Duration = Duration::from_secs(2);
const RETRY_MAX: Duration = Duration::from_secs(60);
/// How many files one command brings up to date.
const BATCH: usize = 256;
/// It rests this many times as long as a batch has taken, and so slows down when the servers are busy.
const REST_FACTOR: u32 = 2;

pub struct Measurer {
    pub leader: Leader,
    pub cluster: Arc<cluster::Service>,
    pub caches: Arc<Caches>,
}

/// By file and serial: when it was last measured, and how long to wait after that.
type Retries = BTreeMap<(FileId, u64), (Instant, Duration)>;

impl Measurer {
    /// Measures for as long as this node leads.
    pub async fn run(self: Arc<Self>) -> Result<(), NotLeader> {
        // Until then a file may have a writer that a restore has forgotten.
        while !self.cluster.is_sure(cluster::Doubt::Opens)? {
            sleep(PERIOD).await;
        }
        futures::try_join!(self.follow_changes(), self.follow_writers(), self.work_off_old_doubts()).map(drop)
    }

    /// Commits charges that include every write which has returned. A file that cannot be measured keeps its last one.
    pub async fn measure_now(&self, files: &[FileId]) -> Result<(), NotLeader> {
        for batch in files.chunks(BATCH) {
            self.measure_by(&self.orders(batch)?, |_| true).await?;
        }
        Ok(())
    }

    async fn follow_changes(&self) -> Result<(), NotLeader> {
        let mut retries = Retries::new();
        loop {
            sleep(PERIOD).await;
            let (earlier, mut from) = (std::mem::take(&mut retries), FileId(0));
            while let Some(mut orders) = self.next_in_doubt(Doubt::Recent, &mut from)? {
                let began = Instant::now();
                orders.retain(|order| order.is_at_rest);
                orders.retain_mut(|order| {
                    let key = (order.file, order.serial());
                    order.may_settle |= earlier.contains_key(&key);
                    let waiting = earlier.get(&key).filter(|(last, wait)| last.elapsed() < *wait);
                    let wait = earlier.get(&key).map_or(RETRY_MIN, |(_, wait)| RETRY_MAX.min(*wait * 2));
                    retries.insert(key, waiting.copied().unwrap_or((began, wait)));
                    waiting.is_none()
                });
                self.measure(&orders).await?;
                rest(began).await;
            }
        }
    }

    async fn follow_writers(&self) -> Result<(), NotLeader> {
        loop {
            sleep(OPEN_FILES_PERIOD).await;
            let mut from = FileId(0);
            while let Some(files) =
                self.next_page(&mut from, |tables, from| writers::files(tables, from, BATCH))?
            {
                let began = Instant::now();
                self.measure(&self.orders(&files)?).await?;
                rest(began).await;
            }
        }
    }

    /// There may be millions of these, so it remembers nothing of each. It waits longer between passes instead.
    async fn work_off_old_doubts(&self) -> Result<(), NotLeader> {
        let mut wait = PERIOD;
        loop {
            sleep(wait).await;
            while self.leader.peek(allocation::is_sweep_due)? {
                let began = Instant::now();
                if !self.commit(Change::SweepAllocations, Need::Refusable).await? {
                    break;
                }
                rest(began).await;
            }
            let mut from = FileId(0);
            while let Some(mut orders) = self.next_in_doubt(Doubt::Old, &mut from)? {
                let began = Instant::now();
                orders.iter_mut().for_each(|order| order.may_settle = true);
                self.measure(&orders).await?;
                rest(began).await;
            }
            wait = if from == FileId(0) { PERIOD } else { RETRY_MAX.min(wait * 2) };
        }
    }

    fn next_in_doubt(&self, doubt: Doubt, from: &mut FileId) -> Result<Option<Vec<Order>>, NotLeader> {
        let page = self.next_page(from, |tables, from| allocation::in_doubt(tables, doubt, from, BATCH))?;
        page.map(|files| self.orders(&files)).transpose()
    }

    fn orders(&self, files: &[FileId]) -> Result<Vec<Order>, NotLeader> {
        let knows_all_opens = self.cluster.is_sure(cluster::Doubt::Opens)?;
        self.leader.peek(|tables| {
            files.iter().filter_map(|&file| Order::new(tables, file, knows_all_opens).transpose()).collect()
        })
    }

    fn next_page(
        &self,
        from: &mut FileId,
        read: impl FnOnce(&Tables, FileId) -> Result<Vec<FileId>, engine::Error>,
    ) -> Result<Option<Vec<FileId>>, NotLeader> {
        let files = self.leader.peek(|tables| read(tables, *from))?;
        let Some(last) = files.last() else { return Ok(None) };
        *from = FileId(last.0 + 1);
        Ok(Some(files))
    }

    async fn measure(&self, orders: &[Order]) -> Result<(), NotLeader> {
        self.measure_by(orders, |order| order.is_at_rest).await
    }

    async fn measure_by(&self, orders: &[Order], needs_quorum: fn(&Order) -> bool) -> Result<(), NotLeader> {
        if orders.is_empty() {
            return Ok(());
        }
        let place = |order: &Order| (order.file, (order.layout.clone(), order.width));
        let mut counts = BTreeMap::new();
        // The claims of a file at rest are lost ones. Its ceiling must cover those, or a copier would take them for holes.
        for (is_at_rest, claims) in [(true, OpenClaims::AreData), (false, OpenClaims::AreHoles)] {
            let by_quorum =
                orders.iter().filter(|order| order.is_at_rest == is_at_rest && needs_quorum(order));
            counts.extend(self.cluster.count_allocated(&by_quorum.map(place).collect(), claims).await?);
        }
        let others = orders.iter().filter(|order| !counts.contains_key(&order.file)).map(place).collect();
        let estimates = self.cluster.estimate_allocated(&others).await?;

        let found = Vec::from_iter(orders.iter().map(|order| match counts.get(&order.file) {
            Some(count) if order.is_at_rest => Some(order.counted(count.bytes, count.is_provisional)),
            Some(count) => Some(order.estimated(count.bytes)),
            None => estimates.get(&order.file).map(|&bytes| order.estimated(bytes)),
        }));
        let news = Vec::from_iter(found.into_iter().flatten().flatten());
        if !news.is_empty() {
            self.commit(Change::Measured(news), Need::Passing).await?;
        }
        Ok(())
    }

    /// Returns whether the change has been applied.
    async fn commit(&self, change: Change, need: Need) -> Result<bool, NotLeader> {
        let Some(_room) = self.cluster.admit(wire::encode(&change).len(), need).await? else {
            return Ok(false);
        };
        let outcome = self.caches.propose_then(None, Command::new(&self.leader, change), |_| ()).await?;
        Ok(matches!(wire::decode(&outcome), Ok(Answer::Ok(()))))
    }
}

async fn rest(began: Instant) {
    sleep((began.elapsed() * REST_FACTOR).min(RETRY_MIN)).await;
}
