//! What a node that belongs to no cluster knows of those around it, and when it may form one.
//!
//! A blank node cannot tell a new site from an old one whose metadata node was wiped. So a cluster is formed
//! only of nodes that say they are blank, only after the node has listened long enough for the voters of any
//! other to greet it, and never while one does. All this is in memory, and is soon forgotten: one stray server
//! of an old cluster blocks a format only for as long as it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use layout::Code;
use protocol::meta::{ClusterId, Format, FormatError, FormatProgress, Greeting, MIN_DOMAINS, Voter, Waiting};
use tokio::time::Instant;

/// How often a voter greets, and any node that is out of touch with its leader.
pub(crate) const OFTEN: Duration = Duration::from_secs(1);

/// How long a node is remembered after it was last heard from.
const MEMORY: Duration = Duration::from_secs(5);

pub(crate) struct Lobby {
    own: Voter,
    opened: Instant,
    /// The blank nodes that have greeted this one, by address.
    blank: BTreeMap<String, (Greeting, Instant)>,
    /// The founder that another node last named.
    named: Option<(String, Instant)>,
    /// The last node of a cluster that was heard from.
    member: Option<(String, ClusterId, Instant)>,
}

impl Lobby {
    pub fn new(own: Voter) -> Self {
        Self { own, opened: Instant::now(), blank: BTreeMap::new(), named: None, member: None }
    }

    pub fn met_blank(&mut self, greeting: Greeting) {
        self.blank.retain(|_, (_, heard)| heard.elapsed() < MEMORY);
        self.blank.insert(greeting.from.address.clone(), (greeting, Instant::now()));
    }

    pub fn met_member(&mut self, address: &str, cluster: ClusterId) {
        self.member = Some((address.into(), cluster, Instant::now()));
    }

    /// Notes whom another blank node takes for the founder.
    pub fn told_of(&mut self, founder: String) {
        let better = |(old, heard): &(String, Instant)| *old < founder && heard.elapsed() < MEMORY;
        if !self.named.as_ref().is_some_and(better) {
            self.named = Some((founder, Instant::now()));
        }
    }

    /// The blank metadata node with the least address, of this one and those that have greeted it. Only such
    /// first-hand news is passed on, so that word of a dead node dies out.
    pub fn witnessed_founder(&self) -> Option<String> {
        let nodes = self.present().map(|greeting| &greeting.from).chain([&self.own]);
        nodes.filter(|node| node.server.is_none()).map(|node| node.address.clone()).min()
    }

    /// The node that should form the cluster, if one is formed.
    pub fn founder(&self) -> Option<String> {
        let named = self.named.iter().filter(|(_, heard)| heard.elapsed() < MEMORY);
        named.map(|(address, _)| address.clone()).chain(self.witnessed_founder()).min()
    }

    /// What still stands in the way of a format.
    pub fn review(&self, format: &Format) -> FormatProgress {
        if let Some((address, cluster, _)) =
            self.member.clone().filter(|(.., heard)| heard.elapsed() < MEMORY)
        {
            // This very format has begun, and this node has restarted before it heard of that.
            if cluster == format.cluster {
                return Ok(Some(Waiting::Forming));
            }
            return Err(FormatError::Belongs { address, cluster });
        }
        check(format.code, format.servers as usize, "storage servers")?;
        let servers: Vec<_> = self.present().filter(|greeting| greeting.from.server.is_some()).collect();
        if servers.len() < format.servers as usize {
            return Ok(Some(Waiting::Servers { seen: servers.len() as u32, wanted: format.servers }));
        }
        check(format.code, self.one_server_per_domain().len(), "failure domains")?;
        Ok((self.opened.elapsed() < OFTEN * 3 / 2).then_some(Waiting::Forming))
    }

    /// One blank storage server from each failure domain.
    pub fn one_server_per_domain(&self) -> Vec<Voter> {
        let mut domains = BTreeSet::new();
        let servers = self.present().filter(|greeting| greeting.from.server.is_some());
        let firsts = servers.filter(|it| domains.insert(&it.domain));
        firsts.map(|greeting| greeting.from.clone()).collect()
    }

    fn present(&self) -> impl Iterator<Item = &Greeting> {
        self.blank.values().filter(|(_, heard)| heard.elapsed() < MEMORY).map(|(greeting, _)| greeting)
    }
}

fn check(code: Option<Code>, count: usize, what: &str) -> Result<(), FormatError> {
    let (needed, purpose, reason) = match code {
        Some(code) if code.n() > MIN_DOMAINS => (code.n(), format!("code {code}"), ""),
        _ => (MIN_DOMAINS, "a file system".into(), ", to keep its metadata safe"),
    };
    if count < needed {
        let problem = format!("{purpose} needs at least {needed} {what}, not {count}{reason}");
        return Err(FormatError::Impossible(problem));
    }
    Ok(())
}
