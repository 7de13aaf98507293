//! A server that has been paused asks the service for its groups before it serves anyone again.
//!
//! Epochs normally need no such care, because a replacement waits until too few members are left in the old epoch to
//! serve a read. But `server remove --force` takes the operator's word that servers are dead. If two of them were only
//! paused, they would wake up as a quorum of the old epoch, and serve old bytes to a client that has not heard of the new.

use std::sync::Arc;
use std::time::Duration;

use protocol::cluster::{FetchGroups, Retirement};
use protocol::read_lease::SERVER_TERM;
use tokio::time::{Instant, sleep, timeout};

use crate::server::Server;

const TICK: Duration = Duration::from_secs(2);
/// A longer gap between ticks is a pause in which the server may have been forced out, and its replacement may have
/// taken a write. A replacement takes none for one lease term after its fence lifts.
const PAUSE_MIN: Duration = Retirement::FORCE_SILENCE.saturating_add(SERVER_TERM);
/// Reads and writes must go on while the service is down, so it is awaited no longer than this.
const SERVICE_WAIT: Duration = Duration::from_secs(3);

pub(super) async fn run(server: Arc<Server>) {
    loop {
        if server.has_just_woken() {
            let groups = Vec::from_iter(server.seats.lock().members().map(|member| member.group.id));
            match timeout(SERVICE_WAIT, server.config.meta.call(FetchGroups(groups))).await {
                Ok(Ok(groups)) => groups.into_iter().for_each(|group| server.learn_or_log(group)),
                _ => tracing::info!("was paused, and goes on without a word from the metadata service"),
            }
        }
        server.awake.send_replace(Instant::now());
        sleep(TICK).await;
    }
}

impl Server {
    pub(crate) fn has_just_woken(&self) -> bool {
        self.awake.borrow().elapsed() > PAUSE_MIN
    }

    /// Waits until the server has asked what happened while it was paused. False if it has stopped instead.
    pub(crate) async fn await_bearings(&self) -> bool {
        let mut awake = self.awake.subscribe();
        timeout(SERVICE_WAIT * 2, awake.wait_for(|tick| tick.elapsed() <= PAUSE_MIN)).await.is_ok()
    }
}
