//! The storage servers through which a link can find the leader, or reach it if the direct route is broken.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::meta::Directory;
use tokio::sync::watch;
use tokio::time::Instant;
use transport::Relays;

/// How long a node's answer shows that there is a route to it. A search asks each node more often than this.
pub(super) const ANSWER_LIFE: Duration = Duration::from_secs(2);

pub(super) struct Neighbours {
    /// Lists the servers that the link's owner has connections to. The first links are made before this is set.
    pub connected: Mutex<Relays>,
    /// See [`super::MetaLink::peers`].
    pub peers: Mutex<BTreeSet<String>>,
    directory: watch::Receiver<Option<Directory>>,
    answered: Mutex<BTreeMap<String, Answered>>,
}

/// A node's last answer over a direct connection.
struct Answered {
    at: Instant,
    /// The address at which it said to look.
    named: Option<String>,
}

impl Neighbours {
    pub fn new(directory: watch::Receiver<Option<Directory>>) -> Self {
        let (peers, answered) = Default::default();
        Self { connected: Mutex::new(Arc::new(Vec::new)), peers, directory, answered }
    }

    pub fn all(&self) -> Vec<String> {
        let mut all = self.peers.lock().clone();
        all.extend(self.connected.lock()());
        let directory = self.directory.borrow();
        let voters = directory.iter().flat_map(|it| &it.voters).filter(|voter| voter.server.is_some());
        all.extend(voters.map(|voter| voter.address.clone()));
        all.into_iter().filter(|address| !address.is_empty()).collect()
    }

    /// Notes that a node has answered over a direct connection, and which node it has pointed to.
    pub fn note_answer(&self, address: &str, named: Option<String>) {
        let mut answered = self.answered.lock();
        answered.retain(|_, answer| answer.at.elapsed() < ANSWER_LIFE);
        answered.insert(address.to_owned(), Answered { at: Instant::now(), named });
    }

    pub fn note_no_answer(&self, address: &str) {
        self.answered.lock().remove(address);
    }

    /// Whether a node has just answered over a direct connection.
    pub fn is_near(&self, address: &str) -> bool {
        self.answered.lock().get(address).is_some_and(|answer| answer.at.elapsed() < ANSWER_LIFE)
    }

    /// The servers that have just answered, and have said that `target` leads. They have a route to both ends.
    ///
    /// No other node is worth a relay. So while there is no leader, which is when every process searches, nobody asks for one.
    pub fn relays_to(&self, target: &str) -> Vec<String> {
        let vouches =
            |answer: &Answered| answer.at.elapsed() < ANSWER_LIFE && answer.named.as_deref() == Some(target);
        let (mut servers, answered) = (self.all(), self.answered.lock());
        servers.retain(|server| answered.get(server).is_some_and(vouches));
        servers
    }
}
