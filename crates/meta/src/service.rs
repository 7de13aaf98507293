//! One node's part in the metadata service. Every node has one, whether or not it votes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use consensus::{Leadership, Replica};
use host::{Host, Task};
use link::MetaLink;
use parking_lot::Mutex;
use protocol::meta::{Process, Volunteer, Voter};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use transport::{ClusterKey, Handler};

use crate::backup::Shelf;
use crate::bootstrap::greeter;
use crate::bootstrap::greeter::WrongCluster;
use crate::bootstrap::lobby::Lobby;
use crate::bootstrap::{format, rendezvous};
use crate::context::Context;
use crate::leader_services::LeaderServices;
use crate::rollback::history;
use crate::rpc::RpcHandler;
use crate::{Leader, NotLeader, cluster, command};

/// How often a metadata node tells the leader that it is up, and fit to lead.
const VOLUNTEER_EVERY: Duration = Duration::from_secs(1);
/// How often a leader that has no charter yet looks for one.
const CHARTER_POLL: Duration = Duration::from_secs(1);
/// How long a voter that was left out hears from no leader before its engine is wiped.
const RETIREMENT: Duration = Duration::from_secs(30);

/// How often a node that hears from no leader finds out why, and says so.
const OUTAGE_CHECK: Duration = Duration::from_secs(10);

/// What a node's part in the service needs.
pub struct Config {
    /// The directory for its voter.
    pub dir: PathBuf,
    /// The directory for the backups that it keeps.
    pub backups: PathBuf,
    /// Who and where it is.
    pub node: Voter,
    /// Its failure domain.
    pub domain: String,
    /// What it answers when asked who it is.
    pub process: Process,
    /// Which build it is.
    pub build: String,
    /// The addresses that it was given.
    pub seeds: Vec<String>,
    /// The cluster key.
    pub key: ClusterKey,
    /// The node's link to the service, whose directory the node keeps on disk.
    pub link: MetaLink,
    /// The voter's settings.
    pub voter: consensus::Tuning,
    /// The leader's settings.
    pub cluster: cluster::Tuning,
}

/// One node's part in the metadata service.
pub struct MetaService {
    front: Arc<RpcHandler>,
    duties: Task<WrongCluster>,
}

impl MetaService {
    /// Starts it. It answers nobody until its handlers are served.
    pub fn start(host: &Host, config: Config) -> Self {
        let Config { dir, backups, node, domain, process, build, seeds, key, link, voter, cluster } = config;
        let (address, stamped) = (node.address.clone(), link.clone());
        let replica = consensus::Config {
            dir,
            address,
            server: node.server,
            key: key.clone(),
            apply: command::apply,
            last_stamp: Arc::new(move || stamped.stamp()),
            tuning: voter,
        };
        let front = Arc::new(RpcHandler {
            replica: Replica::start(host, replica),
            lobby: Mutex::new(Lobby::new(node.clone())),
            context: Arc::new(Context {
                host: host.clone(),
                key,
                node,
                domain,
                process,
                build,
                link,
                requests: Mutex::default(),
                clock: Default::default(),
                requests_by_user: Mutex::default(),
                started: Instant::now(),
                outgrown: Notify::new(),
            }),
            office: Mutex::default(),
            chartered: Notify::new(),
            shelf: Shelf::new(host, backups),
        });
        let duties = host.spawn(run(front.clone(), seeds, cluster));
        Self { front, duties }
    }

    /// What the node's port must serve.
    pub fn handlers(&self) -> Vec<(transport::Service, Arc<dyn Handler>)> {
        vec![
            (transport::Service::Meta, self.front.clone()),
            (transport::Service::Raft, self.front.replica.handler()),
        ]
    }

    /// A way to read how many requests of each kind this node has served.
    pub fn requests(&self) -> impl Fn() -> BTreeMap<String, u64> + Send + Sync + use<> {
        let context = self.front.context.clone();
        move || context.requests()
    }

    /// Why this node's voter cannot run, for as long as it cannot.
    pub fn voter_fault(&self) -> tokio::sync::watch::Receiver<Option<String>> {
        self.front.replica.fault()
    }

    /// Resolves if the node turns out to have been started among strangers.
    pub async fn failed(&mut self) -> WrongCluster {
        (&mut self.duties).await
    }

    /// Hands over the lead if it has it, and closes the voter.
    pub async fn stop(self) {
        self.front.replica.stop().await;
    }
}

