//! Lets the storage servers decide which history may serve.
//!
//! After `stripeline recover`, or a restore by hand, a majority of the old voters may come back where the new leader cannot
//! reach it. Raft cannot tell, because the two groups of voters have nobody in common. But they share the storage servers,
//! and each of those keeps the stamp of the history that it last registered with. So:
//!
//! - Any leader answers a request only once **at least half** of its *witnesses* have shown, after the request arrived, a
//!   stamp that is in its own history or of an earlier era. They are the servers that its groups name, so one that died
//!   and was rebuilt elsewhere does not count.
//! - A restored service serves no names until **three more of those witnesses** have stored a stamp of its era **than
//!   there are silent servers**, or none is silent. It counts a server as a witness only if it knows the latest members of one of that server's groups.
//!
//! The old history then has fewer than half, even with one old disk, so from the first answer of the new one it gives none.
//! No clock is involved. The restored service hears of servers that are newer than its copy from `cluster::server_lists`.
//! `testing/model/witnesses.cc` checks these rules.
//!
//! A service that has never been restored needs the rule most: it is the old history, and cannot tell that there is a new one.
//! Servers that an operator has removed do not count, and removing them needs no names.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use protocol::history::Stamp;
use protocol::meta::{Question, Verdict};
use protocol::status::{Health, Status};
use protocol::wire;
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::time::{sleep, timeout};
use transport::Link;

use crate::context::Context;
use crate::rollback::history;
use crate::{Leader, NotLeader, cluster};

/// How long the quickest half has to answer, before the other servers are asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// For each so many servers, one of the others is asked at once, in turn. Otherwise a server that had become slow, but not
/// by [`HEDGE_AFTER`], would stay among the quickest half and delay every request.
const SERVERS_PER_SPARE: usize = 16;
/// The pause before a server is asked again.
const RETRY: Duration = Duration::from_millis(200);
/// After this long a roll call has failed, and the next begins with the servers as they then are.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(4);

