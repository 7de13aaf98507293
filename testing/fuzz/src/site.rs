//! A small cluster on simulated machines, with one file that must come to no harm and one that may.

use std::time::Duration;

use client::{Client, Handle};
use host::Host;
use layout::Code;
use node::{Config, Daemon, Tuning};
use protocol::meta::{self, Ask, Question};
use protocol::namespace::{OpenOptions, Permissions, ROOT};
use protocol::{Group, wire};
use simhost::{Tracing, World};
use tokio::time::sleep;
use transport::{ClusterKey, Link, Message, Service};

use crate::Tape;

/// The metadata node, and then the storage servers.
pub const NAMES: [&str; 5] = ["meta", "a", "b", "c", "d"];
/// The user who owns the file that may come to harm.
pub(crate) const GUEST: u32 = 7;
pub(crate) const DIRECTORY: &str = "/node";
/// The most unmarked records that a server tells of.
pub const PILE_LIMIT: usize = 50;
/// Time for the workers to act on what a target has left.
const AFTERMATH: Duration = Duration::from_secs(8);

/// Runs a scenario, and panics if anything in it does, or spins. Set `TRACE` to watch it.
pub fn simulate<T>(scenario: impl AsyncFnOnce(World) -> T) -> T {
    let tracing = if is_traced() { Tracing::Debug } else { Tracing::Off };
    simhost::run(0, tracing, scenario).outcome.unwrap_or_else(|abort| panic!("{abort}"))
}

/// Prints a step of a scenario that is being watched.
pub(crate) fn show(step: &impl std::fmt::Debug) {
    if is_traced() {
        println!("> {step:?}");
    }
}

fn is_traced() -> bool {
    std::env::var_os("TRACE").is_some()
}

/// The cluster key.
pub fn key() -> ClusterKey {
    ClusterKey::from_bytes([1; 32])
}

pub(crate) fn address(name: &str) -> String {
    format!("{name}:1")
}

/// Boots a machine and starts its node, which runs until the machine stops.
pub async fn start(world: &World, name: &str) -> Result<(), node::Error> {
    let (host, mut tuning) = (world.node(name).boot(), Tuning::default());
    tuning.voter.engine = engine::Options::tiny();
    tuning.voter.snapshot_every = 8;
    tuning.store.engine = engine::Options::tiny();
    tuning.store.settle_after = AFTERMATH / 4;
    tuning.store.compact_after = AFTERMATH / 8;
    tuning.store.compact_slack = 0;
    tuning.store.pile_limit = PILE_LIMIT;
    let (listen, advertise, meta) = (address(name), address(name), vec![address(NAMES[0])]);
    let config = Config {
        dir: DIRECTORY.into(),
        anchors: simhost::ANCHORS.into(),
        listen,
        advertise,
        meta,
        key: key(),
        build: "test".into(),
        tuning,
    };
    let mut daemon = match name == NAMES[0] {
        true => Daemon::metadata(&host, config).await?,
        false => Daemon::storage(&host, config, None).await?,
    };
    host.detach(async move { drop(daemon.failed().await) });
    Ok(())
}

/// An honest client.
pub async fn connect(host: &Host) -> client::Result<Client> {
    let options = client::Options { deadline: AFTERMATH * 8, ..client::Options::default() };
    Client::connect(host, &[address(NAMES[0])], key(), options).await
}

/// A running cluster.
pub struct Site {
    /// Its machines.
    pub world: World,
    /// The client's machine.
    pub host: Host,
    /// An honest client.
    pub client: Client,
    /// The file that must come to no harm.
    pub bystander: Handle,
    /// The file that a guest may write.
    pub scratch: Handle,
}

