//! What a cluster is made of, and where its nodes listen.

use std::fmt;
use std::net::{Ipv4Addr, TcpListener};

use serde::{Deserialize, Serialize};

use crate::{Result, wait_until};

/// One process of a cluster. Each kind counts from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    /// A FUSE mount.
    Mount(usize),
    /// A metadata node.
    Meta(usize),
    /// A storage server.
    Store(usize),
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Node::Mount(index) => write!(f, "mount-{index}"),
            Node::Meta(index) => write!(f, "meta-{index}"),
            Node::Store(index) => write!(f, "store-{index}"),
        }
    }
}

/// The cluster to make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Metadata nodes.
    pub metas: usize,
    /// Storage servers.
    pub servers: usize,
    /// FUSE mounts.
    pub mounts: usize,
    /// The code, such as `8+2`, if not the default for that many servers.
    pub code: Option<String>,
    /// Deals the servers round robin to this many failure domains, instead of one each.
    pub domains: Option<usize>,
    /// More flags for every metadata node and storage server.
    pub daemon_flags: Vec<String>,
    /// More flags for every storage server.
    pub store_flags: Vec<String>,
    /// More flags for every mount.
    pub mount_flags: Vec<String>,
}

impl Plan {
    /// One metadata node, so many storage servers, and no mounts.
    pub fn servers(servers: usize) -> Plan {
        let (daemon_flags, store_flags, mount_flags) = Default::default();
        Plan {
            metas: 1,
            servers,
            mounts: 0,
            code: None,
            domains: None,
            daemon_flags,
            store_flags,
            mount_flags,
        }
    }

    /// The same, with so many mounts.
    pub fn mounts(self, mounts: usize) -> Plan {
        Plan { mounts, ..self }
    }

    /// The same, with `--trust-clocks` for every node. On one machine they share a clock, so none can be frozen alone.
    pub fn trusting_clocks(mut self) -> Plan {
        for flags in [&mut self.daemon_flags, &mut self.mount_flags] {
            if !flags.iter().any(|flag| flag == "--trust-clocks") {
                flags.push("--trust-clocks".into());
            }
        }
        self
    }

    /// The metadata nodes, then the storage servers.
    pub fn daemons(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.metas).map(Node::Meta).chain((0..self.servers).map(Node::Store))
    }

    /// The daemons, then the mounts.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        self.daemons().chain((0..self.mounts).map(Node::Mount))
    }
}

/// Where nodes run. The default is loopback; a test that cuts links supplies namespaces or proxies.
pub trait Network: Send + Sync {
    /// The `HOST:PORT` that a daemon listens on.
    fn listen(&self, node: Node) -> String;

    /// The `HOST:PORT` at which others reach it.
    fn advertise(&self, node: Node) -> String {
        self.listen(node)
    }

    /// A command that puts a node in its place and then execs the rest, such as `nsenter --net=..`.
    /// With no node, it is for administration.
    fn launcher(&self, _node: Option<Node>) -> Vec<String> {
        Vec::new()
    }
}

/// A loopback address of the cluster's own, with a port for each daemon.
///
/// A node must find its port free again after it was killed. So the address is drawn from all of
/// 127/8, where other clusters do not meet it, and the ports lie below those of outgoing connections.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Loopback {
    host: Ipv4Addr,
    first_port: u16,
}

impl Loopback {
    const PORTS_FOR_METAS: usize = 16;

    pub fn choose(plan: &Plan) -> Result<Loopback> {
        let mut choice = Loopback::draw();
        wait_until("free ports on the loopback interface", || {
            choice = Loopback::draw();
            Ok(plan.daemons().all(|node| TcpListener::bind(choice.listen(node)).is_ok()))
        })?;
        Ok(choice)
    }

    fn draw() -> Loopback {
        let octet = || rand::random_range(1..255);
        let host = Ipv4Addr::new(127, octet(), octet(), octet());
        Loopback { host, first_port: 100 * rand::random_range(200..280) }
    }
}

impl Network for Loopback {
    fn listen(&self, node: Node) -> String {
        let offset = match node {
            Node::Meta(index) => index,
            Node::Store(index) => Loopback::PORTS_FOR_METAS + index,
            Node::Mount(_) => unreachable!("a mount listens nowhere"),
        };
        format!("{}:{}", self.host, usize::from(self.first_port) + offset)
    }
}
