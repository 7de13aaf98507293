//! The last act of a leader whose engine has failed: it names its successor, so that nobody waits out its silence.
//!
//! Raft cannot do that for it, having stopped with the engine. But then no more entries are on their way either,
//! so the voter with the best log can win. Nothing rests on this: if it comes to nothing, there is an election.

use std::time::Duration;

use cue::Cue;
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, TransferLeaderResponse};

use crate::machine::Raft;
use crate::messages::Body;
use crate::network::Network;
use crate::summary::Summary;
use crate::types::{LogId, Types, Vote, VoterId};

/// How long a voter has to answer. Much longer, and the election would come as soon.
const PATIENCE: Duration = Duration::from_millis(400);

/// Has another voter take over, if `raft` led when it stopped.
pub(crate) async fn abdicate(raft: &Raft, network: &Network) {
    let last = raft.server_metrics().borrow_watched().clone();
    let (vote, members) = (last.vote, last.membership_config);
    if !vote.committed || vote.leader_id.node_id != last.id {
        return;
    }
    let others = members.voter_ids().filter(|id| *id != last.id);
    let others = others.filter_map(|id| Some((id, members.get_node(&id)?.address.as_str())));
    let logs = join_all(others.map(|(id, address)| follower(network, vote, id, address))).await;
    if let Some((log, id, address)) = logs.into_iter().flatten().max() {
        tracing::warn!(rare = Cue::Abdication.text(), address, "the voter has failed: handing over the lead");
        let request = Body::TakeOver(TransferLeaderRequest::new(vote, id, log));
        drop(
            network.peer(id, address).ask(request, PATIENCE, |_: &TransferLeaderResponse<Types>| true).await,
        );
    }
}

/// The end of a voter's log, and who it is, if it follows the leader that won `vote`.
async fn follower<'a>(
    network: &Network,
    vote: Vote,
    id: VoterId,
    address: &'a str,
) -> Option<(Option<LogId>, VoterId, &'a str)> {
    let follows = |summary: &Summary| summary.vote == Some(vote);
    let summary = network.peer(id, address).ask(Body::Summary, PATIENCE, follows).await;
    let summary =
        summary.inspect_err(|error| tracing::debug!(voter = %id, %error, "cannot be the successor")).ok()?;
    Some((summary.last, id, address))
}
