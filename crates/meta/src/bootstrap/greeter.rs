//! Keeps a node in touch with the addresses that it was given.
//!
//! A blank node greets them so as to be counted by a format. A node of a cluster greets them because one may
//! have been wiped, and know of no address but its own: that is how an empty metadata node finds its cluster
//! again, and why it cannot be made to form another.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use protocol::meta::{Answer, ClusterId, Verdict};
use tokio::time::{Instant, sleep_until};
use transport::Link;

use crate::bootstrap::lobby::OFTEN;
use crate::context::NoAnswer;
use crate::rpc::RpcHandler;

/// How often a blank node does.
const EAGERLY: Duration = Duration::from_millis(300);
/// How often the rest do, who may be a thousand.
const RARELY: Duration = Duration::from_secs(20);

/// This node's directory is from one file system, and the addresses that it was given are another's.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this node's directory belongs to file system {own}, but {address} serves {other}; correct --dir or --meta, \
     or give another, empty --dir to join as a new node"
)]
pub struct WrongCluster {
    own: ClusterId,
    other: ClusterId,
    address: String,
}

/// Greets for ever, unless the first members of any cluster to answer are all of another.
pub(crate) async fn greet(front: &RpcHandler, seeds: &[String]) -> WrongCluster {
    let mut greeter = Greeter { front, links: BTreeMap::new(), at_home: false, complained: false };
    loop {
        let began = Instant::now();
        if let Err(wrong) = greeter.round(seeds).await {
            return wrong;
        }
        if greeter.interval() == EAGERLY {
            sleep_until(began + EAGERLY).await;
        }
        while began.elapsed() + EAGERLY < greeter.interval() {
            sleep_until(front.context.next_second()).await;
        }
    }
}

struct Greeter<'a> {
    front: &'a RpcHandler,
    /// The links that did not fail last time. Any other is made anew, so that no back-off delays a greeting. A link that
    /// was only slow is kept, because a new handshake would add to the load of a node that a thousand others greet too.
    links: BTreeMap<String, Link>,
    /// Whether a node of this one's cluster has answered.
    at_home: bool,
    complained: bool,
}

impl Greeter<'_> {
    fn interval(&self) -> Duration {
        let context = &self.front.context;
        match context.directory() {
            None => EAGERLY,
            Some(directory) if directory.voters.contains(&context.node) => OFTEN,
            Some(_) if context.link.leader().is_none() => OFTEN,
            Some(_) => RARELY,
        }
    }

    async fn round(&mut self, seeds: &[String]) -> Result<(), WrongCluster> {
        let context = &self.front.context;
        let own = context.directory().map(|directory| directory.cluster);
        let founder = self.front.lobby.lock().founder().filter(|it| own.is_none() && !seeds.contains(it));
        let mut links = std::mem::take(&mut self.links);
        let others = seeds.iter().chain(&founder).filter(|address| **address != context.node.address);
        let links: Vec<_> =
            others.map(|it| links.remove(it).unwrap_or_else(|| context.link_to(it))).collect();
        let answers = join_all(links.iter().map(|link| context.ask(link, context.greeting()))).await;
        let mut foreign = None;
        for (link, answer) in links.into_iter().zip(answers) {
            match answer {
                Ok(answer) => {
                    foreign =
                        self.heed(link.address(), answer).map(|other| (other, link.clone())).or(foreign);
                    self.links.insert(link.address().into(), link);
                }
                Err(NoAnswer::Refused(error)) if !self.complained => {
                    self.complained = true;
                    tracing::error!("{error}");
                }
                Err(NoAnswer::Late) => _ = self.links.insert(link.address().into(), link),
                Err(_) => {}
            }
        }
        match own.zip(foreign).filter(|_| !self.at_home) {
            Some((own, (other, link))) => Err(WrongCluster { own, other, address: link.address().into() }),
            None => Ok(()),
        }
    }

    /// Learns from an answer, and gives the cluster that it came from if that is not this node's.
    fn heed(&mut self, address: &str, answer: Answer) -> Option<ClusterId> {
        match answer.verdict {
            Verdict::Foreign(other) => return Some(other),
            Verdict::Blank { founder: Some(founder) } => self.front.lobby.lock().told_of(founder),
            Verdict::Leading | Verdict::Elsewhere { .. } => self.at_home = true,
            _ => {}
        }
        self.front.met_member(address, answer.directory?);
        None
    }
}
