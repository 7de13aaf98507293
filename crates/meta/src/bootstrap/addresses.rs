//! Catches a copied directory, a duplicate address and an unreachable address, by asking who answers there.
//!
//! There are two checks. A node that starts asks at its own address and at the one where its directory last ran.
//! That needs no cluster, and comes before the node votes. But it misses an original that is stopped just then, and
//! a node cannot tell whether others reach it. So the leader also asks, whenever a storage server registers.

use std::sync::Arc;
use std::time::Duration;

use host::Host;
use protocol::ServerId;
use protocol::meta::{AddressError, Ask, Process, Question, Verdict};
use protocol::wire;
use transport::{ClusterKey, Link, Service};

use crate::context;

/// How long a server that registers has to answer. A link takes 3 s to turn to a relay.
const RELAYED_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// The process that answers at `address`, if any does.
async fn identify(host: &Host, key: &ClusterKey, address: &str) -> Option<Process> {
    identify_over(&Link::new(host, address, Service::Meta, key.clone().into()), context::ANSWER_TIMEOUT).await
}

async fn identify_over(link: &Link, limit: Duration) -> Option<Process> {
    let ask = Ask { knows: None, seen: None, question: Question::Identify };
    let answer = context::ask(link, ask, limit).await.ok()?;
    wire::decode(&answer.reply).ok().filter(|_| answer.verdict == Verdict::Answered)
}

/// Whether this node answers at `address`.
pub async fn is_running(host: &Host, key: &ClusterKey, node: ServerId, address: &str) -> bool {
    identify(host, key, address).await.is_some_and(|process| process.node == node)
}

/// The check of a node that is about to listen. `previous` is the address at which its directory last ran.
pub async fn check_vacant(
    host: &Host,
    key: &ClusterKey,
    node: ServerId,
    address: &str,
    previous: &str,
) -> Result<(), AddressError> {
    if let Some(other) = identify(host, key, address).await {
        return Err(conflict(node, other, address));
    }
    if previous != address
        && let Some(other) = identify(host, key, previous).await.filter(|other| other.node == node)
    {
        return Err(conflict(node, other, previous));
    }
    Ok(())
}

/// The leader's check of a process that registers. `previous` is the address at which its node last registered.
/// The servers at `relays` may carry the question, because a server that only the leader cannot reach can still serve.
pub(crate) async fn check_registration(
    host: &Host,
    key: &ClusterKey,
    process: Process,
    address: &str,
    previous: &str,
    relays: Vec<String>,
) -> Result<(), AddressError> {
    let relays = Arc::new(move || relays.clone());
    let link = Link::with_relays(host, address, Service::Meta, key.clone().into(), Some(relays));
    match identify_over(&link, RELAYED_ANSWER_TIMEOUT).await {
        Some(found) if found == process => {}
        Some(other) => return Err(conflict(process.node, other, address)),
        None => return Err(AddressError::Unreachable { address: address.into() }),
    }
    // The same process may answer at both, if they are two names for one machine.
    let is_copy = |other: &Process| other.node == process.node && other.id != process.id;
    if previous != address
        && let Some(other) = identify(host, key, previous).await.filter(is_copy)
    {
        return Err(conflict(process.node, other, previous));
    }
    Ok(())
}

fn conflict(node: ServerId, other: Process, address: &str) -> AddressError {
    let address = address.to_owned();
    if other.node == node {
        AddressError::Copy { node, address }
    } else {
        AddressError::Taken { node: other.node, address }
    }
}
