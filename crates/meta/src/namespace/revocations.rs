//! Each mount's latest word on which of its capabilities have ended: see [`protocol::revocation`].

use engine::{Error, Table, Tables};
use protocol::namespace::Refusal;
use protocol::revocation::{MAX_GRANTS, Revocations, Revoke};

use super::{Edit, Stop, require, writers};

/// By the position in the service's history at which each came.
const REVOCATIONS: Table<u64, Revoke> = Table::new(72);
/// By mount: that position.
const POSITIONS: Table<u64, u64> = Table::new(73);

/// A page ends once it has this many rows and grants.
const PAGE_ITEMS: usize = 8 * MAX_GRANTS;
/// How many of the oldest rows each command looks at. More than one, so that the table can shrink.
const SWEPT: usize = 2;

pub fn revoke(edit: &mut Edit, call: Revoke) -> Result<(), Stop> {
    require(edit.caller.is_root(), Refusal::NotPermitted)?;
    let (tables, mount) = (&mut *edit.tables, call.last.mount.0);
    let oldest = tables.range(REVOCATIONS, ..).take(SWEPT).collect::<Result<Vec<_>, _>>()?;
    for (position, spent) in oldest.into_iter().filter(|(_, old)| old.is_spent(edit.now)) {
        tables.delete(REVOCATIONS, &position);
        tables.delete(POSITIONS, &spent.last.mount.0);
    }
    if let Some(earlier) = tables.get(POSITIONS, &mount)? {
        if tables.get(REVOCATIONS, &earlier)?.is_some_and(|earlier| earlier.is_final()) {
            return Ok(());
        }
        tables.delete(REVOCATIONS, &earlier);
    }
    let position = writers::position(tables)?.0;
    tables.put(REVOCATIONS, &position, &call);
    tables.put(POSITIONS, &mount, &position);
    Ok(())
}

/// A page of those that came at `from` or later.
pub fn revocations(tables: &Tables, from: u64) -> Result<Revocations, Error> {
    let first_lease = crate::rollback::history::era(tables)?.base();
    let (mut page, mut items) =
        (Revocations { news: Vec::new(), next: from, is_last: false, first_lease }, 0);
    for row in tables.range(REVOCATIONS, from..) {
        if items >= PAGE_ITEMS {
            return Ok(page);
        }
        let (position, revoke) = row?;
        (page.next, items) = (position + 1, items + 1 + revoke.open.len());
        page.news.push(revoke);
    }
    Ok(Revocations { is_last: true, ..page })
}
