//! `stripeline salvage`: lets a minority of the servers go on as a new file system, under a new cluster key.
//!
//! A forced removal needs half of the servers, because the silent ones might be serving behind a partition. A new key
//! rules that out another way. The command makes the key, and commits its fingerprint together with each server's present
//! run. Those runs have the old key, so they can reach no node and no client that has the new one. Under the new key they
//! are *outsiders*: they count in no majority, and are forced out at once.

use std::collections::{BTreeMap, BTreeSet};

use engine::{Error, Table, Tables};
use protocol::cluster::Salvage;
use protocol::history::Era;
use protocol::{Boot, ServerId};
use serde::{Deserialize, Serialize};

use super::{Service, tables};
use crate::NotLeader;
use crate::rollback::history;

const SALVAGE: Table<(), KeyChange> = Table::new(82);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeyChange {
    fingerprint: [u8; 32],
    /// It holds only in this era. A service that is restored later may not know who has the new key by then.
    era: Era,
    old_runs: BTreeMap<ServerId, Boot>,
}

/// Applies [`super::Command::Salvage`].
pub fn begin(tables: &mut Tables, Salvage { fingerprint }: Salvage) -> Result<(), Error> {
    let old_runs = tables::all_servers(tables)?.into_iter().map(|server| (server.id, server.boot)).collect();
    tables.put(SALVAGE, &(), &KeyChange { fingerprint, era: history::era(tables)?, old_runs });
    Ok(())
}

impl Service {
    /// The servers that have not registered under the key of a salvage. There are none until the leader has that key.
    pub(super) fn outsiders(&self) -> Result<BTreeSet<ServerId>, NotLeader> {
        let holds = |change: &KeyChange| {
            change.era == self.leader.era() && change.fingerprint == self.leader.key().fingerprint()
        };
        let Some(change) = self.leader.peek(|tables| tables.get(SALVAGE, &()))?.filter(holds) else {
            return Ok(BTreeSet::new());
        };
        let roster = self.roster()?;
        let has_registered = |id: &ServerId| {
            // A restored service may hear of a server only from the others.
            let old_run = change.old_runs.get(id).copied().unwrap_or_default();
            roster.servers.get(id).is_some_and(|server| server.boot != old_run)
        };
        let known = change.old_runs.keys().chain(roster.servers.keys());
        Ok(known.filter(|id| !has_registered(id)).copied().collect())
    }
}
