//! What the parts of one node's metadata service share, whoever leads.

use std::collections::BTreeMap;
use std::time::Duration;

use host::Host;
use link::MetaLink;
use parking_lot::Mutex;
use protocol::meta::{Answer, Ask, Directory, Greeting, Process, Question, Voter};
use protocol::wire;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use transport::{ClusterKey, Link, Message, Service};

/// How long another node has to answer.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// The most users whose requests are counted.
const MAX_COUNTED_USERS: usize = 4096;

pub(crate) struct Context {
    pub host: Host,
    pub key: ClusterKey,
    pub node: Voter,
    pub domain: String,
    pub process: Process,
    pub build: String,
    /// This node's own link to the service. Its directory says which cluster the node belongs to.
    pub link: MetaLink,
    /// The requests that this process has served, by kind.
    pub requests: Mutex<BTreeMap<&'static str, u64>>,
    /// The namespace requests among them, by uid.
    pub requests_by_user: Mutex<BTreeMap<u32, u64>>,
    pub started: Instant,
    pub clock: crate::cluster::LeaderClock,
    /// Raised when this node's lone voter, as the leader, finds that it is an old copy.
    pub outgrown: Notify,
}

/// Why another node gave no answer.
pub(crate) enum NoAnswer {
    /// It will never give one: the key or the version is wrong.
    Refused(transport::Error),
    /// The call failed, or its reply made no sense.
    Failed,
    /// The time limit passed first.
    Late,
}

impl Context {
    pub fn requests(&self) -> BTreeMap<String, u64> {
        self.requests.lock().iter().map(|(kind, count)| (kind.to_string(), *count)).collect()
    }

    /// When the table is full, the user with the fewest requests makes room.
    pub fn count_user(&self, uid: u32) {
        let mut users = self.requests_by_user.lock();
        if users.len() == MAX_COUNTED_USERS
            && !users.contains_key(&uid)
            && let Some((&quietest, _)) = users.iter().min_by_key(|&(_, count)| count)
        {
            users.remove(&quietest);
        }
        *users.entry(uid).or_default() += 1;
    }

    /// The next whole second since the node started. Tasks that wait for it wake an idle node only once.
    pub fn next_second(&self) -> Instant {
        self.started + Duration::from_secs(self.started.elapsed().as_secs() + 1)
    }

    pub fn directory(&self) -> Option<Directory> {
        self.link.directory().borrow().clone()
    }

    pub fn greeting(&self) -> Question {
        let (from, domain) = (self.node.clone(), self.domain.clone());
        Question::Greet(Greeting { from, domain, directory: self.directory() })
    }

    pub fn link_to(&self, address: &str) -> Link {
        Link::new(&self.host, address, Service::Meta, self.key.clone().into())
    }

    /// Asks one node, which need not lead.
    pub async fn ask(&self, link: &Link, question: Question) -> Result<Answer, NoAnswer> {
        let knows = self.directory().as_ref().map(Directory::edition);
        ask(link, Ask { knows, seen: None, question }, ANSWER_TIMEOUT).await
    }
}

/// Sends one request, and waits this long for the answer.
pub(crate) async fn ask(link: &Link, ask: Ask, limit: Duration) -> Result<Answer, NoAnswer> {
    let log = |no_answer, reason: &dyn std::fmt::Display| {
        tracing::debug!(address = link.address(), %reason, "a node gave no answer");
        no_answer
    };
    match timeout(limit, link.call(Message::new(wire::encode(&ask)))).await {
        Ok(Ok(reply)) => wire::decode(&reply.head).map_err(|error| log(NoAnswer::Failed, &error)),
        Ok(Err(error)) if error.is_permanent() => Err(NoAnswer::Refused(error)),
        Ok(Err(error)) => Err(log(NoAnswer::Failed, &error)),
        Err(elapsed) => Err(log(NoAnswer::Late, &elapsed)),
    }
}
