//! Refuses a change that would take an account beyond a limit. That binds root too.
//!
//! Only growth is refused, so an account that is over its limit can still rename within itself, and replace a file by a smaller one.
//! A check that passes may [revise](limits::revise) the quotas. If its command is refused after all, that only makes clients ask again.

use engine::{Error, Tables};
use protocol::namespace::{Account, Amount, Kind, Refusal};
use protocol::{FileId, Timestamp};

use super::edges;
use super::limits::{self, Row, limited};
use crate::namespace::schema::Node;
use crate::namespace::{Edit, Stop, holds, promises, rules, usage, writers};

/// For an inode of so many bytes that comes into being in `parent`.
pub fn check_new(edit: &Edit, parent: FileId, (uid, gid): (u32, u32), bytes: u64) -> Result<(), Stop> {
    let accounts = || Ok([owners(uid, gid), usage::directories_above(edit.tables, parent)?].concat());
    limited(edit.tables, accounts)?.iter().try_for_each(|row| check(edit, row, Amount { bytes, files: 1 }))
}

/// For an inode that gets this owner and group.
pub fn check_chown(edit: &mut Edit, node: &Node, (uid, gid): (u32, u32)) -> Result<(), Stop> {
    let (id, old) = (node.attributes.id, owners(node.attributes.uid, node.attributes.gid));
    let gainers = limited(edit.tables, || Ok(without(owners(uid, gid), &old)))?;
    for row in &gainers {
        check(
            edit,
            row,
            Amount { bytes: crate::namespace::allocation::charged(edit.tables, id)?, files: 1 },
        )?;
    }
    announce(edit.tables, id, &gainers)
}

/// For a new name in `parent`. A file that does not fit there is refused for that, because a copy would not fit either.
pub fn check_link(edit: &mut Edit, id: FileId, parent: FileId) -> Result<(), Stop> {
    check_move(edit, id, (None, parent), None)?;
    edges::check_link(edit.tables, id, parent)
}

/// For an inode that goes from one directory to another, in which another inode may lose its name in exchange.
pub fn check_move(
    edit: &mut Edit,
    id: FileId,
    (from, to): (Option<FileId>, FileId),
    displaced: Option<FileId>,
) -> Result<(), Stop> {
    let gainers = entered(edit.tables, id, from, to)?;
    for row in &gainers {
        let (gain, loss) = (usage::weight_of(edit.tables, id)?, weight_lost_with(edit.tables, displaced)?);
        let (bytes, files) = (gain.bytes.saturating_sub(loss.bytes), gain.files.saturating_sub(loss.files));
        check(edit, row, Amount { bytes, files })?;
    }
    from.map_or(Ok(()), |from| edges::check_move(edit.tables, id, from, to))?;
    announce(edit.tables, id, &gainers)
}

/// For an `fallocate` after which so many of a file's bytes are [promised](promises) and not charged. All of an account's promises must fit.
pub fn check_promise(tables: &Tables, id: FileId, uncharged: u64, now: Timestamp) -> Result<(), Stop> {
    let rows = limited(tables, || usage::accounts_of(tables, id))?;
    let mut sums =
        Vec::from_iter(rows.iter().filter(|row| row.limits.bytes.is_some()).map(|row| (row, uncharged)));
    if sums.is_empty() || uncharged == 0 || !rules::are_adopted(tables)? {
        return Ok(());
    }
    for promise in promises::uncharged(tables) {
        let (file, bytes) = promise?;
        let accounts = usage::accounts_of(tables, file)?;
        for (_, sum) in sums.iter_mut().filter(|(row, _)| file != id && accounts.contains(&row.account)) {
            *sum = sum.saturating_add(bytes);
        }
    }
    sums.into_iter().try_for_each(|(row, bytes)| check_at(tables, now, row, Amount { bytes, files: 0 }))
}

/// The limited directories that such a move enters.
pub fn entered(tables: &Tables, id: FileId, from: Option<FileId>, to: FileId) -> Result<Vec<Row>, Error> {
    if from == Some(to) {
        return Ok(Vec::new());
    }
    limited(tables, || {
        let left = from.map(|from| usage::directories_above(tables, from)).transpose()?;
        let present = [left.unwrap_or_default(), usage::accounts_of(tables, id)?].concat();
        Ok(without(usage::directories_above(tables, to)?, &present))
    })
}

/// Call it before an inode loses a name: see [`protocol::namespace::FREEING_TIME`].
pub fn note_unlink(edit: &mut Edit, id: FileId) -> Result<(), Error> {
    let accounts = || match holds::is_held(edit.tables, id)? {
        true => usage::accounts_of(edit.tables, id),
        false => Ok(Vec::new()),
    };
    for row in limited(edit.tables, accounts)? {
        Row { unlinked_at: edit.now, ..row }.save(edit.tables);
    }
    Ok(())
}

fn check(edit: &Edit, row: &Row, growth: Amount) -> Result<(), Stop> {
    check_at(edit.tables, edit.now, row, growth)
}

fn check_at(tables: &Tables, now: Timestamp, row: &Row, growth: Amount) -> Result<(), Stop> {
    let used = usage::used(tables, row.account)?;
    let fits =
        |growth, used, limit: Option<u64>| limit.is_none_or(|limit| growth <= limit.saturating_sub(used));
    if fits(growth.bytes, used.bytes, row.limits.bytes) && fits(growth.files, used.files, row.limits.files) {
        return Ok(());
    }
    Err(Refusal::OverQuota { is_freeing: row.is_freeing(now) }.into())
}

/// Nothing, if the inode has another name.
fn weight_lost_with(tables: &Tables, displaced: Option<FileId>) -> Result<Amount, Stop> {
    let Some(id) = displaced else { return Ok(Amount::default()) };
    let inode = Node::load(tables, id)?.attributes;
    let stays = inode.kind != Kind::Directory && inode.links > 1;
    Ok(if stays { Amount::default() } else { usage::weight_of(tables, id)? })
}

/// Tells the clients, if a file that one of them writes may be coming under a limit on bytes.
fn announce(tables: &mut Tables, id: FileId, gainers: &[Row]) -> Result<(), Stop> {
    if gainers.iter().any(|row| row.limits.bytes.is_some())
        && (writers::has_any(tables, id)? || Node::load(tables, id)?.directory().is_ok())
    {
        limits::revise(tables)?;
    }
    Ok(())
}

fn owners(uid: u32, gid: u32) -> Vec<Account> {
    vec![Account::User(uid), Account::Group(gid)]
}

fn without(mut accounts: Vec<Account>, others: &[Account]) -> Vec<Account> {
    accounts.retain(|account| !others.contains(account));
    accounts
}
