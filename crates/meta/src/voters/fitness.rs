//! Keeps the lead with a node that others can call.
//!
//! Raft needs only the replies to the leader's own small messages. So a leader behind a firewall, or one whose port loses large
//! packets, would keep its tenure while it served nobody. The other voters [probe](crate::probes) it instead.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::is_fresh;
use crate::{Leader, cluster};

/// How often a leader is probed while the servers' heartbeats reach it.
const PROBE_PERIOD: Duration = Duration::from_secs(10);

/// False if most of the other voters that are up cannot call the one at `address`.
pub(super) async fn can_be_called(leader: &Leader, address: &str) -> bool {
    let voters = leader.tenure.members().into_iter().filter(|it| it.votes && is_fresh(it));
    let judges = Vec::from_iter(voters.map(|it| it.node.address).filter(|judge| judge != address));
    !leader.context.is_hidden_from_most(&judges, address).await
}

/// Hands the lead over whenever this node cannot be called.
pub(crate) async fn yield_when_unreachable(leader: &Leader, cluster: &cluster::Service) -> Infallible {
    loop {
        let due = Instant::now() + PROBE_PERIOD;
        sleep_until(leader.next_second()).await;
        while cluster.hears_servers() && Instant::now() < due {
            sleep_until(leader.next_second()).await;
        }
        if !can_be_called(leader, leader.address()).await
            && let Some(heir) = leader.tenure.heir()
        {
            tracing::warn!(
                address = heir.node.address,
                "the other voters cannot call this node, so it hands over the lead; check its firewall and MTU"
            );
            leader.tenure.hand_over(heir.id).await;
        }
    }
}
