//! The daemons, each on its own machine, and a supervisor that restarts any that stops.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::MetaLink;
use cue::Cue;
use host::Host;
use protocol::ServerId;
use protocol::meta::MIN_DOMAINS;
use protocol::status::ServerStatus;
use simhost::{Node, World};
use tokio::sync::Notify;
use tokio::time::sleep;
use transport::ClusterKey;

use crate::Plan;
use crate::faults::Fault;

/// Where every daemon keeps its data.
pub(crate) const DIR: &str = "data";
const SUPERVISOR_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Meta,
    Store,
}

pub(crate) struct Daemon {
    pub(crate) node: Node,
    pub(crate) role: Role,
    /// The machine whose address it has, if that is not its own.
    pub(crate) twin_of: RefCell<Option<Node>>,
    /// How many faults are keeping it down.
    holds: Cell<u32>,
    /// Whether bits flip on its disk, without limit.
    pub(crate) rots: Cell<bool>,
    pub(crate) has_bad_sector: Cell<bool>,
    /// The segment of a log whose end has had both a failed write and that bad sector.
    pub(crate) twice_damaged: RefCell<Option<String>>,
    /// Whether it runs without its disk, which is intact.
    pub(crate) is_unmounted: Cell<bool>,
    /// Its `SIGTERM`.
    pub(crate) terminate: Arc<Notify>,
}

impl Daemon {
    pub(crate) fn address(&self) -> String {
        format!("{}:1", self.twin_of.borrow().as_ref().unwrap_or(&self.node).name())
    }
}

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) plan: Plan,
    pub(crate) key: ClusterKey,
    /// The machine of an administrator, which no fault touches.
    pub(crate) console: Host,
    daemons: RefCell<Vec<Rc<Daemon>>>,
    /// How many machines there have ever been.
    made: Cell<usize>,
    /// The addresses of those that were taken away for good.
    pub(crate) scrapped: RefCell<Vec<String>>,
    /// The servers whose disks are intact, but not mounted.
    pub(crate) unmounted: RefCell<Vec<ServerId>>,
    /// The last run of `stripeline recover`.
    pub(crate) recovery: Cell<protocol::history::RecoveryId>,
    /// Whether a directory has gone back while its anchor stayed. Otherwise only rot may make a node take it for old.
    pub(crate) may_be_old_copies: Cell<bool>,
    /// Whether [`crate::operator`] acts.
    pub(crate) has_operator: Cell<bool>,
    /// Whether that operator, too, must leave an awaited server alone.
    pub(crate) forbids_force: Cell<bool>,
    pub(crate) excuses: crate::excuses::Excuses,
}

impl Cluster {
    pub(crate) fn start(world: &World, plan: &Plan) -> Self {
        world.set_latency(plan.latency);
        let console = world.node("admin").boot();
        let (daemons, made, scrapped, has_operator) = Default::default();
        let cluster = Self {
            world: world.clone(),
            plan: plan.clone(),
            key: ClusterKey::generate(&console),
            console,
            daemons,
            made,
            scrapped,
            unmounted: RefCell::default(),
            recovery: Cell::default(),
            may_be_old_copies: Cell::new(false),
            has_operator,
            forbids_force: Cell::default(),
            excuses: crate::excuses::Excuses::new(world),
        };
        (0..plan.metadata_nodes).for_each(|_| cluster.add(Role::Meta));
        (0..plan.servers.max(MIN_DOMAINS)).for_each(|_| cluster.add(Role::Store));
        cluster.restart_stopped();
        cluster
    }

    /// Adds a machine, which the supervisor will start.
    pub(crate) fn add(&self, role: Role) {
        let number = self.made.replace(self.made.get() + 1);
        let node = self.world.node(&format!("{}{number}", if role == Role::Meta { "meta" } else { "store" }));
        node.set_disk_latency(self.plan.disk_latency);
        node.set_disk_rate(self.plan.slow_disk_rate.filter(|_| number % 4 == 1));
        self.daemons.borrow_mut().push(Rc::new(Daemon {
            node,
            role,
            twin_of: RefCell::default(),
            holds: Cell::new(0),
            rots: Cell::new(false),
            has_bad_sector: Cell::new(false),
            twice_damaged: RefCell::default(),
            is_unmounted: Cell::new(false),
            terminate: Arc::default(),
        }));
    }

    /// Takes a machine away for good.
    pub(crate) fn scrap(&self, daemon: &Rc<Daemon>) {
        daemon.node.power_off();
        self.scrapped.borrow_mut().push(daemon.address());
        daemon.holds.update(|holds| holds + 1);
        self.daemons.borrow_mut().retain(|other| !Rc::ptr_eq(other, daemon));
    }

    /// Restarts a server without its disk, and again with it once `meanwhile` is over. What it has stored on the bare
    /// mount point is then gone. Nothing happens unless the service lists the server as the one at its address.
    pub(crate) async fn unmount_while(&self, daemon: &Daemon, meanwhile: impl Future<Output = ()>) {
        let Ok(status) = crate::inspection::status(self).await else { return };
        let Some(server) = status.servers.iter().find(|it| it.address == daemon.address()) else { return };
        tracing::debug!("starts {} without its disk", daemon.node.name());
        self.unmounted.borrow_mut().push(server.id);
        daemon.node.power_off();
        let disk = daemon.node.snapshot();
        daemon.node.wipe();
        daemon.is_unmounted.set(true);
        meanwhile.await;
        daemon.is_unmounted.set(false);
        tracing::debug!("mounts the disk of {} again", daemon.node.name());
        daemon.node.restore(disk);
        // Until it has registered, the service still lists it as displaced.
        let is_back = |it: &ServerStatus| it.id != server.id || it.displaced_from.is_none();
        let registration = async {
            while !crate::inspection::status(self).await.is_ok_and(|it| it.servers.iter().all(is_back)) {
                sleep(SUPERVISOR_PAUSE).await;
            }
        };
        // If it never does, the cluster's health will show that.
        if tokio::time::timeout(crate::scenario::PATIENCE, registration).await.is_err() {
            return;
        }
        self.unmounted.borrow_mut().retain(|&id| id != server.id);
    }