impl Site {
    /// Formats four servers at 2+2, and writes both files.
    pub async fn new(world: World) -> Self {
        for name in NAMES {
            start(&world, name).await.expect("a node starts on an empty disk");
        }
        let host = world.node("client").boot();
        let link = client::MetaLink::new(&host, vec![address(NAMES[0])], key());
        link.format(4, Code::new(2, 2).ok(), |_| {}).await.expect("it formats");
        let client = connect(&host).await.expect("the client connects");
        let create = async |name: &[u8], uid| {
            let permissions = Permissions { uid, ..Permissions::default() };
            let created = client.create(ROOT, name, permissions, OpenOptions::default()).await;
            let handle = created.expect("the name is free").handle;
            handle.file().write(0, &contents()).await.expect("the cluster is whole");
            handle
        };
        let (bystander, scratch) = (create(b"bystander", 0).await, create(b"scratch", GUEST).await);
        Self { world, host, client, bystander, scratch }
    }

    /// The group that has the files.
    pub fn group(&self) -> Group {
        self.client.servers().group(self.scratch.file().layout().first_group()).expect("the file is open")
    }

    /// Tells the tape which values name things here.
    pub(crate) fn describe(&self, tape: &mut Tape) {
        let group = self.group();
        hint_geometry(tape);
        tape.hint("GroupId", [group.id.0.into()]);
        tape.hint("Epoch", [1, 1, 1, 1, 1, 1, 2].map(|step| u64::from(group.epoch.0) + step - 1));
        tape.hint("FileId", [[self.scratch.id().0; 6].as_slice(), &[self.bystander.id().0]].concat());
        tape.hint("ServerId", group.members.iter().map(|member| member.server.0));
        tape.hint("Boot", group.members.iter().map(|member| member.boot.0));
        tape.hint("unit", [self.scratch.file().layout().unit.into()]);
        tape.addresses = NAMES.map(address).into();
    }

    /// Tells it about the voters too, and gives each node's id as one.
    pub(crate) async fn describe_voters(&self, tape: &mut Tape) -> Vec<u64> {
        let mut voters = Vec::new();
        for link in self.links(Service::Meta) {
            voters.push(voter_id(&link).await.expect("every node has a seat to offer"));
        }
        self.describe(tape);
        tape.hint("VoterId", voters.clone());
        tape.hint("index", 0..32);
        voters
    }

    /// A link to each node.
    pub(crate) fn links(&self, service: Service) -> [Link; NAMES.len()] {
        NAMES.map(|name| Link::new(&self.host, &address(name), service, key().into()))
    }

    /// Lets the workers run.
    pub async fn linger(&self) {
        sleep(AFTERMATH).await;
    }

    /// The bystander is as it was written, and takes another write.
    pub async fn check_bystander(&self) {
        let file = self.bystander.file();
        assert!(file.read(0, 1 << 16).await.expect("the bystander can be read") == contents());
        file.write(0, &contents()).await.expect("the bystander can be written");
    }
}

async fn voter_id(link: &Link) -> Option<u64> {
    let ask = Ask { knows: None, seen: None, question: Question::Enlist };
    let reply = link.call(Message::new(wire::encode(&ask))).await.ok()?;
    let answer: meta::Answer = wire::decode(&reply.head).ok()?;
    wire::decode::<(meta::Voter, u64, bool, bool)>(&answer.reply).ok().map(|(_, id, ..)| id)
}

/// What both files hold at first.
pub fn contents() -> Vec<u8> {
    (0..10_000u32).map(|at| (at % 251) as u8).collect()
}

/// The values that make a record fit a 2+2 group.
pub(crate) fn hint_geometry(tape: &mut Tape) {
    tape.hint("code", [2]);
    tape.hint("member count", [4]);
    tape.hint("Chunk.start", [0, 0, 0, 8 << 20]);
    tape.hint("chunk", [0, 0, 0, 8 << 20]);
    tape.hint("Range.start", [0, 0, 0, 1, 5000]);
    tape.hint("Range.end", [1, 2, 5000, 10_000, 20_000]);
    tape.hint("Generation", [0, 0, 0, 0, 1]);
    tape.hint("counter", [1, 2, 3, 1 << 62, (1 << 62) + 1]);
    tape.hint("compacted", [0, 0, 0, 0, 1]);
    tape.hint("Seats", [0, 1, 7, 15]);
}
