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
const ANSWER_LIFE: Duration = Duration::from_secs(2);

pub(super) struct Neighbours {
    /// Lists the servers that the link's owner has connections to. The first links are made before this is set.
    pub connected: Mutex<Relays>,
    /// See [`super::MetaLink::peers`].
    pub peers: Mutex<BTreeSet<String>>,
    directory: watch::Receiver<Option<Directory>>,
    answered: Mutex<BTreeMap<String, Instant>>,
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

    pub fn note_probe(&self, address: &str, has_answered: bool) {
        let mut answered = self.answered.lock();
        answered.retain(|known, at| known != address && at.elapsed() < ANSWER_LIFE);
        answered.extend(has_answered.then(|| (address.to_owned(), Instant::now())));
    }

    /// Whether a node has just answered over a direct connection.
    pub fn is_near(&self, address: &str) -> bool {
        self.answered.lock().get(address).is_some_and(|at| at.elapsed() < ANSWER_LIFE)
    }

    /// Those that have just answered, if any have. A link tries only a few at a time, and a lease could end before it had found
    /// a sound one by chance.
    pub fn relays_to(&self, target: &str) -> Vec<String> {
        let (near, rest): (Vec<_>, _) =
            self.all().into_iter().filter(|it| it != target).partition(|it| self.is_near(it));
        if near.is_empty() { rest } else { near }
    }
}
