//! Lets the storage servers decide which history may serve.
//!
//! After `stripeline recover`, or a restore by hand, a majority of the old voters may come back where the new leader cannot
//! reach it. Raft cannot tell, because the two groups of voters have nobody in common. But they share the storage servers,
//! and each of those keeps the stamp of the history that it last registered with. So:
//!
//! - A leader has a **lease** for a [term](protocol::serving::TERM) from when **half** of its *witnesses* last showed a stamp that
//!   is in its own history or of an earlier era. They are the servers that its groups name, so one that died and was rebuilt
//!   elsewhere does not count. Their heartbeats renew the lease. A leader with no lease polls half of them before it answers.
//! - A leader that may have been frozen with its clock also polls **a few** witnesses after each request has arrived.
//! - A restored service waits until **three more of those witnesses** have stored a stamp of its era **than there are silent
//!   servers**, and until the silent ones are too few for that poll. Then it **waits out a lease**. It counts a server as a
//!   witness only if it knows the latest members of one of that server's groups.
//!
//! So from the first answer of the new history the old one gives none, even with one old disk. The restored service hears of
//! servers that are newer than its copy from `cluster::server_lists`. `testing/model/witnesses.cc` checks these rules.
//!
//! A service that has never been restored needs the rule most: it is the old history, and cannot tell that there is a new one.
//! Servers that an operator has removed do not count, and removing them needs no names.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use protocol::history::Stamp;
use protocol::meta::{Question, Verdict};
use protocol::serving::FORCE_WAIT;
use protocol::status::{Health, Status};
use protocol::{ServerId, wire};
use tokio::sync::{OnceCell, watch};
use tokio::time::sleep;
use transport::{Link, Service};

use crate::cluster::{Motion, Panel, Polled};
use crate::context::Context;
use crate::rollback::history;
use crate::{Leader, NotLeader, cluster};

/// How often a restored service counts the servers.
const COUNT_PERIOD: Duration = Duration::from_millis(200);

/// The storage servers' say in one tenure.
pub(crate) struct Witnesses {
    leader: Leader,
    context: Arc<Context>,
    cluster: Arc<cluster::Service>,
    /// Whether [`Self::establish`] has returned.
    has_turnout: AtomicBool,
    has_outgrown: OnceCell<()>,
    panel: Panel<Link>,
    /// Whether the last poll failed.
    is_stalled: watch::Sender<bool>,
}

impl Witnesses {
    pub fn new(leader: Leader, context: Arc<Context>, cluster: Arc<cluster::Service>) -> Self {
        let (has_turnout, has_outgrown, is_stalled) = Default::default();
        let panel = Panel::new(consensus::SharedRounds::overlapping());
        Self { leader, context, cluster, has_turnout, has_outgrown, panel, is_stalled }
    }

    /// Waits until this era may serve at all. A lone voter waits likewise in every tenure, for it may be an old copy.
    pub async fn establish(&self) -> Result<(), NotLeader> {
        if !self.is_established()? {
            let suffices = |it: cluster::Turnout| it.seated >= it.needed() && self.cluster.has_a_server_up();
            while !suffices(self.cluster.turnout()?) {
                sleep(COUNT_PERIOD).await;
            }
            sleep(FORCE_WAIT).await;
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

    /// Returns once it is known that no other history had begun to serve when the call began.
    pub async fn confirm(&self) -> Result<(), NotLeader> {
        loop {
            let has_passed =
                self.cluster.trusts_clock() && self.cluster.has_own_lease() || self.poll().await?;
            self.is_stalled.send_if_modified(|stalled| std::mem::replace(stalled, !has_passed) == has_passed);
            if has_passed {
                return Ok(());
            }
        }
    }

    /// The same, and that this node led then. Where a few witnesses must be polled, one message to each voter shows both.
    pub async fn confirm_with_voters(&self) -> Result<(), NotLeader> {
        if !self.cluster.trusts_clock() && self.cluster.has_own_lease() {
            let all = self.cluster.shared_witnesses()?;
            let few = consensus::Witnesses {
                needed: cluster::few_of(all.len()),
                includes: &|address| all.contains(address),
                agrees: &|stamp| stamp.is_some_and(|stamp| self.is_followed_by(stamp)),
            };
            if self.leader.tenure.is_confirmed_by(&few).await {
                return Ok(());
            }
        }
        futures::try_join!(self.leader.confirm(), self.confirm()).map(drop)
    }

    fn is_followed_by(&self, stamp: Stamp) -> bool {
        stamp.era < self.leader.era() || self.leader.peek(|tables| history::covers(tables, stamp)) == Ok(true)
    }

    async fn poll(&self) -> Result<bool, NotLeader> {
        let asked = self.context.host.uptime();
        let polled = self.panel.poll(&self.cluster, self).await?;
        if polled == Polled::PassedByHalf {
            self.cluster.renew_own_lease(asked);
        }
        Ok(polled != Polled::Failed)
    }

    /// Ends the tenure when a poll fails. Clients cannot renew their leases then, so those must not run out. The next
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
}

impl Motion for Witnesses {
    type Link = Link;

    /// The voters relay, because a leader can reach most of those.
    fn connect(&self, _: ServerId, address: &str) -> Link {
        let leader = self.leader.clone();
        let relays = Arc::new(move || {
            leader.voters().into_iter().filter(|it| it.server.is_some()).map(|it| it.address).collect()
        });
        let Context { host, key, .. } = &*self.context;
        Link::with_relays(host, address, Service::Meta, key.clone().into(), Some(relays))
    }

    fn needed(&self, all: usize) -> usize {
        if self.cluster.has_own_lease() { cluster::few_of(all) } else { all.div_ceil(2) }
    }

    async fn is_agreed_by(&self, link: &Link) -> bool {
        let Ok(answer) = self.context.ask(link, Question::LastStamp).await else { return false };
        if answer.verdict != Verdict::Answered {
            return false;
        }
        // It is sent only if it is later than this node's. One from a later recovery stops this node's voter.
        answer.directory.into_iter().for_each(|directory| self.context.link.hear_of(directory));
        let Ok(Some(stamp)) = wire::decode::<Option<Stamp>>(&answer.reply) else { return false };
        self.is_followed_by(stamp)
    }
}