    pub(crate) fn daemons(&self) -> Vec<Rc<Daemon>> {
        self.daemons.borrow().clone()
    }

    pub(crate) fn with_role(&self, role: Role) -> Vec<Rc<Daemon>> {
        self.daemons().into_iter().filter(|daemon| daemon.role == role).collect()
    }

    /// What nodes and clients are given as `--meta`.
    pub(crate) fn contacts(&self) -> Vec<String> {
        let known = if self.plan.knows_everyone { self.daemons() } else { self.with_role(Role::Meta) };
        known.iter().map(|daemon| daemon.address()).collect()
    }

    /// The administrator's way to the metadata service.
    pub(crate) fn service(&self) -> MetaLink {
        let addresses = self.daemons().iter().map(|daemon| daemon.address()).collect();
        MetaLink::new(&self.console, addresses, self.key.clone())
    }

    /// Keeps the supervisor from restarting a daemon for a while.
    pub(crate) async fn hold_down(&self, daemon: &Daemon, time: Duration) {
        self.hold_down_while(daemon, sleep(time)).await;
    }

    /// Keeps the supervisor from restarting a daemon until `work` is done.
    pub(crate) async fn hold_down_while(&self, daemon: &Daemon, work: impl Future<Output = ()>) {
        /// A scenario that ends in the middle of this must not keep the daemon down for good.
        struct Hold<'a>(&'a Daemon);
        impl Drop for Hold<'_> {
            fn drop(&mut self) {
                self.0.holds.update(|holds| holds - 1);
            }
        }
        daemon.holds.update(|holds| holds + 1);
        let hold = Hold(daemon);
        work.await;
        drop(hold);
        self.restart_if_stopped(daemon);
    }

    pub(crate) async fn supervise(&self) -> std::convert::Infallible {
        let restart = async {
            loop {
                sleep(SUPERVISOR_PAUSE).await;
                self.restart_stopped();
            }
        };
        tokio::select! {
            biased;
            never = restart => never,
            never = self.replace_rotten_disks() => never,
            never = Box::pin(crate::operator::run(self)) => never,
        }
    }

    /// Rot can take both copies of something. The server then refuses its directory, and the administrator gives it
    /// a new disk. Without rot a refusal is a bug, and the cluster is left to fail its checks.
    async fn replace_rotten_disks(&self) -> std::convert::Infallible {
        loop {
            let node = self.world.next_rare(Cue::RecordsRefused).await;
            let is_it = |daemon: &Rc<Daemon>| daemon.rots.get() && Some(&daemon.node) == node.as_ref();
            self.daemons().into_iter().filter(is_it).for_each(|daemon| daemon.node.wipe());
        }
    }

    fn restart_stopped(&self) {
        self.daemons().iter().for_each(|daemon| self.restart_if_stopped(daemon));
    }

    fn restart_if_stopped(&self, daemon: &Daemon) {
        if daemon.node.is_running() || daemon.holds.get() > 0 {
            return;
        }
        let config = node::Config {
            dir: DIR.into(),
            anchors: simhost::ANCHORS.into(),
            listen: daemon.address(),
            advertise: daemon.address(),
            build: "simulated".into(),
            meta: self.contacts(),
            key: self.key.clone(),
            tuning: self.plan.tuning(),
        };
        let (host, node, role) = (daemon.node.boot(), daemon.node.clone(), daemon.role);
        let (terminate, rots) = (daemon.terminate.clone(), self.plan.has(Fault::Rot));
        host.clone().detach(async move {
            tracing::debug!("starts");
            let outcome = run(&host, config, role, &terminate).await;
            tracing::debug!(?outcome, "exits");
            match outcome {
                // Both copies have rotted. The message tells the administrator to do this. Without rot it is a bug.
                Err(node::Error::Nameless(_)) if rots => node.wipe(),
                // Likewise, if a bad sector is what took one of the copies.
                Err(node::Error::Disk { .. })
                    if rots && node.unreadable_blocks().iter().any(|(path, _)| path.contains("identity")) =>
                {
                    node.wipe()
                }
                _ => node.kill(),
            }
        });
    }
}

async fn run(host: &Host, config: node::Config, role: Role, terminate: &Notify) -> Result<(), node::Error> {
    let mut daemon = match role {
        Role::Meta => node::Daemon::metadata(host, config).await?,
        Role::Store => node::Daemon::storage(host, config, None).await?,
    };
    until_terminated(daemon.failed(), terminate).await?;
    daemon.stop().await;
    tracing::debug!(rare = Cue::CleanStop.text());
    Ok(())
}

async fn until_terminated(
    failure: impl Future<Output = node::Error>,
    terminate: &Notify,
) -> Result<(), node::Error> {
    tokio::select! {
        biased;
        error = failure => Err(error),
        () = terminate.notified() => Ok(()),
    }
}
