//! Lets the storage servers decide which history may serve.
//!
//! After `stripeline recover`, or a restore by hand, a majority of the old voters may come back where the new leader cannot
//! reach it. Raft cannot tell, because the two groups of voters have nobody in common. But they share the storage servers,
//! and each of those keeps the stamp of the history that it last registered with. So:
//!
//! - A restored service serves no names until **more than half** of the servers have stored a stamp of its era.
//! - Any leader answers a request only once **at least half** of the servers have shown, after the request arrived, a stamp
//!   that is in its own history or of an earlier era.
//!
//! The two sets overlap, so from the first answer of the new history, the old one gives none. No clock is involved.
//! Servers that an operator has removed do not count, and removing them needs no names.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use protocol::history::Stamp;
use protocol::meta::{Question, Verdict};
use protocol::wire;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use transport::Link;

use crate::context::Context;
use crate::{Deposed, Leader, cluster, history};

/// How long the quickest half has to answer, before the other servers are asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// The pause before a server is asked again.
const RETRY: Duration = Duration::from_millis(200);
/// After this long a roll call has failed, and the next begins with the servers as they then are.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(4);

/// The storage servers' say in one tenure.
pub(crate) struct Witnesses {
    leader: Leader,
    context: Arc<Context>,
    cluster: Arc<cluster::Service>,
    begun: AtomicU64,
    /// The number of the last roll call that succeeded.
    passed: watch::Sender<u64>,
    /// Whether the last one failed.
    is_stalled: watch::Sender<bool>,
    /// Holding it is the turn to call the next roll. The flag is set for the servers that answered the last one first.
    links: Mutex<BTreeMap<String, (Link, bool)>>,
}

impl Witnesses {
    pub fn new(leader: Leader, context: Arc<Context>, cluster: Arc<cluster::Service>) -> Self {
        let (begun, passed, is_stalled, links) = Default::default();
        Self { leader, context, cluster, begun, passed, is_stalled, links }
    }

    /// Waits until this era may serve at all.
    pub async fn establish(&self) -> Result<(), Deposed> {
        while !self.leader.peek(history::is_established)? {
            let (all, silent) = self.cluster.witnesses()?;
            // A server sends heartbeats only once the stamp of its registration is on its disk.
            if silent.len() * 2 < all.len() {
                self.leader.propose(None, history::Command::Establish(self.leader.era())).await?;
            } else {
                sleep(RETRY).await;
            }
        }
        Ok(())
    }

    /// Returns once it is known that no other history had begun to serve when the call began. Callers share a roll call,
    /// but only one that began after they asked.
    pub async fn confirm(&self) -> Result<(), Deposed> {
        let (too_early, mut passed) = (self.begun.load(SeqCst), self.passed.subscribe());
        while *self.passed.borrow() <= too_early {
            let mut links = tokio::select! {
                biased;
                Ok(()) = passed.wait_for(|&number| number > too_early).map_ok(drop) => break,
                links = self.links.lock() => links,
            };
            let (number, addresses) =
                (self.begun.fetch_add(1, SeqCst) + 1, self.cluster.witness_addresses()?);
            let has_passed = timeout(ROLL_CALL_TIMEOUT, self.call_roll(&mut links, addresses)).await.is_ok();
            self.is_stalled.send_if_modified(|stalled| std::mem::replace(stalled, !has_passed) == has_passed);
            if has_passed {
                self.passed.send_replace(number);
            }
        }
        Ok(())
    }

    /// Ends the tenure when a roll call fails. Clients cannot renew their leases then, so those must not run out. The next
    /// tenure starts their clocks afresh, once it has witnesses.
    pub async fn resign_when_stalled(&self) -> Result<Infallible, Deposed> {
        drop(self.is_stalled.subscribe().wait_for(|stalled| *stalled).await);
        tracing::warn!("most storage servers are silent or follow a restored service, so names wait");
        self.leader.tenure.resign();
        Err(Deposed)
    }

    /// What `status` says while names wait.
    pub fn finding(&self) -> Result<Option<String>, Deposed> {
        let (all, silent) = self.cluster.witnesses()?;
        let (needed, reason) = match self.leader.peek(history::is_established)? {
            false => {
                (all.len() / 2 + 1, "the metadata was restored, and the old voters might still be serving")
            }
            true if *self.is_stalled.borrow() => {
                (all.len().div_ceil(2), "the others might follow a restored service")
            }
            true => return Ok(None),
        };
        Ok((all.len() - silent.len() < needed).then(|| {
            format!(
                "names wait until {needed} of the {} storage servers answer, because {reason}; start {}, or \
                 `stripeline server remove --force` those that are gone for good",
                all.len(),
                silent.join(", ")
            )
        }))
    }

    async fn call_roll(&self, links: &mut BTreeMap<String, (Link, bool)>, addresses: Vec<String>) {
        links.retain(|address, _| addresses.binary_search(address).is_ok());
        for address in addresses {
            links.entry(address).or_insert_with_key(|address| (self.context.link_to(address), false));
        }
        let needed = links.len().div_ceil(2);
        let hedges = links.values().filter(|(_, is_quick)| *is_quick).count() >= needed;
        let calls = links.values_mut().map(|(link, is_quick)| async move {
            if !std::mem::take(is_quick) && hedges {
                sleep(HEDGE_AFTER).await;
            }
            while !self.is_endorsed_by(link).await {
                sleep(RETRY).await;
            }
            *is_quick = true;
        });
        calls.collect::<FuturesUnordered<_>>().take(needed).count().await;
    }

    async fn is_endorsed_by(&self, link: &Link) -> bool {
        let Ok(answer) = self.context.ask(link, Question::LastStamp).await else { return false };
        if answer.verdict != Verdict::Answered {
            return false;
        }
        // It is sent only if it is later than this node's. One from a later recovery stops this node's voter.
        answer.directory.into_iter().for_each(|directory| self.context.link.hear_of(directory));
        let Ok(Some(stamp)) = wire::decode::<Option<Stamp>>(&answer.reply) else { return false };
        stamp.era < self.leader.era() || self.leader.peek(|tables| history::covers(tables, stamp)) == Ok(true)
    }
}
