//! Switches on the rules for the trash and for quotas that disk formats 12 and 13 have added to older commands.
//!
//! Voters may apply one log entry under different builds, so an unlink or a link from a log of format 11 must keep its old
//! effect. The new effects therefore depend on a row, which only a new command writes.

use engine::{Error, Table, Tables};

use super::{Change, Command, quota, trash};
use crate::{Leader, NotLeader};

const ADOPTED: Table<(), ()> = Table::new(141);
/// For the rule of [`trash::keeping_times`], which is new in format 13.
const INHERITED_TIMES: Table<(), ()> = Table::new(179);

pub fn are_adopted(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(ADOPTED, &())?.is_some())
}

pub fn adopt(tables: &mut Tables) {
    tables.put(ADOPTED, &(), &());
}

pub fn keeps_inherited_times(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(INHERITED_TIMES, &())?.is_some())
}

pub fn keep_inherited_times(tables: &mut Tables) {
    tables.put(INHERITED_TIMES, &(), &());
}

/// Call it before proposing a change. A file system that has never had a trash or a quota needs no such rule.
pub async fn ensure_adopted(leader: &Leader) -> Result<(), NotLeader> {
    let is_due = |tables: &Tables| {
        Ok(!are_adopted(tables)? && (trash::is_in_use(tables)? || quota::are_in_use(tables)?))
    };
    let are_times_due = |tables: &Tables| Ok(trash::is_in_use(tables)? && !keeps_inherited_times(tables)?);
    if !leader.peek(|tables| Ok(is_due(tables)? || are_times_due(tables)?))? {
        return Ok(());
    }
    if leader.peek(is_due)? {
        Box::pin(leader.propose(None, Command::new(leader, Change::AdoptRules))).await?;
    }
    if leader.peek(are_times_due)? {
        let change = Change::Trash(trash::Change::KeepInheritedTimes);
        Box::pin(leader.propose(None, Command::new(leader, change))).await?;
    }
    Ok(())
}
