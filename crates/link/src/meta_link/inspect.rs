//! What the nodes say one by one, for when there is no leader to speak for them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use protocol::backup::CopyInfo;
use protocol::meta::{Answer, Ask, ClusterId, Directory, Leftovers, NodeReport, Question, Verdict};
use protocol::wire;
use tokio::time::timeout;
use transport::{Link, Message};

use super::MetaLink;

/// How long a node has to answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const NODES_AT_ONCE: usize = 128;

/// What it may cost to give voters up. The others wait for them only because they cannot rule this out.
pub const RISK_OF_GIVING_UP: &str =
    "if two of the running voters have old disks, the latest changes to names are lost for good";

/// The answers of one cluster's nodes.
#[derive(Default)]
pub struct Inspection {
    /// By address. A node of no cluster is here too.
    pub reports: BTreeMap<String, NodeReport>,
    /// The nodes of other clusters.
    pub foreign: BTreeMap<String, ClusterId>,
    /// The nodes that refused the key or the version, with what they said.
    pub refusals: Vec<String>,
    /// The latest directory that anyone has.
    pub directory: Option<Directory>,
}

/// What has become of a voter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VoterState {
    /// It answers, and has its copy of the metadata.
    Running,
    /// Nothing answers at its address.
    Silent,
    /// A node answers at its address, without the voter's copy. Its disk may be wiped, or only not mounted.
    Empty,
    /// A node answers at its address, with files that may be the voter's copy.
    Stranded(Leftovers),
}

/// Why the service has no leader, and what to do.
#[derive(Clone, Debug)]
pub struct Outage {
    /// Each voter, by address.
    pub voters: Vec<(String, VoterState)>,
    /// The node that has the best copy of the metadata, of those that answer.
    pub best_copy: Option<String>,
    /// Whether a majority runs, but has restarted and cannot rule out old disks without the missing voters.
    pub is_awaiting: bool,
    /// The nodes that may hold a missing voter's copy, and cannot use it. Some may be at other addresses, because a node
    /// can move and so can a disk.
    pub stranded: Vec<(String, Leftovers)>,
}

/// Why no voter was given up.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum GiveUpError {
    #[error("the metadata service waits for no voter: {0} leads it")]
    Leads(String),
    #[error("no node of a file system answers; check --meta")]
    Unheard,
    #[error("{0} is not the address of a missing voter; `stripeline status` lists them")]
    NotMissing(String),
    #[error("{0}; giving voters up cannot make a quorum, so start them or use `stripeline recover`")]
    NoQuorum(String),
    #[error(
        "a missing voter's copy may still exist, and be the only one with the latest changes to names: {0} {1}; mend \
         that, or add --force if it is beyond repair: {RISK_OF_GIVING_UP}"
    )]
    CopyMayExist(String, Leftovers),
    #[error(
        "a missing voter may have the only copy of the latest changes to names. Start it, and check that its disk is \
         mounted. If its disk is lost, add --force: {RISK_OF_GIVING_UP}"
    )]
    MayLoseChanges,
}

impl MetaLink {
    /// Asks the voters and the addresses that this link was given.
    pub async fn inspect_voters(&self) -> Inspection {
        self.crawl(None, Vec::new(), false).await
    }

    /// Asks every node that can be found, starting from those addresses and `more`.
    pub async fn inspect_all(&self, cluster: Option<ClusterId>, more: Vec<String>) -> Inspection {
        self.crawl(cluster, more, true).await
    }

    /// Tells the running voters that the missing ones at these addresses are lost for good, so that they stop waiting.
    ///
    /// Unless `is_forced`, it only says why it will not. Nobody can show that the missing voters are needless, or the
    /// others would not wait, and a bare mount point looks just like a wiped disk.
    pub async fn give_up_voters(&self, addresses: &[String], is_forced: bool) -> Result<(), GiveUpError> {
        let found = self.inspect_all(None, Vec::new()).await;
        if let Some(leader) = found.leader() {
            return Err(GiveUpError::Leads(leader.into()));
        }
        let outage = found.outage().ok_or(GiveUpError::Unheard)?;
        if let Some(address) = addresses.iter().find(|it| !outage.missing().contains(&it.as_str())) {
            return Err(GiveUpError::NotMissing(address.clone()));
        }
        if outage.running() < outage.quorum() && !outage.is_awaiting {
            return Err(GiveUpError::NoQuorum(outage.problem()));
        }
        if !is_forced {
            return Err(match outage.stranded.into_iter().next() {
                Some((address, leftovers)) => GiveUpError::CopyMayExist(address, leftovers),
                None => GiveUpError::MayLoseChanges,
            });
        }
        let listed = found.reports.values().flat_map(|it| &it.voter).flat_map(|(_, copy)| &copy.voters);
        let lost = listed.filter(|(id, voter)| addresses.contains(&voter.address) && !found.is_running(*id));
        let lost = Vec::from_iter(BTreeSet::from_iter(lost.map(|(id, _)| *id)));
        let running = found.reports.iter().filter(|(_, report)| report.voter.is_some());
        let links: Vec<_> = running.map(|(address, _)| self.shared.one_off_link(address)).collect();
        join_all(links.iter().map(|link| ask(link, Question::GiveUp(lost.clone())))).await;
        Ok(())
    }

