//! Keeps new files' first chunks out of the groups that are short of members, in a cluster with spare seats.
//!
//! A first chunk's code, such as 5+4, is too narrow to have spare seats. Four servers that are down can stop such a group, and with it
//! every file that begins there, while the wide groups go on. A file has only one of these groups, so it can as well take another.

use std::collections::BTreeSet;

use protocol::Group;
use protocol::quorum::is_complete_at_once;

use super::Command;
use super::snapshot::ClusterSnapshot;

/// The command to propose, if the note is out of date. A group is short when one more failure would stop its writes, or sooner.
pub fn update(survey: &ClusterSnapshot) -> Option<Command> {
    let first_code = survey.roster.charter.filter(|it| it.code.spares() > 0).and_then(|it| it.first_code);
    // A new leader has heard from nobody yet, and keeps the note until it has had time to.
    if survey.now - survey.started <= survey.tuning.patience() {
        return None;
    }
    let is_short = |group: &&Group| {
        let fit = group.code.seats().filter(|&seat| survey.standing(group, seat).is_some()).count();
        Some(group.code) == first_code && fit < group.code.n() && !is_complete_at_once(group.code, fit)
    };
    let short = BTreeSet::from_iter(survey.roster.groups.iter().filter(is_short).map(|group| group.id));
    (short != survey.roster.noted_short).then_some(Command::NoteShort(short))
}
