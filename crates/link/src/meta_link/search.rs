//! Finding the leader. Only a node's own word that it leads is believed: anything else is a place to look.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::meta::{ClusterId, Directory, Question, Verdict};
use tokio::time::{Instant, sleep, timeout};
use transport::{Link, Relays, Service};

use super::{MetaError, Shared};

/// How long the last leader has to answer before the others are asked too.
const HEAD_START: Duration = Duration::from_millis(200);
/// The least and the greatest pause before a node is asked again.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));
/// How long a node has to answer before it is asked again over a new connection.
const PATIENCE: Duration = Duration::from_secs(4);
/// A node that has been silent is also asked with this much. Connecting and asking take three round trips, of up to 3 s each.
const LONG_PATIENCE: Duration = Duration::from_secs(12);
/// The most addresses that one search tries at once.
const MAX_PROBES: usize = 256;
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
    /// The last node that led, once a call to it has failed. Its link is used again, because a link learns from its stalls that
    /// the route loses large packets.
    former: Option<Leader>,
    /// Why there is none, for messages.
    pub trouble: String,
}

impl Map {
    pub fn new(seeds: Vec<String>) -> Self {
        let trouble = format!("no answer from {}", seeds.join(", "));
        Self { seeds, rumour: None, leader: None, former: None, trouble }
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
        if let Some(former) = self.leader.take_if(|current| current.address == leader.address) {
            self.former = Some(former);
        }
    }
}

/// One node, asked again and again in the course of a search.
struct Probe {
    address: String,
    link: Link,
    delay: Duration,
    patience: Duration,
}

impl Probe {
    fn new(address: String, link: Link, delay: Duration) -> Self {
        Self { address, link, delay, patience: PATIENCE }
    }
}

/// What a node said when it was last asked.
pub(super) type Finding = Result<Verdict, Option<transport::Error>>;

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
                let mut map = self.map.lock();
                map.trouble = format!("the leader, {address}, did not reply in time");
                return Some(Ok(map.leader.insert(leader).clone()));
            }
            self.map.lock().trouble = describe(findings);
            self.places().iter().all(|place| findings.contains_key(place)).then(|| hopeless(findings))?
        })
        .await
    }

    /// Asks every node that is known, or that others name, until `judge` is content with what one has said.
    /// Each is asked at its own pace, so a silent one holds up nobody.
    pub(super) async fn canvass<T>(
        &self,
        mut judge: impl FnMut(&str, &Link, &BTreeMap<String, Finding>) -> Option<T>,
    ) -> T {
        let mut probes = FuturesUnordered::new();
        let (mut probed, mut silent) = (BTreeSet::new(), BTreeSet::new());
        let mut findings = BTreeMap::new();
        let mut delay = Duration::ZERO;
        if let Some(last) = self.map.lock().leader.clone() {
            probed.insert(last.address.to_string());
            probes.push(self.probe(Probe::new(last.address.to_string(), last.link, delay)));
            delay = HEAD_START;
        }
        loop {
            let leads = findings.values().filter_map(named).chain(self.last_resorts(&findings));
            for address in self.places().into_iter().chain(leads) {
                if probed.len() < MAX_PROBES && probed.insert(address.clone()) {
                    let former = self.map.lock().former.take_if(|it| *it.address == address);
                    let link = former.map_or_else(|| self.link(&address), |it| it.link);
                    probes.push(self.probe(Probe::new(address, link, delay)));
                }
            }
            delay = Duration::ZERO;
            let Some((mut probe, finding)) = probes.next().await else {
                sleep(PAUSES.1).await;
                continue;
            };
            self.neighbours.note_probe(&probe.address, finding.is_ok() && !probe.link.is_relayed());
            if matches!(finding, Err(None)) && silent.insert(probe.address.clone()) {
                let second = Probe::new(probe.address.clone(), self.link(&probe.address), delay);
                probes.push(self.probe(Probe { patience: LONG_PATIENCE, ..second }));
            }
            if finding.is_err() {
                probe.link = self.link(&probe.address);
            }
            findings.insert(probe.address.clone(), finding);
            if let Some(judgement) = judge(&probe.address, &probe.link, &findings) {
                return judgement;
            }
            probe.delay = (probe.delay * 3 / 2).clamp(PAUSES.0, PAUSES.1);
            probes.push(self.probe(probe));
        }
    }

    async fn probe(&self, probe: Probe) -> (Probe, Finding) {
        if !probe.delay.is_zero() {
            sleep(self.host.jittered(probe.delay)).await;
        }
        let finding = match timeout(probe.patience, self.ask(&probe.link, Question::Locate)).await {
            Ok(Ok((verdict, _))) => Ok(verdict),
            Ok(Err(error)) => Err(Some(error)),
            Err(_) => Err(None),
        };
        (probe, finding)
    }

    pub(super) fn link(&self, address: &str) -> Link {
        let (neighbours, target) = (self.neighbours.clone(), address.to_owned());
        let relays: Relays = Arc::new(move || neighbours.relays_to(&target));
        Link::with_relays(&self.host, address, Service::Meta, self.credential.clone(), Some(relays))
    }

    /// The addresses that were given, and those of the voters.
    pub(super) fn places(&self) -> Vec<String> {
        let own = self.directory.borrow().clone();
        let map = self.map.lock();
        let voters = own.iter().chain(&map.rumour).flat_map(|directory| &directory.voters);
        voters.map(|voter| &voter.address).chain(&map.seeds).cloned().collect()
    }

    /// The storage servers, once no node of this cluster has answered at any other place. The voters may all have
    /// moved, and any node can say where to. An answer through a relay does not count, because a relay to the leader is still to be found.
    fn last_resorts(&self, findings: &BTreeMap<String, Finding>) -> Vec<String> {
        let is_dead_end = |place: &String| {
            findings.get(place).is_some_and(|finding| {
                matches!(finding, Ok(Verdict::Blank { .. } | Verdict::Foreign(_)))
                    || !self.neighbours.is_near(place)
            })
        };
        if self.places().iter().all(is_dead_end) { self.neighbours.all() } else { Vec::new() }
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

/// The node that a finding points to.
fn named(finding: &Finding) -> Option<String> {
    match finding {
        Ok(Verdict::Elsewhere { leader: address } | Verdict::Blank { founder: address }) => address.clone(),
        _ => None,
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
