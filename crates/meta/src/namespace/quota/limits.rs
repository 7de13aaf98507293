//! The limits, and the requests that set and show them.

use std::ops::Bound::{Excluded, Unbounded};

use engine::{Error, Table, Tables};
use protocol::namespace::{
    Account, Credentials, FREEING_TIME, GetPaths, Limits, ListQuotas, OwnQuotas, Quota, QuotaPage,
    QuotaRevision, Refusal, SetQuota,
};
use protocol::{FileId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::namespace::schema::Node;
use crate::namespace::{Edit, Stop, answer, paths, require, usage, writers};

/// By [`key`]. Only an account with a limit has a row.
const LIMITS: Table<(u8, u64), Row> = Table::new(165);
/// The position in the service's history of the last [`revise`]. It has no row until the first quota is set, so the commands of
/// older disk formats never meet one.
const REVISED_AT: Table<(), u64> = Table::new(166);

/// The most quotas in one reply. A directory's costs a walk to the root.
const PAGE: usize = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Row {
    pub account: Account,
    pub limits: Limits,
    /// When one of its files was last deleted while some client held it.
    pub unlinked_at: Timestamp,
}

impl Row {
    pub fn is_freeing(&self, now: Timestamp) -> bool {
        u128::from(now.0.abs_diff(self.unlinked_at.0)) < FREEING_TIME.as_nanos()
    }

    pub fn save(&self, tables: &mut Tables) {
        match self.limits == Limits::default() {
            true => tables.delete(LIMITS, &key(self.account)),
            false => tables.put(LIMITS, &key(self.account), self),
        }
    }

    fn load(tables: &Tables, account: Account) -> Result<Self, Error> {
        let (limits, unlinked_at) = Default::default();
        Ok(tables.get(LIMITS, &key(account))?.unwrap_or(Self { account, limits, unlinked_at }))
    }

    fn quota(&self, tables: &Tables) -> Result<Quota, Error> {
        Ok(Quota { account: self.account, limits: self.limits, used: usage::used(tables, self.account)? })
    }
}

fn key(account: Account) -> (u8, u64) {
    match account {
        Account::User(uid) => (0, uid.into()),
        Account::Group(gid) => (1, gid.into()),
        Account::Directory(id) => (2, id.0),
    }
}

/// Whether a quota has ever been set.
pub fn are_in_use(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(REVISED_AT, &())?.is_some())
}

/// Those of some accounts that have limits. In a file system that has never had a quota, it does not even list them.
pub fn limited(
    tables: &Tables,
    accounts: impl FnOnce() -> Result<Vec<Account>, Error>,
) -> Result<Vec<Row>, Error> {
    if !are_in_use(tables)? {
        return Ok(Vec::new());
    }
    accounts()?.into_iter().filter_map(|account| tables.get(LIMITS, &key(account)).transpose()).collect()
}

/// Has every client ask again which limits its open files are under.
pub fn revise(tables: &mut Tables) -> Result<(), Error> {
    let position = writers::position(tables)?;
    tables.put(REVISED_AT, &(), &position.0);
    Ok(())
}

/// It also rises at the end of a count, because a file may not know its directories until then.
pub fn revision(tables: &Tables) -> Result<QuotaRevision, Error> {
    let Some(position) = tables.get(REVISED_AT, &())? else { return Ok(QuotaRevision::default()) };
    Ok(QuotaRevision { position, is_counted: usage::is_complete(tables)? })
}

pub fn set(edit: &mut Edit, SetQuota { account, bytes, files }: SetQuota) -> Result<Quota, Stop> {
    require(edit.caller.is_root(), Refusal::NotRoot)?;
    if let Account::Directory(id) = account {
        Node::load(edit.tables, id)?.directory()?;
    }
    let mut row = Row::load(edit.tables, account)?;
    let choose = |new: Option<u64>, old| new.or(old).filter(|&limit| limit > 0);
    row.limits = Limits { bytes: choose(bytes, row.limits.bytes), files: choose(files, row.limits.files) };
    row.save(edit.tables);
    revise(edit.tables)?;
    Ok(row.quota(edit.tables)?)
}

/// Gives a directory the limits of the one that it replaces.
pub fn copy_limits(tables: &mut Tables, from: FileId, to: FileId) -> Result<(), Error> {
    for row in limited(tables, || Ok(vec![Account::Directory(from)]))? {
        Row { account: Account::Directory(to), ..row }.save(tables);
    }
    Ok(())
}

/// Drops the limits of an inode that is being erased.
pub fn forget(tables: &mut Tables, id: FileId) -> Result<(), Error> {
    for row in limited(tables, || Ok(vec![Account::Directory(id)]))? {
        tables.delete(LIMITS, &key(row.account));
    }
    Ok(())
}

pub fn get(tables: &Tables, caller: &Credentials, directory: FileId) -> Result<OwnQuotas, Stop> {
    Node::load(tables, directory)?.directory()?;
    let groups = std::collections::BTreeSet::from_iter(caller.groups.iter().copied().chain([caller.gid]));
    let mut quotas = vec![(Row::load(tables, Account::User(caller.uid))?.quota(tables)?, 0)];
    let above = usage::directories_above(tables, directory)?.into_iter().enumerate();
    for (levels, account) in groups.into_iter().map(|gid| (0, Account::Group(gid))).chain(above) {
        if let Some(row) = tables.get(LIMITS, &key(account))? {
            quotas.push((row.quota(tables)?, levels));
        }
    }
    Ok(quotas)
}

pub fn list(tables: &Tables, caller: &Credentials, call: &ListQuotas) -> Result<QuotaPage, Stop> {
    require(caller.is_root(), Refusal::NotRoot)?;
    let describe = |row: Row| {
        let Account::Directory(id) = row.account else { return Ok((row.quota(tables)?, None)) };
        let ask = GetPaths { id, directory: call.directory, from: Default::default() };
        let path = answer(paths::get(tables, caller, &ask))?.ok().and_then(|mut page| page.paths.pop());
        Ok((row.quota(tables)?, path))
    };
    let start = call.after.map_or(Unbounded, |account| Excluded(key(account)));
    tables.range(LIMITS, (start, Unbounded)).take(PAGE).map(|row| describe(row?.1)).collect()
}
