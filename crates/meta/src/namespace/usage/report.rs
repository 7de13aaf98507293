//! Answers `stripeline usage`. A page costs the same however many files there are.

use engine::Tables;
use protocol::FileId;
use protocol::namespace::{
    Account, AccountKind, Amount, Credentials, GetUsage, MAX_PAGE, Refusal, UsagePage, UsageRow,
};

use super::charges::{total, used};
use super::tables::{Ledger, SUBDIRECTORIES, TOTALS, is_complete};
use crate::namespace::schema::Node;
use crate::namespace::{Stop, allocation, paths, require};

const PAGE: usize = MAX_PAGE as usize;

type Rows = (Vec<UsageRow>, Option<u64>);

pub fn get(tables: &Tables, caller: &Credentials, call: &GetUsage) -> Result<UsagePage, Stop> {
    let (rows, next) = match call.kind {
        AccountKind::User => users(tables, caller, call.from)?,
        AccountKind::Group => groups(tables, caller, call.from)?,
        AccountKind::Directory => directories(tables, caller, call.directory, call.from)?,
    };
    Ok(UsagePage { rows, next, is_counting: !is_complete(tables)? || allocation::has_old_doubts(tables)? })
}

fn users(tables: &Tables, caller: &Credentials, from: u64) -> Result<Rows, Stop> {
    let (uids, next) = match caller.is_root() {
        true => ids_in(tables, &[Ledger::Users, Ledger::Trash], from)?,
        false => (vec![caller.uid], None),
    };
    let row = |uid| {
        Ok(UsageRow { trashed: total(tables, Ledger::Trash, uid)?, ..row(tables, Account::User(uid))? })
    };
    Ok((uids.into_iter().map(row).collect::<Result<_, Stop>>()?, next))
}

fn groups(tables: &Tables, caller: &Credentials, from: u64) -> Result<Rows, Stop> {
    let (gids, next) = match caller.is_root() {
        true => ids_in(tables, &[Ledger::Groups], from)?,
        false => (distinct([&[caller.gid], &caller.groups[..]].concat()), None),
    };
    Ok((gids.into_iter().map(|gid| row(tables, Account::Group(gid))).collect::<Result<_, _>>()?, next))
}

fn directories(tables: &Tables, caller: &Credentials, top: FileId, from: u64) -> Result<Rows, Stop> {
    Node::load(tables, top)?.directory()?;
    require(paths::may_list(tables, caller, top)?, Refusal::Denied)?;
    let mut rows = Vec::from_iter((from == 0).then(|| row(tables, Account::Directory(top))).transpose()?);
    let mut children = tables.range(SUBDIRECTORIES, (top.0, from)..=(top.0, u64::MAX));
    for child in children.by_ref().take(PAGE) {
        let ((_, id), ()) = child?;
        let id = FileId(id);
        // A row that a recount has yet to clear may be out of date.
        if let Some(place) = paths::place_of(tables, id)?.filter(|place| place.parent == top)
            && paths::may_list(tables, caller, id)?
        {
            rows.push(UsageRow { name: place.name, ..row(tables, Account::Directory(id))? });
        }
    }
    Ok((rows, children.next().transpose()?.map(|((_, id), ())| id)))
}

/// A page of the ids that have a row in any of these ledgers, and the first id of the next page.
fn ids_in(tables: &Tables, ledgers: &[Ledger], from: u64) -> Result<(Vec<u32>, Option<u64>), Stop> {
    let (from, mut ids) = (u32::try_from(from).map_err(|_| Refusal::Invalid)?, Vec::new());
    for &ledger in ledgers {
        for row in tables.range(TOTALS, (ledger as u8, from)..=(ledger as u8, u32::MAX)).take(PAGE + 1) {
            let ((_, id), _) = row?;
            ids.push(id);
        }
    }
    let mut ids = distinct(ids);
    let next = ids.get(PAGE).map(|&id| id.into());
    ids.truncate(PAGE);
    Ok((ids, next))
}

fn distinct(mut ids: Vec<u32>) -> Vec<u32> {
    ids.sort_unstable();
    ids.dedup();
    ids
}

fn row(tables: &Tables, account: Account) -> Result<UsageRow, Stop> {
    Ok(UsageRow { account, name: Vec::new(), used: used(tables, account)?, trashed: Amount::default() })
}
