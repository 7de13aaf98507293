//! Whole nodes on simulated machines. A name that starts with `m` is a metadata node's, and any other is a
//! storage server's. Unless it is told otherwise, every node and client knows only of `m0`.

use std::collections::BTreeMap;
use std::time::Duration;

use client::{Client, MetaError, MetaLink};
use protocol::meta::Formatted;
use protocol::namespace::{Blueprint, Cookie, List, MAX_PAGE, Make, Permissions, Place, ROOT};
use simhost::{Tracing, World};
use stripeline_node::{Config, Daemon, Error, Tuning};
use tokio::time::{sleep, timeout};
use transport::ClusterKey;

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Runs a scenario from each of several seeds. `SEEDS=N` runs more, `FROM=N` others, and `SEED=N` traces one.
///
/// The first seed is run again with relays, as shipped. If that defeats the test's cut, use [`scenario_without_relays`].
pub fn scenario(test: impl AsyncFn(&mut Site)) {
    run_seeds(false, usize::MAX, &test);
    run_seeds(true, 1, &test);
}

/// For a test whose fault is a cut that a relay would get around.
pub fn scenario_without_relays(test: impl AsyncFn(&mut Site)) {
    run_seeds(false, usize::MAX, &test);
}

fn run_seeds(relays: bool, most: usize, test: &impl AsyncFn(&mut Site)) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect("a number"));
    let from = number("FROM").unwrap_or(0);
    let (seeds, tracing) = match number("SEED") {
        Some(seed) => (seed..seed + 1, Tracing::Debug),
        None => (from..from + number("SEEDS").unwrap_or(3), Tracing::Off),
    };
    for seed in seeds.take(most) {
        println!("seed {seed}, relays: {relays}");
        let run = simhost::run(seed, tracing, async |world| {
            let (store, engine) = (Tuning::default().store, engine::Options::tiny());
            let (pile_limit, page_limit) = (store.pile_limit, store.page_limit);
            let mut site = Site {
                world,
                nodes: BTreeMap::new(),
                clients: 0,
                pile_limit,
                page_limit,
                leader_trusts_clock: false,
                relays,
                grace: Tuning::default().cluster.grace,
                long_grace: None,
                engine,
                domain: None,
                key: key(),
            };
            timeout(seconds(3600), Box::pin(test(&mut site))).await.expect("the scenario got stuck");
        });
        run.outcome.expect("the scenario ran to its end");
    }
}

pub struct Site {
    pub world: World,
    pub nodes: BTreeMap<String, Daemon>,
    clients: u32,
    /// For the servers that are started from now on.
    pub pile_limit: usize,
    pub page_limit: usize,
    pub leader_trusts_clock: bool,
    /// Off in most runs, because most tests stage their faults by cutting single paths.
    pub relays: bool,
    pub grace: Duration,
    pub long_grace: Option<Duration>,
    /// Otherwise each server is a failure domain of its own.
    pub domain: Option<String>,
    /// Likewise, for all nodes.
    pub engine: engine::Options,
    /// For the nodes and clients that are started from now on.
    pub key: ClusterKey,
}

fn key() -> ClusterKey {
    ClusterKey::from_bytes([1; 32])
}

fn addresses(names: &str) -> Vec<String> {
    names.split_whitespace().map(|name| format!("{name}:1")).collect()
}

impl Site {
    pub async fn start(&mut self, names: &str) {
        self.start_knowing(names, "m0").await;
    }

    pub async fn start_knowing(&mut self, names: &str, known: &str) {
        for name in names.split_whitespace() {
            let (host, address) = (self.world.node(name).boot(), format!("{name}:1"));
            let mut tuning = Tuning::default();
            tuning.voter.engine = self.engine.clone();
            tuning.voter.snapshot_every = 32;
            tuning.store.engine = self.engine.clone();
            tuning.store.pile_limit = self.pile_limit;
            tuning.store.page_limit = self.page_limit;
            tuning.store.relays = self.relays;
            tuning.cluster.trusts_clock = self.leader_trusts_clock;
            (tuning.cluster.grace, tuning.cluster.long_grace) = (self.grace, self.long_grace);
            let (listen, meta) = (address.clone(), addresses(known));
            let config = Config {
                dir: "/node".into(),
                anchors: simhost::ANCHORS.into(),
                listen,
                advertise: address,
                meta,
                key: self.key.clone(),
                build: "test".into(),
                tuning,
            };
            let node = match name.starts_with('m') {
                true => Daemon::metadata(&host, config).await,
                false => Daemon::storage(&host, config, self.domain.clone()).await,
            };
            self.nodes.insert(name.into(), node.expect("the node starts"));
        }
    }