/// The storage servers' say in one tenure.
pub(crate) struct Witnesses {
    leader: Leader,
    context: Arc<Context>,
    cluster: Arc<cluster::Service>,
    /// Whether [`Self::establish`] has returned.
    has_turnout: AtomicBool,
    has_outgrown: OnceCell<()>,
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
        let (has_turnout, has_outgrown, begun, passed, is_stalled, links) = Default::default();
        Self { leader, context, cluster, has_turnout, has_outgrown, begun, passed, is_stalled, links }
    }

    /// Waits until this era may serve at all. A lone voter waits likewise in every tenure, for it may be an old copy.
    pub async fn establish(&self) -> Result<(), NotLeader> {
        if !self.is_established()? {
            let suffices = |it: cluster::Turnout| it.seated >= it.needed() && self.cluster.has_a_server_up();
            while !suffices(self.cluster.turnout()?) {
                sleep(RETRY).await;
            }
            self.leader.propose(None, history::Command::Establish(self.leader.era())).await?;
        }
        self.has_turnout.store(true, SeqCst);
        Ok(())
    }

    fn is_established(&self) -> Result<bool, NotLeader> {
        Ok(self.has_turnout.load(SeqCst)
            || !self.leader.is_alone() && self.leader.peek(history::is_established)?)
    }

    /// Returns once an old copy of the voter that this group was recovered from could not take its place.
    pub async fn outgrow(&self) -> Result<(), NotLeader> {
        if self.leader.is_recovered() && !self.leader.is_alone() {
            self.has_outgrown
                .get_or_try_init(|| self.cluster.testify(cluster::Quorum::Half, "names"))
                .await?;
        }
        Ok(())
    }

    /// Returns once it is known that no other history had begun to serve when the call began. Callers share a roll call,
    /// but only one that began after they asked.
    pub async fn confirm(&self) -> Result<(), NotLeader> {
        let (too_early, mut passed) = (self.begun.load(SeqCst), self.passed.subscribe());
        while *self.passed.borrow() <= too_early {
            let mut links = tokio::select! {
                biased;
                Ok(()) = passed.wait_for(|&number| number > too_early).map_ok(drop) => break,
                links = self.links.lock() => links,
            };
            let (number, addresses) = (self.begun.fetch_add(1, SeqCst) + 1, self.cluster.witnesses()?);
            let has_passed =
                timeout(ROLL_CALL_TIMEOUT, self.call_roll(number, &mut links, addresses)).await.is_ok();
            self.is_stalled.send_if_modified(|stalled| std::mem::replace(stalled, !has_passed) == has_passed);
            if has_passed {
                self.passed.send_replace(number);
            }
        }
        Ok(())
    }

    /// Ends the tenure when a roll call fails. Clients cannot renew their leases then, so those must not run out. The next
    /// tenure starts their clocks afresh, once it has witnesses.
    pub async fn resign_when_stalled(&self) -> Result<Infallible, NotLeader> {
        drop(self.is_stalled.subscribe().wait_for(|stalled| *stalled).await);
        tracing::warn!("most storage servers are silent or follow a restored service, so names wait");
        self.leader.tenure.resign();
        Err(NotLeader)
    }

    /// Says in `status` why names wait, if they do.
    pub fn explain(&self, status: &mut Status) -> Result<(), NotLeader> {
        let (finding, awaited) = self.finding()?.unzip();
        let (finding, awaited) = match finding.or_else(|| self.cluster.stalled_server_list()) {
            None => self.cluster.restart_finding(cluster::Doubt::Grants)?.unzip(),
            finding => (finding, awaited),
        };
        if let Some(finding) = finding {
            status.findings.insert(0, finding);
            status.health = status.health.max(Health::Unavailable);
        } else if let Some((finding, _)) = self.cluster.restart_finding(cluster::Doubt::Opens)? {
            status.findings.push(finding);
        }
        for server in &mut status.servers {
            server.awaited |= awaited.as_ref().is_some_and(|it| it.contains(&server.address));
        }
        Ok(())
    }

    /// Also gives the addresses that a restored service waits for.
    fn finding(&self) -> Result<Option<(String, Vec<String>)>, NotLeader> {
        let is_established = self.is_established()?;
        if is_established && !*self.is_stalled.borrow() {
            return Ok(None);
        }
        let turnout = self.cluster.turnout()?;
        let mut silent = turnout.silent.clone();
        let (all, needed, reason) = if is_established {
            let witnesses = self.cluster.witnesses()?;
            silent.retain(|address| witnesses.contains(address));
            (witnesses.len(), witnesses.len().div_ceil(2), "the others might follow a restored service")
        } else {
            let all = turnout.seated + silent.len();
            (all, turnout.needed(), "the metadata was restored, and the old voters might still be serving")
        };
        let advice = self.cluster.force_advice()?;
        Ok((!silent.is_empty() && all - silent.len() < needed).then(|| {
            let finding = format!(
                "names wait until {needed} of the {all} storage servers answer, because {reason}; start {}, or {advice}",
                silent.join(", ")
            );
            (finding, if is_established { Vec::new() } else { silent })
        }))
    }

    async fn call_roll(
        &self,
        number: u64,
        links: &mut BTreeMap<String, (Link, bool)>,
        addresses: BTreeSet<String>,
    ) {
        links.retain(|address, _| addresses.contains(address));
        for address in addresses {
            links.entry(address).or_insert_with_key(|address| (self.context.link_to(address), false));
        }
        let needed = links.len().div_ceil(2);
        let quick = links.values().filter(|(_, is_quick)| *is_quick).count();
        let (others, spares) = (links.len() - quick, links.len().div_ceil(SERVERS_PER_SPARE));
        let mut turn = number as usize * spares;
        let calls = links.values_mut().map(|(link, is_quick)| {
            let waits = !std::mem::take(is_quick) && quick >= needed && {
                turn += 1;
                turn % others >= spares
            };
            async move {
                if waits {
                    sleep(HEDGE_AFTER).await;
                }
                while !self.is_endorsed_by(link).await {
                    sleep(RETRY).await;
                }
                *is_quick = true;
            }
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
