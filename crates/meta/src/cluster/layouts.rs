//! Layouts for new files. These are chosen inside the state machine, from the tables and a seed alone.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use engine::{Error, Tables};
use layout::{Code, GroupId, Layout, MAX_GROUPS};
use protocol::namespace::Striping;
use protocol::{Group, ServerId};
use xxhash_rust::xxh3::xxh3_64;

use super::deserted;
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
    /// No group has the code.
    #[error("the cluster has no groups of {0}; `stripeline code add` makes some")]
    NoSuchCode(Code),
    /// The unit would be too costly.
    #[error("the stripe unit must be at least {USER_UNIT_MIN} bytes")]
    UnitTooSmall,
    /// The unit does not suit the code.
    #[error(transparent)]
    Impossible(#[from] layout::Error),
}

/// A layout over the fewest groups of its code that span `count` servers, or by default over all of them. Unless a code
/// is asked for, its first chunk may go to a group of a narrower one.
pub fn choose_layout(tables: &Tables, seed: u64, wish: Striping) -> Result<Result<Layout, BadLayout>, Error> {
    choose_without(tables, seed, wish, &deserted::noted(tables)?)
}

/// The same for a file that the tables have forgotten, which may be from before any group was deserted.
pub fn recall_layout(tables: &Tables, seed: u64, wish: Striping) -> Result<Result<Layout, BadLayout>, Error> {
    choose_without(tables, seed, wish, &BTreeSet::new())
}

fn choose_without(
    tables: &Tables,
    seed: u64,
    wish: Striping,
    deserted: &BTreeSet<GroupId>,
) -> Result<Result<Layout, BadLayout>, Error> {
    let Some(charter) = tables.get(CHARTER, &())? else { return Ok(Err(BadLayout::Unformatted)) };
    let (seed, code) = (xxh3_64(&seed.to_le_bytes()), wish.code.unwrap_or(charter.code));
    let mut by_code = tables::group_ids(tables)?;
    by_code.values_mut().for_each(|groups| deserted::leave_out(groups, deserted));
    let Some(all) = by_code.remove(&code) else { return Ok(Err(BadLayout::NoSuchCode(code))) };
    let some = match wish.count {
        Some(count @ 1..) => spanning(tables::groups(tables, &all)?, count as usize, seed),
        _ => None,
    };
    let mut groups = some.unwrap_or(all);
    groups.truncate(MAX_GROUPS - 1);

    let mut layout = shape(&charter, code, wish.unit, groups, seed);
    if let (None, Some(first_code)) = (wish.code, charter.first_code)
        && let Some(narrow) = by_code.get(&first_code).filter(|narrow| !deserted.contains(&narrow[0]))
    {
        let (usual, short) = ((seed % narrow.len() as u64) as usize, tables::short_groups(tables)?);
        let fit = narrow.iter().cycle().skip(usual).take(narrow.len()).find(|id| !short.contains(id));
        layout = layout.with_first_group(*fit.unwrap_or(&narrow[usual]), first_code);
    }
    Ok(match layout.check() {
        Ok(()) if layout.unit < USER_UNIT_MIN.min(charter.unit) => Err(BadLayout::UnitTooSmall),
        checked => checked.map(|()| layout).map_err(BadLayout::from),
    })
}

/// The code of a file that asks for none.
pub fn default_code(tables: &Tables) -> Result<Option<Code>, Error> {
    Ok(tables.get(CHARTER, &())?.map(|charter| charter.code))
}

/// Whether every group of a layout exists, and has the code that the layout takes it to have.
pub fn groups_fit_layout(tables: &Tables, layout: &Layout) -> Result<bool, Error> {
    let by_code = tables::group_ids(tables)?;
    let codes = layout.first_code.into_iter().chain(std::iter::repeat(layout.code));
    let has_code = |(group, code)| by_code.get(&code).is_some_and(|ids| ids.binary_search(group).is_ok());
    Ok(layout.groups.iter().zip(codes).all(has_code))
}

/// Refuses a code that cannot go with the cluster's stripe unit.
pub fn check_code(charter: &Charter, code: Code) -> Result<(), layout::Error> {
    shape(charter, code, None, vec![GroupId(0)], 0).check()
}

/// Fills in the unit and the chunk size.
fn shape(charter: &Charter, code: Code, unit: Option<u32>, groups: Vec<GroupId>, seed: u64) -> Layout {
    let unit = unit.unwrap_or(charter.unit);
    let row = unit.saturating_mul(code.k() as u32).max(1);
    let chunk =
        charter.chunk.map_or_else(|| Layout::chunk_for(code, unit), |chunk| (chunk / row).max(1) * row);
    Layout { code, first_code: None, unit, chunk, large_chunk: Layout::large_chunk_for(chunk), groups, seed }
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