    /// Copies out the backup file that a node keeps. `None` if the node stops answering.
    pub fn fetch_backup(&self, address: &str) -> impl futures::Stream<Item = Option<Bytes>> + use<> {
        stream::unfold((self.shared.one_off_link(address), 0), async |(link, offset)| {
            let bytes = ask(&link, Question::FetchBackup(offset)).await.ok();
            let length = bytes.as_ref().map(|bytes| bytes.len() as u64);
            (length != Some(0)).then(|| (bytes, (link, offset + length.unwrap_or(0))))
        })
    }

    async fn crawl(&self, cluster: Option<ClusterId>, more: Vec<String>, follow_peers: bool) -> Inspection {
        let directory = self.shared.directory.borrow().clone();
        let mut cluster = cluster.or(directory.as_ref().map(|own| own.cluster));
        let mut found = Inspection {
            reports: BTreeMap::new(),
            foreign: BTreeMap::new(),
            refusals: Vec::new(),
            directory,
        };
        let mut asked = BTreeSet::from([String::new()]);
        let mut wave = [self.shared.places(), more].concat();
        loop {
            wave.retain(|address| asked.insert(address.clone()));
            if wave.is_empty() {
                return found;
            }
            let inspect = |address: String| {
                let link = self.shared.one_off_link(&address);
                async move { (address, ask(&link, Question::Inspect).await) }
            };
            let answers = stream::iter(std::mem::take(&mut wave)).map(inspect).buffered(NODES_AT_ONCE);
            for (address, answer) in answers.collect::<Vec<_>>().await {
                match answer.and_then(|reply| wire::decode::<NodeReport>(&reply).map_err(|_| None)) {
                    Ok(report) => wave.extend(found.add(&mut cluster, address, report, follow_peers)),
                    Err(refusal) => found.refusals.extend(refusal),
                }
            }
        }
    }
}

/// The error says why, if the node will never answer.
async fn ask(link: &Link, question: Question) -> Result<Bytes, Option<String>> {
    let call = link.call(Message::new(wire::encode(&Ask { knows: None, seen: None, question })));
    let silent = |reason: &dyn std::fmt::Debug| {
        tracing::debug!(address = link.address(), ?reason, "a node gave no answer");
        None
    };
    let reply = timeout(ANSWER_TIMEOUT, call).await.map_err(|elapsed| silent(&elapsed))?;
    let reply =
        reply.map_err(|error| if error.is_permanent() { Some(error.to_string()) } else { silent(&error) })?;
    let answer: Answer = wire::decode(&reply.head).map_err(|error| silent(&error))?;
    if answer.verdict == Verdict::Answered { Ok(answer.reply) } else { Err(silent(&answer.verdict)) }
}

impl Inspection {
    /// Takes in a report, and returns the addresses that it leads to.
    fn add(
        &mut self,
        cluster: &mut Option<ClusterId>,
        address: String,
        mut report: NodeReport,
        follow_peers: bool,
    ) -> Vec<String> {
        let mut next = Vec::new();
        if let Some(directory) = &report.directory {
            if *cluster.get_or_insert(directory.cluster) != directory.cluster {
                self.foreign.insert(address, directory.cluster);
                return next;
            }
            next.extend(directory.voters.iter().map(|voter| voter.address.clone()));
            if self.directory.as_ref().is_none_or(|known| known.edition().is_before(directory.edition())) {
                self.directory = Some(directory.clone());
            }
        }
        report.voter.take_if(|(_, copy)| *cluster.get_or_insert(copy.cluster) != copy.cluster);
        report.backup.take_if(|copy| *cluster.get_or_insert(copy.cluster) != copy.cluster);
        for copy in report.voter.iter().map(|(_, copy)| copy).chain(&report.backup) {
            next.extend(copy.voters.iter().map(|(_, voter)| voter.address.clone()));
            next.extend(copy.servers.iter().filter(|_| follow_peers).cloned());
        }
        next.extend(report.peers.iter().filter(|_| follow_peers).cloned());
        self.reports.insert(address, report);
        next
    }

    /// The node that leads, if one answered.
    pub fn leader(&self) -> Option<&str> {
        self.reports.iter().find(|(_, report)| report.leads).map(|(address, _)| address.as_str())
    }

    /// The voter with the best copy.
    pub fn best_voter(&self) -> Option<(&str, &CopyInfo)> {
        let copies =
            self.reports.iter().filter_map(|(address, it)| Some((&**address, &it.voter.as_ref()?.1)));
        copies.max_by_key(|(_, copy)| copy.progress)
    }

