//! What a server stores for [`protocol::pledge`]: its own position, and those that others have pledged to it.

use std::collections::{BTreeMap, BTreeSet};

use engine::Tables;
use protocol::pledge::{Pledge, Position};
use protocol::{Boot, ServerId};
use serde::{Deserialize, Serialize};

use super::schema::{KEPT_PLEDGES, OWN_POSITION, OWN_TERMS};
use super::{Result, ShardId};

/// What it takes to show that this disk is not old, and what follows if it is not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub(crate) keepers: BTreeSet<ServerId>,
    /// While they are being changed: the floor that the service is asked to store, and the next keepers.
    pub(crate) next: Option<(Position, BTreeSet<ServerId>)>,
    /// Where they last listened.
    pub(crate) addresses: BTreeMap<ServerId, String>,
    /// The seats in which this disk knows all that a member that has caught up must know.
    pub(crate) intact: BTreeSet<ShardId>,
}

/// What a keeper knows of another server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeptPledge {
    run: (u64, Boot),
    highest: Position,
    /// The highest from before that run.
    earlier: Option<Position>,
}

pub(crate) fn own_pledge(tables: &Tables) -> Result<(Position, Terms)> {
    Ok((tables.get(OWN_POSITION, &())?.unwrap_or_default(), tables.get(OWN_TERMS, &())?.unwrap_or_default()))
}

pub(crate) fn keep_position(tables: &mut Tables, position: Position) {
    tables.put(OWN_POSITION, &(), &position);
}

pub(crate) fn keep_terms(tables: &mut Tables, terms: &Terms) {
    tables.put(OWN_TERMS, &(), terms);
}

/// Stores another server's pledge, and returns the answer to it, unless a later run of that server has been heard.
/// Writes nothing if the pledge is no news, so that an idle server's disk stays idle.
pub(crate) fn keep_pledge(tables: &mut Tables, pledge: &Pledge) -> Result<Option<Option<Position>>> {
    let known = tables.get(KEPT_PLEDGES, &pledge.server.0)?;
    let earlier = match known {
        Some(known) if known.run.0 > pledge.run.0 => return Ok(None),
        Some(known) if known.run == pledge.run => known.earlier,
        _ => known.map(|known| known.highest),
    };
    let highest = known.map_or(pledge.position, |known| known.highest.max(pledge.position));
    let kept = KeptPledge { run: pledge.run, highest, earlier };
    if known != Some(kept) {
        tables.put(KEPT_PLEDGES, &pledge.server.0, &kept);
    }
    Ok(Some(earlier))
}
