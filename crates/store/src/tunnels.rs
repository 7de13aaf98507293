//! The connections that this server relays for callers that have no route to another node.
//!
//! Heartbeats list them, so that `status` names both ends of each broken route. Nothing else follows from one: a caller
//! with a bad link, or one that lies, costs no server its seats.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::cluster::BrokenRoute;
use tokio::time::Instant;
use transport::{Caller, TunnelPermit};

use crate::server::Server;

/// A caller closes its tunnel within about 2 s if it finds that the direct way works after all.
const REPORTED_AFTER: Duration = Duration::from_secs(3);
/// The most routes in one heartbeat.
const REPORTED_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Tunnels(Mutex<Vec<Weak<Tunnel>>>);

struct Tunnel {
    route: BrokenRoute,
    answered: OnceLock<Instant>,
}

impl TunnelPermit for Tunnel {
    fn note_answered(&self) {
        self.answered.get_or_init(Instant::now);
    }
}

impl Tunnels {
    /// The routes that open tunnels stand in for.
    pub(crate) fn routes(&self) -> Vec<BrokenRoute> {
        let open = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        let in_use =
            open.iter().filter(|it| it.answered.get().is_some_and(|at| at.elapsed() >= REPORTED_AFTER));
        BTreeSet::from_iter(in_use.map(|it| &it.route)).into_iter().take(REPORTED_MAX).cloned().collect()
    }
}

impl Server {
    /// Permits a tunnel if it leads to a storage server or a voter of this cluster.
    pub(crate) fn admit_tunnel(&self, caller: &Caller, target: &str) -> Option<Arc<dyn TunnelPermit>> {
        let directory = self.config.meta.directory();
        let is_voter = directory.borrow().iter().flat_map(|it| &it.voters).any(|it| it.address == target);
        if !self.config.tuning.relays || !(is_voter || self.serving.lock().lists(target)) {
            return None;
        }
        let from = caller.peer.rsplit_once(':').map_or(&*caller.peer, |(host, _port)| host).to_owned();
        let tunnel = Arc::new(Tunnel {
            route: BrokenRoute { from, to: target.to_owned() },
            answered: OnceLock::new(),
        });
        let mut tunnels = self.tunnels.0.lock();
        tunnels.retain(|it| it.strong_count() > 0);
        tunnels.push(Arc::downgrade(&tunnel));
        Some(tunnel)
    }
}
