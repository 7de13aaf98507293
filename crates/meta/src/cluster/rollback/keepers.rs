//! The service's part in [`protocol::pledge`]: it numbers each server's runs, stores its floor, and chooses its keepers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use engine::{Error, Tables};
use layout::Code;
use protocol::ServerId;
use protocol::pledge::{Account, KEEPERS_MAX, KEEPERS_MIN, Keepers, Position, RaiseFloor};

use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tables::{ACCOUNTS, Server};
use crate::rollback::history;

pub fn account(tables: &Tables, server: ServerId) -> Result<Account, Error> {
    Ok(tables.get(ACCOUNTS, &server.0)?.unwrap_or_default())
}

/// A server that has moved may be a copy, whose original still serves reads with a member that is silent. So its disk
/// counts as old.
pub fn count_run(tables: &mut Tables, server: ServerId, has_moved: bool) -> Result<(), Error> {
    let known = account(tables, server)?;
    let run = known.run.max(history::era(tables)?.base()).saturating_add(1);
    let floor = if has_moved { known.floor.max(Position { run, count: 0 }) } else { known.floor };
    tables.put(ACCOUNTS, &server.0, &Account { run, floor });
    Ok(())
}

pub fn raise_floor(tables: &mut Tables, RaiseFloor { server, floor }: RaiseFloor) -> Result<(), Error> {
    if let Some(known) = tables.get(ACCOUNTS, &server.0)? {
        tables.put(ACCOUNTS, &server.0, &Account { floor: floor.max(known.floor), ..known });
    }
    Ok(())
}

/// The keepers that a server should have, with their addresses and those of the `present` ones.
pub fn advise(survey: &ClusterSnapshot, server: ServerId, present: &BTreeSet<ServerId>) -> Keepers {
    let has_copies = survey.roster.groups_of(server).any(|group| group.code == Code::COPIES);
    let chosen = if has_copies { choose(survey, server) } else { BTreeSet::new() };
    let known = chosen.union(present).filter_map(|id| survey.roster.servers.get(id));
    Keepers { addresses: known.map(|it| (it.id, it.address.clone())).collect(), chosen }
}

/// The servers that follow it in the order of their ids, each in a failure domain of its own. The number is made up from its own
/// domain, which cannot fail while it runs, then from the others, and then with servers that are down.
///
/// A proof with three keepers is harder, so a server that may soon be back still counts toward the number.
fn choose(survey: &ClusterSnapshot, server: ServerId) -> BTreeSet<ServerId> {
    let servers = &survey.roster.servers;
    let (mut taken, own_domain) = (BTreeMap::new(), servers.get(&server).map(|it| &it.domain));
    let ring = servers.range(server..).chain(servers.range(..server)).map(|(_, it)| it);
    let rank = |(nth, it): (usize, &Server)| {
        let is_down = it.is_displaced() || survey.is_overdue(it.id, Duration::ZERO);
        let neighbours: &mut usize = taken.entry((is_down, it.domain.clone())).or_default();
        *neighbours += 1;
        (is_down, if Some(&it.domain) == own_domain { (1, true) } else { (*neighbours, false) }, nth, it.id)
    };
    let ranked = ring.filter(|it| !survey.is_gone(it.id)).enumerate().map(rank);
    let mut others = Vec::from_iter(ranked.filter(|&(.., id)| id != server));
    others.sort_unstable();
    let is_lost = |id| survey.is_displaced(id) || survey.is_overdue(id, survey.tuning.grace);
    let count = others.iter().filter(|&&(.., id)| !is_lost(id)).count();
    let chosen = others.get(..count.clamp(KEEPERS_MIN, KEEPERS_MAX)).unwrap_or_default();
    chosen.iter().map(|&(.., id)| id).collect()
}