async fn run(front: Arc<RpcHandler>, seeds: Vec<String>, tuning: cluster::Tuning) -> WrongCluster {
    tokio::select! {
        biased;
        wrong = greeter::greet(&front, &seeds) => wrong,
        never = lead(&front, &tuning) => match never {},
        never = volunteer(&front), if front.context.node.server.is_none() => match never {},
        never = rendezvous::run(&front, &seeds) => match never {},
        never = retire(&front) => match never {},
        never = follow_recoveries(&front) => match never {},
        never = report_outages(&front) => match never {},
        never = front.shelf.run(&front.context.link, &front.context.node.address) => match never {},
    }
}

/// Stops this node's voter as soon as the node hears that `stripeline recover` has replaced its Raft group.
async fn follow_recoveries(front: &RpcHandler) -> Infallible {
    let mut directories = front.context.link.directory();
    loop {
        directories.borrow_and_update().as_ref().inspect(|directory| front.replica.supersede(directory));
        tokio::select! {
            biased;
            changed = directories.changed() => changed.expect("the link holds the sender"),
            () = front.context.outgrown.notified() => front.replica.note_growth(),
        }
    }
}

/// Says in the log which voters are missing and what to do, for as long as the service has no leader.
async fn report_outages(front: &RpcHandler) -> Infallible {
    let (link, mut misses) = (&front.context.link, 0_u32);
    loop {
        sleep(OUTAGE_CHECK).await;
        misses = if link.leader().is_some() || front.context.directory().is_none() { 0 } else { misses + 1 };
        // At once, and then every minute.
        if misses % 6 == 1
            && let Some(outage) = link.inspect_voters().await.outage()
        {
            tracing::warn!("{}; {}", outage.problem(), outage.advice().join("; "));
        }
    }
}

/// Keeps an office open during each tenure.
async fn lead(front: &RpcHandler, tuning: &cluster::Tuning) -> Infallible {
    loop {
        let tenure = front.replica.next_tenure().await;
        tokio::select! {
            biased;
            () = tenure.ended() => {}
            Err(NotLeader) = hold_office(front, &tenure, tuning) => tenure.ended().await,
        }
        *front.office.lock() = None;
    }
}

async fn hold_office(
    front: &RpcHandler,
    tenure: &Leadership,
    tuning: &cluster::Tuning,
) -> Result<Infallible, NotLeader> {
    let charter = loop {
        match tenure.peek(format::charter)? {
            Some(charter) => break charter,
            None => {
                // Only the metadata node that began the log is asked to format.
                if let Some(founder) =
                    tenure.members().iter().find(|it| !it.leads && it.node.server.is_none())
                {
                    tenure.hand_over(founder.id).await;
                }
                drop(tokio::time::timeout(CHARTER_POLL, front.chartered.notified()).await);
            }
        }
    };
    let present = history::take_over(&front.context, tenure).await?;
    let leader = Leader::new(
        tenure.clone(),
        front.context.clone(),
        charter.format.cluster,
        present,
        tuning.trusts_clock,
    );
    front.context.link.adopt(leader.directory());
    let office = Arc::new(LeaderServices::open(leader, front.context.clone(), tuning.clone(), &charter)?);
    *front.office.lock() = Some(office.clone());
    office.work(charter.format).await
}

async fn volunteer(front: &RpcHandler) -> Infallible {
    let context = &front.context;
    let link = context.link.with_deadline(None);
    loop {
        if front.replica.is_fit_to_lead() {
            // A refusal is the greeter's to report.
            let volunteer = Volunteer { address: context.node.address.clone(), build: context.build.clone() };
            if let Err(error) = link.call(volunteer).await {
                tracing::debug!(%error, "cannot volunteer to vote");
            }
        }
        sleep(VOLUNTEER_EVERY).await;
    }
}

/// Gives back the disk and the memory of a voter that is no longer one.
///
/// Only a leader in office can tell. While there is none, the others' logs may hold a change that seats this
/// node, unknown to it and to its directory, and then no election might be won without its vote.
async fn retire(front: &RpcHandler) -> Infallible {
    loop {
        sleep(RETIREMENT / 2).await;
        // Addresses prove nothing, because this node may have moved. So any metadata node may be this one.
        let elsewhere =
            |voters: &[Voter]| voters.iter().all(|voter| voter.server != front.context.node.server);
        if front.context.link.leader().is_some()
            && let Some(directory) =
                front.context.directory().filter(|directory| elsewhere(&directory.voters))
        {
            front.replica.retire(directory.version, RETIREMENT);
        }
    }
}
