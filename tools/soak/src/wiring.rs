//! A network namespace for each node, joined by a switch that can drop and throttle. Needs root.
//!
//! The namespaces have no names and no link to the machine's own, so they go with their last process.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use harness::{Network, Node};

use crate::shell::{self, Tether};

const PORT: u16 = 7400;

/// A way to cut a node off. Packets vanish in the switch: nobody is told.
#[derive(Clone, Copy, Debug)]
pub enum Partition {
    /// Nothing passes either way.
    Both,
    /// It is heard, but hears nothing.
    Deaf,
    /// It hears, but is not heard.
    Mute,
    /// Its own connections work, so it looks alive to the metadata service; but nobody can call it.
    NoCallsIn,
    /// It can be called, but can call nobody.
    NoCallsOut,
    /// It reaches every daemon, but no mount reaches it.
    FromMounts,
}

impl Partition {
    /// Every kind.
    pub const ALL: [Partition; 6] = [
        Partition::Both,
        Partition::Deaf,
        Partition::Mute,
        Partition::NoCallsIn,
        Partition::NoCallsOut,
        Partition::FromMounts,
    ];

    fn rules(self, node: Node) -> Vec<String> {
        let (to, from) = (format!("oifname \"{node}\""), format!("iifname \"{node}\""));
        match self {
            Partition::Both => vec![to, from],
            Partition::Deaf => vec![format!("{to} ether type ip")],
            Partition::Mute => vec![format!("{from} ether type ip")],
            Partition::NoCallsIn => vec![format!("{to} tcp dport {PORT}")],
            Partition::NoCallsOut => vec![format!("{from} tcp dport {PORT}")],
            Partition::FromMounts => vec![format!("{to} iifname \"mount-*\"")],
        }
    }
}

/// The network of one cluster.
#[derive(Clone)]
pub struct Wiring {
    switch: Arc<Tether>,
    hosts: Arc<BTreeMap<Node, Tether>>,
}

impl Wiring {
    pub(crate) fn new(nodes: impl Iterator<Item = Node>) -> Result<Wiring> {
        let switch = namespace()?;
        let hosts = nodes.map(|node| Ok((node, namespace()?))).collect::<Result<BTreeMap<_, _>>>()?;
        let at_switch = enter(&switch);
        shell::run(&format!(
            "{at_switch} ip link add switch up mtu 9000 type bridge
             {at_switch} ip address add 10.0.0.1/16 dev switch
             {at_switch} nft 'add table bridge cuts; add chain bridge cuts passing {{ type filter hook forward priority 0; }}'"
        ))?;
        for (node, host) in &hosts {
            let (at_host, pid, address) = (enter(host), host.pid(), address(*node));
            shell::run(&format!(
                "{at_switch} ip link add {node} up mtu 9000 master switch type veth peer eth0 mtu 9000 netns {pid}
                 {at_host} ip address add {address}/16 dev eth0
                 {at_host} ip link set eth0 up
                 {at_host} ip link set lo up"
            ))?;
        }
        Ok(Wiring { switch: Arc::new(switch), hosts: Arc::new(hosts) })
    }

    /// Cuts a node off, until [`Wiring::mend`].
    pub fn cut(&self, node: Node, cut: Partition) -> Result<()> {
        let rules: Vec<_> =
            cut.rules(node).iter().map(|rule| format!("add rule bridge cuts passing {rule} drop")).collect();
        shell::run(&format!("{} nft '{}'", enter(&self.switch), rules.join("; ")))
    }

    /// Drops what one node sends to another, until [`Wiring::mend`]. TCP then sends it again, so it arrives late.
    pub fn hold_up(&self, from: Node, to: Node) -> Result<()> {
        let rule =
            format!("add rule bridge cuts passing iifname \"{from}\" oifname \"{to}\" ether type ip drop");
        shell::run(&format!("{} nft '{rule}'", enter(&self.switch)))
    }

    /// Ends every cut.
    pub fn mend(&self) -> Result<()> {
        shell::run(&format!("{} nft flush chain bridge cuts passing", enter(&self.switch)))
    }

    /// Caps a node's link, each way.
    pub fn throttle(&self, node: Node, megabits: u32) -> Result<()> {
        let cap = format!("root tbf rate {megabits}mbit burst 128kb latency 100ms");
        let (at_switch, at_host) = (enter(&self.switch), enter(&self.hosts[&node]));
        shell::run(&format!(
            "{at_switch} tc qdisc replace dev {node} {cap}; {at_host} tc qdisc replace dev eth0 {cap}"
        ))
    }
}

impl Network for Wiring {
    fn listen(&self, node: Node) -> String {
        format!("{}:{PORT}", address(node))
    }

    fn launcher(&self, node: Option<Node>) -> Vec<String> {
        enter(node.map_or(&self.switch, |node| &self.hosts[&node])).split(' ').map(String::from).collect()
    }
}

fn namespace() -> Result<Tether> {
    Tether::new(&["unshare", "--net"], "")
}

fn enter(namespace: &Tether) -> String {
    format!("nsenter --net=/proc/{}/ns/net", namespace.pid())
}

fn address(node: Node) -> String {
    match node {
        Node::Meta(index) => format!("10.0.1.{}", index + 1),
        Node::Store(index) => format!("10.0.2.{}", index + 1),
        Node::Mount(index) => format!("10.0.3.{}", index + 1),
    }
}

#[test]
fn each_cut_stops_the_calls_that_it_should_as_root() -> Result<()> {
    let [victim, peer, mount] = [Node::Store(0), Node::Store(1), Node::Mount(0)];
    let wiring = Wiring::new([victim, peer, mount].into_iter())?;
    // Nothing listens, so a call that gets through is refused, and one that does not is never answered.
    let reaches = |from, to| {
        let call = format!("timeout 1 bash -c ': </dev/tcp/{}/{PORT}' || [ $? = 1 ]", address(to));
        shell::run(&format!("{} {call}", enter(&wiring.hosts[&from]))).is_ok()
    };
    let expected =
        [[false; 3], [false; 3], [false; 3], [false, true, false], [true, false, true], [true, true, false]];
    for (cut, expected) in Partition::ALL.into_iter().zip(expected) {
        harness::wait_until("a whole network", || Ok(reaches(peer, victim) && reaches(mount, victim)))?;
        wiring.cut(victim, cut)?;
        assert_eq!(
            [reaches(peer, victim), reaches(victim, peer), reaches(mount, victim)],
            expected,
            "{cut:?}"
        );
        assert!(reaches(mount, peer));
        wiring.mend()?;
    }
    wiring.throttle(victim, 10)
}
