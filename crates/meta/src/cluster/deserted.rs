//! Keeps new files out of the groups that have lost every member.
//!
//! Such a group has no witness, so it gets no successors. It stays listed, because older files must fail there instead
//! of reading zeros, and because a removed server may yet return.

use std::collections::BTreeSet;

use engine::{Error, Table, Tables};
use layout::GroupId;
use protocol::Group;

use super::Command;
use super::map::ClusterMap;
use super::tables;

/// The groups that were deserted at the last [`Command::NoteDeserted`], so that a create need not read every group.
const DESERTED: Table<(), BTreeSet<GroupId>> = Table::new(227);

pub fn noted(tables: &Tables) -> Result<BTreeSet<GroupId>, Error> {
    Ok(tables.get(DESERTED, &())?.unwrap_or_default())
}

pub fn note(tables: &mut Tables) -> Result<(), Error> {
    let deserted = among(&tables::all_groups(tables)?);
    tables.put(DESERTED, &(), &deserted);
    Ok(())
}

/// The command to propose, if the note is out of date.
pub fn update(roster: &ClusterMap) -> Option<Command> {
    (among(&roster.groups) != roster.noted_deserted).then_some(Command::NoteDeserted)
}

/// Takes them out of a code's groups, unless no other is left.
pub fn leave_out(groups: &mut Vec<GroupId>, deserted: &BTreeSet<GroupId>) {
    if groups.iter().any(|id| !deserted.contains(id)) {
        groups.retain(|id| !deserted.contains(id));
    }
}

pub fn among(groups: &[Group]) -> BTreeSet<GroupId> {
    groups.iter().filter(|group| group.is_deserted()).map(|group| group.id).collect()
}
