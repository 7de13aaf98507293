//! Counts a server as down if nobody can send it a fragment, though its heartbeats arrive.
//!
//! A firewall or a wrong MTU on its port does that. The leader [probes](crate::probes) every server in turn, and asks a few other
//! servers about one that fails. If none of those can reach it either, its heartbeats are ignored, so it is reported and replaced
//! as a dead server is. No client has a say, so a client's bad link evicts nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::ServerId;
use tokio::time::{Instant, sleep, sleep_until};

use super::Service;
use super::snapshot::ClusterSnapshot;
use super::tables::Server;
use crate::NotLeader;

/// How often a sound server is probed, unless that would take over [`PROBES_PER_SECOND_MAX`].
const PROBE_PERIOD: Duration = Duration::from_secs(5);
const PROBES_PER_SECOND_MAX: usize = 32;
/// How long the leader's own probe has before other servers are asked to probe too, and how many are.
const SECOND_OPINION_DELAY: Duration = Duration::from_secs(1);
const JUDGES: usize = 4;

impl Service {
    /// Probes the servers whose heartbeats arrive, for as long as this node leads.
    pub(super) async fn probe_servers(&self) -> Result<(), NotLeader> {
        let (mut probed, mut under_way) = (BTreeMap::<ServerId, Instant>::new(), BTreeSet::new());
        let mut probes = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((server, boot, verdict)) = probes.next() => {
                    under_way.remove(&server);
                    // A server that has restarted meanwhile was only dead.
                    if self.roster()?.servers.get(&server).is_some_and(|it| it.boot == boot) {
                        self.note_probe(server, verdict);
                    }
                    continue;
                }
                () = sleep_until(self.leader.next_second()) => {}
            }
            let survey = self.survey()?;
            probed.retain(|id, _| survey.roster.servers.contains_key(id));
            let mut due = Vec::new();
            for &id in survey.roster.servers.keys().filter(|id| !under_way.contains(*id)) {
                let last = *probed.entry(id).or_insert(survey.now);
                if survey.unreachable.contains(&id) || survey.is_up(id) && survey.now - last >= PROBE_PERIOD {
                    due.push((last, id));
                }
            }
            due.sort();
            for (_, id) in due.into_iter().take(PROBES_PER_SECOND_MAX) {
                probed.insert(id, survey.now);
                under_way.insert(id);
                let (&Server { ref address, boot, .. }, judges) =
                    (&survey.roster.servers[&id], self.judges(&survey, id));
                probes
                    .push(self.is_reachable(address.clone(), judges).map(move |verdict| (id, boot, verdict)));
            }
        }
    }

    /// The addresses of a few other servers, at random.
    fn judges(&self, survey: &ClusterSnapshot, accused: ServerId) -> Vec<String> {
        let mut others = Vec::from_iter(survey.serving().filter(|it| it.id != accused));
        let draw =
            || Some(others.swap_remove((self.leader.host().random() as usize).checked_rem(others.len())?));
        std::iter::from_fn(draw).take(JUDGES).map(|server| server.address.clone()).collect()
    }

    /// `None` if no judge is known to be sound, as when the leader's own link is the bad one.
    async fn is_reachable(&self, address: String, judges: Vec<String>) -> Option<bool> {
        let context = &self.leader.context;
        let second_opinions = async {
            sleep(SECOND_OPINION_DELAY).await;
            let ask = |judge| join(context.probe(judge), context.probe_from(judge, &address));
            let reports = join_all(judges.iter().map(|judge| ask(judge.as_str()))).await;
            reports
                .into_iter()
                .filter_map(|(is_sound, report)| report.filter(|&reached| reached || is_sound))
                .max()
        };
        tokio::select! {
            biased;
            true = context.probe(&address) => Some(true),
            verdict = second_opinions => verdict,
        }
    }

    fn note_probe(&self, server: ServerId, is_reachable: Option<bool>) {
        let Some(is_reachable) = is_reachable else { return };
        match self.attendance.lock().note_probe(server, is_reachable, Instant::now()) {
            true if is_reachable => tracing::info!(%server, "a storage server can be reached again"),
            true => tracing::warn!(
                %server,
                "a storage server sends heartbeats but cannot be reached, and counts as down; check its firewall and MTU"
            ),
            false => {}
        }
    }
}
