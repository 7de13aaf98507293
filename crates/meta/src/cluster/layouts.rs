//! Layouts for new files. These are chosen inside the state machine, from the tables and a seed alone.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use layout::{GroupId, Layout, MAX_GROUPS};
use protocol::{Group, ServerId};
use vault::{Error, Tables};
use xxhash_rust::xxh3::xxh3_64;

use super::tables::{self, CHARTER, Charter};

/// The smallest stripe unit that a user may choose, unless the cluster's own is smaller. With a unit of one byte, a write
/// takes seven times the processor time, on threads that a mount's users share.
const USER_UNIT_MIN: u32 = 512;

/// Why a file cannot have the layout that was asked for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLayout {
    /// There are no groups yet.
    #[error("the cluster is not formatted")]
    Unformatted,
    /// The unit would be too costly.
    #[error("the stripe unit must be at least {USER_UNIT_MIN} bytes")]
    UnitTooSmall,
    /// The unit does not suit the code.
    #[error(transparent)]
    Impossible(#[from] layout::Error),
}

/// A layout over the fewest groups that span `count` servers, or by default over every group.
pub fn choose_layout(
    tables: &Tables,
    seed: u64,
    unit: Option<u32>,
    count: Option<u32>,
) -> Result<Result<Layout, BadLayout>, Error> {
    let Some(charter) = tables.get(CHARTER, &())? else { return Ok(Err(BadLayout::Unformatted)) };
    let seed = xxh3_64(&seed.to_le_bytes());
    let some = match count {
        Some(count @ 1..) => spanning(tables::all_groups(tables)?, count as usize, seed),
        _ => None,
    };
    let mut groups = some.map_or_else(|| tables::group_ids(tables), Ok)?;
    groups.truncate(MAX_GROUPS);
    Ok(match shape(&charter, unit, groups, seed) {
        Ok(layout) if layout.unit < USER_UNIT_MIN.min(charter.unit) => Err(BadLayout::UnitTooSmall),
        shaped => shaped.map_err(BadLayout::from),
    })
}

/// Fills in the unit and the chunk size.
pub fn shape(
    charter: &Charter,
    unit: Option<u32>,
    groups: Vec<GroupId>,
    seed: u64,
) -> Result<Layout, layout::Error> {
    let (code, unit) = (charter.code, unit.unwrap_or(charter.unit));
    let row = unit.saturating_mul(code.k() as u32).max(1);
    let chunk =
        charter.chunk.map_or_else(|| Layout::chunk_for(code, unit), |chunk| (chunk / row).max(1) * row);
    let layout = Layout { code, unit, chunk, groups, seed };
    layout.check().map(|()| layout)
}

/// Takes the group that adds the most servers until `count` are spanned. `None` if that is every server:
/// only all the groups together load the servers evenly.
fn spanning(mut groups: Vec<Group>, count: usize, seed: u64) -> Option<Vec<GroupId>> {
    let servers = |group: &Group| group.members.iter().map(|member| member.server).collect::<Vec<_>>();
    let all: BTreeSet<ServerId> = groups.iter().flat_map(servers).collect();
    if count >= all.len() {
        return None;
    }
    let start = seed % groups.len() as u64;
    groups.rotate_left(start as usize);

    let (mut chosen, mut spanned) = (Vec::new(), BTreeSet::new());
    while spanned.len() < count {
        let fresh =
            |group: &&Group| group.members.iter().filter(|member| !spanned.contains(&member.server)).count();
        let group = groups.iter().min_by_key(|group| Reverse(fresh(group)))?;
        spanned.extend(servers(group));
        chosen.push(group.id);
    }
    Some(chosen)
}
