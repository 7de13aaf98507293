//! Asks some of the witnesses on behalf of many callers, at a cost that does not grow with the cluster.
//!
//! The servers that answered first are asked first the next time. More are asked only while those are late.

use std::sync::Arc;
use std::time::Duration;

use consensus::SharedRounds;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use protocol::ServerId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::NotLeader;
use crate::cluster::Service;

/// How long the servers have to answer, before twice as many are asked. It doubles each time.
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// They also have this many times as long as the quickest of them took in the last poll. When even that one is slow, the cause is the
/// network or this node's own load, and asking more servers would add to it.
const HEDGE_AFTER_QUICKEST: u32 = 3;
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
    rounds: SharedRounds,
    /// Each poll works on a copy, because slow polls overlap.
    witnesses: Mutex<Roll<Link>>,
}

#[derive(Clone)]
struct Roll<Link> {
    /// That of the cluster map from which the links were made.
    revision: Option<u64>,
    /// The quickest first.
    links: Vec<Arc<(ServerId, String, Link)>>,
    polls: u64,
    /// How long the last poll waited for its first answer.
    quickest: Duration,
}

/// How a caller's poll ended.
#[derive(PartialEq, Eq)]
pub(crate) enum Polled {
    Failed,
    Passed,
    /// It passed with half of the witnesses.
    PassedByHalf,
}

impl<Link> Panel<Link> {
    pub fn new(rounds: SharedRounds) -> Self {
        let witnesses =
            Mutex::new(Roll { revision: None, links: Vec::new(), polls: 0, quickest: Duration::ZERO });
        Self { rounds, witnesses }
    }
}

impl<Link: Clone> Panel<Link> {
    /// Callers share a poll, but only one that began after they asked.
    pub async fn poll(
        &self,
        cluster: &Service,
        motion: &impl Motion<Link = Link>,
    ) -> Result<Polled, NotLeader> {
        let passes = |polled: &Result<_, _>| matches!(polled, Ok(Polled::Passed | Polled::PassedByHalf));
        // Only the caller who polls needs room for that large future.
        let poll = async { Box::pin(self.poll_now(cluster, motion)).await };
        self.rounds.share(poll, passes).await.unwrap_or(Ok(Polled::Passed))
    }

    async fn poll_now(
        &self,
        cluster: &Service,
        motion: &impl Motion<Link = Link>,
    ) -> Result<Polled, NotLeader> {
        let mut roll = {
            let mut shared = self.witnesses.lock();
            shared.refresh(cluster, motion)?;
            shared.polls += 1;
            shared.clone()
        };
        let needed = motion.needed(roll.links.len());
        let has_passed = roll.call(motion, needed, roll.polls.is_multiple_of(POLLS_PER_SPARE)).await;
        let mut shared = self.witnesses.lock();
        if shared.revision == roll.revision {
            shared.links.clone_from(&roll.links);
            shared.quickest = roll.quickest;
        }
        if !has_passed {
            return Ok(Polled::Failed);
        }
        Ok(if needed * 2 >= roll.links.len() { Polled::PassedByHalf } else { Polled::Passed })
    }
}

impl<Link: Clone> Roll<Link> {
    fn refresh(&mut self, cluster: &Service, motion: &impl Motion<Link = Link>) -> Result<(), NotLeader> {
        let map = cluster.roster()?;
        if self.revision.replace(map.revision) != Some(map.revision) {
            let mut wanted = map.witnesses();
            self.links.retain(|link| {
                let (id, address, _) = &**link;
                wanted.get(address) == Some(id) && wanted.remove(address).is_some()
            });
            self.links.extend(
                wanted
                    .into_iter()
                    .map(|(address, id)| Arc::new((id, address.clone(), motion.connect(id, address)))),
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
        let began = Instant::now();
        let mut patience =
            (std::mem::take(&mut self.quickest) * HEDGE_AFTER_QUICKEST).clamp(HEDGE_AFTER, POLL_TIMEOUT / 8);
        let (mut calls, mut agreed, mut asked) = (FuturesUnordered::new(), Vec::new(), 0);
        while agreed.len() < needed && began.elapsed() < POLL_TIMEOUT {
            let wider = (asked * 2).max(needed + usize::from(has_spare)).min(self.links.len());
            calls.extend((asked..wider).map(|index| ask(index, self.links[index].2.clone())));
            asked = wider;
            let deadline = began + patience.min(POLL_TIMEOUT);
            while agreed.len() < needed
                && let Ok(Some(index)) = timeout_at(deadline, calls.next()).await
            {
                if agreed.is_empty() {
                    self.quickest = began.elapsed();
                }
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
