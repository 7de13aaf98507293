//! Finds out whether a node can be called, with messages as large as real ones.
//!
//! Neither Raft nor heartbeats show that. They are small, and a node behind a firewall still gets the replies to its own calls.
//! One failed probe may be the prober's fault, so other nodes are asked to probe too.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::meta::{Ask, Question, Verdict, padding};
use protocol::wire;

use crate::context::{self, Context};

/// How long a node has to accept a connection and echo the padding.
const ECHO_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a node has to report on its probe of another.
const REPORT_TIMEOUT: Duration = ECHO_TIMEOUT.saturating_add(Duration::from_secs(1));

impl Context {
    /// Whether the node at `address` echoes a large message over a new, direct connection.
    pub async fn probe(&self, address: &str) -> bool {
        self.ask_once(address, Question::Echo(padding()), ECHO_TIMEOUT).await.is_some()
    }

    /// Has `judge` probe a node. `None` if the judge's own link may be at fault.
    pub async fn probe_from(&self, judge: &str, address: &str) -> Option<bool> {
        wire::decode(&self.ask_once(judge, Question::Probe(address.into()), REPORT_TIMEOUT).await?).ok()
    }

    /// Whether most of the judges say that they cannot call a node. Silent judges accuse nobody.
    pub async fn is_hidden_from_most(&self, judges: &[String], address: &str) -> bool {
        let mut reports = FuturesUnordered::from_iter(judges.iter().map(|it| self.probe_from(it, address)));
        let mut failures = 0;
        while failures * 2 <= judges.len() && (failures + reports.len()) * 2 > judges.len() {
            failures += usize::from(reports.next().await == Some(Some(false)));
        }
        failures * 2 > judges.len()
    }

    async fn ask_once(&self, address: &str, question: Question, limit: Duration) -> Option<Bytes> {
        let ask = Ask { knows: None, seen: None, question };
        let answer = context::ask(&self.link_to(address), ask, limit).await.ok()?;
        (answer.verdict == Verdict::Answered).then_some(answer.reply)
    }
}
