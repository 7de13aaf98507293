//! Whether this client could write to every group now.
//!
//! The metadata service knows which servers are up, but not which of them this node can reach. So both are asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use protocol::cluster::FetchGroups;
use protocol::meta::padding;
use protocol::status::Health;
use protocol::store::Echo;
use tokio::time::timeout;

use crate::{Client, Result};

/// How long a storage server has to answer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// A sentence that says what would hold a write up, if anything would.
    pub async fn obstacle_to_writes(&self) -> Result<Option<String>> {
        let status = self.summary().await?;
        if status.health == Health::Unavailable {
            let finding = status.findings.first().map_or("see `stripeline status`", String::as_str);
            return Ok(Some(format!("the cluster is unavailable: {finding}")));
        }
        self.servers().fetch_all(self.meta()).await?;
        let groups = self.meta().call(FetchGroups(self.servers().known_groups())).await?;
        let members = groups.iter().flat_map(|group| &group.members);
        let addresses = BTreeMap::from_iter(members.map(|member| (member.server, member.address.as_str())));
        let probes = addresses.iter().map(|(&server, address)| async move {
            let answer =
                timeout(PROBE_TIMEOUT, self.servers().contact(server, address).ask(Echo(padding()))).await;
            (!matches!(answer, Ok(Ok(_)))).then_some(server)
        });
        let silent = BTreeSet::from_iter(join_all(probes).await.into_iter().flatten());
        Ok(groups.iter().find_map(|group| {
            let missing = group.members.iter().filter(|member| silent.contains(&member.server));
            let missing = Vec::from_iter(missing.map(|member| member.address.as_str()));
            (missing.len() >= group.code.losses()).then(|| {
                format!("this node cannot reach {}; check its routes, firewall and MTU", missing.join(", "))
            })
        }))
    }
}
