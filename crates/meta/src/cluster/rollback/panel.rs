//! Asks some of the witnesses on behalf of many callers, at a cost that does not grow with the cluster.
//!
//! The servers that answered first are asked first the next time. More are asked only while those are late.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use protocol::ServerId;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::NotLeader;
use crate::cluster::Service;

/// How long the servers have to answer, before twice as many are asked. It doubles each time.
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// One poll in so many asks one more server, in turn. Otherwise a server that had become slow, but not by [`HEDGE_AFTER`],
/// would stay among the quickest and delay every request.
const POLLS_PER_SPARE: u64 = 4;
/// The pause before a server that has refused is asked again.
const RETRY: Duration = Duration::from_millis(100);
/// After this long a poll has failed, and the next begins with the servers as they then are.
const POLL_TIMEOUT: Duration = Duration::from_secs(4);

/// One kind of poll.
pub(crate) trait Motion {
    type Link: Clone;

    fn connect(&self, server: ServerId, address: &str) -> Self::Link;

    /// How many must agree, of so many witnesses.
    fn needed(&self, all: usize) -> usize;

    fn is_agreed_by(&self, link: &Self::Link) -> impl Future<Output = bool> + Send;
}

/// The polls of one kind in one tenure.
pub(crate) struct Panel<Link> {
    begun: AtomicU64,
    /// The number of the last poll that succeeded.
    passed: watch::Sender<u64>,
    /// Holding it is the turn to poll.
    witnesses: Mutex<Roll<Link>>,
}

struct Roll<Link> {
    /// That of the cluster map from which the links were made.
    revision: Option<u64>,
    /// The quickest first.
    links: Vec<(ServerId, String, Link)>,
}

/// How a caller's poll ended.
#[derive(PartialEq, Eq)]
pub(crate) enum Polled {
    Failed,
    Passed,
    /// It passed with half of the witnesses.
    PassedByHalf,
}

impl<Link> Default for Panel<Link> {
    fn default() -> Self {
        let witnesses = Mutex::new(Roll { revision: None, links: Vec::new() });
        Self { begun: AtomicU64::new(0), passed: watch::Sender::new(0), witnesses }
    }
}

impl<Link: Clone> Panel<Link> {
    /// Callers share a poll, but only one that began after they asked.
    pub async fn poll(
        &self,
        cluster: &Service,
        motion: &impl Motion<Link = Link>,
    ) -> Result<Polled, NotLeader> {
        let (too_early, mut passed) = (self.begun.load(SeqCst), self.passed.subscribe());
        let mut roll = tokio::select! {
            biased;
            Ok(()) = passed.wait_for(|&number| number > too_early).map_ok(drop) => return Ok(Polled::Passed),
            roll = self.witnesses.lock() => roll,
        };
        let number = self.begun.fetch_add(1, SeqCst) + 1;
        roll.refresh(cluster, motion)?;
        let needed = motion.needed(roll.links.len());
        if !roll.call(motion, needed, number.is_multiple_of(POLLS_PER_SPARE)).await {
            return Ok(Polled::Failed);
        }
        self.passed.send_replace(number);
        Ok(if needed * 2 >= roll.links.len() { Polled::PassedByHalf } else { Polled::Passed })
    }
}

impl<Link: Clone> Roll<Link> {
    fn refresh(&mut self, cluster: &Service, motion: &impl Motion<Link = Link>) -> Result<(), NotLeader> {
        let map = cluster.roster()?;
        if self.revision.replace(map.revision) != Some(map.revision) {
            let mut wanted = map.witnesses();
            self.links.retain(|(id, address, _)| {
                wanted.get(address) == Some(id) && wanted.remove(address).is_some()
            });
            self.links.extend(
                wanted.into_iter().map(|(address, id)| (id, address.clone(), motion.connect(id, address))),
            );
        }
        Ok(())
    }

    async fn call(&mut self, motion: &impl Motion<Link = Link>, needed: usize, has_spare: bool) -> bool {
        let ask = async |index: usize, link: Link| {
            while !motion.is_agreed_by(&link).await {
                sleep(RETRY).await;
            }
            index
        };
        let (began, mut patience) = (Instant::now(), HEDGE_AFTER);
        let (mut calls, mut agreed, mut asked) = (FuturesUnordered::new(), Vec::new(), 0);
        while agreed.len() < needed && began.elapsed() < POLL_TIMEOUT {
            let wider = (asked * 2).max(needed + usize::from(has_spare)).min(self.links.len());
            calls.extend((asked..wider).map(|index| ask(index, self.links[index].2.clone())));
            asked = wider;
            let deadline = began + patience.min(POLL_TIMEOUT);
            while agreed.len() < needed
                && let Ok(Some(index)) = timeout_at(deadline, calls.next()).await
            {
                agreed.push(index);
            }
            patience *= 2;
        }
        // Those that were late go last, so the next spare is another server.
        agreed.sort_unstable();
        agreed.iter().enumerate().for_each(|(place, &index)| self.links.swap(place, index));
        self.links[agreed.len()..].rotate_left(asked - agreed.len());
        agreed.len() == needed
    }
}
