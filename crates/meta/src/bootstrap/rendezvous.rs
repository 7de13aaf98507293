//! Brings together voters that have come back at new addresses.
//!
//! While a node has no leader, it exchanges what it knows of the voters' addresses with the nodes in its `--meta`,
//! and with whoever now listens where the voters used to. For example, if every node has a new address and knows only
//! the metadata node's, each voter tells the metadata node where it is, and a second later hears of the others. They
//! elect a leader, which records the new addresses.

use std::collections::BTreeSet;
use std::convert::Infallible;

use futures::future::join_all;
use protocol::meta::Question;
use protocol::wire;
use tokio::time::sleep_until;

use crate::rpc::RpcHandler;

pub(crate) async fn run(front: &RpcHandler, seeds: &[String]) -> Infallible {
    let context = &front.context;
    loop {
        sleep_until(context.next_second()).await;
        if context.link.leader().is_some() {
            continue;
        }
        let voters = context.directory().into_iter().flat_map(|directory| directory.voters);
        let mut places: BTreeSet<_> = voters.map(|voter| voter.address).chain(seeds.to_vec()).collect();
        places.remove(&context.node.address);
        join_all(places.iter().map(|address| exchange(front, address))).await;
    }
}

/// A node that does not answer is asked again in the next round. The search for the leader reports it.
async fn exchange(front: &RpcHandler, address: &str) {
    let question = Question::Addresses(front.replica.addresses());
    if let Ok(answer) = front.context.ask(&front.context.link.link_to(address), question).await
        && let Ok(addresses) = wire::decode(&answer.reply)
    {
        front.replica.learn_addresses(addresses);
    }
}