    /// The backups that nodes keep, best first.
    pub fn backups(&self) -> Vec<(&str, &CopyInfo)> {
        let copies = self.reports.iter().filter_map(|(address, it)| Some((&**address, it.backup.as_ref()?)));
        let mut copies: Vec<_> = copies.collect();
        copies.sort_by_key(|(_, copy)| std::cmp::Reverse(copy.progress));
        copies
    }

    /// Whether the voter with this id answered, at any address.
    pub fn is_running(&self, voter: u64) -> bool {
        self.reports.values().any(|report| report.voter.as_ref().is_some_and(|(id, _)| *id == voter))
    }

    /// What is wrong, unless a leader answered or no node of any cluster did.
    pub fn outage(&self) -> Option<Outage> {
        let directory = self.directory.as_ref().filter(|_| self.leader().is_none())?;
        let state = |address: &String, is_running| {
            let state = match self.reports.get(address) {
                _ if is_running => VoterState::Running,
                Some(report) => report.leftovers.clone().map_or(VoterState::Empty, VoterState::Stranded),
                None => VoterState::Silent,
            };
            (address.clone(), state)
        };
        let mut voters: Vec<_> =
            match self.best_voter().filter(|(_, it)| it.progress.recovery >= directory.recovery) {
                Some((_, copy)) => {
                    copy.voters.iter().map(|(id, it)| state(&it.address, self.is_running(*id))).collect()
                }
                None => directory.voters.iter().map(|voter| state(&voter.address, false)).collect(),
            };
        voters.sort_by(|a, b| a.0.cmp(&b.0));
        let is_awaiting = self.reports.values().any(|report| report.awaits_voters)
            && voters.iter().any(|(_, state)| *state != VoterState::Running);
        let stranded = self.reports.iter().filter_map(|(address, report)| {
            let leftovers = report.leftovers.clone()?;
            let is_missing = voters.iter().any(|it| it.0 == *address && it.1 != VoterState::Running);
            (is_missing || leftovers != Leftovers::SetAside).then(|| (address.clone(), leftovers))
        });
        let stranded = stranded.collect();
        let copies = self.backups().into_iter().take(1).chain(self.best_voter());
        Some(Outage {
            voters,
            best_copy: copies.max_by_key(|(_, it)| it.progress).map(|(address, _)| address.into()),
            is_awaiting,
            stranded,
        })
    }
}

impl Outage {
    /// How many voters it takes to elect a leader.
    pub fn quorum(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// The addresses of the voters that are not running.
    pub fn missing(&self) -> Vec<&str> {
        self.voters.iter().filter(|(_, state)| *state != VoterState::Running).map(|(it, _)| &**it).collect()
    }

    fn running(&self) -> usize {
        self.voters.len() - self.missing().len()
    }

    /// What is wrong, in a sentence.
    pub fn problem(&self) -> String {
        let (all, missing, quorum) = (self.voters.len(), self.missing(), self.quorum());
        let running = self.running();
        match running >= quorum {
            _ if self.is_awaiting => format!(
                "the metadata service waits for {}: its other {running} voters have restarted, and are too few to \
                 show that none has an old disk",
                missing.join(", ")
            ),
            true => format!(
                "the metadata service has no leader, though {running} of its {all} voters are running"
            ),
            false => format!(
                "the metadata service has no quorum: {running} of its {all} voters are running, and it needs {quorum}; \
                 missing are {}",
                missing.join(", ")
            ),
        }
    }

    /// What to do, in order.
    pub fn advice(&self) -> Vec<String> {
        let mend = self.stranded.iter().map(|(address, leftovers)| {
            format!("mend {address} if you can, for it may have the latest changes to names; it {leftovers}")
        });
        let mount = self.voters.iter().filter(|(_, state)| *state == VoterState::Empty);
        let mount = mount.map(|(address, _)| format!("check that the disk of {address} is mounted"));
        mend.chain(mount).chain(self.remedies()).collect()
    }

    fn remedies(&self) -> Vec<String> {
        if self.is_awaiting {
            return vec![
                "start the missing voters on their own directories, and the service goes on by itself".into(),
                format!(
                    "if they are lost for good, run `stripeline server give-up --force {}`; {RISK_OF_GIVING_UP}",
                    self.missing().join(" ")
                ),
            ];
        }
        if self.running() >= self.quorum() {
            return vec![
                "wait for an election; if this lasts, check that the voters can reach one another".into(),
            ];
        }
        let node =
            self.best_copy.as_ref().map_or("any node".into(), |it| format!("{it}, which has the best copy,"));
        vec![
            "start the missing voters on their own directories, and the service goes on by itself".into(),
            format!("if they are lost for good, stop {node} and run `stripeline recover --dir DIR` there"),
            "keep every node's directory as it is, because the files' data is still on the storage servers"
                .into(),
        ]
    }
}

impl fmt::Display for VoterState {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Running => out.pad("running"),
            Self::Silent => out.pad("does not answer"),
            Self::Empty => out.pad("answers without its copy of the metadata"),
            Self::Stranded(leftovers) => out.pad(&leftovers.to_string()),
        }
    }
}
