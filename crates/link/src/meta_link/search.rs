//! Finding the leader. Only a node's own word that it leads is believed: anything else is a place to look.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::meta::{ClusterId, Directory, Verdict};
use tokio::time::Instant;
use transport::{Link, Relays, Service};

use super::canvass::Finding;
use super::{MetaError, Shared};

/// The most addresses that a message reports on.
const MAX_DESCRIBED: usize = 16;

/// A node that has said that it leads.
#[derive(Clone)]
pub(super) struct Leader {
    pub address: Arc<str>,
    pub link: Link,
    pub heard: Instant,
}

/// What is known of where the service is.
pub(super) struct Map {
    seeds: Vec<String>,
    /// The best directory heard of while the link has none of its own.
    rumour: Option<Directory>,
    pub leader: Option<Leader>,
    /// The links to the voters and the seeds, which outlast a search. A slow leader sets off a search in every process
    /// each second, and new links would cost each voter that many handshakes. A link also learns from its stalls that its
    /// route loses large packets.
    links: BTreeMap<String, Link>,
    /// Why there is none, for messages.
    pub trouble: String,
}

impl Map {
    pub fn new(seeds: Vec<String>) -> Self {
        let trouble = format!("no answer from {}", seeds.join(", "));
        Self { seeds, rumour: None, leader: None, links: BTreeMap::new(), trouble }
    }

    pub fn hear_of(&mut self, directory: Directory) {
        let stale = |old: &Directory| directory.edition().is_before(old.edition());
        if !self.rumour.as_ref().is_some_and(stale) {
            self.rumour = Some(directory);
        }
    }

    pub fn heard_from(&mut self, leader: &Leader) {
        if let Some(current) = self.leader.as_mut().filter(|current| current.address == leader.address) {
            current.heard = Instant::now();
        }
    }

    pub fn heard_since(&self, since: Instant) -> Option<Leader> {
        self.leader.clone().filter(|leader| leader.heard >= since)
    }

    pub fn forget(&mut self, leader: &Leader) {
        self.leader.take_if(|current| current.address == leader.address);
    }
}

impl Shared {
    /// Looks for the leader until it is found, or there can be none. The `patient` wait for a format.
    pub(super) async fn search(&self, patient: bool) -> Result<Leader, MetaError> {
        let hopeless = |findings: &BTreeMap<String, Finding>| match self.diagnose(findings) {
            Some(MetaError::Unformatted(_)) if patient => None,
            other => other.map(Err),
        };
        let since = Instant::now();
        let _turn = self.searching.lock().await;
        if let Some(leader) = self.map.lock().heard_since(since) {
            return Ok(leader);
        }
        self.canvass(|address, link, findings| {
            if findings.get(address).is_some_and(|finding| matches!(finding, Ok(Verdict::Leading))) {
                let leader = Leader { address: address.into(), link: link.clone(), heard: Instant::now() };
                let (places, mut map) = (self.places(), self.map.lock());
                map.links.retain(|known, link| places.contains(known) && !link.is_relayed());
                map.links.insert(address.into(), link.clone());
                map.trouble = format!("the leader, {address}, did not reply in time");
                return Some(Ok(map.leader.insert(leader).clone()));
            }
            self.map.lock().trouble = describe(findings);
            self.places().iter().all(|place| findings.contains_key(place)).then(|| hopeless(findings))?
        })
        .await
    }

    /// The link to a node that later searches will ask too.
    pub(super) fn kept_link(&self, address: &str) -> Link {
        self.map.lock().links.entry(address.into()).or_insert_with(|| self.new_link(address)).clone()
    }

    /// A link that takes a relay only if its node is said to lead.
    pub(super) fn new_link(&self, address: &str) -> Link {
        let (neighbours, target) = (self.neighbours.clone(), address.to_owned());
        self.link_through(address, Arc::new(move || neighbours.relays_to(&target)))
    }

    /// A link for an operator's question, which may take any relay.
    pub(super) fn one_off_link(&self, address: &str) -> Link {
        let neighbours = self.neighbours.clone();
        self.link_through(address, Arc::new(move || neighbours.all()))
    }

    fn link_through(&self, address: &str, relays: Relays) -> Link {
        Link::with_relays(&self.host, address, Service::Meta, self.credential.clone(), Some(relays))
    }

    /// The addresses that were given, and those of the voters.
    pub(super) fn places(&self) -> Vec<String> {
        let own = self.directory.borrow().clone();
        let map = self.map.lock();
        let voters = own.iter().chain(&map.rumour).flat_map(|directory| &directory.voters);
        voters.map(|voter| &voter.address).chain(&map.seeds).cloned().collect()
    }

    pub(super) fn cluster_heard_of(&self) -> Option<ClusterId> {
        let own = self.edition().map(|edition| edition.cluster);
        own.or_else(|| Some(self.map.lock().rumour.as_ref()?.cluster))
    }

    /// Why looking further is useless, if it is. Once a cluster has been heard of, it never is.
    pub(super) fn diagnose(&self, findings: &BTreeMap<String, Finding>) -> Option<MetaError> {
        if self.cluster_heard_of().is_some() {
            return None;
        }
        let blank = findings.iter().find(|(_, finding)| matches!(finding, Ok(Verdict::Blank { .. })));
        if let Some((address, _)) = blank {
            return Some(MetaError::Unformatted(address.clone()));
        }
        findings.values().find_map(|finding| match finding {
            Ok(Verdict::Rejected(reason)) => Some(MetaError::Refused(reason.clone())),
            Err(Some(error)) if error.is_permanent() => Some(MetaError::Refused(error.to_string())),
            _ => None,
        })
    }
}

fn describe(findings: &BTreeMap<String, Finding>) -> String {
    let describe = |(address, finding): (&String, &Finding)| match finding {
        Ok(Verdict::Blank { .. }) => format!("{address} has no file system"),
        Ok(Verdict::Foreign(cluster)) => format!("{address} belongs to another file system, {cluster}"),
        Ok(Verdict::Rejected(reason)) => format!("{address} refuses: {reason}"),
        Ok(_) => format!("{address} does not lead"),
        Err(Some(error)) => error.to_string(),
        Err(None) => format!("{address} does not answer"),
    };
    findings.iter().take(MAX_DESCRIBED).map(describe).collect::<Vec<_>>().join(", ")
}