    /// Has a dead server replaced after the usual grace, also where spare seats would make up for it much longer.
    pub fn without_long_grace(&mut self) {
        self.long_grace = Some(self.grace);
    }

    pub fn power_off(&self, names: &str) {
        names.split_whitespace().for_each(|name| self.world.node(name).power_off());
    }

    pub fn wipe(&self, names: &str) {
        names.split_whitespace().for_each(|name| self.world.node(name).wipe());
    }

    pub async fn stop(&mut self, name: &str) {
        self.nodes.remove(name).expect("it runs").stop().await;
    }

    pub async fn stopped(&mut self, name: &str) -> Error {
        self.nodes.get_mut(name).expect("it runs").failed().await
    }

    pub fn link(&mut self, known: &str) -> MetaLink {
        self.link_with(known, self.key.clone())
    }

    pub fn link_with(&mut self, known: &str, key: ClusterKey) -> MetaLink {
        self.clients += 1;
        MetaLink::new(&self.world.node(&format!("client{}", self.clients)).boot(), addresses(known), key)
    }

    /// A client with a lease, on a machine of this name.
    pub async fn client(&self, name: &str) -> Client {
        self.client_with(name, client::Options::default()).await
    }

    pub async fn client_with(&self, name: &str, options: client::Options) -> Client {
        let host = self.world.node(name).boot_for_scenario();
        Client::connect(&host, &addresses("m0"), self.key.clone(), options).await.expect("it connects")
    }

    pub async fn format(&mut self, known: &str, servers: u32) -> Result<Formatted, MetaError> {
        self.link(known).format(servers, None, |_| {}).await
    }

    /// Starts and formats `m0` and servers `s0` and on, and gives a client's link.
    pub async fn cluster(&mut self, servers: u32) -> MetaLink {
        self.start("m0").await;
        for server in 0..servers {
            self.start(&format!("s{server}")).await;
        }
        self.format("m0", servers).await.expect("it formats");
        self.link("m0")
    }
}

/// Makes a directory. A second attempt that took effect would be refused, for the name exists.
pub async fn make(link: &MetaLink, name: u32) {
    let place = Place::new(ROOT, name.to_string().as_bytes());
    let permissions = Permissions::new(0o755, 0, 0);
    let made = link.call(Make { place, permissions, blueprint: Blueprint::Directory }).await;
    made.expect("the service answers").expect("the name is free");
}

pub async fn make_all(link: &MetaLink, names: std::ops::Range<u32>) {
    for name in names {
        make(link, name).await;
    }
}

pub async fn count(link: &MetaLink) -> usize {
    let listed = link.call(List { directory: ROOT, after: Cookie::DOT_DOT, limit: MAX_PAGE }).await;
    listed.expect("the service answers").expect("the root is there").len()
}

/// Whether a node's `voter` folder holds more than the name of its owner.
pub fn has_voter_files(node: &simhost::Node) -> bool {
    node.files().iter().any(|(path, _)| path.contains("voter") && !path.starts_with("/node/voter/owner-"))
}

/// The voters' names, as of now.
pub async fn voters(link: &MetaLink) -> Vec<String> {
    count(link).await;
    let voters = link.directory().borrow().clone().expect("a leader has answered").voters;
    let mut names: Vec<_> = voters.into_iter().map(|voter| voter.address.replace(":1", "")).collect();
    names.sort();
    names
}

pub async fn await_leader(link: &MetaLink, name: &str) {
    await_voters(link, |_| link.leader() == Some(format!("{name}:1"))).await;
}

pub async fn await_voters(link: &MetaLink, right: impl Fn(&[String]) -> bool) {
    while !right(&voters(link).await) {
        sleep(seconds(1) / 4).await;
    }
}
